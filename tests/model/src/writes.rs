//! Transactions with locks (R13, R24, R25, R74 to R76).

use std::rc::Rc;

use crate::Clause;
use crate::model::{HOP, Model, NEVER, PARTITION_COUNT};
use crate::partition::{Intent, Log, Primary, Record};
use crate::transaction::{Kind, Operation, Transaction};

pub(crate) const ATTEMPT_TIMEOUT: u64 = 250 * HOP;

pub(crate) enum Verdict {
    Wait,
    Admit,
    Fail(usize),
}

impl Model {
    /// Returns `row` at `timestamp`. The entries below `history_start` cannot be undone.
    pub fn compute_value(
        &self,
        log: &Log,
        row: usize,
        timestamp: u64,
        history_start: usize,
    ) -> i64 {
        log.iter().enumerate().fold(
            self.initial_stock,
            |value, (index, (_, record))| match record {
                Record::Commit(transaction, time)
                    if *time <= timestamp || index < history_start =>
                {
                    match transaction.find_operation(row) {
                        Some(Operation::Put(new_value)) => new_value,
                        Some(Operation::Add(amount)) => value + amount,
                        _ => value,
                    }
                }
                _ => value,
            },
        )
    }

    pub fn test_locks(&self, primary: &Primary, transaction: &Transaction) -> Verdict {
        if !primary.is_serving() {
            return Verdict::Wait;
        }
        for (row, operation) in transaction.iterate_operations(primary.partition) {
            let (mut lowest, mut highest) = (0, 0);
            for intent in primary.intents.borrow().iter() {
                match (intent.transaction.find_operation(row), operation) {
                    (None, _) | (Some(Operation::Get), Operation::Get) => {}
                    (Some(Operation::Add(amount)), Operation::Add(_)) => {
                        (lowest, highest) = (lowest + amount.min(0), highest + amount.max(0))
                    }
                    _ => return Verdict::Wait,
                }
            }
            if let Operation::Add(amount) = operation {
                let value = self.compute_value(&primary.log.borrow(), row, NEVER, 0) + amount;
                if value + lowest < 0 {
                    return if value + highest < 0 { Verdict::Fail(row) } else { Verdict::Wait };
                }
            }
        }
        Verdict::Admit
    }

    pub fn read_current_rows(&self, primary: &Primary, transaction: &Transaction) {
        for (row, _) in transaction.iterate_operations(primary.partition) {
            transaction.set_result(row, self.compute_value(&primary.log.borrow(), row, NEVER, 0));
        }
    }

    pub async fn finish_transaction(&self, transaction: &Rc<Transaction>) {
        self.await_hop().await;
        transaction.end.set(self.now.get());
        if !transaction.has_writes() {
            self.history.borrow_mut().push(transaction.clone());
        }
    }

    pub async fn report_failure(&self, primary: &Primary, transaction: &Transaction, row: usize) {
        let Some(Operation::Add(amount)) = transaction.find_operation(row) else { unreachable!() };
        let failure = Transaction::new(
            transaction.number,
            Kind::Failure,
            vec![(row, Operation::FailedAdd(amount))],
        );
        failure.begin.set(transaction.begin.get());
        failure.timestamp.set(primary.clock.get());
        failure.is_legacy.set(transaction.is_legacy.get());
        if self.confirm_output(primary).await {
            self.finish_transaction(&failure).await;
        }
    }

