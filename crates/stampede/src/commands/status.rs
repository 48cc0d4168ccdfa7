//! `stampede status`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use clap::Args;
use indicatif::HumanBytes;
use stampede_client::{Client, ConnectionString};
use stampede_protocol::admin::sequencer::SequencerSnapshot;
use stampede_protocol::admin::status::{
    ClusterStatus, FailureScope, MigrationStatus, PartitionState, PartitionStatus, RowName,
    TransactionSummary,
};
use stampede_protocol::id::PartitionId;
use stampede_protocol::standby::PassiveRole;

use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The number of hot partitions that the text lists.
const HOT_PARTITION_COUNT: usize = 5;
/// The number of partitions per reason, and of migrations, that the text lists.
const MAX_LISTED_COUNT: usize = 10;

/// The arguments of `status`.
#[derive(Args)]
pub struct Arguments {
    /// List every partition
    #[arg(long)]
    partitions: bool,
    /// Print the whole status as JSON, as `GET /v1/cluster` does
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Prints the status of the cluster.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = arguments.cluster.to_client_options()?;
    let status = Client::connect(options.clone()).await?.get_cluster_status().await?;
    if arguments.json {
        return print_json(&status);
    }
    let mut hot_partitions: Vec<_> =
        status.partitions.iter().filter(|partition| partition.requests_per_s > 0).collect();
    hot_partitions.sort_by_key(|partition| Reverse(partition.requests_per_s));
    hot_partitions.truncate(HOT_PARTITION_COUNT);
    let listed =
        status.partitions.iter().filter(|partition| arguments.partitions || partition.is_pinned);
    let sections = [
        Some(format_summary(&status, options.addresses)),
        format_problems(&status),
        format_servers(&status),
        format_headroom(&status),
        format_unhealthy_partitions(&status),
        format_latencies(&status.transactions),
        format_failures(&status.transactions),
        format_slow_transactions(&status.transactions),
        format_migrations(&status.migrations),
        format_partitions("HOT PARTITION", hot_partitions.into_iter()),
        format_partitions(
            if arguments.partitions { "PARTITION" } else { "PINNED PARTITION" },
            listed,
        ),
        format_hot_rows(&status),
        format_in_doubt_rows(&status),
    ];
    print_line(sections.into_iter().flatten().collect::<Vec<_>>().join("\n\n"))
}

fn format_summary(status: &ClusterStatus, addresses: Vec<String>) -> String {
    let count =
        |state| status.partitions.iter().filter(|partition| partition.state == state).count();
    let planner = match status.planner {
        Some(server) if status.is_balancing_paused => {
            format!("on server {server}; balancing is paused")
        }
        Some(server) => format!("on server {server}"),
        None => "unavailable; repair and balancing wait for it".to_owned(),
    };
    let sequencer = status.sequencer.as_ref().map(format_sequencer).unwrap_or_default();
    let role = match status.passive_role {
        Some(PassiveRole::Standby) => {
            "\nrole: standby; it refuses transactions. See `stampede standby status`"
        }
        Some(PassiveRole::Fenced) => "\nrole: fenced for a switchover; it refuses transactions",
        None => "",
    };
    let lag = status.standby_lag_seconds.map_or(String::new(), |lag| format!("\nlag: {lag:.1} s"));
    format!(
        "cluster: {}{role}{lag}\npartitions: {} healthy, {} degraded, {} unavailable\nplanner: {planner}{sequencer}",
        ConnectionString { cluster_name: status.name, addresses, proxy_socket: None },
        count(PartitionState::Healthy),
        count(PartitionState::Degraded),
        count(PartitionState::Unavailable),
    )
}

fn format_sequencer(sequencer: &SequencerSnapshot) -> String {
    let format_member = |id| {
        if sequencer.missing_members.contains(id) {
            format!("{id} (missing)")
        } else {
            format!("{id}")
        }
    };
    format!(
        "\nsequencer: on servers {}",
        Vec::from_iter(sequencer.members.iter().map(format_member)).join(", ")
    )
}

