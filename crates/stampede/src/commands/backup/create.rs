//! `stampede backup`.

use std::fs::File;
use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use stampede_backup::continuous::Location;
use stampede_backup::{Backup, capture_backup};

use super::create_progress_reporter;
use super::follow::{FollowArguments, run_continuous_backup};
use super::output_file::{OutputFile, open_stream, run_until_interrupted};
use crate::cluster_arguments::ClusterArguments;
use crate::exit::UsageError;
use crate::output::{print_json, print_line};

/// The arguments of `backup`.
#[derive(Args)]
pub struct Arguments {
    /// The file to create, a pipe, or - for standard output; with --follow, a directory or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
    /// Replace an existing file, once the new backup is complete
    #[arg(long)]
    overwrite: bool,
    /// Print the result, or with --follow the log, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    continuous: FollowArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Writes a backup, reads it back, and only then gives it its name.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.continuous.follow {
        let options = arguments.cluster.to_client_options()?;
        return run_continuous_backup(
            &arguments.continuous,
            &options,
            &arguments.output,
            arguments.json,
        )
        .await;
    }
    ensure!(
        !Location::is_url(&arguments.output),
        UsageError("--output takes a URL only with --follow")
    );
    if let Some(stream) = open_stream(&arguments.output)? {
        return write_stream(&arguments, stream).await;
    }
    let options = arguments.cluster.to_client_options()?;
    let output = OutputFile::create(&arguments.output, arguments.overwrite)?;
    let path = arguments.output.display();
    let (backup, row_count) = run_until_interrupted(async {
        let report = create_progress_reporter();
        capture_backup(&options, &[], output.open_handle()?, &report).await?;
        let backup = Backup::open(output.open_handle()?, &report)?;
        let row_count = backup.count_rows(&report).await?;
        Ok((backup, row_count))
    })
    .await
    .with_context(|| format!("cannot back up to {path}"))?;
    let byte_count = output.open_handle()?.metadata()?.len();
    output.commit()?;

    let partition_count = backup.get_info().cluster.partition_count;
    if arguments.json {
        return print_json(&json!({
            "row_count": row_count, "partition_count": partition_count, "byte_count": byte_count,
        }));
    }
    print_line(format!(
        "saved {row_count} rows of {partition_count} partitions to {path} ({}, verified)",
        ByteSize(byte_count)
    ))
}

/// Writes a backup that cannot be read back. The result goes to standard error.
async fn write_stream(arguments: &Arguments, stream: File) -> anyhow::Result<()> {
    let (options, path) = (arguments.cluster.to_client_options()?, arguments.output.display());
    ensure!(!stream.is_terminal(), "--output {path} is a terminal, and a backup is binary");
    let result = capture_backup(&options, &[], stream, &create_progress_reporter()).await;
    let (info, byte_count) = result.with_context(|| format!("cannot back up to {path}"))?;
    let partition_count = info.cluster.partition_count;
    if arguments.json {
        eprintln!("{}", json!({"partition_count": partition_count, "byte_count": byte_count}));
    } else {
        eprintln!("wrote {partition_count} partitions ({}, not verified)", ByteSize(byte_count));
    }
    Ok(())
}
