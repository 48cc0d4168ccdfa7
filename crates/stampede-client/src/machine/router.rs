//! The cached routing table, and the search for a partition's primary.
//!
//! While a partition has no usable primary, its requests wait in the client and one probe at a time
//! asks its replicas for the route. A replica holds a probe until its election ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::{ClientGeneration, ClusterId, PartitionId, ServerId};
use stampede_protocol::routing::{Route, RoutingTable};
use stampede_protocol::time::Timestamp;

use super::backoff::compute_exponential_delay;
use super::links::{Availability, ConnectionId, LinkIndex, Links};
use crate::options::Settings;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// After this many probes in a row, the partition is taken to be unavailable or to have moved.
const FAST_PROBE_COUNT: u16 = 50;
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A pause this long between probes ends a search.
const PROBE_RESET_INTERVAL: Duration = Duration::from_millis(500);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(25);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// A server that answers pings has this long to send its routing table before the client asks again. Thousands of
/// new clients queue for it, and their repeated requests would lengthen that queue.
const TABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The age at which the client generation is refreshed in the background.
const GENERATION_REFRESH_AGE: Duration = Duration::from_secs(10);
/// The age at which it dates no more ids, because their outcomes would expire early.
const MAX_GENERATION_AGE: Duration = Duration::from_secs(60);
/// A server whose generation is further behind is outdated, or a recovery has taken the cluster back.
const MAX_GENERATION_LAG: u32 = 8;
/// The client adopts such a generation once its own has been due for a refresh for this long.
const GENERATION_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a busy client asks a primary whether its route has changed. So it learns of replaced
/// followers before the last server that it knows is replaced too. The check shares a request's packet.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// With an unanswered ping of this age, a client asks the followers too. They replace a lagging primary (R51),
/// whose late responses keep ending each suspicion here.
const OVERDUE_PING_AGE: Duration = Duration::from_millis(300);

/// A changed route, or the need for a proxy, may mean that a server has restarted at another address. A
/// busy client then fetches the routing table this many times, because the first server may not know yet.
const ADDRESS_REFRESH_COUNT: u8 = 2;
/// Each client draws its delay before a fetch from this range. A failover changes the routes of all clients
/// at once, and their fetches would otherwise take the survivors' time in bursts.
const ADDRESS_REFRESH_DELAYS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);

/// How many other servers are asked at once to be proxies for replicas of which none is reachable.
const PROXY_CANDIDATE_COUNT: usize = 2;

/// Paces the attempts to learn one thing.
#[derive(Clone, Copy, Default)]
struct Search {
    next_attempt_at: Timestamp,
    attempt_count: u16,
}

impl Search {
    /// Returns the number of earlier attempts of this search, or `None` if it is too early.
    fn check_due(&mut self, now: Timestamp) -> Option<u16> {
        if now - self.next_attempt_at >= PROBE_RESET_INTERVAL {
            self.attempt_count = 0;
        }
        (self.next_attempt_at <= now).then_some(self.attempt_count)
    }

    fn record_attempt(&mut self, next_attempt_at: Timestamp) {
        *self = Self { next_attempt_at, attempt_count: self.attempt_count.wrapping_add(1) };
    }
}

/// Maps partitions and servers to links.
pub(super) struct Router {
    pub links: Links,
    table: RoutingTable,
    cluster: Option<ClusterId>,
    /// The first links are the seed addresses.
    seed_count: LinkIndex,
    server_links: BTreeMap<ServerId, LinkIndex>,
    /// Indexed by [`PartitionId::to_index`]. `None` while the primary is unknown or in doubt.
    primaries: Vec<Option<LinkIndex>>,
    probes: Vec<Search>,
    /// By the direct link to a replica.
    proxy_searches: BTreeMap<LinkIndex, Search>,
    generation: Option<ClientGeneration>,
    generation_received_at: Timestamp,
    generation_expires_at: Timestamp,
    generation_refresh_at: Timestamp,
    generation_search: Search,
    table_search: Search,
    /// The connection and the timeout of the unanswered request for the table.
    table_request: Option<(ConnectionId, Timestamp)>,
    /// Until then, a seed that connects is not asked for the table.
    table_fresh_until: Timestamp,
    route_checked_at: Timestamp,
    remaining_address_refresh_count: u8,
    address_refresh_at: Timestamp,
    address_refresh_delay: Duration,
    /// Where the rotation over all links continues.
    next_link: LinkIndex,
    follower_request_count: usize,
}

