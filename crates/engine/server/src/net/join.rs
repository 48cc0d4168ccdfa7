//! Decides which cluster a starting server belongs to, before it has any peer.
//!
//! The server probes its seeds, and decides from all answers, so their order does not matter.

mod silent_seeds;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::{Probe, ServerIdentity};
use stampede_protocol::routing::ServerInfo;
use stampede_worker::Worker;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::silent_seeds::check_silent_seeds;
use super::dialer::{
    MAX_SEED_RETRY_DELAY, assign_peer, contact_seeds, exchange_hello, find_incompatibility,
    send_probe, wait_for_backoff,
};
use super::handshake::{HANDSHAKE_TIMEOUT, HandshakeError, create_invalid_request};
use crate::error::ServerError;
use crate::state::ServerState;

/// The number of servers of the cluster record that are probed.
const MAX_PROBED_PEER_COUNT: usize = 16;
/// How long the handshake of a peer waits until this server can accept it. `init` reaches the servers
/// at different times, and a refusal would make the peer suspect this one.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPTANCE_POLL_INTERVAL: Duration = Duration::from_millis(2);
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// How far a server has joined its cluster.
#[derive(Default)]
pub(crate) struct JoinState {
    has_started: AtomicBool,
    /// Whether `--seeds` is known to name no other server.
    has_no_seeds: AtomicBool,
    /// Notified when a compatible peer dials this server before it has started.
    peer_signal: Notify,
}

impl JoinState {
    /// Returns whether the workers run.
    pub fn has_started(&self) -> bool {
        self.has_started.load(Ordering::Relaxed)
    }

    pub fn record_start(&self) {
        self.has_started.store(true, Ordering::Relaxed);
    }
}

/// One probe of each of some addresses.
struct ProbeRound {
    tasks: JoinSet<(String, Result<ServerIdentity, HandshakeError>)>,
    /// The number of addresses that are not known to lead to this process.
    address_count: usize,
    answers: Vec<(String, ServerIdentity)>,
    failed_addresses: Vec<String>,
    errors: Vec<String>,
}

impl ProbeRound {
    fn start(state: &Arc<ServerState>, addresses: &[String]) -> Self {
        let others = addresses.iter().filter(|address| **address != state.info.address);
        let tasks = JoinSet::from_iter(others.cloned().map(|address| {
            let state = Arc::clone(state);
            async move {
                let result = probe_seed(&state, &address).await;
                (address, result)
            }
        }));
        Self {
            address_count: tasks.len(),
            tasks,
            answers: Vec::new(),
            failed_addresses: Vec::new(),
            errors: Vec::new(),
        }
    }

    /// Collects results until `is_decided`, or until all probes have ended.
    async fn collect_results(&mut self, state: &ServerState, is_decided: impl Fn(&Self) -> bool) {
        while !is_decided(self)
            && let Some(joined) = self.tasks.join_next().await
        {
            match joined.expect("a panic aborts the process") {
                (_, Ok(remote)) if remote.incarnation == state.incarnation => {
                    self.address_count -= 1;
                }
                (address, Ok(remote)) => self.answers.push((address, remote)),
                (address, Err(error)) => {
                    self.errors.push(format!("{address}: {error}"));
                    self.failed_addresses.push(address);
                }
            }
        }
    }

    /// Counts the answers with the cluster and the durability of `local`.
    fn count_confirmations(&self, local: &ServerIdentity) -> usize {
        let is_equal = |remote: &ServerIdentity| {
            (remote.cluster, remote.durability) == (local.cluster, local.durability)
        };
        self.answers.iter().filter(|(_, remote)| is_equal(remote)).count()
    }

    fn list_incompatibilities(&self, local: &ServerIdentity) -> Vec<ServerError> {
        self.answers.iter().filter_map(|(_, remote)| find_incompatibility(local, remote)).collect()
    }

