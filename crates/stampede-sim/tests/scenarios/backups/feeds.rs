//! The change feeds of a restored cluster.

use stampede_protocol::{Row, Transaction};
use stampede_sim::Options;
use stampede_sim::operator::{FeedContent, RestoreStream, create_feed, drain_feed};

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