impl Router {
    pub fn new(addresses: Vec<String>, settings: Settings, rng: &mut impl Rng) -> Self {
        let mut links = Links::new(settings);
        for address in addresses {
            links.add_link(None, address);
        }
        Self::from_seeds(links, rng.random_range(ADDRESS_REFRESH_DELAYS))
    }

    /// Closes every connection and forgets the cluster. No request may be outstanding.
    pub fn reset(&mut self) {
        *self = Self::from_seeds(self.links.take_seeds(), self.address_refresh_delay);
    }

    /// Like [`Self::reset`], but accepts only `cluster`, and also looks for it at `servers`.
    pub fn expect_cluster(
        &mut self,
        cluster: Option<ClusterId>,
        servers: &BTreeMap<ServerId, String>,
    ) {
        self.reset();
        self.cluster = cluster;
        for (&server, address) in servers {
            self.server_links.insert(server, self.links.add_link(Some(server), address.clone()));
        }
    }

    pub fn get_cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    fn from_seeds(links: Links, address_refresh_delay: Duration) -> Self {
        Self {
            seed_count: links.get_link_count(),
            links,
            table: RoutingTable::default(),
            cluster: None,
            server_links: BTreeMap::new(),
            primaries: Vec::new(),
            probes: Vec::new(),
            proxy_searches: BTreeMap::new(),
            generation: None,
            generation_received_at: Timestamp::default(),
            generation_expires_at: Timestamp::default(),
            generation_refresh_at: Timestamp::default(),
            generation_search: Search::default(),
            table_search: Search::default(),
            table_request: None,
            table_fresh_until: Timestamp(0),
            route_checked_at: Timestamp::NEVER,
            remaining_address_refresh_count: 0,
            address_refresh_delay,
            address_refresh_at: Timestamp::default(),
            follower_request_count: 0,
            next_link: 0,
        }
    }

    pub fn get_table(&self) -> &RoutingTable {
        &self.table
    }

    /// Returns the number of data partitions, or requests the routing table if it is unknown.
    #[inline]
    pub fn require_partition_count(&mut self, now: Timestamp) -> Option<u16> {
        if self.primaries.is_empty() {
            self.request_table(now);
        }
        self.primaries.len().checked_sub(1).map(|count| count as u16)
    }

    /// Returns a recent client generation, and requests a newer one in time.
    #[inline]
    pub fn require_generation(&mut self, now: Timestamp) -> Option<ClientGeneration> {
        if now >= self.generation_refresh_at && self.generation_search.check_due(now).is_some() {
            self.generation_search.record_attempt(now + MIN_REFRESH_INTERVAL);
            if let Some(link) = self.find_any_link(now) {
                self.links.send_control(link, PartitionId::NONE, RequestBody::Ping, now);
            }
        }
        self.generation.filter(|_| now < self.generation_expires_at)
    }

    /// Makes the cached generation expire if it is older than `max_age`, and due for a refresh after half of that.
    pub fn limit_generation_age(&mut self, max_age: Duration, now: Timestamp) {
        let age = now - self.generation_received_at;
        if age >= max_age / 2 {
            self.generation_refresh_at = self.generation_refresh_at.min(now);
        }
        if age >= max_age {
            self.generation_expires_at = self.generation_expires_at.min(now);
        }
    }

    pub fn invalidate_generation(&mut self) {
        self.generation_expires_at = Timestamp::default();
        self.generation_refresh_at = Timestamp::default();
    }

    pub fn handle_generation(&mut self, generation: Option<ClientGeneration>, now: Timestamp) {
        let Some(generation) = generation else { return };
        let current = self.generation.unwrap_or(generation);
        if generation.0.saturating_add(MAX_GENERATION_LAG) >= current.0 {
            self.generation = Some(current.max(generation));
        } else if now - self.generation_refresh_at >= GENERATION_CONFIRMATION_TIMEOUT {
            self.generation = Some(generation);
        } else {
            return;
        }
        self.generation_received_at = now;
        self.generation_refresh_at = now + GENERATION_REFRESH_AGE;
        self.generation_expires_at = now + MAX_GENERATION_AGE;
    }

