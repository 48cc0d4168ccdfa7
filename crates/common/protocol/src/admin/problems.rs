//! Derives from the figures of a status what is wrong, and what to do about it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::LoadProgress;
use super::latency::Stage;
use super::layout::compute_zone_limit;
use super::snapshot::{
    AWAITED_RESTORE_REASON, BLOCKED_REPAIR_PREFIX, DIFFERENT_COPIES_REASON, SPLIT_REASON,
};
use super::status::{ClusterStatus, PartitionState, Problem, ServerState, ServerStatus, Severity};
use crate::control::ServerDiagnostics;
use crate::error::ErrorCode;
use crate::id::ServerId;
use crate::standby::{Role, RoleReport, StandbyPhase};
use crate::wall_clock::ClockErrors;

/// A kind of transaction is slow if its 99th percentile reaches this, and critically so if its median does.
const SLOW_LATENCY_MS: f64 = 100.0;
/// Failures are a problem from this share of the commits on.
const MAX_FAILURE_SHARE: f32 = 0.01;
/// A standby is behind above this lag, as in the example alert rules.
const MAX_STANDBY_LAG_SECONDS: f64 = 10.0;
const MAX_LISTED_SERVER_COUNT: usize = 8;

pub(super) fn find_problems(
    status: &ClusterStatus,
    diagnostics: &BTreeMap<ServerId, ServerDiagnostics>,
    loading_servers: &BTreeMap<ServerId, LoadProgress>,
    clock_errors: &BTreeMap<ServerId, ClockErrors>,
    suspicions: &BTreeSet<(ServerId, ServerId)>,
    blocked_drains: &BTreeMap<ServerId, String>,
) -> Vec<Problem> {
    let checks = [
        check_availability,
        check_sequencer,
        check_capacity,
        check_latency,
        check_copies,
        check_zones,
        check_in_doubt_rows,
    ];
    let mut problems: Vec<_> = checks.iter().filter_map(|check| check(status)).collect();
    problems.extend(check_failures(status));
    problems.extend(check_reachability(status, diagnostics));
    problems.extend(check_links(suspicions));
    problems.extend(check_drains(blocked_drains));
    problems.extend(check_clocks(status, clock_errors));
    problems.splice(..0, check_loading(loading_servers));
    problems.sort_by_key(|problem| Reverse(problem.severity));
    problems
}

impl ClusterStatus {
    /// Adds the lag of a standby from the `report` of any of its partitions, and its problem if it is behind.
    pub fn record_standby_lag(&mut self, report: &RoleReport) {
        let Role::Standby(standby) = &report.role else { return };
        if standby.phase != StandbyPhase::Following {
            return;
        }
        self.standby_lag_seconds = standby.applied_cut.map(|cut| {
            // Commit times may be ahead.
            Duration::from_nanos(report.clock.0.saturating_sub(cut.0))
                .max(report.min_cut_age)
                .as_secs_f64()
        });
        let summary = match self.standby_lag_seconds {
            Some(lag_seconds) if lag_seconds <= MAX_STANDBY_LAG_SECONDS => return,
            Some(lag_seconds) => format!("the standby is {lag_seconds:.0} s behind its source"),
            None => "the standby has no complete copy of its source".to_owned(),
        };
        let advice = "Check that `stampede standby` is running, and read its log.".to_owned();
        self.problems.push(Problem { severity: Severity::Warning, summary, advice });
    }
}

/// Names the partitions in `state`, unless there are none.
fn summarize_partitions(status: &ClusterStatus, state: PartitionState) -> Option<String> {
    match status.partitions.iter().filter(|partition| partition.state == state).count() {
        0 => (status.system_partition.state == state).then(|| format!("system partition {state}")),
        count => Some(format!("{count} of {} partitions {state}", status.partitions.len())),
    }
}

/// Names the servers that satisfy `predicate`, unless there are none.
fn list_servers(
    status: &ClusterStatus,
    predicate: impl Fn(&&ServerStatus) -> bool,
) -> Option<String> {
    let servers = status.servers.iter().filter(predicate);
    let mut names: Vec<_> =
        servers.map(|server| format!("server {} ({})", server.id, server.address)).collect();
    if let omitted_count @ 1.. = names.len().saturating_sub(MAX_LISTED_SERVER_COUNT) {
        names.splice(MAX_LISTED_SERVER_COUNT.., [format!("and {omitted_count} more")]);
    }
    (!names.is_empty()).then(|| names.join(", "))
}