    /// Fails if most addresses have answered with another cluster or durability than `local`, or if one
    /// server of its cluster runs at a version that `local` does not support.
    fn check_majority(&self, local: &ServerIdentity) -> Result<(), ServerError> {
        let is_member =
            |remote: &&ServerIdentity| local.cluster.is_some() && remote.cluster == local.cluster;
        let members = self.answers.iter().map(|(_, remote)| remote).filter(is_member);
        for member in members {
            local.versions.supported.check_version(member.versions.active)?;
        }
        self.list_incompatibilities(local)
            .into_iter()
            .nth(self.address_count / 2)
            .map_or(Ok(()), Err)
    }
}

/// Returns who answers at `address`. A cluster with another name than the expected one is a failure.
async fn probe_seed(state: &ServerState, address: &str) -> Result<ServerIdentity, HandshakeError> {
    let expected_name = state.options.seeds.cluster_name;
    let send_checked_probe = async |probe| {
        let remote = send_probe(state, address, probe, HANDSHAKE_TIMEOUT).await?;
        remote.check_cluster_name(expected_name)?;
        Ok(remote)
    };
    // Another cluster would stop this server if one of its own has the same server id.
    if expected_name.is_some() {
        send_checked_probe(Probe::Identify).await?;
    }
    send_checked_probe(Probe::Join(state.get_identity())).await
}

/// Paces the rounds of probes, and the warnings about them.
struct RetryTimer {
    failure_count: u32,
    next_warning_at: Instant,
}

impl RetryTimer {
    fn new() -> Self {
        Self { failure_count: 0, next_warning_at: Instant::now() + FIRST_WARNING_DELAY }
    }

    async fn wait_for_retry(&mut self, log_warning: impl FnOnce()) {
        if Instant::now() >= self.next_warning_at {
            self.next_warning_at = Instant::now() + WARNING_INTERVAL;
            log_warning();
        }
        self.failure_count = self.failure_count.saturating_add(1);
        wait_for_backoff(self.failure_count, MAX_SEED_RETRY_DELAY).await;
    }
}

/// Returns once a server whose data directory has `cluster_record` may write to it and serve. Fails if
/// the directory, the durability or the release does not fit the seeds, for which the saved servers
/// stand in if there are none.
///
/// A server that `needs_peer`, or whose address has changed, waits for a server of its cluster.
pub(crate) async fn verify_cluster(
    state: &Arc<ServerState>,
    cluster_record: &[u8],
    needs_peer: bool,
) -> Result<(), ServerError> {
    let local = state.get_identity();
    let saved_servers =
        Worker::decode_saved_servers(cluster_record).map_err(ServerError::ClusterRecord)?;
    let is_local = |server: &&ServerInfo| server.id == local.info.id;
    let saved_local = saved_servers.iter().find(is_local);
    let has_moved = saved_local.is_some_and(|saved| saved.address != local.info.address);
    let peers = saved_servers.iter().filter(|server| !is_local(server)).take(MAX_PROBED_PEER_COUNT);
    let peer_addresses = Vec::from_iter(peers.map(|peer| peer.address.clone()));
    // After a move, any server may be the one that knows a running process with this id.
    let is_confirmed = |round: &ProbeRound| {
        !has_moved && 2 * round.count_confirmations(&local) >= round.address_count
    };
    let mut timer = RetryTimer::new();
    loop {
        let mut seeds = ProbeRound::start(state, &state.options.seeds.addresses);
        seeds.collect_results(state, is_confirmed).await;
        let has_seeds = seeds.address_count > 0;
        if !has_seeds {
            seeds = ProbeRound::start(state, &peer_addresses);
            seeds.collect_results(state, is_confirmed).await;
        }
        seeds.check_majority(&local)?;
        let mut confirmation_count = seeds.count_confirmations(&local);
        let mut errors = seeds.list_incompatibilities(&local);
        if has_moved && errors.len() >= confirmation_count {
            errors.pop().map_or(Ok(()), Err)?;
        }
        if has_seeds && (has_moved || (needs_peer && confirmation_count == 0)) {
            let mut peers = ProbeRound::start(state, &peer_addresses);
            peers.collect_results(state, is_confirmed).await;
            // The peers in another cluster's directory would confirm it at any address.
            if !has_moved {
                confirmation_count = peers.count_confirmations(&local);
            }
        }
        if confirmation_count > 0 || !(has_moved || needs_peer) {
            return Ok(());
        }
        let log_warning = || {
            let errors = seeds.errors.join("; ");
            tracing::warn!(has_moved, errors, "waiting for another server of the cluster");
        };
        tokio::select! {
            () = timer.wait_for_retry(log_warning) => {}
            () = state.join.peer_signal.notified() => return Ok(()),
        }
    }
}

