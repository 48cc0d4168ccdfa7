//! `stampede recover`.

mod superseded_copies;

use std::io::{self, IsTerminal};

use anyhow::{Context, ensure};
use clap::Args;
use serde_json::json;
use stampede_backup::record_key_loss;
use stampede_backup::recovery::{
    PartitionPlan, RecoveryOutcome, RecoveryPlan, Remedy, finish_recovery, force_recovery,
    plan_recovery,
};
use stampede_client::ClientOptions;
use stampede_protocol::id::{PartitionId, ServerId};

use self::superseded_copies::wait_for_superseded_copies;
use super::create_progress_reporter;
use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The number of partitions that are listed for each remedy, unless the output is JSON.
const MAX_LISTED_COUNT: usize = 10;
const DISCARDED_RECOVERY_WARNING: &str =
    "DISCARDS the commits of another recovery, whose servers do not answer";

/// The arguments of `recover`.
#[derive(Args)]
pub struct Arguments {
    /// Recover the partitions of which a majority of copies has restarted with its disk
    #[arg(long)]
    trust_disks: bool,
    /// Also recover partitions from a single copy, which may lack acknowledged commits
    #[arg(long)]
    accept_data_loss: bool,
    /// Only show the plan, as without the two flags above
    #[arg(long)]
    dry_run: bool,
    /// Do not ask for confirmation; required without a terminal
    #[arg(long)]
    yes: bool,
    /// Print the plan and the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    fn allows_remedy(&self, remedy: Remedy) -> bool {
        match remedy {
            Remedy::TrustDisks => self.trust_disks || self.accept_data_loss,
            Remedy::AcceptDataLoss => self.accept_data_loss,
            Remedy::Wait | Remedy::StartServer | Remedy::RestoreBackup => false,
        }
    }
}

/// Shows which partitions have no primary, and forces the recoveries that the flags allow.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = arguments.cluster.to_client_options()?;
    // The second pass has a planner from its start.
    let mut outcome = RecoveryOutcome::default();
    if !run_pass(&arguments, options.clone(), &mut outcome).await? {
        let is_complete = run_pass(&arguments, options, &mut outcome).await?;
        ensure!(is_complete, "the cluster has changed since the plan was shown; run recover again");
    }
    Ok(())
}

/// Plans and recovers once, and adds to `outcome`. Returns false if it has recovered only the
/// system partition, whose records have made the plan outdated.
async fn run_pass(
    arguments: &Arguments,
    options: ClientOptions,
    outcome: &mut RecoveryOutcome,
) -> anyhow::Result<bool> {
    let plan = plan_recovery(&options, &create_progress_reporter()).await?;
    if !arguments.json {
        print_line(format_plan(&plan))?;
    }
    let is_acting = (arguments.trust_disks || arguments.accept_data_loss) && !arguments.dry_run;
    let (forced, remaining): (Vec<_>, Vec<_>) = (plan.partitions.iter())
        .partition(|partition| is_acting && arguments.allows_remedy(partition.remedy));
    let has_lost_sequencer = is_acting && plan.lost_sequencer.is_some();
    if !forced.is_empty() || has_lost_sequencer {
        if !arguments.yes {
            ensure!(
                io::stdin().is_terminal(),
                "standard input is no terminal, so the plan cannot be confirmed; nothing was changed. \
                 Pass --yes to apply it"
            );
            confirm_plan(&options, &plan, forced.len()).await?;
        }
        let client = plan.prepare_recovery(options.clone()).await?;

        let (system, data): (Vec<_>, Vec<_>) =
            forced.iter().partition(|plan| plan.partition == PartitionId::SYSTEM);
        if !system.is_empty() {
            outcome.add_partitions(
                force_recovery(&client, &system, &create_progress_reporter()).await?,
            );
            if wait_for_superseded_copies(&client, &data).await? {
                eprintln!(
                    "The recovered system partition knows of an earlier recovery. Planning again."
                );
                return Ok(false);
            }
        }
        // No new primary serves without the sequencer (R78).
        let has_planner = remaining
            .iter()
            .all(|plan| plan.partition != PartitionId::SYSTEM || plan.remedy == Remedy::Wait);
        if has_planner && client.get_sequencer().await?.is_some() {
            client.recover_sequencer().await.context("cannot recover the sequencer")?;
        }
        if forced.iter().any(|partition| partition.remedy == Remedy::AcceptDataLoss) {
            // A lost decision aborts the intent of its idempotency key, in whichever partition.
            record_key_loss(&client, plan.iterate_intact_partitions()).await?;
        }
        outcome.add_partitions(force_recovery(&client, &data, &create_progress_reporter()).await?);
    }
    let recovered_count = outcome.recovered.len();
    let servers_to_empty = plan.list_servers_to_empty(&outcome.recovered, &outcome.resumed);
    if !outcome.resumed.is_empty() {
        eprintln!(
            "{} partitions have resumed without a loss, because servers have returned since the plan. \
             Do not empty those servers.",
            outcome.resumed.len()
        );
    }
    if arguments.json {
        print_json(
            &json!({"plan": plan, "recovered_count": recovered_count, "servers_to_empty": servers_to_empty}),
        )?;
    } else if recovered_count > 0 {
        print_line(format!("Recovered {recovered_count} partitions."))?;
        if !servers_to_empty.is_empty() {
            print_line(format!(
                "Stop these servers, and empty their data directories before they run again: {}.\n\
                 The recovery has left them out, so together they could serve old rows.",
                format_servers(&servers_to_empty)
            ))?;
        }
    } else if has_lost_sequencer {
        print_line("Recovered the sequencer.")?;
    } else if (!plan.partitions.is_empty() || plan.lost_sequencer.is_some())
        && outcome.resumed.is_empty()
    {
        print_line("Nothing was changed.")?;
    }
    let blocked_count =
        remaining.iter().filter(|partition| partition.remedy != Remedy::Wait).count();
    ensure!(!is_acting || blocked_count == 0, "{blocked_count} partitions are still unavailable");
    if is_acting && arguments.accept_data_loss {
        let context = "cannot take the last steps of the recovery; run recover again";
        let client = plan.connect_to_cluster(options).await.context(context)?;
        let finished_count = finish_recovery(&client).await.context(context)?;
        if finished_count > 0 {
            eprintln!("Finished the interrupted recovery of {finished_count} partitions.");
        }
    }
    Ok(true)
}

