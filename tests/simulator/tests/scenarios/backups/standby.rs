//! A standby cluster, its promotion and the fence of its source (R61 to R63).

mod captures;
mod fences;
mod floors;
mod outages;

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_backup::retire_source;
use stampede_backup::standby::{StandbyError, set_fenced};
use stampede_client::{IdempotencyKey, Status, StatusQuery, TransactionOptions};
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::standby::{Promotion, StandbyRequest};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{StandbyDriver, start_promotion, start_switchover};
use stampede_sim::{Body, Message, Options, Simulation, Verdict, run_standby};

use crate::outcomes::dated_keys::{create_uuid_key, execute_deposit, generate_scoped_key};
use crate::support::*;

/// A source, its standby and the process between them.
struct ClusterPair {
    source: Simulation,
    standby: Simulation,
    driver: StandbyDriver,
}

impl ClusterPair {
    fn new() -> Self {
        Self::from_clusters(create_cluster(Options::new(1, 5)), create_cluster(Options::new(2, 4)))
    }

    /// Returns once the standby has a cut.
    fn from_clusters(source: Simulation, standby: Simulation) -> Self {
        let mut pair = Self { source, standby, driver: StandbyDriver::default() };
        pair.start_process();
        pair.wait_for_cut(CommitTimestamp::ZERO);
        pair
    }

    fn start_process(&mut self) {
        self.driver.start_process(&mut self.source, &mut self.standby);
    }

    fn kill_process(&mut self) {
        self.driver.kill_process(&mut self.source, &mut self.standby);
    }

    fn run_for(&mut self, duration_ms: u64) {
        self.driver.run_for(&mut self.source, &mut self.standby, to_millis(duration_ms));
    }

    fn wait_for_cut(&mut self, timestamp: CommitTimestamp) {
        self.driver.wait_for_cut(&mut self.source, &mut self.standby, timestamp);
    }

    fn commit_transfer(&mut self) -> CommitTimestamp {
        self.source.execute(1, &create_transfer(&self.source)).unwrap().timestamp
    }

    fn replicate_transfer(&mut self) {
        let timestamp = self.commit_transfer();
        self.wait_for_cut(timestamp);
    }

    fn promote_standby(&mut self) -> Promotion {
        let ticket = start_promotion(&mut self.standby);
        self.driver.wait_for_promotion(&mut self.source, &mut self.standby, ticket).unwrap()
    }

    fn switch_over(&mut self) -> Result<Promotion, StandbyError> {
        let ticket = start_switchover(&mut self.source, &mut self.standby);
        self.driver.wait_for_promotion(&mut self.source, &mut self.standby, ticket)
    }
}

const SLOW_CLOCK_OFFSET_US: i64 = -3_600_000_000;

fn set_server_clocks(simulation: &mut Simulation, offset_us: i64) {
    for server in simulation.list_servers() {
        simulation.set_wall_clock_offset(server, offset_us);
    }
    simulation.run_for(to_millis(2000));
}

#[track_caller]
fn assert_clocks_refused(result: Result<Promotion, StandbyError>) {
    assert!(format!("{result:?}").contains("correct the wrong clocks"), "{result:?}");
}

fn get_standby_request<'a>(message: &Message<'a>) -> Option<StandbyRequest<'a>> {
    let Body::Request(Request {
        body: RequestBody::Transaction(TransactionRequest::Standby(bytes)),
        ..
    }) = message.body
    else {
        return None;
    };
    decode(bytes).ok()
}

/// Returns the version, the key and the value of each row.
fn collect_rows(simulation: &Simulation) -> BTreeSet<(u64, [Vec<u8>; 3])> {
    let records = simulation.list_partitions().into_iter().flat_map(|partition| {
        let (replica, _) =
            simulation.get_replica(simulation.get_members(partition)[0], partition).unwrap();
        replica.get_store(Space::Rows).iterate()
    });
    records
        .map(|row| (row.version, [row.key.group, row.key.sort_key, row.value].map(<[u8]>::to_vec)))
        .collect()
}

#[track_caller]
fn assert_refused(simulation: &mut Simulation, expected: &str) {
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(HOME)));
    for transaction in [read, create_transfer(simulation)] {
        let error = simulation.execute(1, &transaction).unwrap_err().error;
        assert!(
            error.code == ErrorCode::Unavailable && error.message.contains(expected),
            "{error}"
        );
    }
}

