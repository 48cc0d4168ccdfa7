//! Prototype of commit by votes, for writes without results. `STAMPEDE_COMMIT_BY_VOTES` enables it.
//!
//! It survives no failure and no move of a primary, so pause the balancer.

use std::sync::LazyLock;

use stampede_protocol::client::RequestBody;
use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::transaction::{ClientVote, DirectPrepare, TransactionRequest};

use super::{Answer, Executor};
use crate::machine::links::LinkIndex;
use crate::machine::requests::{Kind, Slot};

static IS_ENABLED: LazyLock<bool> =
    LazyLock::new(|| std::env::var("STAMPEDE_COMMIT_BY_VOTES").is_ok());

#[derive(Clone, Copy, Default)]
pub(in crate::machine) struct Voter {
    partition: PartitionId,
    link: LinkIndex,
    /// Bit `n` selects operation `n`.
    operation_mask: u64,
    intent_index: LogIndex,
    wounded_index: LogIndex,
    revoked_index: LogIndex,
    is_queued: bool,
}

impl<C> Executor<C> {
    /// Returns whether it has sent the request as `Prepare`s to all of its partitions.
    pub(super) fn start_voting(&mut self, slot: Slot, link: LinkIndex, request_id: u64) -> bool {
        let request = &mut self.requests[slot];
        let is_suitable = *IS_ENABLED
            && request.kind == Kind::Write
            && request.attempt_count == 1
            && request.body.len() < 640;
        let (true, Some(id)) = (is_suitable, request.id) else { return false };
        let Some(partition_count) = self.router.require_partition_count(self.now) else {
            return false;
        };
        let mut voters = Vec::<Voter>::new();
        for (index, operation) in iterate_operations(&request.body).enumerate() {
            let partition = PartitionId::from_key(operation.key, partition_count);
            if operation.kind.has_result()
                || index == 64
                || operation.bytes.len() == request.body.len()
            {
                return false;
            }
            match voters.iter_mut().find(|voter| voter.partition == partition) {
                Some(voter) => voter.operation_mask |= 1 << index,
                None => {
                    let Some(link) = self.router.find_primary(partition, self.now) else {
                        return false;
                    };
                    voters.push(Voter {
                        partition,
                        link,
                        operation_mask: 1 << index,
                        ..Voter::default()
                    });
                }
            }
        }
        if voters.len() < 2 {
            return false;
        }
        request.direct_attempt = Some(AttemptId { issuer: id.client.0, number: request_id });
        request.voters = voters;
        (0..request.voters.len()).for_each(|index| self.send_share(slot, index));
        self.router.links.count_request(link);
        true
    }

    pub(super) fn handle_vote(
        &mut self,
        slot: Slot,
        link: LinkIndex,
        partition: PartitionId,
        vote: ClientVote,
    ) {
        let voters = &mut self.requests[slot].voters;
        let voter_count = voters.len();
        let Some(voter) = voters.iter_mut().find(|voter| voter.partition == partition) else {
            return;
        };
        match vote {
            ClientVote::Prepared(index) if index > voter.revoked_index => {
                voter.intent_index = index
            }
            ClientVote::Prepared(_) => {}
            ClientVote::Queued => voter.is_queued = true,
            ClientVote::Wound(index) => voter.wounded_index = index,
            ClientVote::Rejected(error) => {
                (0..voter_count).for_each(|index| self.send_resolution(slot, index, false));
                self.requests[slot].voters.clear();
                return self.retry_request(slot, error);
            }
        }
        if voters.iter().all(|voter| voter.intent_index > 0) {
            (0..voter_count).for_each(|index| self.send_resolution(slot, index, true));
            self.router.links.pacer.record_commit(link, self.requests[slot].sent_at, self.now);
            self.complete_request(slot, Answer::Success(Vec::new()));
        } else if voters.iter().any(|voter| voter.is_queued && voter.intent_index == 0) {
            for index in 0..voter_count {
                let voter = &mut self.requests[slot].voters[index];
                if voter.wounded_index > voter.revoked_index {
                    (voter.revoked_index, voter.intent_index, voter.is_queued) =
                        (voter.wounded_index, 0, false);
                    self.send_resolution(slot, index, false);
                    self.send_share(slot, index);
                }
            }
        }
    }

    fn send_share(&mut self, slot: Slot, index: usize) {
        let request = &self.requests[slot];
        let (voter, Some(attempt)) = (request.voters[index], request.direct_attempt) else {
            return;
        };
        let mut operations = Vec::with_capacity(request.body.len());
        for (index, operation) in iterate_operations(&request.body).enumerate() {
            if voter.operation_mask >> index & 1 == 1 {
                operations.extend_from_slice(operation.bytes);
            }
        }
        let prepare = DirectPrepare {
            home: PartitionId::SYSTEM,
            attempt,
            id: None,
            priority: request.session.priority,
            operations: &operations,
        };
        let body = RequestBody::Transaction(TransactionRequest::Prepare(prepare));
        self.router.links.send_paced(voter.link, voter.partition, body, self.now);
    }

    fn send_resolution(&mut self, slot: Slot, index: usize, is_commit: bool) {
        let request = &self.requests[slot];
        let (voter, Some(attempt)) = (request.voters[index], request.direct_attempt) else {
            return;
        };
        let body = RequestBody::Transaction(TransactionRequest::Resolve(
            attempt,
            voter.intent_index * u64::from(is_commit),
        ));
        self.router.links.send_paced(voter.link, voter.partition, body, self.now);
    }
}