fn format_problems(status: &ClusterStatus) -> Option<String> {
    let paragraphs = (status.problems.iter())
        .map(|problem| format!("{}: {}\n  {}", problem.severity, problem.summary, problem.advice));
    paragraphs.reduce(|text, paragraph| format!("{text}\n{paragraph}"))
}

fn format_latencies(summary: &TransactionSummary) -> Option<String> {
    let rows = summary.latencies.iter().map(|latency| {
        [
            latency.kind.to_string(),
            format!("{:.2}", latency.p50_ms),
            format!("{:.2}", latency.p99_ms),
        ]
    });
    let table = format_table(["REQUEST", "MEDIAN MS", "P99 MS"], rows)?;
    let stages = summary.stages.iter().map(|time| format!("{} {:.2}", time.stage, time.mean_ms));
    Some(format!("{table}\nmean ms by stage: {}", Vec::from_iter(stages).join(", ")))
}

fn format_failures(summary: &TransactionSummary) -> Option<String> {
    let rows =
        summary.failures.iter().map(|rate| [rate.code.to_string(), format!("{:.0}", rate.per_s)]);
    format_table(["ERROR", "REQUESTS/S"], rows)
}

fn format_slow_transactions(summary: &TransactionSummary) -> Option<String> {
    let rows = summary.slow_transactions.iter().map(|slow| {
        [
            slow.kind.to_string(),
            format!("{:.0}", slow.duration_ms),
            format!("{} ({:.0} ms)", slow.stage, slow.stage_ms),
            slow.partition.to_string(),
            slow.row.as_ref().map_or("-".to_owned(), RowName::to_string),
        ]
    });
    format_table(["SLOW REQUEST", "MS", "LONGEST STAGE", "PARTITION", "ROW"], rows)
}

fn format_servers(status: &ClusterStatus) -> Option<String> {
    let header = [
        "SERVER",
        "ZONE",
        "STATE",
        "ADDRESS",
        "PRIMARIES",
        "COPIES",
        "MEMORY",
        "BUSY",
        "REQUESTS/S",
    ];
    let rows = status.servers.iter().map(|server| {
        [
            server.id.to_string(),
            server.zone.escape_debug().to_string(),
            format!("{}{}", server.state, if server.is_demoted { ", demoted" } else { "" }),
            server.address.clone(),
            server.primary_count.to_string(),
            server.replica_count.to_string(),
            format!(
                "{}{}",
                HumanBytes(server.resident_bytes),
                if server.is_out_of_memory { " (full)" } else { "" }
            ),
            format!("{:.0}%", server.busy_fraction * 100.0),
            server.requests_per_s.to_string(),
        ]
    });
    format_table(header, rows)
}

fn format_headroom(status: &ClusterStatus) -> Option<String> {
    let rows = status.headroom.iter().map(|loss| {
        let scope = if loss.scope == FailureScope::Server { "server" } else { "zone" };
        let verdict = if loss.can_carry_load { "fits" } else { "may not fit" };
        let load = match loss.unavailable_partition_count {
            0 => format!("{verdict}: up to {:.0}% busy", loss.max_busy_fraction * 100.0),
            count => format!("{count} partitions stop"),
        };
        let data = match loss.unavailable_partition_count {
            _ if loss.can_repair => "three copies fit",
            0 => "no room to rebuild the third copies",
            _ => "not rebuilt without a quorum",
        };
        [format!("a {scope} (worst: {})", loss.name.escape_debug()), load, data.to_owned()]
    });
    format_table(["AFTER LOSING", "LOAD", "DATA"], rows)
}

