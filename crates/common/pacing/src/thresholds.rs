//! The thresholds of the policies that react to load. `docs/load-control.md` describes each policy.

use std::time::Duration;

/// The longest wait in a queue during a lasting overload. A shorter one never causes a refusal.
pub const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// Returns the longest wait in a queue at any other time, which leaves a third of `timeout` for running the request.
#[inline]
pub fn compute_max_queue_delay(timeout: Duration) -> Duration {
    timeout - timeout / 3
}

/// When a queue of a server counts as overloaded.
pub mod overload {
    use super::Duration;

    /// A shorter queue delay is no backlog.
    pub const MIN_BACKLOG_DELAY: Duration = Duration::from_millis(20);
    /// The shortest interval over which the load is measured. A load is lasting once two in a row have it.
    pub const LOAD_INTERVAL: Duration = Duration::from_millis(150);
    /// The time constant with which the capacity decays to the current rate of completions.
    pub const CAPACITY_DECAY_TIME: Duration = Duration::from_secs(10);
}

/// How much work a worker starts.
pub mod scheduler {
    use super::Duration;

    /// The cost of a request is its size in bytes plus this.
    pub const REQUEST_BASE_COST: usize = 128;
    /// A turn starts as much as the worker has recently started in this time. It answers no ping during a turn.
    pub const TARGET_TURN_TIME: Duration = Duration::from_millis(20);
    /// The cost that every turn may start, about 16 small requests.
    pub const MIN_TURN_COST: usize = 3 << 10;
    /// The time constant of the moving average of the starts.
    pub const START_RATE_DECAY_TIME: Duration = Duration::from_millis(100);
    /// A turn that reads input of this age starts only [`MIN_TURN_COST`], so that the worker reads its sockets.
    pub const MAX_INPUT_DELAY: Duration = Duration::from_millis(200);
    /// The requests that may always await a quorum or votes.
    pub const MIN_WAITING_COUNT: usize = 128;
    /// A worker that is not saturated does not count this many that await votes, which may be those of a failed server.
    pub const EXEMPT_TASK_COUNT: usize = 4096;
    /// More may wait while the mean wait is below their remaining timeout divided by this.
    pub const WAIT_TIMEOUT_DIVISOR: u32 = 8;
    /// The lower bound of that quotient.
    pub const MIN_WAIT_TIME: Duration = Duration::from_millis(80);
    /// Above this cost of all queued requests, a flow may hold only an equal share of it.
    pub const MAX_QUEUED_COST: usize = 64 << 20;
}

/// The `Prepare`s that a worker has outstanding for contended partitions.
pub mod contention {
    use super::Duration;

    /// A partition becomes contended only while it has fewer than this many votes for each `Prepare` that waits.
    pub const VOTES_PER_WAIT: u32 = 4;
    /// It also takes this many waits in excess of that ratio.
    pub const MIN_WAIT_COUNT: u32 = 8;
    /// How long the partition then counts as contended.
    pub const CONTENTION_PERIOD: Duration = Duration::from_secs(1);
    /// The outstanding `Prepare`s of transactions with a contended participant from which further ones wait.
    pub const MAX_PREPARE_COUNT: usize = 512;
}

/// A client's limit on the requests in flight to one server, and its backlog.
pub mod client {
    use super::Duration;

