//! A one-shot transaction whose failure takes further requests: with `return_on_failure`, a read of a busy
//! row, and with an idempotency key, the settlement of that key.

use stampede_protocol::Transaction;
use stampede_protocol::time::Timestamp;

use super::diagnosis::{Diagnosis, DiagnosisResult, find_failed_operation};
use super::executor::Submission;
use super::idempotency::{KeyClaim, Settlement};
use super::requests::Session;
use crate::outcome::{Commit, Failure};

/// What the running request is for.
enum Phase {
    Executing,
    Diagnosing(Diagnosis),
    Settling(Settlement),
}

pub(super) struct OneShot {
    pub operations: Transaction,
    claim: Option<KeyClaim>,
    session: Session,
    phase: Phase,
    /// Whether the transaction has a prepared id, and so cannot run again.
    is_prepared: bool,
}

impl OneShot {
    pub fn new(transaction: &Transaction, mut claim: Option<KeyClaim>, session: Session) -> Self {
        let settlement = claim.as_mut().and_then(KeyClaim::take_refusal);
        Self {
            operations: transaction.clone(),
            claim,
            session,
            phase: settlement.map_or(Phase::Executing, Phase::Settling),
            is_prepared: false,
        }
    }

    /// For a transaction that the caller submits under its prepared id.
    pub fn from_prepared(transaction: &Transaction, session: Session) -> Self {
        Self { is_prepared: true, ..Self::new(transaction, None, session) }
    }

    /// Returns the next request, whose operations overwrite `buffer`.
    pub fn create_submission<'a>(&mut self, buffer: &'a mut Transaction) -> Submission<'a> {
        let mut session = self.session;
        buffer.clear();
        match &self.phase {
            Phase::Executing => {
                buffer.copy_for_submission(&self.operations);
                match &self.claim {
                    Some(claim) if self.operations.has_retained_results() => {
                        claim.append_retaining_insert(buffer)
                    }
                    Some(claim) => claim.append_insert(buffer, None),
                    None => {}
                }
            }
            Phase::Diagnosing(diagnosis) => buffer.append(&diagnosis.create_transaction()),
            Phase::Settling(settlement) => {
                session = session.to_settling();
                buffer.append(&settlement.create_transaction());
            }
        }
        Submission::from_transaction(buffer, session)
    }

    /// Takes the result of the last request. Returns `None` if another one is needed.
    pub fn handle_result(
        &mut self,
        result: Result<Commit, Failure>,
        now: Timestamp,
    ) -> Option<Result<Commit, Failure>> {
        match (std::mem::replace(&mut self.phase, Phase::Executing), result) {
            (Phase::Executing, Ok(commit)) => return Some(Ok(commit)),
            (Phase::Executing, Err(failure)) => {
                let failed = find_failed_operation(&self.operations, &failure.error);
                if !failed.is_some_and(|operation| operation.lacks_returned_rows(&failure.error)) {
                    return self.settle_key(failure);
                }
                self.phase = Phase::Diagnosing(Diagnosis::new(&self.operations, failure));
            }
            (Phase::Diagnosing(mut diagnosis), result) => {
                use DiagnosisResult::*;
                match diagnosis.handle_result(&self.operations, result) {
                    None => self.phase = Phase::Diagnosing(diagnosis),
                    // Every condition holds now, so the transaction runs again.
                    Some(Outdated(_)) if now < self.session.cutoff && !self.is_prepared => {}
                    Some(OperationFailed(failure) | Outdated(failure) | ReadFailed(failure)) => {
                        return self.settle_key(failure);
                    }
                }
            }
            (Phase::Settling(mut settlement), result) => match settlement.handle_result(result) {
                Some(verdict) => return Some(settlement.into_result(verdict)),
                None => self.phase = Phase::Settling(settlement),
            },
        }
        None
    }

    fn settle_key(&mut self, failure: Failure) -> Option<Result<Commit, Failure>> {
        let Some(claim) = self.claim.take() else { return Some(Err(failure)) };
        // Invalid operations can never commit, so they need no settlement and leave the key unused.
        if let Err(error) = self.operations.validate() {
            return Some(Err(Failure { error, ..failure }));
        }
        let key_index = Some(self.operations.get_operation_count() as u32);
        let settlement =
            Settlement::from_failure(claim, failure.with_label_from(&self.operations), key_index);
        settlement.map(|settlement| self.phase = Phase::Settling(settlement)).err().map(Err)
    }
}
