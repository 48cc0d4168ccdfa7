//! Contention on a few rows: everyone makes progress, and a sell-out is exact.

mod failing_writes;
mod passive_reads;
mod recovery;
mod reservation_deadlocks;
mod restricted_failures;
mod starvation;
mod unconfirmed_reads;

use std::time::Duration;

use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::commit::{CommitBody, CommitMessage};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, Scan, Transaction};
use stampede_sim::{Body, Options, Simulation, Ticket, Verdict};

use crate::sale::*;

const MILLISECOND: Duration = Duration::from_millis(1);

fn run_sale(seed: u64, options: SaleOptions, duration: Duration) -> SaleReport {
    let mut simulation = create_cluster(seed, 64);
    let mut sale = Sale::new(&mut simulation, options);
    sale.run_for(&mut simulation, duration);
    sale.finish(&mut simulation)
}

#[test]
fn one_shot_checkouts_and_reads_see_no_conflict() {
    for (rows_per_checkout, zipf_exponent) in [(2, 0.0), (6, 0.99)] {
        let options = SaleOptions { rows_per_checkout, zipf_exponent, ..SaleOptions::default() };
        let report = run_sale(1, options, 300 * MILLISECOND);
        assert!(report.failures.is_empty(), "{:?}", report.failures[0]);
        assert_eq!(get_quantile(&report.attempt_counts, 1.0), 1);
        assert!(get_quantile(&report.checkout_latencies, 1.0) < 25 * MILLISECOND);
        assert!(get_quantile(&report.read_latencies, 1.0) < 25 * MILLISECOND);
    }
}

#[test]
fn interactive_checkouts_need_few_attempts() {
    let options =
        SaleOptions { is_interactive: true, checkouts_per_s: 2000.0, ..Default::default() };
    let report = run_sale(2, options, 600 * MILLISECOND);
    assert!(report.failures.is_empty(), "{:?}", report.failures[0]);
    assert!(get_quantile(&report.attempt_counts, 0.999) <= 3);
    assert!(get_quantile(&report.checkout_latencies, 1.0) < 250 * MILLISECOND);
}

#[test]
fn interactive_checkouts_reserve_contended_rows_at_their_first_read() {
    let options =
        SaleOptions { is_interactive: true, checkouts_per_s: 3000.0, ..Default::default() };
    let report = run_sale(11, options, 600 * MILLISECOND);
    assert!(report.failures.is_empty(), "{:?}", report.failures[0]);
    assert_eq!(get_quantile(&report.attempt_counts, 0.95), 1);
}

#[test]
fn interactive_checkouts_keep_most_rows_busy() {
    let options =
        SaleOptions { is_interactive: true, checkouts_per_s: 4000.0, ..Default::default() };
    let report = run_sale(9, options, 500 * MILLISECOND);
    assert!(report.failures.is_empty(), "{:?}", report.failures[0]);
    assert!(get_quantile(&report.attempt_counts, 1.0) <= 3);
    assert!(get_quantile(&report.checkout_latencies, 1.0) < 125 * MILLISECOND);
}

#[test]
fn interactive_checkouts_do_not_starve_with_slow_syncs() {
    // The mean sync takes 100 ms.
    let max_sync_latency = 200 * MILLISECOND;
    let mut simulation =
        Simulation::new(Options { partition_count: 64, max_sync_latency, ..Options::new(1, 3) });
    let options = SaleOptions { is_interactive: true, checkouts_per_s: 20.0, ..Default::default() };
    let mut sale = Sale::new(&mut simulation, options);
    sale.run_for(&mut simulation, Duration::from_secs(20));
    let report = sale.finish(&mut simulation);
    assert!(report.failures.is_empty(), "{:?}", report.failures[0]);
    assert!(get_quantile(&report.attempt_counts, 0.99) <= 3);
}

