//! What a capture keeps up with, and what the servers keep for it.

use stampede_client::Target;
use stampede_client::machine::Reply;
use stampede_protocol::client::RequestBody;
use stampede_protocol::frame::encode;
use stampede_protocol::handshake::Durability;
use stampede_protocol::log_read::LogRead;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::CaptureDriver;
use stampede_sim::{DiskDamage, Options, Simulation};

use crate::support::*;

/// Returns a put of a row of about `byte_count` bytes in [`HOME`].
fn create_put(simulation: &Simulation, sort_key: &str, byte_count: usize) -> Transaction {
    let (mut put, row) = (Transaction::new(), Row::new().with("note", &*"x".repeat(byte_count)));
    put.put((TABLE, &simulation.find_key(HOME), sort_key), &row);
    put
}

/// Asserts that `capture` reaches a new commit with only the images of its start.
#[track_caller]
fn assert_no_gap(capture: &mut CaptureDriver, simulation: &mut Simulation) {
    let timestamp = simulation.execute(1, &create_put(simulation, "last", 1)).unwrap().timestamp;
    capture.wait_for_cut(simulation, timestamp);
    assert_eq!(capture.count_images(), simulation.list_partitions().len());
}

#[test]
fn capture_does_not_continue_a_log_that_old_disks_have_replaced() {
    // The new history is shorter than the captured one, about as long, or longer.
    for new_row_count in 1..12 {
        let mut simulation = create_cluster(Options::new(1, 3));
        let (servers, mut capture) = (simulation.list_servers(), start_capture(&mut simulation));
        let put_rows = |simulation: &mut Simulation, prefix: &str, count: usize| {
            let put_row = |number| {
                let put = create_put(simulation, &format!("{prefix}-{number}"), 1);
                simulation.execute(1, &put).unwrap().timestamp
            };
            (0..count).map(put_row).last().unwrap()
        };
        simulation.run_for(to_millis(500));
        let snapshots =
            Vec::from_iter(servers.iter().map(|&server| simulation.snapshot_disk(server)));
        let timestamp = put_rows(&mut simulation, "undone", 6);
        capture.wait_for_cut(&mut simulation, timestamp);
        capture.save_position();

        servers.iter().for_each(|&server| simulation.cut_power(server));
        simulation.record_cluster_rollback();
        for (&server, snapshot) in servers.iter().zip(snapshots) {
            simulation.damage_disk(server, DiskDamage::RollBack(snapshot));
            simulation.start_server(server);
        }
        simulation.wait_until_healthy();
        simulation.restart_client(1, 0);
        let timestamp = put_rows(&mut simulation, "later", new_row_count);
        capture.restart_command(&mut simulation);
        let cut = capture.wait_for_cut(&mut simulation, timestamp);
        let backup = capture.load_backup(cut.timestamp);
        let rows = backup.images[0].snapshot.iterate_rows();
        let is_later =
            Vec::from_iter(rows.map(|row| row.unwrap().key.sort_key.starts_with(b"later")));
        assert_eq!(is_later, vec![true; new_row_count]);
    }
}

#[test]
fn exports_do_not_take_the_lease_of_an_interrupted_backup() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut capture = start_capture(&mut simulation);
    capture.save_position();
    simulation.execute(1, &create_put(&simulation, "first", 1)).unwrap();
    simulation.run_for(to_millis(3000));
    for reader_id in 0..8 {
        let mut bytes = Vec::new();
        encode(&mut bytes, &LogRead { reader_id, retained_index: u64::MAX, ..LogRead::default() });
        let body = RequestBody::Transaction(TransactionRequest::ReadLog(&bytes));
        let ticket = simulation.start_request(0, |machine, token| {
            machine.call(Target::Primary(HOME), &body, None, token)
        });
        assert!(matches!(simulation.wait_for_reply(ticket), Reply::Call(Ok(_))));
    }
    simulation.run_for(to_millis(2000));
    capture.restart_command(&mut simulation);
    assert_no_gap(&mut capture, &mut simulation);
}

#[test]
fn paused_capture_keeps_its_lease() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut capture = start_capture(&mut simulation);
    capture.get_capture_mut().set_paused(true);
    capture.run_for(&mut simulation, to_millis(100));
    let event_count = capture.events.len();
    simulation.execute(1, &create_put(&simulation, "first", 1)).unwrap();
    capture.run_for(&mut simulation, to_millis(70_000));
    assert_eq!(capture.events.len(), event_count);
    capture.get_capture_mut().set_paused(false);
    assert_no_gap(&mut capture, &mut simulation);
}

#[test]
fn lease_keeps_more_than_a_follower_may_lack_on_every_copy() {
    let mut options = Options::new(1, 3);
    options.settings.max_log_bytes = 256 << 10;
    let mut simulation = create_cluster(options);
    let mut capture = start_capture(&mut simulation);
    capture.save_position();
    for _ in 0..40 {
        simulation.execute(1, &create_put(&simulation, "cart", 50_000)).unwrap();
    }
    simulation.kill_server(simulation.get_members(HOME)[0]);
    capture.restart_command(&mut simulation);
    assert_no_gap(&mut capture, &mut simulation);
}

#[test]
fn cuts_advance_beside_a_partition_that_writes_several_pages_in_each_round() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut capture = start_capture(&mut simulation);
    for server in simulation.list_servers() {
        simulation.set_sync_delay(server, to_millis(10));
    }
    for step in 0..600 {
        simulation.start_transaction(1, &create_put(&simulation, &(step % 64).to_string(), 20_000));
        capture.run_for(&mut simulation, to_millis(1));
    }
    let cut_us = capture.iterate_cuts().next_back().unwrap().timestamp.to_unix_us();
    let age_us = simulation.get_wall_clock_us() - cut_us;
    assert!(age_us < 250_000, "the last cut is {age_us} us old");
}

#[test]
fn graceful_stop_without_a_log_on_disk_keeps_the_unread_entries() {
    let mut simulation = create_cluster(Options::new(1, 3).with_durability(Durability::Memory));
    let (servers, mut capture) = (simulation.list_servers(), start_capture(&mut simulation));
    capture.save_position();
    // The second checkpoint holds entries from before the first.
    for _ in 0..2 {
        for number in 0..4 {
            simulation.execute(1, &create_put(&simulation, &number.to_string(), 50_000)).unwrap();
        }
        servers.iter().for_each(|&server| simulation.stop_server(server));
        simulation.wait_until("all servers exit", |simulation| {
            servers.iter().all(|&server| !simulation.is_running(server))
        });
        simulation.audit();
    }
    capture.restart_command(&mut simulation);
    assert_no_gap(&mut capture, &mut simulation);
    let cut = capture.iterate_cuts().next_back().unwrap();
    assert_eq!(capture.load_backup(cut.timestamp).images[0].snapshot.get_row_count(), 5);
}
