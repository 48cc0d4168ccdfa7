//! `stampede proxy`: joins the client connections of this host.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use stampede_client::ClientOptions;
use stampede_proxy::Proxy;
use stampede_server::{ShutdownSignals, raise_descriptor_limit};

use crate::output::print_line;

/// How often the proxy checks that its socket still has its path.
const PATH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
    let bind_proxy = async || {
        let context = || format!("cannot listen on --socket {}", socket.display());
        let proxy = Proxy::bind(&socket, ca_file.clone()).await.with_context(context)?;
        anyhow::Ok((identify_file(&socket), tokio::spawn(proxy.serve_clients())))
    };
    let (mut identity, mut listener) = bind_proxy().await?;
    print_line(format_args!(
        "Append ,unix:{} to the connection string of each client.",
        socket.display()
    ))?;
    loop {
        tokio::select! {
            () = signals.wait_for_signal() => break,
            () = wait_for_removal(&socket) => {}
        }
        tracing::warn!(socket = %socket.display(), "the socket was removed; creating it again");
        // The connections that it has accepted are other tasks.
        listener.abort();
        (identity, listener) = bind_proxy().await?;
    }
    // Another proxy may have taken over the path.
    if identify_file(&socket).is_some_and(|current| identity == Some(current)) {
        std::fs::remove_file(socket)?;
    }
    Ok(())
}

/// Returns the device and the inode of `path`, if it exists.
fn identify_file(path: &Path) -> Option<(u64, u64)> {
    path.symlink_metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Returns once `path` is absent in two successive checks, which leaves a successor the time to create it.
async fn wait_for_removal(path: &Path) {
    let mut absence_count = 0;
    while absence_count < 2 {
        tokio::time::sleep(PATH_CHECK_INTERVAL).await;
        absence_count = if identify_file(path).is_none() { absence_count + 1 } else { 0 };
    }
}
