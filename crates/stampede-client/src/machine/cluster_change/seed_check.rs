//! Asks the other seeds for their cluster, before a new client uses the first that has answered.
//! It skips the seeds that the routing table of that cluster lists, which are usually all.
//!
//! Without a name, a cluster without a majority of the seeds may have taken over a retired address, and is refused.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::connection_string::ClusterName;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::time::Timestamp;

use crate::machine::ConnectionId;
use crate::machine::links::{LinkIndex, Links};
use crate::machine::router::Router;
use crate::options::Settings;

/// Bounds the handshakes of a client whose seeds are all servers of a large cluster.
const MAX_CHECKED_SEED_COUNT: usize = 16;
/// How long silent seeds delay the client, beyond two response times, once most seeds agree.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(25);
/// A longer time between two turns counts as this, because no handshake advances without turns.
const MAX_TURN_INTERVAL: Duration = Duration::from_millis(5);

/// One connection attempt to each seed.
pub(super) struct SeedCheck {
    /// The link on which a cluster has answered first.
    first_link: LinkIndex,
    /// The seeds whose attempt has not ended, each with its last failed connection from before the check.
    pending_links: BTreeMap<LinkIndex, Option<ConnectionId>>,
    seed_count: usize,
    confirmation_count: usize,
    conflict: Option<Error>,
    response_time: Duration,
    elapsed_time: Duration,
    polled_at: Timestamp,
}

impl SeedCheck {
    /// Returns `None` if there is no other seed to ask.
    pub fn new(first_link: LinkIndex, links: &Links, now: Timestamp) -> Option<Self> {
        let pending_links: BTreeMap<_, _> = (0..links.get_link_count())
            .take_while(|&link| links.get_server(link).is_none())
            .filter(|&link| link != first_link && !links.is_responsive(link))
            .take(MAX_CHECKED_SEED_COUNT)
            .map(|link| (link, links.is_closed(link).then(|| links.get_connection(link))))
            .collect();
        (!pending_links.is_empty()).then(|| Self {
            first_link,
            seed_count: pending_links.len() + 1,
            pending_links,
            confirmation_count: 1,
            conflict: None,
            response_time: Duration::ZERO,
            elapsed_time: Duration::ZERO,
            polled_at: now,
        })
    }

    /// Records that a server of another cluster has answered on `link`.
    pub fn record_conflict(&mut self, link: LinkIndex, links: &Links) {
        let message = format!(
            "the addresses {} and {} belong to different clusters; remove the wrong one",
            links.get_address(self.first_link),
            links.get_address(link)
        );
        self.conflict = Some(Error::new(ErrorCode::InvalidRequest, message));
    }

    /// Advances the attempts, and returns the result once there is one. No request may have been sent
    /// since the check began, because it closes the connections that it has opened.
    pub fn poll_result(
        &mut self,
        router: &mut Router,
        cluster_name: Option<ClusterName>,
        settings: &Settings,
        now: Timestamp,
    ) -> Option<Result<(), Error>> {
        if let Some(error) = self.conflict.take() {
            return Some(Err(error));
        }
        router.require_partition_count(now)?;
        let previous_count = self.pending_links.len();
        self.pending_links.retain(|&link, _| {
            let address = router.links.get_address(link);
            router.get_table().servers.values().all(|info| info.address != address)
        });
        self.confirmation_count += previous_count - self.pending_links.len();
        let links = &mut router.links;
        self.pending_links.retain(|&link, earlier_connection| {
            if links.is_responsive(link) {
                self.confirmation_count += 1;
                links.close_link(link);
            }
            !links.is_closed(link) || Some(links.get_connection(link)) == *earlier_connection
        });
        self.pending_links.keys().for_each(|&link| _ = links.acquire_link(link, now));
        self.elapsed_time +=
            (now - std::mem::replace(&mut self.polled_at, now)).min(MAX_TURN_INTERVAL);
        self.response_time = self.response_time.max(links.get_response_time(self.first_link));
        if cluster_name.is_none() && 2 * self.confirmation_count <= self.seed_count {
            return self.pending_links.is_empty().then(|| Err(self.create_minority_error(router)));
        }
        let timeout = if 2 * self.confirmation_count > self.seed_count {
            MINORITY_TIMEOUT
        } else {
            settings.ping_interval + settings.ping_timeout
        };
        (self.pending_links.is_empty() || self.elapsed_time >= timeout + 2 * self.response_time)
            .then_some(Ok(()))
    }

    fn create_minority_error(&self, router: &Router) -> Error {
        let message = format!(
            "only {} of {} addresses belong to the cluster at {}, and the others do not answer; add the \
             name of the expected cluster to the connection string (NAME@HOST:PORT,...)",
            self.confirmation_count,
            self.seed_count,
            router.links.get_address(self.first_link)
        );
        Error::new(ErrorCode::Unavailable, message)
    }
}