fn list_missing_servers(status: &ClusterStatus) -> Option<String> {
    list_servers(status, |server| server.state == ServerState::Down && server.replica_count > 0)
}

fn check_availability(status: &ClusterStatus) -> Option<Problem> {
    let summary = summarize_partitions(status, PartitionState::Unavailable)?;
    let is_awaiting_restore = (status.iterate_partitions())
        .filter(|partition| partition.state == PartitionState::Unavailable)
        .filter_map(|partition| partition.reason.as_ref())
        .all(|reason| reason.starts_with(AWAITED_RESTORE_REASON));
    let advice = match list_missing_servers(status) {
        _ if is_awaiting_restore => {
            "They refuse requests until their restore ends. Run `stampede restore`, or repeat it if it \
             was interrupted."
                .to_owned()
        }
        Some(servers) => format!(
            "No primary has a quorum, so requests are refused. Start {servers}. Only if a disk \
             is lost, run `stampede recover`."
        ),
        None => {
            "No primary has a quorum, although every server runs. If this outlasts an election, \
                 check the network between the servers, and their disks. If one has lost or \
                 damaged data, run `stampede recover`, which shows whether --trust-disks is needed."
                .to_owned()
        }
    };
    Some(Problem { severity: Severity::Critical, summary, advice })
}

fn check_sequencer(status: &ClusterStatus) -> Option<Problem> {
    let sequencer = status.sequencer.as_ref()?;
    let servers = list_servers(status, |server| sequencer.missing_members.contains(&server.id));
    if !sequencer.has_quorum {
        let advice = format!(
            "Writes and strict reads need a majority of its members. Start {}. Only if a disk is lost, run \
 `stampede recover --trust-disks`.",
            servers.as_deref().unwrap_or("the servers that are down")
        );
        return Some(Problem {
            severity: Severity::Critical,
            summary: "the sequencer has no quorum".to_owned(),
            advice,
        });
    }
    // One missing member of three also degrades the partitions, which says the same.
    (sequencer.missing_members.len() > 1).then_some(Problem {
        severity: Severity::Warning,
        summary: "the sequencer cannot lose another member".to_owned(),
        advice: format!("Stop no further member. Start or replace {}.", servers?),
    })
}

fn check_copies(status: &ClusterStatus) -> Option<Problem> {
    let summary = summarize_partitions(status, PartitionState::Degraded)?;
    if let Some(problem) = check_splits(status).or_else(|| check_different_copies(status)) {
        return Some(problem);
    }
    let next_step = match list_missing_servers(status) {
        Some(servers) => format!("Start or replace {servers}"),
        None => {
            "A copy is catching up or does not answer its primary, or a disk is behind".to_owned()
        }
    };
    let mut advice =
        format!("Only two copies are current, so stop no further server. {next_step}.");
    let mut reasons = status.partitions.iter().filter_map(|partition| partition.reason.as_ref());
    if let Some((_, cause)) = reasons.find_map(|reason| reason.split_once(BLOCKED_REPAIR_PREFIX)) {
        advice += &format!(" The repair is blocked: {cause}. Add servers or raise their limits.");
    }
    Some(Problem { severity: Severity::Warning, summary, advice })
}

/// While copies move, the planner may be correcting their zones.
fn check_zones(status: &ClusterStatus) -> Option<Problem> {
    let running = status.servers.iter().filter(|server| server.state == ServerState::Up);
    let zones = BTreeMap::from_iter(running.map(|server| (server.id, &server.zone)));
    let zone_limit = compute_zone_limit(BTreeSet::from_iter(zones.values()).len());
    let crowded = status.partitions.iter().filter(|partition| {
        let own_zones = partition.replicas.iter().filter_map(|id| zones.get(id));
        own_zones
            .clone()
            .any(|zone| own_zones.clone().filter(|&other| other == zone).count() > zone_limit)
    });
    let count = crowded.count();
    (count > 0 && status.migrations.is_empty()).then(|| Problem {
        severity: Severity::Warning,
        summary: format!("{count} partitions have too many copies in one zone"),
        advice: "The loss of that zone would stop them. Add capacity to the other zones, check each server's \
                 --zone, and resume balancing if it is paused."
            .to_owned(),
    })
}

