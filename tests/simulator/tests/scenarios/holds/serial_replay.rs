//! Random baskets on rows at every size threshold, with delayed `Commit`s and moving primaries.
//!
//! The commits are replayed one at a time. Every failure, feed change and cut must agree with that replay.

mod baskets;
mod excerpt;
mod model;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_client::{Commit, Failure};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::feed::ChangePosition;
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::mutation::{Space, VersionedMutation};
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::StoredRow;
use stampede_protocol::{Row, RowRef, Transaction};
use stampede_sim::operator::{
    Backup, CaptureDriver, RestoreStream, create_feed, drain_feed, resume_feed,
};
use stampede_sim::{Options, Simulation, Ticket, Verdict};

use self::baskets::{BasketGenerator, ORDER_TABLE, STOCK_TABLE};
use self::excerpt::settle_excerpt;
use self::model::{Model, RowName};
use crate::support::*;

const BASKETS_PER_ROUND: usize = 12;

struct Event {
    transaction: Transaction,
    start_time: Timestamp,
    end_time: Timestamp,
    outcome: Result<Commit, Failure>,
}

/// One transaction of the serial order.
struct SerialCommit<'a> {
    event: &'a Event,
    timestamp: CommitTimestamp,
    /// The rows that it has written, in the order of their first use.
    written_rows: Vec<RowName>,
    state_after: Model,
}

/// Runs concurrent baskets after a transaction that resets the stock.
fn run_round(simulation: &mut Simulation, generator: &mut BasketGenerator) -> Vec<Event> {
    let start_request = |simulation: &mut Simulation, transaction: Transaction| {
        (simulation.get_time(), simulation.start_transaction(1, &transaction), transaction)
    };
    let finish_request = |simulation: &mut Simulation, request: (_, Ticket, _)| {
        let (start_time, ticket, transaction) = request;
        let outcome = simulation.wait_for_transaction(ticket);
        Event { transaction, start_time, end_time: simulation.get_reply_time(ticket), outcome }
    };
    let reset = start_request(simulation, generator.draw_reset());
    let mut events = vec![finish_request(simulation, reset)];
    simulation.run_for(to_millis(5));

    let mut filter_rng = SmallRng::from_rng(&mut generator.rng);
    simulation.set_filter(move |message| match get_commit_body(message) {
        Some(CommitBody::Commit(_)) if filter_rng.random() => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    let mut requests = Vec::new();
    for _ in 0..BASKETS_PER_ROUND {
        requests.push(start_request(simulation, generator.draw_basket()));
        let rng = &mut generator.rng;
        simulation.run_for(Duration::from_micros(50 << rng.random_range(0..7)));
        match rng.random_range(0..48) {
            0 => {
                let partition = PartitionId(rng.random_range(0..2));
                simulation.migrate(partition, simulation.get_members(partition)[1]);
            }
            1..12 => simulation.release_held_messages(),
            _ => {}
        }
    }
    simulation.clear_filter();
    simulation.release_held_messages();
    events.extend(requests.into_iter().map(|request| finish_request(simulation, request)));
    events
}

/// Applies the commits of `events` in the order of their positions in the feed of [`ORDER_TABLE`].
fn replay_commits<'a>(simulation: &mut Simulation, events: &'a [Event]) -> Vec<SerialCommit<'a>> {
    let mut positions = BTreeMap::<ChangePosition, TransactionId>::new();
    for partition in simulation.list_partitions() {
        let content = drain_feed(simulation, partition, ORDER_TABLE);
        let ids = content.transaction_ids.into_iter().map(Option::unwrap);
        positions.extend(content.positions.into_iter().zip(ids));
    }
    assert_eq!(positions.len(), events.iter().filter(|event| event.outcome.is_ok()).count());
    let mut state = Model::default();
    let replay_commit = |(position, id): (ChangePosition, _)| {
        let (event, commit) = (events.iter())
            .filter_map(|event| Some((event, event.outcome.as_ref().ok()?)))
            .find(|(_, commit)| commit.transaction_id == Some(id))
            .expect("a commit is acknowledged");
        let written_rows = state.apply_commit(&event.transaction, commit);
        let timestamp = position.get_timestamp().unwrap();
        SerialCommit { event, timestamp, written_rows, state_after: state.clone() }
    };
    positions.into_iter().map(replay_commit).collect()
}

