//! Operator commands that are interrupted, repeated or out of order never leave two writable clusters (R63).

mod repetitions;

use rand::Rng;
use stampede_backup::standby::{
    ClusterRoles, SourceState, check_source_for_retirement, fetch_source_name, remove_claimed_fence,
};
use stampede_client::Target;
use stampede_protocol::frame::encode;
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::principal::Principal;
use stampede_protocol::standby::PassiveRole;
use stampede_sim::operator::{
    create_feed, is_feed_suspended, start_checked_promotion, start_pair_command,
};
use stampede_sim::{CallTicket, LIVENESS_TIMEOUT};

use super::*;

/// The client of `fence`, `unfence` and `status`. The following process and the promotion have the others.
const FENCE_CLIENT_INDEX: usize = 1;
const FEED_NAME: &str = "changes";

type FenceResult = Result<Option<CommitTimestamp>, StandbyError>;

fn start_fence_change(simulation: &mut Simulation, is_fenced: bool) -> CallTicket<FenceResult> {
    simulation.start_client_call(FENCE_CLIENT_INDEX, async move |client| {
        set_fenced(&client, is_fenced).await
    })
}

fn change_fence(simulation: &mut Simulation, is_fenced: bool) -> FenceResult {
    let ticket = start_fence_change(simulation, is_fenced);
    simulation.wait_for_client_call(ticket)
}

fn fetch_roles(simulation: &mut Simulation) -> ClusterRoles {
    let ticket = simulation.start_client_call(FENCE_CLIENT_INDEX, async |client| {
        ClusterRoles::fetch_roles(&client).await
    });
    simulation.wait_for_client_call(ticket).unwrap()
}

fn count_serving_partitions(simulation: &mut Simulation) -> usize {
    fetch_roles(simulation).iterate_roles().filter(|role| role.to_passive_role().is_none()).count()
}

impl ClusterPair {
    fn promote_with_check(&mut self, has_addresses: bool) -> Result<Promotion, StandbyError> {
        self.promote_with_statement(has_addresses, false)
    }

    fn promote_with_statement(
        &mut self,
        has_addresses: bool,
        is_source_stopped: bool,
    ) -> Result<Promotion, StandbyError> {
        let (source, standby) = (&mut self.source, &mut self.standby);
        let ticket = start_checked_promotion(source, standby, has_addresses, is_source_stopped);
        self.driver.wait_for_promotion(&mut self.source, &mut self.standby, ticket)
    }

    fn check_retirement(&mut self) -> Result<SourceState, StandbyError> {
        let ticket =
            start_pair_command(&mut self.source, &mut self.standby, async |source, standby| {
                check_source_for_retirement(&standby, Some(&source)).await
            });
        self.driver.wait_for_promotion(&mut self.source, &mut self.standby, ticket)
    }
}

#[track_caller]
fn assert_claimed<T: std::fmt::Debug>(result: Result<T, StandbyError>) {
    assert!(matches!(result, Err(StandbyError::FenceClaimed(_))), "{result:?}");
}

#[test]
fn switchover_fails_after_an_unfence_while_it_waits_for_the_cut() {
    let mut pair = ClusterPair::new();
    let ticket = start_switchover(&mut pair.source, &mut pair.standby);
    let fence_count = intercept(&mut pair.source, Verdict::Deliver, |message| {
        matches!(get_standby_request(message), Some(StandbyRequest::SetFenced(true)))
    });
    while fence_count.get() == 0 {
        pair.run_for(1);
    }
    pair.kill_process();
    pair.run_for(100);
    assert_eq!(count_serving_partitions(&mut pair.source), 0);
    change_fence(&mut pair.source, false).unwrap();
    pair.start_process();
    let result = pair.driver.wait_for_promotion(&mut pair.source, &mut pair.standby, ticket);
    assert!(
        matches!(&result, Err(StandbyError::PartialSwitchover(cause))
        if matches!(**cause, StandbyError::FenceRemoved(_))),
        "{result:?}"
    );
    assert_refused(&mut pair.standby, "is a standby");
    pair.replicate_transfer();
}

