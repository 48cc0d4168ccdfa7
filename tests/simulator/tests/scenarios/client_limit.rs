//! A client's limit for each server holds back only what the network cannot carry, and a bulk load only slows down.

use std::time::Duration;

use stampede_client::{BATCH_TIMEOUT, Client, Loader};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Node, Options, Simulation, Verdict};

use crate::support::*;

/// Offers `rate` deposits a second from client 1 for `duration`, in equal shares to `partitions`. Returns the
/// latency of each, or `None` if it was refused.
fn offer_deposits(
    simulation: &mut Simulation,
    partitions: &[PartitionId],
    rate: u32,
    duration: Duration,
) -> Vec<Option<Duration>> {
    let deposits = Vec::from_iter(partitions.iter().map(|&id| create_deposit(simulation, &[id])));
    let mut deposits = deposits.iter().cycle();
    let mut tickets = Vec::new();
    for _ in 0..duration.as_millis() {
        for deposit in deposits.by_ref().take(rate as usize / 1000) {
            tickets.push((simulation.start_transaction(1, deposit), simulation.get_time()));
        }
        simulation.run_for(to_millis(1));
    }
    let measure_latency = |(ticket, start_time)| match simulation.wait_for_transaction(ticket) {
        Ok(_) => Some(simulation.get_reply_time(ticket) - start_time),
        Err(failure) => {
            assert_eq!(failure.error.code, ErrorCode::Overloaded, "{failure}");
            None
        }
    };
    tickets.into_iter().map(measure_latency).collect()
}

#[test]
fn distant_client_reaches_a_high_rate_on_one_server_without_waiting() {
    for round_trip_ms in [30, 200] {
        let mut simulation = create_cluster(Options::new(1, 3));
        for server in simulation.list_servers() {
            simulation.delay_link(Node::Client(1), server, to_millis(round_trip_ms));
        }
        let latencies = offer_deposits(&mut simulation, &[HOME], 10_000, to_millis(4000));
        assert!(latencies.iter().all(Option::is_some), "refusals at {round_trip_ms} ms");
        let max_latency = latencies[30_000..].iter().flatten().max().unwrap();
        assert!(
            *max_latency < to_millis(round_trip_ms + 20),
            "{max_latency:?} at {round_trip_ms} ms"
        );
    }
}

/// Returns a cluster to each of whose servers client 1 can send `bytes_per_s`.
fn create_cluster_with_slow_client(bytes_per_s: u64) -> Simulation {
    let mut options = Options::new(1, 3);
    options.network.max_packet_bytes = 1500;
    let mut simulation = create_cluster(options);
    for server in simulation.list_servers() {
        simulation.throttle_link(Node::Client(1), server, bytes_per_s);
    }
    simulation
}

#[test]
fn latency_is_normal_within_a_second_after_a_client_has_overloaded_its_link() {
    let mut simulation = create_cluster_with_slow_client(100_000);
    let deposit = create_deposit(&simulation, &[HOME]);
    let mut tickets = Vec::new();
    for _ in 0..4000 {
        tickets.extend([(); 4].map(|()| simulation.start_transaction(1, &deposit)));
        simulation.run_for(to_millis(1));
    }
    simulation.run_for(to_millis(1000));
    assert!(tickets.iter().all(|&ticket| simulation.has_reply(ticket)), "a backlog remains");
    tickets.retain(|&ticket| simulation.wait_for_transaction(ticket).is_ok());
    assert!((3000..8000).contains(&tickets.len()), "{} of 16,000 committed", tickets.len());
}

/// Returns a write that fills a batch of the loader, and fails if it runs twice.
fn create_large_insert(simulation: &Simulation, partition: PartitionId, index: u32) -> Transaction {
    let (mut insert, row) = (Transaction::new(), Row::new().with("text", "x".repeat(66_000)));
    insert.insert(("catalog", &simulation.find_key(partition), &index.to_be_bytes()), &row);
    insert
}

/// Loads `writes`, with `interval` after each.
async fn load_writes(
    client: Client,
    writes: Vec<Transaction>,
    interval: Duration,
) -> Result<u64, Error> {
    let mut loader = Loader::new(client.clone()).await?;
    for write in &writes {
        loader.add(write).await?;
        client.get_runtime().start_timer(interval).await;
    }
    loader.finish().await
}

#[test]
fn bulk_load_over_slow_links_leaves_the_servers_responsive() {
    let mut simulation = create_cluster_with_slow_client(200_000);
    let writes = Vec::from_iter((0..32).map(|index| create_large_insert(&simulation, HOME, index)));
    let start_time = simulation.get_time();
    let call =
        simulation.start_client_call(1, |client| load_writes(client, writes, Duration::ZERO));
    simulation.run_for(to_millis(1000));
    // Without the limit, 16 batches would queue for 5 s on the link.
    let probe_time = simulation.get_time();
    let target = stampede_client::Target::Primary(HOME);
    let ticket = simulation.start_request(1, |machine, token| {
        machine.call(target, &stampede_protocol::client::RequestBody::Ping, None, token)
    });
    simulation.wait_for_call(ticket).unwrap();
    assert!(simulation.get_time() - probe_time < to_millis(1500), "the pong is late");
    assert_eq!(simulation.wait_for_client_call(call), Ok(32));
    let elapsed = simulation.get_time() - start_time;
    assert!(elapsed < to_millis(20_000), "2.1 MB at 200 kB/s took {elapsed:?}");
}

#[test]
fn bulk_load_waits_for_a_late_batch_while_others_commit() {
    for is_request_lost in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let partitions = std::iter::once(HOME).chain([PARTICIPANT; 14]).zip(0..);
        let writes = Vec::from_iter(
            partitions.map(|(id, index)| create_large_insert(&simulation, id, index)),
        );
        intercept(&mut simulation, Verdict::Drop, move |message| {
            let is_lost =
                if is_request_lost { is_execute_request } else { is_transaction_response };
            message.partition == HOME && is_lost(message)
        });
        let call =
            simulation.start_client_call(1, |client| load_writes(client, writes, to_millis(5000)));
        simulation.run_for(BATCH_TIMEOUT - to_millis(1000));
        simulation.clear_filter();
        simulation.run_for(to_millis(15_000));
        assert_eq!(
            simulation.wait_for_client_call(call),
            Ok(15),
            "is_request_lost = {is_request_lost}"
        );
    }
}

#[test]
fn bulk_load_fails_after_a_minute_without_progress() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let writes = vec![create_large_insert(&simulation, HOME, 0)];
    for server in simulation.list_servers() {
        simulation.set_out_of_memory(server, true);
    }
    let start_time = simulation.get_time();
    let call =
        simulation.start_client_call(1, |client| load_writes(client, writes, Duration::ZERO));
    simulation.run_for(BATCH_TIMEOUT - to_millis(3000));
    let error = simulation.wait_for_client_call(call).unwrap_err();
    assert_eq!(error.code, ErrorCode::OutOfMemory, "{error}");
    let elapsed = simulation.get_time() - start_time;
    assert!(
        elapsed > BATCH_TIMEOUT - to_millis(2500) && elapsed <= BATCH_TIMEOUT + to_millis(1000),
        "{elapsed:?}"
    );
}
