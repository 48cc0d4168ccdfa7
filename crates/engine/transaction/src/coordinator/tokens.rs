//! Decides which direct attempts the homes of one worker may still start (R16).
//!
//! An attempt is *open* while it has its home's current token, and its sequence number is above every
//! one that the worker has closed for its issuer. A closed attempt never becomes open again. A client's
//! requests reach a worker in order, so one number for each client closes few attempts needlessly.

use std::collections::HashSet;
use std::collections::hash_map::{Entry, HashMap};

use rand::Rng;
use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::commit::{AttemptId, HomeToken};
use stampede_protocol::id::PartitionId;

use crate::coverage_marks::Mark;

/// The issuers beyond which a worker forgets its closed attempts.
const MAX_ISSUER_COUNT: usize = 100_000;
/// The refused attempts beyond which a worker forgets them.
const MAX_REFUSED_ATTEMPT_COUNT: usize = 16_384;

#[derive(Default)]
pub(crate) struct TokenTable {
    /// Indexed by partition.
    tokens: Vec<Option<HomeToken>>,
    /// The highest closed sequence number of each issuer. Clients choose those, so the hash is keyed.
    pub(super) closed_sequences: HashMap<u64, u32>,
    /// The last token of each home that this worker has stopped serving. Nobody can start its attempts.
    retired_tokens: HashMap<PartitionId, HomeToken>,
    /// Attempts of retired tokens that were never started, whatever `closed_sequences` says later.
    refused_attempts: HashSet<(PartitionId, AttemptId)>,
}

impl TokenTable {
    /// Gives `home` a new token, which closes all of its earlier attempts.
    pub fn draw_token(&mut self, home: PartitionId, turn: &mut Turn) {
        let index = usize::from(home.0);
        self.tokens.resize(self.tokens.len().max(index + 1), None);
        self.tokens[index] = Some(HomeToken::from_bits(turn.rng.random()));
    }

    pub fn remove_token(&mut self, home: PartitionId) {
        if let Some(token) = self.tokens.get_mut(usize::from(home.0)).and_then(Option::take) {
            self.retired_tokens.insert(home, token);
        }
    }

    /// Returns whether `attempt` has a retired token of `home`, and this worker never started it.
    pub fn is_unstartable(&self, home: PartitionId, attempt: AttemptId) -> bool {
        let is_retired = attempt.is_direct()
            && self
                .retired_tokens
                .get(&home)
                .is_some_and(|&token| attempt.get_token() == Some(token));
        is_retired
            && (self.closed_sequences.get(&attempt.issuer) < Some(&attempt.get_sequence())
                || is_mutated("former-primary-aborts-started-attempt"))
            || self.refused_attempts.contains(&(home, attempt))
    }

    /// Keeps [`Self::is_unstartable`] true for `attempt` when later attempts of its issuer close.
    pub fn record_refusal(&mut self, home: PartitionId, attempt: AttemptId) {
        if self.is_unstartable(home, attempt) {
            if self.refused_attempts.len() == MAX_REFUSED_ATTEMPT_COUNT {
                self.refused_attempts.clear();
            }
            self.refused_attempts.insert((home, attempt));
        }
    }

    pub fn list_tokens(&self) -> Vec<(PartitionId, HomeToken)> {
        let tokens = (0..).map(PartitionId).zip(&self.tokens);
        tokens.filter_map(|(home, &token)| Some((home, token?))).collect()
    }

    #[inline]
    pub fn has_current_token(&self, home: PartitionId, attempt: AttemptId) -> bool {
        attempt.is_direct() && self.tokens.get(usize::from(home.0)) == Some(&attempt.get_token())
    }

    pub fn is_open(&self, home: PartitionId, attempt: AttemptId) -> bool {
        self.has_current_token(home, attempt)
            && self.closed_sequences.get(&attempt.issuer) < Some(&attempt.get_sequence())
    }

    /// Closes `attempt`. Returns whether it was open, and so whether `home` may start it now.
    #[inline]
    pub fn close_attempt(
        &mut self,
        home: PartitionId,
        attempt: AttemptId,
        turn: &mut Turn,
    ) -> bool {
        if !self.has_current_token(home, attempt) {
            return false;
        }
        match self.closed_sequences.entry(attempt.issuer) {
            Entry::Occupied(entry) if *entry.get() >= attempt.get_sequence() => return false,
            entry => drop(entry.insert_entry(attempt.get_sequence())),
        }
        if self.closed_sequences.len() > MAX_ISSUER_COUNT
            || turn.is_fault_injected(Mark::ClosedAttemptsForgotten)
        {
            self.forget_closed_attempts(turn);
        }
        true
    }

    #[cold]
    fn forget_closed_attempts(&mut self, turn: &mut Turn) {
        self.closed_sequences = HashMap::new();
        self.retired_tokens.clear();
        for (home, _) in self.list_tokens() {
            self.draw_token(home, turn);
        }
    }
}

#[cfg(test)]
mod tests {
    use stampede_base::Settings;
    use stampede_protocol::id::{Incarnation, ServerId};
    use stampede_protocol::membership::Member;
    use stampede_protocol::time::Timestamp;

    use super::*;

    #[test]
    fn closed_attempt_stays_closed_beyond_the_memory_bound() {
        let member = Member { server: ServerId(1), incarnation: Incarnation(1) };
        let mut turn = Turn::new(member, 0, Settings::default(), 1, Timestamp(0));
        let (home, mut table) = (PartitionId(3), TokenTable::default());
        table.draw_token(home, &mut turn);
        let [(_, token)] = table.list_tokens()[..] else { panic!("one home has a token") };
        for issuer in 0..=MAX_ISSUER_COUNT as u64 {
            assert!(table.close_attempt(home, AttemptId::from_token(issuer, token, 7), &mut turn));
            assert!(!table.is_open(home, AttemptId::from_token(0, token, 7)));
        }
        assert!(table.closed_sequences.is_empty());
    }
}
