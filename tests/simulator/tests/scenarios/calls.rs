//! The calls that every language's client shares: resends, interactive attempts, table scans and feeds.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_client::{
    Attempt, CallStep, Client, ErrorCode, Failure, FeedDefinition, FunctionError, Row, ScanPace,
    Segment, TableQuery, Transaction, TransactionOptions,
};
use stampede_protocol::client::RequestBody;
use stampede_protocol::transaction::TransactionRequest;
use stampede_sim::{Body, Node, Options, Simulation, Verdict};

use crate::support::*;

const SHOPPER_COUNT: usize = 6;
const ORDERS_PER_SHOPPER: usize = 40;
const ORDER_COUNT: usize = SHOPPER_COUNT * ORDERS_PER_SHOPPER;
const SCANNED_ROW_COUNT: usize = 2000;

/// Silently stops the packets from all servers to a client, or lets them pass again.
fn set_responses_blocked(simulation: &mut Simulation, client_index: usize, is_blocked: bool) {
    for server in simulation.list_servers() {
        simulation.set_link_blocked(server, Node::Client(client_index), is_blocked);
    }
}

#[test]
fn one_shot_call_commits_after_an_outage_of_many_request_timeouts() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let transfer = create_transfer(&simulation);
    simulation.list_servers().into_iter().for_each(|server| simulation.kill_server(server));
    let call = simulation.start_client_call(1, |client| async move {
        client.execute_until_settled(&transfer, TransactionOptions::default()).await
    });
    simulation.run_for(Duration::from_secs(30));
    simulation.repair_all_faults();
    assert!(simulation.run_until(Duration::from_secs(10), |_| call.is_finished()));
    simulation.wait_for_client_call(call).unwrap();
    assert_eq!(read_balances(&mut simulation), [1, 1]);
}

#[test]
fn call_without_responses_ends_by_its_timeout_with_its_key() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (transfer, timeout) = (create_transfer(&simulation), Duration::from_secs(30));
    intercept(&mut simulation, Verdict::Drop, is_transaction_response);
    let options = TransactionOptions::default().with_timeout(timeout);
    let resent_transfer = transfer.clone();
    let call = simulation.start_client_call(1, |client| async move {
        client.execute_until_settled(&transfer, options).await
    });
    // The timeouts of a client have a resolution of 2 ms.
    simulation.run_for(timeout + to_millis(2));
    assert!(call.is_finished());
    let failure = simulation.wait_for_client_call(call).unwrap_err();
    assert_eq!((failure.error.code, failure.transaction_id), (ErrorCode::OutcomeUnknown, None));
    simulation.clear_filter();
    let options =
        TransactionOptions::default().with_idempotency_key(*failure.idempotency_key.unwrap());
    let resend = simulation.start_client_call(0, |client| async move {
        client.execute_with(&resent_transfer, &options).await
    });
    assert!(simulation.wait_for_client_call(resend).unwrap().is_replay);
    assert_eq!(read_balances(&mut simulation), [1, 1]);
}

/// Commits `writes` in the first attempt, and fails each later one with a transient error.
async fn fail_after_first_attempt(
    client: Client,
    writes: Transaction,
) -> Result<CallStep, Failure> {
    let mut attempt =
        client.start_call(TransactionOptions::default(), true).begin_attempt().await?;
    attempt.buffer_writes(Ok(writes))?;
    let mut step = attempt.commit().await?;
    while let CallStep::Run(attempt) = step {
        step = attempt.abort(FunctionError { is_transient: true, ..Default::default() }).await?;
    }
    Ok(step)
}

#[test]
fn transient_error_of_a_function_is_reported_only_if_no_request_has_committed() {
    for is_request_lost in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let deposit = create_deposit(&simulation, &[HOME]);
        intercept(&mut simulation, Verdict::Drop, move |message| {
            is_transaction_response(message) || is_request_lost && is_execute_request(message)
        });
        let call =
            simulation.start_client_call(1, |client| fail_after_first_attempt(client, deposit));
        simulation.run_for(Duration::from_secs(40));
        assert!(!call.is_finished());
        simulation.clear_filter();
        match simulation.wait_for_client_call(call).unwrap() {
            CallStep::FunctionFailed if is_request_lost => {}
            CallStep::Committed(commit) if !is_request_lost => assert!(commit.is_replay),
            step => panic!("the call ended with {step:?}"),
        }
        assert_eq!(read_balances(&mut simulation), [i64::from(!is_request_lost), 0]);
    }
}

