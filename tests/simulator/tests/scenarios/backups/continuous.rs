//! A capture that keeps running: its cuts (R32), and what it resumes after.

use stampede_backup::recovery::Remedy;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::{Row, RowRef, Transaction};
use stampede_sim::operator::Backup;
use stampede_sim::{Body, DiskDamage, Options, Simulation, Verdict};

use super::force_recovery;
use crate::support::*;

/// Returns the balances of [`HOME`] and [`PARTICIPANT`] in `backup`.
pub(super) fn get_balances(backup: &Backup) -> [i64; 2] {
    [0, 1].map(|index| {
        let rows = backup.images[index].snapshot.iterate_rows();
        rows.filter_map(|row| {
            RowRef::from_trusted_bytes(row.unwrap().row).to_row().get_integer(FIELD)
        })
        .sum()
    })
}

/// Commits a transfer, and returns its timestamp.
fn commit_transfer(simulation: &mut Simulation) -> CommitTimestamp {
    simulation.execute(1, &create_transfer(simulation)).unwrap().timestamp
}

#[test]
fn cut_has_an_addition_whose_commit_a_later_one_has_passed() {
    // An addition to the larger row is logged as its after-image.
    for note_bytes in [1, 8000] {
        let mut simulation = create_cluster(Options::new(1, 5));
        let (row, mut puts) =
            (Row::new().with(FIELD, 0).with("note", &*"x".repeat(note_bytes)), Transaction::new());
        for partition in [HOME, PARTICIPANT] {
            puts.put((TABLE, &simulation.find_key(partition)), &row);
        }
        simulation.execute(1, &puts).unwrap();
        let mut capture = start_capture(&mut simulation);
        let first_attempt = std::cell::OnceCell::new();
        intercept(&mut simulation, Verdict::Drop, move |message| {
            matches!(&message.body, Body::Peer(PeerMessage::Commit(_, commit))
                if matches!(commit.body, CommitBody::Commit(_)) && *first_attempt.get_or_init(|| commit.attempt) == commit.attempt)
        });
        let timestamps = [(); 3].map(|()| commit_transfer(&mut simulation));
        capture.run_for(&mut simulation, to_millis(200));
        assert!(capture.iterate_cuts().all(|cut| cut.timestamp < timestamps[0]));

        simulation.clear_filter();
        capture.wait_for_cut(&mut simulation, timestamps[2]);
        for (timestamp, count) in timestamps.into_iter().zip(1..) {
            assert_eq!(get_balances(&capture.load_backup(timestamp)), [count; 2]);
            assert_eq!(
                get_balances(&capture.load_backup(CommitTimestamp(timestamp.0 - 1))),
                [count - 1; 2]
            );
        }
    }
}

#[test]
fn first_cut_has_the_earlier_commits_of_a_server_whose_clock_is_ahead() {
    let mut simulation = create_cluster(Options::new(1, 6));
    simulation.set_wall_clock_offset(simulation.get_members(HOME)[0], 3_600_000_000);
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    let timestamp = simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap().timestamp;
    let capture = start_capture(&mut simulation);
    let cut = capture.iterate_cuts().next().unwrap();
    assert!(cut.min_timestamp >= timestamp);
    assert_eq!(get_balances(&capture.load_backup(cut.min_timestamp)), [2, 0]);
}

#[test]
fn capture_needs_no_image_after_a_restart_a_failover_or_a_move() {
    let faults: [fn(&mut Simulation); 4] = [
        |_| (),
        |simulation| simulation.kill_server(simulation.get_members(HOME)[0]),
        |simulation| simulation.migrate(HOME, simulation.get_members(HOME)[1]),
        |simulation| simulation.migrate(HOME, simulation.find_spare_server(HOME)),
    ];
    for (fault_index, inject_fault) in faults.into_iter().enumerate() {
        let mut simulation = create_cluster(Options::new(1, 5));
        let mut capture = start_capture(&mut simulation);
        capture.save_position();
        commit_transfer(&mut simulation);
        capture.run_for(&mut simulation, to_millis(700));
        inject_fault(&mut simulation);
        commit_transfer(&mut simulation);
        simulation.run_for(to_millis(2000));
        capture.restart_command(&mut simulation);
        let timestamp = commit_transfer(&mut simulation);
        capture.wait_for_cut(&mut simulation, timestamp);
        assert_eq!(get_balances(&capture.load_backup(timestamp)), [3; 2]);
        assert_eq!(
            capture.count_images(),
            simulation.list_partitions().len(),
            "fault {fault_index}"
        );
    }
}

#[test]
fn capture_whose_lease_has_ended_copies_the_partitions_again() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut capture = start_capture(&mut simulation);
    capture.save_position();
    let missed_timestamp = commit_transfer(&mut simulation);
    simulation.run_for(to_millis(65_000));
    capture.restart_command(&mut simulation);
    let cut = capture.wait_for_cut(&mut simulation, missed_timestamp);
    assert!(cut.min_timestamp > missed_timestamp);
    assert_eq!(get_balances(&capture.load_backup(cut.timestamp)), [1; 2]);
    assert_eq!(capture.count_images(), 2 * simulation.list_partitions().len());
}