    /// Returns the link to the primary if it can take a request. Otherwise continues the search.
    #[inline]
    pub fn find_primary(&mut self, partition: PartitionId, now: Timestamp) -> Option<LinkIndex> {
        let primary = self.primaries[partition.to_index()];
        match primary.map(|link| self.links.acquire_link(link, now)) {
            Some(Availability::Ready) => {
                if let Some(link) =
                    primary.filter(|_| now - self.route_checked_at >= ROUTE_CHECK_INTERVAL)
                {
                    self.route_checked_at = now;
                    let check =
                        RequestBody::CheckRoute(self.table.routes[partition.to_index()].version);
                    self.links.send_control(link, partition, check, now);
                    self.refresh_addresses(now);
                }
                if self.find_overdue_primary(partition, now).is_some() {
                    self.check_route_at_follower(partition, now);
                }
                return primary;
            }
            Some(Availability::Pending) => {}
            Some(Availability::Suspected) | None => return self.find_proxied(partition, now),
        }
        None
    }

    /// Returns the link to the primary of `partition`, if it has an unanswered ping of [`OVERDUE_PING_AGE`].
    #[inline]
    pub fn find_overdue_primary(
        &self,
        partition: PartitionId,
        now: Timestamp,
    ) -> Option<LinkIndex> {
        let link = (*self.primaries.get(partition.to_index())?)?;
        (now - self.links.pacer.get_oldest_ping_time(link)? >= OVERDUE_PING_AGE).then_some(link)
    }

    /// Asks a follower whether `partition` has a new primary. It answers only if so.
    #[cold]
    fn check_route_at_follower(&mut self, partition: PartitionId, now: Timestamp) {
        let index = partition.to_index();
        if self.probes[index].next_attempt_at <= now
            && let Some(link) = self.find_follower(partition, now)
        {
            self.probes[index].next_attempt_at = now + MAX_PROBE_INTERVAL;
            let check = RequestBody::CheckRoute(self.table.routes[index].version);
            self.links.send_control(link, partition, check, now);
        }
    }

    /// Returns the link to a copy of `partition` other than its primary, if one can take a request. Calls
    /// alternate among the copies.
    pub fn find_follower(&mut self, partition: PartitionId, now: Timestamp) -> Option<LinkIndex> {
        let (primary, replicas) = (
            self.primaries[partition.to_index()],
            &self.table.routes[partition.to_index()].replicas,
        );
        let links = replicas.iter().filter_map(|server| self.server_links.get(server).copied());
        let followers = links.filter(|&link| Some(link) != primary);
        let count = followers.clone().count();
        self.follower_request_count = self.follower_request_count.wrapping_add(1);
        let mut rotation =
            followers.cycle().skip(self.follower_request_count.checked_rem(count)?).take(count);
        rotation.find(|&link| self.links.acquire_link(link, now) == Availability::Ready)
    }

    /// Returns whether the primary of `partition` is unknown or suspected.
    pub fn is_primary_in_doubt(&self, partition: PartitionId) -> bool {
        self.primaries[partition.to_index()].is_none_or(|link| self.links.is_suspected(link))
    }

    /// Returns a proxied link to the primary if it can take a request. Otherwise continues the search.
    #[cold]
    fn find_proxied(&mut self, partition: PartitionId, now: Timestamp) -> Option<LinkIndex> {
        let primary = self.primaries[partition.to_index()];
        let proxied = primary.and_then(|link| self.links.find_proxied(link));
        if proxied.is_none() {
            self.send_probe(partition, now);
        } else {
            self.remaining_address_refresh_count = ADDRESS_REFRESH_COUNT;
            self.refresh_addresses(now);
        }
        proxied.filter(|&link| self.links.acquire_link(link, now) == Availability::Ready)
    }

    fn refresh_addresses(&mut self, now: Timestamp) {
        if self.remaining_address_refresh_count > 0 && now >= self.address_refresh_at {
            self.remaining_address_refresh_count -= 1;
            self.address_refresh_at = now + self.address_refresh_delay;
            self.request_table(now);
        }
    }

    /// Returns whether a request that waits on the suspected `link` has another link to go to.
    pub fn is_replaced(
        &mut self,
        partition: PartitionId,
        link: LinkIndex,
        can_change_path: bool,
        now: Timestamp,
    ) -> bool {
        let direct = self.links.get_direct(link);
        let is_replaced = self.primaries[partition.to_index()].is_some_and(|primary| {
            primary != direct
                || can_change_path
                    && (self.links.is_responsive(direct)
                        || self.links.find_proxied(direct).is_some())
        });
        if !is_replaced {
            self.send_probe(partition, now);
        }
        is_replaced
    }