async fn buffer_order(attempt: &mut Attempt, shopper: &str, order: &str) -> Result<(), Failure> {
    let [mut reads, mut writes] = [Transaction::new(), Transaction::new()];
    reads.get(("shoppers", shopper));
    let results = attempt.start_read(reads)?.await?;
    let order_count = results[0].get_row().and_then(|row| row.get_integer("order_count"));
    writes
        .put(("shoppers", shopper), &Row::new().with("order_count", order_count.unwrap_or(0) + 1));
    writes.put(("orders", order), &Row::new());
    attempt.buffer_writes(Ok(writes))
}

/// Alternates one-shot and interactive calls. Two shoppers share each row.
async fn place_orders(client: Client, shopper_index: usize) -> Result<(), Failure> {
    let shopper = (shopper_index / 2).to_string();
    for order_index in 0..ORDERS_PER_SHOPPER {
        let order = format!("{shopper_index}-{order_index}");
        let mut call = client.start_call(TransactionOptions::default(), true);
        if order_index % 2 == 0 {
            let mut checkout = Transaction::new();
            checkout.update(("shoppers", &shopper)).add("order_count", 1);
            checkout.put(("orders", &order), &Row::new());
            call.execute(&checkout).await?;
            continue;
        }
        let mut step = CallStep::Run(call.begin_attempt().await?);
        while let CallStep::Run(mut attempt) = step {
            step = match buffer_order(&mut attempt, &shopper, &order).await {
                Ok(()) => attempt.commit().await?,
                Err(Failure { error, .. }) => {
                    let (code, message) = (Some(error.code), error.message);
                    attempt.abort(FunctionError { is_transient: true, code, message }).await?
                }
            };
        }
        assert!(matches!(step, CallStep::Committed(_)), "{step:?}");
    }
    Ok(())
}

/// Returns once the feed has delivered every order.
async fn consume_orders(client: Client) {
    let mut consumer = client.open_feed("orders", Segment::ALL);
    let (mut orders, mut positions) = (BTreeSet::new(), BTreeMap::new());
    while orders.len() < ORDER_COUNT {
        for change in consumer.read_page().await.unwrap().changes {
            let is_new = positions.get(&change.partition) < Some(&change.position);
            assert_eq!(orders.insert(change.key), is_new);
            if is_new {
                positions.insert(change.partition, change.position);
            }
        }
    }
}

/// Scans the orders until it has found all. Each scan returns those of the previous one, and none twice.
async fn scan_orders(client: Client) {
    let mut previous_orders = BTreeSet::new();
    while previous_orders.len() < ORDER_COUNT {
        let pace = ScanPace { max_rows_per_s: 5000.try_into().ok(), ..ScanPace::default() };
        let (mut scan, mut orders) =
            (client.scan_table(TableQuery::new("orders", &[]).unwrap(), pace), BTreeSet::new());
        while let Some(rows) = scan.read_rows().await.unwrap() {
            rows.into_iter().for_each(|row| assert!(orders.insert(row.key)));
        }
        assert!(orders.is_superset(&previous_orders));
        previous_orders = orders;
    }
}

/// Returns the digest of the run.
fn run_shop_with_faults(seed: u64) -> u64 {
    let (mut simulation, mut rng) =
        (Simulation::new(Options::new(seed, 3)), SmallRng::seed_from_u64(seed));
    let definition = FeedDefinition {
        name: "orders".into(),
        tables: ["orders".into()].into(),
        max_bytes: 1 << 24,
    };
    let creation = simulation
        .start_client_call(0, |client| async move { client.create_feed(definition).await });
    simulation.wait_for_client_call(creation).unwrap();
    let shoppers = Vec::from_iter(
        (0..SHOPPER_COUNT)
            .map(|index| simulation.start_client_call(1, |client| place_orders(client, index))),
    );
    let readers = [
        simulation.start_client_call(1, consume_orders),
        simulation.start_client_call(1, scan_orders),
    ];
    for _ in 0..5 {
        simulation.run_for(Duration::from_micros(rng.random_range(0..10_000)));
        let server = *simulation.list_servers().choose(&mut rng).unwrap();
        match rng.random_range(0..3) {
            0 => simulation.kill_server(server),
            1 => simulation.cut_power(server),
            _ => {}
        }
        set_responses_blocked(&mut simulation, 1, true);
        simulation.run_for(to_millis(*[50, 500, 6000].choose(&mut rng).unwrap()));
        simulation.reset_connections(Node::Client(1), 1.0);
        simulation.repair_all_faults();
        let read = simulation
            .start_client_call(1, |client| async move { client.get(("orders", "")).await });
        simulation.wait_for_client_call(read).unwrap();
    }
    shoppers.into_iter().for_each(|call| simulation.wait_for_client_call(call).unwrap());
    readers.into_iter().for_each(|call| simulation.wait_for_client_call(call));
    for row_index in 0..SHOPPER_COUNT / 2 {
        let row = simulation.read_row(("shoppers", &row_index.to_string())).unwrap();
        assert_eq!(
            row.get_integer("order_count"),
            Some(2 * ORDERS_PER_SHOPPER as i64),
            "seed {seed}"
        );
    }
    simulation.get_digest()
}