#[test]
fn cut_after_a_lossy_recovery_lacks_the_lost_commits() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [stale, emptied, newest] = simulation.get_members(HOME);
    let mut capture = start_capture(&mut simulation);
    commit_transfer(&mut simulation);
    capture.run_for(&mut simulation, to_millis(1000));
    simulation.cut_power(stale);
    let lost_timestamp = commit_transfer(&mut simulation);
    capture.wait_for_cut(&mut simulation, lost_timestamp);
    [emptied, newest].into_iter().for_each(|server| simulation.cut_power(server));
    simulation.damage_disk(emptied, DiskDamage::Erase);
    [stale, emptied].into_iter().for_each(|server| simulation.start_server(server));
    force_recovery(&mut simulation, &[stale, emptied], Remedy::AcceptDataLoss);
    simulation.restart_client(1, 0);
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    let timestamp = simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap().timestamp;
    let cut = capture.wait_for_cut(&mut simulation, timestamp);
    assert_eq!(get_balances(&capture.load_backup(cut.timestamp)), [3, 1]);
    assert_eq!(get_balances(&capture.load_backup(lost_timestamp)), [2, 2]);
}

#[test]
fn no_cut_has_a_commit_without_an_earlier_one_of_a_server_whose_clock_is_ahead() {
    for offset_us in [2000, 50_000, 3_600_000_000] {
        let mut simulation = create_cluster(Options { partition_count: 2, ..Options::new(1, 6) });
        let servers = simulation.list_servers();
        simulation.move_copies(HOME, &servers[..3]);
        simulation.move_copies(PARTICIPANT, &servers[3..]);
        simulation.set_wall_clock_offset(simulation.find_primary(HOME).unwrap(), offset_us);
        let mut capture = start_capture(&mut simulation);
        let end = simulation.get_time() + to_millis(1000);
        while simulation.get_time() < end {
            for (client_index, partition) in [(1, HOME), (2, PARTICIPANT)] {
                simulation
                    .execute(client_index, &create_deposit(&simulation, &[partition]))
                    .unwrap();
                capture.exchange_messages(&mut simulation);
            }
        }
        assert!(capture.iterate_cuts().count() >= 15, "offset_us={offset_us}");
        for cut in capture.iterate_cuts() {
            let [first_count, second_count] = get_balances(&capture.load_backup(cut.timestamp));
            assert!(
                (second_count..=second_count + 1).contains(&first_count),
                "offset_us={offset_us}: a cut has {first_count} and {second_count} commits"
            );
        }
    }
}

#[test]
fn cuts_continue_beside_a_failed_link() {
    for is_one_way in [false, true] {
        let mut simulation = create_cluster(Options { partition_count: 2, ..Options::new(1, 6) });
        let servers = simulation.list_servers();
        simulation.move_copies(HOME, &servers[..3]);
        simulation.move_copies(PARTICIPANT, &servers[3..]);
        let [first, second] = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
        simulation.set_wall_clock_offset(first, 8000);
        simulation.set_link_blocked(first, second, true);
        simulation.set_link_blocked(second, first, !is_one_way);
        let mut capture = start_capture(&mut simulation);
        let end = simulation.get_time() + to_millis(3000);
        while simulation.get_time() < end {
            for (client_index, partition) in [(1, HOME), (2, PARTICIPANT)] {
                simulation
                    .execute(client_index, &create_deposit(&simulation, &[partition]))
                    .unwrap();
                capture.exchange_messages(&mut simulation);
            }
        }
        let cut_count = capture.iterate_cuts().count();
        assert!(cut_count >= 30, "is_one_way={is_one_way}: cut_count={cut_count}");
        for cut in capture.iterate_cuts() {
            let [first_count, second_count] = get_balances(&capture.load_backup(cut.timestamp));
            assert!(
                (second_count..=second_count + 1).contains(&first_count),
                "is_one_way={is_one_way}: a cut has {first_count} and {second_count} commits"
            );
        }
    }
}

#[test]
fn commit_after_a_cut_has_a_later_microsecond() {
    let mut simulation = create_cluster(Options { partition_count: 2, ..Options::new(1, 6) });
    let servers = simulation.list_servers();
    simulation.move_copies(HOME, &servers[..3]);
    simulation.move_copies(PARTICIPANT, &servers[3..]);
    simulation.set_wall_clock_offset(simulation.find_primary(HOME).unwrap(), 8000);
    let (mut capture, mut timestamps) = (start_capture(&mut simulation), Vec::new());
    let end = simulation.get_time() + to_millis(1000);
    while simulation.get_time() < end {
        let deposit = create_deposit(&simulation, &[PARTICIPANT]);
        timestamps.push(simulation.execute(1, &deposit).unwrap().timestamp);
        capture.exchange_messages(&mut simulation);
    }
    assert!(capture.iterate_cuts().count() >= 15);
    for cut in capture.iterate_cuts().map(|cut| cut.timestamp) {
        let next = timestamps.iter().find(|&&timestamp| timestamp > cut);
        assert!(next.is_none_or(|next| next.0 / 1000 * 1000 > cut.0), "{next:?} follows {cut:?}");
    }
}
