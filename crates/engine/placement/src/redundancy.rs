//! Tells each server whether the cluster could lose any one server, which makes it ready.
//!
//! A rollout stops a server, starts its replacement, and asks that one. Older reports still count
//! the stopped server, so a verdict for a process rests only on reports from after its start.

use std::time::Duration;

use stampede_protocol::admin::snapshot::DIFFERENT_COPIES_REASON;
use stampede_protocol::control::{AgentMessage, Redundancy};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::Timestamp;

use crate::cluster::Cluster;

/// The largest number of verdicts that one call sends.
const MAX_VERDICT_COUNT: usize = 128;

/// Passes `send_message` the verdict of each server that holds a different one.
pub(crate) fn send_verdicts(
    cluster: &mut Cluster,
    failure_timeout: Duration,
    mut send_message: impl FnMut(ServerId, AgentMessage),
) {
    let now = cluster.now;
    let result = check_copies(cluster, now);
    let verdicts = cluster.servers.values_mut().filter_map(|server| {
        let incarnation = server.incarnation.filter(|_| !server.is_down(now))?;
        let uptime = server.uptime.map(|uptime| uptime + (now - server.reported_at));
        let verdict = match result {
            // A primary needs `failure_timeout` to notice that a member has gone silent.
            Ok(age) if uptime.is_none_or(|uptime| age + failure_timeout < uptime) => {
                Redundancy::Full
            }
            Ok(_) => Redundancy::Unconfirmed,
            Err(deficit) => deficit,
        };
        // A mere change of the reason is sent once per report.
        let is_due = server.redundancy != verdict
            && ([server.redundancy, verdict].contains(&Redundancy::Full)
                || server.verdict_sent_at < server.reported_at);
        if !is_due {
            return None;
        }
        server.redundancy = verdict;
        server.verdict_sent_at = now;
        Some((server.info.id, AgentMessage::Redundancy(incarnation, verdict)))
    });
    for (server, message) in verdicts.take(MAX_VERDICT_COUNT) {
        send_message(server, message);
    }
}

/// Returns the age of the oldest report, if the reports show every copy as current and the sequencer can lose a member.
fn check_copies(cluster: &Cluster, now: Timestamp) -> Result<Duration, Redundancy> {
    let mut oldest_report_at = now;
    for server in cluster.servers.values().filter(|server| server.totals.replica_count > 0) {
        if server.is_down(now) || server.is_stopping() {
            return Err(Redundancy::MissingServer(server.info.id));
        }
        // Two followers need their link only once their primary has stopped, so no partition reports it.
        let is_shared = |id: &&ServerId| server.totals.shared_counts.contains_key(id);
        if let Some(&id) = server.suspected_servers.iter().find(is_shared) {
            return Err(Redundancy::MissingServer(id));
        }
        oldest_report_at = oldest_report_at.min(server.reported_at);
    }
    for (index, partition) in cluster.partitions.iter().enumerate() {
        let id = PartitionId::from_index(index);
        let report = partition.get_report(now).ok_or(Redundancy::NoPrimary(id))?;
        let has_different_copies =
            report.failure.as_ref().is_some_and(|(_, cause)| cause == DIFFERENT_COPIES_REASON);
        if !report.is_settled
            || has_different_copies
            || report.current.len() < report.route.replicas.len()
        {
            return Err(Redundancy::MissingCopy(id));
        }
        oldest_report_at = oldest_report_at.min(partition.reported_at);
    }
    if !can_sequencer_lose_member(cluster, now) {
        return Err(Redundancy::Unconfirmed);
    }
    Ok(now - oldest_report_at)
}

/// Returns whether the sequencer keeps its quorum without any one member. A replacement can have all of its copies
/// while the replaced server is still a member.
fn can_sequencer_lose_member(cluster: &Cluster, now: Timestamp) -> bool {
    let configuration = &cluster.sequencer.configuration;
    let is_running = |id| {
        cluster.servers.get(&id).is_some_and(|server| !server.is_down(now) && !server.is_stopping())
    };
    configuration
        .iterate_voters()
        .all(|stopped| configuration.has_quorum(|id| id != stopped && is_running(id)))
}