fn check_loading(servers: &BTreeMap<ServerId, LoadProgress>) -> Option<Problem> {
    let listed = servers.iter().take(MAX_LISTED_SERVER_COUNT);
    let sentences = listed.map(|(id, progress)| format!("Server {id} has loaded {progress}. "));
    (!servers.is_empty()).then(|| Problem {
        severity: Severity::Warning,
        summary: "a server is loading its data".to_owned(),
        advice: String::from_iter(sentences)
            + "Wait for it. Its copies are not rebuilt while it advances.",
    })
}

fn check_splits(status: &ClusterStatus) -> Option<Problem> {
    let (id, reason) = status.iterate_partitions().find_map(|partition| {
        Some((
            partition.id,
            partition.reason.as_ref().filter(|text| text.starts_with(SPLIT_REASON))?,
        ))
    })?;
    Some(Problem {
        severity: Severity::Critical,
        summary: "a partition has two primaries".to_owned(),
        advice: format!(
            "Partition {id} is split, and {reason}. One group has started from old data directories. \
             Stop it at once, and empty those. `stampede verify` lists every such partition."
        ),
    })
}

fn check_different_copies(status: &ClusterStatus) -> Option<Problem> {
    let partition = status.iterate_partitions().find(|partition| {
        partition.reason.as_ref().is_some_and(|text| text.starts_with(DIFFERENT_COPIES_REASON))
    })?;
    Some(Problem {
        severity: Severity::Critical,
        summary: "the copies of a partition differ".to_owned(),
        advice: format!(
            "No majority shows which copy of partition {} is correct, so none is rebuilt. Check the \
             memory of its servers, and compare its rows with a backup. `stampede verify` lists every \
             such partition.",
            partition.id
        ),
    })
}

fn check_capacity(status: &ClusterStatus) -> Option<Problem> {
    let servers = list_servers(status, |server| server.is_out_of_memory)?;
    Some(Problem {
        severity: Severity::Critical,
        summary: "inserts are refused".to_owned(),
        advice: format!(
            "The memory or disk limit is reached on {servers}. Delete rows, raise the limit or add \
             servers."
        ),
    })
}

fn check_reachability(
    status: &ClusterStatus,
    diagnostics: &BTreeMap<ServerId, ServerDiagnostics>,
) -> Option<Problem> {
    let servers = list_servers(status, |server| {
        diagnostics.get(&server.id).is_some_and(|known| known.is_unreachable)
    })?;
    Some(Problem {
        severity: Severity::Warning,
        summary: "a server accepts no connections".to_owned(),
        advice: format!("Peers cannot connect to {servers}. Check --advertise-host and firewalls."),
    })
}

/// A suspicion that is not mutual may concern a server that has just failed.
fn check_links(suspicions: &BTreeSet<(ServerId, ServerId)>) -> Option<Problem> {
    let is_mutual =
        |&&(first, second): &&_| first < second && suspicions.contains(&(second, first));
    let links = suspicions.iter().filter(is_mutual).take(MAX_LISTED_SERVER_COUNT);
    let names =
        Vec::from_iter(links.map(|(first, second)| format!("servers {first} and {second}")));
    (!names.is_empty()).then(|| Problem {
        severity: Severity::Warning,
        summary: "running servers cannot reach each other".to_owned(),
        advice: format!("Stop no server, and check the network between {}.", names.join(", ")),
    })
}

fn check_drains(blocked_drains: &BTreeMap<ServerId, String>) -> impl Iterator<Item = Problem> {
    blocked_drains.iter().take(MAX_LISTED_SERVER_COUNT).map(|(id, cause)| Problem {
        severity: Severity::Warning,
        summary: format!("the drain of server {id} is blocked"),
        advice: format!(
            "Some of its copies cannot move: {cause}. Add servers, raise their limits, or run \
             `stampede drain {id} --cancel`."
        ),
    })
}

