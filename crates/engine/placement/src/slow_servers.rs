//! Takes the primary roles from a server that works, but far more slowly than the others for a minute.
//! Only one that suddenly almost stops running loses them at once, as it would by a failure.
//!
//! Every transaction that involves a primary waits for it, whereas a quorum does not wait for the
//! slower follower. So a demoted server keeps its copies. See `journal/decisions/lasting-slowness.md`.

use std::time::Duration;

use stampede_protocol::id::{PartitionId, ServerId};

use crate::balancer::BUSY_FRACTION;
use crate::cluster::{Cluster, Server, Speed};
use crate::members::Members;
use crate::record::ServerMode;

/// A server is slow if its delay exceeds both this multiple of the median server's, and [`MIN_SLOW_DELAY`].
const MEDIAN_FACTOR: u32 = 4;
const MIN_SLOW_DELAY: Duration = Duration::from_millis(50);
/// Fewer delays have no meaningful median.
const MIN_COMPARED_COUNT: usize = 3;
/// A server with a lower work rate delays nobody.
const MIN_WORK_RATE: f32 = 1.0;
/// Load causes delay too, so a server is left to the balancer if its work rate exceeds this multiple
/// of the median server's.
const MAX_LOAD_FACTOR: f32 = 10.0;
/// One server in this many may be demoted, or one of a smaller cluster. More slow servers suggest a
/// common cause, which no demotion removes.
const DEMOTED_SHARE_DIVISOR: usize = 5;

/// The time in which other servers report their stalls, if those have a common cause.
const STALL_CONFIRMATION_DELAY: Duration = Duration::from_millis(100);
/// How long such a report counts.
const STALL_REPORT_LIFETIME: Duration = Duration::from_secs(3);

/// The values with which each running server is compared.
struct Thresholds {
    slow_delay: Duration,
    max_work_rate: f32,
}

impl Thresholds {
    fn compute_from_medians(cluster: &Cluster) -> Option<Self> {
        let running = cluster.servers.values().filter(|server| !server.is_down(cluster.now));
        let (mut delays, mut rates): (Vec<_>, Vec<_>) =
            running.map(|server| (get_own_delay(server), sum_work_rates(server))).unzip();
        let count = delays.len();
        (count >= MIN_COMPARED_COUNT).then(|| Self {
            slow_delay: MIN_SLOW_DELAY
                .max(MEDIAN_FACTOR * *delays.select_nth_unstable((count - 1) / 2).1),
            max_work_rate: MAX_LOAD_FACTOR
                * *rates.select_nth_unstable_by(count / 2, f32::total_cmp).1,
        })
    }

    fn classify_server(&self, cluster: &Cluster, server: &Server) -> Speed {
        let delay = get_own_delay(server);
        if delay <= self.slow_delay / 2 || server.is_down(cluster.now) {
            Speed::Prompt
        } else if delay <= self.slow_delay {
            Speed::Moderate
        } else if (MIN_WORK_RATE..=self.max_work_rate).contains(&sum_work_rates(server))
            && !has_only_busier_peers(cluster, server)
        {
            Speed::Slow
        } else {
            Speed::Excused
        }
    }
}

fn get_own_delay(server: &Server) -> Duration {
    server.workers.iter().map(|worker| worker.own_delay).max().unwrap_or_default()
}

fn sum_work_rates(server: &Server) -> f32 {
    server.workers.iter().map(|worker| worker.work_rate).sum()
}

/// Returns whether every pong that `server` receives has waited for the turns of a busier responder.
/// Its roles would make those peers busier still.
fn has_only_busier_peers(cluster: &Cluster, server: &Server) -> bool {
    let get_busy_fraction = |server: &Server| {
        server.workers.iter().map(|worker| worker.busy_fraction).fold(0.0, f32::max)
    };
    let min_busy_fraction = get_busy_fraction(server).max(BUSY_FRACTION);
    let peers = server.totals.shared_counts.keys().filter(|&&id| id != server.info.id);
    (peers.filter_map(|id| cluster.servers.get(id)))
        .all(|peer| peer.is_down(cluster.now) || get_busy_fraction(peer) >= min_busy_fraction)
}

pub(crate) fn record_stalling(cluster: &mut Cluster, id: ServerId) {
    if let Some(server) = cluster.servers.get_mut(&id) {
        server.slowness.stall_report_time.get_or_insert(cluster.now);
    }
}

/// Forgets outdated reports of stalls. Returns the servers that stall, unless over `max_count` do.
fn find_stalling_servers(cluster: &mut Cluster, max_count: usize) -> Vec<ServerId> {
    let mut ages = Vec::new();
    for (&id, server) in &mut cluster.servers {
        let report_time = &mut server.slowness.stall_report_time;
        report_time.take_if(|time| cluster.now - *time >= STALL_REPORT_LIFETIME);
        ages.extend(report_time.map(|time| (id, cluster.now - time)));
    }
    // A report counts only at first, or the last of many would count once the others have expired.
    let is_exception = ages.len() <= max_count;
    ages.retain(|&(_, age)| {
        is_exception && (STALL_CONFIRMATION_DELAY..STALL_REPORT_LIFETIME / 3).contains(&age)
    });
    ages.into_iter().map(|(id, _)| id).collect()
}

/// Counts the servers' reported delays for `duration`, and demotes or restores them. Returns whether it did.
pub(crate) fn update_demotions(cluster: &mut Cluster, duration: Duration) -> bool {
    let Some(thresholds) = Thresholds::compute_from_medians(cluster) else { return false };
    let servers = cluster.servers.values();
    let active_count = servers.clone().filter(|server| server.mode == ServerMode::Active).count();
    let max_count = (active_count / DEMOTED_SHARE_DIVISOR).max(1);
    let mut demoted_count = servers.clone().filter(|server| server.slowness.is_demoted).count();
    let speeds = Vec::from_iter(servers.map(|server| thresholds.classify_server(cluster, server)));
    let stalling = find_stalling_servers(cluster, max_count);
    let mut has_changed = false;
    for (server, speed) in cluster.servers.values_mut().zip(speeds) {
        let (id, is_demoted) = (server.info.id, server.slowness.is_demoted);
        let is_stalling = !is_demoted && stalling.contains(&id);
        if !server.slowness.record_speed(speed, duration) && !is_stalling {
            continue;
        }
        if is_demoted {
            tracing::info!(server = %id, "restoring a demoted server");
            demoted_count -= 1;
        } else if demoted_count < max_count {
            tracing::warn!(server = %id, delay = ?get_own_delay(server), is_stalling, "demoting a slow server");
            demoted_count += 1;
        } else {
            continue;
        }
        server.slowness.set_demoted(!is_demoted);
        has_changed = true;
    }
    has_changed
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
    if !primary.slowness.is_demoted || is_fixed {
        return None;
    }
    let able =
        Members::new(cluster, id).iterate_role_candidates().filter(|member| !member.is_saturated());
    // Reports lag, so a choice by load or by delay would give one member all the roles.
    let substitute = able.min_by_key(|member| member.slowness.substitution_count)?.info.id;
    cluster.get_server_mut(substitute).slowness.substitution_count += 1;
    Some(substitute)
}
