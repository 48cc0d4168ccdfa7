//! Clients that freeze or never read do not hold up the others.

use std::time::Duration;

use stampede_client::Target;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::client::RequestBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::{Priority, Reserve, TransactionRequest};
use stampede_protocol::{Row, Transaction};
use stampede_sim::Simulation;
use stampede_worker::Worker;

use crate::sale::*;

/// Reserves `sku` in partition 0 for a transaction that never continues.
fn abandon_reservation(simulation: &mut Simulation, sku: &str, priority: Priority) {
    let read = create_read(&[sku]);
    let reserve = Reserve {
        age_ms: 0,
        reservation: 7,
        priority,
        timeout_ms: 100,
        operations: read.as_bytes(),
    };
    let body = RequestBody::Transaction(TransactionRequest::Reserve(reserve));
    simulation.call(Target::Primary(PartitionId(0)), &body).expect("the row is free");
}

#[test]
fn reservation_of_a_frozen_client_delays_only_writers_and_briefly() {
    for (priority, probe, max_delay_ms) in
        [(0, "reservation expired", 220), (u64::MAX, "reservation preempted", 25)]
    {
        let mut simulation = create_cluster(16, 4);
        let sku = simulation.find_key(PartitionId(0));
        write_stock(&mut simulation, &[&sku], 5);
        abandon_reservation(&mut simulation, &sku, Priority(priority));
        let start = simulation.get_time();
        let checkout = simulation.start_transaction(1, &create_checkout(&[&sku], 1));
        assert_eq!(read_available(&mut simulation, &sku), 5);
        assert!(!simulation.has_reply(checkout), "the reservation keeps writers out");
        simulation.wait_for_transaction(checkout).expect("the reservation ends");
        assert!(simulation.get_time() - start < Duration::from_millis(max_delay_ms));
        assert_eq!(simulation.count_marks(probe), 1);
        simulation.audit();
    }
}

#[test]
fn client_that_receives_nothing_blocks_nobody() {
    let mut simulation = create_cluster(17, 16);
    let mut sale = Sale::new(&mut simulation, SaleOptions { row_count: 4, ..Default::default() });
    for server in simulation.list_servers() {
        simulation.set_link_blocked(server, stampede_sim::Node::Client(2), true);
    }
    let mut touch = create_read(&sale.list_skus());
    for sku in sale.list_skus() {
        touch.update(("stock", sku)).set("is_touched", true);
    }
    for _ in 0..20 {
        simulation.start_transaction(2, &touch);
        sale.run_for(&mut simulation, Duration::from_millis(15));
    }
    let report = sale.finish(&mut simulation);
    assert!(report.failures.is_empty());
    assert!(get_quantile(&report.checkout_latencies, 1.0) < Duration::from_millis(30));
}

/// A stalled worker reports no congestion, and closes a connection that has too much output.
#[test]
fn large_results_wait_for_the_stalled_worker_of_their_connection() {
    const ROW_BYTES: usize = 500_000;
    let mut simulation = create_cluster(18, 4);
    let (partition, key) = (PartitionId(0), simulation.find_key(PartitionId(0)));
    let (mut write, mut read) = (Transaction::new(), Transaction::new());
    write.put(("rows", &key), &Row::new().with("payload", "x".repeat(ROW_BYTES)));
    read.get(("rows", &key));
    simulation.execute(0, &write).unwrap();
    // The repeated stalls demote the server, which then keeps only pinned primaries.
    simulation.call_planner(PlannerRequest::SetPinned(partition, true)).unwrap();
    let server = simulation.find_primary(partition).unwrap();
    let owns_partition = |worker: &Worker| worker.get_replica(partition).is_some();
    let owner_index = simulation.iterate_workers(server).position(owns_partition).unwrap();
    let count_reads = |simulation: &Simulation| {
        let owner = simulation.iterate_workers(server).nth(owner_index).unwrap();
        owner.get_metrics().transactions.read_only_count as usize
    };
    // Each client connects to a random worker. Those of the owner are not affected by the stall.
    let stalled_read_counts = [(); 16].map(|()| {
        let client_index = simulation.add_client(&[server]);
        simulation.execute(client_index, &read).unwrap();
        let start_count = count_reads(&simulation);
        let tickets = [(); 40].map(|()| simulation.start_transaction(client_index, &read));
        simulation.wait_until("a read has run", |simulation| count_reads(simulation) > start_count);
        simulation.stall_worker(server, 1 - owner_index, Duration::from_millis(60));
        simulation.run_for(Duration::from_millis(50));
        let read_count = count_reads(&simulation) - start_count;
        for ticket in tickets {
            simulation.wait_for_transaction(ticket).expect("the reads resume after the stall");
        }
        read_count
    });
    let min_bytes = stalled_read_counts.into_iter().min().unwrap() * ROW_BYTES;
    assert!(min_bytes < 12 << 20, "reads during the stalls: {stalled_read_counts:?}");
    simulation.audit();
}

#[test]
fn workers_at_the_memory_limit_share_one_budget_for_large_results() {
    const ROW_BYTES: usize = 1_000_000;
    const ROW_COUNT: usize = 4;
    let mut simulation = create_cluster(19, 32);
    let server = simulation.list_servers()[0];
    let mut partitions = Vec::from_iter((0..32).map(PartitionId));
    partitions.retain(|&partition| simulation.find_primary(partition) == Some(server));
    let keys = Vec::from_iter(partitions.iter().map(|&partition| simulation.find_key(partition)));
    let mut reads = Vec::new();
    for key in &keys {
        let (mut write, mut read) = (Transaction::new(), Transaction::new());
        write.put(("rows", key), &Row::new().with("payload", "x".repeat(ROW_BYTES)));
        simulation.execute(0, &write).unwrap();
        (0..ROW_COUNT).for_each(|_| read.get(("rows", key)));
        reads.push(read);
    }
    let clients = [(); 40].map(|()| simulation.add_client(&[server]));
    for client_index in clients {
        simulation.execute(client_index, &create_read(&[&keys[0]])).unwrap();
    }
    let count_reads = |simulation: &Simulation| -> u64 {
        let workers = simulation.iterate_workers(server);
        workers.map(|worker| worker.get_metrics().transactions.read_only_count).sum()
    };
    let start_count = count_reads(&simulation);

    // The results stay in the output gates while the followers acknowledge nothing.
    simulation.set_out_of_memory(server, true);
    crate::support::intercept(&mut simulation, stampede_sim::Verdict::Hold, move |message| {
        message.destination == server.into()
            && matches!(message.body, stampede_sim::Body::Acknowledge(_))
    });
    let requests = clients.into_iter().zip(reads.iter().cycle());
    let tickets =
        Vec::from_iter(requests.map(|(index, read)| simulation.start_transaction(index, read)));
    simulation.run_for(Duration::from_millis(150));
    let held_bytes = (count_reads(&simulation) - start_count) * (ROW_COUNT * ROW_BYTES) as u64;
    assert!(
        held_bytes > 0 && held_bytes < 40 << 20,
        "the server holds {held_bytes} bytes of results"
    );
    simulation.clear_filter();
    simulation.release_held_messages();

    for ticket in tickets {
        simulation.wait_for_transaction(ticket).expect("the reads resume after the stall");
    }
    simulation.run_for(Duration::from_millis(100));
    let worker = simulation.iterate_workers(server).next().unwrap();
    assert_eq!(worker.get_environment().turn.output_share.get_total_bytes(), 0);
    simulation.set_out_of_memory(server, false);
    simulation.audit();
}