fn check_clocks(
    status: &ClusterStatus,
    clock_errors: &BTreeMap<ServerId, ClockErrors>,
) -> impl Iterator<Item = Problem> {
    let ClockErrors { peer_skew_ms, commit_lead_ms, .. } =
        clock_errors.values().copied().fold(ClockErrors::default(), ClockErrors::merge_errors);
    let [ahead, behind] = [(1, "ahead"), (-1, "behind")].map(|(sign, direction)| {
        let has_sign = |errors: &ClockErrors| errors.host_offset_ms.signum() == sign;
        let servers =
            list_servers(status, |server| clock_errors.get(&server.id).is_some_and(has_sign))?;
        let wrong_clocks = clock_errors.values().filter(|errors| has_sign(errors));
        let offset_ms = wrong_clocks.map(|errors| errors.host_offset_ms.unsigned_abs()).max()?;
        Some((
            format!("a wall clock is {offset_ms} ms {direction}"),
            format!(
                "The time of the peers replaces the clock of {servers}. Synchronize the clocks."
            ),
        ))
    });
    let skew = (peer_skew_ms > 0).then(|| {
        (
            format!("the wall clocks differ by {peer_skew_ms} ms"),
            "No majority of the servers agrees on the time, so commit times are that inexact. \
             Synchronize the clocks."
                .to_owned(),
        )
    });
    let lead = (commit_lead_ms > 0).then(|| {
        (
            format!("commit times are {} s ahead of the wall clocks", commit_lead_ms / 1000),
            "The clocks were ahead, or are behind now. Commit times advance at half speed until they \
             agree again. Until then, `--until` and `--as-of` need a commit time, not a wall-clock time."
                .to_owned(),
        )
    });
    [ahead, behind, skew, lead].into_iter().flatten().map(|(summary, advice)| Problem {
        severity: Severity::Warning,
        summary,
        advice,
    })
}

fn check_latency(status: &ClusterStatus) -> Option<Problem> {
    let transactions = &status.transactions;
    let slow_kinds = transactions.latencies.iter().filter(|kind| kind.p99_ms >= SLOW_LATENCY_MS);
    let slowest = slow_kinds.max_by(|a, b| a.p50_ms.total_cmp(&b.p50_ms))?;
    let advice = match transactions.slow_transactions.first()?.stage {
        _ if summarize_partitions(status, PartitionState::Unavailable).is_some() => {
            "They wait for the unavailable partitions, or for rows that those keep locked."
        }
        Stage::Admission => {
            "The slowest wait for a busy worker. Resume balancing if it is paused, or add servers."
        }
        Stage::LockWait => {
            "The slowest wait for a contended row. Change it with a conditional `add` instead of a \
             read and a write, or split it."
        }
        Stage::Votes => {
            "The slowest wait for their other partitions. Look for a contended row, or a busy or slow \
             server."
        }
        Stage::Replication => {
            "The slowest wait for their followers. Check the disks and the network."
        }
    };
    Some(Problem {
        severity: if slowest.p50_ms < SLOW_LATENCY_MS {
            Severity::Warning
        } else {
            Severity::Critical
        },
        summary: format!(
            "{} requests are slow: median {:.0} ms, p99 {:.0} ms",
            slowest.kind, slowest.p50_ms, slowest.p99_ms
        ),
        advice: advice.to_owned(),
    })
}

fn check_in_doubt_rows(status: &ClusterStatus) -> Option<Problem> {
    let home = status.in_doubt_rows.first()?.home;
    Some(Problem {
        severity: Severity::Warning,
        summary: "rows are locked by undecided transactions".to_owned(),
        advice: format!(
            "They are released once their homes, such as partition {home}, serve again."
        ),
    })
}

fn check_failures(status: &ClusterStatus) -> impl Iterator<Item = Problem> {
    let min_rate = (MAX_FAILURE_SHARE * status.committed_per_s).max(1.0);
    let frequent = status.transactions.failures.iter().filter(move |rate| rate.per_s >= min_rate);
    // A request for a partition without a primary can fail in its client, where no server counts it.
    let is_lower_bound = summarize_partitions(status, PartitionState::Unavailable).is_some();
    let prefix = if is_lower_bound { "at least " } else { "" };
    frequent.filter_map(move |failure| {
        let advice = match failure.code {
            ErrorCode::Overloaded => "Servers shed requests. Reduce the load or add servers.",
            ErrorCode::Conflict | ErrorCode::Timeout => {
                "They reach their deadlines. The slow transactions show what they wait for."
            }
            // A standby or a fenced cluster refuses requests by design.
            ErrorCode::Unavailable if status.passive_role.is_none() => {
                "They involve a partition that does not answer."
            }
            _ => return None,
        };
        Some(Problem {
            severity: Severity::Critical,
            summary: format!(
                "{prefix}{:.0} requests a second fail with {}",
                failure.per_s, failure.code
            ),
            advice: advice.to_owned(),
        })
    })
}
