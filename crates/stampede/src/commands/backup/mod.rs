//! The subcommands that save and rebuild a cluster's data, and what they share.

pub mod create;
pub mod export;
mod output_file;
pub mod recover;
pub mod restore;

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use stampede_backup::{Backup, ReportProgress};

use crate::output::create_progress_bar;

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

fn open_backup(path: &Path, report: ReportProgress) -> anyhow::Result<Arc<Backup>> {
    let describe_file = || format!("cannot use --input {}", path.display());
    Backup::open(File::open(path).with_context(describe_file)?, report).with_context(describe_file)
}