async fn confirm_plan(
    options: &ClientOptions,
    plan: &RecoveryPlan,
    count: usize,
) -> anyhow::Result<()> {
    let subject =
        if count == 0 { "the sequencer".to_owned() } else { format!("{count} partitions") };
    eprint!("Force the recovery of {subject}? Type yes to continue: ");
    let read_answer = || io::stdin().lines().next().transpose();
    let answer = tokio::task::spawn_blocking(read_answer).await??.unwrap_or_default();
    ensure!(answer.trim() == "yes", "not confirmed; nothing was changed");
    let current_plan = plan_recovery(options, &create_progress_reporter()).await?;
    let is_current = current_plan.partitions == plan.partitions;
    ensure!(is_current, "the cluster has changed since the plan was shown; run recover again");
    Ok(())
}

fn format_plan(plan: &RecoveryPlan) -> String {
    let partitions = format_partition_plans(plan);
    let Some(sequencer) = &plan.lost_sequencer else { return partitions };
    format!(
        "{partitions}\n\nThe sequencer, on servers {}, has no quorum, and needs --trust-disks unless its members return.\n\
 No commit is lost. First make sure that the missing servers are stopped, not just cut off.",
        format_servers(&sequencer.members)
    )
}

fn format_partition_plans(plan: &RecoveryPlan) -> String {
    if plan.partitions.is_empty() {
        return format!("All {} partitions have a primary.", plan.partition_count);
    }
    let mut lines = vec![format!(
        "{} of {} partitions have no primary. Unreachable servers: {}.",
        plan.partitions.len(),
        plan.partition_count,
        format_servers(&plan.unreachable_servers)
    )];
    if !plan.unreachable_addresses.is_empty() {
        let addresses = plan.unreachable_addresses.join(", ");
        lines.push(format!("Addresses of --cluster without an answer: {addresses}."));
    }
    lines.extend(format_partitions(&plan.partitions));
    if let servers @ [_, ..] = &plan.list_servers_to_empty(&plan.partitions, &[])[..] {
        let servers = format_servers(servers);
        lines.push(format!("After --accept-data-loss, these servers must be emptied: {servers}."));
    }
    lines.join("\n")
}

/// Returns the lines for each remedy, and the warnings, which also cover the partitions that are not listed.
fn format_partitions(partitions: &[PartitionPlan]) -> Vec<String> {
    let (mut lines, mut partitions) = (Vec::new(), Vec::from_iter(partitions));
    partitions.sort_by_key(|partition| (partition.remedy, !discards_recovery(partition)));
    for group in partitions.chunk_by(|left, right| left.remedy == right.remedy) {
        lines.push(format!("\n{} partitions {}", group.len(), describe_remedy(group[0].remedy)));
        lines.extend(group.iter().take(MAX_LISTED_COUNT).map(|plan| format_partition(plan)));
        if group.len() > MAX_LISTED_COUNT {
            lines.push(format!("  and {} more; --json lists all", group.len() - MAX_LISTED_COUNT));
        }
    }
    if let count @ 1.. = partitions.iter().filter(|plan| discards_recovery(plan)).count() {
        lines.push(format!("\nIn {count} partitions, this plan {DISCARDED_RECOVERY_WARNING}."));
    }
    let mut continuations = partitions.iter().filter_map(|plan| plan.continuation.as_ref());
    if continuations.any(|copy| !copy.conflicting_copies.is_empty()) {
        lines.push(
            "\nConflicting copies stem from two recoveries that did not know of each other, or from servers\n\
             that kept serving after a recovery left them out. Each side may hold acknowledged commits.\n\
             This plan keeps the later recovery, by the clocks of the commands.\n\
             If servers have started from old disks and formed a second group, it keeps the longer log.\n\
             To keep the other, stop the servers that hold the chosen one, run the command again, and then\n\
             empty their disks."
                .to_owned(),
        );
    }
    if partitions.iter().any(|partition| !partition.unreachable_servers.is_empty()) {
        lines.push(
            "\nRestarting the unreachable servers with their disks is safer than any flag. Before \
             forcing a\nrecovery, make sure that they are stopped, not just cut off."
                .to_owned(),
        );
    }
    lines
}