#[test]
fn claimed_fence_refuses_an_unfence_and_another_standby() {
    let mut pair = ClusterPair::new();
    assert!(pair.switch_over().unwrap().is_lossless);
    pair.source.kill_server(pair.source.get_members(HOME)[0]);
    assert_claimed(change_fence(&mut pair.source, false));
    // The commands of release 0.2.0 send these requests without an inspection.
    for is_fenced in [false, true] {
        let ticket = pair.source.start_client_call(FENCE_CLIENT_INDEX, async move |client| {
            let mut bytes = Vec::new();
            encode(&mut bytes, &StandbyRequest::SetFenced(is_fenced));
            let body = RequestBody::Transaction(TransactionRequest::Standby(&bytes));
            client.call(Target::Primary(HOME), &body).await.map(drop)
        });
        let error = pair.source.wait_for_client_call(ticket).unwrap_err();
        assert!(error.message.contains("has claimed the fence"), "{error}");
    }

    let mut other = ClusterPair::from_clusters(pair.source, create_cluster(Options::new(3, 4)));
    other.run_for(200);
    assert_claimed(other.switch_over());
    assert_claimed(other.promote_with_check(true));
    assert_refused(&mut other.standby, "is a standby");
    assert_refused(&mut other.source, "is fenced");
    other.source.list_servers().into_iter().for_each(|server| other.source.kill_server(server));
    assert_claimed(other.promote_with_check(true));
}

#[test]
fn switchover_after_a_forced_unfence_is_refused() {
    let mut pair = ClusterPair::new();
    assert!(pair.switch_over().unwrap().is_lossless);
    assert!(pair.switch_over().unwrap().is_lossless);
    let ticket = (pair.source)
        .start_client_call(FENCE_CLIENT_INDEX, async |client| remove_claimed_fence(&client).await);
    pair.source.wait_for_client_call(ticket).unwrap();
    pair.commit_transfer();
    assert!(matches!(pair.switch_over(), Err(StandbyError::PromotedEarlier)));
}

/// Commits on the promoted standby, and lets `unfence` open the source. That must then behave like a restored cluster.
fn assert_unfence_reveals_loss(mut pair: ClusterPair, unfence: impl FnOnce(&mut Simulation)) {
    pair.standby.restart_client(1, 0);
    let keys = create_chosen_keys(&mut pair.standby, "lost");
    for key in &keys {
        assert_eq!(execute_deposit(&mut pair.standby, key), Ok(false));
    }
    let sent_at = pair.standby.get_time();
    pair.run_for(1);
    let source = &mut pair.source;
    unfence(source);
    assert_eq!(count_serving_partitions(source), source.list_partitions().len());
    assert!(fetch_roles(source).0.iter().all(|report| report.incomplete_opening.is_none()));
    source.restart_client(1, 0);
    assert_eq!(execute_deposit(source, &keys[0]), Err(ErrorCode::KeyExpired));
    let age_ms = (source.get_time() - sent_at).as_millis() as u64 + 100;
    assert_eq!(query_aborted(source, keys, age_ms), [false; 2]);
    for partition in source.list_partitions() {
        assert!(is_feed_suspended(source, partition, FEED_NAME), "partition {partition}");
    }
    let new_key = create_uuid_key(source);
    assert_eq!(execute_deposit(source, &new_key), Ok(false));
    let versions = [&pair.standby, source].map(|cluster| collect_rows(cluster).last().unwrap().0);
    assert!(versions[1] > versions[0], "{versions:?}");
    source.audit();
}

fn create_pair_with_feed() -> ClusterPair {
    let mut pair = ClusterPair::new();
    create_feed(&mut pair.source, FEED_NAME, &[TABLE], 1 << 20);
    pair.replicate_transfer();
    pair
}