/// Asserts that each failure is true of a state that existed during its request. Returns their number.
fn check_failures(events: &[Event], commits: &[SerialCommit]) -> usize {
    let mut failure_count = 0;
    for event in events {
        let Err(Failure { error, .. }) = &event.outcome else { continue };
        assert!(error.operation_index.is_some(), "{error}");
        let first_index =
            commits.iter().rposition(|commit| commit.event.end_time <= event.start_time).unwrap();
        let states = commits[first_index..]
            .iter()
            .take_while(|commit| commit.event.start_time <= event.end_time);
        assert!(
            states.into_iter().any(|commit| commit.state_after.can_fail(&event.transaction, error)),
            "no state during the request yields the failure of operation {:?}: {error}",
            error.operation_index
        );
        failure_count += 1;
    }
    failure_count
}

/// The value that each version of a row has named so far.
#[derive(Default)]
struct VersionValues(BTreeMap<(RowName, u64), Row>);

impl VersionValues {
    #[track_caller]
    fn record_version(&mut self, name: &RowName, version: u64, row: &Row) {
        let first_row = self.0.entry((name.clone(), version)).or_insert_with(|| row.clone());
        assert!(first_row == row, "version {version} of {name:?} names two values");
    }
}

/// Asserts that the feed of [`STOCK_TABLE`] holds exactly the rows that `commits` have written.
fn check_feed(simulation: &mut Simulation, commits: &[SerialCommit], versions: &mut VersionValues) {
    for partition in simulation.list_partitions() {
        let (key, content) =
            (simulation.find_key(partition), drain_feed(simulation, partition, STOCK_TABLE));
        let expected = Vec::from_iter(commits.iter().flat_map(|commit| {
            let names = commit.written_rows.iter().filter(|name| name.key == key);
            names.map(move |name| (commit, name))
        }));
        assert_eq!(content.rows.len(), expected.len(), "changes of partition {partition}");
        for (index, (commit, name)) in expected.into_iter().enumerate() {
            let row = content.rows[index].as_ref().unwrap();
            assert_eq!(content.positions[index].get_timestamp(), Some(commit.timestamp));
            assert!(row == commit.state_after.get_row(name), "change {index} of {name:?} differs");
            versions.record_version(name, content.versions[index], row);
        }
    }
}

/// Asserts that `records` hold the rows of `expected`.
#[track_caller]
fn check_records<'a>(
    records: impl Iterator<Item = VersionedMutation<'a>>,
    expected: &Model,
    versions: &mut VersionValues,
) {
    let mut row_count = 0;
    for record in records {
        let mutation = record.mutation;
        let name = RowName::from_stock_key(mutation.group, mutation.sort_key);
        let Some(name) = name.filter(|_| mutation.space == Space::Rows) else { continue };
        let stored = StoredRow::decode(mutation.value.unwrap()).unwrap();
        let row = RowRef::from_trusted_bytes(stored.row).to_row();
        assert!(&row == expected.get_row(&name), "{name:?} differs at the cut");
        versions.record_version(&name, stored.version.unwrap_or(record.version), &row);
        row_count += 1;
    }
    assert_eq!(row_count, expected.count_rows());
}

fn restore_backup(backup: &Backup, seed: u64) -> Simulation {
    let mut simulation = create_cluster(Options::new(seed, 3));
    for image in &backup.images {
        for send_request in [RestoreStream::send_records, RestoreStream::send_end] {
            let ticket = send_request(RestoreStream { image, stream_id: 1 }, &mut simulation);
            simulation.wait_for_reply(ticket);
        }
        resume_feed(&mut simulation, image.partition, STOCK_TABLE);
    }
    simulation
}

