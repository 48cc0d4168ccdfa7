//! The timeouts and budgets of a worker. None of them affects safety.

use std::time::Duration;

pub use stampede_pacing::SendSettings;
use stampede_protocol::cluster_version::VersionRange;
use stampede_protocol::handshake::Durability;
use stampede_protocol::idempotency::DEFAULT_KEY_RETENTION;
use stampede_protocol::time::Timestamp;

/// The progress timeout, in failure timeouts.
const PROGRESS_TIMEOUT_FACTOR: u32 = 3;

/// The settings of a worker. The simulator shrinks the budgets to reach rare branches.
#[derive(Clone, Debug)]
pub struct Settings {
    /// When a copy counts as holding an entry.
    pub durability: Durability,
    /// The cluster versions of the release. Only tests change it.
    pub supported_versions: VersionRange,
    /// The probability with which each fault point fires. It is zero outside the simulator.
    pub fault_probability: f64,
    /// The time between two heartbeats.
    pub ping_interval: Duration,
    /// The silence after which a worker suspects a peer.
    pub failure_timeout: Duration,
    /// How far the wall clock of the host may be from the median of the peers' clocks and still be used (R70).
    pub max_clock_offset: Duration,
    /// How often a primary repeats a round that a follower has not acknowledged.
    pub retransmit_interval: Duration,
    /// How often an idle primary sends a round.
    pub keepalive_interval: Duration,
    /// The silence after which a follower replaces a primary whose server is responsive.
    pub primary_timeout: Duration,
    /// The delay between successive candidates, and between the first pre-votes of one candidate.
    pub campaign_interval: Duration,
    /// The longest time that a primary pauses its work for a handover, plus two round trips.
    pub handover_timeout: Duration,
    /// The longest time that a request waits for an election or a handover.
    pub park_timeout: Duration,
    /// The total size of the requests that wait for an election or a handover.
    pub max_parked_bytes: usize,
    /// The size at which a log segment is sealed, and so the usual limit of one append.
    pub log_segment_bytes: usize,
    /// The size of the entries that a follower applies together.
    pub apply_batch_bytes: u64,
    /// The unacknowledged entries that a primary sends to one follower.
    pub replication_window_bytes: u64,
    /// The missed entries that a worker sends to one nearby peer in each round trip.
    pub catch_up_batch_bytes: u64,
    /// The uncommitted entries, held outputs or follower lag at which a partition is congested.
    pub congestion_bytes: u64,
    /// The uncommitted or unapplied entries of a server from which large writes wait for earlier ones.
    pub max_unstable_bytes: u64,
    /// The lag behind the commit index below which a follower is caught up.
    pub caught_up_bytes: u64,
    /// The log that one partition retains for a follower or an image stream.
    pub max_log_bytes: u64,
    /// The total log above which a worker retains none for unresponsive followers. The memory limit
    /// can lower it.
    pub max_worker_log_bytes: u64,
    /// The round trip to its peers from which a worker lets its followers send its outputs (R17).
    pub min_forwarding_round_trip: Duration,
    /// The size of one part of an image.
    pub image_chunk_bytes: usize,
    /// The unacknowledged parts of one image stream.
    pub image_window_bytes: u64,
    /// The silence after which either end gives up an image stream.
    pub image_timeout: Duration,
    /// The number of images that a worker fetches at once, and of checkpoints that it writes.
    pub max_concurrent_images: usize,
    /// The lowest speed of a worker's checkpoints. Logging can raise it.
    pub checkpoint_bytes_per_s: u64,
    /// The time in which the copies of every partition are compared once.
    pub comparison_period: Duration,
    /// The server's memory limit, within which the planner places copies on it.
    pub memory_limit_bytes: u64,
    /// How long a server may be down, for example to restart, before its copies are rebuilt.
    pub repair_delay: Duration,
    /// The time after which the planner advances the client generation.
    pub client_generation_period: Duration,
    /// The number of past client generations whose transaction outcomes a partition keeps.
    pub retained_generation_count: u32,
    /// How long after its creation a dated idempotency key is accepted and kept.
    pub key_retention: Duration,
    /// The bounds on the work of one turn.
    pub turn: TurnBudgets,
    /// When output waits for a packet to share.
    pub send: SendSettings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            durability: Durability::Disk,
            supported_versions: VersionRange::SUPPORTED,
            fault_probability: 0.0,
            ping_interval: Duration::from_millis(50),
            failure_timeout: Duration::from_millis(200),
            max_clock_offset: Duration::from_millis(10),
            retransmit_interval: Duration::from_millis(100),
            keepalive_interval: Duration::from_millis(500),
            primary_timeout: Duration::from_secs(2),
            campaign_interval: Duration::from_millis(15),
            handover_timeout: Duration::from_millis(200),
            park_timeout: Duration::from_millis(300),
            max_parked_bytes: 32 << 20,
            log_segment_bytes: 64 << 10,
            apply_batch_bytes: 6 << 10,
            replication_window_bytes: 2 << 20,
            catch_up_batch_bytes: 256 << 10,
            congestion_bytes: 16 << 20,
            max_unstable_bytes: 32 << 20,
            caught_up_bytes: 512 << 10,
            max_log_bytes: 128 << 20,
            max_worker_log_bytes: 256 << 20,
            min_forwarding_round_trip: Duration::from_millis(1),
            image_chunk_bytes: 64 << 10,
            image_window_bytes: 1 << 20,
            image_timeout: Duration::from_secs(5),
            max_concurrent_images: 4,
            checkpoint_bytes_per_s: 4 << 20,
            comparison_period: Duration::from_secs(900),
            memory_limit_bytes: u64::MAX,
            repair_delay: Duration::from_secs(10),
            client_generation_period: Duration::from_secs(60),
            retained_generation_count: 64,
            key_retention: DEFAULT_KEY_RETENTION,
            turn: TurnBudgets::default(),
            send: SendSettings::default(),
        }
    }
}

