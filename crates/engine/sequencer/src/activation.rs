//! How a new process learns a tick from which it may answer (R84).
//!
//! A majority holds each issued tick. So the ticks of a majority of active members include an upper bound. Saved
//! ceilings need one report more, because one disk may be old.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;
use stampede_protocol::sequencer::{MemberReport, SequencerConfiguration, Tick};
use stampede_protocol::time::Timestamp;

use crate::storage::CEILING_LEAD;

const QUERY_INTERVAL: Duration = Duration::from_millis(50);

/// The progress of an inactive process, or of a founder.
#[derive(Default)]
pub(crate) struct Activation {
    /// The reports that name the process's newest configuration.
    reports: BTreeMap<ServerId, MemberReport>,
    /// The wall-clock time in each server's last report, and when that arrived.
    report_times: BTreeMap<ServerId, (Tick, Timestamp)>,
    next_query_time: Timestamp,
    /// The tick at which the process starts, and the earliest time of that start.
    start: Option<(Tick, Timestamp)>,
}

impl Activation {
    /// Discards the reports for an earlier configuration.
    pub fn handle_new_configuration(&mut self) {
        self.reports.clear();
        self.next_query_time = Timestamp::default();
    }

    /// Lets the process start at `tick` without reports (R85).
    pub fn start_as_founder(&mut self, tick: Tick, now: Timestamp) {
        self.start = Some((tick, now));
    }

    /// Returns whether to ask all members for their reports now.
    pub fn poll_query(&mut self, now: Timestamp) -> bool {
        let is_due = self.next_query_time <= now;
        if is_due {
            self.next_query_time = now + QUERY_INTERVAL;
        }
        is_due
    }

    pub fn get_next_query_time(&self) -> Timestamp {
        self.next_query_time
    }

    /// Records the `report` of `sender`, which names `configuration`. Its wall clock showed `time`.
    pub fn record_report(
        &mut self,
        (sender, report): (ServerId, MemberReport),
        configuration: &SequencerConfiguration,
        time: Tick,
        now: Timestamp,
    ) {
        self.reports.insert(sender, report);
        self.report_times.insert(sender, (time, now));
        let Some(bound) = evaluate_reports(&self.reports, configuration) else { return };
        let start = match bound {
            MemberReport::Active(tick) => (tick, now),
            // A ceiling is ahead of the wall clock, and commit times must not be (R69). The slowest clock decides,
            // because new processes have no reliable agreed time.
            MemberReport::Ceiling(tick) => {
                let compute_end = |&(time, arrival_time): &(Tick, Timestamp)| {
                    let lead = Tick(tick.0.saturating_sub(time.0)).to_timestamp();
                    arrival_time + Duration::from_nanos(lead.0).min(CEILING_LEAD)
                };
                (tick, self.report_times.values().map(compute_end).fold(now, Ord::max))
            }
        };
        // Every bound is valid. Further reports can replace a ceiling by the tick of an active majority.
        if self.start.is_none_or(|(_, start_time)| start.1 < start_time) {
            self.start = Some(start);
        }
    }

    /// Returns the tick at which the process starts and the earliest time of that start, once they are known.
    pub fn get_start(&self) -> Option<(Tick, Timestamp)> {
        self.start
    }
}

/// Returns an upper bound of all issued ticks, if `reports` prove one.
fn evaluate_reports(
    reports: &BTreeMap<ServerId, MemberReport>,
    configuration: &SequencerConfiguration,
) -> Option<MemberReport> {
    let get_tick =
        |&(MemberReport::Active(tick) | MemberReport::Ceiling(tick)): &MemberReport| tick;
    let mut counted = Vec::new();
    for half in configuration.iterate_halves() {
        let received = half.iter().filter_map(|server| reports.get(server)).copied();
        let active = received.clone().filter(|report| matches!(report, MemberReport::Active(_)));
        let majority = half.len() / 2 + 1;
        if active.clone().count() + usize::from(is_mutated("activation-by-active-minority"))
            >= majority
        {
            counted.extend(active);
        } else if received.clone().count() + usize::from(is_mutated("activation-trusts-every-disk"))
            > majority
        {
            counted.extend(received);
        } else {
            return None;
        }
    }
    counted.into_iter().max_by_key(get_tick)
}
