//! A status query by idempotency key.
//!
//! The query settles the key. Unless the key's row records a commit, an older row that did may have
//! expired or been lost. So the partition also reports how far back it has every key, and the query
//! answers `aborted` only for a transaction that was sent within that period.
//!
//! The time since a loss omits outages, and the age of a transaction does not. So a query that answers
//! `aborted` after a recent loss stores the Unix time at which the period began in the key's row. Later
//! queries trust a wall clock only to repeat that answer.

use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::{KeyHorizon, KeyReport, PERIOD_START_FIELD};
use stampede_protocol::time::Timestamp;
use stampede_protocol::{RowRef, Transaction, ValueRef};

use super::executor::Submission;
use super::idempotency::{KeyClaim, Verdict, create_unsettled_error};
use super::requests::{Kind, Session};
use crate::outcome::{Commit, Failure, Status};

/// The rates of two machines' clocks differ by less than one part in this many.
const CLOCK_RATE_DIVISOR: u32 = 1000;

/// The next request of a [`KeyQuery`]. An inspection follows each write but the last.
enum Step {
    Inspect,
    /// Inserts the key's row with this error.
    Cancel(Error),
    /// Gives the failure with this version the lifetime of a cancellation.
    Renew(LogIndex),
    /// Stores `period_start_ms` in the row with `version`, and then answers `status`.
    RecordAnswer {
        version: LogIndex,
        period_start_ms: i64,
        status: Status,
    },
}

pub(super) struct KeyQuery {
    claim: KeyClaim,
    session: Session,
    started_at: Timestamp,
    /// The client's wall clock at `started_at`.
    start_unix_time: Duration,
    /// An upper bound on the age of the transaction at `started_at`, if known.
    max_age: Option<Duration>,
    /// The part of `max_age` that allows for the skew of the clock that dated a UUID.
    skew_margin: Duration,
    step: Step,
}

fn create_cancellation() -> Error {
    Error::new(ErrorCode::Cancelled, "a status query settled the key first")
}

/// Returns `horizon` for a key that no loss within `period` has affected.
fn extend_horizon(horizon: KeyHorizon, period: Duration) -> KeyHorizon {
    KeyHorizon {
        time_since_recovery: horizon.time_since_recovery.map(|time| time.max(period)),
        time_since_key_loss: horizon.time_since_key_loss.map(|time| time.max(period)),
        ..horizon
    }
}

impl KeyQuery {
    pub fn new(
        claim: KeyClaim,
        max_age: Option<Duration>,
        session: Session,
        now: Timestamp,
        start_unix_time: Duration,
        skew_margin: Duration,
    ) -> Self {
        let session = session.to_settling();
        Self {
            claim,
            session,
            started_at: now,
            start_unix_time,
            max_age,
            skew_margin,
            step: Step::Inspect,
        }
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
            Step::RecordAnswer { version, period_start_ms, .. } => {
                _ = buffer
                    .update(row_key)
                    .if_version(*version)
                    .set(PERIOD_START_FIELD, *period_start_ms)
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
            // The answer is true even if the write has failed.
            (Step::RecordAnswer { status, .. }, _) => Ok(Some(status)),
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
        let fields = RowRef::from_trusted_bytes(row.fields);
        self.step = match self.claim.interpret_row(fields) {
            _ if ttl.is_zero() => Step::Cancel(create_cancellation()),
            Verdict::Committed => return Ok(Some(Status::Committed)),
            Verdict::Unknown(error) => return Err(error),
            // A client resends a request for half of its retention.
            Verdict::Aborted(error) if ttl > self.claim.get_row_lifetime() / 2 => {
                let unix_time = self.start_unix_time + (now - self.started_at);
                let start_ms = fields.get_field(PERIOD_START_FIELD).and_then(ValueRef::as_integer);
                let recorded_period = start_ms.map(|start_ms| {
                    unix_time.saturating_sub(Duration::from_millis(start_ms as u64))
                });
                let horizon = extend_horizon(report.horizon, recorded_period.unwrap_or_default());
                let is_limited_by_loss = self.claim.get_covered_period(horizon)
                    < self.claim.get_covered_period(extend_horizon(horizon, Duration::MAX));
                match self.compute_status(error, KeyReport { horizon, ..report }, now) {
                    status @ Status::Aborted { .. } if is_limited_by_loss && start_ms.is_none() => {
                        let period = self.claim.get_covered_period(horizon);
                        let period_start_ms =
                            unix_time.saturating_sub(period).as_micros().div_ceil(1000) as i64;
                        Step::RecordAnswer { version: row.version, period_start_ms, status }
                    }
                    status => return Ok(Some(status)),
                }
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
