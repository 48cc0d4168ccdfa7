//! Migration: a crash at each step, slow links and large rows.

mod draining_target;
mod link_failures;
mod slow_link;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stampede_client::ErrorCode;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::admin::status::{MovePhase, MoveReason};
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::control::{AgentMessage, Command, CommandAction};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::MAX_ROW_BYTES;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{
    Body, FAILOVER_LIMIT, Node, Options, Simulation, Ticket, Verdict, WorkloadOptions,
};
use stampede_worker::replication::{PrimaryReport, ReplacementStage};

use crate::support::{create_deposit, get_commit_body, intercept, to_millis, wait_for_count};

const PARTITION: PartitionId = PartitionId(0);

#[derive(Clone, Copy, Debug)]
enum Step {
    Requested,
    Copying,
    CatchingUp,
    Joint,
    /// The source has paused, and still holds outputs.
    HandingOver,
    SourceResigned,
    TargetElected,
    FinalConfiguration,
}

#[derive(Clone, Copy, Debug)]
enum FailingRole {
    Source,
    Target,
    Follower,
    /// A follower in the zone of the target, which therefore replaces it.
    CopyingFollower,
    Planner,
}

/// A cluster in which the source, the followers, the target and the planner are distinct servers.
struct Migration {
    simulation: Simulation,
    source: ServerId,
    target: ServerId,
    planner: ServerId,
}

impl Migration {
    fn new(options: Options) -> Self {
        let mut simulation = Simulation::new(options);
        simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
        let members = simulation.get_members(PARTITION);
        let mut spares =
            simulation.list_servers().into_iter().filter(|server| !members.contains(server));
        let (target, planner) = (spares.next().unwrap(), spares.next().unwrap());
        simulation.migrate(PartitionId::SYSTEM, planner);
        Self { simulation, source: members[0], target, planner }
    }

    fn start(&mut self) -> Ticket {
        self.simulation.start_planner_request(
            0,
            PlannerRequest::Migrate { partition: PARTITION, target: self.target },
        )
    }

    /// Sends the command of a move that the planner has chosen itself.
    fn start_automatic_move(&mut self) {
        let Self { source, target, planner, .. } = *self;
        let action = CommandAction::Replace { removed: source, added: target, may_throttle: false };
        let route_version = get_primary_report(&self.simulation, source).route.version;
        let command = AgentMessage::Command(Command { move_id: None, route_version, action });
        self.simulation.inject_message((planner, source), PARTITION, &PeerMessage::Agent(command));
    }

    fn throttle_target(&mut self, bytes_per_second: u64) {
        for member in self.simulation.get_members(PARTITION) {
            self.simulation.throttle_link(member, self.target, bytes_per_second);
        }
    }

    #[track_caller]
    fn run_to_step(&mut self, step: Step) {
        let is_reached = if let Step::HandingOver = step {
            // A source without held outputs would resign in the turn of its pause.
            self.run_to_step(Step::Joint);
            let request = stampede_protocol::transaction::TransactionRequest::GetUnixTime;
            let (target, body) = (
                stampede_client::Target::Primary(PARTITION),
                stampede_protocol::client::RequestBody::Transaction(request),
            );
            (0..1000).any(|_| {
                self.simulation
                    .start_request(0, |machine, token| machine.call(target, &body, None, token));
                self.run_until_step(step, Duration::from_micros(50))
            })
        } else {
            self.run_until_step(step, Duration::from_secs(5))
        };
        assert!(is_reached, "{step:?} was not reached\n{}", self.simulation.describe_cluster());
    }

    /// Returns whether `step` was reached within `timeout`.
    fn run_until_step(&mut self, step: Step, timeout: Duration) -> bool {
        let (source, target) = (self.source, self.target);
        self.simulation.run_until(timeout, |simulation| {
            let get_report = |server| {
                let (replica, environment) = simulation.get_replica(server, PARTITION)?;
                Some((environment.inspect(replica).get_report()?, replica.is_serving()))
            };
            let stage = get_report(source).and_then(|(report, _)| Some(report.replacement?.stage));
            match step {
                Step::Requested => stage.is_some(),
                Step::Copying => matches!(stage, Some(ReplacementStage::Copying(image)) if image.received_bytes > 0),
                Step::CatchingUp => simulation.get_replica(target, PARTITION).unwrap().0.has_copy(),
                Step::Joint => stage == Some(ReplacementStage::Joint),
                Step::HandingOver => get_report(source).is_some_and(|(_, is_serving)| !is_serving),
                Step::SourceResigned => get_report(source).is_none(),
                Step::TargetElected => get_report(target).is_some(),
                Step::FinalConfiguration => get_report(target).is_some_and(|(report, _)| report.route.replicas.len() == 3),
            }
        })
    }

