//! The follower's side of replication: accepting entries, and when to apply them.
//!
//! Nobody waits for a follower's state, so it lets entries accumulate. The lookups of one batch share
//! the partition's hash tables.

use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::replication::{Append, Rejection, ReplicationMessage};
use stampede_protocol::time::Timestamp;

use crate::log::EntryRun;
use crate::{Context, LocalCopy};

/// The entries that one replica applies in one turn while it catches up.
pub const APPLY_BYTES_PER_TURN: usize = 256 << 10;
/// A smaller batch is applied by the first turn after this time. Even an idle primary causes one
/// with each keepalive.
const MAX_APPLY_DELAY: Duration = Duration::from_millis(400);

/// The state that a replica has only while it is a follower.
#[derive(Default)]
pub struct Follower {
    /// The primary of the current epoch, if one is known.
    pub primary: Option<Member>,
    /// Whether that primary has answered the last query that this server may stop.
    pub is_stop_safe: bool,
    /// The low half of the last round that the follower has accepted from that primary. An overflow
    /// delays a removal at most, until the replica asks again.
    pub round: u32,
    /// When to apply a batch of entries that is not full.
    apply_deadline: Timestamp,
}

impl Context<'_> {
    /// Returns whether the write-ahead log can take `entries` from a follower in this turn.
    #[inline]
    pub(crate) fn can_log_entries(&self, entries: &[u8]) -> bool {
        let pressure = &self.turn.pressure.log;
        let batch_bytes = self.shared.disk.batch.records.len() + entries.len();
        !pressure.is_congested && batch_bytes <= pressure.follower_credit_bytes as usize
    }
}

impl Follower {
    pub fn new(primary: Member) -> Self {
        Self { primary: Some(primary), ..Self::default() }
    }

    /// Adds and writes the entries that the primary on `server` has sent. Returns false if they
    /// do not continue the log, or if the write-ahead log is congested.
    #[inline]
    pub fn accept_append(
        &mut self,
        server: ServerId,
        append: &Append<'_>,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) -> bool {
        // An append from before the commit index is stale, or comes from a primary whose log diverges
        // there, after a restore or a loss of data. The primary can tell which from the rejection.
        let previous_index = append.previous.index;
        let is_acceptable = copy.log.has_copy()
            && previous_index >= copy.log.get_commit_index()
            && copy.log.has_position(append.previous)
            && (append.entries.is_empty() || context.can_log_entries(append.entries));
        if !is_acceptable {
            return false;
        }
        self.round = append.round as u32;
        let index = copy.log.accept_entries(previous_index, append.entry_epoch, append.entries);
        if copy.advance_commit_index(append.commit_index.min(index), context) {
            copy.publish_route(server, context);
            self.request_apply();
        }
        copy.log.set_trim_index(append.trim_index);
        if index > previous_index {
            let run = EntryRun {
                epoch: append.entry_epoch,
                first_index: previous_index + 1,
                last_index: index,
                bytes: append.entries,
            };
            copy.records.write_run(&copy.log, append.previous, run, &mut context.shared.disk);
        }
        true
    }

    #[inline]
    pub fn is_apply_due(&self, copy: &LocalCopy, turn: &Turn) -> bool {
        let applied_index = copy.log.get_applied_index();
        applied_index < copy.log.get_commit_index()
            && (turn.now >= self.apply_deadline
                || copy.sender.has_streams()
                || copy.log.has_bytes_after(applied_index, turn.settings.apply_batch_bytes))
    }

    /// Applies committed entries if a batch is due. Returns whether more remain for the next turn.
    #[inline]
    pub fn apply_if_due(&mut self, copy: &mut LocalCopy, turn: &Turn) -> bool {
        if !self.is_apply_due(copy, turn) {
            return false;
        }
        self.apply_deadline = turn.now + MAX_APPLY_DELAY;
        let has_more = copy.apply_committed(APPLY_BYTES_PER_TURN);
        if has_more {
            self.request_apply();
        }
        has_more
    }

    /// Makes the end of the turn apply all that is committed.
    pub fn request_apply(&mut self) {
        self.apply_deadline = Timestamp::default();
    }
}

/// Tells the primary on `server`, in answer to its `round`, where the log of `copy` stands.
#[cold]
pub fn send_rejection(server: ServerId, round: u64, copy: &LocalCopy, context: &mut Context<'_>) {
    let log = &copy.log;
    let rejection = Rejection {
        epoch: copy.get_epoch(),
        round,
        log: log.has_copy().then(|| (log.get_last_position(), log.get_commit_position())),
        image: copy.receiver.get_progress(),
        is_no_state: copy.hard_state.is_no_state,
        copy_source: copy.receiver.copy_source,
    };
    context.send_message(server, copy.get_partition(), ReplicationMessage::Reject(rejection));
}
