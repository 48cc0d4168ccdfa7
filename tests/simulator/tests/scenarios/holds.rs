//! `first_of`, `on_expire`, placeholders and ordered failures (R41 to R44).

mod blocked_expiries;
mod choices;
mod expiry;
mod failures;
mod placeholders;
mod serial_replay;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::OnExpire;
use stampede_protocol::{Comparison, Placeholder, Row, Transaction};
use stampede_sim::{Options, Simulation, Ticket, Verdict, run_holds};

use crate::support::*;

const WAREHOUSES: [&str; 2] = ["east", "north"];

/// A cluster with one item in [`PARTICIPANT`], and one shopper in [`HOME`].
struct Shop {
    simulation: Simulation,
    item: String,
    shopper: String,
}

impl Shop {
    fn new(available: [i64; 2]) -> Self {
        let mut simulation = create_cluster(Options::new(1, 4));
        let [shopper, item] = [HOME, PARTICIPANT].map(|partition| simulation.find_key(partition));
        let mut puts = Transaction::new();
        for (warehouse, count) in WAREHOUSES.into_iter().zip(available) {
            puts.put(("stock", &item, warehouse), &Row::new().with("available", count));
        }
        simulation.execute(0, &puts).unwrap();
        Self { simulation, item, shopper }
    }

    /// Returns a transaction whose first operation is large enough to make [`HOME`] its home.
    fn create_order(&self, order: &str, row: Row) -> Transaction {
        let mut transaction = Transaction::new();
        transaction.insert(("orders", &self.shopper, order), &row.with("note", &*"x".repeat(300)));
        transaction
    }

    /// Holds one unit for `ttl_ms`. The operation with index 1 chooses the warehouse.
    fn create_hold(&self, order: &str, ttl_ms: u64) -> Transaction {
        let row = Row::new()
            .with("warehouse", Placeholder::Chosen(1))
            .with("time", Placeholder::CommitTime);
        let mut transaction = self.create_order(order, row.clone());
        transaction
            .update_first_of("stock", &self.item, WAREHOUSES)
            .if_field("available", Comparison::Gte, 1)
            .add("available", -1);
        let on_expire =
            OnExpire::new().with_update("stock", Placeholder::Chosen(1), [("available", 1)]);
        transaction
            .put(("holds", &self.item, order), &row)
            .set_ttl_ms(ttl_ms)
            .set_on_expire(&on_expire);
        transaction
    }

    fn create_addition(&self, order: &str, delta: i64) -> Transaction {
        let mut transaction = self.create_order(order, Row::new());
        transaction.update(("stock", &self.item, "east")).add("available", delta);
        transaction
    }

    /// Starts `transaction` on a new client, for which no row is hot.
    fn start_transaction(&mut self, transaction: &Transaction) -> Ticket {
        let client_index = self.simulation.add_client(&self.simulation.list_servers());
        self.simulation.start_transaction(client_index, transaction)
    }

    /// Commits `transaction` at its home, and keeps its intent pending until [`Self::release_commits`].
    fn commit_without_applying(&mut self, transaction: &Transaction) {
        let count = intercept(&mut self.simulation, Verdict::Hold, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(..)))
        });
        self.start_transaction(transaction);
        wait_for_count(&mut self.simulation, &count, 1);
        assert_eq!(self.simulation.count_records(PARTICIPANT, Space::Intents), 1);
    }

    fn release_commits(&mut self) {
        self.simulation.clear_filter();
        self.simulation.release_held_messages();
    }

    fn read_stock(&mut self) -> [i64; 2] {
        WAREHOUSES.map(|warehouse| {
            self.simulation
                .read_row(("stock", &self.item, warehouse))
                .unwrap()
                .get_integer("available")
                .unwrap()
        })
    }
}

#[test]
fn hold_histories_are_valid_under_faults() {
    for seed in 0..6 {
        run_holds(&mut Simulation::new(Options::new(seed, 4)), &mut SmallRng::seed_from_u64(seed));
    }
}