fn start_forced_unfence(simulation: &mut Simulation) -> CallTicket<Result<(), StandbyError>> {
    simulation.restart_client(FENCE_CLIENT_INDEX, 0);
    simulation
        .start_client_call(FENCE_CLIENT_INDEX, async |client| remove_claimed_fence(&client).await)
}

fn run_forced_unfence(simulation: &mut Simulation) {
    let ticket = start_forced_unfence(simulation);
    simulation.wait_for_client_call(ticket).unwrap();
}

#[test]
fn forced_unfence_after_a_switchover_acts_like_a_restore() {
    let mut pair = create_pair_with_feed();
    pair.switch_over().unwrap();
    assert_unfence_reveals_loss(pair, run_forced_unfence);
}

#[test]
fn forced_unfence_of_a_source_without_a_fence_acts_like_a_restore() {
    let mut pair = create_pair_with_feed();
    pair.promote_standby();
    assert_unfence_reveals_loss(pair, run_forced_unfence);
}

impl ClusterPair {
    /// Runs `command` on the source, and then the standby for the same duration.
    fn run_source_command(&mut self, command: impl FnOnce(&mut Simulation)) {
        let start_time = self.source.get_time();
        command(&mut self.source);
        self.standby.run_for(self.source.get_time() - start_time);
    }
}

#[test]
fn forced_unfence_acts_like_a_restore_although_an_earlier_one_missed_its_last_step() {
    let mut pair = ClusterPair::new();
    pair.kill_process();
    pair.run_source_command(|source| {
        let drop_count = intercept(source, Verdict::Drop, |message| {
            matches!(get_standby_request(message), Some(StandbyRequest::Complete))
        });
        start_forced_unfence(source);
        assert!(source.run_until(LIVENESS_TIMEOUT, |_| drop_count.get() > 0));
        source.restart_client(FENCE_CLIENT_INDEX, 0);
        source.run_for(to_millis(100));
        source.clear_filter();
        create_feed(source, FEED_NAME, &[TABLE], 1 << 20);
    });
    pair.start_process();
    pair.run_for(1000);
    pair.replicate_transfer();
    pair.promote_standby();
    assert_unfence_reveals_loss(pair, run_forced_unfence);
}

#[test]
fn promotion_of_an_older_standby_continues_above_repeated_forced_unfences() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    pair.kill_process();
    for _ in 0..3 {
        pair.run_source_command(run_forced_unfence);
    }
    pair.commit_transfer();
    pair.promote_standby();
    pair.standby.restart_client(1, 0);
    let key = create_uuid_key(&mut pair.standby);
    assert_eq!(execute_deposit(&mut pair.standby, &key), Ok(false));
    let versions =
        [&pair.source, &pair.standby].map(|cluster| collect_rows(cluster).last().unwrap().0);
    assert!(versions[1] > versions[0], "{versions:?}");
    let ticket = (pair.source)
        .start_client_call(FENCE_CLIENT_INDEX, async |client| fetch_source_name(&client).await);
    assert_eq!(pair.source.wait_for_client_call(ticket).unwrap(), None);
}

#[test]
fn lossy_recovery_from_an_earlier_copy_skips_the_generations_of_forced_unfences() {
    let get_generation = |simulation: &Simulation| {
        let worker = simulation.iterate_workers(simulation.list_servers()[0]).next().unwrap();
        worker.get_environment().view.client_generation.unwrap()
    };
    let mut source = create_cluster(Options::new(1, 3));
    let old_generation = get_generation(&source);
    (0..4).for_each(|_| run_forced_unfence(&mut source));
    let lost_generation = get_generation(&source);
    for seed in 0..100 {
        let generation = old_generation.skip_lost_generations(seed);
        assert!(generation.has_skipped_since(lost_generation), "{generation}, {lost_generation}");
    }
}

