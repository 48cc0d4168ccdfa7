//! The sequencer: a counter on five servers, from which every transaction takes its timestamp.
//!
//! It has no primary. A *fetch* asks all *members*, and ends with the answers of a majority. Its result, a
//! [`Tick`](stampede_protocol::sequencer::Tick), exceeds that of every fetch that ended before it began. So
//! timestamps follow real time with any wall clocks.
//!
//! | Module | State machine |
//! |---|---|
//! | `member`, `storage` | A member's tick, and the ceiling on its disk (R71, R80) |
//! | `activation`, `sessions` | How a new process learns a tick from which it may answer (R84) |
//! | `quorum`, `caller` | The result of a fetch, and the rounds of requests that obtain it (R72) |
//! | `policy` | Who asks whom, and how often |
//! | `node` | All of these for one server |
//! | `planner`, `selection` | The changes of the members (R73, R81, R85) |
//!
//! Nothing here does I/O or reads a clock.

mod activation;
mod caller;
mod member;
mod node;
mod planner;
mod policy;
mod quorum;
mod selection;
mod sessions;
mod storage;
#[cfg(test)]
mod tests;

pub use self::caller::FetchResult;
pub use self::node::{Clocks, Node, NodeOutput};
pub use self::planner::{PlannerInput, PlannerStep, SequencerPlanner};
pub use self::policy::Topology;
pub use self::selection::{ServerCondition, ServerState, create_first_configuration};
pub use self::storage::SavedState;
