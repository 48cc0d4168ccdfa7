//! Finds the first failing operation of a transaction with labels (R44).
//!
//! A participant whose ordered operation fails votes with the error, and keeps guards on the rows up to that
//! operation. So when the home tests its own operations, every vote that it holds is still true.

use stampede_mutation::is_mutated;
use stampede_protocol::error::Error;

use super::task::{Phase, Progress, Task};
use super::voter::{Vote, Voter};
use crate::context::Context;

impl Task {
    /// Takes the next step of a task whose home has just found `home_error` or none, and which may have
    /// failed votes. It prepares and awaits only the participants with earlier operations.
    #[cold]
    pub(super) fn report_first_failure(
        &mut self,
        context: &mut Context,
        results: &mut Vec<u8>,
        home_error: Option<Error>,
    ) -> Progress {
        let errors = self.find_vote_error(self.votes.get_voters()).into_iter().chain(home_error);
        let Some(error) = errors.min_by_key(|error| error.operation_index) else {
            self.votes.failure_index = None;
            self.phase = Phase::Voting;
            return self.count_votes(context, results);
        };
        self.votes.failure_index = Some(error.operation_index.unwrap_or_default());
        let mut missing = self.list_earlier_voters();
        missing.retain(|&index| self.votes.get_voters()[index].vote != Vote::Prepared);
        if missing.is_empty()
            || is_mutated("failure-before-earlier-votes") && error.operation_index.is_some()
        {
            return self.abort_transaction(context, error);
        }
        let has_suspects = missing.iter().any(|&index| self.votes.get_voters()[index].is_suspect);
        context.locks.remove_waiter(&mut self.waiter.take_if(|_| has_suspects));
        for index in missing {
            let voter = &self.votes.get_voters()[index];
            if voter.vote == Vote::Unsent && voter.is_suspect == has_suspects {
                self.votes.send_prepare(context, &self.plan, index);
            }
        }
        self.phase = Phase::Voting;
        Progress::Running
    }

    /// Notes the error in the vote of the voter `index`.
    #[cold]
    pub(super) fn record_failed_vote(&mut self, index: usize) {
        let error = self.find_vote_error(&self.votes.get_voters()[index..=index]);
        let index = error.and_then(|error| error.operation_index).unwrap_or_default();
        self.votes.failure_index = Some(index.min(self.votes.failure_index.unwrap_or(u32::MAX)));
    }

    /// Tests the home's operations once every prepared participant with an earlier operation has voted.
    #[cold]
    pub(super) fn count_earlier_votes(
        &mut self,
        context: &mut Context,
        results: &mut Vec<u8>,
    ) -> Progress {
        if self
            .list_earlier_voters()
            .into_iter()
            .any(|index| self.votes.get_voters()[index].is_awaited())
        {
            return Progress::Running;
        }
        self.phase = Phase::Deciding;
        self.run_phase(context, results)
    }

    fn find_vote_error(&self, voters: &[Voter]) -> Option<Error> {
        self.plan
            .find_first_failure(voters.iter().map(|voter| (voter.share.partition, &*voter.results)))
    }

    /// Returns the voters that have an operation before the first known failure, with repetitions.
    fn list_earlier_voters(&self) -> Vec<usize> {
        let partitions =
            self.plan.iterate_fallible_partitions(self.votes.failure_index.unwrap_or_default());
        partitions.filter_map(|partition| self.votes.find_voter(partition)).collect()
    }
}
