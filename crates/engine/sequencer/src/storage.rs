//! What a server keeps of the sequencer on its disk: its newest configuration and its ceiling (R71, R73).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_mutation::is_mutated;
use stampede_protocol::sequencer::{ConfigurationNumber, SequencerConfiguration, Tick};
use stampede_protocol::time::Timestamp;

/// How far a new ceiling is ahead of the tick. A member renews it halfway, so a save may take half of this time
/// before fetches wait for it. If the members restart sooner than this, they wait for the remainder (R69).
pub(crate) const CEILING_LEAD: Duration = Duration::from_secs(1);

/// With memory durability, a member waits only this long for a save. Its disk is then an old one to R84.
const MAX_OPTIONAL_SAVE_TIME: Duration = Duration::from_millis(250);

/// The content of one save. Its encoding is part of the on-disk format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedState {
    /// The newest configuration that the server knew.
    pub configuration: SequencerConfiguration,
    /// No process of the server has answered a higher tick. It is `None` if none was ever active.
    pub ceiling: Option<Tick>,
}

/// Tracks the saves, of which one runs at a time.
#[derive(Default)]
pub(crate) struct Storage {
    saved: (ConfigurationNumber, Option<Tick>),
    saving: Option<(ConfigurationNumber, Option<Tick>)>,
    /// The ceiling of the next save. It is at least the saved one.
    next_ceiling: Option<Tick>,
    save_start_time: Timestamp,
    /// Whether the running save has exceeded [`MAX_OPTIONAL_SAVE_TIME`] if it is optional, and else [`CEILING_LEAD`].
    is_overdue: bool,
    is_optional: bool,
}

impl Storage {
    pub fn new(state: &SavedState, is_optional: bool) -> Self {
        let saved = (state.configuration.number, state.ceiling);
        Self { saved, next_ceiling: state.ceiling, is_optional, ..Self::default() }
    }

    pub fn get_saved_ceiling(&self) -> Option<Tick> {
        self.saved.1
    }

    pub fn has_saved_configuration(&self, number: ConfigurationNumber) -> bool {
        self.saved.0 == number || self.is_skipped()
    }

    /// Returns whether answers have long waited for the disk.
    pub fn is_blocking(&self) -> bool {
        self.is_overdue && !self.is_skipped()
    }

    fn is_skipped(&self) -> bool {
        self.is_overdue && self.is_optional && !is_mutated("member-awaits-stalled-disk")
    }

    /// Returns whether the running save has become overdue since the last call.
    pub fn poll_overdue(&mut self, now: Timestamp) -> bool {
        let max_time = if self.is_optional { MAX_OPTIONAL_SAVE_TIME } else { CEILING_LEAD };
        let is_due =
            !self.is_overdue && self.saving.is_some() && now >= self.save_start_time + max_time;
        self.is_overdue |= is_due;
        is_due
    }

    /// Raises the ceiling to at least `tick`. Returns whether the member may answer with `tick`.
    pub fn raise_ceiling(&mut self, tick: Tick) -> bool {
        self.next_ceiling = self.next_ceiling.max(Some(tick));
        self.saved.1 >= Some(tick) || self.is_skipped()
    }

    /// Like [`Self::raise_ceiling`], and keeps the ceiling ahead of `tick`.
    pub fn renew_ceiling(&mut self, tick: Tick) -> bool {
        let Tick(lead) = Tick::from_unix_time(CEILING_LEAD);
        if self.next_ceiling < Some(Tick(tick.0 + lead / 2)) {
            self.next_ceiling = Some(Tick(tick.0 + lead));
        }
        self.raise_ceiling(tick)
    }

    /// Starts a save, if one is needed and none is running.
    pub fn poll_save(
        &mut self,
        configuration: &SequencerConfiguration,
        now: Timestamp,
    ) -> Option<SavedState> {
        let next = (configuration.number, self.next_ceiling);
        (self.saving.is_none() && next != self.saved).then(|| {
            (self.saving, self.save_start_time) = (Some(next), now);
            SavedState { configuration: configuration.clone(), ceiling: self.next_ceiling }
        })
    }

    /// Records that the running save is durable.
    pub fn handle_saved(&mut self) {
        self.saved = self.saving.take().unwrap_or(self.saved);
        self.is_overdue = false;
    }
}