    /// Leaves an intent on the partition by dropping its `Commit`. Returns the server that sends the
    /// image, once there is one.
    fn leave_intent(&mut self) -> Rc<Cell<Option<ServerId>>> {
        let image_source = Rc::new(Cell::new(None));
        let recorded_source = image_source.clone();
        let keys = [PartitionId(1), PARTITION].map(|partition| self.simulation.find_key(partition));
        self.simulation.set_filter(move |message| match (&message.body, message.source) {
            (Body::Peer(PeerMessage::Commit(_, commit)), _)
                if message.partition == PARTITION
                    && matches!(commit.body, CommitBody::Commit(_)) =>
            {
                Verdict::Drop
            }
            (Body::Peer(PeerMessage::Image(_)), Node::Server(server)) => {
                recorded_source.set(Some(server));
                Verdict::Deliver
            }
            _ => Verdict::Deliver,
        });
        // The client makes the partition of its hottest row the home.
        for key_count in [1, 1, 1, 2] {
            let mut transaction = Transaction::new();
            for key in &keys[..key_count] {
                transaction.put(("pending", key), &Row::new());
            }
            self.simulation.execute(0, &transaction).unwrap();
        }
        image_source
    }
}

fn get_primary_report(simulation: &Simulation, primary: ServerId) -> PrimaryReport {
    let (replica, environment) = simulation.get_replica(primary, PARTITION).unwrap();
    environment.inspect(replica).get_report().expect("the server is the primary")
}

fn crash_during_migration(step: Step, failing_role: FailingRole, seed: u64) {
    println!("{failing_role:?} fails at {step:?} with seed {seed}");
    let is_follower_replaced = matches!(failing_role, FailingRole::CopyingFollower);
    let zone_count = if is_follower_replaced { 3 } else { 1 };
    let mut migration = Migration::new(Options { zone_count, ..Options::new(seed, 5) });
    let mut replaced = migration.source;
    if is_follower_replaced {
        let mut members = migration.simulation.get_members(PARTITION);
        members.sort_by_key(|member| member.0 % 3 != migration.target.0 % 3);
        [replaced, migration.source, _] = members;
        migration.simulation.migrate(PARTITION, migration.source);
    }
    migration.simulation.load_rows(PARTITION, 100, 10_000);
    migration.throttle_target(4 << 20);
    let image_source = migration.leave_intent();
    migration.simulation.start_workload(WorkloadOptions::default());
    let [_, first_follower, _] = migration.simulation.get_members(PARTITION);
    let ticket = migration.start();
    migration.run_to_step(step);

    let Migration { mut simulation, source, target, planner } = migration;
    let last_primary = simulation.find_primary(PARTITION).unwrap_or(source);
    assert!(simulation.get_replica_status(last_primary, PARTITION).unwrap().intent_count > 0);
    assert_eq!(image_source.get().unwrap_or(replaced), replaced, "the sender of the image");
    simulation.clear_filter();
    let server = match failing_role {
        FailingRole::Source => source,
        FailingRole::Target => target,
        FailingRole::Follower => first_follower,
        FailingRole::CopyingFollower => replaced,
        FailingRole::Planner => planner,
    };
    if seed.is_multiple_of(2) {
        simulation.kill_server(server)
    } else {
        simulation.cut_power(server)
    }
    let gap = simulation.measure_commit_gap(1, Duration::from_millis(300));
    assert!(gap <= FAILOVER_LIMIT, "commits paused for {gap:?}");

    let result = simulation.wait_for_planner(ticket);
    if let FailingRole::Target = failing_role {
        let error = result.err();
        assert!(error.iter().all(|error| error.code == ErrorCode::Unavailable), "{error:?}");
    } else {
        result.expect("the move continues without the failed server");
        assert_eq!(simulation.find_primary(PARTITION), Some(target));
    }
    assert!(
        simulation
            .fetch_cluster_status()
            .migrations
            .iter()
            .all(|other| other.reason == MoveReason::Repair)
    );
    simulation.audit();
}