#[test]
fn forced_unfence_continues_above_a_standby_that_was_promoted_during_its_new_copy() {
    let mut pair = create_pair_with_feed();
    pair.kill_process();
    pair.run_source_command(run_forced_unfence);
    // Every partition stages its new image, but one never gets a cut with it.
    let drop_count = intercept(&mut pair.standby, Verdict::Drop, |message| {
        message.partition == PARTICIPANT
            && matches!(get_standby_request(message), Some(StandbyRequest::Stage(stage))
                if stage.progress.is_some_and(|progress| progress.cut.is_some()))
    });
    pair.start_process();
    pair.run_for(1000);
    assert!(drop_count.get() > 0);
    pair.kill_process();
    pair.promote_standby();
    for partition in pair.source.list_partitions() {
        let indexes =
            [&pair.source, &pair.standby].map(|cluster| get_last_index(cluster, partition));
        assert!(indexes[1] > indexes[0], "partition {partition}, indexes {indexes:?}");
    }
    assert_unfence_reveals_loss(pair, run_forced_unfence);
}

fn get_last_index(simulation: &Simulation, partition: PartitionId) -> u64 {
    let primary = simulation.get_members(partition)[0];
    simulation.get_replica_status(primary, partition).unwrap().last.index
}

#[test]
fn fence_leaves_an_interrupted_promotion_repeatable() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    pair.kill_process();
    let standby = &mut pair.standby;
    let drop_count = intercept(standby, Verdict::Drop, |message| {
        message.partition == PARTICIPANT
            && matches!(get_standby_request(message), Some(StandbyRequest::Open(_)))
    });
    start_promotion(standby);
    assert!(standby.run_until(LIVENESS_TIMEOUT, |_| drop_count.get() > 0));
    standby.run_for(to_millis(500));
    let serving_count = count_serving_partitions(standby);
    assert!(serving_count > 0);
    assert_eq!(change_fence(standby, true).unwrap(), None);
    let ticket = start_forced_unfence(standby);
    assert!(matches!(standby.wait_for_client_call(ticket), Err(StandbyError::SourceIsStandby)));
    assert_eq!(count_serving_partitions(standby), serving_count);
    standby.clear_filter();
    pair.promote_standby();
    assert_eq!(read_balances(&mut pair.standby), [1; 2]);
}

/// See `journal/bugs/release-0.3.0/lossless-switchover-expired-uuid-keys.md`.
#[test]
#[should_panic(expected = "Err(KeyExpired)")]
fn unused_uuid_key_commits_after_a_lossless_switchover() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    let key = create_uuid_key(&mut pair.source);
    assert!(pair.switch_over().unwrap().is_lossless);
    pair.standby.restart_client(1, 0);
    assert_eq!(execute_deposit(&mut pair.standby, &key), Ok(false));
}

#[test]
fn standby_is_promoted_after_its_source_is_lost_during_a_forced_unfence() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    change_fence(&mut pair.source, true).unwrap();
    intercept(&mut pair.source, Verdict::Drop, |message| {
        matches!(get_standby_request(message), Some(StandbyRequest::RemoveFence { .. }))
    });
    start_forced_unfence(&mut pair.source);
    pair.run_for(1000);
    assert!(fetch_roles(&mut pair.standby).0.iter().all(|role| role.source_successor.is_some()));
    // The running source can still open its partitions.
    let result = pair.promote_with_statement(true, true);
    assert!(matches!(result, Err(StandbyError::PartialFenceRemoval)), "{result:?}");
    pair.source.list_servers().into_iter().for_each(|server| pair.source.kill_server(server));
    assert!(matches!(pair.promote_with_check(true), Err(StandbyError::SourceSilent)));
    pair.promote_with_statement(true, true).unwrap();
}

