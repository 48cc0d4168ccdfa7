//! A status query by idempotency key.
//!
//! The query settles the key. Unless the key's row records a commit, an older row that did may have
//! expired or been lost. So the partition also reports how far back it has every key, and the query
//! answers `aborted` only for a transaction that was sent within that period.

use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::KeyReport;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{RowRef, Transaction};

use super::executor::Submission;
use super::idempotency::{KeyClaim, Verdict, create_unsettled_error};
use super::requests::{Kind, Session};
use crate::outcome::{Commit, Failure, Status};

/// The rates of two machines' clocks differ by less than one part in this many.
const CLOCK_RATE_DIVISOR: u32 = 1000;

/// The next request of a [`KeyQuery`]. An inspection follows each write.
enum Step {
    Inspect,
    /// Inserts the key's row with this error.
    Cancel(Error),
    /// Gives the failure with this version the lifetime of a cancellation.
    Renew(LogIndex),
}

pub(super) struct KeyQuery {
    claim: KeyClaim,
    session: Session,
    started_at: Timestamp,
    /// An upper bound on the age of the transaction at `started_at`, if known.
    max_age: Option<Duration>,
    /// The part of `max_age` that allows for the skew of the clock that dated a UUID.
    skew_margin: Duration,
    step: Step,
}

fn create_cancellation() -> Error {
    Error::new(ErrorCode::Cancelled, "a status query settled the key first")
}

impl KeyQuery {
    pub fn new(
        claim: KeyClaim,
        max_age: Option<Duration>,
        session: Session,
        now: Timestamp,
        skew_margin: Duration,
    ) -> Self {
        let session = session.to_settling();
        Self { claim, session, started_at: now, max_age, skew_margin, step: Step::Inspect }
    }

    /// Returns the next request, whose operations overwrite `buffer`.
    pub fn create_submission<'a>(&self, buffer: &'a mut Transaction) -> Submission<'a> {
        buffer.clear();
        let (row_key, lifetime) = (self.claim.get_row_key(), self.claim.get_row_lifetime());
        match &self.step {
            Step::Inspect => {
                buffer.get(row_key);
                return Submission::new(Kind::KeyHorizon, self.session, buffer.as_bytes());
            }
            Step::Cancel(error) => self.claim.append_insert(buffer, Some(error)),
            Step::Renew(version) => {
                _ = buffer.update(row_key).if_version(*version).set_ttl(lifetime)
            }
        }
        Submission::from_transaction(buffer, self.session)
    }

    /// Takes the result of the last request. Returns `None` if another one is needed.
    pub fn handle_result(
        &mut self,
        result: Result<Commit, Failure>,
        now: Timestamp,
    ) -> Result<Option<Status>, Error> {
        match (std::mem::replace(&mut self.step, Step::Inspect), result) {
            (_, Err(failure)) if failure.error.code != ErrorCode::ConditionFailed => {
                Err(create_unsettled_error(failure.error))
            }
            (Step::Inspect, Ok(answer)) => {
                let report = decode(&answer.results)
                    .map_err(|error| Error::new(ErrorCode::OutcomeUnknown, error.to_string()))?;
                self.handle_report(report, now)
            }
            _ => Ok(None),
        }
    }

    fn handle_report(
        &mut self,
        report: KeyReport,
        now: Timestamp,
    ) -> Result<Option<Status>, Error> {
        let Some(row) = report.row else {
            self.step = Step::Cancel(create_cancellation());
            return Ok(None);
        };
        let ttl = Duration::from_millis(row.ttl_ms);
        self.step = match self.claim.interpret_row(RowRef::from_trusted_bytes(row.fields)) {
            _ if ttl.is_zero() => Step::Cancel(create_cancellation()),
            Verdict::Committed => return Ok(Some(Status::Committed)),
            Verdict::Unknown(error) => return Err(error),
            // A client resends a request for half of its retention.
            Verdict::Aborted(error) if ttl > self.claim.get_row_lifetime() / 2 => {
                return Ok(Some(self.compute_status(error, report, now)));
            }
            _ => Step::Renew(row.version),
        };
        Ok(None)
    }

    /// Returns the status of a key whose row records `error`.
    fn compute_status(&self, error: Error, report: KeyReport, now: Timestamp) -> Status {
        let is_within = |age: Option<Duration>, period: Duration| {
            let max_age = period - period / CLOCK_RATE_DIVISOR;
            age.is_some_and(|age| age.saturating_add(now - self.started_at) < max_age)
        };
        let period = self.claim.get_covered_period(report.horizon);
        let cluster_age = report.cluster_age.unwrap_or(Duration::MAX);
        let covered_period = Some(period.min(cluster_age));
        // With the margin for clock skew, no UUID of a cluster's first minute could be `aborted`.
        let is_covered = is_within(self.max_age, period)
            && is_within(self.max_age.map(|age| age.saturating_sub(self.skew_margin)), cluster_age);
        if is_covered && !report.has_expired_commit {
            return Status::Aborted { error, covered_period };
        }
        Status::Expired { covered_period }
    }
}