/// The bounds on the work of one turn.
#[derive(Clone, Copy, Debug)]
pub struct TurnBudgets {
    /// A turn reads no further client after this many bytes.
    pub client_bytes: usize,
    /// The number of client connections that a turn reads.
    pub client_count: usize,
    /// A turn admits no further requests from other workers after this many bytes.
    pub forwarded_bytes: usize,
    /// The size at which the received frames are executed at once, while they are in the cache.
    pub inbox_bytes: usize,
    /// The number of executed partitions at which they are flushed, while they are in the cache.
    pub dirty_partition_count: usize,
    /// How often a turn handles the frames that the worker sends to itself.
    pub loopback_pass_count: usize,
}

impl Default for TurnBudgets {
    fn default() -> Self {
        Self {
            client_bytes: 128 << 10,
            client_count: 256,
            forwarded_bytes: 64 << 10,
            inbox_bytes: 64 << 10,
            dirty_partition_count: 24,
            loopback_pass_count: 4,
        }
    }
}

/// A relation between settings that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid settings: {0}")]
pub struct SettingsError(&'static str);

impl Settings {
    /// Returns how long a worker of a live server may answer nothing, for example in one turn.
    pub fn get_progress_timeout(&self) -> Duration {
        self.failure_timeout * PROGRESS_TIMEOUT_FACTOR
    }

    /// Returns when an idle worker repeats what it last sent at `last_time`. All such messages share one tick, and so
    /// one packet to each peer.
    pub fn compute_keepalive_time(&self, last_time: Timestamp) -> Timestamp {
        (last_time + self.retransmit_interval).round_up(self.keepalive_interval)
    }

    /// Checks the relations on which progress depends.
    pub fn validate_relations(&self) -> Result<(), SettingsError> {
        let require = |is_met: bool, relation| is_met.then_some(()).ok_or(SettingsError(relation));
        let TurnBudgets {
            client_bytes, client_count, forwarded_bytes, loopback_pass_count, ..
        } = self.turn;
        require(
            ![client_bytes, client_count, forwarded_bytes, loopback_pass_count].contains(&0),
            "the budgets of a turn must be positive",
        )?;
        require(
            2 * self.ping_interval <= self.failure_timeout,
            "failure_timeout must be at least twice ping_interval",
        )?;
        require(
            2 * self.keepalive_interval <= self.primary_timeout,
            "primary_timeout must be at least twice keepalive_interval",
        )?;
        require(
            self.send.max_hold.max(self.send.max_deferral) * 4 <= self.retransmit_interval,
            "retransmit_interval must be at least four times max_hold and max_deferral",
        )?;
        require(self.max_concurrent_images > 0, "max_concurrent_images must be positive")?;
        require(
            (0.0..1.0).contains(&self.fault_probability),
            "fault_probability must be at least 0 and below 1",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validation_accepts_the_defaults_and_names_a_broken_relation() {
        let defaults = Settings::default();
        assert_eq!(defaults.validate_relations(), Ok(()));
        let settings = Settings { ping_interval: defaults.failure_timeout, ..defaults };
        assert!(settings.validate_relations().unwrap_err().to_string().contains("ping_interval"));
    }
}
