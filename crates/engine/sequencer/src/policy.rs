//! Who asks whom for a tick, and how often. Safety depends on none of it.
//!
//! The interval between two rounds of a caller follows from the cost of a packet, so that the busiest server spends
//! at most half of its writes on the sequencer:
//!
//! | Network | Callers | Interval |
//! |---|---|---|
//! | Fast, up to 8 servers | Each worker | 16 us for each worker of the cluster, and at least 0.1 ms |
//! | Slow, up to 8 servers | Each server | 1 to 8 ms: half of the network's queueing delay. All pairs of servers exchange packets, which the messages share |
//! | Fast | Each server | 16 us for each server |
//! | Slow | Each server | 0.74 ms for each server and each member, divided by the workers of a server |
//!
//! If that exceeds 16 ms, about √(2N) of the N servers become relays, and each other server asks two of them.
//! `journal/decisions/sequencer.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;
use stampede_protocol::routing::ServerInfo;
use stampede_protocol::sequencer::SequencerConfiguration;

const MIN_INTERVAL: Duration = Duration::from_micros(100);
const MIN_SLOW_INTERVAL: Duration = Duration::from_millis(1);
/// A round adds up to three ticks to a member, and those must not outrun the wall clock.
const MIN_TIME_PER_CALLER: Duration = Duration::from_micros(16);
/// Twice the time that one core spends on a write, on a slow network: it carries 2,700 a second.
const SLOW_TIME_PER_WRITE: Duration = Duration::from_micros(740);
/// A longer wait for the next round costs more than the two hops through a relay.
const MAX_DIRECT_INTERVAL: Duration = Duration::from_millis(16);
/// Up to this many servers, each worker has its own connections to most peers.
const MAX_SMALL_SERVER_COUNT: usize = 8;
/// The number of relays that a caller tries before it finds two that answer.
const MAX_RELAY_CANDIDATE_COUNT: usize = 6;

/// What a worker knows of the cluster and its network.
pub struct Topology<'a> {
    /// All servers, including this one.
    pub servers: &'a BTreeMap<ServerId, ServerInfo>,
    /// Some peers whose links work.
    pub responsive_peers: &'a [ServerId],
    /// Whether the round trips suggest that packets are expensive, or `None` if this worker has measured none.
    pub is_network_slow: Option<bool>,
    /// The time that a round trip spends in queues of the network.
    pub network_delay: Duration,
}

#[derive(Default)]
pub(crate) struct Policy {
    pub is_network_slow: bool,
    /// The shortest time between two rounds of a caller.
    pub interval: Duration,
    /// Whether messages leave at once, without waiting for a packet to share.
    pub bypasses_send_policy: bool,
    /// Whether the workers of the server share one caller.
    pub shares_caller: bool,
    /// Whether to ask relays even though the members are reachable.
    pub prefers_relays: bool,
    /// The relays, the preferred ones first.
    pub relays: SmallVec<[ServerId; MAX_RELAY_CANDIDATE_COUNT]>,
    /// The members whose clocks may be wrong together with this server's (R80).
    own_zone_members: SmallVec<[ServerId; 4]>,
}

impl Policy {
    pub fn new(
        own_server: ServerId,
        configuration: &SequencerConfiguration,
        topology: &Topology<'_>,
        is_network_slow: bool,
    ) -> Self {
        let servers = topology.servers;
        let is_large = servers.len() > MAX_SMALL_SERVER_COUNT;
        let has_expensive_packets =
            is_large && (is_network_slow || !topology.network_delay.is_zero());
        let members = || configuration.iterate_voters().filter_map(|id| servers.get(&id));
        let worker_count = members().map(|info| info.worker_count).min().unwrap_or(1).max(1);
        let compute_interval = |caller_count: usize| {
            let write_count = (caller_count + configuration.members.len()) as u32;
            let write_time = SLOW_TIME_PER_WRITE * write_count / u32::from(worker_count);
            (MIN_TIME_PER_CALLER * caller_count as u32).max(match () {
                _ if has_expensive_packets => write_time,
                _ if is_network_slow => {
                    (topology.network_delay / 2).clamp(MIN_SLOW_INTERVAL, MAX_DIRECT_INTERVAL / 2)
                }
                _ => MIN_INTERVAL,
            })
        };
        let shares_caller = is_network_slow || is_large;
        let mut interval = compute_interval(match shares_caller {
            true => servers.len(),
            false => servers.values().map(|info| usize::from(info.worker_count)).sum(),
        });
        let mut assigned_relays = Vec::new();
        if shares_caller && interval > MAX_DIRECT_INTERVAL {
            let relays = select_relays(configuration, servers);
            interval = compute_interval(relays.len() + configuration.members.len());
            if !configuration.has_server(own_server) && !relays.contains(&own_server) {
                let offset = servers.range(..own_server).count() * 2;
                assigned_relays
                    .extend((0..relays.len()).map(|index| relays[(offset + index) % relays.len()]));
            }
        }
        let mut relays = SmallVec::new();
        for &server in assigned_relays.iter().chain(topology.responsive_peers).chain(servers.keys())
        {
            if relays.len() < MAX_RELAY_CANDIDATE_COUNT
                && server != own_server
                && !relays.contains(&server)
            {
                relays.push(server);
            }
        }
        Self {
            is_network_slow,
            interval,
            bypasses_send_policy: is_large,
            shares_caller,
            prefers_relays: !assigned_relays.is_empty(),
            relays,
            own_zone_members: list_own_zone_members(own_server, configuration, servers),
        }
    }

    pub fn is_in_own_zone(&self, member: ServerId) -> bool {
        self.own_zone_members.contains(&member) && !is_mutated("member-trusts-own-zone")
    }
}

/// Returns about √(2N) of the N `servers`, none of which is a member.
fn select_relays(
    configuration: &SequencerConfiguration,
    servers: &BTreeMap<ServerId, ServerInfo>,
) -> Vec<ServerId> {
    let others =
        Vec::from_iter(servers.keys().copied().filter(|&id| !configuration.has_server(id)));
    let relay_count = (2 * servers.len()).isqrt().min(others.len());
    (0..relay_count).map(|index| others[index * others.len() / relay_count]).collect()
}

/// If the own zone holds a majority, the time could raise no result. Each server then counts as a zone.
fn list_own_zone_members(
    own_server: ServerId,
    configuration: &SequencerConfiguration,
    servers: &BTreeMap<ServerId, ServerInfo>,
) -> SmallVec<[ServerId; 4]> {
    let find_zone = |server| servers.get(&server).map(|info| &info.zone);
    let is_in_own_zone = |server| find_zone(server) == find_zone(own_server);
    let has_majority = configuration.has_quorum(is_in_own_zone);
    let is_listed =
        |&server: &ServerId| server == own_server || !has_majority && is_in_own_zone(server);
    configuration.iterate_voters().filter(is_listed).collect()
}
