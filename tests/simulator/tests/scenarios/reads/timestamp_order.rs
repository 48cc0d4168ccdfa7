//! Conflicting transactions, and those of one client, get ascending timestamps with any clocks (R24, R25, R29).
//!
//! The servers of [`HOME`] have clocks that are ahead of those of [`PARTICIPANT`]. The tests also run without a
//! sequencer, as during an upgrade, because only the messages of the transactions then carry the order.

use std::time::Duration;

use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::ServerId;
use stampede_protocol::principal::Action;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::Execute;
use stampede_protocol::{Consistency, Transaction};
use stampede_sim::{Body, Message, Options, Simulation, Ticket, Verdict, WorkloadOptions};

use super::HOUR_US;
use super::real_time::{create_options, create_split_cluster, is_to_slow_group, set_fast_clocks};
use crate::outcomes::owners::{create_principal, send_execute};
use crate::support::*;

/// Returns whether `message` would raise a slow clock, although no transaction has sent it.
pub(super) fn spreads_fast_clock(message: &Message) -> bool {
    is_to_slow_group(message) && matches!(message.body, Body::Append(_))
}

pub(super) fn create_skewed_cluster(options: Options) -> Simulation {
    let mut simulation = create_split_cluster(options);
    intercept(&mut simulation, Verdict::Drop, spreads_fast_clock);
    set_fast_clocks(&mut simulation);
    simulation
}

/// Returns such a cluster with a sequencer, and one without.
fn create_both_clusters(options: &Options) -> [Simulation; 2] {
    [options.clone(), disable_sequencer(options.clone())].map(create_skewed_cluster)
}

/// Keeps stepping the clock of the primary of [`HOME`], so that no earlier message of the commit carries its timestamp.
pub(super) fn step_fast_clock_until_reply(simulation: &mut Simulation, ticket: Ticket) {
    let fast_server = simulation.find_primary(HOME).unwrap();
    let mut offset_us = 1_000_000;
    while !simulation
        .run_until(Duration::from_micros(10), |simulation| simulation.has_reply(ticket))
    {
        offset_us += 10_000;
        simulation.set_wall_clock_offset(fast_server, offset_us);
    }
}

/// Commits `first` from client 1, and then `second` from the client `second_client_index`.
#[track_caller]
fn assert_timestamps_ascend(
    simulation: &mut Simulation,
    first: &Transaction,
    second_client_index: usize,
    second: &Transaction,
) {
    let ticket = simulation.start_transaction(1, first);
    step_fast_clock_until_reply(simulation, ticket);
    let first = simulation.wait_for_transaction(ticket).unwrap().get_exact_timestamp().unwrap();
    let second =
        simulation.execute(second_client_index, second).unwrap().get_exact_timestamp().unwrap();
    assert!(
        first.to_unix_us() > simulation.get_wall_clock_us()
            || simulation.get_options().settings.supported_versions.max > ClusterVersion::SECOND,
        "{first:?} is not from a fast clock"
    );
    assert!(first < second, "{first:?} precedes {second:?}");
}

fn create_overwrite(simulation: &Simulation) -> Transaction {
    let mut overwrite = Transaction::new();
    overwrite.update((TABLE, &simulation.find_key(PARTICIPANT))).set(FIELD, 100);
    overwrite
}

fn create_reading_deposit(simulation: &Simulation) -> Transaction {
    let mut deposit = create_deposit(simulation, &[HOME]);
    deposit.get((TABLE, &simulation.find_key(PARTICIPANT)));
    deposit
}

#[test]
fn commit_timestamp_exceeds_the_vote_of_a_fast_participant() {
    for mut simulation in create_both_clusters(&create_options(1)) {
        let (first, mut second) =
            (create_deposit(&simulation, &[HOME]), create_overwrite(&simulation));
        second.get((TABLE, &simulation.find_key(HOME)));
        assert_timestamps_ascend(&mut simulation, &first, 2, &second);
    }
}

#[test]
fn write_follows_the_commit_of_a_fast_home() {
    for mut simulation in create_both_clusters(&create_options(2)) {
        let first = create_deposit(&simulation, &[HOME, HOME, PARTICIPANT]);
        let second = create_overwrite(&simulation);
        assert_timestamps_ascend(&mut simulation, &first, 2, &second);
    }
}

#[test]
fn write_follows_a_released_read_of_its_row() {
    for mut simulation in create_both_clusters(&create_options(3)) {
        let (first, second) = (create_reading_deposit(&simulation), create_overwrite(&simulation));
        assert_timestamps_ascend(&mut simulation, &first, 2, &second);
    }
}

#[test]
fn write_follows_a_read_of_its_row_whose_release_is_lost() {
    let mut options = create_options(4);
    options.client_settings.uses_direct_attempts = false;
    for mut simulation in create_both_clusters(&options) {
        let mut is_release_pending = true;
        simulation.set_filter(move |message| {
            let is_release = matches!(get_commit_body(message), Some(CommitBody::Abort))
                && std::mem::take(&mut is_release_pending);
            if is_release || spreads_fast_clock(message) { Verdict::Drop } else { Verdict::Deliver }
        });
        let (first, second) = (create_reading_deposit(&simulation), create_overwrite(&simulation));
        assert_timestamps_ascend(&mut simulation, &first, 2, &second);
    }
}