#[test]
fn orders_commit_once_and_reach_feeds_and_scans_through_faults() {
    for seed in 1..=12 {
        run_shop_with_faults(seed);
    }
}

#[test]
fn calls_depend_on_no_real_clock_or_randomness() {
    assert_eq!(run_shop_with_faults(13), run_shop_with_faults(13));
}

#[test]
fn scans_and_feed_calls_end_within_the_timeout_of_their_client() {
    for (timeout_s, operation) in [1, 5]
        .into_iter()
        .flat_map(|timeout_s| ["scan", "read", "resume"].map(|name| (timeout_s, name)))
    {
        let (mut options, timeout) = (Options::new(1, 3), Duration::from_secs(timeout_s));
        options.client_settings.set_timeout(timeout);
        let mut simulation = create_cluster(options);
        stampede_sim::operator::create_feed(&mut simulation, "deposits", &[TABLE], 1 << 20);
        simulation.execute(1, &create_transfer(&simulation)).unwrap();
        simulation.list_servers().into_iter().for_each(|server| simulation.kill_server(server));
        let call = simulation.start_client_call(1, |client| async move {
            let query = TableQuery::new(TABLE, &[]).unwrap();
            match operation {
                "scan" => client.scan_table(query, ScanPace::default()).read_rows().await.map(drop),
                "read" => client.read_feed_page("deposits", Segment::ALL, None).await.map(drop),
                _ => client.resume_feed("deposits", Segment::ALL).await,
            }
        });
        let has_ended = simulation.run_until(timeout.mul_f32(1.05), |_| call.is_finished());
        assert!(has_ended, "the {operation} outlasts the timeout of {timeout:?}");
        assert!(simulation.wait_for_client_call(call).unwrap_err().code.is_retryable());
    }
}

#[test]
fn fetch_of_a_large_change_does_not_wait_longer_for_an_unavailable_partition() {
    for dead_count in [2, 3] {
        let mut options = Options::new(1, 3);
        options.client_settings.set_timeout(Duration::from_secs(1));
        let mut simulation = create_cluster(options);
        stampede_sim::operator::create_feed(&mut simulation, "carts", &["carts"], 1 << 30);
        let row = Row::new().with("note", &*"x".repeat(1_000_000));
        for sort_key in ["a", "b", "c"] {
            let mut put = Transaction::new();
            put.put(("carts", "ada", sort_key), &row);
            simulation.execute(0, &put).unwrap();
        }
        let call = simulation.start_client_call(1, |client| async move {
            client.read_feed_page("carts", Segment::ALL, None).await
        });
        let cursor = simulation.wait_for_client_call(call).unwrap().cursor;
        let servers = simulation.list_servers();
        servers[..dead_count].iter().for_each(|&server| simulation.kill_server(server));
        simulation.run_for(Duration::from_secs(1));
        let call = simulation.start_client_call(1, |client| async move {
            client.read_feed_page("carts", Segment::ALL, Some(&cursor)).await
        });
        let has_ended = simulation.run_until(Duration::from_secs(7), |_| call.is_finished());
        assert!(has_ended, "dead_count={dead_count}: the call outlasts the 5 s of a fetch");
        assert!(
            simulation.wait_for_client_call(call).is_err_and(|error| error.code.is_retryable())
        );
    }
}

#[test]
fn feed_backlog_arrives_over_a_link_on_which_a_page_outlasts_the_timeout() {
    read_backlog_over_slow_links(1, 750_000, Duration::from_millis(500));
}

#[test]
fn feed_backlog_of_many_partitions_arrives_although_its_responses_outlast_the_timeout() {
    read_backlog_over_slow_links(64, 80_000, Duration::from_millis(100));
}

/// An expected failure: see docs/known-issues.md. Each packet follows a silence of 1.6 s.
#[test]
#[should_panic(expected = "the scan has failed")]
fn table_scan_finishes_over_slow_links() {
    assert_scan_finishes(create_table_behind_slow_links(32 << 10));
}

#[test]
fn table_scan_finishes_although_its_links_are_suspected_between_packets() {
    assert_scan_finishes(create_table_behind_slow_links(4 << 10));
}

