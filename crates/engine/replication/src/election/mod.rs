//! Elections: when a replica campaigns, and how it counts the votes (R3, R6, R7, R19).

mod candidate;
mod forced;
mod order;
mod timer;

pub use self::candidate::{Candidate, Purpose};
pub use self::forced::{MAX_FIRST_INDEX, create_forced_candidate};
pub use self::order::CandidateOrder;
pub use self::timer::{ElectionTimer, TIMER_PERIOD};
