//! When servers and clients start a request, and when they write to a connection.
//!
//! Nothing here performs I/O or reads a clock. See `journal/decisions/send-policy.md`.

mod coalescing;
mod load;
mod overload;
mod response_times;
mod round_trips;
mod send_policy;
mod send_queues;
pub mod thresholds;

pub use load::{LoadEstimator, LoadSample, LoadState};
pub use overload::OverloadDetector;
pub use response_times::ResponseTimes;
pub use round_trips::RoundTrips;
pub use send_policy::{SendConditions, SendPolicy, SendSettings, Urgency};
pub use send_queues::{SendQueue, SendQueues};
