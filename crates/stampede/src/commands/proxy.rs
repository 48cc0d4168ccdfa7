//! `stampede proxy`: joins the client connections of this host.

use std::path::PathBuf;

use anyhow::Context;
use stampede_client::ClientOptions;
use stampede_proxy::Proxy;
use stampede_server::{ShutdownSignals, raise_descriptor_limit};

use crate::output::print_line;

/// The arguments of `proxy`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The Unix socket to listen on. A client needs write permission for it.
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// Use TLS to the servers and trust the certificate authority in this PEM file.
    #[arg(long, env = "STAMPEDE_CA_FILE", value_name = "PATH")]
    ca_file: Option<PathBuf>,
}

/// Serves clients until a signal stops the process.
pub async fn run(Arguments { socket, ca_file }: Arguments) -> anyhow::Result<()> {
    if let Some(path) = &ca_file {
        ClientOptions::default().load_ca_file(path).context("invalid --ca-file")?;
    }
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    raise_descriptor_limit();
    let mut signals = ShutdownSignals::register()?;
    let socket = std::path::absolute(socket).context("invalid --socket")?;
    let proxy = (Proxy::bind(&socket, ca_file).await)
        .with_context(|| format!("cannot listen on --socket {}", socket.display()))?;
    print_line(format_args!(
        "Append ,unix:{} to the connection string of each client.",
        socket.display()
    ))?;
    tokio::spawn(proxy.serve_clients());
    signals.wait_for_signal().await;
    Ok(std::fs::remove_file(socket)?)
}
