//! The worker, which joins replication, transactions and placement into one state machine without I/O.
//!
//! A [`Worker`] holds everything that one thread of a server owns. Its driver, the server or the
//! simulator, supplies frames, time and disk completions, and carries its output away. Nothing in
//! this crate opens a socket or a file, starts a thread, reads a clock or draws ambient randomness.

mod worker;

pub use stampede_base::{
    FetchTicket, KindLatencies, MemoryShare, Pressure, Resources, Settings, TimestampSource,
    output_budget,
};
pub use stampede_pacing::{LoadSample, LoadState};
pub use stampede_partition::feed::FeedMetrics;
pub use stampede_protocol::handshake::Durability;
pub use stampede_replication::{self as replication, Replica};
pub use stampede_transaction as transaction;
pub use stampede_transport::{
    ClientHandle, Destination, HeartbeatHandle, HeartbeatIo, HeartbeatMonitor, Origin,
    select_link_owner,
};
pub use worker::{
    Environment, LocalBatch, NotReady, Output, ReplayError, SharedSequencer, StatusScan, TurnIo,
    Worker, WorkerMetrics, WorkerOptions,
};
