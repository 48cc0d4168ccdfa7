//! A status query by idempotency key.
//!
//! The query settles the key. Unless the key's row records a commit, an older row that did may have
//! expired or been lost. So the partition also reports how far back it has every key, and the query
//! answers `aborted` only for a transaction that was sent within that period.
//!
//! That period can shrink. So every `aborted` is first stored in the key's row, as a Unix time since
//! which nothing has committed under the key. Later queries trust a wall clock only to repeat that answer.
//! The row also holds that time on the partition's clock, for a client whose wall clock is behind.

use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::{
    DEFAULT_KEY_RETENTION, KEY_GRACE_PERIOD, KeyReport, PERIOD_START_CLOCK_FIELD,
    PERIOD_START_FIELD, create_cancellation, create_delay_error,
};
use stampede_protocol::time::Timestamp;
use stampede_protocol::{RowRef, Transaction, ValueRef};

use super::executor::Submission;
use super::idempotency::{KeyClaim, Verdict, create_unsettled_error};
use super::requests::{Kind, Session};
use crate::key::MAX_CLOCK_SKEW;
use crate::outcome::{Commit, Failure, Status};

/// The rates of two machines' clocks differ by less than one part in this many.
const CLOCK_RATE_DIVISOR: u32 = 1000;
/// A reported period and a stored start of one are each rounded by up to a millisecond.
const MAX_ROUNDING_ERROR: Duration = Duration::from_millis(2);

/// The next request of a [`KeyQuery`]. An inspection follows each write but the last.
enum Step {
    Inspect,
    /// Inserts the key's row with this error.
    Cancel(Error),
    /// Gives the failure with this version the lifetime of a cancellation.
    Renew(LogIndex),
    /// Stores the start of the period in the row with `version`, and then answers `status`.
    RecordAnswer {
        version: LogIndex,
        period_start_ms: i64,
        period_start_clock_ms: Option<i64>,
        status: Status,
    },
}

/// When a status query starts, and how exact the age that it states is.
#[derive(Clone, Copy, Default)]
pub(crate) struct QueryTiming {
    /// The client's wall clock.
    pub start_unix_time: Duration,
    /// The part of the age that allows for the skew of the clock that dated a UUID.
    pub skew_margin: Duration,
    /// The longest time between the measurement of the age and the start.
    pub max_delay: Duration,
}

pub(super) struct KeyQuery {
    claim: KeyClaim,
    session: Session,
    started_at: Timestamp,
    /// An upper bound on the age of the transaction at `started_at`, if known.
    max_age: Option<Duration>,
    timing: QueryTiming,
    step: Step,
}

impl KeyQuery {
    pub fn new(
        claim: KeyClaim,
        max_age: Option<Duration>,
        session: Session,
        now: Timestamp,
        timing: QueryTiming,
    ) -> Self {
        let session = session.to_settling();
        Self { claim, session, started_at: now, max_age, timing, step: Step::Inspect }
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
            Step::RecordAnswer { version, period_start_ms, period_start_clock_ms, .. } => {
                let mut update = buffer.update(row_key);
                update.if_version(*version).set(PERIOD_START_FIELD, *period_start_ms);
                if let Some(start_ms) = *period_start_clock_ms {
                    update.set(PERIOD_START_CLOCK_FIELD, start_ms);
                }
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
            (Step::RecordAnswer { status, .. }, Ok(_)) => Ok(Some(status)),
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
                let elapsed = now - self.started_at;
                let unix_time = self.timing.start_unix_time + elapsed;
                // An unknown age exceeds every period.
                let age = (self.max_age.unwrap_or(Duration::MAX))
                    .saturating_sub(self.timing.skew_margin)
                    .saturating_add(elapsed);
                let recorded_period = self
                    .read_recorded_period(fields, report, unix_time)
                    .filter(|&period| age <= period);
                let retention = self.claim.get_stated_retention();
                match compute_status(error, report, retention, self.timing, age, recorded_period)? {
                    status @ Status::Aborted { covered_period: Some(period), .. }
                        if recorded_period.is_none() =>
                    {
                        // A backup can hold the answer, so the key stays closed for as long as that counts.
                        if ttl + age < self.claim.get_row_lifetime() {
                            Step::Renew(row.version)
                        } else {
                            let period = compute_proven_period(period).min(age + MAX_CLOCK_SKEW);
                            let start = unix_time.saturating_sub(period);
                            let period_start_ms = start.as_millis() as i64;
                            let period_start_clock_ms = (report.clock_ms)
                                .map(|clock_ms| clock_ms as i64 - period.as_millis() as i64);
                            Step::RecordAnswer {
                                version: row.version,
                                period_start_ms,
                                period_start_clock_ms,
                                status,
                            }
                        }
                    }
                    status => return Ok(Some(status)),
                }
            }
            _ => Step::Renew(row.version),
        };
        Ok(None)
    }

    /// Returns the period up to `unix_time` that an answer in `fields` covers, unless it exceeds the retention.
    fn read_recorded_period(
        &self,
        fields: RowRef,
        report: KeyReport,
        unix_time: Duration,
    ) -> Option<Duration> {
        let start_ms = fields.get_field(PERIOD_START_FIELD).and_then(ValueRef::as_integer)?;
        let period = unix_time.checked_sub(Duration::from_millis(start_ms as u64));
        // A client whose clock is behind also understates the age of a UUID.
        let min_period = compute_min_recorded_period(fields, report)
            .and_then(|period| period.checked_sub(self.timing.skew_margin));
        let period = period.max(min_period)?;
        (period < self.claim.get_stated_retention().max(DEFAULT_KEY_RETENTION)).then_some(period)
    }
}

