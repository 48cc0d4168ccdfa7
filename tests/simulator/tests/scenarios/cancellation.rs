//! A call that is cancelled, or whose future is dropped, ends as it would at its timeout.

use std::cell::Cell;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, select};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_client::{
    Attempt, Call, CallStep, Client, ErrorCode, Failure, FunctionError, Row, Status, StatusQuery,
    Transaction, TransactionOptions,
};
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::transaction::TransactionRequest;
use stampede_sim::{Body, Message, Node, Options, Simulation, Verdict};

use crate::support::*;

#[derive(Clone, Copy, Debug)]
struct Mode {
    is_interactive: bool,
    until_settled: bool,
    /// Whether the caller drops the future, and so gets no result.
    drops_future: bool,
}

fn list_modes() -> Vec<Mode> {
    let create_mode = |bits| Mode {
        is_interactive: bits & 1 != 0,
        until_settled: bits & 2 != 0,
        drops_future: bits & 4 != 0,
    };
    (0..8).map(create_mode).collect()
}

async fn run_function(attempt: &mut Attempt, writes: &Transaction) -> Result<(), Failure> {
    let mut reads = Transaction::new();
    reads.get(("counters", "contended"));
    attempt.start_read(reads)?.await?;
    attempt.buffer_writes(Ok(writes.clone()))
}

async fn run_call(
    mut call: Call,
    writes: &Transaction,
    is_interactive: bool,
) -> Result<(), Failure> {
    if !is_interactive {
        return call.execute(writes).await.map(drop);
    }
    let mut attempt = call.begin_attempt().await?;
    loop {
        let result = run_function(&mut attempt, writes).await;
        let step = match result.clone() {
            Ok(()) => attempt.commit().await?,
            Err(Failure { error, .. }) => {
                let (code, message) = (Some(error.code), error.message);
                attempt.abort(FunctionError { is_transient: true, code, message }).await?
            }
        };
        match step {
            CallStep::Run(next_attempt) => attempt = next_attempt,
            CallStep::Committed(_) => return Ok(()),
            CallStep::FunctionFailed => return result,
        }
    }
}

/// Cancels the call after `delay`, and asserts that it then ends at once. Returns `None` for a dropped future.
async fn run_cancelled_call(
    client: &Client,
    writes: &Transaction,
    mode: Mode,
    delay: Duration,
) -> Option<Result<(), Failure>> {
    let (call, runtime) = (
        client.start_call(TransactionOptions::default(), mode.until_settled),
        client.get_runtime(),
    );
    let cancellation = call.get_cancellation().clone();
    match select(run_call(call, writes, mode.is_interactive).boxed(), runtime.start_timer(delay))
        .await
    {
        Either::Left((result, _)) => Some(result),
        Either::Right(_) if mode.drops_future => None,
        Either::Right(((), call)) => {
            let cancelled_at = runtime.read_clock();
            cancellation.cancel_call();
            let result = call.await;
            assert!(runtime.measure_elapsed(cancelled_at) < to_millis(1), "{mode:?}: {result:?}");
            Some(result)
        }
    }
}

fn create_cart(shopper: &str, quantity: i64) -> Transaction {
    let mut writes = Transaction::new();
    writes.put(("carts", shopper), &Row::new().with("quantity", quantity));
    writes
}

#[test]
fn cancelled_write_has_its_id_and_cannot_overwrite_a_later_write() {
    for mode in list_modes() {
        let mut simulation = create_cluster(Options::new(1, 3));
        let is_held = Cell::new(false);
        let held_count = intercept(&mut simulation, Verdict::Hold, move |message| {
            is_write_request(message) && !is_held.replace(true)
        });
        let call = simulation.start_client_call(1, move |client| async move {
            let result =
                run_cancelled_call(&client, &create_cart("ada", 1), mode, to_millis(50)).await;
            client.execute(&create_cart("ada", 2)).await.unwrap();
            result
        });
        let result = simulation.wait_for_client_call(call);
        assert_eq!((held_count.get(), result.is_none()), (1, mode.drops_future));
        simulation.release_held_messages();
        simulation.run_for(Duration::from_secs(6));
        let quantity = simulation.read_row(("carts", "ada")).unwrap().get_integer("quantity");
        assert_eq!(quantity, Some(2), "{mode:?}");
        if let Some(failure) = result.map(Result::unwrap_err) {
            assert_eq!(failure.error.code, ErrorCode::OutcomeUnknown, "{mode:?}");
            assert!(failure.transaction_id.is_some(), "{mode:?}");
            assert_eq!(failure.idempotency_key.is_some(), mode.until_settled, "{mode:?}");
        }
    }
}

