//! What requests and commit messages will access, level by level (see [`stampede_base::prefetch`]).
//!
//! | Pass | An execution | A vote | A `Commit` |
//! |---|---|---|---|
//! | On adding it | The partition's headers | The same, and the index of attempts | The same, and the index of intents |
//! | First | Its rows and locks | The task | The intent |
//! | Second | | The task's operations and voters | The intent's rows and locks, or its staged writes |
//! | Last | | The task's rows and locks | The rows of those writes |

use arrayvec::ArrayVec;
use stampede_base::KeyHash;
use stampede_base::prefetch::Lookups;
use stampede_protocol::commit::{CommitBody, CommitMessage, ReadMessage, ReadRequest};
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{OperationKind, iterate_keys};
use stampede_protocol::peer::Relay;
use stampede_protocol::transaction::TransactionRequest;
use stampede_state::{
    AccessKind, AccessRecord, Fingerprint, KeyTable, PartitionState, encode_block_group,
};
use stampede_store::prefetch::prefetch_value;
use stampede_store::{GroupHash, Key, PrefetchPath};

use crate::coordinator::hash_attempt;
use crate::participant::{StagedWrites, hash_entry};
use crate::slots::Slot;
use crate::{Engine, PartitionService};

/// The number of messages whose cache misses overlap.
pub const WINDOW_LENGTH: usize = 32;
/// The size of a typical entry, or of its before-images, apart from the operations of its message.
const ENTRY_BYTES: usize = 64;
pub(crate) const UNDO_BYTES: usize = 256;
/// The size of a typical key of the expiry index.
pub(crate) const EXPIRY_KEY_BYTES: usize = 48;

/// The partition that a message is addressed to.
#[derive(Clone, Copy)]
pub struct PrefetchTarget<'a> {
    /// Its id.
    pub partition: PartitionId,
    /// Its replicated state.
    pub state: &'a PartitionState,
}

/// Operations that a partition is about to run.
struct Share<'a> {
    partition: PartitionId,
    state: &'a PartitionState,
    operations: &'a [u8],
    logged: Logged<'a>,
}

/// What an execution logs besides its writes.
enum Logged<'a> {
    Nothing,
    Outcome(&'a TransactionId),
    Intent,
}

/// A message that continues an attempt or an intent.
struct Continuation<'a> {
    partition: PartitionId,
    state: &'a PartitionState,
    hash: KeyHash,
    /// Known after the first pass.
    slot: Option<Slot>,
}

/// Makes the passes over one window of messages.
pub struct Prefetcher<'a> {
    engine: &'a Engine,
    find_service: &'a dyn Fn(PartitionId) -> Option<&'a PartitionService>,
    partition_count: u16,
    new_task_count: usize,
    new_intent_count: usize,
    shares: ArrayVec<Share<'a>, WINDOW_LENGTH>,
    votes: ArrayVec<Continuation<'a>, WINDOW_LENGTH>,
    commits: ArrayVec<Continuation<'a>, WINDOW_LENGTH>,
    staged_commits: ArrayVec<(&'a PartitionState, &'a StagedWrites), WINDOW_LENGTH>,
    acknowledgements: ArrayVec<KeyHash, WINDOW_LENGTH>,
    lookups: Lookups<'a>,
    /// The idempotency keys, each with its next step of [`KeyTable::prefetch_insert`].
    keys: ArrayVec<(&'a PartitionService, &'a KeyTable, Fingerprint, u8), WINDOW_LENGTH>,
}

impl<'a> Prefetcher<'a> {
    /// Starts a window.
    #[inline(always)]
    pub fn new(
        engine: &'a Engine,
        find_service: &'a dyn Fn(PartitionId) -> Option<&'a PartitionService>,
        partition_count: u16,
    ) -> Self {
        Self {
            engine,
            find_service,
            partition_count,
            new_task_count: 0,
            new_intent_count: 0,
            shares: ArrayVec::new(),
            votes: ArrayVec::new(),
            commits: ArrayVec::new(),
            staged_commits: ArrayVec::new(),
            acknowledgements: ArrayVec::new(),
            lookups: Lookups::new(),
            keys: ArrayVec::new(),
        }
    }