/// Joins the cluster of the seeds, unless the server has one or gets one from `init`, and then
/// introduces the server to each seed.
pub(crate) async fn join_cluster(state: Arc<ServerState>) -> Result<(), ServerError> {
    let mut seeds = state.options.seeds.addresses.clone();
    let mut timer = RetryTimer::new();
    while state.get_cluster().is_none() {
        let mut round = ProbeRound::start(&state, &seeds);
        round.collect_results(&state, |_| state.get_cluster().is_some()).await;
        state.join.has_no_seeds.store(round.address_count == 0, Ordering::Relaxed);
        round.check_majority(&state.get_identity())?;
        round.answers.retain(|(_, remote)| remote.cluster.is_some());
        let member_count = round.answers.len();
        let mut members = round.answers.into_iter();
        if let Some((seed, member)) = members.next() {
            if let Some((other, _)) = members.find(|(_, remote)| remote.cluster != member.cluster) {
                return Err(ServerError::MixedSeeds(seed, other));
            }
            state.options.settings.supported_versions.check_version(member.versions.active)?;
            let join = async {
                if state.options.seeds.cluster_name.is_none() {
                    let check =
                        check_silent_seeds(&state, &seed, member_count, &round.failed_addresses);
                    timeout(HANDSHAKE_TIMEOUT, check).await.map_err(io::Error::from)??;
                }
                join_through_seed(&state, &seed, &member).await
            };
            match join.await {
                Ok(()) => seeds.retain(|other| *other != seed),
                Err(error) => round.errors.push(format!("{seed}: {error}")),
            }
        }
        let log_warning = || {
            if !round.errors.is_empty() && state.get_cluster().is_none() {
                tracing::warn!(
                    errors = round.errors.join("; "),
                    "cannot join through seed; retrying"
                );
            }
        };
        timer.wait_for_retry(log_warning).await;
    }
    contact_seeds(state, seeds).await
}

/// Connects to `seed`, if it is still in the cluster of `member`, and waits until worker 0 has joined.
async fn join_through_seed(
    state: &ServerState,
    seed: &str,
    member: &ServerIdentity,
) -> Result<(), HandshakeError> {
    let (transport, remote) = exchange_hello(state, seed, 0, None).await?;
    if remote.cluster != member.cluster {
        return Err(create_invalid_request("the seed has changed its cluster").into());
    }
    assign_peer(state, 0, (transport, remote)).await?;
    while state.get_cluster().is_none() {
        sleep(ACCEPTANCE_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Waits briefly until this server can accept a compatible peer that has dialed it.
///
/// The caller may only have this address from a former server. So it gives its cluster to an empty
/// server only if that has no seeds, and the caller has dialed it by its id (`is_dialed_by_id`).
pub(super) async fn wait_for_acceptance(
    state: &ServerState,
    is_dialed_by_id: bool,
) -> Result<(), Error> {
    let join = &state.join;
    if !join.has_started() {
        join.peer_signal.notify_one();
    }
    let can_accept = || {
        let can_join = is_dialed_by_id && join.has_no_seeds.load(Ordering::Relaxed);
        join.has_started() && (can_join || state.get_cluster().is_some())
    };
    let acceptance = async {
        while !can_accept() {
            sleep(ACCEPTANCE_POLL_INTERVAL).await;
        }
    };
    timeout(ACCEPTANCE_TIMEOUT, acceptance).await.map_err(|_| create_starting_error(state))
}

pub(super) fn create_starting_error(state: &ServerState) -> Error {
    let message = format!("server {} has not joined a cluster", state.info.id);
    Error::new(ErrorCode::Unavailable, message)
}
