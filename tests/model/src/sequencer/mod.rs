//! The members and the callers of the sequencer (R71, R72, R80).

mod activation;
mod changes;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use crate::Clause;
use crate::model::{HOP, Model, NEVER};

/// What a member saves. A `ceiling` of 0 means that the disk has no record.
#[derive(Clone, Copy, Default)]
pub(crate) struct Disk {
    pub ceiling: u64,
    pub configuration: usize,
}

/// A server that is, was or will be a member of the sequencer. It keeps answering after its removal.
#[derive(Default)]
pub(crate) struct Member {
    pub host: usize,
    pub tick: u64,
    pub configuration: usize,
    pub disk: Disk,
    /// An earlier state of `disk`, to which a restart may return.
    pub old_disk: Disk,
    pub is_lost: bool,
    pub is_active: bool,
    pub process: u64,
    pub session: u64,
    /// The member and the process of each receiver of this process's reports.
    pub receivers: Vec<(usize, u64)>,
}

/// One half, or the old and the new half of a joint configuration. The elements index `Model::members`.
pub(crate) type Configuration = Vec<Vec<usize>>;

#[derive(Default)]
pub(crate) struct Fetch {
    pub highest_tick: Cell<u64>,
    /// For each configuration and member, the lowest and the highest answer.
    pub answers: RefCell<BTreeMap<(usize, usize), (u64, u64)>>,
    /// The session of each member when the fetch began. A real caller knows at most these.
    pub sessions: RefCell<Vec<u64>>,
    pub has_new_session: Cell<bool>,
    /// How often the fetch has begun.
    pub start_count: Cell<u64>,
    /// The highest result of the fetches that ended before its first start.
    pub preceding_tick: Cell<u64>,
    /// The configuration and the tick.
    pub result: Cell<Option<(usize, u64)>>,
}

impl Model {
    pub fn read_wall_clock(&self, host: usize) -> u64 {
        let (offset, rate) = self.wall_clocks.borrow()[host];
        offset + rate * self.now.get()
    }

    pub fn list_members(&self, configuration: usize) -> Vec<usize> {
        let mut members = self.configurations.borrow()[configuration].concat();
        members.sort();
        members.dedup();
        members
    }

    /// Returns the newest published configuration, or with `outdated_percent` any one.
    pub fn choose_configuration(&self, outdated_percent: u64) -> usize {
        let count = self.configurations.borrow().len();
        if self.draw_chance(outdated_percent) {
            self.draw_below(count as u64) as usize
        } else {
            count - 1
        }
    }

    pub fn adopt_configuration(&self, state: &mut Member, configuration: usize) {
        state.configuration = state.configuration.max(configuration);
        if self.has_clause(Clause::R73Saved) {
            state.disk.configuration = state.configuration;
        }
    }

    /// Returns the configuration, the tick and the session that `member` answers, unless it does not answer.
    pub async fn answer_request(
        &self,
        member: usize,
        carried: (usize, u64),
        caller: usize,
        time: u64,
    ) -> Option<[u64; 3]> {
        let process = self.members.borrow()[member].process;
        loop {
            let required_ceiling = {
                let state = &mut self.members.borrow_mut()[member];
                (state.is_active && state.process == process).then_some(())?;
                self.adopt_configuration(state, carried.0);
                let own_time = self.read_wall_clock(state.host);
                let confirmed_time = match state.host % 3 == caller % 3 {
                    _ if !self.has_clause(Clause::R80TwoClocks) => own_time,
                    true if self.has_clause(Clause::R80OtherZone) => 0,
                    _ => own_time.min(time),
                };
                let increment = u64::from(self.has_clause(Clause::R71Increment));
                let tick = (state.tick.max(carried.1) + increment).max(confirmed_time);
                if tick <= state.disk.ceiling || !self.has_clause(Clause::R71Ceiling) {
                    state.tick = tick;
                    return Some([state.configuration as u64, tick, state.session]);
                }
                tick + self.choose_item(&[2, 50 * HOP])
            };
            self.await_hop().await; // The sync of the ceiling.
            let state = &mut self.members.borrow_mut()[member];
            if state.process == process {
                state.disk.ceiling = state.disk.ceiling.max(required_ceiling);
            }
        }
    }

    /// Applies R72 to the answers that name `configuration`.
    pub fn evaluate_answers(&self, fetch: &Fetch, configuration: usize) -> Option<u64> {
        let (answers, configurations) = (fetch.answers.borrow(), self.configurations.borrow());
        let halves = match &configurations[configuration][..] {
            [_, new] if !self.has_clause(Clause::R73JointOldHalf) => std::slice::from_ref(new),
            [old, _] if !self.has_clause(Clause::R73JointNewHalf) => std::slice::from_ref(old),
            halves => halves,
        };
        let (mut lower, mut upper) = (0, NEVER);
        for half in halves {
            let get_pair = |&member: &usize| {
                answers.get(&(configuration, member)).copied().unwrap_or((NEVER, 0))
            };
            let (mut lowest, mut highest): (Vec<u64>, Vec<u64>) = half.iter().map(get_pair).unzip();
            lowest.sort();
            highest.sort();
            lower = lower.max(
                lowest[half.len() / 2 - usize::from(!self.has_clause(Clause::R72LowerQuorum))],
            );
            upper = upper.min(
                highest[half.len() / 2 + usize::from(!self.has_clause(Clause::R72UpperQuorum))],
            );
        }
        (lower <= upper).then_some(lower)
    }

