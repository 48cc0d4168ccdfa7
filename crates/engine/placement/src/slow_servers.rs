//! Takes the primary roles from a server that works, but far more slowly than the others.
//!
//! Every transaction that involves a primary waits for it, whereas a quorum does not wait for the
//! slower follower.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::id::{PartitionId, ServerId};

use crate::cluster::{Cluster, Server};
use crate::members::Members;
use crate::record::ServerMode;

/// A server is slow if the delay of its pings exceeds both this multiple of the median server's, and
/// that median plus [`MIN_EXCESS_DELAY`].
const MEDIAN_FACTOR: u32 = 2;
const MIN_EXCESS_DELAY: Duration = Duration::from_millis(5);
/// Fewer delays have no meaningful median.
const MIN_COMPARED_COUNT: usize = 3;
/// Load causes delay too, so a server is not judged if its work rate exceeds both this multiple of
/// the median server's, and [`NEGLIGIBLE_WORK_RATE`].
const MAX_LOAD_FACTOR: f32 = 10.0;
const NEGLIGIBLE_WORK_RATE: f32 = 100.0;
/// It must stay slow for this long, which takes two reports.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(1500);
/// Without its roles a server seems to recover, so they return only after a time, which doubles
/// whenever it is demoted again soon.
const MIN_DEMOTION_DURATION: Duration = Duration::from_secs(60);
const MAX_DEMOTION_DURATION: Duration = Duration::from_secs(1000);
/// One server in this many may be demoted. A smaller cluster may demote one, which keeps its copies:
/// the cause of its delay may be an overload, and the others would get a third more replication.
pub const DEMOTED_SHARE_DIVISOR: usize = 5;
/// At that limit, a demotion ends in favor of another once its server has not been slow for its
/// duration divided by this. Two servers that are slow only with roles thus alternate ever more rarely.
const RECOVERY_DURATION_DIVISOR: u32 = 6;
/// The shortest time between two reports of a worker that it stalls.
pub const STALL_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How long such a report counts.
const STALL_REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// The time in which other servers report their stalls, if those have a common cause.
const STALL_CONFIRMATION_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn record_stalling(cluster: &mut Cluster, id: ServerId) {
    if let Some(server) = cluster.servers.get_mut(&id) {
        server.slowness.stall_period.get_or_insert((cluster.now, cluster.now)).1 = cluster.now;
    }
}

/// Forgets outdated reports of stalls. Returns the servers that stall, unless over `max_count` do.
fn find_stalling_servers(cluster: &mut Cluster, max_count: usize) -> Vec<ServerId> {
    let now = cluster.now;
    let mut stalling = Vec::new();
    for (&id, server) in &mut cluster.servers {
        let period = &mut server.slowness.stall_period;
        period.take_if(|(_, last)| now - *last >= STALL_REPORT_LIFETIME);
        stalling.extend(period.map(|(first, _)| (id, now - first)));
    }
    let is_exception = stalling.len() <= max_count;
    stalling.retain(|&(_, duration)| is_exception && duration >= STALL_CONFIRMATION_DELAY);
    stalling.into_iter().map(|(id, _)| id).collect()
}

fn get_ping_delay(server: &Server) -> Duration {
    server.workers.iter().map(|worker| worker.ping_delay).max().unwrap_or_default()
}

fn has_network_delay(server: &Server) -> bool {
    server.workers.iter().any(|worker| !worker.network_delay.is_zero())
}

fn get_work_rate(server: &Server) -> f32 {
    server.workers.iter().map(|worker| worker.work_rate).sum()
}

/// Returns the slow ones of `servers`, each with its delay.
fn find_slow_servers(servers: &[&Server]) -> BTreeMap<ServerId, Duration> {
    let ping_delays = servers.iter().map(|&server| (server, get_ping_delay(server)));
    let outliers = find_outliers(ping_delays.collect());
    if outliers.is_empty() {
        return BTreeMap::new();
    }
    let mut work_rates: Vec<_> = servers.iter().map(|server| get_work_rate(server)).collect();
    let (_, median_rate, _) = work_rates.select_nth_unstable_by(servers.len() / 2, f32::total_cmp);
    let max_rate = (MAX_LOAD_FACTOR * *median_rate).max(NEGLIGIBLE_WORK_RATE);
    let comparable = outliers.into_iter().filter(|(server, _)| get_work_rate(server) <= max_rate);
    comparable.map(|(server, delay)| (server.info.id, delay)).collect()
}

