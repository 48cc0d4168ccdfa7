//! Keeps a keyed request from writing after an earlier commit under its key has expired.
//!
//! A resend is sent in the first half of the retention, so its key outlives the next half. A request that
//! may run longer inspects the key first. If that has no outcome, none can expire for a whole retention.
//! Under a short retention every request does, because a paused server or a retransmission can outlast it.
//! The write then carries the end of that retention on the clock of the key's partition, which refuses it later.

use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::idempotency::{
    CLOCK_FIELD, DEFAULT_KEY_RETENTION, KEY_GRACE_PERIOD, KeyReport, create_delay_error,
    is_key_group,
};
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Comparison, RowRef, Transaction};

use super::executor::Submission;
use super::idempotency::KeyClaim;
use super::requests::{Kind, Session};
use crate::outcome::{Commit, Failure};

/// A write that may run this long needs no inspection, so no timeout causes one under the default retention.
const SUFFICIENT_PERIOD: Duration = Duration::from_secs(DEFAULT_KEY_RETENTION.as_secs() / 4);

#[derive(Debug)]
pub(super) struct ExpiryGuard {
    claim: KeyClaim,
    /// No commit that the request could repeat expires within `safe_period` of this time minus `max_delay`.
    checked_at: Timestamp,
    safe_period: Duration,
    max_delay: Duration,
    /// An inspection is due once less than this remains of `safe_period`.
    min_period: Duration,
    /// Whether the retention is short, and no inspection has succeeded yet.
    is_inspection_required: bool,
    /// The start of the running inspection.
    inspection_started_at: Option<Timestamp>,
    /// No commit after the last inspection expires before this time on the clock of the key's partition.
    write_deadline_ms: Option<i64>,
}

/// Returns whether a resend may outlive its key, if it was sent up to `max_delay` ago and runs for `timeout`.
pub(crate) fn can_outlive_key(retention: Duration, max_delay: Duration, timeout: Duration) -> bool {
    is_short_retention(retention) || max_delay.saturating_add(timeout) > retention / 2
}

fn is_short_retention(retention: Duration) -> bool {
    retention / 2 < SUFFICIENT_PERIOD
}

impl ExpiryGuard {
    /// Returns the guard of a request that was sent up to `max_delay` before `now`, if it needs one.
    pub fn new(
        claim: &KeyClaim,
        session: Session,
        max_delay: Duration,
        now: Timestamp,
    ) -> Option<Box<Self>> {
        let retention = claim.get_row_lifetime();
        can_outlive_key(retention, max_delay, session.deadline - now).then(|| {
            Box::new(Self {
                claim: claim.clone(),
                checked_at: now,
                safe_period: retention / 2,
                max_delay,
                min_period: SUFFICIENT_PERIOD,
                is_inspection_required: is_short_retention(retention),
                inspection_started_at: None,
                write_deadline_ms: None,
            })
        })
    }

    /// Returns whether an inspection must precede a request with `session`.
    pub fn needs_inspection(&self, session: Session, now: Timestamp) -> bool {
        self.is_inspection_required
            || self.get_safe_end() < session.deadline.min(now + self.min_period)
    }

    pub fn is_inspecting(&self) -> bool {
        self.inspection_started_at.is_some()
    }

