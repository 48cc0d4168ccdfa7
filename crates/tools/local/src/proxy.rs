//! A `stampede proxy` process beside a local cluster.

use std::path::PathBuf;
use std::process::Command;

use stampede_credentials::CA_FILE;

use crate::process::ServerProcess;
use crate::{LocalError, LocalOptions};

/// A proxy process, which may not listen yet. Dropping it kills the process.
pub struct LocalProxy {
    process: ServerProcess,
    /// Where it listens.
    pub socket_path: PathBuf,
}

impl LocalProxy {
    /// Starts the proxy `index` for the cluster of `options`, on the CPUs of the calling thread.
    pub fn start(options: &LocalOptions, index: usize) -> Result<Self, LocalError> {
        let socket_path = options.directory.join(format!("proxy-{index}.sock"));
        let mut command = Command::new(&options.executable);
        command.args(["proxy", "--socket"]).arg(&socket_path).env_remove("STAMPEDE_CA_FILE");
        if options.has_tls {
            command.arg("--ca-file").arg(options.get_credentials_directory().join(CA_FILE));
        }
        let process = ServerProcess::spawn_command(command, &socket_path.with_extension("log"))?;
        Ok(Self { process, socket_path })
    }

    /// Returns the id of the process.
    pub fn get_pid(&self) -> u32 {
        self.process.get_pid()
    }
}
