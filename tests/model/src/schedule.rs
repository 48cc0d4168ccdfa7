//! Draws the parameters and the faults of a schedule, and runs it.

use std::rc::Rc;

use crate::model::{HOP, Model, NEVER, PARTITION_COUNT};
use crate::partition::{Record, Replica};
use crate::sequencer::{Disk, Member};
use crate::{Clause, FIRST_FOCUSED_SEED, FIRST_SEQUENCER_SEED};

impl Model {
    pub fn run_schedule(seed: u64, removed_clause: Option<Clause>) -> Rc<Self> {
        let model = Rc::new(Self::draw_parameters(seed, removed_clause));
        let has_five_members = model.draw_chance(50);
        model.start_cluster(has_five_members);
        model.spawn_load_and_faults(has_five_members);
        model.run_tasks();
        model.collect_committed_writes();
        model
    }

    pub(crate) fn draw_parameters(seed: u64, removed_clause: Option<Clause>) -> Self {
        let is_sequencer_only = seed >= FIRST_SEQUENCER_SEED;
        let (is_focused, random_state) =
            (seed >= FIRST_FOCUSED_SEED && !is_sequencer_only, seed.into());
        let mut model =
            Self { removed_clause, is_focused, is_sequencer_only, random_state, ..Self::default() };
        model.random_state.set(model.draw_below(NEVER));
        model.max_delay = model.choose_item(&[15, 40, 120]) * HOP;
        model.route_count = model.choose_item(&[1, 4, 100]);
        model.start_interval = model.choose_item(&[2, 30, 30]) * HOP;
        model.initial_stock = model.choose_item(&[2, 4, 50, 50]);
        model.tick_size = model.choose_item(&[2, 3, 4096]);
        model.push_percent = model.choose_item(&[0, 50, 100]);
        model.commit_loss_percent = model.choose_item(&[0, 0, 30]);
        model.has_ordered_failures = model.draw_chance(40);
        model.has_excess_faults = is_sequencer_only && model.draw_chance(20);
        let has_upgrade = model.draw_chance(25) && seed < FIRST_FOCUSED_SEED;
        model.activation_time = has_upgrade.then(|| model.draw_below(30 * HOP));
        model.has_version_4.set(!has_upgrade);
        model.start_interval += u64::from(has_upgrade) * model.choose_item(&[0, 30]) * HOP;
        model.checks_time = model.activation_time.is_none() && model.draw_chance(15);
        let (skew, wrong_zone) = (model.choose_item(&[0, 30, 10_000]) * HOP, model.draw_below(3));
        let rates = model.choose_item(&[&[0][..], &[1], &[0, 1, 1, 3]]);
        let draw_clock = |host: u64| match model.checks_time {
            true => (skew * u64::from(host % 3 == wrong_zone), 1),
            false => (model.draw_below(skew + 1), model.choose_item(rates)),
        };
        model.wall_clocks.replace((0..6).map(draw_clock).collect());
        model
    }

    pub(crate) fn start_cluster(self: &Rc<Self>, has_five_members: bool) {
        let member_count =
            if has_five_members && self.has_clause(Clause::R71FiveMembers) { 5 } else { 3 };
        self.publish_configuration(vec![(0..member_count).collect()]);
        for host in 0..member_count {
            let disk = Disk { ceiling: 1, configuration: 0 };
            let member = Member {
                host,
                tick: 1,
                disk,
                old_disk: disk,
                is_active: true,
                ..Member::default()
            };
            self.members.borrow_mut().push(member);
        }
        if let Some(time) = self.activation_time {
            self.spawn_task(self.clone().finalize_upgrade(time));
        }
        for partition in 0..PARTITION_COUNT {
            let is_legacy = self.activation_time.is_some();
            let create_replica =
                |_| Replica { epoch: 0, log: vec![(0, Record::Barrier)], is_legacy };
            self.replicas.borrow_mut().push((0..3).map(create_replica).collect());
            self.primaries.borrow_mut().push(Vec::new());
            self.install_primary(partition, &[0, 1, 2], 0, 1).is_ready.set(true);
        }
    }

    pub(crate) fn spawn_load_and_faults(self: &Rc<Self>, has_five_members: bool) {
        let (is_focused, is_sequencer_only) = (self.is_focused, self.is_sequencer_only);
        for _ in 0..if is_sequencer_only { 4 } else { 0 } {
            let caller = self.clone();
            self.slow_percent.set(self.choose_item(&[0, 0, 25]));
            self.spawn_task(async move {
                for _ in 0..6 {
                    caller.sleep_for(caller.draw_below(30 * HOP)).await;
                    caller.complete_fetch(50).await;
                }
            });
        }
        for (index, chain) in
            self.draw_chains().into_iter().enumerate().filter(|_| !is_sequencer_only)
        {
            let shares: &[u64] = if index == 0 { &[0, 0, 10] } else { &[0, 10, 25, 50] };
            self.slow_percent.set(self.choose_item(shares));
            self.spawn_task(self.clone().run_chain(chain));
        }
        let favored = self.draw_below(3) as usize;
        let change_count = self.choose_item(if is_focused { &[1, 2, 2] } else { &[0, 0, 1, 2, 4] });
        for _ in 0..if is_sequencer_only { 0 } else { change_count } {
            self.slow_percent.set(self.choose_item(&[0, 0, 40]));
            let partition =
                if is_focused { 0 } else { self.choose_item(&[0, 1, 2, favored, favored]) };
            match self.draw_chance(60) {
                true => self.spawn_task(self.clone().fail_over(partition)),
                false => self.spawn_task(self.clone().hand_over(partition)),
            }
        }
        self.slow_percent.set(self.choose_item(&[0, 0, 20]));
        let counts: &[u64] = if is_focused {
            &[0]
        } else if is_sequencer_only {
            &[0, 2, 4, 6]
        } else {
            &[0, 0, 1, 3]
        };
        self.spawn_task(self.clone().change_members(self.choose_item(counts), !has_five_members));
        self.spawn_task(self.clone().inject_faults(has_five_members, self.choose_item(counts)));
    }

    /// Adds the committed writes to the history, including those whose response was lost.
    pub(crate) fn collect_committed_writes(&self) {
        for partition in 0..PARTITION_COUNT {
            for (_, record) in self.get_primary(partition).log.borrow().iter() {
                let mut history = self.history.borrow_mut();
                if let Record::Commit(transaction, _) = record
                    && !history.iter().any(|known| Rc::ptr_eq(known, transaction))
                {
                    history.push(transaction.clone());
                }
            }
        }
    }

    /// Breaks the reference cycles between primaries and intents.
    pub fn release_primaries(&self) {
        for primary in self.primaries.take().concat() {
            primary.log.take();
            primary.intents.take();
        }
    }
}
