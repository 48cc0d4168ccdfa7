//! The Stampede server: the threads, sockets and files around the state machines of
//! `stampede-worker`.
//!
//! | Thread | Job |
//! |---|---|
//! | `worker-N` | Polls its connections and drives one [`stampede_worker::Worker`] |
//! | `disk` | Appends the batches of all workers to the write-ahead log, with group commit |
//! | the caller of [`run_server`] | Accepts, dials and authenticates connections; signals; memory |
//! | `http` | Serves the HTTP API through an ordinary client |

mod allocator;
mod budgets;
mod compaction;
mod credential_reload;
mod data_directory;
mod disk;
mod error;
mod growth;
mod health;
mod http;
mod load_progress;
mod mailbox;
mod memory;
mod metrics;
mod net;
mod options;
mod signals;
mod startup;
mod state;
mod supervisor;
mod system;
mod thread;
mod worker;

pub use error::ServerError;
pub use memory::detect_memory_limit;
pub use options::ServerOptions;
pub use signals::ShutdownSignals;
pub use stampede_worker::{Durability, Settings};
pub use startup::run_server;
pub use system::raise_descriptor_limit;
