//! `stampede archive`.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::{ArgGroup, Args};
use stampede_backup::BackupError;
use stampede_backup::archive::{
    ArchiveDirectory, ArchiveSummary, Archiver, VersionLimits, is_transient_error,
};
use stampede_client::{Client, Error, TableQuery};
use tokio::time::{Instant, sleep_until};

use crate::commands::data::scan_table;
use crate::output::{print_json, print_line};

/// The number of samples within `--unchanged-for`, which bounds how much longer a row stays.
const SAMPLE_COUNT: u32 = 16;

/// The arguments of `archive`.
#[derive(Args)]
#[command(group = ArgGroup::new("rows").args(["conditions", "unchanged_for"]).required(true).multiple(true))]
pub struct Arguments {
    /// The directory of the files, which is created if it is absent
    #[arg(long, value_name = "PATH")]
    output_directory: PathBuf,
    /// Only the rows that nothing has written for this long; the command first waits that long
    #[arg(long, value_name = "SECONDS")]
    unchanged_for: Option<u32>,
    /// Keep running, also through outages, and start a pass over the table at this interval
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    interval: Option<u32>,
    /// Print the result of each pass as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    selection: scan_table::Arguments,
}

/// Rows store no time, so their age is told from samples of the partitions' log indexes.
struct AgeFilter {
    min_age: Duration,
    skips_unavailable_partitions: bool,
    /// Each sample with the time at which it reaches `min_age`, the oldest first.
    samples: VecDeque<(Instant, VersionLimits)>,
}

impl AgeFilter {
    /// Takes a sample, waits until the oldest has `min_age`, and returns the newest that has.
    async fn wait_for_limits(&mut self, client: &Client) -> Result<&VersionLimits, Error> {
        loop {
            let limits = if self.skips_unavailable_partitions {
                VersionLimits::fetch_available(client).await?
            } else {
                VersionLimits::fetch(client).await?
            };
            let (now, spacing) = (Instant::now(), self.min_age / SAMPLE_COUNT);
            if self.samples.back().is_none_or(|(time, _)| *time + spacing <= now + self.min_age) {
                self.samples.push_back((now + self.min_age, limits));
            }
            let aged_count = self.samples.partition_point(|(time, _)| *time <= now);
            if aged_count > 0 {
                self.samples.drain(..aged_count - 1);
                return Ok(&self.samples[0].1);
            }
            sleep_until(self.samples[0].0.min(now + spacing)).await;
        }
    }
}

/// Writes the selected rows to files, and deletes those that have not changed meanwhile.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { output_directory, selection, .. } = &arguments;
    let (query, client) = (selection.build_query()?, selection.cluster.connect().await?);
    let directory = ArchiveDirectory::open(output_directory)
        .with_context(|| format!("cannot use --output-directory {}", output_directory.display()))?;
    let mut archiver = Archiver { client, table: selection.table.clone(), directory };
    let mut age_filter = (arguments.unchanged_for).map(|age_s| AgeFilter {
        min_age: Duration::from_secs(age_s.into()),
        skips_unavailable_partitions: arguments.interval.is_some(),
        samples: VecDeque::new(),
    });
    loop {
        let start_time = Instant::now();
        match run_pass(&arguments, &mut archiver, &query, age_filter.as_mut()).await {
            Ok(summary) => print_summary(&summary, arguments.json)?,
            Err(BackupError::Cluster(error))
                if arguments.interval.is_some() && is_transient_error(&error) =>
            {
                eprintln!("warning: the pass is incomplete, and will be repeated: {error}");
            }
            Err(error) => {
                return Err(error).context("no row is lost; repeat the command to continue");
            }
        }
        let Some(interval_s) = arguments.interval else { return Ok(()) };
        sleep_until(start_time + Duration::from_secs(interval_s.into())).await;
    }
}

async fn run_pass(
    arguments: &Arguments,
    archiver: &mut Archiver,
    query: &TableQuery,
    age_filter: Option<&mut AgeFilter>,
) -> Result<ArchiveSummary, BackupError> {
    let limits = match age_filter {
        Some(age_filter) => Some(age_filter.wait_for_limits(&archiver.client).await?),
        None => None,
    };
    let (query, pace) = (query.clone(), arguments.selection.get_pace());
    if arguments.interval.is_some() {
        return archiver.archive_available_rows(query, pace, limits).await;
    }
    let scan = archiver.client.scan_table(query, pace);
    archiver.archive_rows(scan, limits).await
}

fn print_summary(summary: &ArchiveSummary, is_json: bool) -> anyhow::Result<()> {
    let &ArchiveSummary { file_count, archived_count, deleted_count, skipped_partition_count } =
        summary;
    if skipped_partition_count > 0 {
        eprintln!(
            "warning: the pass is incomplete, and will be repeated: {skipped_partition_count} \
             partitions were unavailable"
        );
    }
    if is_json {
        return print_json(summary);
    }
    print_line(format!(
        "archived {archived_count} rows to {file_count} files, and deleted {deleted_count}"
    ))
}