#[test]
fn interrupted_forced_unfence_of_an_unclaimed_fence_is_finished_only_by_a_repetition() {
    for is_open in [false, true] {
        let mut pair = create_pair_with_feed();
        change_fence(&mut pair.source, true).unwrap();
        pair.promote_standby();
        assert_unfence_reveals_loss(pair, |source| {
            let drop_count = intercept(source, Verdict::Drop, move |message| {
                message.partition == PARTICIPANT
                    && match get_standby_request(message) {
                        Some(StandbyRequest::RemoveFence { .. }) => !is_open,
                        request => matches!(request, Some(StandbyRequest::Complete)),
                    }
            });
            start_forced_unfence(source);
            assert!(source.run_until(LIVENESS_TIMEOUT, |_| drop_count.get() > 0));
            source.run_for(to_millis(500));
            source.restart_client(FENCE_CLIENT_INDEX, 0);
            source.run_for(to_millis(100));
            source.clear_filter();
            let result = change_fence(source, false);
            assert_eq!(matches!(result, Err(StandbyError::PartialFenceRemoval)), !is_open);
            run_forced_unfence(source);
        });
    }
}

#[test]
fn switchover_to_a_standby_that_was_promoted_earlier_leaves_the_source_serving() {
    let mut pair = ClusterPair::new();
    pair.promote_standby();
    pair.commit_transfer();
    assert!(matches!(pair.switch_over(), Err(StandbyError::PromotedEarlier)));
    pair.commit_transfer();
    change_fence(&mut pair.source, true).unwrap();
    assert!(matches!(pair.switch_over(), Err(StandbyError::PromotedEarlier)));
    change_fence(&mut pair.source, false).unwrap();
}

#[test]
fn promotion_is_refused_until_the_running_source_is_fenced() {
    let mut pair = ClusterPair::new();
    assert!(matches!(pair.promote_with_check(false), Err(StandbyError::CutAdvances)));
    pair.kill_process();
    assert!(matches!(pair.promote_with_check(true), Err(StandbyError::SourceNotFenced(_))));
    assert!(!fetch_roles(&mut pair.standby).has_promotion_begun());
    change_fence(&mut pair.source, true).unwrap();
    pair.promote_with_check(true).unwrap();
    assert_claimed(change_fence(&mut pair.source, false));
}

#[test]
fn promotion_right_after_the_loss_of_the_source_is_not_refused() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    pair.source.list_servers().into_iter().for_each(|server| pair.source.kill_server(server));
    let start_time = pair.standby.get_time();
    pair.promote_with_statement(true, true).unwrap();
    let duration = pair.standby.get_time() - start_time;
    assert!(duration < to_millis(5000), "the promotion took {duration:?}");
}

#[test]
fn promotion_beside_a_silent_source_needs_the_statement_that_it_has_stopped() {
    let mut pair = ClusterPair::new();
    pair.kill_process();
    // The statement does not override a source that answers.
    let result = pair.promote_with_statement(true, true);
    assert!(matches!(result, Err(StandbyError::SourceNotFenced(_))), "{result:?}");
    assert!(matches!(pair.promote_with_check(false), Err(StandbyError::SourceSilent)));
    // One partition is cut off, and the others are fenced.
    intercept(&mut pair.source, Verdict::Drop, |message| {
        message.partition == PARTICIPANT && get_standby_request(message).is_some()
    });
    assert!(change_fence(&mut pair.source, true).is_err());
    assert!(matches!(pair.promote_with_check(true), Err(StandbyError::SourceSilent)));
    pair.source.clear_filter();
    assert!(!fetch_roles(&mut pair.standby).has_promotion_begun());
    change_fence(&mut pair.source, false).unwrap();
    pair.commit_transfer();
}

#[test]
fn retirement_is_refused_until_the_running_source_is_fenced() {
    let mut pair = ClusterPair::new();
    pair.promote_standby();
    assert!(matches!(pair.check_retirement(), Err(StandbyError::SourceNotFenced(_))));
    change_fence(&mut pair.source, true).unwrap();
    assert_eq!(pair.check_retirement().unwrap(), SourceState::Claimed);
    assert_claimed(change_fence(&mut pair.source, false));
}

