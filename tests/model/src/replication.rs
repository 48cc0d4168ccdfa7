//! Replication, failover, handover and the upgrade (R2, R17, R78, R81).

use std::rc::Rc;

use crate::Clause;
use crate::model::{HOP, Model};
use crate::partition::{Intent, Primary, Record, get_log_position};

impl Model {
    pub fn get_primary(&self, partition: usize) -> Rc<Primary> {
        self.primaries.borrow()[partition].last().unwrap().clone()
    }

    pub fn route_request(&self, partition: usize) -> Rc<Primary> {
        let primaries = &self.primaries.borrow()[partition];
        primaries[primaries.len().saturating_sub(1 + usize::from(self.draw_chance(25)))].clone()
    }

    pub async fn fetch_for_primary(
        self: &Rc<Self>,
        primary: &Primary,
        carried_timestamp: u64,
    ) -> u64 {
        let timestamp = self.fetch_timestamp(primary.host, carried_timestamp).await;
        primary.raise_clock(timestamp);
        timestamp
    }

    pub fn save_log(&self, primary: &Primary) -> bool {
        let own = &mut self.replicas.borrow_mut()[primary.partition][primary.replica_index];
        if own.epoch == primary.epoch {
            own.log = primary.log.borrow().clone();
        }
        own.epoch == primary.epoch
    }

    /// Runs one round of R2. Returns whether the output leaves the primary, or a follower under R17.
    pub async fn confirm_output(&self, primary: &Primary) -> bool {
        if !self.save_log(primary) {
            return false;
        }
        let (log, is_legacy) = (primary.log.borrow().clone(), primary.is_legacy.get());
        self.await_hop().await;
        {
            let index = (primary.replica_index + 1 + self.draw_below(2) as usize) % 3;
            let follower = &mut self.replicas.borrow_mut()[primary.partition][index];
            if follower.epoch > primary.epoch {
                return false;
            }
            (follower.epoch, follower.is_legacy) = (primary.epoch, follower.is_legacy && is_legacy);
            if get_log_position(&log) > get_log_position(&follower.log) {
                follower.log = log;
            }
        }
        if self.draw_chance(50) {
            self.await_hop().await;
        }
        true
    }

    pub fn install_primary(
        self: &Rc<Self>,
        partition: usize,
        voters: &[usize],
        winner: usize,
        epoch: u64,
    ) -> Rc<Primary> {
        let (mut log, is_legacy) = {
            let replicas = &mut self.replicas.borrow_mut()[partition];
            voters.iter().for_each(|&voter| replicas[voter].epoch = epoch);
            replicas[winner].is_legacy =
                voters.iter().all(|&voter| replicas[voter].is_legacy) && !self.has_version_3.get();
            (replicas[winner].log.clone(), replicas[winner].is_legacy)
        };
        let (mut intents, mut clock) = (Vec::<Intent>::new(), 0);
        for (_, record) in &log {
            match record {
                Record::Barrier => {}
                Record::Intent(intent) => intents.push(intent.clone()),
                Record::Commit(transaction, _) | Record::Release(transaction) => {
                    intents.retain(|intent| intent.transaction.number != transaction.number)
                }
            }
            if let Record::Intent(Intent { vote: timestamp, .. }) | Record::Commit(_, timestamp) =
                record
            {
                clock = clock.max(*timestamp);
            }
        }
        if is_legacy || !self.has_version_4.get() && self.has_clause(Clause::R81OldClocks) {
            // An oracle replaces R28.
            clock = self.primaries.borrow()[partition]
                .iter()
                .fold(clock, |sum, old| sum.max(old.clock.get()));
        }
        log.push((epoch, Record::Barrier));
        let primary = Rc::new(Primary {
            partition,
            replica_index: winner,
            epoch,
            host: self.draw_below(6) as usize,
            history_start: log.len(),
            log: log.into(),
            intents: intents.clone().into(),
            clock: clock.into(),
            floor: clock.into(),
            is_ready: is_legacy.into(),
            has_resigned: false.into(),
            is_legacy: is_legacy.into(),
        });
        self.primaries.borrow_mut()[partition].push(primary.clone());
        intents
            .into_iter()
            .for_each(|intent| self.spawn_task(self.clone().ask_home(primary.clone(), intent)));
        if let Some(time) = self.activation_time.filter(|_| is_legacy) {
            let (model, primary) = (self.clone(), primary.clone());
            self.spawn_task(async move {
                let range = model.choose_item(&[3, 30, 200]) * HOP;
                model
                    .sleep_for(time.saturating_sub(model.now.get()) + model.draw_below(range))
                    .await;
                model.activate_version(&primary);
            });
        }
        primary
    }

    /// Makes `primary` serve once a fetch has passed its clock.
    pub fn start_primary(self: &Rc<Self>, primary: &Rc<Primary>) {
        let (model, primary) = (self.clone(), primary.clone());
        primary.is_ready.set(false);
        self.spawn_task(async move {
            model.fetch_for_primary(&primary, 0).await;
            primary.floor.set(primary.clock.get());
            primary.is_ready.set(true);
        });
    }