    #[cold]
    fn send_probe(&mut self, partition: PartitionId, now: Timestamp) {
        let index = partition.to_index();
        let Some(attempt_count) = self.probes[index].check_due(now) else { return };
        let replicas = &self.table.routes[index].replicas;
        let mut needs_table = attempt_count >= FAST_PROBE_COUNT;
        let mut is_connecting = false;
        let mut target = None;
        for offset in 0..replicas.len() {
            let server = replicas[(usize::from(attempt_count) + offset) % replicas.len()];
            let Some(&link) = self.server_links.get(&server) else {
                needs_table = true;
                continue;
            };
            match self.links.acquire_link(link, now) {
                Availability::Ready => target = target.or(Some(link)),
                Availability::Pending => is_connecting = true,
                Availability::Suspected => {}
            }
        }
        let is_cut_off = target.is_none() && !is_connecting;
        if is_cut_off {
            target = self.find_proxied_replica(partition, attempt_count, now);
        }
        if let Some(link) = target {
            self.links.send_control(link, partition, RequestBody::GetRoute, now);
            let interval = match attempt_count {
                FAST_PROBE_COUNT.. => SLOW_PROBE_INTERVAL,
                count => {
                    compute_exponential_delay(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL, count.into())
                }
            };
            // Another probe before the answer to this one would only add load.
            let interval = interval.max(self.links.get_response_time(link));
            self.probes[index].record_attempt(now + interval);
        }
        if needs_table || is_cut_off {
            self.request_table(now);
        }
    }

    /// Returns a proxied link to a replica of `partition`, by rotation, and searches for the missing ones.
    fn find_proxied_replica(
        &mut self,
        partition: PartitionId,
        attempt_count: u16,
        now: Timestamp,
    ) -> Option<LinkIndex> {
        let mut proxied_links = Vec::new();
        for link in self.list_links(Some(partition)) {
            match self.links.find_proxied(link) {
                Some(proxied) => proxied_links.push(proxied),
                None if self.links.has_failed(link, now) => self.search_proxy(link, now),
                None => {}
            }
        }
        Some(proxied_links[usize::from(attempt_count).checked_rem(proxied_links.len())?])
    }

    /// Asks the next responsive servers to be proxies for the server of `link`.
    fn search_proxy(&mut self, link: LinkIndex, now: Timestamp) {
        let search = self.proxy_searches.entry(link).or_default();
        let Some(attempt_count) = search.check_due(now) else { return };
        search.record_attempt(now + SLOW_PROBE_INTERVAL);
        let links = self.server_links.values().copied();
        let (mut responsive_links, other_links): (Vec<_>, Vec<_>) =
            links.partition(|&link| self.links.is_responsive(link));
        // Too few servers may be known to be reachable. The number of connecting links is bounded.
        if responsive_links.len() < PROXY_CANDIDATE_COUNT {
            other_links.into_iter().for_each(|link| _ = self.links.acquire_link(link, now));
        }
        let offset = usize::from(attempt_count) * PROXY_CANDIDATE_COUNT + link as usize;
        let Some(offset) = offset.checked_rem(responsive_links.len()) else { return };
        responsive_links.rotate_left(offset);
        for &proxy in responsive_links.iter().take(PROXY_CANDIDATE_COUNT) {
            self.links.connect_proxy(link, proxy, now);
        }
        // An idle link counts as responsive until it leaves a ping unanswered.
        for &proxy in responsive_links.iter().filter(|_| attempt_count == 0) {
            self.links.send_control(proxy, PartitionId::NONE, RequestBody::Ping, now);
        }
    }

    /// Asks every replica for the route, because the cached primary on `link` refused a request as
    /// unavailable. If it refuses this too, requests wait in the client instead of being retried.
    pub fn verify_primary(&mut self, partition: PartitionId, link: LinkIndex, now: Timestamp) {
        let index = partition.to_index();
        if self.primaries.get(index) != Some(&Some(self.links.get_direct(link)))
            || self.probes[index].check_due(now).is_none()
        {
            return;
        }
        self.probes[index].record_attempt(now + MAX_PROBE_INTERVAL);
        let replicas = self.table.routes[index].replicas.iter();
        for &replica in replicas.filter_map(|server| self.server_links.get(server)) {
            if self.links.acquire_link(replica, now) == Availability::Ready {
                self.links.send_control(replica, partition, RequestBody::GetRoute, now);
            }
        }
    }