#[test]
fn writes_of_one_client_keep_their_order() {
    for mut simulation in create_both_clusters(&create_options(5)) {
        let (first, second) = (create_deposit(&simulation, &[HOME]), create_overwrite(&simulation));
        assert_timestamps_ascend(&mut simulation, &first, 1, &second);
    }
}

#[test]
fn client_recovers_from_a_timestamp_that_a_server_cannot_confirm() {
    let mut simulation = create_split_cluster(disable_sequencer(create_options(6)));
    intercept(&mut simulation, Verdict::Drop, is_to_slow_group);
    simulation.set_wall_clock_offset(simulation.find_primary(HOME).unwrap(), HOUR_US);
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    let overwrite = create_overwrite(&simulation);
    let error = simulation.execute(1, &overwrite).unwrap_err().error;
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("clocks"), "{error}");
    let timestamp = simulation.execute(1, &overwrite).unwrap().timestamp;
    assert!(timestamp.to_unix_us() <= simulation.get_wall_clock_us());
}

#[test]
fn reader_does_not_move_commit_times_ahead() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.set_client_principal(2, create_principal("catalog", TABLE, &[Action::Read]));
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(HOME)));
    let min_timestamp = CommitTimestamp(1000 * (simulation.get_wall_clock_us() + 4_900_000));
    let execute =
        Execute { min_timestamp, consistency: Consistency::Snapshot, ..Execute::default() };
    let answer = send_execute(&mut simulation, 2, &read, execute);
    for _ in 0..60 {
        let commit = simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
        let lead_us = commit.timestamp.to_unix_us().saturating_sub(simulation.get_wall_clock_us());
        assert!(lead_us <= 100_000, "the commit is {lead_us} us ahead after {answer:?}");
        simulation.run_for(to_millis(100));
    }
}

#[test]
fn writes_of_a_restricted_principal_ascend_promptly_beside_a_fast_clock() {
    for offset_us in [50_000, 300_000, 2_000_000, 7_000_000, HOUR_US] {
        let mut simulation = create_split_cluster(create_options(7));
        simulation.set_client_principal(1, create_principal("shop", TABLE, &[Action::Write]));
        simulation.set_wall_clock_offset(simulation.find_primary(HOME).unwrap(), offset_us);
        let mut previous = CommitTimestamp::ZERO;
        for (index, partition) in [HOME, PARTICIPANT].repeat(40).into_iter().enumerate() {
            let start = simulation.get_time();
            let commit = simulation.execute(1, &create_deposit(&simulation, &[partition])).unwrap();
            let latency = simulation.get_time() - start;
            assert!(latency < to_millis(100), "{latency:?} at an offset of {offset_us} us");
            assert!(std::mem::replace(&mut previous, commit.timestamp) < commit.timestamp);
            if index % 20 == 19 {
                simulation.run_for(Duration::from_secs(4));
            }
        }
    }
}

#[test]
fn clock_that_is_an_hour_ahead_fails_no_write() {
    for server in (1..=6).map(ServerId) {
        let mut simulation = create_split_cluster(create_options(7));
        simulation.set_wall_clock_offset(server, HOUR_US);
        for partition in [HOME, PARTICIPANT].repeat(4) {
            let start = simulation.get_time();
            let result = simulation.execute(1, &create_deposit(&simulation, &[partition]));
            let latency = simulation.get_time() - start;
            assert!(
                result.is_ok() && latency < to_millis(100),
                "server {server} is ahead: {result:?} after {latency:?}"
            );
            simulation.run_for(Duration::from_secs(4));
        }
    }
}

#[test]
fn both_read_levels_keep_their_promises_on_hot_rows() {
    for (seed, skew_ms) in [(1, 3), (2, 50), (3, 2000), (4, 3_600_000)] {
        let mut options = Options { partition_count: 8, client_count: 8, ..Options::new(seed, 6) };
        (options.max_wall_clock_skew, options.network.jitter) = (to_millis(skew_ms), to_millis(1));
        options.settings.max_clock_offset = Duration::MAX;
        let mut simulation = create_cluster(options);
        simulation.start_workload(WorkloadOptions {
            interval: Duration::from_micros(400),
            max_concurrency: 64,
            ..WorkloadOptions::create_hot_reads()
        });
        for partition in simulation.list_partitions() {
            simulation.run_for(to_millis(100));
            simulation.migrate(partition, simulation.get_members(partition)[1]);
        }
        simulation.restart_server(ServerId(2));
        simulation.run_for(to_millis(500));
        let report = simulation.audit();
        assert!(report.snapshot_count > 300, "{report}");
        assert_eq!(simulation.count_marks("read resorted to locks"), 0);
    }
}