fn crash_at_every_step(failing_role: FailingRole) {
    use Step::*;
    for step in [
        Requested,
        Copying,
        CatchingUp,
        Joint,
        HandingOver,
        SourceResigned,
        TargetElected,
        FinalConfiguration,
    ] {
        (0..2).for_each(|seed| crash_during_migration(step, failing_role, seed));
    }
}

#[test]
fn source_crashes_at_each_step() {
    crash_at_every_step(FailingRole::Source);
}

#[test]
fn target_crashes_at_each_step() {
    crash_at_every_step(FailingRole::Target);
}

#[test]
fn follower_crashes_at_each_step() {
    crash_at_every_step(FailingRole::Follower);
}

#[test]
fn copying_follower_crashes_at_each_step() {
    crash_at_every_step(FailingRole::CopyingFollower);
}

#[test]
fn planner_crashes_at_each_step() {
    crash_at_every_step(FailingRole::Planner);
}

#[test]
fn partitions_swap_servers_at_once_with_short_cutovers() {
    let mut migration = Migration::new(Options::new(3, 5));
    let Migration { simulation, source, target, .. } = &mut migration;
    let other = PartitionId(1);
    let mut other_members: Vec<_> = simulation.list_servers();
    other_members.retain(|server| server != source && server != target);
    other_members[2] = *target;
    simulation.move_copies(other, &other_members);
    [PARTITION, other]
        .into_iter()
        .for_each(|partition| simulation.load_rows(partition, 100, 10_000));
    simulation.start_workload(WorkloadOptions::default());
    let mut destinations = [*target, *source];
    for _ in 0..4 {
        let tickets =
            [(PARTITION, destinations[0]), (other, destinations[1])].map(|(partition, target)| {
                simulation.start_planner_request(0, PlannerRequest::Migrate { partition, target })
            });
        let gap = simulation.measure_commit_gap(1, Duration::from_millis(200));
        assert!(gap < Duration::from_millis(50), "commits paused for {gap:?}");
        tickets.into_iter().for_each(|ticket| drop(simulation.wait_for_planner(ticket).unwrap()));
        assert_eq!(
            [PARTITION, other].map(|partition| simulation.find_primary(partition).unwrap()),
            destinations
        );
        destinations.reverse();
    }
    simulation.audit();
}

#[test]
fn move_is_watched_and_cancelled() {
    let mut migration = Migration::new(Options::new(4, 5));
    migration.simulation.load_rows(PARTITION, 300, 10_000);
    migration.throttle_target(2 << 20);
    let ticket = migration.start();
    let Migration { mut simulation, source, target, planner } = migration;
    simulation.run_for(Duration::from_millis(700));
    let [progress] = &simulation.fetch_cluster_status().migrations[..] else {
        panic!("one move is listed")
    };
    assert_eq!((progress.from, progress.to, progress.phase), (source, target, MovePhase::Copying));
    assert!(
        progress.copied_bytes > 0 && progress.copied_bytes < progress.total_bytes,
        "{progress:?}"
    );

    let conflicting = PlannerRequest::Migrate { partition: PARTITION, target: planner };
    assert!(
        simulation.call_planner(conflicting).unwrap_err().message.contains("cancel that first")
    );
    simulation.call_planner(PlannerRequest::CancelMigration(PARTITION)).unwrap();
    assert_eq!(simulation.wait_for_planner(ticket).unwrap_err().code, ErrorCode::Cancelled);
    simulation.run_for(Duration::from_secs(2));
    assert_eq!(simulation.find_primary(PARTITION), Some(source));
    assert!(!simulation.get_replica(target, PARTITION).unwrap().0.has_copy());
    simulation.migrate(PARTITION, target);
}

fn create_throttled_migration() -> Migration {
    let mut options = Options::new(5, 5);
    options.settings.max_log_bytes = 2 << 20;
    let mut migration = Migration::new(options);
    migration.simulation.load_rows(PARTITION, 200, 10_000);
    migration.throttle_target(500_000);
    migration
}

#[test]
fn move_finishes_when_the_write_rate_exceeds_the_link_bandwidth() {
    let mut migration = create_throttled_migration();
    let ticket = migration.start();
    let Migration { mut simulation, target, .. } = migration;
    // The writer offers up to 2 MB/s, four times the bandwidth of the link.
    while !simulation.has_reply(ticket) {
        simulation.load_rows(PARTITION, 2, 10_000);
        simulation.run_for(Duration::from_millis(10));
    }
    if let Err(error) = simulation.wait_for_planner(ticket) {
        panic!("the move failed: {error}");
    }
    assert_eq!(simulation.find_primary(PARTITION), Some(target));
}

