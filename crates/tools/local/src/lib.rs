//! Runs a cluster of server processes on one machine, for `local`, `demo`, benchmarks and tests.

mod cluster;
mod error;
mod layout;
mod ports;
mod probe;
mod process;
mod proxy;
mod relay;

pub use cluster::LocalCluster;
pub use error::LocalError;
pub use layout::{LocalOptions, LocalServer};
pub use probe::fetch_path;
pub use proxy::LocalProxy;
pub use relay::{Forwarder, Relay};