#[test]
fn promotion_under_faults_yields_a_prefix_of_whole_orders() {
    for seed in 0..12 {
        println!("seed {seed}");
        run_standby(
            &mut Simulation::new(Options::new(seed, 4)),
            &mut SmallRng::seed_from_u64(seed),
        );
    }
}

#[test]
fn switchovers_in_a_chain_keep_every_row_and_issue_higher_versions() {
    let mut source = create_loaded_cluster(Options::new(1, 4));
    source.load_rows(HOME, 300, 5000);
    for seed in [2, 3] {
        let mut pair = ClusterPair::from_clusters(source, create_cluster(Options::new(seed, 4)));
        pair.run_for(200);
        pair.standby.migrate(HOME, pair.standby.find_spare_server(HOME));
        pair.run_for(200);
        pair.source.audit();
        assert_refused(&mut pair.standby, "is a standby");
        assert!(pair.switch_over().unwrap().is_lossless);
        assert_refused(&mut pair.source, "is fenced");
        pair.standby.audit();
        let rows = collect_rows(&pair.source);
        assert!(rows == collect_rows(&pair.standby));

        pair.standby.execute(1, &create_deposit(&pair.standby, &[HOME])).unwrap();
        let versions = [&rows, &collect_rows(&pair.standby)].map(|rows| rows.last().unwrap().0);
        assert!(versions[1] > versions[0] + (1 << 42), "{versions:?}");
        source = pair.standby;
    }
}

#[test]
fn promotion_omits_a_transfer_that_one_partition_lacks() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    pair.kill_process();
    pair.commit_transfer();
    pair.run_for(100);
    // The first cut of the next process holds the transfer.
    intercept(&mut pair.standby, Verdict::Drop, |message| {
        message.partition == PARTICIPANT
            && matches!(get_standby_request(message), Some(StandbyRequest::Stage(stage))
                if stage.progress.is_some_and(|progress| progress.cut.is_some()))
    });
    pair.start_process();
    pair.run_for(300);
    pair.kill_process();
    pair.promote_standby();
    assert_eq!(read_balances(&mut pair.standby), [1; 2]);
}