#[test]
fn link_slower_than_the_write_rate_ends_an_automatic_move_with_a_reason() {
    let mut migration = create_throttled_migration();
    let election_count = migration.simulation.count_marks("primary elected");
    migration.start_automatic_move();
    let Migration { mut simulation, source, .. } = migration;
    while get_primary_report(&simulation, source).failure.is_none() {
        let start = simulation.get_time();
        simulation.load_rows(PARTITION, 2, 10_000);
        assert!(
            simulation.get_time() - start < Duration::from_millis(20),
            "the move slowed the writer"
        );
        simulation.run_for(Duration::from_millis(10));
    }
    let cause = get_primary_report(&simulation, source).failure.unwrap();
    assert!(cause.contains("slower than the partition's write rate"), "{cause}");
    assert_eq!(simulation.find_primary(PARTITION), Some(source));
    assert_eq!(simulation.count_marks("primary elected"), election_count, "no false failover");
}

#[test]
fn long_move_to_a_server_without_a_shared_partition_survives_a_lost_prepare() {
    check_long_move_with_lost_prepare(false);
}

#[test]
fn long_move_to_a_server_without_a_shared_partition_survives_a_lost_direct_prepare() {
    check_long_move_with_lost_prepare(true);
}

fn check_long_move_with_lost_prepare(uses_direct_attempts: bool) {
    let mut options = Options { partition_count: 12, scatter_width: 2, ..Options::new(7, 6) };
    options.client_settings.uses_direct_attempts = uses_direct_attempts;
    let mut migration = Migration::new(options);
    migration.simulation.load_rows(PARTITION, 700, 10_000);
    migration.throttle_target(500_000);
    let ticket = migration.start();
    let Migration { mut simulation, source, target, .. } = migration;
    // A round is always unacknowledged, as under a high load.
    for follower in simulation.get_members(PARTITION).into_iter().filter(|&id| id != source) {
        simulation.delay_link(follower, source, to_millis(60));
    }
    let deposit = create_deposit(&simulation, &[PARTITION]);
    let run_deposits = |simulation: &mut Simulation, count| {
        for _ in 0..count {
            simulation.start_transaction(0, &deposit);
            simulation.run_for(to_millis(40));
        }
    };
    run_deposits(&mut simulation, 300);

    let mut partitions = simulation.list_partitions().into_iter();
    let participant = partitions.find(|&id| simulation.find_primary(id) == Some(target)).unwrap();
    let lost_count = intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepare(_)))
            || matches!(
                message.body,
                Body::Request(Request {
                    body: RequestBody::Transaction(TransactionRequest::Prepare(_)),
                    ..
                })
            )
    });
    simulation.start_transaction(0, &create_deposit(&simulation, &[PARTITION, participant]));
    // The home repeats the lost `Prepare` of a client.
    wait_for_count(&mut simulation, &lost_count, 1 + usize::from(uses_direct_attempts));
    run_deposits(&mut simulation, 10);
    assert!(!simulation.has_reply(ticket), "{:?}", simulation.wait_for_planner(ticket));
    simulation.clear_filter();
    simulation.heal_network();
    simulation.wait_for_planner(ticket).unwrap();
    assert_eq!(simulation.count_marks("image source failed"), 0);
}

#[test]
fn rows_of_the_maximum_size_move_without_a_false_failover() {
    let mut migration = Migration::new(Options::new(6, 5));
    migration.simulation.load_rows(PARTITION, 6, MAX_ROW_BYTES - 64);
    migration.throttle_target(4 << 20);
    migration.simulation.start_workload(WorkloadOptions::default());
    let election_count = migration.simulation.count_marks("primary elected");
    let Migration { mut simulation, target, .. } = migration;
    simulation.migrate(PARTITION, target);
    assert_eq!(simulation.count_marks("primary elected"), election_count + 1);
    simulation.audit();
}

#[test]
fn many_simultaneous_moves_pause_commits_only_briefly() {
    for seed in 0..6 {
        let mut simulation =
            Simulation::new(Options { partition_count: 32, ..Options::new(seed, 3) });
        simulation.start_workload(WorkloadOptions::default());
        simulation.add_server(2);
        simulation.run_for(Duration::from_millis(1000));
        let gap = simulation.measure_commit_gap(0, Duration::from_millis(600));
        assert!(simulation.count_marks("image installed") > 10);
        assert!(gap < Duration::from_millis(20), "seed {seed}: commits paused for {gap:?}");
    }
}
