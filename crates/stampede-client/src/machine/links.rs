//! One lazily opened connection per server, and the detection of silent servers.
//!
//! A link that is expected to answer and stays silent is pinged. If the ping is not answered
//! either, the link is *suspected*: it takes no new requests, but keeps those it has, so a false
//! suspicion resends nothing. It is closed only after a much longer silence.
//!
//! If a link stays suspected while another server still follows that server as a primary, only the
//! path has failed. A second, *proxied* link then connects through the other server, and takes the
//! requests until the direct one answers again. Several proxies may be tried at once, and one is kept.
//!
//! A link to a seed address stays open only until the server that answers there has a link of its own.

mod server_clock;

use std::time::Duration;

use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::write_frame;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::Timestamp;

use self::server_clock::{MIN_REFRESH_INTERVAL, REFRESH_INTERVAL, ServerClock};
use super::backoff::compute_exponential_delay;
use super::pacer::Pacer;
use crate::options::Settings;

/// The `request_id` of pings and routing requests, whose responses identify themselves.
pub(super) const CONTROL_REQUEST_ID: u64 = 1;
/// The period of the failure detector while requests wait on a suspected link.
const STALLED_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds [`Link::response_time`], so that a failover or a proxy follows well within a second.
const MAX_RESPONSE_TIME: Duration = Duration::from_millis(250);
/// The idle time in which [`Link::response_time`] halves.
const RESPONSE_TIME_HALF_LIFE: Duration = Duration::from_millis(100);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// The time from [`Link::suspected_since`] to a proxy. By then, peers suspect a failed server too.
const PROXY_DELAY: Duration = Duration::from_millis(250);
/// A link takes no new requests while the driver leaves this much output unsent.
const MAX_BUFFERED_BYTES: usize = 4 << 20;
/// The progress of a shorter upload postpones no suspicion.
const MIN_UPLOAD_BYTES: usize = 4 << 10;
/// Further links wait while this many are connecting and not suspected.
const MAX_CONNECTING_COUNT: usize = 64;
/// With this many outstanding requests, most packets of a client carry several.
const MIN_PIPELINE_DEPTH: u32 = 16;
/// A link is closed after this time without input or output.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The position of a link in the table. Links are never removed.
pub(super) type LinkIndex = u32;

/// Identifies one connection attempt. An id is not reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    link: LinkIndex,
    serial: u32,
}

impl ConnectionId {
    /// Returns a small number that no two open connections share, for use as an array index.
    pub fn to_index(self) -> usize {
        self.link as usize
    }
}

