//! `stampede export`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use clap::Args;
use stampede_backup::continuous::{ExtractOptions, parse_time};
use stampede_backup::{Backup, BackupError, ReportProgress, capture_backup, export_rows};
use stampede_protocol::time::CommitTimestamp;

use super::output_file::{OutputFile, open_stream, run_until_interrupted};
use super::{create_progress_reporter, open_backup};
use crate::cluster_arguments::ClusterArguments;
use crate::output::{convert_output_error, print_line};

/// The arguments of `export`.
#[derive(Args)]
pub struct Arguments {
    /// The file to create, instead of standard output
    #[arg(long, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Replace an existing file, once the export is complete
    #[arg(long, requires = "output")]
    overwrite: bool,
    /// Export this backup (a file, - for standard input, a directory or s3://BUCKET/PREFIX) instead of a cluster
    #[arg(long, value_name = "PATH")]
    input: Option<PathBuf>,
    /// Export a continuous backup as of this time, such as 2027-03-01T14:05:00Z [default: its end]
    #[arg(long, value_name = "TIME", requires = "input", value_parser = parse_time)]
    as_of: Option<CommitTimestamp>,
    /// Take --as-of as a commit time, even where those were ahead of the wall clock
    #[arg(long, requires = "as_of")]
    commit_time: bool,
    /// Use a continuous backup of release 0.2.0 although it may lack some commits
    #[arg(long, requires = "input")]
    accept_data_loss: bool,
    /// Export only this table, which needs only a read token; may be repeated
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Writes the rows of one consistent cut as JSON Lines.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let report = create_progress_reporter();
    let path = arguments.output.as_deref().unwrap_or(Path::new("-"));
    if let Some(mut stream) = open_stream(path)? {
        let backup = open_or_capture_backup(&arguments, &report).await?;
        return match export_rows(&backup, &arguments.tables, &mut stream, &report).await {
            Err(BackupError::Output(error)) => Err(convert_output_error(error)),
            result => Ok(result.map(drop)?),
        };
    }
    let output = OutputFile::create(path, arguments.overwrite)?;
    let mut file = output.open_handle()?;
    let row_count = run_until_interrupted(async {
        let backup = open_or_capture_backup(&arguments, &report).await?;
        Ok(export_rows(&backup, &arguments.tables, &mut file, &report).await?)
    })
    .await?;
    output.commit()?;
    drop(report);
    print_line(format!("exported {row_count} rows to {}", path.display()))
}

async fn open_or_capture_backup(
    arguments: &Arguments,
    report: ReportProgress<'_>,
) -> anyhow::Result<Arc<Backup>> {
    if let Some(path) = &arguments.input {
        let options = ExtractOptions {
            timestamp: arguments.as_of,
            is_commit_time: arguments.commit_time,
            tables: &arguments.tables,
            is_gap_accepted: arguments.accept_data_loss,
        };
        return open_backup(path, options, report).await;
    }
    let options = arguments.cluster.to_client_options()?;
    let context = "cannot copy the cluster to a temporary file in TMPDIR";
    let file = tempfile::tempfile().context(context)?;
    capture_backup(&options, &arguments.tables, file.try_clone()?, report)
        .await
        .context(context)?;
    Ok(Backup::open(file, report)?)
}