    pub async fn query_member(
        self: Rc<Self>,
        fetch: Rc<Fetch>,
        member: usize,
        host: usize,
        cached: usize,
    ) {
        if self.draw_chance(if self.is_sequencer_only { 35 } else { 15 }) {
            self.slow_percent.set(90);
        }
        let start_count = fetch.start_count.get();
        for _ in 0..3 {
            let (carried, time) = ((cached, fetch.highest_tick.get()), self.read_wall_clock(host));
            self.await_hop().await;
            let Some([named, tick, session]) =
                self.answer_request(member, carried, host, time).await
            else {
                return;
            };
            self.await_hop().await;
            if fetch.start_count.get() != start_count || fetch.result.get().is_some() {
                return;
            }
            if fetch.sessions.borrow().get(member) != Some(&session)
                && self.has_clause(Clause::R84Session)
            {
                return fetch.has_new_session.set(true);
            }
            let configuration =
                if self.has_clause(Clause::R73SameConfiguration) { named as usize } else { cached };
            fetch.highest_tick.set(fetch.highest_tick.get().max(tick));
            {
                let mut answers = fetch.answers.borrow_mut();
                let pair = answers.entry((configuration, member)).or_insert((tick, tick));
                *pair = (pair.0.min(tick), pair.1.max(tick));
            }
            if let Some(result) = self.evaluate_answers(&fetch, configuration) {
                self.has_fetch_inversion
                    .set(self.has_fetch_inversion.get() || result <= fetch.preceding_tick.get());
                self.highest_issued_tick.set(self.highest_issued_tick.get().max(result));
                self.count_event("fetches");
                return fetch.result.set(Some((configuration, result)));
            }
        }
    }

    /// Queries the members until `fetch` has a result. The first round may use an outdated configuration.
    pub async fn run_fetch(
        self: Rc<Self>,
        fetch: Rc<Fetch>,
        host: usize,
        mut outdated_percent: u64,
    ) {
        fetch.preceding_tick.set(self.highest_issued_tick.get());
        while fetch.result.get().is_none() {
            if fetch.has_new_session.take() || fetch.start_count.get() == 0 {
                fetch.start_count.set(fetch.start_count.get() + 1);
                fetch
                    .sessions
                    .replace(self.members.borrow().iter().map(|state| state.session).collect());
                fetch.answers.take();
            }
            let cached = self.choose_configuration(std::mem::take(&mut outdated_percent));
            for member in self.list_members(cached) {
                self.spawn_task(self.clone().query_member(fetch.clone(), member, host, cached));
            }
            self.sleep_for(if self.is_sequencer_only { 60 } else { 20 } * HOP).await;
        }
    }

    /// Returns the configuration under which a new fetch completes.
    pub async fn complete_fetch(self: &Rc<Self>, outdated_percent: u64) -> usize {
        let fetch = Rc::new(Fetch::default());
        self.spawn_task(self.clone().run_fetch(
            fetch.clone(),
            self.draw_below(6) as usize,
            outdated_percent,
        ));
        self.wait_until(|| fetch.result.get().is_some()).await;
        fetch.result.get().unwrap().0
    }

    /// Returns the first timestamp of an issued tick above `carried_timestamp`, directly or through a relay.
    pub async fn fetch_timestamp(self: &Rc<Self>, host: usize, carried_timestamp: u64) -> u64 {
        let (relay, carried) =
            (self.draw_below(self.route_count) as usize, carried_timestamp / self.tick_size);
        let is_relayed = relay < 2;
        let mut shared = None;
        if is_relayed {
            self.await_hop().await;
            shared = self.relay_fetches.borrow()[relay].clone().filter(|fetch| {
                fetch.result.get().is_none()
                    && !(fetch.start_count.get() > 0 && self.has_clause(Clause::R72LaterFetch))
            });
        }
        let fetch = shared.unwrap_or_else(|| {
            let (fetch, model) = (Rc::new(Fetch::default()), self.clone());
            if is_relayed {
                self.relay_fetches.borrow_mut()[relay] = Some(fetch.clone());
            }
            let started = fetch.clone();
            self.spawn_task(async move {
                model.sleep_for(model.draw_below(3 * HOP) * u64::from(is_relayed)).await;
                model.run_fetch(started, if is_relayed { relay } else { host }, 30).await
            });
            fetch
        });
        fetch.highest_tick.set(fetch.highest_tick.get().max(carried));
        self.wait_until(|| fetch.result.get().is_some()).await;
        if is_relayed {
            self.await_hop().await;
        }
        fetch.result.get().unwrap().1 * self.tick_size
    }
}