fn is_write_request(message: &Message) -> bool {
    let Body::Request(Request { body: RequestBody::Transaction(request), .. }) = &message.body
    else {
        return false;
    };
    matches!(request, TransactionRequest::Execute(execute) if execute.id.is_some())
}

/// Returns each order with whether it has committed, if its call or a status query has told.
async fn place_orders(client: Client, shopper: String) -> Vec<(String, Option<bool>)> {
    let (mut rng, mut orders) =
        (SmallRng::seed_from_u64(client.get_runtime().draw_random()), Vec::new());
    for order_index in 0..30 {
        let (order, mut writes) = (format!("{shopper}-{order_index}"), create_cart(&shopper, -1));
        writes.put(("orders", &order), &Row::new());
        writes.update(("counters", "contended")).add("order_count", 1);
        let max_delay_us = *[500, 5_000, 100_000, 8_000_000].choose(&mut rng).unwrap();
        let delay = Duration::from_micros(rng.random_range(0..max_delay_us));
        let mode = *list_modes().choose(&mut rng).unwrap();
        let result = run_cancelled_call(&client, &writes, mode, delay).await;
        let cart = create_cart(&shopper, order_index);
        client.execute_until_settled(&cart, TransactionOptions::default()).await.unwrap();
        let has_committed = match result {
            Some(Err(failure)) if failure.is_outcome_unknown() => {
                let query = match (failure.transaction_id, failure.idempotency_key) {
                    (Some(id), _) => StatusQuery::Id(id),
                    (None, key) => StatusQuery::Key { key: *key.unwrap(), age: None },
                };
                let status = client.get_status_with(query, Some(Duration::from_secs(60))).await;
                Some(status.unwrap() == Status::Committed)
            }
            result => result.map(|result| result.is_ok()),
        };
        if let Ok(row) = client.get(("carts", &shopper)).await {
            assert_eq!(row.unwrap().get_integer("quantity"), Some(order_index), "{mode:?}");
        }
        orders.push((order, has_committed));
    }
    orders
}

#[test]
fn random_cancellations_hide_no_commit_and_overwrite_no_write_through_faults() {
    for seed in 1..=8 {
        let (mut simulation, mut rng) =
            (Simulation::new(Options::new(seed, 3)), SmallRng::seed_from_u64(seed));
        let shoppers = Vec::from_iter((0..6).map(|index| {
            simulation.start_client_call(1, |client| place_orders(client, index.to_string()))
        }));
        for _ in 0..5 {
            simulation.run_for(Duration::from_micros(rng.random_range(0..40_000)));
            let server = *simulation.list_servers().choose(&mut rng).unwrap();
            match rng.random_range(0..3) {
                0 => simulation.kill_server(server),
                1 => simulation.set_link_blocked(server, Node::Client(1), true),
                _ => simulation.set_link_blocked(Node::Client(1), server, true),
            }
            simulation.run_for(to_millis(*[50, 500, 6000].choose(&mut rng).unwrap()));
            simulation.repair_all_faults();
        }
        for shopper in shoppers {
            for (order, has_committed) in simulation.wait_for_client_call(shopper) {
                let exists = simulation.read_row(("orders", &order)).is_some();
                assert_eq!(has_committed.unwrap_or(exists), exists, "seed {seed}, order {order}");
            }
        }
    }
}