    /// Stops waiting for the answer to a probe, which may have been expected much later.
    fn finish_probe(&mut self, partition: PartitionId, now: Timestamp) {
        let search = self.probes.get_mut(partition.to_index());
        if let Some(search) = search.filter(|search| search.attempt_count < FAST_PROBE_COUNT) {
            search.next_attempt_at = search.next_attempt_at.min(now + MAX_PROBE_INTERVAL);
        }
    }

    /// Records that the server on `link` knows of no primary.
    pub fn invalidate_primary(&mut self, partition: PartitionId, link: LinkIndex, now: Timestamp) {
        self.finish_probe(partition, now);
        if let Some(primary) = self.primaries.get_mut(partition.to_index()) {
            primary.take_if(|primary| *primary == self.links.get_direct(link));
        }
    }

    /// Returns the link of `server`, or requests the routing table if the server is unknown.
    pub fn find_server(&mut self, server: ServerId, now: Timestamp) -> Option<LinkIndex> {
        let link = self.server_links.get(&server).copied();
        if link.is_none_or(|link| self.links.is_suspected(link)) {
            self.request_table(now);
        }
        link
    }

    /// Returns the next responsive link in rotation. If there is none, connects one more.
    pub fn find_any_link(&mut self, now: Timestamp) -> Option<LinkIndex> {
        let link_count = self.links.get_link_count();
        let start = self.next_link.checked_rem(link_count)?;
        let mut rotation = (start..link_count).chain(0..start);
        let responsive = rotation.find(|&link| self.links.is_responsive(link));
        let link = responsive.unwrap_or(start);
        self.next_link = link + 1;
        (self.links.acquire_link(link, now) == Availability::Ready).then_some(link)
    }

    /// Asks a server for its routing table, unless one was asked recently or has yet to answer.
    #[cold]
    pub fn request_table(&mut self, now: Timestamp) {
        let Some(attempt_count) = self.table_search.check_due(now) else { return };
        if self.is_awaiting_table(now) {
            return;
        }
        let mut interval = MIN_REFRESH_INTERVAL;
        if let Some(link) = self.find_any_link(now) {
            self.send_table_request(link, now);
            interval =
                compute_exponential_delay(interval, MAX_REFRESH_INTERVAL, attempt_count.into());
        }
        if self.primaries.is_empty() || attempt_count > 0 {
            // The responsive servers may be uninitialized or cut off, so add the seeds in turn.
            if let Some(seed) = LinkIndex::from(attempt_count).checked_rem(self.seed_count) {
                self.links.acquire_link(seed, now);
            }
        }
        self.table_search.record_attempt(now + interval);
    }

    fn is_awaiting_table(&self, now: Timestamp) -> bool {
        self.table_request.is_some_and(|(connection, timeout)| {
            now < timeout
                && self
                    .links
                    .find_link(connection)
                    .is_some_and(|link| self.links.is_responsive(link))
        })
    }

    fn send_table_request(&mut self, link: LinkIndex, now: Timestamp) {
        self.links.send_control(link, PartitionId::NONE, RequestBody::GetRouting, now);
        self.table_request = Some((self.links.get_connection(link), now + TABLE_TIMEOUT));
    }

    /// Handles a server's answer to [`Self::request_table`].
    pub fn handle_requested_table(&mut self, table: RoutingTable, now: Timestamp) {
        self.table_request = None;
        if self.primaries.is_empty() && table.routes.len() > 1 {
            self.table_fresh_until = now + MAX_REFRESH_INTERVAL;
        }
        self.handle_table(table);
    }

    /// Checks that the server that answered on `link` is the expected one.
    pub fn handle_connected(&mut self, link: LinkIndex, identity: &ServerIdentity, now: Timestamp) {
        let actual_cluster = identity.cluster.map(|cluster| cluster.id);
        let mismatch = match (self.cluster, actual_cluster, self.links.get_server(link)) {
            (Some(expected), Some(actual), _) if expected != actual => {
                format!("expected cluster {expected}, found cluster {actual}")
            }
            // The server could join another cluster while the connection stays open.
            (Some(expected), None, _) => format!("the server has not joined cluster {expected}"),
            (.., Some(expected)) if expected != identity.info.id => {
                format!("expected server {expected}, found server {}", identity.info.id)
            }
            _ => {
                self.cluster = self.cluster.or(actual_cluster);
                self.links.handle_connected(link, now);
                if link < self.seed_count {
                    self.links.set_seed_server(link, identity.info.id);
                    if now >= self.table_fresh_until && !self.is_awaiting_table(now) {
                        self.send_table_request(link, now);
                    }
                }
                self.generation_search = Search::default();
                self.route_checked_at = self.route_checked_at.min(now);
                return;
            }
        };
        self.links.record_failure(link, Error::new(ErrorCode::Unavailable, mismatch), now);
    }

