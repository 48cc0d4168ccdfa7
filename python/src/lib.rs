//! The native module of the Python package `stampede`: conversions around [`stampede_client`].
//!
//! Every call returns an unstarted `Request`, which the package waits for in a thread or
//! hands to an event loop. `stampede/_native.pyi` describes the interface.

mod client;
mod feed;
mod idle_thread;
mod operations;
mod options;
mod outcome;
mod process;
mod request;
mod running_writes;
mod table_scan;
mod value;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::client::{Client, ClusterBinding, Handle, Prepared};
    #[pymodule_export]
    use crate::operations::Operations;
    #[pymodule_export]
    use crate::options::Options;
    #[pymodule_export]
    use crate::process::get_process_identity;
    #[pymodule_export]
    use crate::request::{CompletionQueue, Request};
    #[pymodule_export]
    use crate::running_writes::RunningWrites;
    #[pymodule_export]
    use crate::value::PlaceholderObject;

    #[pymodule_init]
    fn initialize_module(_module: &pyo3::Bound<pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        Ok(crate::process::register_fork_handler()?)
    }

    /// Return a UUID of version 7, dated by this machine's clock. Prefer `Client.generate_key`.
    #[pyo3::pyfunction]
    fn generate_key() -> String {
        stampede_client::IdempotencyKey::generate_name()
    }
}
