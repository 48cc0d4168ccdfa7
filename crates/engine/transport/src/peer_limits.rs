//! Which peers are at their memory or disk limit.

use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::id::ServerId;
use stampede_protocol::peer::GrowthLimit;
use stampede_protocol::time::Timestamp;

/// How often a server at a limit repeats its notice.
pub const LIMIT_NOTICE_INTERVAL: Duration = Duration::from_millis(100);
/// How long a notice stays in force. It outlasts the loss of two others.
const NOTICE_LIFETIME: Duration = Duration::from_millis(350);

struct Notice {
    server: ServerId,
    limit: GrowthLimit,
    expires_at: Timestamp,
}

/// The last unexpired notice of each peer.
#[derive(Default)]
pub struct PeerLimits {
    notices: Vec<Notice>,
}

impl PeerLimits {
    /// Returns this server or one that satisfies `is_member` if it is at a limit, and that limit. It prefers
    /// the strictest.
    #[inline(always)]
    pub fn find_reached_limit(
        &self,
        is_member: impl Fn(ServerId) -> bool,
        turn: &Turn,
    ) -> Option<(ServerId, GrowthLimit)> {
        let own_limit = turn.get_strictest_limit().map(|limit| (turn.member.server, limit));
        if self.notices.is_empty() {
            return own_limit;
        }
        std::hint::cold_path();
        let notices = self.notices.iter().filter(|notice| is_member(notice.server));
        (own_limit.into_iter().chain(notices.map(|notice| (notice.server, notice.limit))))
            .min_by_key(|&(_, limit)| limit != GrowthLimit::MemoryAllowance)
    }

    /// Records that `server` is at `limit`, or no longer at any.
    pub fn record_notice(&mut self, server: ServerId, limit: Option<GrowthLimit>, now: Timestamp) {
        let expires_at = now + NOTICE_LIFETIME;
        self.notices.retain(|notice| notice.server != server);
        self.notices.extend(limit.map(|limit| Notice { server, limit, expires_at }));
    }

    /// Removes the notices that have expired at `now`.
    #[inline]
    pub fn expire_notices(&mut self, now: Timestamp) {
        self.notices.retain(|notice| now < notice.expires_at);
    }
}