/// Keeps the `delays` that are far above their median.
fn find_outliers(mut delays: Vec<(&Server, Duration)>) -> Vec<(&Server, Duration)> {
    if delays.len() < MIN_COMPARED_COUNT {
        return Vec::new();
    }
    let median_index = (delays.len() - 1) / 2;
    let (_, &mut (_, median), _) = delays.select_nth_unstable_by_key(median_index, |item| item.1);
    let limit = (median * MEDIAN_FACTOR).max(median + MIN_EXCESS_DELAY);
    delays.retain(|&(_, delay)| delay > limit);
    delays
}

/// Compares the servers' delays, and demotes the slowest outliers.
pub(crate) fn demote_slow_servers(cluster: &mut Cluster, mut handle_demotion: impl FnMut()) {
    let now = cluster.now;
    let running: Vec<_> = cluster.servers.values().filter(|s| !s.is_down(now)).collect();
    let active = cluster.servers.values().filter(|s| s.mode == ServerMode::Active);
    let active_count = active.count();
    let max_count = (active_count / DEMOTED_SHARE_DIVISOR).max(1);
    // If packets queue at every server, the longest queue may only show the link that an overload fills
    // first. A small cluster has no capacity to spare for that server's roles.
    let is_congested = active_count < DEMOTED_SHARE_DIVISOR
        && running.iter().all(|server| has_network_delay(server));
    let slow = if is_congested { BTreeMap::new() } else { find_slow_servers(&running) };
    let stalling = find_stalling_servers(cluster, max_count);
    let mut confirmed = Vec::new();
    for (&id, server) in &mut cluster.servers {
        let slow_since = server.slowness.slow_since.take().unwrap_or(now);
        server.slowness.delay = slow.get(&id).copied().unwrap_or_default();
        server.slowness.slow_since = slow.contains_key(&id).then_some(slow_since);
        server.slowness.can_evacuate = active_count >= DEMOTED_SHARE_DIVISOR;
        if slow.contains_key(&id) || server.slowness.stall_period.is_some() {
            server.slowness.last_slow_at = now;
        }
        let is_confirmed = stalling.contains(&id)
            || slow.contains_key(&id) && now - slow_since >= CONFIRMATION_DELAY;
        if is_confirmed && !server.slowness.is_demoted(now) {
            confirmed.push((id, server.slowness.delay));
        }
    }
    confirmed.sort_by_key(|&(_, delay)| std::cmp::Reverse(delay));
    let demoted_count = cluster.servers.values().filter(|s| s.slowness.is_demoted(now)).count();
    for (index, (id, delay)) in confirmed.into_iter().enumerate() {
        if demoted_count + index >= max_count && !end_obsolete_demotion(cluster) {
            break;
        }
        let slowness = &mut cluster.get_server_mut(id).slowness;
        let is_repeat = now - slowness.demoted_until < slowness.demotion_duration;
        let duration = match is_repeat {
            true => (2 * slowness.demotion_duration).min(MAX_DEMOTION_DURATION),
            false => MIN_DEMOTION_DURATION,
        };
        (slowness.demoted_until, slowness.demotion_duration) = (now + duration, duration);
        let is_stalling = stalling.contains(&id);
        tracing::warn!(server = %id, ?delay, is_stalling, ?duration, "demoting a slow server");
        handle_demotion();
    }
}

/// Ends the demotion of a server that has recovered or failed. Returns whether there is one.
fn end_obsolete_demotion(cluster: &mut Cluster) -> bool {
    let now = cluster.now;
    let obsolete =
        cluster.servers.values_mut().map(|server| &mut server.slowness).find(|slowness| {
            slowness.is_demoted(now)
                && now - slowness.last_slow_at
                    >= slowness.demotion_duration / RECOVERY_DURATION_DIVISOR
        });
    obsolete.map(|slowness| slowness.demoted_until = now).is_some()
}

/// Returns a member to take the role of `id` if its primary is demoted. An operator's choice of
/// the primary stands.
pub(crate) fn choose_substitute_primary(
    cluster: &mut Cluster,
    id: PartitionId,
) -> Option<ServerId> {
    let partition = cluster.get_partition(id);
    let primary = cluster.servers.get(&partition.route.primary?)?;
    let is_fixed = partition.placement.is_manual || partition.placement.is_pinned;
    if !primary.slowness.is_demoted(cluster.now) || is_fixed {
        return None;
    }
    let able =
        Members::new(cluster, id).iterate_role_candidates().filter(|member| !member.is_saturated());
    // Reports lag, so a choice by load or by delay would give one member all the roles.
    let substitute = able.min_by_key(|member| member.slowness.substitution_count)?.info.id;
    cluster.get_server_mut(substitute).slowness.substitution_count += 1;
    Some(substitute)
}
