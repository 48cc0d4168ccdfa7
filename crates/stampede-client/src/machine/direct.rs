//! Direct attempts (R16): the client sends the `Prepare`s together with the `Execute`, which saves a hop.
//!
//! The home alone decides and answers. It sends the `Prepare`s itself whenever those of the client do not
//! serve, so nothing here affects an outcome.

use std::time::Duration;

use stampede_protocol::client::RequestBody;
use stampede_protocol::commit::{AttemptId, HomeToken};
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::{iterate_keys, iterate_operations};
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{DeclineReason, DirectPrepare, Execute, TransactionRequest};

use super::links::LinkIndex;
use super::router::Router;

/// How long the client makes no direct attempts after a server has declined them.
const PAUSE_DURATION: Duration = Duration::from_secs(1);
/// The least time between two requests for the tokens of one server.
const TOKEN_REQUEST_INTERVAL: Duration = Duration::from_millis(250);

/// What the client knows of one home.
#[derive(Clone, Copy, Default)]
struct Home {
    token: Option<HomeToken>,
    /// Where `token` came from.
    link: LinkIndex,
    paused_until: Timestamp,
}

/// The position of a participant's operation in a transaction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    partition: PartitionId,
    start: u16,
    end: u16,
    /// The link to the participant's primary.
    link: LinkIndex,
}

pub(super) struct DirectAttempts {
    issuer: u64,
    sequence: u32,
    /// Indexed by partition, and grown on demand.
    homes: Vec<Home>,
    /// Indexed by link: when its server may be asked for tokens again.
    next_request_times: Vec<Timestamp>,
    paused_until: Timestamp,
    /// Until then, the last report of an overload counts.
    overloaded_until: Timestamp,
    spans: Vec<Span>,
    /// Holds the operations of one participant.
    buffer: Vec<u8>,
}

impl DirectAttempts {
    /// `issuer` is a random number.
    pub fn new(issuer: u64, is_enabled: bool) -> Self {
        Self {
            issuer,
            sequence: 0,
            homes: Vec::new(),
            next_request_times: Vec::new(),
            paused_until: if is_enabled { Timestamp::default() } else { Timestamp::NEVER },
            overloaded_until: Timestamp::default(),
            spans: Vec::new(),
            buffer: Vec::new(),
        }
    }

    /// Sends the `Prepare`s of `execute`, which is about to go to `home` over `link`. Returns their
    /// attempt, or `None` if it has sent nothing.
    #[inline]
    pub fn send_prepares(
        &mut self,
        router: &mut Router,
        home: PartitionId,
        link: LinkIndex,
        execute: &Execute,
        now: Timestamp,
    ) -> Option<AttemptId> {
        let Execute { id, priority, operations, .. } = *execute;
        if now < self.paused_until
            || !router.links.favors_direct_attempts()
            || execute.reservation.is_some()
            || operations.len() > DirectPrepare::MAX_OPERATION_BYTES
            || iterate_keys(operations).nth(1).is_none()
        {
            return None;
        }
        let token = self.require_token(router, home, link, now)?;
        self.locate_participants(router, home, operations, now)?;
        let attempt = self.issue_attempt(token);
        for spans in self.spans.chunk_by(|left, right| left.partition == right.partition) {
            self.buffer.clear();
            for span in spans {
                self.buffer.extend_from_slice(&operations[span.start.into()..span.end.into()]);
            }
            let prepare = DirectPrepare { home, attempt, id, priority, operations: &self.buffer };
            let body = RequestBody::Transaction(TransactionRequest::Prepare(prepare));
            router.links.send_paced(spans[0].link, spans[0].partition, body, now);
        }
        Some(attempt)
    }

    /// Asks the server on the new connection `link` for its tokens, so that a short-lived client has
    /// them one round trip later.
    pub fn handle_connected(&mut self, router: &mut Router, link: LinkIndex, now: Timestamp) {
        if self.paused_until != Timestamp::NEVER
            && router.links.is_responsive(link)
            && router.links.get_server(link).is_some()
        {
            self.request_tokens(router, link, now);
        }
    }

    pub fn handle_tokens(&mut self, link: LinkIndex, tokens: &[(PartitionId, HomeToken)]) {
        for &(partition, token) in tokens {
            let home = get_or_grow(&mut self.homes, partition.0.into());
            (home.token, home.link) = (Some(token), link);
        }
    }

    pub fn handle_decline(
        &mut self,
        partition: PartitionId,
        reason: DeclineReason,
        now: Timestamp,
    ) {
        if matches!(reason, DeclineReason::Overload) {
            self.overloaded_until = now + PAUSE_DURATION;
        }
        match (reason, self.homes.get_mut(usize::from(partition.0))) {
            (DeclineReason::StaleToken, Some(home)) => home.token = None,
            (DeclineReason::Contention, Some(home)) => home.paused_until = now + PAUSE_DURATION,
            _ => self.paused_until = self.paused_until.max(now + PAUSE_DURATION),
        }
    }

    /// Returns whether a server has recently reported a backlog or refused a request as overloaded.
    pub fn has_seen_overload(&self, now: Timestamp) -> bool {
        now < self.overloaded_until
    }

    /// Returns the token of `home` unless that is paused, or requests it if it is unknown.
    #[inline]
    fn require_token(
        &mut self,
        router: &mut Router,
        home: PartitionId,
        link: LinkIndex,
        now: Timestamp,
    ) -> Option<HomeToken> {
        let home = *get_or_grow(&mut self.homes, home.0.into());
        let token = home.token.filter(|_| home.link == link);
        if token.is_none() {
            self.request_tokens(router, link, now);
        }
        token.filter(|_| now >= home.paused_until)
    }

    #[cold]
    fn request_tokens(&mut self, router: &mut Router, link: LinkIndex, now: Timestamp) {
        let next_time = get_or_grow(&mut self.next_request_times, link as usize);
        if *next_time <= now {
            *next_time = now + TOKEN_REQUEST_INTERVAL;
            router.links.send_control(link, PartitionId::NONE, RequestBody::GetTokens, now);
        }
    }

    /// Fills `spans`, sorted by partition. Fails without participants, or if one cannot be reached now.
    #[inline]
    fn locate_participants(
        &mut self,
        router: &mut Router,
        home: PartitionId,
        operations: &[u8],
        now: Timestamp,
    ) -> Option<()> {
        let partition_count = router.require_partition_count(now)?;
        self.spans.clear();
        let mut start = 0;
        for operation in iterate_operations(operations) {
            let partition = PartitionId::from_key(operation.key, partition_count);
            let end = start + operation.bytes.len() as u16;
            if partition != home {
                let link = router.find_primary(partition, now)?;
                self.spans.push(Span { partition, start, end, link });
            }
            start = end;
        }
        self.spans.sort_unstable();
        (!self.spans.is_empty()).then_some(())
    }

    #[inline]
    fn issue_attempt(&mut self, token: HomeToken) -> AttemptId {
        self.sequence = self.sequence.wrapping_add(1);
        self.issuer = self.issuer.wrapping_add(u64::from(self.sequence == 0));
        AttemptId::from_token(self.issuer, token, self.sequence)
    }
}

#[inline]
fn get_or_grow<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if index >= items.len() {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}