    pub async fn prepare_intent(
        self: Rc<Self>,
        partition: usize,
        transaction: Rc<Transaction>,
        home: Rc<Primary>,
    ) {
        self.slow_percent.set(self.choose_item(&[
            self.slow_percent.get(),
            self.slow_percent.get(),
            50,
        ]));
        self.await_hop().await;
        let (primary, mut has_fetched) =
            (self.route_request(partition), !self.has_clause(Clause::R76Participant));
        let mut failed_row = None;
        loop {
            self.wait_until(|| !matches!(self.test_locks(&primary, &transaction), Verdict::Wait))
                .await;
            match self.test_locks(&primary, &transaction) {
                Verdict::Fail(row) if self.has_ordered_failures => break failed_row = Some(row),
                Verdict::Fail(row) if has_fetched || primary.is_legacy.get() => {
                    return self.report_failure(&primary, &transaction, row).await;
                }
                Verdict::Fail(_) => has_fetched = self.fetch_for_primary(&primary, 0).await > 0,
                _ => break,
            }
        }
        if primary.is_legacy.get() {
            primary.raise_clock(self.read_wall_clock(primary.host) * self.tick_size);
        }
        let (vote, is_legacy) = (primary.clock.get(), primary.is_legacy.get());
        let holder = failed_row.map_or(transaction.clone(), |row| {
            let mut guard =
                Transaction::new(transaction.number, Kind::Locking, vec![(row, Operation::Get)]);
            Rc::get_mut(&mut guard).unwrap().is_decided = transaction.is_decided.clone();
            guard
        });
        let intent = Intent { transaction: holder, home: home.clone(), vote };
        self.read_current_rows(&primary, &transaction);
        primary.append_record(Record::Intent(intent.clone()));
        primary.intents.borrow_mut().push(intent.clone());
        self.spawn_task(self.clone().ask_home(primary.clone(), intent));
        if self.confirm_output(&primary).await {
            self.await_hop().await;
            if !is_legacy {
                self.activate_version(&home);
            }
            transaction.failed_row.set(transaction.failed_row.get().or(failed_row));
            transaction.votes.borrow_mut().push(vote);
        }
    }

    /// Delivers a `Commit` or an `Abort` with the timestamp or the clock of its sender.
    pub async fn resolve_intent(
        self: Rc<Self>,
        partition: usize,
        record: Record,
        timestamp: u64,
        is_sender_legacy: bool,
    ) {
        self.await_hop().await;
        let primary = self.get_primary(partition);
        if !is_sender_legacy {
            self.activate_version(&primary);
        }
        let (Record::Commit(transaction, _) | Record::Release(transaction)) = &record else {
            unreachable!()
        };
        let Some(index) = primary.find_intent(transaction).filter(|_| !primary.has_resigned.get())
        else {
            return;
        };
        primary.intents.borrow_mut().remove(index);
        if matches!(record, Record::Release(_)) || self.has_clause(Clause::R74CommitRaises) {
            primary.raise_clock(timestamp);
        }
        primary.append_record(record);
    }

    /// Applies R10. No decision lists an intent that only reads, so its answer is "aborted".
    pub async fn ask_home(
        self: Rc<Self>,
        primary: Rc<Primary>,
        Intent { transaction, home: starter, .. }: Intent,
    ) {
        let partition = primary.partition;
        self.sleep_for(self.draw_below(self.choose_item(&[10, 200]) * HOP)).await;
        while primary.find_intent(&transaction).is_some()
            && self.get_primary(partition).epoch == primary.epoch
        {
            let (home, is_legacy) =
                (self.route_request(starter.partition), primary.is_legacy.get());
            self.await_hop().await;
            if !is_legacy {
                self.activate_version(&home);
            }
            self.wait_until(|| home.epoch != starter.epoch || transaction.is_decided.get()).await;
            if home.epoch < starter.epoch || !home.is_serving() {
                self.sleep_for(5 * HOP).await;
                continue;
            }
            let is_decision = |entry: &(u64, Record)| matches!(&entry.1, Record::Commit(decided, _) if decided.number == transaction.number);
            let (record, timestamp) = if transaction.writes_partition(partition)
                && home.log.borrow().iter().any(is_decision)
            {
                (
                    Record::Commit(transaction.clone(), transaction.timestamp.get()),
                    transaction.timestamp.get(),
                )
            } else {
                let clock =
                    if self.has_clause(Clause::R74InquiryRaises) { home.clock.get() } else { 0 };
                (Record::Release(transaction.clone()), clock)
            };
            let is_home_legacy = home.is_legacy.get();
            if self.confirm_output(&home).await {
                self.clone().resolve_intent(partition, record, timestamp, is_home_legacy).await;
            }
        }
    }