#[test]
fn promotion_applies_a_commit_that_follows_an_entry_above_the_cut() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    let hold_commits = |source: &mut Simulation, min_partition: PartitionId| {
        intercept(source, Verdict::Drop, move |message| {
            message.partition >= min_partition
                && matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
    };
    hold_commits(&mut pair.source, HOME);
    let timestamp = pair.commit_transfer();
    // The pending intent of this deposit keeps the cut below the next one.
    pair.run_for(100);
    let other_partitions = [2, 3].map(PartitionId);
    pair.source.execute(1, &create_deposit(&pair.source, &other_partitions)).unwrap();
    for partition in [HOME, PARTICIPANT] {
        pair.source.execute(1, &create_deposit(&pair.source, &[partition])).unwrap();
    }
    hold_commits(&mut pair.source, other_partitions[0]);
    pair.wait_for_cut(timestamp);
    pair.run_for(200);
    pair.promote_standby();
    assert_eq!(read_balances(&mut pair.standby), [2; 2]);
}

#[test]
fn standby_keeps_its_cut_until_new_images_are_complete() {
    for is_complete in [false, true] {
        let mut pair = ClusterPair::new();
        pair.replicate_transfer();
        pair.kill_process();
        let mut deletion = create_deposit(&pair.source, &[PARTICIPANT]);
        deletion.delete((TABLE, &pair.source.find_key(HOME)));
        pair.source.execute(1, &deletion).unwrap();
        // The lease ends.
        pair.source.run_for(to_millis(65_000));
        intercept(&mut pair.standby, Verdict::Drop, move |message| {
            (message.partition, is_complete) == (PARTICIPANT, false)
                && matches!(get_standby_request(message), Some(StandbyRequest::Stage(stage))
                    if stage.progress.is_some_and(|progress| progress.cut.is_some()))
        });
        pair.run_for(1);
        pair.start_process();
        pair.run_for(1000);
        assert_eq!(pair.driver.image_count, 2 * pair.source.list_partitions().len());
        pair.kill_process();
        pair.promote_standby();
        assert_eq!(read_balances(&mut pair.standby), if is_complete { [0, 2] } else { [1, 1] });
    }
}

#[test]
fn rows_expire_only_after_the_promotion_and_with_their_remaining_lifetime() {
    let create_expiring_row = |simulation: &mut Simulation, ttl_ms| {
        let mut put = Transaction::new();
        put.put(("carts", &simulation.find_key(HOME)), &Row::new()).set_ttl_ms(ttl_ms);
        simulation.execute(1, &put).unwrap().timestamp
    };
    // The clock of the standby's own partition is far ahead of the source's.
    let mut standby = create_cluster(Options::new(2, 3));
    create_expiring_row(&mut standby, 1);
    standby.run_for(to_millis(1000));
    let mut pair = ClusterPair::from_clusters(create_cluster(Options::new(1, 3)), standby);
    let timestamp = create_expiring_row(&mut pair.source, 10_000);
    pair.wait_for_cut(timestamp);
    pair.run_for(200);
    pair.kill_process();
    pair.standby.migrate(HOME, pair.standby.get_members(HOME)[1]);
    pair.standby.run_for(to_millis(20_000));
    pair.promote_standby();
    let key = pair.standby.find_key(HOME);
    assert!(pair.standby.read_row(("carts", &key)).is_some());
    pair.standby.run_for(to_millis(12_000));
    assert!(collect_rows(&pair.standby).is_empty());
}

#[test]
fn key_that_the_standby_has_missed_is_expired() {
    let commit_with_keys = |simulation: &mut Simulation| {
        let unix_ms = simulation.get_wall_clock_us() / 1000;
        let uuid = format!("{:08x}-{:04x}-7000-8000-000000000000", unix_ms >> 16, unix_ms as u16);
        let generated = generate_scoped_key(simulation, b"scope");
        [IdempotencyKey::new(uuid).with_scope("scope"), generated].map(|key| {
            let (transfer, options) = (
                create_transfer(simulation),
                TransactionOptions::default().with_idempotency_key(key.clone()),
            );
            let ticket = simulation
                .start_request(1, |machine, token| machine.execute(&transfer, &options, token));
            simulation.wait_for_transaction(ticket).unwrap();
            StatusQuery::Key { key, age: None }
        })
    };
    let mut pair = ClusterPair::new();
    let kept_queries = commit_with_keys(&mut pair.source);
    pair.replicate_transfer();
    pair.kill_process();
    let lost_queries = commit_with_keys(&mut pair.source);
    pair.run_for(1);
    pair.promote_standby();
    // A client that was connected before the promotion has an earlier generation.
    pair.standby.restart_client(1, 0);
    for query in kept_queries.into_iter().chain(commit_with_keys(&mut pair.standby)) {
        assert!(matches!(pair.standby.query_status(1, &query), Ok(Status::Committed)), "{query:?}");
    }
    for query in lost_queries {
        let status = pair.standby.query_status(1, &query);
        assert!(matches!(status, Ok(Status::Expired { .. })), "{query:?} has {status:?}");
    }
}

/// Returns a new UUID key and the undated key `name`.
fn create_chosen_keys(simulation: &mut Simulation, name: &str) -> [IdempotencyKey; 2] {
    [create_uuid_key(simulation), IdempotencyKey::new(name).with_scope(simulation.find_key(HOME))]
}

/// Returns whether each of `keys`, first sent `age_ms` ago, is `aborted` and not `expired`.
fn query_aborted(simulation: &mut Simulation, keys: [IdempotencyKey; 2], age_ms: u64) -> [bool; 2] {
    keys.map(|key| {
        let query = StatusQuery::Key { key, age: Some(to_millis(age_ms)) };
        match simulation.query_status(1, &query).unwrap() {
            Status::Committed => panic!("{query:?} is committed"),
            status => matches!(status, Status::Aborted { .. }),
        }
    })
}

fn run_retirement(simulation: &mut Simulation) -> bool {
    let ticket = simulation.start_client_call(0, async |client| retire_source(&client).await);
    simulation.wait_for_client_call(ticket).unwrap()
}

#[test]
fn chosen_key_is_aborted_only_after_the_retirement_of_an_unfenced_source() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    pair.kill_process();
    pair.promote_standby();
    pair.standby.restart_client(1, 0);
    pair.run_for(70_000);
    let commit_at_source = |pair: &mut ClusterPair, name| {
        let keys = create_chosen_keys(&mut pair.source, name);
        keys.iter().for_each(|key| assert_eq!(execute_deposit(&mut pair.source, key), Ok(false)));
        pair.run_for(100);
        keys
    };
    let keys = commit_at_source(&mut pair, "first");
    assert_eq!(query_aborted(&mut pair.standby, keys.clone(), 1000), [false; 2]);
    // A generated key names its cluster, and a chosen key still executes.
    let query =
        StatusQuery::Key { key: generate_scoped_key(&mut pair.standby, b"scope"), age: None };
    assert!(matches!(pair.standby.query_status(1, &query), Ok(Status::Aborted { .. })));
    for key in create_chosen_keys(&mut pair.standby, "own") {
        assert_eq!(execute_deposit(&mut pair.standby, &key), Ok(false));
    }

    let last_keys = commit_at_source(&mut pair, "last");
    assert_eq!([(); 2].map(|()| run_retirement(&mut pair.standby)), [true, false]);
    pair.standby.kill_server(pair.standby.get_members(HOME)[0]);
    pair.run_for(70_000);
    for keys in [keys, last_keys] {
        assert_eq!(query_aborted(&mut pair.standby, keys, 70_100), [false; 2]);
    }
    let keys = create_chosen_keys(&mut pair.standby, "new");
    assert_eq!(query_aborted(&mut pair.standby, keys, 1000), [true; 2]);
}