#[test]
fn other_cluster_at_the_addresses_of_the_source_must_be_fenced_too() {
    let mut pair = ClusterPair::new();
    pair.kill_process();
    let mut other_pair =
        ClusterPair::from_clusters(pair.source, create_cluster(Options::new(3, 4)));
    other_pair.kill_process();
    other_pair.promote_standby();
    pair.source = other_pair.standby;
    // Both simulations reach the same time, so that the command's timeout does not end early.
    pair.run_for(1);
    let result = pair.promote_with_statement(true, true);
    assert!(matches!(result, Err(StandbyError::SourceNotFenced(_))), "{result:?}");
    change_fence(&mut pair.source, true).unwrap();
    assert!(matches!(pair.promote_with_check(true), Err(StandbyError::SourceSilent)));
    change_fence(&mut pair.source, false).unwrap();
    pair.promote_standby();
    assert!(matches!(pair.check_retirement(), Err(StandbyError::SourceNotFenced(_))));
    change_fence(&mut pair.source, true).unwrap();
    assert_eq!(pair.check_retirement().unwrap(), SourceState::Claimed);
}

#[test]
fn fence_of_an_unrelated_cluster_is_never_claimed() {
    let mut pair = ClusterPair::new();
    pair.kill_process();
    pair.source = create_cluster(Options::new(3, 4));
    change_fence(&mut pair.source, true).unwrap();
    let promotion = pair.promote_with_statement(true, true);
    assert_eq!(fetch_roles(&mut pair.source).find_successor(), None);
    assert!(!fetch_roles(&mut pair.standby).has_promotion_begun());
    pair.promote_standby();
    let retirement = pair.check_retirement();
    assert_eq!(fetch_roles(&mut pair.source).find_successor(), None);
    for error in [promotion.unwrap_err(), retirement.unwrap_err()] {
        assert!(error.to_string().contains("shares no history"), "{error:?}");
    }
}

#[test]
fn repetition_of_a_promotion_that_was_refused_for_its_clocks_checks_the_source() {
    let mut pair = ClusterPair::new();
    pair.kill_process();
    set_server_clocks(&mut pair.standby, SLOW_CLOCK_OFFSET_US);
    assert_clocks_refused(pair.promote_with_statement(false, true));
    set_server_clocks(&mut pair.standby, 0);
    // The operator has started the source again instead.
    let result = pair.promote_with_check(true);
    assert!(matches!(result, Err(StandbyError::SourceNotFenced(_))), "{result:?}");
    pair.start_process();
    pair.replicate_transfer();
}

#[test]
fn commands_that_are_refused_for_their_clocks_do_not_fence_or_claim_the_source() {
    let mut pair = ClusterPair::new();
    for server in pair.standby.list_servers() {
        pair.standby.set_wall_clock_offset(server, SLOW_CLOCK_OFFSET_US);
    }
    pair.run_for(2000);
    assert_clocks_refused(pair.switch_over());
    assert_eq!(count_serving_partitions(&mut pair.source), pair.source.list_partitions().len());
    change_fence(&mut pair.source, true).unwrap();
    assert_clocks_refused(pair.promote_with_check(true));
    change_fence(&mut pair.source, false).unwrap();
    pair.replicate_transfer();
}

#[test]
fn status_reports_a_partial_fence() {
    let mut simulation = create_cluster(Options::new(1, 4));
    intercept(&mut simulation, Verdict::Drop, |message| {
        message.partition == PARTICIPANT && get_standby_request(message).is_some()
    });
    assert!(change_fence(&mut simulation, true).is_err());
    let status = simulation.fetch_cluster_status();
    assert_eq!(status.passive_role, None);
    assert!(status.problems[0].summary.contains("known to be fenced"), "{:?}", status.problems);
    simulation.clear_filter();
    change_fence(&mut simulation, true).unwrap();
    simulation.run_for(to_millis(2000));
    let status = simulation.fetch_cluster_status();
    assert_eq!((status.passive_role, status.problems), (Some(PassiveRole::Fenced), vec![]));
}

