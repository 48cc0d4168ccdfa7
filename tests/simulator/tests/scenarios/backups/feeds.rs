//! The change feeds of a restored cluster.

use std::collections::BTreeMap;

use stampede_backup::recovery::Remedy;
use stampede_client::{ErrorCode, Segment};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::feed::{ChangePage, ChangePosition, FeedRequest, ReadOptions};
use stampede_protocol::frame::decode;
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{
    FeedContent, RestoreStream, call_feed, create_feed, drain_feed, is_feed_suspended,
    recover_partition, resume_feed,
};
use stampede_sim::{DiskDamage, Options, Simulation, Ticket, Verdict};

use super::{
    capture_backup_of, count_whole_deposits, create_source_cluster, force_recovery, send_image,
};
use crate::support::*;

#[test]
fn restored_feed_has_a_change_for_each_deposit_of_the_backup() {
    for seed in 0..4 {
        let mut source = create_source_cluster(seed);
        for partition in source.list_partitions() {
            // A change refers to a row of this size instead of copying it.
            let (row, mut put) =
                (Row::new().with(FIELD, 0).with("note", &*"x".repeat(200)), Transaction::new());
            put.put((TABLE, &source.find_key(partition)), &row);
            source.execute(1, &put).unwrap();
        }
        create_feed(&mut source, "deposits", &[TABLE], u64::MAX);
        let (backup, _) = capture_backup_of(&mut source, seed);
        let mut target = create_cluster(Options::new(seed, 3));
        let mut change_count = 0;
        for image in &backup.images {
            assert!(send_image(&mut target, RestoreStream { image, stream_id: 1 }, |_| ()));
            resume_feed(&mut target, image.partition, "deposits");
            let FeedContent { positions, rows, .. } =
                drain_feed(&mut target, image.partition, "deposits");
            let balances = rows.iter().map(|row| row.as_ref()?.get_integer(FIELD));
            assert!(balances.eq((1..=rows.len() as i64).map(Some)), "seed {seed}");
            assert!(positions.is_sorted_by(|first, second| first < second), "seed {seed}");
            change_count += positions.len() as i64;
        }
        assert_eq!(change_count, 2 * count_whole_deposits(&mut target), "seed {seed}");
    }
}

