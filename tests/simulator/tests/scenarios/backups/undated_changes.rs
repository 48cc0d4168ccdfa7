//! A cut excludes the later changes that are no commits, also in a partition without a later commit (R32).

use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{CaptureDriver, create_feed, drain_feed};
use stampede_sim::{Options, Simulation};

use crate::support::*;

/// Returns the current time, after which the cluster is idle for a while.
fn mark_time(simulation: &mut Simulation) -> CommitTimestamp {
    simulation.run_for(to_millis(10));
    let timestamp = CommitTimestamp(simulation.get_wall_clock_us() * 1000);
    simulation.run_for(to_millis(10));
    timestamp
}

/// Runs the capture, which has been stopped, until it is current.
fn resume_capture(capture: &mut CaptureDriver, simulation: &mut Simulation) {
    let timestamp = mark_time(simulation);
    capture.wait_for_cut(simulation, timestamp);
}

#[test]
fn cut_has_the_feeds_and_the_backlog_of_its_time() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut capture = start_capture(&mut simulation);
    let before_creation = mark_time(&mut simulation);
    create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
    let before_commit = mark_time(&mut simulation);
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    let before_acknowledgement = mark_time(&mut simulation);
    drain_feed(&mut simulation, HOME, "deposits");
    let after_acknowledgement = mark_time(&mut simulation);
    resume_capture(&mut capture, &mut simulation);

    let has_backlog = |timestamp| {
        let feeds = capture.load_backup(timestamp).images[0].snapshot.list_feeds();
        feeds.first().map(|feed| feed.backlog_bytes > 0)
    };
    assert_eq!(
        [before_creation, before_commit, before_acknowledgement, after_acknowledgement]
            .map(has_backlog),
        [None, Some(false), Some(true), Some(false)]
    );
}

#[test]
fn cut_has_the_lifetimes_of_its_time() {
    const TTL_MS: u64 = 20_000;
    let mut simulation = create_cluster(Options::new(1, 5));
    let mut capture = start_capture(&mut simulation);
    let mut hold = Transaction::new();
    hold.put((TABLE, &simulation.find_key(HOME)), &Row::new()).set_ttl_ms(TTL_MS);
    simulation.execute(1, &hold).unwrap();
    let timestamp = mark_time(&mut simulation);
    simulation.run_for(to_millis(10_000));
    resume_capture(&mut capture, &mut simulation);

    let backup = capture.load_backup(timestamp);
    let ttl_ms = backup.images[0].snapshot.iterate_rows().next().unwrap().unwrap().ttl_ms.unwrap();
    // The lifetime counts from the last logged clock, which is at most 250 ms older than the hold.
    assert!((TTL_MS - 20..=TTL_MS + 250).contains(&ttl_ms), "ttl_ms is {ttl_ms}");
}

#[test]
fn cut_at_the_timestamp_of_an_expiry_includes_it() {
    const ROW_COUNT: usize = 5;
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut capture = start_capture(&mut simulation);
    create_feed(&mut simulation, "holds", &[TABLE], u64::MAX);
    let (mut holds, key) = (Transaction::new(), simulation.find_key(HOME));
    for number in 0..ROW_COUNT {
        holds.put((TABLE, &key, &*number.to_string()), &Row::new()).set_ttl_ms(100);
    }
    simulation.execute(1, &holds).unwrap();
    simulation.run_for(to_millis(1000));
    let positions = drain_feed(&mut simulation, HOME, "holds").positions;
    resume_capture(&mut capture, &mut simulation);

    let row_counts = positions[ROW_COUNT..].iter().map(|position| {
        capture.load_backup(position.get_timestamp().unwrap()).images[0].snapshot.get_row_count()
    });
    assert_eq!(Vec::from_iter(row_counts), [4, 3, 2, 1, 0]);
}