#[test]
fn table_scan_requests_one_page_at_a_time_over_slow_links() {
    let mut simulation = create_table_behind_slow_links(1500);
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    simulation.set_filter(move |message| {
        let is_scan = matches!(&message.body, Body::Request(request)
            if matches!(request.body, RequestBody::Transaction(TransactionRequest::ScanTable(_))));
        counter.set(counter.get() + usize::from(is_scan));
        Verdict::Deliver
    });
    let call =
        simulation.start_client_call(1, |client| count_scanned_rows(client, ScanPace::default()));
    // A page takes about 6 s.
    for max_request_count in 1..=4 {
        simulation.run_for(Duration::from_secs(5));
        assert!((1..=max_request_count).contains(&request_count.get()), "{request_count:?}");
    }
    assert!(!call.is_finished());
}

/// Stores [`SCANNED_ROW_COUNT`] rows, and limits the link from each server to client 1 to 20 kB/s.
fn create_table_behind_slow_links(max_packet_bytes: usize) -> Simulation {
    let mut options = Options { partition_count: 16, ..Options::new(1, 3) };
    options.network.max_packet_bytes = max_packet_bytes;
    let mut simulation = create_cluster(options);
    let row = Row::new().with("note", &*"x".repeat(1000));
    for index in 0..SCANNED_ROW_COUNT {
        let mut put = Transaction::new();
        put.put(("carts", &*index.to_string()), &row);
        simulation.execute(0, &put).unwrap();
    }
    for server in simulation.list_servers() {
        simulation.throttle_link(server, Node::Client(1), 20_000);
    }
    simulation
}

fn assert_scan_finishes(mut simulation: Simulation) {
    let call =
        simulation.start_client_call(1, |client| count_scanned_rows(client, ScanPace::default()));
    assert!(simulation.run_until(Duration::from_secs(120), |_| call.is_finished()));
    assert_eq!(simulation.wait_for_client_call(call), Ok(SCANNED_ROW_COUNT), "the scan has failed");
}

#[test]
fn table_scan_reaches_its_concurrency_on_a_fast_link() {
    let mut options = Options { partition_count: 64, ..Options::new(1, 3) };
    options.network.latency = Duration::from_millis(20);
    let mut simulation = create_cluster(options);
    let row = Row::new().with("note", &*"x".repeat(50_000));
    for index in 0..300 {
        let mut put = Transaction::new();
        put.put(("carts", &*index.to_string()), &row);
        simulation.execute(0, &put).unwrap();
    }
    let [serial_duration, parallel_duration] = [1, 8].map(|concurrency: u16| {
        let pace = ScanPace { concurrency: concurrency.try_into().unwrap(), max_rows_per_s: None };
        let start_time = simulation.get_time();
        let call = simulation.start_client_call(1, move |client| count_scanned_rows(client, pace));
        assert_eq!(simulation.wait_for_client_call(call), Ok(300));
        simulation.get_time() - start_time
    });
    assert!(4 * parallel_duration < serial_duration, "{parallel_duration:?}, {serial_duration:?}");
}

async fn count_scanned_rows(
    client: Client,
    pace: ScanPace,
) -> Result<usize, stampede_client::Error> {
    let (mut scan, mut row_count) = (client.scan_table(TableQuery::new("carts", &[])?, pace), 0);
    while let Some(rows) = scan.read_rows().await? {
        row_count += rows.len();
    }
    Ok(row_count)
}

fn read_backlog_over_slow_links(key_count: usize, bytes_per_s: u64, timeout: Duration) {
    let (mut options, row_count) = (Options { partition_count: 32, ..Options::new(1, 3) }, 3000);
    options.client_settings.set_timeout(timeout);
    let mut simulation = create_cluster(options);
    stampede_sim::operator::create_feed(&mut simulation, "carts", &["carts"], 1 << 30);
    let row = Row::new().with("note", &*"x".repeat(1000));
    for index in 0..row_count {
        let mut put = Transaction::new();
        put.put(("carts", &*(index % key_count).to_string(), &*index.to_string()), &row);
        simulation.execute(0, &put).unwrap();
    }
    for server in simulation.list_servers() {
        simulation.throttle_link(server, Node::Client(1), bytes_per_s);
    }
    let call = simulation.start_client_call(1, move |client| async move {
        let (mut cursor, mut change_count) = (None, 0);
        while change_count < row_count {
            let page = client.read_feed_page("carts", Segment::ALL, cursor.as_deref()).await?;
            change_count += page.changes.len();
            cursor = Some(page.cursor);
        }
        Ok::<_, stampede_client::Error>(change_count)
    });
    assert_eq!(simulation.wait_for_client_call(call), Ok(row_count));
}