    pub fn activate_version(&self, primary: &Primary) {
        if primary.is_legacy.replace(false) {
            self.replicas.borrow_mut()[primary.partition][primary.replica_index].is_legacy = false;
        }
    }

    /// Runs the steps of R81: activates version 3 on all servers, passes their clocks, and activates version 4.
    pub async fn finalize_upgrade(self: Rc<Self>, start_time: u64) {
        self.sleep_for(start_time).await;
        let (mut visited, mut highest) = (Vec::<Rc<Primary>>::new(), 0);
        if !self.has_clause(Clause::R81AllServers) {
            visited.push(self.get_primary(self.draw_below(3) as usize));
        }
        loop {
            let mut primaries = self.primaries.borrow().concat();
            primaries.retain(|primary| !visited.iter().any(|other| Rc::ptr_eq(primary, other)));
            if primaries.is_empty() {
                break;
            }
            let primary = self.choose_item(&primaries);
            self.await_hop().await;
            self.activate_version(&primary);
            highest = highest.max(primary.clock.get());
            visited.push(primary);
        }
        self.has_version_3.set(true);
        self.sleep_for(self.draw_below(self.choose_item(&[1, 1, 60]) * HOP)).await;
        self.fetch_timestamp(0, if self.has_clause(Clause::R81Carry) { highest } else { 0 }).await;
        self.has_version_4.set(true);
    }

    /// Elects a primary with two votes, or with three as after a power cut, which also steps a wall clock.
    pub async fn fail_over(self: Rc<Self>, partition: usize) {
        self.sleep_for(self.draw_below(self.start_interval + 40 * HOP)).await;
        let mut early_timestamp = None;
        if !self.has_clause(Clause::R78AfterElection) {
            early_timestamp = Some(self.fetch_timestamp(0, 0).await);
            self.await_hop().await;
        }
        let old = self.get_primary(partition);
        if self.draw_chance(50) {
            self.save_log(&old);
        }
        let absent = self.draw_below(4) as usize;
        let voters: Vec<usize> = (0..3).filter(|&voter| voter != absent).collect();
        let get_position =
            |voter: &&usize| get_log_position(&self.replicas.borrow()[partition][**voter].log);
        let winner = *voters.iter().max_by_key(get_position).unwrap();
        if voters.len() == 3 && !self.checks_time {
            self.wall_clocks.borrow_mut()[self.draw_below(6) as usize].0 =
                self.draw_below(1_000 * HOP);
        }
        self.count_event("failovers");
        let primary = self.install_primary(partition, &voters, winner, old.epoch + 1);
        if early_timestamp.is_some() || !self.has_clause(Clause::R78Fetch) {
            primary.raise_clock(early_timestamp.unwrap_or(0));
            primary.is_ready.set(true);
        } else if !primary.is_legacy.get() {
            self.start_primary(&primary);
        }
    }

    /// The sender of the notice may resume in its epoch. Without [`Clause::R78Handover`], the notice's clock replaces the fetch.
    pub async fn hand_over(self: Rc<Self>, partition: usize) {
        self.sleep_for(self.draw_below(self.start_interval + 40 * HOP)).await;
        let old = self.get_primary(partition);
        if old.has_resigned.replace(true) {
            return;
        }
        self.save_log(&old);
        let is_ready =
            old.is_ready.get() && !old.is_legacy.get() && !self.has_clause(Clause::R78Handover);
        let (clock, log, is_legacy) =
            (old.clock.get(), old.log.borrow().clone(), old.is_legacy.get());
        self.await_hop().await;
        if self.draw_chance(40) {
            self.count_event("abandoned handovers");
            old.has_resigned.set(false);
            self.sleep_for(self.draw_below(20 * HOP)).await;
        }
        let successor = (old.replica_index + 1) % 3;
        let voters = [successor, (successor + 1 + self.draw_below(2) as usize) % 3];
        let get_position =
            |voter: usize| get_log_position(&self.replicas.borrow()[partition][voter].log);
        let is_outdated = voters.iter().any(|&voter| get_position(voter) > get_log_position(&log));
        if self.get_primary(partition).epoch != old.epoch || is_outdated {
            return old.has_resigned.set(false);
        }
        {
            let replica = &mut self.replicas.borrow_mut()[partition][successor];
            (replica.log, replica.is_legacy) = (log, replica.is_legacy && is_legacy);
        }
        self.count_event("handovers");
        let primary = self.install_primary(partition, &voters, successor, old.epoch + 1);
        if is_ready {
            primary.raise_clock(clock);
            primary.floor.set(primary.clock.get());
            primary.is_ready.set(true);
        } else if !primary.is_legacy.get() {
            self.start_primary(&primary);
        }
    }
}