    /// Merges a routing table into the cached one.
    pub fn handle_table(&mut self, table: RoutingTable) {
        if self.primaries.is_empty() && table.routes.len() > 1 {
            self.table.routes.resize(table.routes.len(), Route::default());
            self.primaries.resize(table.routes.len(), None);
            self.probes.resize(table.routes.len(), Search::default());
        }
        if table.routes.len() != self.primaries.len() {
            return;
        }
        for (server, info) in table.servers {
            match self.server_links.get(&server) {
                Some(&link) => self.links.set_address(link, &info.address),
                None => {
                    let link = self.links.add_link(Some(server), info.address.clone());
                    self.server_links.insert(server, link);
                }
            }
            self.table.servers.insert(server, info);
        }
        for (index, route) in table.routes.iter().enumerate() {
            self.handle_route(PartitionId::from_index(index), route, None);
        }
    }

    /// Records the `ip:port` at which a server has seen each of its peers.
    pub fn handle_socket_addresses(
        &mut self,
        addresses: BTreeMap<ServerId, String>,
        now: Timestamp,
    ) {
        for (server, address) in addresses {
            if let Some(&link) = self.server_links.get(&server) {
                self.links.set_reported_address(link, address, now);
            }
        }
    }

    /// Handles the answer of the server on `link` to a probe.
    pub fn handle_probe_answer(
        &mut self,
        partition: PartitionId,
        route: &Route,
        link: LinkIndex,
        now: Timestamp,
    ) {
        self.finish_probe(partition, now);
        self.discover_servers(partition, route, now);
        self.handle_route(partition, route, Some(self.links.get_direct(link)));
        if let Some(&primary) = route.primary.and_then(|server| self.server_links.get(&server)) {
            self.links.connect_proxy(primary, link, now);
        }
    }

    /// Requests the routing table if `route` names a server whose address is unknown, or may be new.
    fn discover_servers(&mut self, partition: PartitionId, route: &Route, now: Timestamp) {
        if self.table.get_route(partition).is_some_and(|cached| cached.version < route.version) {
            if self.remaining_address_refresh_count == 0 {
                self.address_refresh_at = now + self.address_refresh_delay;
            }
            self.remaining_address_refresh_count = ADDRESS_REFRESH_COUNT;
        }
        if route
            .replicas
            .iter()
            .chain(&route.primary)
            .any(|server| !self.server_links.contains_key(server))
        {
            self.request_table(now);
        }
    }

    /// Adopts a route. `source` is the link to a replica that reports it as current.
    fn handle_route(&mut self, partition: PartitionId, route: &Route, source: Option<LinkIndex>) {
        let Some(primary) = self.primaries.get_mut(partition.to_index()) else { return };
        let reported = route.primary.and_then(|server| self.server_links.get(&server).copied());
        let is_newer = self.table.update_route(partition, route);
        let is_confirmed = (self.table.get_route(partition) == Some(route)
            || route.get_successor().is_some())
            && primary.is_none_or(|link| self.links.is_suspected(link));
        // A server that names itself is believed even against a newer cached route, which may stem
        // from an election that nobody won.
        if is_newer || is_confirmed || (source.is_some() && reported == source) {
            *primary = reported;
        }
    }

    /// Records that the server on `link` is not, or no longer, the primary.
    pub fn handle_redirect(
        &mut self,
        partition: PartitionId,
        route: &Route,
        link: LinkIndex,
        now: Timestamp,
    ) {
        self.discover_servers(partition, route, now);
        let Some(&primary) = self.primaries.get(partition.to_index()) else { return };
        let link = self.links.get_direct(link);
        // Only a successor or a newer route is followed without a probe, so stale servers cannot
        // form a loop.
        if let Some(successor) = route.get_successor() {
            if primary.is_none_or(|primary| primary == link) {
                self.primaries[partition.to_index()] = self.server_links.get(&successor).copied();
            }
        } else if self.table.update_route(partition, route) || primary == Some(link) {
            let cached = self.table.routes[partition.to_index()].primary;
            let is_newer = cached == route.primary;
            self.primaries[partition.to_index()] = cached
                .and_then(|server| self.server_links.get(&server).copied())
                .filter(|&other| is_newer && other != link);
        }
    }