    /// Returns the request that inspects the key, whose operations overwrite `buffer`.
    pub fn start_inspection<'a>(
        &mut self,
        session: Session,
        now: Timestamp,
        buffer: &'a mut Transaction,
    ) -> Submission<'a> {
        self.inspection_started_at = Some(now);
        buffer.clear();
        buffer.get(self.claim.get_row_key());
        Submission::new(
            Kind::KeyHorizon,
            Session { reservation: None, ..session },
            buffer.as_bytes(),
        )
    }

    /// Returns the part of `session` in which a write may run.
    pub fn limit_session(&self, session: Session) -> Session {
        let end = self.get_safe_end();
        let cutoff = session.cutoff.min(end - super::compute_settling_margin(self.safe_period));
        Session { cutoff, deadline: session.deadline.min(end), ..session }
    }

    /// Adds the deadline of the last inspection to the insertion of the key, with which `operations` end.
    pub fn add_write_deadline(&self, operations: &mut Transaction) {
        let Some(deadline_ms) = self.write_deadline_ms else { return };
        for operation in std::mem::take(operations).iterate() {
            match operation.get_row().filter(|_| is_key_group(operation.group)) {
                Some(row) => {
                    operations
                        .insert(self.claim.get_row_key(), row)
                        .set_ttl(self.claim.get_row_lifetime())
                        .if_field(CLOCK_FIELD, Comparison::Lt, deadline_ms);
                }
                None => operations.push(&operation),
            }
        }
    }

    /// Returns whether [`Self::limit_session`] may have aborted a write for which `session` has time left.
    pub fn should_retry_write(&self, failure: &Failure, session: Session, now: Timestamp) -> bool {
        failure.is_retryable() && now < session.cutoff && self.needs_inspection(session, now)
    }

    /// Takes the result of the inspection. Returns the result of the request, unless it may write.
    pub fn handle_inspection(
        &mut self,
        result: Result<Commit, Failure>,
        now: Timestamp,
    ) -> Option<Result<Commit, Failure>> {
        let started_at = self.inspection_started_at.take().unwrap_or(now);
        let report = result.as_ref().map_err(|failure| failure.error.clone()).and_then(|answer| {
            decode::<KeyReport>(&answer.results)
                .map_err(|error| Error::new(ErrorCode::OutcomeUnknown, error.to_string()))
        });
        let retention = self.claim.get_row_lifetime();
        let logged_clock_ms = report.as_ref().ok().and_then(|report| report.logged_clock_ms);
        let check = match report {
            // After a longer delay, the row may belong to a reuse of the key.
            Ok(KeyReport { row: Some(row), .. })
                if row.ttl_ms > 0 && self.max_delay <= retention =>
            {
                return Some(self.claim.repeat_outcome(RowRef::from_trusted_bytes(row.fields)));
            }
            Ok(report) => self.check_age(report.has_expired_commit || report.row.is_some(), now),
            Err(error) => Err(error),
        };
        if let Err(error) = check {
            return Some(Err(self.claim.create_failure(error)));
        }
        // This process may have paused since the answer, so a slow inspection is repeated.
        (self.checked_at, self.is_inspection_required) = (started_at, false);
        (self.safe_period, self.min_period, self.max_delay) =
            (retention, retention / 2, Duration::ZERO);
        self.write_deadline_ms = logged_clock_ms
            .map(|clock_ms| (retention.as_millis() as i64).saturating_add_unsigned(clock_ms));
        None
    }

    /// Fails if the request may repeat a commit that has expired, or that the partition has forgotten.
    fn check_age(&self, is_expired: bool, now: Timestamp) -> Result<(), Error> {
        let max_age = self.safe_period + if is_expired { Duration::ZERO } else { KEY_GRACE_PERIOD };
        if self.max_delay > max_age {
            return Err(create_delay_error(self.max_delay));
        }
        let age = self.max_delay + (now - self.checked_at);
        if age > max_age {
            let message = format!(
                "the request was not executed: it has waited for up to {} ms, in which an earlier \
                 commit under its idempotency_key may have expired",
                age.as_millis()
            );
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        }
        Ok(())
    }

    fn get_safe_end(&self) -> Timestamp {
        self.checked_at + self.safe_period.saturating_sub(self.max_delay)
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::Row;
    use stampede_protocol::frame::encode;
    use stampede_protocol::idempotency::{KeyHorizon, KeyRow};
    use stampede_protocol::transaction::Priority;

    use super::*;

    const START: Timestamp = Timestamp(0);
    const UNLIMITED_SESSION: Session = Session {
        priority: Priority(0),
        cutoff: Timestamp::NEVER,
        deadline: Timestamp::NEVER,
        reservation: None,
        is_interactive: false,
        is_download: false,
        consistency: stampede_protocol::Consistency::Strict,
    };

    fn create_guard(retention: Duration, max_delay: Duration) -> Box<ExpiryGuard> {
        let claim = KeyClaim::new(&"payment".into(), Some(&[]), retention).unwrap();
        ExpiryGuard::new(&claim, UNLIMITED_SESSION, max_delay, START).unwrap()
    }

    #[test]
    fn default_retention_needs_no_inspection_under_any_timeout() {
        let guard = create_guard(DEFAULT_KEY_RETENTION, Duration::from_secs(3600));
        assert!(!guard.needs_inspection(UNLIMITED_SESSION, START));
    }

    #[test]
    fn delayed_write_ends_before_its_key_expires() {
        for (ttl_ms, max_delay_ms, elapsed_ms, expected) in [
            (None, 5000, 10, "990ms"),
            (None, 0, 1400, "inspect again"),
            (None, 0, 62_000, "refused"),
            (None, 60_600, 0, "refused"),
            (Some(990), 540, 10, "replay"),
            (Some(100), 0, 10, "replay"),
            (Some(990), 1100, 10, "refused"),
            (Some(0), 0, 700, "refused"),
            (Some(0), 700, 0, "refused"),
            (Some(0), 0, 10, "990ms"),
        ] {
            let [retention, max_delay, elapsed] =
                [1000, max_delay_ms, elapsed_ms].map(Duration::from_millis);
            let (mut guard, now) = (create_guard(retention, max_delay), START + elapsed);
            assert!(guard.needs_inspection(UNLIMITED_SESSION, START));
            guard.start_inspection(UNLIMITED_SESSION, START, &mut Transaction::new());
            let (fields, mut answer) = (Row::new(), Commit::default());
            let fields = fields.to_ref().as_bytes();
            let row = ttl_ms.map(|ttl_ms| KeyRow { version: 1, ttl_ms, fields });
            let horizon = KeyHorizon {
                unexpired_period: retention,
                time_since_recovery: None,
                time_since_key_loss: None,
            };
            let report = KeyReport {
                row,
                has_expired_commit: false,
                horizon,
                cluster_age: None,
                logged_clock_ms: None,
                clock_ms: None,
            };
            encode(&mut answer.results, &report);
            let outcome = match guard.handle_inspection(Ok(answer), now) {
                None if guard.needs_inspection(UNLIMITED_SESSION, now) => {
                    "inspect again".to_owned()
                }
                None => format!("{:?}", guard.limit_session(UNLIMITED_SESSION).deadline - now),
                Some(Ok(_)) => "replay".to_owned(),
                Some(Err(_)) => "refused".to_owned(),
            };
            assert_eq!(outcome, expected, "{ttl_ms:?} {max_delay:?} {elapsed:?}");
        }
    }
}