    /// Adds `request` to the window. Returns how many bytes it will log, or `None` if it will neither
    /// log nor hold anything.
    #[inline(always)]
    pub fn add_request(
        &mut self,
        target: PrefetchTarget<'a>,
        request: &'a TransactionRequest,
    ) -> Option<usize> {
        let PrefetchTarget { partition, state } = target;
        let execute = match request {
            TransactionRequest::Execute(execute) => execute,
            TransactionRequest::Prepare(prepare) => {
                let hash = hash_entry(partition, prepare.home, prepare.attempt);
                return Some(self.add_prepare(target, hash, prepare.operations));
            }
            TransactionRequest::Feed(_) => {
                state.prefetch_stores();
                return Some(2 * ENTRY_BYTES);
            }
            _ => return None,
        };
        let operations = execute.operations;
        if execute.attempt.is_some() || !self.is_probably_local(partition, operations) {
            self.engine.coordinator.attempts.prefetch_insert(
                partition,
                execute,
                self.new_task_count,
            );
            self.new_task_count += 1;
            return None;
        }
        let Some(id) = &execute.id else {
            state.prefetch_rows();
            self.shares.push(Share { partition, state, operations, logged: Logged::Nothing });
            return Some(0);
        };
        state.prefetch_stores();
        self.shares.push(Share { partition, state, operations, logged: Logged::Outcome(id) });
        Some(operations.len() + ENTRY_BYTES)
    }

    /// Like [`Self::add_request`], for a commit message.
    #[inline(always)]
    pub fn add_message(
        &mut self,
        target: PrefetchTarget<'a>,
        relay: Relay,
        message: &'a CommitMessage,
    ) -> Option<usize> {
        let PrefetchTarget { partition, state } = target;
        let Engine { coordinator, participant, .. } = self.engine;
        match &message.body {
            CommitBody::Prepare(prepare) => {
                let hash = hash_entry(partition, relay.partition, message.attempt);
                return Some(self.add_prepare(target, hash, prepare.operations));
            }
            CommitBody::Prepared { .. } => {
                let hash = hash_attempt(partition, message.attempt);
                coordinator.attempts.index.prefetch_bucket(hash);
                self.votes.push(Continuation { partition, state, hash, slot: None });
            }
            CommitBody::Commit(_) => {
                let hash = hash_entry(partition, relay.partition, message.attempt);
                participant.entries.index.prefetch_bucket(hash);
                state.prefetch_stores();
                self.commits.push(Continuation { partition, state, hash, slot: None });
            }
            CommitBody::Acknowledge => {
                let hash = hash_attempt(partition, message.attempt);
                coordinator.attempts.index.prefetch_bucket(hash);
                self.acknowledgements.push(hash);
                return None;
            }
            CommitBody::Read(ReadMessage::Request(ReadRequest { operations, .. })) => {
                state.prefetch_rows();
                self.shares.push(Share { partition, state, operations, logged: Logged::Nothing });
                return Some(0);
            }
            CommitBody::Read(_) => {
                coordinator.prefetch_read(message.attempt);
                return None;
            }
            _ => {}
        }
        Some(ENTRY_BYTES)
    }

    /// Reads what adding the messages has asked for.
    #[inline(never)]
    pub fn run_first_pass(&mut self) {
        let Engine { coordinator, participant, .. } = self.engine;
        let (attempts, entries) = (&coordinator.attempts, &participant.entries);
        for vote in &mut self.votes {
            vote.slot = attempts.prefetch_task(vote.hash);
        }
        for commit in &mut self.commits {
            commit.slot = entries.prefetch_entry(commit.hash);
            commit.state.get_intents().prefetch_items();
            commit.state.prefetch_undo(UNDO_BYTES);
        }
        self.acknowledgements.iter().for_each(|&hash| attempts.prefetch_decision(hash));
        self.prefetch_shares();
        self.advance_lookups();
    }

    /// Reads what the first pass has asked for.
    #[inline(never)]
    pub fn run_second_pass(&mut self) {
        let Engine { coordinator, participant, locks, .. } = self.engine;
        for (index, &Continuation { partition, state, slot, .. }) in self.votes.iter().enumerate() {
            if let Some(slot) = slot
                && self.votes[..index].last().is_none_or(|previous| previous.slot != Some(slot))
            {
                coordinator.attempts.prefetch_voters(slot);
            }
            let count_votes =
                || self.votes[..=index].iter().filter(|vote| vote.slot == slot).count();
            if let Some((operations, id)) =
                slot.and_then(|slot| coordinator.attempts.find_deciding_task(slot, count_votes))
            {
                prefetch_value(operations);
                state.prefetch_stores();
                let logged = id.map_or(Logged::Nothing, Logged::Outcome);
                self.shares.push(Share { partition, state, operations, logged });
            }
        }
        for &Continuation { state, slot, .. } in &self.commits {
            let Some(intent) = slot.and_then(|slot| participant.entries.get_intent(slot)) else {
                continue;
            };
            if let Some(writes) = &intent.staged_writes {
                writes.prefetch_records();
                self.staged_commits.push((state, writes));
            } else {
                for &(hash, is_ordered) in &intent.written_groups {
                    let path = if is_ordered { PrefetchPath::End } else { PrefetchPath::Root };
                    prefetch_row(self.engine, &mut self.lookups, state, hash, path);
                }
            }
            state.get_intents().prefetch_payload(intent.index);
            locks.prefetch_held(&intent.held);
        }
        self.advance_lookups();
    }