#[test]
fn switchover_needs_no_retirement_unless_its_source_did() {
    for is_source_promoted in [false, true] {
        let mut pair = ClusterPair::new();
        if is_source_promoted {
            pair.kill_process();
            pair.promote_standby();
            pair = ClusterPair::from_clusters(pair.standby, create_cluster(Options::new(3, 4)));
        }
        assert!(pair.switch_over().unwrap().is_lossless);
        pair.standby.restart_client(1, 0);
        pair.standby.run_for(to_millis(2000));
        let keys = create_chosen_keys(&mut pair.standby, "new");
        assert_eq!(query_aborted(&mut pair.standby, keys, 1000), [!is_source_promoted; 2]);
        assert_eq!(run_retirement(&mut pair.standby), is_source_promoted);
    }
}

#[test]
fn fence_aborts_an_attempt_that_awaits_its_vote() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let change_fence = |simulation: &mut Simulation, is_fenced| {
        let ticket = simulation
            .start_client_call(0, async move |client| set_fenced(&client, is_fenced).await);
        simulation.wait_for_client_call(ticket).unwrap();
    };
    let vote_count = intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
    });
    let ticket = simulation.start_transaction(1, &create_transfer(&simulation));
    wait_for_count(&mut simulation, &vote_count, 1);
    change_fence(&mut simulation, true);
    simulation.clear_filter();
    simulation.release_held_messages();
    assert!(simulation.wait_for_transaction(ticket).is_err());
    simulation.kill_server(simulation.get_members(HOME)[0]);
    assert_refused(&mut simulation, "is fenced");
    change_fence(&mut simulation, false);
    assert_eq!(read_balances(&mut simulation), [0; 2]);
}

#[test]
fn switchover_without_a_following_process_leaves_the_source_serving() {
    let mut pair = ClusterPair::new();
    pair.kill_process();
    assert!(matches!(pair.switch_over(), Err(StandbyError::NotCaughtUp(_))));
    pair.start_process();
    pair.replicate_transfer();
    let start_time = pair.standby.get_time();
    pair.promote_standby();
    let duration = pair.standby.get_time() - start_time;
    assert!(duration < to_millis(2500), "the promotion took {duration:?}");
}

#[test]
fn client_that_the_standby_has_refused_generates_valid_keys_after_the_promotion() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    pair.kill_process();
    assert_refused(&mut pair.standby, "is a standby");
    pair.promote_standby();
    let key = generate_scoped_key(&mut pair.standby, b"scope");
    assert_eq!(execute_deposit(&mut pair.standby, &key), Ok(false));
}

#[test]
fn client_that_was_idle_on_the_standby_generates_valid_keys_after_the_promotion() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    pair.kill_process();
    generate_scoped_key(&mut pair.standby, b"scope");
    pair.promote_standby();
    let key = generate_scoped_key(&mut pair.standby, b"scope");
    assert_eq!(execute_deposit(&mut pair.standby, &key), Ok(false));
}