/// Groups the partitions that are not healthy by their reason, the unavailable ones first.
fn format_unhealthy_partitions(status: &ClusterStatus) -> Option<String> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for partition in status.iterate_partitions() {
        if let Some(reason) = &partition.reason {
            groups
                .entry((Reverse(partition.state), reason))
                .or_default()
                .push(format_partition_id(partition.id));
        }
    }
    let rows = groups.into_iter().map(|((Reverse(state), reason), mut ids)| {
        let count = ids.len();
        if count > MAX_LISTED_COUNT {
            ids.splice(MAX_LISTED_COUNT.., ["...".to_owned()]);
        }
        [state.to_string(), count.to_string(), reason.clone(), ids.join(" ")]
    });
    format_table(["STATE", "COUNT", "REASON", "PARTITIONS"], rows)
}

fn format_migrations(migrations: &[MigrationStatus]) -> Option<String> {
    let rows = migrations.iter().take(MAX_LISTED_COUNT).map(|migration| {
        [
            format_partition_id(migration.partition),
            migration.from.to_string(),
            migration.to.to_string(),
            migration.reason.to_string(),
            format_progress(migration),
        ]
    });
    let table = format_table(["MOVING PARTITION", "FROM", "TO", "REASON", "PROGRESS"], rows)?;
    Some(match migrations.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => table,
        omitted_count => format!("{table}\nand {omitted_count} more"),
    })
}

/// Describes the phase of `migration`, with the copied share of its image.
pub fn format_progress(migration: &MigrationStatus) -> String {
    let MigrationStatus { phase, copied_bytes, total_bytes, .. } = *migration;
    match total_bytes {
        0 => phase.to_string(),
        _ => format!("{phase}: {} of about {}", HumanBytes(copied_bytes), HumanBytes(total_bytes)),
    }
}

fn format_partitions<'a>(
    title: &str,
    partitions: impl Iterator<Item = &'a PartitionStatus>,
) -> Option<String> {
    let rows = partitions.map(|partition| {
        let [row_count, memory] = match partition.state {
            PartitionState::Unavailable if partition.row_count == 0 => {
                ["unknown"; 2].map(str::to_owned)
            }
            _ => [partition.row_count.to_string(), HumanBytes(partition.byte_count).to_string()],
        };
        [
            partition.id.to_string(),
            partition.state.to_string(),
            partition.primary.map_or("-".to_owned(), |primary| primary.to_string()),
            partition.replicas.iter().map(ToString::to_string).collect::<Vec<_>>().join(","),
            row_count,
            memory,
            partition.requests_per_s.to_string(),
        ]
    });
    format_table([title, "STATE", "PRIMARY", "REPLICAS", "ROWS", "MEMORY", "REQUESTS/S"], rows)
}

fn format_hot_rows(status: &ClusterStatus) -> Option<String> {
    let rows = status.hot_rows.iter().map(|hot| {
        [hot.row.to_string(), hot.partition.to_string(), hot.requests_per_s.to_string()]
    });
    format_table(["HOT ROW", "PARTITION", "REQUESTS/S"], rows)
}

fn format_in_doubt_rows(status: &ClusterStatus) -> Option<String> {
    let rows = status.in_doubt_rows.iter().map(|locked| {
        [locked.row.to_string(), locked.partition.to_string(), locked.home.to_string()]
    });
    format_table(["IN-DOUBT ROW", "PARTITION", "WAITS FOR PARTITION"], rows)
}

fn format_partition_id(id: PartitionId) -> String {
    if id == PartitionId::SYSTEM { "system".to_owned() } else { id.to_string() }
}

/// Aligns `rows` under `header`. Returns `None` if there is no row.
pub(super) fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Option<String> {
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    let compute_width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).fold(0, usize::max);
    let widths: [usize; N] = std::array::from_fn(compute_width);
    let format_row = |row: &[String; N]| {
        let cells: Vec<_> =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    (rows.len() > 1).then(|| rows.iter().map(format_row).collect::<Vec<_>>().join("\n"))
}
