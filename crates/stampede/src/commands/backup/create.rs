//! `stampede backup`.

use std::path::PathBuf;

use anyhow::Context;
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use stampede_backup::{Backup, capture_backup};

use super::create_progress_reporter;
use super::output_file::{OutputFile, run_until_interrupted};
use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The arguments of `backup`.
#[derive(Args)]
pub struct Arguments {
    /// The file to create
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
    /// Replace an existing file, once the new backup is complete
    #[arg(long)]
    overwrite: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Writes a backup, reads it back, and only then gives it its name.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = arguments.cluster.to_client_options()?;
    let output = OutputFile::create(&arguments.output, arguments.overwrite)?;
    let path = arguments.output.display();
    let (backup, row_count) = run_until_interrupted(async {
        let report = create_progress_reporter();
        capture_backup(&options, output.open_handle()?, &report).await?;
        let backup = Backup::open(output.open_handle()?, &report)?;
        let row_count = backup.count_rows(&report).await?;
        Ok((backup, row_count))
    })
    .await
    .with_context(|| format!("cannot back up to {path}"))?;
    let byte_count = output.open_handle()?.metadata()?.len();
    output.commit()?;

    let partition_count = backup.get_info().cluster.partition_count;
    match arguments.json {
        true => print_json(&json!({
            "row_count": row_count, "partition_count": partition_count, "byte_count": byte_count,
        })),
        false => print_line(format!(
            "saved {row_count} rows of {partition_count} partitions to {path} ({}, verified)",
            ByteSize(byte_count)
        )),
    }
}
