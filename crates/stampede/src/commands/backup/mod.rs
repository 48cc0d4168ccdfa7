//! The subcommands that save and rebuild a cluster's data, and what they share.

pub mod archive;
pub mod create;
pub mod export;
mod follow;
mod output_file;
pub mod recover;
pub mod restore;
pub mod retire_source;

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use stampede_backup::continuous::{ExtractOptions, Location, extract_backup};
use stampede_backup::{Backup, BackupError, ReportProgress, copy_backup};

use crate::exit::UsageError;
use crate::output::create_progress_bar;

const TEMPORARY_FILE_CONTEXT: &str = "cannot copy it to a temporary file in TMPDIR";

/// Returns a reporter that draws one progress bar, until it is dropped.
fn create_progress_reporter() -> impl Fn(&'static str, u64, u64) + Sync {
    let bar = create_progress_bar("", Some(0));
    move |stage, completed_count, total_count| {
        if bar.prefix() != stage {
            bar.set_prefix(stage);
            bar.set_length(total_count);
        }
        bar.set_position(completed_count);
    }
}

/// Opens a backup file, or the state of a continuous backup that `options` selects.
async fn open_backup(
    path: &Path,
    options: ExtractOptions<'_>,
    report: ReportProgress<'_>,
) -> anyhow::Result<Arc<Backup>> {
    let backup = async {
        if !Location::is_url(path) && !path.is_dir() {
            let file = open_seekable(path)?;
            ensure!(
                options.timestamp.is_none(),
                UsageError(
                    "it holds one cut; only the output of backup --follow holds other times"
                )
            );
            return Ok(Backup::open(file, report)?);
        }
        let file = tempfile::tempfile().context(TEMPORARY_FILE_CONTEXT)?;
        let result =
            extract_backup(&Location::open(path)?, options, file.try_clone()?, report).await;
        for warning in check_temporary_copy(result)? {
            _ = writeln!(io::stderr(), "warning: {warning}");
        }
        Ok(Backup::open(file, report)?)
    };
    backup.await.with_context(|| format!("cannot use --input {}", path.display()))
}

fn check_temporary_copy<T>(result: Result<T, BackupError>) -> anyhow::Result<T> {
    match result {
        Err(BackupError::Io(error)) => Err(error).context(TEMPORARY_FILE_CONTEXT),
        result => Ok(result?),
    }
}

/// Opens `path`, or `-` for standard input. A pipe is copied to a temporary file, because the
/// checksum and the index, which must be read first, are at the end of a backup.
fn open_seekable(path: &Path) -> anyhow::Result<File> {
    let mut input = if path.as_os_str() == "-" {
        io::stdin().as_fd().try_clone_to_owned()?.into()
    } else {
        File::open(path)?
    };
    let file_type = input.metadata()?.file_type();
    if !file_type.is_fifo() && !file_type.is_socket() {
        return Ok(input);
    }
    let mut file = tempfile::tempfile().context(TEMPORARY_FILE_CONTEXT)?;
    check_temporary_copy(copy_backup(&mut input, &mut file))?;
    Ok(file)
}
