//! What a client does when its addresses lead to another cluster.
//!
//! It first connects to every address that it knows, to learn whether its own cluster is gone. Requests
//! then fail with `cluster_changed` until every partition of the new cluster has been restored from a
//! backup of the own one. Before that, reads would find nothing, and a write would make the restore fail.
//!
//! A client sends no request to a cluster with another name than its first one, restored or not.

mod seed_check;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stampede_protocol::connection_string::ClusterName;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::{ClusterId, PartitionId};
use stampede_protocol::time::Timestamp;

use self::seed_check::SeedCheck;
use super::continuation::Continuation;
use super::executor::{Answer, Submission};
use super::known_cluster::{ClusterBinding, KnownCluster};
use super::links::{LinkIndex, Links};
use super::requests::Kind;
use super::{ClientMachine, ConnectionId};

/// The time between a failed check and the next one.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The age at which the results of a probe are discarded. It advances only while the client has turns.
const MAX_PROBE_AGE: Duration = Duration::from_secs(30);
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ClusterChange {
    name: Option<ClusterName>,
    known: KnownCluster,
    phase: Phase,
    binding: Option<ClusterBinding>,
    next_publication_at: Timestamp,
    /// Whether a restore of the own cluster is refused too.
    is_pinned: bool,
}

#[derive(Default)]
enum Phase {
    #[default]
    Unchanged,
    /// The client has not used any cluster yet.
    Choosing(SeedCheck),
    Probing(AddressProbe),
    Checking(RestoreCheck),
    /// Requests wait until this time for the next check. A restore may have finished since the last.
    Delaying(Timestamp),
}

/// One connection attempt to every known address.
struct AddressProbe {
    started_at: Timestamp,
    /// The links whose attempt has not failed yet, each with its connection from before the probe.
    pending_links: BTreeMap<LinkIndex, ConnectionId>,
    /// The other clusters that have answered, by address.
    found_clusters: BTreeMap<String, ClusterId>,
}

struct RestoreCheck {
    error: Error,
    /// The number of partitions that have not answered.
    pending_count: usize,
    /// Whether a partition has answered that it is not restored from the own cluster.
    is_refuted: bool,
    /// Whether a partition was unreachable.
    is_incomplete: bool,
}

fn list_seeds(links: &Links) -> Vec<&str> {
    let seeds = (0..links.get_link_count()).take_while(|&link| links.get_server(link).is_none());
    seeds.map(|link| links.get_address(link)).collect()
}

impl<T> ClientMachine<T> {
    /// Makes a new client refuse every server whose cluster has another name than `name`.
    pub fn set_cluster_name(&mut self, name: Option<ClusterName>) {
        self.cluster_change.name = name;
    }

    /// Makes a new client expect the cluster in `binding`, if any, and keep `binding` current.
    pub fn bind_cluster(&mut self, binding: ClusterBinding) {
        if let Some(known) = binding.0.load_full()
            && self.executor.router.get_cluster().is_none()
        {
            self.cluster_change.known = KnownCluster::clone(&known);
            self.expect_known_cluster();
        }
        self.cluster_change.binding = Some(binding);
    }

    /// Makes the client refuse even a restore of its cluster.
    #[doc(hidden)]
    pub fn pin_cluster(&mut self) {
        self.cluster_change.is_pinned = true;
    }

    /// No request may be outstanding.
    fn expect_known_cluster(&mut self) {
        let KnownCluster { ids, servers, .. } = &self.cluster_change.known;
        self.executor.router.expect_cluster(ids.last().copied(), servers);
    }

    fn update_known_cluster(&mut self) {
        let (router, known) = (&self.executor.router, &mut self.cluster_change.known);
        known.ids.extend(router.get_cluster().filter(|id| known.ids.last() != Some(id)));
        if !router.get_table().routes.is_empty() {
            known.update_servers(router.get_table(), &list_seeds(&router.links));
        }
    }