/// An action for the driver.
#[derive(Debug)]
pub enum Output<'a> {
    /// Connect to the `host:port` address and perform the handshake.
    Connect(ConnectionId, &'a str),
    /// Like [`Self::Connect`], but ask the server at the address to be a proxy for this server.
    ConnectProxy(ConnectionId, &'a str, ServerId),
    /// Send these frames, and remove what was sent. The remainder is offered again.
    Send(ConnectionId, &'a mut Vec<u8>),
    /// Close the connection. The machine ignores further input from it.
    Close(ConnectionId),
}

/// Whether a link can take a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Availability {
    Ready,
    /// Connecting or congested.
    Pending,
    /// Silent, or its last connection failed.
    Suspected,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Closed,
    Connecting,
    Connected,
}

#[derive(Default)]
struct Link {
    /// `None` for a seed address.
    server: Option<ServerId>,
    /// On a link to a seed address, the server that has answered the last connection.
    seed_server: Option<ServerId>,
    /// The address of the server, or of its proxy.
    address: String,
    /// The `ip:port` at which another server has seen this one. A cache may still resolve `address` to
    /// an earlier one, so failed attempts alternate between the two.
    reported_address: Option<String>,
    uses_reported_address: bool,
    /// On a direct link, the proxied links to the same server, at most one for each proxy.
    proxied: Vec<LinkIndex>,
    /// On a proxied link, the direct link to its proxy.
    proxy: Option<LinkIndex>,
    /// On a proxied link, the direct link to the same server.
    direct: Option<LinkIndex>,
    state: State,
    serial: u32,
    is_suspected: bool,
    /// Whether the input so far ends within a frame.
    has_partial_frame: bool,
    /// The start of the suspicion, or the unanswered ping that led to it.
    suspected_since: Timestamp,
    /// Whether the link is in [`Links::flush_queue`].
    is_queued: bool,
    output: Vec<u8>,
    outstanding_count: u32,
    /// The bytes sent since the last input.
    unanswered_bytes: usize,
    silent_since: Timestamp,
    ping_sent_at: Option<Timestamp>,
    /// The value of `unanswered_bytes` before that ping.
    bytes_before_ping: usize,
    /// The bytes before that ping that had not reached the server at the last sample.
    upload_bytes: usize,
    /// When the oldest ping without a pong was sent. Other input does not clear it.
    pong_awaited_since: Option<Timestamp>,
    /// The longest recent wait for input, which halves with each input. Pings wait for twice this
    /// time: thousands of clients that ping and probe a slow server would slow it further.
    response_time: Duration,
    /// When the latest request that has been answered was sent, and when that answer arrived.
    last_answer: (Timestamp, Timestamp),
    clock: ServerClock,
    failure_count: u32,
    reconnect_at: Timestamp,
    last_error: Option<Error>,
}

impl Link {
    fn get_address(&self) -> &str {
        self.reported_address
            .as_ref()
            .filter(|_| self.uses_reported_address)
            .unwrap_or(&self.address)
    }

    fn mark_suspected(&mut self, now: Timestamp) {
        if !std::mem::replace(&mut self.is_suspected, true) {
            self.suspected_since = self.pong_awaited_since.unwrap_or(now);
        }
    }

    fn is_expecting_input(&self) -> bool {
        self.outstanding_count > 0 || self.unanswered_bytes > 0 || self.state == State::Connecting
    }

    /// Returns when continued silence causes a ping, then a suspicion, then the close. The last two
    /// count from the ping, so a client that was itself stalled suspects nobody.
    fn get_silence_deadline(&self, settings: &Settings) -> Timestamp {
        // The ping follows the unanswered bytes, which are allowed 1 MB/s.
        let transfer_time = Duration::from_micros(self.unanswered_bytes as u64);
        match self.ping_sent_at {
            None => self.silent_since + settings.ping_interval.max(2 * self.response_time),
            Some(sent_at) if !self.is_suspected => sent_at + settings.ping_timeout,
            Some(sent_at) => sent_at + settings.connection_timeout + transfer_time,
        }
    }
}

enum Command {
    Connect(ConnectionId),
    Close(ConnectionId),
}

/// The links to all known servers and seed addresses.
pub(super) struct Links {
    links: Vec<Link>,
    settings: Settings,
    commands: Vec<Command>,
    flush_queue: Vec<LinkIndex>,
    pub pacer: Pacer,
    /// The outstanding requests of all links.
    outstanding_count: u32,
    /// Includes every link that is connecting and not suspected.
    connecting_links: Vec<LinkIndex>,
    next_check_at: Timestamp,
    /// The serial number of a new link, which no connection of an earlier table has exceeded.
    first_serial: u32,
    /// Whether any handshake has ever failed for its credentials.
    pub has_seen_rejection: bool,
    /// The rejection of the credentials by a proxy, or by a server while no link was responsive, unless a
    /// handshake has succeeded since.
    pub last_rejection: Option<Error>,
}

impl Links {
    pub fn new(settings: Settings) -> Self {
        Self {
            links: Vec::new(),
            settings,
            commands: Vec::new(),
            flush_queue: Vec::new(),
            pacer: Pacer::default(),
            outstanding_count: 0,
            connecting_links: Vec::new(),
            next_check_at: Timestamp::NEVER,
            first_serial: 0,
            has_seen_rejection: false,
            last_rejection: None,
        }
    }

    /// Closes every link, and returns a table with only the seed addresses.
    pub fn take_seeds(&mut self) -> Self {
        (0..self.get_link_count()).for_each(|index| self.close_link(index));
        let mut seeds = Self::new(self.settings);
        seeds
            .commands
            .extend(self.commands.drain(..).filter(|command| matches!(command, Command::Close(_))));
        seeds.first_serial = self.links.iter().map(|link| link.serial).max().unwrap_or_default();
        for link in self.links.drain(..).filter(|link| link.server.is_none()) {
            seeds.add_link(None, link.address);
        }
        seeds
    }

    pub fn add_link(&mut self, server: Option<ServerId>, address: String) -> LinkIndex {
        self.links.push(Link { server, address, serial: self.first_serial, ..Link::default() });
        self.pacer.add_link();
        self.get_link_count() - 1
    }

    /// Sets the address of the next connection attempt.
    pub fn set_address(&mut self, index: LinkIndex, address: &str) {
        address.clone_into(&mut self.links[index as usize].address);
    }

    /// Sets [`Link::reported_address`]. If it is new and the server is unreachable, tries it at once.
    pub fn set_reported_address(&mut self, index: LinkIndex, address: String, now: Timestamp) {
        let link = &mut self.links[index as usize];
        if link.reported_address.replace(address) != link.reported_address
            && link.is_suspected
            && link.state != State::Connected
        {
            (link.uses_reported_address, link.reconnect_at) = (true, now);
            self.close_link(index);
        }
    }

    /// Makes the next attempt of a closed link use the advertised address.
    pub fn prefer_advertised_address(&mut self, index: LinkIndex) {
        let link = &mut self.links[index as usize];
        link.uses_reported_address &= link.state != State::Closed;
    }

    pub fn get_link_count(&self) -> LinkIndex {
        self.links.len() as LinkIndex
    }

    pub fn get_server(&self, index: LinkIndex) -> Option<ServerId> {
        self.links[index as usize].server
    }

    /// Returns the address of the current connection, or else of the next attempt.
    pub fn get_address(&self, index: LinkIndex) -> &str {
        self.links[index as usize].get_address()
    }

    /// Returns why the last connection failed, unless a later one succeeded.
    pub fn get_last_error(&self, index: LinkIndex) -> Option<&Error> {
        self.links[index as usize].last_error.as_ref()
    }

    pub fn get_connection(&self, index: LinkIndex) -> ConnectionId {
        ConnectionId { link: index, serial: self.links[index as usize].serial }
    }

    /// Returns the link of `connection`, or `None` if that connection is closed.
    pub fn find_link(&self, connection: ConnectionId) -> Option<LinkIndex> {
        let link = self.links.get(connection.to_index())?;
        (link.serial == connection.serial && link.state != State::Closed).then_some(connection.link)
    }

    pub fn is_closed(&self, index: LinkIndex) -> bool {
        self.links[index as usize].state == State::Closed
    }

    pub fn is_suspected(&self, index: LinkIndex) -> bool {
        self.links[index as usize].is_suspected
    }

    pub fn is_responsive(&self, index: LinkIndex) -> bool {
        let link = &self.links[index as usize];
        link.state == State::Connected && !link.is_suspected
    }

    pub fn has_responsive_link(&self) -> bool {
        (0..self.get_link_count()).any(|index| self.is_responsive(index))
    }

    /// Returns whether the link can take a request, and starts to connect it if it is closed.
    #[inline]
    pub fn acquire_link(&mut self, index: LinkIndex, now: Timestamp) -> Availability {
        if self.is_closed(index) {
            self.try_connect(index, now);
        }
        let link = &self.links[index as usize];
        match link.state {
            _ if link.is_suspected => Availability::Suspected,
            State::Connected if link.output.len() < MAX_BUFFERED_BYTES => Availability::Ready,
            _ => Availability::Pending,
        }
    }

    #[cold]
    fn try_connect(&mut self, index: LinkIndex, now: Timestamp) {
        if self.is_redundant_seed(index) {
            return;
        }
        self.connecting_links.retain(|&index| {
            let link = &self.links[index as usize];
            link.state == State::Connecting && !link.is_suspected
        });
        let link = &mut self.links[index as usize];
        // The requests of the previous connection must be withdrawn first.
        if now < link.reconnect_at
            || link.outstanding_count > 0
            || self.connecting_links.len() >= MAX_CONNECTING_COUNT
        {
            return;
        }
        link.state = State::Connecting;
        link.serial = link.serial.wrapping_add(1);
        link.silent_since = now;
        link.ping_sent_at = None;
        self.connecting_links.push(index);
        self.pacer.clear_pings(index);
        self.next_check_at = self.next_check_at.min(link.get_silence_deadline(&self.settings));
        self.close_redundant_seeds();
        self.commands.push(Command::Connect(self.get_connection(index)));
    }

    /// Records that `server` has answered at the seed address of the link `index`.
    pub fn set_seed_server(&mut self, index: LinkIndex, server: ServerId) {
        self.links[index as usize].seed_server = Some(server);
    }

    fn is_redundant_seed(&self, index: LinkIndex) -> bool {
        let is_open = |link: &Link| link.state != State::Closed && !link.is_suspected;
        let server = self.links[index as usize].seed_server;
        server.is_some() && self.links.iter().any(|link| link.server == server && is_open(link))
    }

    /// Closes the seed links that await no input and whose servers have another open link.
    fn close_redundant_seeds(&mut self) {
        let seed_count = self.links.partition_point(|link| link.server.is_none());
        for index in 0..seed_count as LinkIndex {
            let link = &self.links[index as usize];
            let is_idle = !link.is_expecting_input() && !link.has_partial_frame;
            if link.state == State::Connected && is_idle && self.is_redundant_seed(index) {
                self.close_link(index);
            }
        }
    }

    /// Pings the link `index`, whose limit is reached, to learn whether the server has read its requests.
    pub fn ping_full_link(&mut self, index: LinkIndex, now: Timestamp) {
        if !self.pacer.has_unanswered_ping(index) {
            self.send_control(index, PartitionId::NONE, RequestBody::Ping, now);
        }
    }

    /// Returns the direct link to the server of the link `index`.
    pub fn get_direct(&self, index: LinkIndex) -> LinkIndex {
        self.links[index as usize].direct.unwrap_or(index)
    }

    /// Returns the responsive proxied link that replaces the direct link `index`, if there is one.
    pub fn find_proxied(&self, index: LinkIndex) -> Option<LinkIndex> {
        self.links[index as usize].proxied.iter().copied().find(|&link| self.is_responsive(link))
    }

    /// Returns whether the link has been suspected for long enough to be replaced by a proxied one.
    pub fn has_failed(&self, index: LinkIndex, now: Timestamp) -> bool {
        let link = &self.links[index as usize];
        link.is_suspected && now - link.suspected_since >= PROXY_DELAY
    }

    /// Connects to the server of the direct link `index` through the first server on the path of `proxy`,
    /// if every connected path has been suspected for a while.
    pub fn connect_proxy(&mut self, index: LinkIndex, proxy: LinkIndex, now: Timestamp) {
        if !self.has_failed(index, now) {
            return;
        }
        let proxy = self.links[proxy as usize].proxy.unwrap_or(proxy);
        let (mut existing, mut has_path) = (None, false);
        for proxied in self.links[index as usize].proxied.clone() {
            let link = &self.links[proxied as usize];
            existing = existing.or((link.proxy == Some(proxy)).then_some(proxied));
            // A slow handshake goes on beside the new one, so that it can finish.
            if link.state == State::Connected && self.has_failed(proxied, now) {
                let error = Error::new(ErrorCode::Unavailable, "the proxy stopped responding");
                self.record_failure(proxied, error, now);
            } else {
                has_path |= link.state == State::Connected;
            }
        }
        if has_path || proxy == index {
            return;
        }
        let proxied = existing.unwrap_or_else(|| {
            let proxied = self.add_link(self.get_server(index), String::new());
            self.links[index as usize].proxied.push(proxied);
            proxied
        });
        let address = self.get_address(proxy).to_owned();
        let link = &mut self.links[proxied as usize];
        (link.address, link.direct, link.proxy) = (address, Some(index), Some(proxy));
        self.acquire_link(proxied, now);
    }

    /// Returns whether a direct attempt is worth its packets: either they are shared with other
    /// requests, or the hop that it saves is slow.
    #[inline]
    pub fn favors_direct_attempts(&self) -> bool {
        // A slow server also makes requests accumulate, and must not get more packets for that.
        self.outstanding_count >= MIN_PIPELINE_DEPTH && self.pacer.is_writing_often()
            || self.pacer.get_min_response_time() >= self.settings.min_direct_response_time
    }

    /// Queues a request that stays outstanding until [`Self::release_request`].
    #[inline]
    pub fn send_request(
        &mut self,
        index: LinkIndex,
        partition: PartitionId,
        request: &impl serde::Serialize,
        now: Timestamp,
    ) {
        self.send_frame(index, partition, request, now);
        self.links[index as usize].outstanding_count += 1;
        self.outstanding_count += 1;
    }

    /// Records that a request was answered or abandoned.
    #[inline]
    pub fn release_request(&mut self, index: LinkIndex) {
        self.links[index as usize].outstanding_count -= 1;
        self.outstanding_count -= 1;
    }

    /// Measures the link's round trip if the send policy needs that.
    #[inline]
    pub fn sample_round_trip(&mut self, index: LinkIndex, now: Timestamp) {
        if self.pacer.is_delay_ping_due(now) {
            self.send_control(index, PartitionId::NONE, RequestBody::Ping, now);
        }
    }

    /// Records the answer to a request that was sent on the link `index` at `sent_at`.
    #[inline]
    pub fn record_answer(&mut self, index: LinkIndex, sent_at: Timestamp, now: Timestamp) {
        let link = &mut self.links[index as usize];
        link.last_answer = (sent_at.max(link.last_answer.0), now);
    }

    /// Returns whether the server has answered since `since`, but only requests that were sent up to `sent_at`. It is
    /// then working through a queue.
    pub fn is_answering_earlier_requests(
        &self,
        index: LinkIndex,
        sent_at: Timestamp,
        since: Timestamp,
    ) -> bool {
        let (latest_sent_at, answered_at) = self.links[index as usize].last_answer;
        latest_sent_at <= sent_at && answered_at >= since
    }

    /// Records that another server has answered a request of this link, which so owes no input for it.
    pub fn record_forwarded_response(&mut self, index: LinkIndex) {
        self.links[index as usize].unanswered_bytes = 0;
    }

    /// Queues a ping or a routing request.
    pub fn send_control(
        &mut self,
        index: LinkIndex,
        partition: PartitionId,
        body: RequestBody,
        now: Timestamp,
    ) {
        if matches!(body, RequestBody::Ping) {
            self.pacer.record_ping(index, now);
        }
        self.send_paced(index, partition, body, now);
        self.pacer.expedite_output(index);
    }

    /// Like [`Self::send_control`], but the frame may wait for a packet to share.
    #[inline]
    pub fn send_paced(
        &mut self,
        index: LinkIndex,
        partition: PartitionId,
        body: RequestBody,
        now: Timestamp,
    ) {
        self.send_frame(index, partition, &Request { request_id: CONTROL_REQUEST_ID, body }, now);
    }

    #[inline]
    fn send_frame(
        &mut self,
        index: LinkIndex,
        partition: PartitionId,
        request: &impl serde::Serialize,
        now: Timestamp,
    ) {
        let link = &mut self.links[index as usize];
        if !link.is_expecting_input() {
            let idle_time = now - std::mem::replace(&mut link.silent_since, now);
            if idle_time >= RESPONSE_TIME_HALF_LIFE {
                let exponent = idle_time.as_millis() / RESPONSE_TIME_HALF_LIFE.as_millis();
                link.response_time /= 1 << exponent.min(30);
            }
            self.next_check_at = self.next_check_at.min(link.get_silence_deadline(&self.settings));
        }
        if !std::mem::replace(&mut link.is_queued, true) {
            self.flush_queue.push(index);
        }
        let start = link.output.len();
        write_frame(&mut link.output, partition, request);
        link.unanswered_bytes += link.output.len() - start;
    }

    pub fn handle_connected(&mut self, index: LinkIndex, now: Timestamp) {
        let link = &mut self.links[index as usize];
        link.state = State::Connected;
        link.failure_count = 0;
        link.last_error = None;
        self.last_rejection = None;
        self.handle_input(index, now);
    }

    /// Returns `deadline` on the clock of the link's server, unless that has none. Renews an old reading.
    #[inline]
    pub fn convert_deadline(
        &mut self,
        index: LinkIndex,
        deadline: Timestamp,
        now: Timestamp,
    ) -> Option<Timestamp> {
        let clock = &mut self.links[index as usize].clock;
        let deadline = clock.convert_time(deadline)?;
        if clock.poll_refresh(now, REFRESH_INTERVAL) {
            self.send_paced(index, PartitionId::NONE, RequestBody::GetClock, now);
        }
        Some(deadline)
    }

    pub fn handle_clock(&mut self, index: LinkIndex, server_time: Timestamp, now: Timestamp) {
        self.links[index as usize].clock.record_reading(server_time, now);
    }

    /// Handles the refusal of a deadline that has not passed here. This machine may have been suspended.
    pub fn renew_clock_reading(&mut self, index: LinkIndex, now: Timestamp) {
        if self.links[index as usize].clock.poll_refresh(now, MIN_REFRESH_INTERVAL) {
            self.send_control(index, PartitionId::NONE, RequestBody::GetClock, now);
        }
    }

    /// Records that bytes arrived. Returns whether that ends a suspicion.
    pub fn handle_input(&mut self, index: LinkIndex, now: Timestamp) -> bool {
        let link = &mut self.links[index as usize];
        // Only the pong tells a slow server from a slow transaction behind a one-way loss.
        if link.is_expecting_input() && link.pong_awaited_since.is_none() {
            let wait = (now - link.silent_since).min(MAX_RESPONSE_TIME);
            link.response_time = wait.max(link.response_time / 2);
        }
        link.silent_since = now;
        link.unanswered_bytes = 0;
        link.ping_sent_at = None;
        if link.outstanding_count > 0 {
            self.next_check_at = self.next_check_at.min(link.get_silence_deadline(&self.settings));
        }
        let link = &self.links[index as usize];
        // Late responses do not show that requests arrive again.
        let needs_pong = link.pong_awaited_since.is_some() && self.find_proxied(index).is_some();
        !needs_pong && std::mem::take(&mut self.links[index as usize].is_suspected)
    }

    pub fn set_partial_frame(&mut self, connection: ConnectionId, has_partial_frame: bool) {
        if let Some(index) = self.find_link(connection) {
            self.links[index as usize].has_partial_frame = has_partial_frame;
        }
    }

    pub fn has_partial_frame(&self, index: LinkIndex) -> bool {
        self.links[index as usize].has_partial_frame
    }

    pub fn handle_pong(&mut self, index: LinkIndex, now: Timestamp) {
        self.pacer.record_pong(index, now);
        let link = &mut self.links[index as usize];
        link.is_suspected = false;
        if let Some(sent_at) = link.pong_awaited_since.take() {
            link.response_time = (now - sent_at).min(MAX_RESPONSE_TIME).max(link.response_time / 2);
        }
    }

    /// Closes the link, which stays suspected until it has connected again.
    pub fn record_failure(&mut self, index: LinkIndex, error: Error, now: Timestamp) {
        self.close_link(index);
        self.has_seen_rejection |= error.code == ErrorCode::Unauthenticated;
        let link = &mut self.links[index as usize];
        let delay =
            compute_exponential_delay(MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY, link.failure_count);
        (link.reconnect_at, link.seed_server) = (now + delay, None);
        link.failure_count = link.failure_count.saturating_add(1);
        link.mark_suspected(now);
        let message = format!("connection to {} failed: {}", link.get_address(), error.message);
        link.uses_reported_address = !link.uses_reported_address && link.reported_address.is_some();
        link.last_error = Some(Error::new(error.code, message));
        let link = &self.links[index as usize];
        if error.code == ErrorCode::Unauthenticated
            && link.server.is_some()
            && (link.proxy.is_some() || !self.has_responsive_link())
        {
            self.last_rejection.clone_from(&link.last_error);
        }
    }

    pub fn close_link(&mut self, index: LinkIndex) {
        let connection = self.get_connection(index);
        let link = &mut self.links[index as usize];
        if std::mem::take(&mut link.state) != State::Closed {
            link.output = Vec::new();
            link.clock = ServerClock::default();
            link.has_partial_frame = false;
            link.unanswered_bytes = 0;
            link.pong_awaited_since = None;
            self.commands.push(Command::Close(connection));
        }
    }

    pub fn get_deadline(&self, now: Timestamp) -> Timestamp {
        let due_times = self.flush_queue.iter().map(|&index| {
            self.pacer.compute_due_time(index, self.links[index as usize].output.len())
        });
        // Output that is due is written in this turn, or else waits for its socket.
        due_times.filter(|&time| time > now).fold(self.next_check_at, Timestamp::min)
    }

    /// Restarts the timeouts of each ping that waits behind an advancing upload. Later bytes do not count,
    /// because the kernel of a frozen server acknowledges them too.
    pub fn sample_uploads(
        &mut self,
        now: Timestamp,
        mut count_unacknowledged_bytes: impl FnMut(ConnectionId) -> usize,
    ) {
        if now < self.next_check_at {
            return;
        }
        for (index, link) in (0..).zip(&mut self.links) {
            let is_due = link.is_suspected || now >= link.get_silence_deadline(&self.settings);
            if link.state != State::Connected || !link.is_expecting_input() || !is_due {
                continue;
            }
            let connection = ConnectionId { link: index, serial: link.serial };
            let later_bytes = link
                .ping_sent_at
                .map_or(0, |_| link.unanswered_bytes.saturating_sub(link.bytes_before_ping));
            let upload_bytes = (count_unacknowledged_bytes(connection) + link.output.len())
                .saturating_sub(later_bytes);
            let previous_bytes = std::mem::replace(&mut link.upload_bytes, upload_bytes);
            if link.ping_sent_at.is_some() && previous_bytes > upload_bytes.max(MIN_UPLOAD_BYTES) {
                (link.ping_sent_at, link.pong_awaited_since) = (Some(now), Some(now));
                link.suspected_since = now;
            }
        }
    }

    /// Pings, suspects or closes silent links, and closes idle ones.
    /// Returns whether a suspected link has outstanding
    /// requests, or `None` if no check was due.
    pub fn check_silence(&mut self, now: Timestamp) -> Option<bool> {
        if now < self.next_check_at {
            return None;
        }
        self.next_check_at = Timestamp::NEVER;
        let mut has_stalled_requests = false;
        self.close_redundant_seeds();
        for index in 0..self.get_link_count() {
            let link = &self.links[index as usize];
            let is_replaced = link.direct.is_some_and(|direct| {
                !self.is_suspected(direct)
                    || self.find_proxied(direct).is_some_and(|used| used != index)
            });
            let is_idle = !link.is_expecting_input() && now >= link.silent_since + IDLE_TIMEOUT;
            if is_idle || (is_replaced && link.outstanding_count == 0) {
                self.close_link(index);
            }
            let link = &self.links[index as usize];
            if link.state == State::Closed {
                continue;
            } else if !link.is_expecting_input() {
                self.next_check_at = self.next_check_at.min(link.silent_since + IDLE_TIMEOUT);
                continue;
            }
            if now >= link.get_silence_deadline(&self.settings) {
                self.handle_silence(index, now);
            }
            let link = &self.links[index as usize];
            has_stalled_requests |= link.is_suspected && link.outstanding_count > 0;
            self.next_check_at = self.next_check_at.min(link.get_silence_deadline(&self.settings));
        }
        if has_stalled_requests {
            self.next_check_at = self.next_check_at.min(now + STALLED_CHECK_INTERVAL);
        }
        Some(has_stalled_requests)
    }

    fn handle_silence(&mut self, index: LinkIndex, now: Timestamp) {
        let link = &mut self.links[index as usize];
        match link.ping_sent_at {
            None => {
                link.ping_sent_at = Some(now);
                link.bytes_before_ping = link.unanswered_bytes;
                if link.state == State::Connected {
                    link.pong_awaited_since.get_or_insert(now);
                    self.send_control(index, PartitionId::NONE, RequestBody::Ping, now);
                }
            }
            Some(_) if !link.is_suspected => link.mark_suspected(now),
            Some(sent_at) => {
                let message = format!("no response for {} ms", (now - sent_at).as_millis());
                self.record_failure(index, Error::new(ErrorCode::Unavailable, message), now);
            }
        }
    }

    /// Returns how long the server has recently taken to answer.
    pub fn get_response_time(&self, index: LinkIndex) -> Duration {
        self.links[index as usize].response_time
    }

    pub fn drain_output(&mut self, now: Timestamp, mut handle_output: impl FnMut(Output)) {
        for command in self.commands.drain(..) {
            handle_output(match command {
                Command::Connect(id) => match &self.links[id.to_index()] {
                    Link { direct: Some(_), server: Some(server), address, .. } => {
                        Output::ConnectProxy(id, address, *server)
                    }
                    link => Output::Connect(id, link.get_address()),
                },
                Command::Close(id) => Output::Close(id),
            });
        }
        self.pacer.record_turn(now);
        self.flush_queue.retain(|&index| {
            let link = &mut self.links[index as usize];
            let byte_count = link.output.len();
            if byte_count > 0 && self.pacer.compute_due_time(index, byte_count) <= now {
                let connection = ConnectionId { link: index, serial: link.serial };
                handle_output(Output::Send(connection, &mut link.output));
                if link.output.is_empty() {
                    self.pacer.record_write(index, byte_count, now);
                }
            }
            link.is_queued = !link.output.is_empty();
            link.is_queued
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_links(count: u32) -> Links {
        let mut links = Links::new(Settings::default());
        for id in 0..count {
            let index = links.add_link(Some(ServerId(id)), format!("db{id}:7400"));
            links.acquire_link(index, Timestamp(0));
        }
        links
    }

    #[test]
    fn link_is_suspected_only_once_its_upload_has_stopped() {
        let (mut links, mut now) = (create_links(1), Timestamp(0));
        links.handle_connected(0, now);
        links.send_request(0, PartitionId(0), &(), now);
        while links.check_silence(now) != Some(true) {
            links.drain_output(now, |output| {
                if let Output::Send(_, bytes) = output {
                    bytes.clear();
                }
            });
            now = now + STALLED_CHECK_INTERVAL;
            links.sample_uploads(now, |_| 7_000_000 - now.0.min(5_000_000) as usize);
        }
        assert!((5_000_000..5_200_000).contains(&now.0), "{now:?}");
    }

    #[test]
    fn links_connect_in_groups() {
        let mut links = create_links(200);
        assert!(!links.is_closed(63) && links.is_closed(64));
        links.handle_connected(0, Timestamp(1000));
        (64..200).for_each(|index| _ = links.acquire_link(index, Timestamp(1000)));
        assert!(!links.is_closed(64) && links.is_closed(65));
    }
}
