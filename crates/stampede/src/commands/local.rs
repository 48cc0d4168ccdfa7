//! `stampede local`: runs a cluster of server processes on this machine until it is interrupted.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use stampede_credentials::{CA_FILE, get_token_file_name};
use stampede_local::{LocalCluster, LocalError, LocalOptions};
use stampede_protocol::handshake::{AccessLevel, Durability};
use stampede_server::{ShutdownSignals, detect_memory_limit};

use crate::output::print_line;

const READY_TIMEOUT: Duration = Duration::from_secs(60);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The arguments of `local`. An option that is not given keeps its value in a reopened cluster.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of the data, the logs and cluster.json. A cluster in it is reopened.
    #[arg(long, value_name = "DIRECTORY")]
    dir: PathBuf,
    /// The number of server processes [default: 3]
    #[arg(long, value_name = "COUNT")]
    servers: Option<usize>,
    /// The number of partitions [default: 4096]
    #[arg(long, value_name = "COUNT")]
    partitions: Option<u16>,
    /// The number of worker threads of each server [default: 1]
    #[arg(long, value_name = "COUNT")]
    workers: Option<u16>,
    /// The number of zones over which the servers are spread [default: 1]
    #[arg(long, value_name = "COUNT")]
    zones: Option<usize>,
    /// What a commit waits for [default: disk]
    #[arg(long)]
    durability: Option<Durability>,
    /// Requires TLS and tokens, which are generated in DIRECTORY/credentials.
    #[arg(long)]
    tls: bool,
    /// Further arguments for every `stampede server`.
    #[arg(last = true)]
    server_arguments: Vec<String>,
}

impl Arguments {
    fn into_options(self) -> anyhow::Result<LocalOptions> {
        let executable = std::env::current_exe().context("cannot locate the stampede binary")?;
        let defaults = LocalOptions::load(&executable, &self.dir)?
            .unwrap_or_else(|| LocalOptions::new(executable, self.dir));
        let server_count = self.servers.unwrap_or(defaults.server_count);
        // The servers share one machine, so none may count on all of its memory.
        let memory_limit = detect_memory_limit() / server_count.max(1) as u64;
        let mut server_arguments = vec![format!("--memory-limit={memory_limit}")];
        server_arguments.extend(self.server_arguments);
        Ok(LocalOptions {
            server_count,
            partition_count: self.partitions.unwrap_or(defaults.partition_count),
            worker_count: self.workers.unwrap_or(defaults.worker_count),
            zone_count: self.zones.unwrap_or(defaults.zone_count),
            durability: self.durability.unwrap_or(defaults.durability),
            has_tls: self.tls || defaults.has_tls,
            server_arguments,
            ..defaults
        })
    }
}

/// Runs the cluster until a signal, and then stops its servers gracefully.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut signals = ShutdownSignals::register()?;
    let mut cluster = LocalCluster::launch(arguments.into_options()?).await?;
    let result = tokio::select! {
        result = serve_cluster(&mut cluster) => result,
        () = signals.wait_for_signal() => Ok(()),
    };
    let server_indexes = 0..cluster.get_servers().len();
    let running: Vec<_> =
        server_indexes.filter(|&index| cluster.get_exit_status(index).is_none()).collect();
    let statuses = tokio::select! {
        statuses = cluster.shut_down() => statuses,
        () = signals.wait_for_interrupt() => anyhow::bail!("killed the servers on a second signal"),
    };
    result?;
    if let Some(index) = running.into_iter().find(|&index| !statuses[index].success()) {
        let (id, log_tail) = (cluster.get_servers()[index].id, cluster.read_log_tail(index));
        anyhow::bail!("server {id} did not stop cleanly ({}): {log_tail}", statuses[index]);
    }
    Ok(())
}

/// Announces the cluster once it is ready, and then reports each server that exits.
async fn serve_cluster(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    match cluster.wait_until_ready(READY_TIMEOUT).await {
        // The other partitions serve, and `stampede recover` needs the running servers. They would be
        // killed if `eprintln!` panicked on a closed standard error.
        Err(error @ LocalError::NotReady { .. }) => _ = writeln!(io::stderr(), "warning: {error}"),
        result => result?,
    }
    cluster.write_cluster_file().await?;
    // The cluster keeps running if nothing reads this process's output.
    print_line(describe_cluster(cluster).await).ok();
    let mut running: Vec<_> = (0..cluster.get_servers().len()).collect();
    loop {
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        running.retain(|&index| {
            let status = cluster.get_exit_status(index);
            if let Some(status) = status {
                let id = cluster.get_servers()[index].id;
                print_line(format_args!("Server {id} exited ({status}).")).ok();
            }
            status.is_none()
        });
    }
}

async fn describe_cluster(cluster: &LocalCluster) -> String {
    let options = cluster.get_options();
    let scheme = if options.has_tls { "https" } else { "http" };
    let mut lines = Vec::new();
    for server in cluster.get_servers() {
        let (id, pid, address, http) =
            (server.id, server.pid, &server.address, &server.http_address);
        lines.push(format!("Server {id}: pid {pid}, {address}, {scheme}://{http}"));
    }
    lines.push(format!("\n  export STAMPEDE_CLUSTER={}", cluster.fetch_connection_string().await));
    if options.has_tls {
        let token_file = get_token_file_name(AccessLevel::Admin);
        for (variable, name) in [("STAMPEDE_CA_FILE", CA_FILE), ("STAMPEDE_TOKEN_FILE", token_file)]
        {
            let path = options.get_credentials_directory().join(name);
            let quoted_path = path.to_string_lossy().replace('\'', r"'\''");
            lines.push(format!("  export {variable}='{quoted_path}'"));
        }
    }
    lines.push("\nPress Ctrl-C to stop the cluster.".to_owned());
    lines.join("\n")
}