/// Returns a lower bound of the period that an answer in `fields` covers. The partition's clock never
/// runs fast, but a restore sets it back, so the period ends there.
fn compute_min_recorded_period(fields: RowRef, report: KeyReport) -> Option<Duration> {
    let start_ms = fields.get_field(PERIOD_START_CLOCK_FIELD).and_then(ValueRef::as_integer)?;
    let period = Duration::from_millis(report.clock_ms?.checked_sub_signed(start_ms)?);
    let max_period = report.horizon.time_since_recovery.unwrap_or(Duration::MAX);
    Some(compute_proven_period(period.min(max_period)))
}

/// Returns the shortest time on the client's clock that a partition can have reported as `period`.
fn compute_proven_period(period: Duration) -> Duration {
    (period - period / CLOCK_RATE_DIVISOR).saturating_sub(MAX_ROUNDING_ERROR)
}

/// Returns the status of a key whose row records `error`. `age` omits the margin for clock skew, and
/// `recorded_period` is that of an earlier `aborted` for a transaction of this age.
fn compute_status(
    error: Error,
    report: KeyReport,
    retention: Duration,
    timing: QueryTiming,
    age: Duration,
    recorded_period: Option<Duration>,
) -> Result<Status, Error> {
    let QueryTiming { skew_margin, max_delay, .. } = timing;
    let is_within = |age, period| age < compute_proven_period(period);
    let period = report.horizon.get_covered_period(Some(retention));
    let cluster_age = report.cluster_age.unwrap_or(Duration::MAX);
    let covered_period = Some(period.min(cluster_age));
    // With the margin for clock skew, no UUID of a cluster's first minute could be `aborted`.
    let is_covered =
        is_within(age.saturating_add(skew_margin), period) && is_within(age, cluster_age);
    if report.has_expired_commit || !is_covered && recorded_period.is_none() {
        return Ok(Status::Expired { covered_period });
    }
    // Within `max_delay`, a commit may have been forgotten or, before the first answer, lost.
    let known_period = report.horizon.unexpired_period.max(retention + KEY_GRACE_PERIOD);
    let lossless_period = report.horizon.get_covered_period(Some(Duration::MAX)).min(cluster_age);
    let max_delayed_age = match recorded_period {
        Some(recorded_period) => known_period.max(recorded_period),
        None => known_period.min(lossless_period.max(KEY_GRACE_PERIOD)),
    };
    if age.saturating_add(max_delay) > max_delayed_age {
        return Err(create_delay_error(max_delay));
    }
    Ok(Status::Aborted { error, covered_period: covered_period.max(recorded_period) })
}

#[cfg(test)]
mod tests {
    use stampede_protocol::idempotency::KeyHorizon;

    use super::*;

    #[test]
    fn aborted_is_withheld_only_if_the_delay_could_hide_an_expired_commit() {
        const DAY: u64 = 86_400;
        for (times_s, recorded_s, expected) in [
            ([3, 0, DAY, 1, 58], None, Some(true)),
            ([70, 0, DAY, 1, 70], None, None),
            ([70, 0, DAY, 69, 2], None, None),
            ([70, 0, DAY, 70, 2], None, Some(false)),
            ([70, 70, DAY, 1, 128], None, Some(true)),
            ([70, 70, DAY, 1, 130], None, None),
            ([DAY, 0, DAY, 1, 70], None, Some(true)),
            ([DAY, 0, 70, 69, 2], None, None),
            ([DAY, 0, 70, 69, 2], Some(70), Some(true)),
            ([1, 1, DAY, 1, 70], Some(5), None),
        ] {
            let [unexpired_period, retention, time_since_loss, age, max_delay] =
                times_s.map(Duration::from_secs);
            let horizon = KeyHorizon {
                unexpired_period,
                time_since_recovery: None,
                time_since_key_loss: Some(time_since_loss),
            };
            let report = KeyReport {
                row: None,
                has_expired_commit: false,
                horizon,
                cluster_age: None,
                logged_clock_ms: None,
                clock_ms: None,
            };
            let timing = QueryTiming { max_delay, ..QueryTiming::default() };
            let recorded_period = recorded_s.map(Duration::from_secs);
            let status = compute_status(
                create_cancellation(),
                report,
                retention,
                timing,
                age,
                recorded_period,
            );
            let is_aborted = status.ok().map(|status| matches!(status, Status::Aborted { .. }));
            assert_eq!(is_aborted, expected, "{times_s:?} {recorded_s:?}");
        }
    }
}
