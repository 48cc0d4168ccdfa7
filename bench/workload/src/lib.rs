//! Workloads, the load generator, and history recording and checking.
//!
//! - [`history`] records what clients sent and received, and [`check`] decides whether that is
//!   strictly serializable. Neither performs I/O, so the simulator uses them too.
//! - [`holds`] does both for stock holds.
//! - [`load`] is the open-loop generator. A [`session`] connects it to a Stampede cluster,
//!   and [`http`] to its HTTP API.
//! - [`sale`] is the shop: its rows, its transactions and its audit.
//! - [`bench`](mod@bench) combines them into scenarios on real processes.

pub mod bench;
pub mod check;
mod client_pool;
pub mod error;
pub mod history;
pub mod holds;
pub mod http;
pub mod load;
pub mod sale;
pub mod session;
