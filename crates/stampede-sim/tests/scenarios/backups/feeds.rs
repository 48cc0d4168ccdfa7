//! The change feeds of a restored cluster.

use stampede_protocol::commit::CommitBody;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{Capture, FeedContent, RestoreStream, create_feed, drain_feed};
use stampede_sim::{Options, Verdict};

use super::{capture_backup_of, count_whole_deposits, create_source_cluster, send_image};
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

/// An expected failure: see `journal/restored-feed-repeats-a-change.md`.
#[test]
#[should_panic(expected = "the restored change has a new position")]
fn transaction_in_flight_at_the_cut_keeps_its_position() {
    let mut source = create_cluster(Options::new(1, 5));
    create_feed(&mut source, "deposits", &[TABLE], u64::MAX);
    intercept(&mut source, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    source.execute(1, &create_transfer(&source)).unwrap();
    // The capture replaces the filter, so it must end between two resends of the `Commit`.
    source.run_for(to_millis(1500));
    let sources =
        [HOME, PARTICIPANT].map(|partition| (partition, source.get_members(partition)[1]));
    let capture = Capture::start(&mut source, 1, &sources.into());
    source.wait_until("the streams follow the logs", |_| capture.is_following());
    for (partition, _) in sources {
        capture.request_marker(&mut source, partition);
    }
    source.wait_until("the streams have their markers", |_| capture.is_complete());
    let backup = capture.finish();
    source.clear_filter();
    assert_eq!(read_balances(&mut source), [1; 2]);
    let expected_positions = drain_feed(&mut source, PARTICIPANT, "deposits").positions;

    let (mut target, image) = (create_cluster(Options::new(1, 3)), &backup.images[1]);
    assert!(send_image(&mut target, RestoreStream { image, stream_id: 1 }, |_| ()));
    let positions = drain_feed(&mut target, PARTICIPANT, "deposits").positions;
    assert_eq!((positions.len(), expected_positions.len()), (1, 1));
    assert_eq!(positions, expected_positions, "the restored change has a new position");
}
