//! What requests and commit messages will access, level by level (see [`stampede_base::prefetch`]).
//!
//! Pass 0 asks for what lies at a known address. Pass 1 reads that, and asks for the rows that the
//! message names. Pass 2 asks for the rows of the task that a vote continues.

use stampede_base::prefetch::{Depth, Lookups};
use stampede_protocol::commit::{CommitBody, CommitMessage};
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::iterate_keys;
use stampede_protocol::peer::Relay;
use stampede_protocol::transaction::TransactionRequest;
use stampede_state::{PartitionState, encode_block_group};
use stampede_store::prefetch::prefetch_value;

use crate::Engine;
use crate::messenger::Address;

/// The size of a typical entry, or of its before-images, apart from the operations of its message.
const ENTRY_BYTES: usize = 64;
const UNDO_BYTES: usize = 256;

/// The partition that a message is addressed to.
#[derive(Clone, Copy)]
pub struct PrefetchTarget<'a> {
    /// Its id.
    pub partition: PartitionId,
    /// Its replicated state.
    pub state: &'a PartitionState,
}

/// Makes the passes over one window of messages.
pub struct Prefetcher<'a> {
    engine: &'a Engine,
    partition_count: u16,
    lookups: Lookups<'a>,
}

impl<'a> Prefetcher<'a> {
    /// The number of passes.
    pub const PASS_COUNT: Depth = 3;

    /// Starts a window.
    #[inline(always)]
    pub fn new(engine: &'a Engine, partition_count: u16) -> Self {
        Self { engine, partition_count, lookups: Lookups::new() }
    }

    /// Makes the pass `depth` for `request`. Returns how many bytes it will log, or `None` if it will
    /// neither log nor hold anything.
    #[inline(always)]
    pub fn prefetch_request(
        &mut self,
        depth: Depth,
        target: PrefetchTarget<'a>,
        request: &TransactionRequest,
    ) -> Option<usize> {
        let state = target.state;
        let execute = match request {
            TransactionRequest::Execute(execute) => execute,
            TransactionRequest::Prepare(prepare) => {
                return Some(self.prefetch_prepare(depth, state, prepare.operations));
            }
            _ => return None,
        };
        match depth {
            0 => {
                self.is_probably_local(target.partition, execute.operations).then_some(())?;
                if execute.id.is_some() { state.prefetch_stores() } else { state.prefetch_rows() }
            }
            1 => {
                prefetch_rows(state, execute.operations, &mut self.lookups);
                prefetch_outcome(state, execute.id, &mut self.lookups);
            }
            _ => {}
        }
        Some(execute.id.map_or(0, |_| execute.operations.len() + ENTRY_BYTES))
    }

    /// Like [`Self::prefetch_request`], for a commit message.
    #[inline(always)]
    pub fn prefetch_message(
        &mut self,
        depth: Depth,
        target: PrefetchTarget<'a>,
        relay: Relay,
        message: &CommitMessage,
    ) -> Option<usize> {
        let PrefetchTarget { partition, state } = target;
        let Engine { coordinator, participant, locks, .. } = self.engine;
        let sender = Address::from_sender(relay, message);
        match (&message.body, depth) {
            (CommitBody::Acknowledge, _) => {
                coordinator.prefetch_acknowledgement(partition, sender.attempt);
                return None;
            }
            (CommitBody::Prepared { .. }, 0) => {
                coordinator.prefetch_task(partition, sender.attempt);
                state.prefetch_stores();
            }
            (CommitBody::Prepare(prepare), _) => {
                return Some(self.prefetch_prepare(depth, state, prepare.operations));
            }
            (CommitBody::Commit(_), 0) => {
                participant.prefetch_intent(partition, sender);
                state.prefetch_stores();
            }
            (CommitBody::Prepared { .. }, _) => {
                let (operations, id) = coordinator.find_deciding_task(partition, sender)?;
                if depth == 1 {
                    prefetch_value(operations);
                    prefetch_outcome(state, id, &mut self.lookups);
                    state.get_decisions().prefetch_end(ENTRY_BYTES / 2);
                } else {
                    prefetch_rows(state, operations, &mut self.lookups);
                }
            }
            (CommitBody::Commit(_), 1) => {
                participant.prefetch_commit(partition, sender, state, locks, &mut self.lookups);
                state.get_intents().prefetch_items();
                state.prefetch_undo(UNDO_BYTES);
            }
            (&CommitBody::Commit(intent_index), _) => {
                state.get_intents().prefetch_payload(intent_index)
            }
            _ => {}
        }
        Some(ENTRY_BYTES)
    }

    /// Ends a pass. After the last one it completes all lookups.
    #[inline(always)]
    pub fn finish_pass(&mut self, depth: Depth) {
        while self.lookups.advance_lookups() && depth + 1 == Self::PASS_COUNT {}
    }

    /// Makes the pass `depth` for a participant's `operations`. Returns how many bytes they will log.
    #[inline(always)]
    fn prefetch_prepare(
        &mut self,
        depth: Depth,
        state: &'a PartitionState,
        operations: &[u8],
    ) -> usize {
        match depth {
            0 => {
                state.prefetch_rows();
                prefetch_value(state.get_intents());
            }
            1 => {
                prefetch_rows(state, operations, &mut self.lookups);
                state.get_intents().prefetch_end(operations.len());
                return operations.len() + ENTRY_BYTES;
            }
            _ => {}
        }
        ENTRY_BYTES
    }

    /// A home with participants touches none of its rows before the votes.
    #[inline(always)]
    fn is_probably_local(&self, home: PartitionId, operations: &[u8]) -> bool {
        let mut keys = iterate_keys(operations).map(|operation| operation.key);
        let (Some(first), Some(second)) = (keys.next(), keys.next()) else { return true };
        [second, first].iter().all(|key| PartitionId::from_key(key, self.partition_count) == home)
    }
}

#[inline(always)]
fn prefetch_rows<'a>(state: &'a PartitionState, operations: &[u8], lookups: &mut Lookups<'a>) {
    for operation in iterate_keys(operations) {
        if !lookups.add_key(state.get_store(Space::Rows), operation.group, operation.sort_key) {
            break;
        }
    }
}

/// The entry with an outcome also removes the completed decisions.
#[inline(always)]
fn prefetch_outcome<'a>(
    state: &'a PartitionState,
    id: Option<TransactionId>,
    lookups: &mut Lookups<'a>,
) {
    if let Some(id) = id {
        lookups.add(state.get_store(Space::Outcomes), &encode_block_group(id));
        state.get_decisions().prefetch_items();
        state.prefetch_undo(UNDO_BYTES);
    }
}
