//! The change feeds of a restored cluster.

use stampede_sim::Options;
use stampede_sim::operator::{RestoreStream, create_feed, drain_feed};

use super::{capture_backup_of, count_whole_deposits, create_source_cluster, send_image};
use crate::support::*;

#[test]
fn restored_feed_has_a_change_for_each_deposit_of_the_backup() {
    for seed in 0..4 {
        let mut source = create_source_cluster(seed);
        create_feed(&mut source, "deposits", &[TABLE], u64::MAX);
        let (backup, _) = capture_backup_of(&mut source, seed);
        let mut target = create_cluster(Options::new(seed, 3));
        let mut change_count = 0;
        for image in &backup.images {
            assert!(send_image(&mut target, RestoreStream { image, stream_id: 1 }, |_| ()));
            let positions = drain_feed(&mut target, image.partition, "deposits").positions;
            assert!(positions.is_sorted_by(|first, second| first < second), "seed {seed}");
            change_count += positions.len() as i64;
        }
        assert_eq!(change_count, 2 * count_whole_deposits(&mut target), "seed {seed}");
    }
}