    /// Records who has answered on `connection`, before the router accepts or closes it. Fails if the
    /// client has a cluster name that the server does not have.
    pub(super) fn check_cluster(
        &mut self,
        connection: ConnectionId,
        identity: &ServerIdentity,
    ) -> Result<(), Error> {
        if let (Some(name), None) = (self.cluster_change.name, identity.cluster) {
            let message = format!("the server has not joined cluster {name}");
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        let result = identity.check_cluster_name(self.cluster_change.name);
        let has_chosen = self.executor.router.get_cluster().is_some()
            && !matches!(self.cluster_change.phase, Phase::Choosing(_));
        if result.is_ok() || has_chosen {
            self.detect_cluster_change(connection, identity);
        }
        result
    }

    /// Closes `connection`. A new client fails its requests once every seed has another cluster name.
    pub(super) fn refuse_connection(&mut self, connection: ConnectionId, error: Error) {
        self.executor.handle_disconnected(connection, error);
        let router = &self.executor.router;
        let seeds = 0..list_seeds(&router.links).len() as LinkIndex;
        let mismatches = Option::<Vec<_>>::from_iter(seeds.map(|seed| {
            router
                .links
                .get_last_error(seed)
                .filter(|error| error.code == ErrorCode::ClusterChanged)
        }));
        if router.get_cluster().is_none()
            && let Some(&[error, ..]) = mismatches.as_deref()
        {
            self.reject_seeds(error.clone());
        }
    }

    /// Fails the requests of a client that has not used any cluster, until the next check.
    fn reject_seeds(&mut self, error: Error) {
        self.cluster_change.known = KnownCluster::default();
        self.executor.forget_cluster(&error);
        self.executor.rejection = Some((error, self.executor.now + CHECK_INTERVAL));
    }

    fn detect_cluster_change(&mut self, connection: ConnectionId, identity: &ServerIdentity) {
        let (router, change) = (&self.executor.router, &mut self.cluster_change);
        let links = &router.links;
        let Some((link, cluster)) = links.find_link(connection).zip(identity.cluster) else {
            return;
        };
        let address = links.get_address(link).to_owned();
        match change.phase {
            Phase::Checking(_) | Phase::Delaying(_) => return,
            _ if router.get_cluster().is_none_or(|id| id == cluster.id) => {
                if router.get_cluster().is_none()
                    && let Some(check) = SeedCheck::new(link, links, self.executor.now)
                {
                    change.phase = Phase::Choosing(check);
                    self.executor.is_checking_cluster = true;
                } else if matches!(change.phase, Phase::Probing(_)) {
                    change.phase = Phase::Unchanged;
                }
                if links.get_server(link).is_none() {
                    change.known.seed_targets.insert(address, identity.info.address.clone());
                }
                return;
            }
            Phase::Choosing(ref mut check) => return check.record_conflict(link, links),
            Phase::Unchanged => {
                let direct_links =
                    (0..links.get_link_count()).filter(|&link| links.get_direct(link) == link);
                change.phase = Phase::Probing(AddressProbe {
                    started_at: self.executor.now,
                    pending_links: direct_links
                        .map(|link| (link, links.get_connection(link)))
                        .collect(),
                    found_clusters: BTreeMap::new(),
                });
            }
            Phase::Probing(_) => {}
        }
        if let Phase::Probing(probe) = &mut change.phase {
            probe.pending_links.remove(&link);
            probe.found_clusters.insert(address, cluster.id);
        }
    }

    /// Advances a probe, and publishes the known cluster if that is due.
    #[inline]
    pub(super) fn check_new_cluster(&mut self) {
        let change = &self.cluster_change;
        match change.phase {
            Phase::Choosing(_) => self.continue_seed_check(),
            Phase::Probing(_) => self.continue_probe(),
            Phase::Delaying(end) if end <= self.executor.now => {
                self.cluster_change.phase = Phase::Unchanged;
                self.executor.is_checking_cluster = false;
            }
            Phase::Unchanged
                if change.binding.is_some()
                    && change.next_publication_at <= self.executor.now
                    && !self.executor.router.get_table().routes.is_empty() =>
            {
                self.publish_known_cluster();
            }
            _ => {}
        }
    }

    fn publish_known_cluster(&mut self) {
        self.update_known_cluster();
        let change = &mut self.cluster_change;
        change.next_publication_at = self.executor.now + PUBLICATION_INTERVAL;
        if let Some(binding) = &change.binding {
            binding.0.store(Some(Arc::new(change.known.clone())));
        }
    }

    #[cold]
    fn continue_seed_check(&mut self) {
        let Self { cluster_change: change, executor, settings, .. } = self;
        let Phase::Choosing(check) = &mut change.phase else { return };
        let Some(result) =
            check.poll_result(&mut executor.router, change.name, settings, executor.now)
        else {
            return;
        };
        change.phase = Phase::Unchanged;
        executor.is_checking_cluster = false;
        if let Err(error) = result {
            self.reject_seeds(error);
        }
    }

    #[cold]
    fn continue_probe(&mut self) {
        let Phase::Probing(mut probe) = std::mem::take(&mut self.cluster_change.phase) else {
            return;
        };
        let (links, now) = (&mut self.executor.router.links, self.executor.now);
        if links.has_responsive_link() || now - probe.started_at > MAX_PROBE_AGE {
            return;
        }
        probe.pending_links.retain(|&link, earlier_connection| {
            !links.is_closed(link) || links.get_connection(link) == *earlier_connection
        });
        if !probe.pending_links.is_empty() {
            for &link in probe.pending_links.keys() {
                links.prefer_advertised_address(link);
                links.acquire_link(link, now);
            }
            self.cluster_change.phase = Phase::Probing(probe);
            return;
        }
        self.update_known_cluster();
        let (seeds, found) = (list_seeds(&self.executor.router.links), &probe.found_clusters);
        let successor = seeds.iter().filter_map(|seed| found.get(*seed)).find(|&id| {
            self.cluster_change.known.is_replaced(&seeds, |address| found.get(address) == Some(id))
        });
        if let Some((own, &successor)) = self.executor.router.get_cluster().zip(successor) {
            self.start_restore_check(own, successor);
        }
    }

    fn start_restore_check(&mut self, own: ClusterId, successor: ClusterId) {
        let (name, actual_name) = (own.get_name(), successor.get_name());
        if name != actual_name {
            let message = format!(
                "the addresses lead to cluster {actual_name}, not to cluster {name}; this client only \
                 continues on a replacement that was created with its name"
            );
            return self.reject_successor(&Error::new(ErrorCode::ClusterChanged, message));
        }
        if self.cluster_change.known.ids.contains(&successor) {
            let message = format!(
                "the addresses lead to cluster {successor}, which cluster {own} has replaced; this client \
                 does not return to it"
            );
            return self.reject_successor(&Error::new(ErrorCode::ClusterChanged, message));
        }
        let mut message = format!("expected cluster {own}, found cluster {successor}");
        if !self.cluster_change.is_pinned {
            message = format!(
                "{message}; this client continues once a backup of cluster {own} is restored there, \
                 and a new client uses it as it is"
            );
        }
        let error = Error::new(ErrorCode::ClusterChanged, message);
        self.executor.suspend_requests(&error);
        self.executor.router.expect_cluster(Some(successor), &BTreeMap::new());
        let check =
            RestoreCheck { error, pending_count: 1, is_refuted: false, is_incomplete: false };
        self.cluster_change.phase = Phase::Checking(check);
        self.submit_restore_check(PartitionId(0));
    }

    fn submit_restore_check(&mut self, partition: PartitionId) {
        let submission = Submission::new(Kind::RestoreCheck, self.create_session(None), &[]);
        self.executor.submit_request(
            submission.with_partition(partition),
            Continuation::RestoreCheck(partition),
        );
    }

    /// Visits the partitions as a binary tree, so that a cluster without a restore gets one request.
    pub(super) fn continue_restore_check(&mut self, partition: PartitionId, answer: Answer) {
        let Phase::Checking(mut check) = std::mem::take(&mut self.cluster_change.phase) else {
            return;
        };
        let ClusterChange { known, is_pinned, .. } = &self.cluster_change;
        let is_own = |id: &ClusterId| !is_pinned && known.ids.contains(id);
        let is_restored = |results: &[u8]| {
            decode(results).is_ok_and(|ids: Vec<ClusterId>| ids.iter().any(is_own))
        };
        match answer {
            Answer::Success(results) if is_restored(&results) => {}
            Answer::Failed(Error { code: ErrorCode::Timeout | ErrorCode::Unavailable, .. }) => {
                check.is_incomplete = true;
            }
            _ => check.is_refuted = true,
        }
        check.pending_count -= 1;
        let is_acceptable = !check.is_refuted && !check.is_incomplete;
        if is_acceptable {
            let first_child = partition.0.saturating_mul(2).saturating_add(1);
            for child in (first_child..self.get_partition_count()).take(2) {
                check.pending_count += 1;
                self.submit_restore_check(PartitionId(child));
            }
        }
        if check.pending_count > 0 {
            self.cluster_change.phase = Phase::Checking(check);
            return;
        }
        self.executor.is_checking_cluster = false;
        if is_acceptable {
            self.cluster_change.known.seed_targets.clear();
            return self.publish_known_cluster();
        }
        if check.is_refuted {
            return self.reject_successor(&check.error);
        }
        self.expect_known_cluster();
    }

    /// Fails the current requests with `error`, and looks for the own cluster again after a delay.
    fn reject_successor(&mut self, error: &Error) {
        self.executor.forget_cluster(error);
        self.expect_known_cluster();
        self.executor.is_checking_cluster = true;
        self.cluster_change.phase = Phase::Delaying(self.executor.now + CHECK_INTERVAL);
    }
}