/// Starts random commands, each of which kills the previous one of its kind, at random intervals.
fn run_random_commands(pair: &mut ClusterPair, rng: &mut SmallRng) {
    for _ in 0..12 {
        match rng.random_range(0..8) {
            0..3 => _ = start_switchover(&mut pair.source, &mut pair.standby),
            3 => _ = start_checked_promotion(&mut pair.source, &mut pair.standby, true, false),
            4 => pair.start_process(),
            index => {
                pair.source.restart_client(FENCE_CLIENT_INDEX, 0);
                start_fence_change(&mut pair.source, index == 5);
            }
        }
        // Delayed requests of an earlier command arrive among those of a later one.
        let delayed_partition = PartitionId(rng.random_range(0..8));
        pair.source.release_held_messages();
        intercept(&mut pair.source, Verdict::Hold, move |message| {
            message.partition == delayed_partition
                && !matches!(get_standby_request(message), None | Some(StandbyRequest::Inspect))
        });
        pair.run_for(1 << rng.random_range(0..10));
    }
    pair.source.clear_filter();
    pair.source.release_held_messages();
}

#[test]
fn commands_in_random_order_leave_at_most_one_writable_cluster() {
    for seed in 0..16 {
        println!("seed {seed}");
        let mut pair = ClusterPair::new();
        pair.replicate_transfer();
        run_random_commands(&mut pair, &mut SmallRng::seed_from_u64(seed));
        pair.run_for(1000);
        if fetch_roles(&mut pair.standby).has_promotion_begun() {
            assert_eq!(count_serving_partitions(&mut pair.source), 0);
        }
        // No order of commands prevents the move to the standby.
        pair.start_process();
        match pair.switch_over() {
            Err(StandbyError::PromotedEarlier) => pair.promote_with_check(true),
            result => result,
        }
        .unwrap();
        assert_claimed(change_fence(&mut pair.source, false));
        assert_eq!(count_serving_partitions(&mut pair.source), 0);
        assert_eq!(read_balances(&mut pair.standby), [1; 2]);
    }
}

#[test]
fn status_keeps_the_fence_beside_stopped_servers() {
    for stopped_count in [1, 2] {
        let mut simulation = create_cluster(Options::new(1, 4));
        change_fence(&mut simulation, true).unwrap();
        simulation.list_servers().into_iter().for_each(|id| simulation.set_out_of_memory(id, true));
        let members = simulation.get_members(PartitionId::SYSTEM);
        let outsiders = simulation.list_servers().into_iter().filter(|id| !members.contains(id));
        for server in outsiders.chain(members).take(stopped_count) {
            simulation.kill_server(server);
        }
        simulation.run_for(to_millis(70_000));
        let status = simulation.fetch_cluster_status();
        assert_eq!(status.passive_role, Some(PassiveRole::Fenced), "{:?}", status.problems);
        let problems = format!("{:?}", status.problems);
        let expected = if stopped_count == 1 { "The repair is blocked" } else { "unavailable" };
        assert!(problems.contains(expected) && !problems.contains("interrupted"), "{problems}");
    }
}

#[test]
fn status_warns_of_a_standby_whose_process_has_stopped() {
    let mut pair = ClusterPair::new();
    let fetch_status = |standby: &mut Simulation| {
        standby.set_client_principal(1, Principal::from_level(AccessLevel::ReadOnly));
        let ticket = standby.start_client_call(1, async |client| client.get_cluster_status().await);
        standby.wait_for_client_call(ticket).unwrap()
    };
    pair.run_for(2000);
    let status = fetch_status(&mut pair.standby);
    assert!(status.standby_lag_seconds.unwrap() < 2.0 && status.problems.is_empty(), "{status:?}");
    pair.kill_process();
    pair.standby.run_for(to_millis(12_000));
    let status = fetch_status(&mut pair.standby);
    assert!((12.0..14.0).contains(&status.standby_lag_seconds.unwrap()), "{status:?}");
    assert!(status.problems[0].summary.ends_with("s behind its source"), "{:?}", status.problems);
}