    /// The cost that may always be in flight.
    pub const MIN_LIMIT: u32 = 16;
    /// A request costs 1, and 1 more for each multiple of this size.
    pub const BYTES_PER_COST: usize = 4 << 10;
    /// An answer raises the limit by this multiple of its request's cost.
    pub const ANSWER_WEIGHT: u32 = 2;
    /// It does so only up to this multiple of the cost in flight, so that a sudden load cannot flood the network.
    pub const MAX_HEADROOM_FACTOR: u32 = 2;
    /// The time constant with which the limit decays. With the weight above, the limit stays below what the
    /// server answers in twice this time.
    pub const LIMIT_DECAY_TIME: Duration = Duration::from_millis(250);
    /// A slower answer is late.
    pub const MAX_RESPONSE_TIME: Duration = Duration::from_millis(500);
    /// A late answer lowers the limit by this multiple. So it falls to its floor once a fifth of the answers are late.
    pub const LATE_ANSWER_WEIGHT: u32 = 8;
    /// For this long after late answers have lowered the limit to its floor, [`RECOVERY_DIVISOR`] applies.
    pub const RECOVERY_PERIOD: Duration = Duration::from_secs(4);
    /// Divides [`ANSWER_WEIGHT`], so that the limit stays below what the server answers in 125 ms.
    pub const RECOVERY_DIVISOR: f32 = 4.0;
    /// The refusals within this time halve the limit once.
    pub const MIN_HALVING_INTERVAL: Duration = Duration::from_millis(100);
    /// A pong is prompt if its round trip exceeds the shortest one of its connection by at most this.
    pub const MAX_PROMPT_DELAY: Duration = Duration::from_millis(50);
    /// The network counts as congested once all pongs of one link have been later than that for this long.
    pub const MIN_CONGESTION_TIME: Duration = Duration::from_millis(300);
    /// How long it then counts as congested.
    pub const CONGESTION_PERIOD: Duration = Duration::from_secs(1);
    /// A client with a backlog runs a turn at least this often. Twice this between two turns is a pause.
    pub const BACKLOG_TURN_INTERVAL: Duration = Duration::from_millis(10);
    /// The interval at which the length of a backlog is sampled.
    pub const BACKLOG_INTERVAL: Duration = Duration::from_millis(500);
    /// A backlog that has grown at a level rate of service in this many consecutive intervals shows a lasting overload.
    pub const LASTING_GROWTH_COUNT: u32 = 3;
}

/// The [`LoadState`](crate::LoadState) of a worker.
pub mod load {
    use super::Duration;

    /// A worker that spends this share of its time in turns is busy.
    pub const BUSY_FRACTION: f32 = 0.8;
    /// How often the delays, and the send policy, follow the measurements.
    pub const UPDATE_INTERVAL: Duration = Duration::from_millis(25);
    /// Each update moves them by one part in this many.
    pub const SMOOTHING_DIVISOR: u32 = 8;
    /// A shorter delay counts as none. The turns of a busy peer delay its pongs by as much.
    pub const TOLERATED_DELAY: Duration = Duration::from_millis(1);
    /// A worker whose turns take this many times their CPU time shares its core with the processing of packets.
    pub const TOLERATED_SLOWDOWN: f32 = 2.0;
    /// Each further multiple counts as this CPU delay. Pings do not show it, because it lengthens the worker's turns.
    pub const DELAY_PER_SLOWDOWN: Duration = Duration::from_millis(10);
    /// A greater multiple counts as this one.
    pub const MAX_SLOWDOWN: f32 = 4.0;
}

/// When the responses of a busy worker wait for another one on their connection.
pub mod coalescing {
    use super::Duration;

    /// No response waits unless a turn reads more than this many clients.
    pub const TOLERATED_READ_COUNT: f32 = 4.0;
    /// Each further client in a turn raises the age up to which a response waits by this much.
    pub const AGE_PER_READ: Duration = Duration::from_millis(3);
    /// No response waits once its request is this old.
    pub const MAX_AGE: Duration = Duration::from_millis(12);
}

/// The defaults of [`SendSettings`](crate::SendSettings).
pub mod send {
    use super::Duration;

    /// The part of a delay that causes no wait.
    pub const FREE_DELAY: Duration = Duration::from_micros(250);
    /// The socket writes per second that never wait.
    pub const FREE_WRITES_PER_S: u32 = 1000;
    /// The usual time between two writes to one connection, as a multiple of the delay.
    pub const INTERVAL_FACTOR: f32 = 1.5;
    /// The longest wait of a frame that a transaction needs.
    pub const MAX_HOLD: Duration = Duration::from_millis(15);
    /// The longest wait of any other frame.
    pub const MAX_DEFERRAL: Duration = Duration::from_millis(25);
}

/// When followers send the outputs of a primary (R17).
pub mod forwarding {
    use super::Duration;

    /// How often a worker decides whether to attach outputs.
    pub const DECISION_INTERVAL: Duration = Duration::from_millis(25);
    /// How long a released output waits for its receipt, besides two network delays and the send policy's hold.
    pub const MIN_RECEIPT_TIMEOUT: Duration = Duration::from_millis(1);
    /// The most that a slow or failed forwarder adds to the latency of an output.
    pub const MAX_RECEIPT_TIMEOUT: Duration = Duration::from_millis(25);
    /// How long the other follower is preferred after a late receipt.
    pub const AVOIDANCE_DURATION: Duration = Duration::from_millis(500);
}