#[test]
fn transaction_in_flight_at_the_cut_keeps_its_position() {
    let mut source = create_cluster(Options::new(1, 5));
    create_feed(&mut source, "deposits", &[TABLE], u64::MAX);
    intercept(&mut source, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    source.execute(1, &create_transfer(&source)).unwrap();
    let backup = capture_before_clearing_filter(&mut source);
    assert_eq!(backup.intent_count, 1);
    assert_eq!(read_balances(&mut source), [1; 2]);
    let expected_positions = drain_feed(&mut source, PARTICIPANT, "deposits").positions;

    let (mut target, image) = (create_cluster(Options::new(1, 3)), &backup.images[1]);
    assert!(send_image(&mut target, RestoreStream { image, stream_id: 1 }, |_| ()));
    resume_feed(&mut target, image.partition, "deposits");
    let positions = drain_feed(&mut target, PARTICIPANT, "deposits").positions;
    assert_eq!((positions.len(), expected_positions.len()), (1, 1));
    assert_eq!(positions, expected_positions, "the restored change has a new position");
}

/// Starts 12 deposits on two partitions, each of which also stores two receipts in both.
fn start_deposits_with_receipts(simulation: &mut Simulation, first_number: u16) -> Vec<Ticket> {
    let mut tickets = Vec::new();
    for number in first_number..first_number + 12 {
        let partitions = [number, number + 1].map(|index| PartitionId(index % 4));
        let mut deposit = create_deposit(simulation, &partitions);
        for key in partitions.map(|partition| simulation.find_key(partition)) {
            for sort_key in [format!("{number}-first"), format!("{number}-second")] {
                let row =
                    Row::new().with("note", &*sort_key.repeat(usize::from(number % 2) * 20 + 1));
                deposit.put(("receipts", &key, &sort_key), &row);
            }
        }
        tickets.push(simulation.start_transaction(1, &deposit));
        simulation.run_for(to_millis(1));
    }
    tickets
}

/// Returns the row, the version and the transaction of each change in `partition`.
fn read_changes(
    simulation: &mut Simulation,
    partition: PartitionId,
) -> BTreeMap<ChangePosition, (Row, u64, Option<TransactionId>)> {
    let FeedContent { positions, rows, versions, transaction_ids, .. } =
        drain_feed(simulation, partition, "deposits");
    assert!(positions.is_sorted_by(|first, second| first < second));
    let changes = rows.into_iter().zip(versions).zip(transaction_ids);
    positions
        .into_iter()
        .zip(changes.map(|((row, version), id)| (row.unwrap(), version, id)))
        .collect()
}

#[test]
fn position_names_the_same_change_in_the_source_and_after_a_restore() {
    let mut intent_count = 0;
    for seed in 0..8 {
        let mut source = create_source_cluster(seed);
        let partitions = source.list_partitions();
        source.execute(1, &create_deposit(&source, &partitions)).unwrap();
        create_feed(&mut source, "deposits", &[TABLE, "receipts"], u64::MAX);
        let mut capture = start_capture(&mut source);
        // These deposits stay in flight until their `Commit`s are resent, so later ones overtake them.
        intercept(&mut source, Verdict::Drop, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
        start_deposits_with_receipts(&mut source, 0);
        source.clear_filter();
        let tickets = start_deposits_with_receipts(&mut source, 12);
        for &partition in &partitions {
            start_deposits_with_receipts(&mut source, 24 + 12 * partition.0);
        }
        let timestamp = source.wait_for_transaction(tickets[seed as usize]).unwrap().timestamp;
        capture.wait_for_cut(&mut source, timestamp);
        let (backup, mut target) =
            (capture.load_backup(timestamp), create_cluster(Options::new(seed, 3)));
        intent_count += backup.intent_count;
        for image in &backup.images {
            assert!(send_image(&mut target, RestoreStream { image, stream_id: 1 }, |_| ()));
            resume_feed(&mut target, image.partition, "deposits");
            let source_changes = read_changes(&mut source, image.partition);
            let changes = read_changes(&mut target, image.partition);
            // A cut is a prefix of the feed (R32).
            assert!(source_changes.keys().take(changes.len()).eq(changes.keys()), "seed {seed}");
            for (position, change) in &changes {
                let source_change = &source_changes[position];
                if change.0.get_integer(FIELD).is_none() {
                    assert_eq!(change, source_change, "seed {seed}");
                    continue;
                }
                // The version of an addition depends on those after the cut that have passed it.
                assert_eq!(
                    (&change.0, change.2),
                    (&source_change.0, source_change.2),
                    "seed {seed}"
                );
                let mut same_versions = (source_changes.values())
                    .filter(|other| other.0.get_integer(FIELD).is_some() && other.1 == change.1);
                assert!(same_versions.all(|other| other.0 == change.0), "seed {seed}");
            }
            target.execute(1, &create_deposit(&target, &[image.partition])).unwrap();
            let later_changes = read_changes(&mut target, image.partition);
            let balances = changes.values().chain(later_changes.values());
            assert!(later_changes.keys().next() > source_changes.keys().last(), "seed {seed}");
            let amounts = balances.clone().filter_map(|(row, ..)| row.get_integer(FIELD));
            assert!(amounts.is_sorted_by(|first, second| first + 1 == *second), "seed {seed}");
            let versions =
                balances.filter_map(|(row, version, _)| row.get_integer(FIELD).and(Some(version)));
            assert!(versions.is_sorted_by(|first, second| first < second), "seed {seed}");
        }
    }
    assert!(intent_count > 0);
}

#[test]
fn receipt_from_the_source_acknowledges_no_loss_of_the_restored_feed() {
    let mut source = create_source_cluster(1);
    create_feed(&mut source, "orders", &["orders"], 4000);
    let (backup, _) = capture_backup_of(&mut source, 1);
    let mut target = create_cluster(Options::new(1, 3));
    for image in &backup.images {
        assert!(send_image(&mut target, RestoreStream { image, stream_id: 1 }, |_| ()));
        resume_feed(&mut target, image.partition, "orders");
    }
    let mut receipt = None;
    for mut simulation in [source, target] {
        let (key, mut orders) = (simulation.find_key(HOME), Transaction::new());
        for number in 0..300 {
            orders.put(("orders", &key, &number.to_string()), &Row::new());
        }
        simulation.execute(1, &orders).unwrap();
        simulation.run_for(to_millis(62_000));
        let (name, options) = ("orders".to_owned(), ReadOptions::default());
        let request = FeedRequest::Advance { name, receipt, needs_page: true, options };
        let results = call_feed(&mut simulation, HOME, &request);
        let page: ChangePage = decode(&results).unwrap();
        let content = drain_feed(&mut simulation, HOME, "orders");
        assert!(page.lost_count > 0, "receipt {receipt:?}");
        assert_eq!(content.positions.len() as u64 + content.lost_count, 300);
        receipt = Some(page.receipt);
    }
}

#[test]
fn receipt_from_another_restore_of_the_backup_acknowledges_no_change() {
    let mut source = create_source_cluster(1);
    create_feed(&mut source, "deposits", &[TABLE], u64::MAX);
    let (backup, _) = capture_backup_of(&mut source, 1);
    let [mut first, mut second] = [2, 3].map(|seed| {
        let mut target = create_cluster(Options::new(seed, 3));
        // Both restores then choose their first index in the same era.
        target.run_for(to_millis(5000) - (target.get_time() - Timestamp(0)));
        let image = &backup.images[usize::from(HOME.0)];
        assert!(send_image(&mut target, RestoreStream { image, stream_id: 1 }, |_| ()));
        resume_feed(&mut target, HOME, "deposits");
        drain_feed(&mut target, HOME, "deposits");
        target
    });
    let exchange_receipt = |simulation: &mut Simulation, receipt| {
        simulation.execute(1, &create_deposit(simulation, &[HOME])).unwrap();
        simulation.run_for(to_millis(1000));
        let (name, options) = ("deposits".to_owned(), ReadOptions::default());
        let request = FeedRequest::Advance { name, receipt, needs_page: true, options };
        decode::<ChangePage>(&call_feed(simulation, HOME, &request)).unwrap().receipt
    };
    exchange_receipt(&mut second, None);
    first.run_for(to_millis(500));
    let foreign_receipt = exchange_receipt(&mut first, None);
    let own_receipt = exchange_receipt(&mut second, Some(foreign_receipt));
    let eras = [foreign_receipt, own_receipt].map(|receipt| receipt.position.to_number() >> 96);
    assert_eq!(eras[0], eras[1]);
    assert_eq!(drain_feed(&mut second, HOME, "deposits").positions.len(), 2);
}

#[test]
fn intent_that_survives_a_lossy_recovery_keeps_its_position() {
    let mut simulation = create_cluster(Options::new(1, 3));
    create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
    let servers = simulation.get_members(PARTICIPANT);
    let mut data_loss_index = 0;
    for _ in 0..2 {
        // A `Commit` within one server passes no filter.
        if simulation.find_primary(HOME) == simulation.find_primary(PARTICIPANT) {
            simulation.migrate(HOME, simulation.get_members(HOME)[1]);
        }
        intercept(&mut simulation, Verdict::Drop, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
        let timestamp = simulation.execute(1, &create_transfer(&simulation)).unwrap().timestamp;
        let mut put = Transaction::new();
        put.put((TABLE, &simulation.find_key(PARTICIPANT), "later"), &Row::new());
        let later_timestamp = simulation.execute(1, &put).unwrap().timestamp;
        simulation.run_for(to_millis(100));
        servers.into_iter().for_each(|server| simulation.cut_power(server));
        simulation.damage_disk(servers[1], DiskDamage::Erase);
        servers[..2].iter().for_each(|&server| simulation.start_server(server));
        simulation.run_for(to_millis(1000));
        let recover_partitions = |simulation: &mut Simulation, partitions: &[PartitionId]| {
            for &partition in partitions {
                recover_partition(simulation, partition, &servers[..2], Remedy::AcceptDataLoss);
            }
        };
        recover_partitions(&mut simulation, &[PartitionId::SYSTEM, PARTICIPANT]);
        simulation.restart_client(1, 0);
        resume_feed(&mut simulation, PARTICIPANT, "deposits");
        assert_eq!(drain_feed(&mut simulation, PARTICIPANT, "deposits").positions, []);

        simulation.clear_filter();
        recover_partitions(&mut simulation, &[HOME, PartitionId(2), PartitionId(3)]);
        read_balances(&mut simulation);
        let expected_positions = [(timestamp, HOME), (later_timestamp, PARTICIPANT)]
            .map(|(timestamp, home)| ChangePosition::from_commit(data_loss_index, timestamp, home));
        let positions = drain_feed(&mut simulation, PARTICIPANT, "deposits").positions;
        assert_eq!(positions, expected_positions);
        let (name, options) = ("deposits".to_owned(), ReadOptions::default());
        let request = FeedRequest::Advance { name, receipt: None, needs_page: true, options };
        let results = call_feed(&mut simulation, PARTICIPANT, &request);
        data_loss_index = decode::<ChangePage>(&results).unwrap().data_loss_index;
        simulation.start_server(servers[2]);
        simulation.wait_until_healthy();
    }
}

#[test]
fn only_a_lossy_recovery_suspends_a_feed() {
    for (remedy, is_lossy) in [(Remedy::TrustDisks, false), (Remedy::AcceptDataLoss, true)] {
        let mut simulation = create_cluster(Options::new(1, 3));
        create_feed(&mut simulation, "deposits", &[TABLE], 4);
        let [first, second, absent] = simulation.get_members(HOME);
        simulation.run_for(to_millis(1000));
        [first, second, absent].into_iter().for_each(|server| simulation.cut_power(server));
        if is_lossy {
            simulation.damage_disk(second, DiskDamage::Erase);
        }
        [first, second].into_iter().for_each(|server| simulation.start_server(server));
        force_recovery(&mut simulation, &[first, second], remedy);
        simulation.restart_client(1, 0);
        simulation.start_server(absent);
        simulation.wait_until_healthy();
        // The retention drops this change, and so writes the cursor after the recovery.
        simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
        simulation.run_for(to_millis(62_000));
        simulation.migrate(HOME, simulation.get_members(HOME)[1]);
        assert_eq!(is_feed_suspended(&mut simulation, HOME, "deposits"), is_lossy);
        call_feed(&mut simulation, HOME, &FeedRequest::Resume("deposits".into(), None));
        simulation.kill_server(simulation.get_members(HOME)[0]);
        assert_eq!(drain_feed(&mut simulation, HOME, "deposits").lost_count, 1);
    }
}

/// Loses two disks, and continues every partition from the third.
fn recover_with_data_loss(simulation: &mut Simulation) {
    let servers = simulation.list_servers();
    simulation.run_for(to_millis(1000));
    servers.iter().for_each(|&server| simulation.cut_power(server));
    servers[1..].iter().for_each(|&server| simulation.damage_disk(server, DiskDamage::Erase));
    servers.iter().for_each(|&server| simulation.start_server(server));
    force_recovery(simulation, &servers, Remedy::AcceptDataLoss);
    simulation.wait_until_healthy();
}

#[test]
fn resumption_does_not_clear_a_loss_after_the_error_that_preceded_the_scan() {
    let mut simulation = create_cluster(Options::new(1, 3));
    create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
    let call_consumer = |simulation: &mut Simulation, is_resumption: bool| {
        let ticket = simulation.start_client_call(1, async move |client| match is_resumption {
            true => client.resume_feed("deposits", Segment::ALL).await,
            false => client.read_feed_page("deposits", Segment::ALL, None).await.map(drop),
        });
        simulation.wait_for_client_call(ticket).map_err(|error| error.code)
    };
    assert_eq!(call_consumer(&mut simulation, true), Ok(()));
    recover_with_data_loss(&mut simulation);
    assert_eq!(call_consumer(&mut simulation, false), Err(ErrorCode::FeedSuspended));
    recover_with_data_loss(&mut simulation);
    // A read during the scan does not replace the history id of the first error.
    assert_eq!(call_consumer(&mut simulation, false), Err(ErrorCode::FeedSuspended));
    assert_eq!(call_consumer(&mut simulation, true), Err(ErrorCode::FeedSuspended));
    assert!(is_feed_suspended(&mut simulation, HOME, "deposits"));
    assert_eq!(call_consumer(&mut simulation, true), Ok(()));
    assert_eq!(call_consumer(&mut simulation, false), Ok(()));
}