    /// Awaits the votes, the fetch and the home's locks. Returns `Verdict::Wait` if the attempt must abort.
    pub async fn await_verdict(
        self: &Rc<Self>,
        home: &Rc<Primary>,
        transaction: &Rc<Transaction>,
    ) -> Verdict {
        let participant_count = transaction.list_partitions().len() - 1;
        let deadline = self.now.get() + ATTEMPT_TIMEOUT;
        let needs_fetch = self.has_clause(match participant_count {
            _ if !transaction.has_writes() => Clause::R75LockedRead,
            0 => Clause::R75SinglePartition,
            _ => Clause::R75MultiPartition,
        });
        if !self.has_clause(Clause::R76Home)
            && let failure @ Verdict::Fail(_) = self.test_locks(home, transaction)
        {
            return failure;
        }
        let model = self.clone();
        self.spawn_task(async move { model.sleep_for(ATTEMPT_TIMEOUT).await });
        let skips_fetch = self.has_ordered_failures && !self.has_clause(Clause::R76Guards);
        if skips_fetch {
            let has_all_votes = || transaction.votes.borrow().len() == participant_count;
            self.wait_until(|| self.now.get() >= deadline || has_all_votes()).await;
        }
        if needs_fetch
            && !home.is_legacy.get()
            && !(skips_fetch && transaction.failed_row.get().is_some())
        {
            self.fetch_for_primary(home, 0).await;
        }
        loop {
            self.wait_until(|| {
                self.now.get() >= deadline
                    || transaction.votes.borrow().len() == participant_count
                        && !matches!(self.test_locks(home, transaction), Verdict::Wait)
            })
            .await;
            let is_upgraded = !home.is_legacy.get();
            if self.now.get() >= deadline {
                return Verdict::Wait;
            }
            if self.has_clause(Clause::R74AboveVotes) {
                transaction.votes.borrow().iter().for_each(|&vote| home.raise_clock(vote));
            }
            if !is_upgraded {
                home.raise_clock(self.read_wall_clock(home.host) * self.tick_size);
            } else if (home.clock.get() + 1).is_multiple_of(self.tick_size)
                && self.has_clause(Clause::R74Counter)
            {
                self.count_event("exhausted ticks");
                self.fetch_for_primary(home, home.clock.get()).await;
                continue;
            }
            return transaction
                .failed_row
                .get()
                .map_or_else(|| self.test_locks(home, transaction), Verdict::Fail);
        }
    }

    pub async fn run_locking(self: &Rc<Self>, transaction: &Rc<Transaction>) {
        let home = self.route_request(transaction.operations[0].0 % PARTITION_COUNT);
        let mut participants = transaction.list_partitions();
        participants.retain(|&partition| partition != home.partition);
        for &partition in &participants {
            self.spawn_task(self.clone().prepare_intent(
                partition,
                transaction.clone(),
                home.clone(),
            ));
        }
        self.await_hop().await;
        let verdict = self.await_verdict(&home, transaction).await;
        transaction.is_decided.set(true);
        let is_legacy = home.is_legacy.get();
        let send_resolution = |partition, record, timestamp| {
            self.spawn_task(self.clone().resolve_intent(partition, record, timestamp, is_legacy))
        };
        if !matches!(verdict, Verdict::Admit) {
            let (release, clock) = (Record::Release(transaction.clone()), home.clock.get());
            participants.iter().for_each(|&other| send_resolution(other, release.clone(), clock));
            if transaction.failed_row.get().is_some() && matches!(verdict, Verdict::Fail(_)) {
                self.count_event("ordered failures");
            }
            if let Verdict::Fail(row) = verdict {
                self.report_failure(&home, transaction, row).await;
            }
            return;
        }
        let timestamp = home.clock.get() + 1;
        home.raise_clock(timestamp);
        transaction.timestamp.set(timestamp);
        self.read_current_rows(&home, transaction);
        if transaction.has_writes() {
            home.append_record(Record::Commit(transaction.clone(), timestamp));
        }
        for &partition in participants.iter().filter(|&&other| !transaction.writes_partition(other))
        {
            let clock = if self.has_clause(Clause::R74ReleaseRaises) { timestamp } else { 0 };
            send_resolution(partition, Record::Release(transaction.clone()), clock); // Before the round of R2.
        }
        if self.confirm_output(&home).await {
            for &partition in
                participants.iter().filter(|&&other| transaction.writes_partition(other))
            {
                if self.draw_chance(self.commit_loss_percent) {
                    self.count_event("lost commit messages");
                } else {
                    send_resolution(
                        partition,
                        Record::Commit(transaction.clone(), timestamp),
                        timestamp,
                    );
                }
            }
            self.finish_transaction(transaction).await;
        }
    }
}
