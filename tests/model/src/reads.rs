//! Reads without locks, feeds and captures (R77, R79, R82, R83).

use std::cell::RefCell;
use std::rc::Rc;

use crate::Clause;
use crate::model::{HOP, Model, NEVER, PARTITION_COUNT};
use crate::partition::{Intent, Primary};
use crate::transaction::{Kind, Transaction};

impl Model {
    /// Asks the home of `intent` to commit it only above `timestamp`. The answer needs no round of R2.
    pub async fn push_intent(self: Rc<Self>, primary: Rc<Primary>, intent: Intent, timestamp: u64) {
        self.slow_percent.set(self.choose_item(&[0, 0, 30]));
        self.await_hop().await;
        let (home, transaction) = (self.route_request(intent.home.partition), &intent.transaction);
        self.activate_version(&home);
        // The starter may be deposed, and its `Execute` may not have arrived.
        let can_promise = match Rc::ptr_eq(&home, &intent.home) {
            true => !transaction.is_decided.get() || !self.has_clause(Clause::R82Undecided),
            false => !self.has_clause(Clause::R82Starter) && !transaction.is_decided.get(),
        };
        if !can_promise {
            return;
        }
        home.raise_clock(if self.has_clause(Clause::R82Raise) { timestamp } else { 0 });
        let promised = home.clock.get().max(timestamp);
        self.await_hop().await;
        if let Some(index) = primary.find_intent(transaction) {
            self.count_event("pushed intents");
            primary.raise_clock(promised);
            let vote = &mut primary.intents.borrow_mut()[index].vote;
            *vote = promised.max(*vote);
        }
    }

    pub fn push_intents(self: &Rc<Self>, primary: &Rc<Primary>, timestamp: u64) {
        for intent in primary.intents.borrow().iter().filter(|intent| intent.vote < timestamp) {
            if self.draw_chance(self.push_percent) {
                self.spawn_task(self.clone().push_intent(
                    primary.clone(),
                    intent.clone(),
                    timestamp,
                ));
            }
        }
    }

    /// Returns the timestamp at which `primary` has read, which only a stale read lowers.
    pub async fn read_share(
        self: &Rc<Self>,
        primary: &Rc<Primary>,
        read: &Transaction,
    ) -> Option<u64> {
        let mut timestamp = read.timestamp.get();
        self.wait_until(|| primary.is_ready.get()).await;
        (!primary.has_resigned.get()).then_some(())?;
        primary.raise_clock(if self.has_clause(Clause::R77Raise) { timestamp } else { 0 });
        let find_lowest_vote =
            || primary.find_lowest_vote(|row| read.find_operation(row).is_some());
        if read.kind == Kind::Strict {
            self.push_intents(primary, timestamp);
            let is_final = || find_lowest_vote() >= timestamp;
            self.wait_until(|| {
                is_final() || primary.has_resigned.get() || !self.has_clause(Clause::R77Wait)
            })
            .await;
        } else if self.has_clause(Clause::R83LowestVote) {
            timestamp = timestamp.min(find_lowest_vote());
        }
        let has_floor = self.has_clause(if read.kind == Kind::Strict {
            Clause::R77Floor
        } else {
            Clause::R83Floor
        });
        if primary.has_resigned.get() || timestamp < primary.floor.get() && has_floor {
            return None;
        }
        for (row, _) in read.iterate_operations(primary.partition) {
            read.set_result(
                row,
                self.compute_value(&primary.log.borrow(), row, timestamp, primary.history_start),
            );
        }
        (!self.has_clause(Clause::R77Round) || self.confirm_output(primary).await)
            .then_some(timestamp)
    }

    /// Reads every partition of `read` at its timestamp, and returns their answers.
    pub async fn run_pass(self: &Rc<Self>, read: &Rc<Transaction>) -> Option<Vec<u64>> {
        let (answers, partitions) = (Rc::new(RefCell::new(Vec::new())), read.list_partitions());
        for &partition in &partitions {
            let (model, read, answers) = (self.clone(), read.clone(), answers.clone());
            self.spawn_task(async move {
                model.slow_percent.set(model.choose_item(&[0, 10, 60]));
                model.await_hop().await;
                let primary = model.route_request(partition);
                model.activate_version(&primary);
                let answer = model.read_share(&primary, &read).await;
                answers.borrow_mut().push(answer);
            });
        }
        self.wait_until(|| answers.borrow().len() == partitions.len()).await;
        answers.take().into_iter().collect()
    }

    pub async fn run_read(self: &Rc<Self>, read: &Rc<Transaction>) {
        for _ in 0..3 {
            self.await_hop().await;
            let home = self.route_request(self.draw_below(PARTITION_COUNT as u64) as usize);
            self.activate_version(&home);
            self.wait_until(|| home.is_ready.get()).await;
            let needs_fetch = if read.kind == Kind::Strict {
                self.has_clause(Clause::R77Fetch)
            } else {
                self.draw_chance(70)
            };
            read.timestamp.set(if needs_fetch {
                self.fetch_timestamp(home.host, 0).await
            } else {
                home.clock.get()
            });
            for _ in 0..2 {
                let Some(answers) = self.run_pass(read).await else { break };
                read.timestamp.set(*answers.iter().min().unwrap());
                if answers.iter().all(|&answer| answer == answers[0])
                    || !self.has_clause(Clause::R83SameTimestamp)
                {
                    return self.finish_transaction(read).await;
                }
                self.count_event("second passes of stale reads");
            }
            self.count_event("repeated reads");
        }
    }

    /// Reads a page of each partition, and cuts their logs at an arbitrary timestamp that all have resolved.
    pub async fn run_capture(self: &Rc<Self>, capture: &Rc<Transaction>) {
        let (mut cut, mut logs) = (NEVER, Vec::new());
        for partition in capture.list_partitions() {
            self.await_hop().await;
            let primary = self.route_request(partition);
            if primary.is_legacy.get() {
                primary.raise_clock(self.read_wall_clock(primary.host) * self.tick_size);
            } else if self.draw_chance(70) {
                let timestamp = self.fetch_for_primary(&primary, 0).await;
                self.push_intents(&primary, timestamp);
                self.sleep_for(self.draw_below(6 * HOP)).await;
            }
            let lowest_vote = if self.has_clause(Clause::R79LowestVote) {
                primary.find_lowest_vote(|_| true)
            } else {
                NEVER
            };
            let (resolved, log) =
                (primary.clock.get().min(lowest_vote), primary.log.borrow().clone());
            if !primary.is_serving()
                || self.has_clause(Clause::R79Round) && !self.confirm_output(&primary).await
            {
                return;
            }
            self.pages.borrow_mut().push((partition, resolved, log.len()));
            cut = cut.min(resolved);
            logs.push((partition, log));
        }
        capture.timestamp.set(
            cut.saturating_sub(self.draw_below(2) * self.draw_below(10 * HOP * self.tick_size)),
        );
        for (partition, log) in logs {
            for (row, _) in capture.iterate_operations(partition) {
                capture.set_result(row, self.compute_value(&log, row, capture.timestamp.get(), 0));
            }
        }
        self.finish_transaction(capture).await;
    }
}
