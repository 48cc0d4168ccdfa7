//! Lets the followers of a partition send its responses (R17).
//!
//! A busy client regularly asks a server whether it forwards outputs. While one does, the client
//! registers one key on each connection that it uses, and flags its requests. A flagged response can be
//! lost although the request's own connection works, so the request is resent after a timeout.

use std::time::Duration;

use stampede_protocol::client::RequestBody;
use stampede_protocol::forwarding::ResponseKey;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::links::{ConnectionId, LinkIndex, Links};

/// The time after which an unanswered flagged request is resent without the flag.
pub(super) const FORWARDING_TIMEOUT: Duration = Duration::from_millis(250);
/// The least time and the fewest requests between two queries.
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
const REQUESTS_PER_QUERY: u32 = 16;
/// How long requests are flagged after a server has said that it forwards.
const OFFER_DURATION: Duration = Duration::from_secs(2);
/// How long no request is flagged after a timeout. It bounds the resends under overload.
const SUSPENSION_DURATION: Duration = Duration::from_secs(2);

/// Decides which requests any server may answer.
pub(super) struct ResponseForwarding {
    key: u64,
    /// For each link, the connection on which `key` was registered.
    registered: Vec<Option<ConnectionId>>,
    request_count: u32,
    next_query_at: Timestamp,
    enabled_until: Timestamp,
    suspended_until: Timestamp,
}

impl ResponseForwarding {
    /// `key` is random.
    pub fn new(key: u64) -> Self {
        let [next_query_at, enabled_until, suspended_until] = Default::default();
        let registered = Vec::new();
        Self { key, registered, request_count: 0, next_query_at, enabled_until, suspended_until }
    }

    /// Sends what must precede the next request on `link`. Returns whether to flag that request.
    #[inline]
    pub fn prepare_request(&mut self, link: LinkIndex, links: &mut Links, now: Timestamp) -> bool {
        self.request_count = self.request_count.saturating_add(1);
        if now >= self.next_query_at && self.request_count >= REQUESTS_PER_QUERY {
            (self.request_count, self.next_query_at) = (0, now + QUERY_INTERVAL);
            links.send_control(link, PartitionId::NONE, RequestBody::QueryForwarding, now);
        }
        let is_enabled = now < self.enabled_until;
        if is_enabled {
            self.register_key(link, links, now);
        }
        is_enabled
    }

    /// Handles a server's answer that it forwards outputs.
    pub fn handle_offer(&mut self, now: Timestamp) {
        if now >= self.suspended_until {
            self.enabled_until = now + OFFER_DURATION;
        }
    }

    /// Stops flagging for a while. It also changes the key, because a server that the client no longer
    /// hears would keep sending responses for the old one.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        (self.enabled_until, self.suspended_until) = (now, now + SUSPENSION_DURATION);
        self.key = self.key.wrapping_add(1);
        self.registered.clear();
    }

    fn register_key(&mut self, link: LinkIndex, links: &mut Links, now: Timestamp) {
        let connection = links.get_connection(link);
        self.registered.resize(links.get_link_count() as usize, None);
        if self.registered[connection.to_index()].replace(connection) != Some(connection) {
            let body = RequestBody::RegisterKey(ResponseKey(self.key.to_le_bytes()));
            links.send_control(link, PartitionId::NONE, body, now);
        }
    }
}
