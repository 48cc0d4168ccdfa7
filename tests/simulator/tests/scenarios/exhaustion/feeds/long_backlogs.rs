//! A backlog that is read through windows yields the changes of one that is read at once.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::feed::{ChangePage, FeedRequest, ReadOptions, Receipt};
use stampede_protocol::frame::decode;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{call_feed, create_feed};
use stampede_sim::{Options, Simulation, Ticket, Verdict};

use crate::support::*;

const TABLES: [&str; 2] = [TABLE, "stock"];
const SHARED_ROW_COUNT: usize = 6;

/// Reads `PARTICIPANT`, and keeps the encoded changes.
struct Consumer {
    name: &'static str,
    max_bytes: u32,
    receipt: Option<Receipt>,
    next_change_bytes: u32,
    changes: Vec<u8>,
}

impl Consumer {
    fn create_feed(simulation: &mut Simulation, name: &'static str, max_bytes: u32) -> Self {
        create_feed(simulation, name, &TABLES, u64::MAX);
        Self { name, max_bytes, receipt: None, next_change_bytes: 0, changes: Vec::new() }
    }

    /// Returns whether more changes follow.
    fn read_page(&mut self, simulation: &mut Simulation) -> bool {
        let max_bytes = Some(self.max_bytes.max(self.next_change_bytes));
        let (name, options) = (self.name.to_owned(), ReadOptions { feed_id: None, max_bytes });
        let request =
            FeedRequest::Advance { name, receipt: self.receipt, needs_page: true, options };
        let results = call_feed(simulation, PARTICIPANT, &request);
        let page: ChangePage = decode(&results).unwrap();
        (self.receipt, self.next_change_bytes) = (Some(page.receipt), page.next_change_bytes);
        self.changes.extend(page.changes);
        page.has_more
    }
}

fn create_row(rng: &mut SmallRng) -> Row {
    // A change holds a copy of the larger row.
    let note_bytes = if rng.random_ratio(1, 8) { 2500 } else { 10 };
    Row::new().with(FIELD, rng.random_range(0..1000)).with("note", &*"x".repeat(note_bytes))
}

/// Starts a write of `PARTICIPANT`. If `is_late`, it is an addition to a shared row, in a transaction with `HOME`.
fn start_random_write(simulation: &mut Simulation, rng: &mut SmallRng, is_late: bool) -> Ticket {
    let (key, mut transaction) = (simulation.find_key(PARTICIPANT), Transaction::new());
    if is_late {
        transaction = create_deposit(simulation, &[HOME]);
    }
    let table = TABLES[rng.random_range(0..2)];
    let number = rng.random_range(0..if is_late { SHARED_ROW_COUNT } else { 3 * SHARED_ROW_COUNT });
    let row_key = (table, &key, &*number.to_string());
    match if number < SHARED_ROW_COUNT { 0 } else { rng.random_range(0..4) } {
        0 | 1 => _ = transaction.update(row_key).add(FIELD, rng.random_range(1..100)),
        2 => _ = transaction.put(row_key, &create_row(rng)),
        _ => _ = transaction.delete(row_key),
    }
    let ticket = simulation.start_transaction(1, &transaction);
    simulation.run_for(to_millis(2));
    ticket
}

fn put_shared_rows(simulation: &mut Simulation, rng: &mut SmallRng) {
    let (key, mut puts) = (simulation.find_key(PARTICIPANT), Transaction::new());
    for (table, number) in
        TABLES.iter().flat_map(|table| (0..SHARED_ROW_COUNT).map(move |number| (*table, number)))
    {
        puts.put((table, &key, &*number.to_string()), &create_row(rng));
    }
    simulation.execute(1, &puts).unwrap();
}

#[test]
fn small_pages_of_a_long_backlog_equal_one_large_page() {
    for seed in 0..12 {
        let (mut simulation, rng) =
            (create_cluster(Options::new(1, 5)), &mut SmallRng::seed_from_u64(seed));
        put_shared_rows(&mut simulation, rng);
        simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
        let mut intent_count = 0;
        let mut small = Consumer::create_feed(&mut simulation, "small", 150);
        let mut large = Consumer::create_feed(&mut simulation, "large", 1 << 20);
        for _ in 0..8 {
            intercept(&mut simulation, Verdict::Hold, |message| {
                matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
            });
            let mut tickets = Vec::new();
            for _ in 0..rng.random_range(1..150) {
                let is_late = rng.random_ratio(1, 10);
                tickets.push(start_random_write(&mut simulation, rng, is_late));
                if rng.random_ratio(seed as u32 % 4, 16) {
                    small.read_page(&mut simulation);
                }
            }
            intent_count += simulation.count_records(PARTICIPANT, Space::Intents);
            simulation.clear_filter();
            simulation.release_held_messages();
            for ticket in tickets {
                simulation.wait_for_transaction(ticket).unwrap();
            }
            if rng.random() {
                put_shared_rows(&mut simulation, rng);
            }
        }
        assert!(intent_count > 8, "seed {seed} has only {intent_count} late additions");
        simulation.run_for(to_millis(1000));
        while small.read_page(&mut simulation) {}
        assert!(!large.read_page(&mut simulation) && !large.changes.is_empty());
        assert!(small.changes == large.changes, "seed {seed}");
    }
}
