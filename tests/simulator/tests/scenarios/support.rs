//! What the scripted tests share.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::Append;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{Backup, CaptureDriver};
use stampede_sim::{Body, FAILOVER_LIMIT, Message, Options, Simulation, Verdict, WorkloadOptions};

/// The home of [`create_transfer`], because it holds the first row that the transfer writes.
pub const HOME: PartitionId = PartitionId(0);
/// The participant of [`create_transfer`]. Its primary is on another server.
pub const PARTICIPANT: PartitionId = PartitionId(1);
pub const TABLE: &str = "accounts";
pub const FIELD: &str = "balance";

pub const fn to_millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Creates a cluster in which no primary moves unless the script or a fault moves it.
pub fn create_cluster(options: Options) -> Simulation {
    let mut simulation = Simulation::new(options);
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    simulation
}

/// Like [`create_cluster`], with a workload that has run for a while.
pub fn create_loaded_cluster(options: Options) -> Simulation {
    let mut simulation = create_cluster(options);
    simulation.start_workload(WorkloadOptions::default());
    simulation.run_for(to_millis(300));
    simulation
}

/// Returns the data partitions whose primary is `server`.
pub fn list_primaries(simulation: &Simulation, server: ServerId) -> Vec<PartitionId> {
    let partitions = simulation.list_partitions().into_iter();
    partitions.filter(|&partition| simulation.find_primary(partition) == Some(server)).collect()
}

/// Adds 1 to the account of each of `partitions`.
pub fn create_deposit(simulation: &Simulation, partitions: &[PartitionId]) -> Transaction {
    let mut transaction = Transaction::new();
    for &partition in partitions {
        transaction.update((TABLE, &simulation.find_key(partition))).add(FIELD, 1);
    }
    transaction
}

/// Adds 1 to the accounts of [`HOME`] and [`PARTICIPANT`].
pub fn create_transfer(simulation: &Simulation) -> Transaction {
    create_deposit(simulation, &[HOME, PARTICIPANT])
}

/// Reads the accounts of [`HOME`] and [`PARTICIPANT`].
pub fn read_balances(simulation: &mut Simulation) -> [i64; 2] {
    [HOME, PARTICIPANT].map(|partition| {
        let row = simulation.read_row((TABLE, &simulation.find_key(partition)));
        row.map_or(0, |row| row.get_integer(FIELD).unwrap())
    })
}

/// Asserts that every partition keeps committing, with no pause above the limit, for a second.
#[track_caller]
pub fn assert_commits_continue(simulation: &mut Simulation, client_index: usize) {
    let gap = simulation.measure_commit_gap(client_index, Duration::from_secs(1));
    assert!(gap <= FAILOVER_LIMIT, "commits paused for {gap:?}");
}

/// Waits until `partition` has a primary other than `old_primary`, and returns it.
#[track_caller]
pub fn wait_for_new_primary(
    simulation: &mut Simulation,
    partition: PartitionId,
    old_primary: ServerId,
) -> ServerId {
    let find_new = |simulation: &Simulation| {
        simulation.find_primary(partition).filter(|&server| server != old_primary)
    };
    assert!(simulation.run_until(FAILOVER_LIMIT, |simulation| find_new(simulation).is_some()));
    find_new(simulation).unwrap()
}

/// Gives `verdict` to the messages that satisfy `predicate`. Returns a live count of them.
pub fn intercept(
    simulation: &mut Simulation,
    verdict: Verdict,
    predicate: impl Fn(&Message) -> bool + 'static,
) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let shared_count = Rc::clone(&count);
    simulation.set_filter(move |message| {
        if !predicate(message) {
            return Verdict::Deliver;
        }
        shared_count.set(shared_count.get() + 1);
        verdict
    });
    count
}

/// Runs until `count`, from [`intercept`], reaches `expected_count`.
#[track_caller]
pub fn wait_for_count(simulation: &mut Simulation, count: &Cell<usize>, expected_count: usize) {
    let is_reached = simulation.run_until(FAILOVER_LIMIT, |_| count.get() >= expected_count);
    assert!(is_reached, "{} of {expected_count} messages were sent", count.get());
}

pub fn get_commit_body<'a>(message: &'a Message) -> Option<&'a CommitBody<'a>> {
    match &message.body {
        Body::Peer(PeerMessage::Commit(_, commit)) => Some(&commit.body),
        _ => None,
    }
}

/// Returns the append that `message` carries for `partition`, if it does.
pub fn get_append<'a>(message: &'a Message, partition: PartitionId) -> Option<&'a Append<'a>> {
    match &message.body {
        Body::Append(append) => Some(append).filter(|_| message.partition == partition),
        _ => None,
    }
}

pub fn is_execute_request(message: &Message) -> bool {
    matches!(
        message.body,
        Body::Request(Request {
            body: RequestBody::Transaction(TransactionRequest::Execute(_)),
            ..
        })
    )
}

pub fn is_transaction_response(message: &Message) -> bool {
    matches!(message.body, Body::Response(Response { body: ResponseBody::Transaction(_), .. }))
}

/// Starts a capture, and runs it until its first cut.
pub fn start_capture(simulation: &mut Simulation) -> CaptureDriver {
    let mut capture = CaptureDriver::start(simulation);
    capture.wait_for_cut(simulation, CommitTimestamp::ZERO);
    capture
}

/// Takes a backup whose cut precedes the end of the message filter, which this function clears.
pub fn capture_before_clearing_filter(simulation: &mut Simulation) -> Backup {
    let mut capture = CaptureDriver::start(simulation);
    while !capture.has_all_positions() {
        capture.run_for(simulation, to_millis(1));
    }
    // A later entry ends the part of the participant's log that the cut takes as it is.
    let mut put = Transaction::new();
    put.put(("later_rows", &simulation.find_key(PARTICIPANT)), &Row::new());
    let timestamp = simulation.execute(1, &put).unwrap().timestamp;
    simulation.clear_filter();
    capture.wait_for_cut(simulation, timestamp);
    capture.load_backup(CommitTimestamp(timestamp.0 - 1))
}

/// Returns `options` for a cluster whose upgrade is not finalized, and which so has no sequencer.
pub fn disable_sequencer(mut options: Options) -> Options {
    options.settings.supported_versions.max = ClusterVersion::SECOND;
    options
}