    /// Returns the links on which a request for `partition` depends: those of its replicas, or else
    /// the seeds.
    fn list_links(&self, partition: Option<PartitionId>) -> Vec<LinkIndex> {
        let Some(route) = partition.and_then(|partition| self.table.get_route(partition)) else {
            return (0..self.seed_count).collect();
        };
        route.replicas.iter().filter_map(|server| self.server_links.get(server).copied()).collect()
    }

    fn find_link_error(&self, link: LinkIndex, code: ErrorCode) -> Option<&Error> {
        self.links.get_last_error(link).filter(|error| error.code == code)
    }

    /// Returns the rejection of the client's credentials that keeps it from the primary of `partition`.
    pub fn find_credential_error(&self, partition: Option<PartitionId>) -> Option<&Error> {
        if !self.links.has_seen_rejection {
            return None;
        }
        let find_error = |link| self.find_link_error(link, ErrorCode::Unauthenticated);
        let links = self.list_links(partition);
        if links.iter().any(|&link| self.links.is_responsive(link)) {
            return find_error((*self.primaries.get(partition?.to_index())?)?);
        }
        links.into_iter().find_map(find_error)
    }

    /// Like [`Self::find_credential_error`], but only if waiting cannot help: no other server can be a
    /// proxy, and no new handshake is due.
    #[cold]
    pub fn confirm_credential_error(
        &mut self,
        partition: Option<PartitionId>,
        now: Timestamp,
    ) -> Option<Error> {
        let error = self.find_credential_error(partition)?.clone();
        let mut is_confirmed = true;
        for link in self.list_links(partition) {
            is_confirmed &= self.links.acquire_link(link, now) == Availability::Suspected
                && (self.links.is_closed(link)
                    || self.find_link_error(link, ErrorCode::Unauthenticated).is_none());
        }
        is_confirmed.then_some(error)
    }

    /// Describes why a request for `partition` could not be sent.
    pub fn describe_unavailability(&self, partition: Option<PartitionId>) -> String {
        let links = self.list_links(partition);
        let (responsive_links, failed_links): (Vec<_>, Vec<_>) =
            links.into_iter().partition(|&link| self.links.is_responsive(link));
        let is_at_connection_limit = (failed_links.iter())
            .any(|&link| self.find_link_error(link, ErrorCode::Overloaded).is_some());
        let describe_failure = |link| match self.links.get_last_error(link) {
            Some(error) => error.message.clone(),
            None => format!("{} did not respond", self.links.get_address(link)),
        };
        let mut causes: Vec<_> = failed_links.into_iter().map(describe_failure).collect();
        if self.primaries.is_empty() {
            let addresses = responsive_links.into_iter().map(|link| self.links.get_address(link));
            causes.extend(
                addresses.map(|address| format!("{address} is not part of an initialized cluster")),
            );
            return format!("no server is available: {}", causes.join("; "));
        }
        let Some((partition, route)) =
            partition.and_then(|id| Some((id, self.table.get_route(id)?)))
        else {
            return "the server is unreachable, or the system partition has no primary".to_owned();
        };
        let replicas: Vec<_> = route.replicas.iter().map(|server| server.0).collect();
        let primary = self.primaries[partition.to_index()];
        // Only a replica that answers is evidence of a lost quorum.
        let summary = if responsive_links.is_empty() {
            format!("this client reaches none of servers {replicas:?}")
        } else if is_at_connection_limit {
            format!("some of servers {replicas:?} accept no further connection")
        } else if primary.is_some_and(|link| self.links.has_partial_frame(link)) {
            "a response of its primary is incomplete, so that link may be slow".to_owned()
        } else {
            format!(
                "it needs two current copies among servers {replicas:?}; if those are running, see \
                 `stampede recover`"
            )
        };
        causes.insert(0, summary);
        format!("partition {partition} has no reachable primary: {}", causes.join("; "))
    }
}