#[test]
fn interactive_checkouts_commit_without_their_scheduler() {
    let mut simulation = create_cluster(10, 64);
    let options =
        SaleOptions { is_interactive: true, checkouts_per_s: 500.0, ..Default::default() };
    let mut sale = Sale::new(&mut simulation, options);
    simulation.set_filter(|message| match message.body {
        Body::Request(Request {
            body: RequestBody::Transaction(TransactionRequest::Schedule(_)),
            ..
        }) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    sale.run_for(&mut simulation, 500 * MILLISECOND);
    let report = sale.finish(&mut simulation);
    assert!(report.failures.is_empty(), "{:?}", report.failures[0]);
    assert!(get_quantile(&report.attempt_counts, 1.0) > 1);
}

#[test]
fn sell_out_leaves_no_unit_unsold() {
    let options = SaleOptions {
        row_count: 2,
        initial_stock: 300,
        checkouts_per_s: 20_000.0,
        ..Default::default()
    };
    let report = run_sale(3, options, 50 * MILLISECOND);
    assert_eq!(report.checkout_latencies.len(), 300);
    assert!(report.failures.iter().all(|failure| failure.error.code == ErrorCode::ConditionFailed));
}

#[test]
fn large_writer_and_large_reader_do_not_starve() {
    let mut simulation = create_cluster(4, 64);
    let options = SaleOptions { row_count: 300, zipf_exponent: 0.99, ..SaleOptions::default() };
    let mut sale = Sale::new(&mut simulation, options);
    sale.run_for(&mut simulation, 20 * MILLISECOND);
    let mut repricing = Transaction::new();
    for sku in sale.list_skus() {
        repricing.update(("stock", sku)).set("price", 5);
    }
    for transaction in [repricing, create_read(&sale.list_skus())] {
        let ticket = simulation.start_transaction(2, &transaction);
        assert!(sale.run_until_reply(&mut simulation, ticket) < 30 * MILLISECOND);
        assert_eq!(simulation.wait_for_transaction(ticket).unwrap().attempt_count, 1);
    }
    assert!(sale.finish(&mut simulation).failures.is_empty());
}

/// Two stock rows whose primaries are on different servers.
struct Stock {
    simulation: Simulation,
    home_sku: String,
    sku: String,
}

impl Stock {
    fn new(seed: u64, available: i64) -> Self {
        let mut simulation = create_cluster(seed, 4);
        let primary = simulation.find_primary(PartitionId(0));
        let partitions = simulation.list_partitions().into_iter();
        let other = partitions.rev().find(|&other| simulation.find_primary(other) != primary);
        let (home_sku, sku) =
            (simulation.find_key(other.unwrap()), simulation.find_key(PartitionId(0)));
        write_stock(&mut simulation, &[&sku], available);
        // The clients choose the row that they write most as the home.
        for _ in 0..20 {
            write_stock(&mut simulation, &[&home_sku], 100);
        }
        Self { simulation, home_sku, sku }
    }

    /// Starts `transaction`, and holds its votes back so that its intent in partition 0 stays.
    fn start_pending(&mut self, transaction: &Transaction) -> Ticket {
        self.simulation.set_filter(|message| match message.body {
            Body::Peer(PeerMessage::Commit(
                _,
                CommitMessage { body: CommitBody::Prepared { .. }, .. },
            )) => Verdict::Hold,
            _ => Verdict::Deliver,
        });
        let held_count = self.simulation.count_held_messages();
        let ticket = self.simulation.start_transaction(0, transaction);
        self.simulation.wait_until("the vote is held", |simulation| {
            simulation.count_held_messages() > held_count
        });
        assert!(self.simulation.count_records(PartitionId(0), Space::Intents) > 0);
        ticket
    }

    fn release_votes(&mut self) {
        self.simulation.clear_filter();
        self.simulation.release_held_messages();
    }
}

#[test]
fn last_unit_waits_for_a_pending_checkout() {
    for is_pending_aborted in [false, true] {
        let mut stock = Stock::new(5, 3);
        let pending = stock.start_pending(&create_checkout(&[&stock.home_sku, &stock.sku], 2));
        let Stock { simulation, home_sku, sku } = &mut stock;

        // Whatever becomes of the pending 2 units, 1 is available and 4 are not.
        simulation.execute(1, &create_checkout(&[sku], 1)).expect("1 unit is certain");
        let failure = simulation.execute(1, &create_checkout(&[sku], 4)).unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::ConditionFailed);
        let waiting = simulation.start_transaction(1, &create_checkout(&[sku], 1));
        if is_pending_aborted {
            write_stock(simulation, &[home_sku], 0);
        }
        simulation.run_for(10 * MILLISECOND);
        assert!(!simulation.has_reply(waiting), "the answer depends on the pending checkout");

        stock.release_votes();
        let Stock { simulation, sku, .. } = &mut stock;
        assert_eq!(simulation.wait_for_transaction(pending).is_err(), is_pending_aborted);
        assert_eq!(simulation.wait_for_transaction(waiting).is_ok(), is_pending_aborted);
        assert_eq!(read_available(simulation, sku), i64::from(is_pending_aborted));
        simulation.audit();
    }
}

#[test]
fn pending_restock_prevents_a_false_sell_out() {
    let mut stock = Stock::new(6, 0);
    let mut restock = create_checkout(&[&stock.home_sku], 5);
    restock.update(("stock", &stock.sku)).add("available", 5);
    stock.start_pending(&restock);
    let waiting = stock.simulation.start_transaction(1, &create_checkout(&[&stock.sku], 1));
    stock.simulation.run_for(10 * MILLISECOND);
    stock.release_votes();
    stock.simulation.wait_for_transaction(waiting).expect("the restock commits first");
    stock.simulation.audit();
}

#[test]
fn additions_that_wait_for_the_creation_of_their_field_then_share_the_row() {
    let mut stock = Stock::new(12, 0);
    let mut addition = create_checkout(&[&stock.home_sku], 1);
    addition.update(("stock", &stock.sku)).add("sold", 1);
    stock.start_pending(&addition);
    let tickets = [(); 50].map(|()| stock.simulation.start_transaction(0, &addition));
    stock.simulation.run_for(10 * MILLISECOND);
    stock.release_votes();
    stock.simulation.run_for(15 * MILLISECOND);
    assert!(tickets.iter().all(|&ticket| stock.simulation.has_reply(ticket)));
    stock.simulation.audit();
}

#[test]
fn scan_waits_only_for_an_insert_that_it_would_return() {
    let mut stock = Stock::new(7, 0);
    let mut load = Transaction::new();
    for sort_key in ["a", "b"] {
        load.put(("orders", &stock.sku, sort_key), &Row::new());
    }
    stock.simulation.execute(0, &load).unwrap();
    let mut insert = create_checkout(&[&stock.home_sku], 1);
    insert.insert(("orders", &stock.sku, "c"), &Row::new());
    stock.start_pending(&insert);
    // A push would let the scan pass the undecided insert (R82).
    stock.simulation.set_filter(|message| match message.body {
        Body::Peer(PeerMessage::Commit(..)) => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    let [first_page, all_rows] = [1, 10].map(|limit| {
        let mut scan = Transaction::new();
        scan.scan("orders", &stock.sku, &Scan::new().with_limit(limit));
        scan
    });
    let waiting = stock.simulation.start_transaction(1, &all_rows);
    stock.simulation.execute(1, &first_page).expect("row b proves the cursor");
    stock.simulation.run_for(10 * MILLISECOND);
    assert!(!stock.simulation.has_reply(waiting));
    stock.release_votes();
    let commit = stock.simulation.wait_for_transaction(waiting).unwrap();
    assert_eq!(commit.decode_results(&all_rows).unwrap()[0].get_page().unwrap().rows.len(), 3);
    stock.simulation.audit();
}

#[test]
fn overdue_row_is_not_deleted_under_an_intent() {
    let mut stock = Stock::new(8, 1);
    let mut expire = Transaction::new();
    expire.update(("stock", &stock.sku)).set("is_held", true).set_ttl_ms(15);
    stock.simulation.execute(0, &expire).unwrap();
    let pending = stock.start_pending(&create_checkout(&[&stock.home_sku, &stock.sku], 1));
    stock.simulation.run_for(20 * MILLISECOND);
    let read = create_read(&[&stock.sku]);
    let waiting = stock.simulation.start_transaction(1, &read);
    stock.simulation.run_for(10 * MILLISECOND);
    assert!(!stock.simulation.has_reply(waiting));
    stock.release_votes();
    stock.simulation.wait_for_transaction(pending).expect("the row existed at the prepare");
    let results = stock.simulation.wait_for_transaction(waiting).unwrap().decode_results(&read);
    assert_eq!(results.unwrap()[0].get_row(), None);
    stock.simulation.audit();
}
