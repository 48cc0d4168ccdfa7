//! `stampede verify`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use stampede_client::{Client, ErrorCode, Target};
use stampede_protocol::admin::snapshot::PartitionSnapshot;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::comparison::{ComparisonOutcome, ComparisonStatus};
use stampede_protocol::id::{PartitionId, ServerId};

use crate::cluster_arguments::ClusterArguments;
use crate::output::{create_progress_bar, print_json, print_line};

/// The number of partitions that are queued or being compared at once. The servers set the pace.
const CONCURRENCY: usize = 4096;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The arguments of `verify`.
#[derive(Args)]
pub struct Arguments {
    /// The partitions, as `locate` prints them [default: all]
    partitions: Vec<PartitionId>,
    /// How long to wait for a partition that does not have three current copies
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Default, Serialize)]
struct Report {
    equal_count: usize,
    diverged: Vec<DivergedCopy>,
    no_majority: Vec<PartitionId>,
    not_compared: Vec<PartitionId>,
    split: Vec<SplitPartition>,
}

/// A partition that two groups of servers serve.
#[derive(Serialize)]
struct SplitPartition {
    partition: PartitionId,
    reason: String,
}

#[derive(Serialize)]
struct DivergedCopy {
    partition: PartitionId,
    server: ServerId,
}

/// Compares the copies of the partitions. Fails unless all of them were compared and are equal.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = &arguments.cluster.connect().await?;
    let mut partitions = arguments.partitions;
    if partitions.is_empty() {
        let partition_total = client.get_routing().await?.routes.len();
        partitions.extend((0..partition_total).map(PartitionId::from_index));
    }
    let timeout = Duration::from_secs(arguments.timeout.into());
    let bar = create_progress_bar("comparing", Some(partitions.len() as u64));
    let outcomes: Vec<_> = stream::iter(&partitions)
        .map(async |&partition| {
            let outcome = compare_copies(client, partition, timeout).await;
            bar.inc(1);
            outcome.with_context(|| format!("cannot compare the copies of partition {partition}"))
        })
        .buffered(CONCURRENCY)
        .try_collect()
        .await?;
    drop(bar);
    // Each group compares only its own copies, and may have its own planner.
    let snapshot = client.collect_snapshot().await?;
    let mut report = Report::default();
    for (&partition, outcome) in partitions.iter().zip(outcomes) {
        let split =
            snapshot.partitions.get(partition.to_index()).and_then(PartitionSnapshot::get_split);
        if let Some(reason) = split {
            report.split.push(SplitPartition { partition, reason: reason.to_owned() });
            continue;
        }
        match outcome {
            Some(ComparisonOutcome::Equal) => report.equal_count += 1,
            Some(ComparisonOutcome::Diverged(member)) => {
                report.diverged.push(DivergedCopy { partition, server: member.server });
            }
            Some(ComparisonOutcome::NoMajority) => report.no_majority.push(partition),
            None => report.not_compared.push(partition),
        }
    }
    if arguments.json { print_json(&report) } else { print_report(&report) }?;
    let failure_count = partitions.len() - report.equal_count;
    ensure!(
        failure_count == 0,
        "{failure_count} of {} partitions failed the comparison",
        partitions.len()
    );
    Ok(())
}

/// Returns `None` if the partition lacks a primary or a current copy for `timeout`.
async fn compare_copies(
    client: &Client,
    partition: PartitionId,
    timeout: Duration,
) -> anyhow::Result<Option<ComparisonOutcome>> {
    let mut minimum = None;
    let mut deadline = Instant::now() + timeout;
    let mut interval = MIN_POLL_INTERVAL;
    loop {
        let request = RequestBody::CompareCopies(minimum);
        let status = match client.call(Target::Primary(partition), &request).await {
            Ok(response) => match response.decode() {
                ResponseBody::Comparison(status) => status,
                body => bail!("unexpected response {body:?}"),
            },
            Err(error) if error.code.is_retryable() || error.code == ErrorCode::OutcomeUnknown => {
                ComparisonStatus::Degraded
            }
            Err(error) => return Err(error.into()),
        };
        match status {
            ComparisonStatus::Finished(result) => return Ok(Some(result.get_outcome())),
            ComparisonStatus::Pending(id) => {
                minimum = Some(id);
                deadline = Instant::now() + timeout;
            }
            ComparisonStatus::Degraded if Instant::now() >= deadline => return Ok(None),
            ComparisonStatus::Degraded => {}
        }
        tokio::time::sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(interval * 2);
    }
}

fn print_report(report: &Report) -> anyhow::Result<()> {
    for SplitPartition { partition, reason } in &report.split {
        print_line(format!(
            "partition {partition}: {reason}; stop the group that started from old data directories"
        ))?;
    }
    for DivergedCopy { partition, server } in &report.diverged {
        print_line(format!(
            "partition {partition}: the copy on server {server} differed and is rebuilt from the other two"
        ))?;
    }
    for partition in &report.no_majority {
        print_line(format!(
            "partition {partition}: the copies differ without a majority, so none is rebuilt"
        ))?;
    }
    if let Some(first) = report.not_compared.first() {
        print_line(format!(
            "{} partitions, such as {first}, do not have three current copies; see `stampede status`",
            report.not_compared.len()
        ))?;
    }
    print_line(format!("{} partitions have three equal copies", report.equal_count))
}