    /// Reads what the second pass has asked for, and completes all lookups.
    #[inline(never)]
    pub fn run_last_pass(&mut self) {
        self.prefetch_shares();
        for &(state, writes) in &self.staged_commits {
            for (_, AccessRecord { kind, key, .. }) in writes.iterate_records() {
                let hash = state.get_store(Space::Rows).hash_group(key.group);
                let path = PrefetchPath::new(key.sort_key, kind == AccessKind::Put);
                prefetch_row(self.engine, &mut self.lookups, state, hash, path);
            }
        }
        while self.advance_lookups() {}
    }

    /// Takes the next step of each lookup. Returns whether any has a step left.
    #[inline]
    fn advance_lookups(&mut self) -> bool {
        self.keys.retain(|(service, table, fingerprint, step)| {
            service.prefetch_key_floor(*step);
            table.prefetch_insert(*fingerprint, *step);
            *step += 1;
            *step < KeyTable::PREFETCH_STEP_COUNT
        });
        self.lookups.advance_lookups() || !self.keys.is_empty()
    }

    /// Returns how many bytes the participant will log.
    #[inline(always)]
    fn add_prepare(
        &mut self,
        PrefetchTarget { partition, state }: PrefetchTarget<'a>,
        hash: KeyHash,
        operations: &'a [u8],
    ) -> usize {
        state.prefetch_stores();
        self.engine.participant.entries.prefetch_insert(hash, self.new_intent_count);
        self.new_intent_count += 1;
        self.shares.push(Share { partition, state, operations, logged: Logged::Intent });
        operations.len() + ENTRY_BYTES
    }

    fn prefetch_shares(&mut self) {
        for &Share { partition, state, operations, ref logged } in &self.shares {
            let mut previous_hash = None;
            for operation in iterate_keys(operations) {
                let key = Key { group: operation.group, sort_key: operation.sort_key };
                let hash = state.get_store(Space::Rows).hash_group(key.group);
                let is_insert =
                    matches!(operation.kind, OperationKind::Put | OperationKind::Insert);
                let mut path = PrefetchPath::new(key.sort_key, is_insert);
                if previous_hash.replace(hash) == Some(hash) {
                    continue;
                }
                if let Some(fingerprint) = Fingerprint::from_key(key)
                    && let Some(service) = (self.find_service)(partition)
                {
                    _ = self.keys.try_push((service, state.get_keys(), fingerprint, 0));
                    path = PrefetchPath::Root;
                }
                if !prefetch_row(self.engine, &mut self.lookups, state, hash, path) {
                    break;
                }
            }
            match *logged {
                Logged::Nothing => {}
                Logged::Intent => state.get_intents().prefetch_end(operations.len()),
                // The entry with an outcome also removes the completed decisions.
                Logged::Outcome(&id) => {
                    self.lookups.add(state.get_store(Space::Outcomes), &encode_block_group(id));
                    state.get_decisions().prefetch_items();
                    state.prefetch_expiry_end(EXPIRY_KEY_BYTES);
                    state.prefetch_undo(UNDO_BYTES);
                }
            }
        }
        self.shares.clear();
    }

    /// A home with participants touches none of its rows before the votes.
    #[inline(always)]
    fn is_probably_local(&self, home: PartitionId, operations: &[u8]) -> bool {
        let mut keys = iterate_keys(operations).map(|operation| operation.key);
        let (Some(first), Some(second)) = (keys.next(), keys.next()) else { return true };
        [second, first].iter().all(|key| PartitionId::from_key(key, self.partition_count) == home)
    }
}

/// Starts to load the row of `state` whose group has `hash`, its locks and its history. Returns false if `lookups`
/// is full.
#[inline(always)]
pub(crate) fn prefetch_row<'a>(
    engine: &Engine,
    lookups: &mut Lookups<'a>,
    state: &'a PartitionState,
    hash: GroupHash,
    path: PrefetchPath<'a>,
) -> bool {
    engine.locks.prefetch_group(hash);
    engine.history.prefetch_bucket(hash);
    lookups.add_hash(state.get_store(Space::Rows), hash, path)
}