/// Asserts that the cut at each of `commits` equals the replay, and so does the feed of one restored cut.
fn check_cuts(
    capture: &CaptureDriver,
    commits: &[SerialCommit],
    has_stock_feed: bool,
    versions: &mut VersionValues,
    rng: &mut SmallRng,
) {
    let mut late_backups = Vec::new();
    for commit in commits {
        let count = commits.partition_point(|other| other.timestamp <= commit.timestamp);
        let backup = capture.load_backup(commit.timestamp);
        let expected = &commits[count - 1].state_after;
        let records = backup.images.iter().flat_map(|image| image.snapshot.iterate_records());
        check_records(records, expected, versions);
        if backup.intent_count > 0 {
            let states = Vec::from_iter(
                (backup.images.iter())
                    .map(|image| settle_excerpt(capture, image.partition, commit.timestamp)),
            );
            check_records(
                states.iter().flat_map(|state| state.iterate_records()),
                expected,
                versions,
            );
            late_backups.push(count);
        }
    }
    if has_stock_feed && let Some(&count) = late_backups.choose(rng) {
        let backup = capture.load_backup(commits[count - 1].timestamp);
        check_feed(&mut restore_backup(&backup, rng.random()), &commits[..count], versions);
    }
}

/// Runs and checks a history whose rows have about `row_bytes`. Returns the number of its failures.
fn check_history(seed: u64, row_bytes: usize, round_count: usize, has_cuts: bool) -> usize {
    println!("seed {seed}, row_bytes {row_bytes}");
    let mut simulation = create_cluster(Options::new(seed, 4));
    let mut generator = BasketGenerator::new(&simulation, seed, row_bytes);
    // With a feed, intents and commits also carry their ids.
    let has_stock_feed = !seed.is_multiple_of(3);
    for table in [ORDER_TABLE].into_iter().chain(has_stock_feed.then_some(STOCK_TABLE)) {
        create_feed(&mut simulation, table, &[table], u64::MAX);
    }
    let (mut capture, mut events) = (has_cuts.then(|| start_capture(&mut simulation)), Vec::new());
    for _ in 0..round_count {
        events.extend(run_round(&mut simulation, &mut generator));
        if let Some(capture) = &mut capture {
            let commits = events.iter().filter_map(|event| event.outcome.as_ref().ok());
            let timestamp = commits.map(|commit| commit.timestamp).max().unwrap();
            capture.wait_for_cut(&mut simulation, timestamp);
        }
    }
    simulation.audit();
    let (commits, versions) =
        (replay_commits(&mut simulation, &events), &mut VersionValues::default());
    if has_stock_feed {
        check_feed(&mut simulation, &commits, versions);
    }
    if let Some(capture) = &capture {
        check_cuts(capture, &commits, has_stock_feed, versions, &mut generator.rng);
    }
    check_failures(&events, &commits)
}

#[test]
fn every_failure_is_true_at_one_point_of_the_serial_order() {
    let failure_count: usize = (0..12).map(|seed| check_history(seed, 64, 60, false)).sum();
    assert!(failure_count > 1000, "failure_count is {failure_count}");
}

#[test]
fn cuts_and_feeds_of_small_rows_equal_the_serial_order() {
    (0..4).for_each(|seed| _ = check_history(seed, 64, 6, true));
}

#[test]
fn cuts_and_feeds_equal_the_serial_order_where_changes_begin_to_hold_their_rows() {
    for (seed, row_bytes) in (0..4).zip([1792, 2048].into_iter().cycle()) {
        check_history(seed, row_bytes, 6, true);
    }
}

#[test]
fn cuts_and_feeds_equal_the_serial_order_where_additions_begin_to_log_after_images() {
    (0..20).for_each(|seed| _ = check_history(seed, 4 << 10, 6, true));
}

#[test]
fn cuts_and_feeds_equal_the_serial_order_where_additions_begin_to_lock_their_rows() {
    (0..10).for_each(|seed| _ = check_history(seed, 128 << 10, 3, true));
}
