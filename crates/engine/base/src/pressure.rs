//! The load and the capacity of a server, as its driver measures them.

use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::GrowthLimit;

/// How near the server is to the limits of its memory and its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pressure {
    /// Whether the server is at its memory limit.
    pub is_out_of_memory: bool,
    /// Whether it is so near that limit that its [output](crate::output_budget) is bounded.
    pub is_memory_scarce: bool,
    /// Whether the disk has no room for the log of any more data.
    pub is_out_of_disk_space: bool,
    /// What the write-ahead log can take.
    pub log: LogPressure,
    /// The size of the entries of the worker's replicas that are uncommitted or unapplied. The worker
    /// measures it.
    pub unstable_bytes: u64,
}

impl Pressure {
    /// Returns the limit at which the server refuses growth, if it has reached one.
    #[inline]
    pub fn get_reached_limit(&self) -> Option<GrowthLimit> {
        let memory = self.is_out_of_memory.then_some(GrowthLimit::Memory);
        memory.or(self.is_out_of_disk_space.then_some(GrowthLimit::Disk))
    }
}

/// The flow control of a server's write-ahead log. The default restricts nothing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LogPressure {
    /// The bytes that the primaries of all workers together may log now.
    pub credit_bytes: u32,
    /// The most that the followers of a worker may log in one turn. Unlike `credit_bytes`, no entry may exceed it.
    pub follower_credit_bytes: u32,
    /// Whether followers must drop new entries, because of the backlog or a lack of space.
    pub is_congested: bool,
    /// Whether the log has no space for entries until the running checkpoint cycle frees some.
    pub is_space_exhausted: bool,
    /// Whether that has lasted for long. A primary whose transactions wait then hands its role over.
    pub is_blocked: bool,
    /// The share of the running cycle that each worker should have written by now, from 0 to 1.
    pub due_cycle_fraction: f32,
    /// Set if the unfinished images do not fit on the disk together. Those of all other partitions must be
    /// cancelled. It is [`PartitionId::NONE`] if not even one fits.
    pub exclusive_image: Option<PartitionId>,
}

impl Default for LogPressure {
    fn default() -> Self {
        Self {
            follower_credit_bytes: Self::MAX_FOLLOWER_CREDIT_BYTES,
            ..Self::from_bits([u32::MAX.into(), 0])
        }
    }
}

impl LogPressure {
    /// The largest `follower_credit_bytes` that [`Self::to_bits`] can encode.
    pub const MAX_FOLLOWER_CREDIT_BYTES: u32 = u32::MAX >> 3;

    /// Returns whether the disk has space to start or continue an image of `partition`.
    pub fn has_image_space(&self, partition: PartitionId) -> bool {
        self.exclusive_image.is_none_or(|exclusive| exclusive == partition)
    }

    /// Packs the fields into two independent words, so that threads can share them without a lock.
    pub fn to_bits(self) -> [u64; 2] {
        [
            u64::from(self.credit_bytes)
                | u64::from(self.is_congested) << 32
                | u64::from(self.is_space_exhausted) << 33
                | u64::from(self.is_blocked) << 34
                | u64::from(self.follower_credit_bytes) << 35,
            u64::from(self.due_cycle_fraction.to_bits())
                | self.exclusive_image.map_or(0, |partition| u64::from(partition.0) + 1) << 32,
        ]
    }

    /// Inverts [`Self::to_bits`].
    #[inline]
    pub fn from_bits([log_bits, image_bits]: [u64; 2]) -> Self {
        let is_set = |index: u32| log_bits >> index & 1 == 1;
        Self {
            credit_bytes: log_bits as u32,
            follower_credit_bytes: (log_bits >> 35) as u32,
            is_congested: is_set(32),
            is_space_exhausted: is_set(33),
            is_blocked: is_set(34),
            due_cycle_fraction: f32::from_bits(image_bits as u32),
            exclusive_image: (image_bits >> 32).checked_sub(1).map(|id| PartitionId(id as u16)),
        }
    }
}

/// The room that a server has for data and its reachability, as the driver measures them.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// The resident memory of the process.
    pub resident_bytes: u64,
    /// The present memory limit, if it may differ from that of the start.
    pub memory_limit_bytes: Option<u64>,
    /// The largest size of the data whose log fits on the disk.
    pub max_disk_data_bytes: u64,
    /// Whether a compaction runs. The memory that it will free serves no row until it ends.
    pub is_compacting: bool,
    /// Whether the server is far above its memory limit, with memory that a compaction has yet to free.
    pub is_compaction_behind: bool,
    /// Whether peers have failed to connect to the advertised address.
    pub is_unreachable: bool,
    /// Whether a peer has connected to that address since the start and since the last such failure.
    pub is_address_confirmed: bool,
}

impl Default for Resources {
    fn default() -> Self {
        Self {
            resident_bytes: 0,
            memory_limit_bytes: None,
            max_disk_data_bytes: u64::MAX,
            is_compacting: false,
            is_compaction_behind: false,
            is_unreachable: false,
            is_address_confirmed: true,
        }
    }
}
