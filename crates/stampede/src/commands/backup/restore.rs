//! `stampede restore`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use serde_json::json;
use stampede_backup::continuous::{ExtractOptions, Location, format_time, parse_time};
use stampede_backup::{RestoreTarget, restore_backup};
use stampede_client::Client;
use stampede_protocol::time::CommitTimestamp;

use super::retire_source::RETIREMENT_NOTE;
use super::{create_progress_reporter, open_backup};
use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The arguments of `restore`.
#[derive(Args)]
pub struct Arguments {
    /// The backup file, a pipe, - for standard input, or the directory or s3://BUCKET/PREFIX of a continuous backup
    #[arg(long, value_name = "PATH")]
    input: PathBuf,
    /// Restore a continuous backup up to this time, such as 2027-03-01T14:05:00Z [default: its end]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<CommitTimestamp>,
    /// Take --until as a commit time, even where those were ahead of the wall clock
    #[arg(long, requires = "until")]
    commit_time: bool,
    /// Use a continuous backup of release 0.2.0 although it may lack some commits
    #[arg(long)]
    accept_data_loss: bool,
    /// Restore into a cluster without rows although it has acknowledged writes, such as deletions
    #[arg(long)]
    discard_commits: bool,
    /// Only check the backup and show what it holds; needs no cluster
    #[arg(long)]
    verify_only: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Verifies a backup and loads it into an empty cluster.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.verify_only {
        return process_backup(&arguments, None).await;
    }
    let mut options = arguments.cluster.to_client_options()?;
    // One late answer among those of all partitions fails the restore, which itself loads the servers.
    options.settings.timeout = options.settings.partition_timeout;
    let client = Client::connect(options).await?;
    let mut target = RestoreTarget::new(&client);
    let result = match target.close_partitions(arguments.discard_commits).await {
        Ok(()) => process_backup(&arguments, Some(&client)).await,
        Err(error) => {
            Err(error).with_context(|| format!("cannot restore {}", arguments.input.display()))
        }
    };
    if result.is_err() && !target.undo_closing().await {
        _ = writeln!(io::stderr(), "note: the cluster may refuse work until a restore completes");
    }
    result
}

/// Verifies the backup, and loads it into the closed cluster of `client`, if any.
async fn process_backup(arguments: &Arguments, client: Option<&Client>) -> anyhow::Result<()> {
    let (report, path) = (create_progress_reporter(), arguments.input.display());
    let options = ExtractOptions {
        timestamp: arguments.until,
        is_commit_time: arguments.commit_time,
        tables: &[],
        is_gap_accepted: arguments.accept_data_loss,
    };
    let backup = open_backup(&arguments.input, options, &report).await?;
    let time = backup.get_timestamp().map(format_time);
    let (action, row_count) = if let Some(client) = client {
        let source_name = backup.get_info().cluster.id.get_name();
        let name = client.get_cluster_id().await?.get_name();
        if name != source_name {
            _ = writeln!(
                io::stderr(),
                "note: the backup is of cluster {source_name}, whose clients refuse cluster {name}; to \
                 replace that cluster, create the new one with --for-restore --cluster {source_name}@HOST:PORT,..."
            );
        }
        // The end of a running backup moves, and an interrupted restore must be repeated with the same cut.
        let is_continuous = Location::is_url(&arguments.input) || arguments.input.is_dir();
        if let Some(time) = time.as_ref().filter(|_| is_continuous && arguments.until.is_none()) {
            _ = writeln!(io::stderr(), "note: restoring --until {time}");
            _ = writeln!(io::stderr(), "note: pass that time with --commit-time to repeat this");
        }
        let result = restore_backup(client, &backup, &report).await;
        ("restored", result.with_context(|| format!("cannot restore {path}"))?)
    } else {
        ("verified", backup.count_rows(&report).await?)
    };
    drop(report);
    if !arguments.verify_only {
        _ = writeln!(io::stderr(), "{RETIREMENT_NOTE}");
    }

    let info = backup.get_info();
    let partition_count = info.cluster.partition_count;
    if arguments.json {
        return print_json(&json!({
            "row_count": row_count,
            "partition_count": partition_count,
            "created_unix_ms": info.created_unix_ms,
            "time": time,
        }));
    }
    let suffix = time.map(|time| format!(", as of {time}")).unwrap_or_default();
    print_line(format!(
        "{action} {row_count} rows of {partition_count} partitions from {path}{suffix}"
    ))
}