/// Returns whether `plan` supersedes a recovery whose servers do not answer.
fn discards_recovery(plan: &PartitionPlan) -> bool {
    plan.remedy == Remedy::AcceptDataLoss
        && plan.continuation.as_ref().is_some_and(|copy| !copy.unreachable_recoveries.is_empty())
}

fn describe_remedy(remedy: Remedy) -> &'static str {
    match remedy {
        Remedy::Wait => "can elect a primary by themselves.",
        Remedy::TrustDisks => {
            "need --trust-disks. A majority of their copies has state, so no acknowledged\n\
             commit is lost unless one of those disks was replaced by an older copy."
        }
        Remedy::AcceptDataLoss => {
            "need --accept-data-loss. Acknowledged commits after the listed log index are\n\
             LOST, and a transaction over several partitions may then be applied in part. Entries in\n\
             doubt are committed, even if a lost server has reported their transactions as aborted.\n\
             A fence, a forced unfence or a restore that no surviving copy has is lost too. A former\n\
             source then serves beside its successor: stop its clients first, and run `stampede standby\n\
             fence` afterward. Without the unfence or the restore, row versions and feed positions fall."
        }
        Remedy::StartServer => "have a copy, but need a second running server to replicate it to.",
        Remedy::RestoreBackup => {
            "have no reachable copy. Start a server that holds one, or restore a backup\n\
             into a new cluster."
        }
    }
}

fn format_partition(plan: &PartitionPlan) -> String {
    let name = match plan.partition {
        PartitionId::SYSTEM => "system partition".to_owned(),
        partition => format!("partition {partition}"),
    };
    let Some(copy) = &plan.continuation else { return format!("  {name}") };
    let doubt = if plan.remedy == Remedy::AcceptDataLoss && copy.committed < copy.last {
        format!("; in doubt: the entries after index {}", copy.committed.index)
    } else {
        String::new()
    };
    let mut conflicts = String::from_iter(copy.conflicting_copies.iter().map(|other| {
        format!(
            "\n    DISCARDS the conflicting copy of server {} at log index {}, with the commits that only it holds",
            other.server, other.last.index
        )
    }));
    if discards_recovery(plan) {
        conflicts += &format!("\n    {DISCARDED_RECOVERY_WARNING}");
    }
    format!(
        "  {name}: continue from server {} at log index {} with {} rows; unreachable: {}; \
         without state: {}{doubt}{conflicts}",
        copy.server,
        copy.last.index,
        copy.row_count,
        format_servers(&plan.unreachable_servers),
        format_servers(&plan.stateless_servers),
    )
}

fn format_servers(servers: &[ServerId]) -> String {
    match servers {
        [] => "none".to_owned(),
        _ => servers.iter().map(ServerId::to_string).collect::<Vec<_>>().join(", "),
    }
}

#[cfg(test)]
mod tests {
    use stampede_backup::recovery::Continuation;
    use stampede_protocol::recovery::RecoveryId;

    use super::*;

    /// Formats 30 partitions, of which the last `discarding_count` discard a recovery.
    fn format_last_discarding(discarding_count: u16) -> String {
        let create_plan = |index| PartitionPlan {
            partition: PartitionId(index),
            remedy: Remedy::AcceptDataLoss,
            continuation: Some(Continuation {
                server: ServerId(1),
                last: Default::default(),
                committed: Default::default(),
                row_count: 0,
                voters: Vec::new(),
                max_lineage: Default::default(),
                max_index: 0,
                version_clock_offset: None,
                last_commit_time: Default::default(),
                known_recoveries: Default::default(),
                conflicting_copies: Vec::new(),
                unreachable_recoveries: FromIterator::from_iter(
                    (index + discarding_count >= 30).then(RecoveryId::default),
                ),
            }),
            unreachable_servers: Vec::new(),
            stateless_servers: Vec::new(),
        };
        format_partitions(&Vec::from_iter((0..30).map(create_plan))).join("\n")
    }

    #[test]
    fn plan_reports_discarded_recoveries_of_any_number_of_partitions() {
        assert!(!format_last_discarding(0).contains("DISCARDS"));
        for count in [1, 15] {
            let text = format_last_discarding(count);
            assert!(text.contains(&format!("In {count} partitions, this plan DISCARDS")), "{text}");
            assert!(text.contains(&format!("  partition {}: ", 30 - count)), "{text}");
        }
    }
}
