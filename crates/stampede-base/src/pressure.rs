//! The load and the capacity of a server, as its driver measures them.

use std::time::Duration;

use stampede_protocol::peer::GrowthLimit;

/// How loaded the worker and its server are, as the driver measures it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pressure {
    /// Whether the server is at its memory limit.
    pub is_out_of_memory: bool,
    /// Whether the disk has no room for the log of any more data.
    pub is_out_of_disk_space: bool,
    /// Whether checkpoints must run at full speed for the log to stay within the disk limit.
    pub is_disk_space_low: bool,
    /// How long new requests currently wait before the worker handles them.
    pub queue_delay: Duration,
    /// The recent share of time that the worker was busy, from 0 to 1.
    pub busy_fraction: f32,
    /// The share of the busy time in which other processes or the hypervisor had the worker's core.
    pub descheduled_fraction: f32,
    /// The time that a round trip to a peer currently spends in queues of the network. The worker
    /// measures it, and takes a driver's value as a lower bound.
    pub network_delay: Duration,
}

impl Pressure {
    /// Returns the limit at which the server refuses growth, if it has reached one.
    #[inline]
    pub fn get_reached_limit(&self) -> Option<GrowthLimit> {
        let memory = self.is_out_of_memory.then_some(GrowthLimit::Memory);
        memory.or(self.is_out_of_disk_space.then_some(GrowthLimit::Disk))
    }
}

/// The room that a server has for data, as the driver measures it.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// The resident memory of the process.
    pub resident_bytes: u64,
    /// The largest size of the data whose log fits on the disk.
    pub max_disk_data_bytes: u64,
}

impl Default for Resources {
    fn default() -> Self {
        Self { resident_bytes: 0, max_disk_data_bytes: u64::MAX }
    }
}
