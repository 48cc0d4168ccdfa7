//! The repetition of an interrupted promotion or switchover, after the source has served again (R62, R63).

use super::*;

type RequestPredicate = fn(&StandbyRequest) -> bool;

/// The requests that a promotion sends to the standby, in their order.
const PROMOTION_STEPS: [RequestPredicate; 4] = [
    |request| matches!(request, StandbyRequest::Freeze),
    |request| matches!(request, StandbyRequest::Settle(_)),
    |request| matches!(request, StandbyRequest::Open(_)),
    |request| matches!(request, StandbyRequest::Complete),
];

impl ClusterPair {
    /// Runs the started command until it blocks on a request of `step` to `partition`, and kills it.
    fn interrupt_command(&mut self, step: RequestPredicate, partition: PartitionId) {
        let drop_count = intercept(&mut self.standby, Verdict::Drop, move |message| {
            message.partition == partition
                && get_standby_request(message).as_ref().is_some_and(step)
        });
        let deadline = self.standby.get_time() + LIVENESS_TIMEOUT;
        while drop_count.get() == 0 {
            assert!(self.standby.get_time() < deadline, "the command has not reached the step");
            self.run_for(10);
        }
        self.run_for(300);
        start_pair_command(&mut self.source, &mut self.standby, async |_, _| ());
        self.run_for(100);
        self.standby.clear_filter();
    }

    /// Asserts that every repetition fails and changes no role of the standby while the source commits.
    fn assert_repetitions_refused(&mut self) {
        self.source.restart_client(1, 0);
        self.commit_transfer();
        self.run_for(1);
        let collect_roles = |standby: &mut Simulation| {
            Vec::from_iter(fetch_roles(standby).iterate_roles().cloned())
        };
        let expected_roles = collect_roles(&mut self.standby);
        let result = self.promote_with_statement(true, true);
        assert!(matches!(result, Err(StandbyError::SourceNotFenced(_))), "{result:?}");
        let result = self.promote_with_check(false);
        assert!(matches!(result, Err(StandbyError::SourceSilent)), "{result:?}");
        let result = self.switch_over();
        assert!(matches!(result, Err(StandbyError::PromotedEarlier)), "{result:?}");
        assert_eq!(collect_roles(&mut self.standby), expected_roles);
    }

    /// Asserts that a promotion beside the fenced source completes at the first cut, and claims the fence.
    fn assert_promotion_completes(&mut self) {
        change_fence(&mut self.source, true).unwrap();
        let result = self.switch_over();
        assert!(matches!(result, Err(StandbyError::PromotedEarlier)), "{result:?}");
        let promotion = self.promote_with_check(true).unwrap();
        assert!(!promotion.is_lossless, "the source has a commit above the cut");
        assert_claimed(change_fence(&mut self.source, false));
        self.standby.restart_client(1, 0);
        assert_eq!(read_balances(&mut self.standby), [1; 2]);
        // The repetition of a complete promotion changes nothing, and needs no source.
        assert_eq!(self.promote_with_check(false).unwrap(), promotion);
    }
}

#[test]
fn repeated_promotion_is_refused_while_a_source_that_was_silent_serves() {
    for (index, step) in PROMOTION_STEPS.into_iter().enumerate() {
        println!("step {index}");
        let mut pair = ClusterPair::new();
        pair.replicate_transfer();
        pair.kill_process();
        start_checked_promotion(&mut pair.source, &mut pair.standby, false, true);
        pair.interrupt_command(step, PARTICIPANT);
        pair.assert_repetitions_refused();
        pair.assert_promotion_completes();
    }
}

#[test]
fn repetition_of_a_switchover_is_refused_after_a_forced_unfence() {
    for (index, step) in PROMOTION_STEPS.into_iter().enumerate() {
        println!("step {index}");
        let mut pair = ClusterPair::new();
        pair.replicate_transfer();
        start_switchover(&mut pair.source, &mut pair.standby);
        pair.interrupt_command(step, PARTICIPANT);
        pair.run_source_command(run_forced_unfence);
        pair.assert_repetitions_refused();
        pair.assert_promotion_completes();
    }
}

#[test]
fn promotion_that_completes_a_switchover_without_its_source_needs_a_retirement() {
    let mut pair = ClusterPair::new();
    start_switchover(&mut pair.source, &mut pair.standby);
    pair.interrupt_command(PROMOTION_STEPS[3], PARTICIPANT);
    for _ in 0..2 {
        assert!(!pair.promote_standby().is_lossless);
    }
    assert!(run_retirement(&mut pair.standby));
}

#[test]
fn promotion_that_completes_a_switchover_suspends_every_feed() {
    for (index, step) in PROMOTION_STEPS.into_iter().enumerate() {
        let mut pair = create_pair_with_feed();
        start_switchover(&mut pair.source, &mut pair.standby);
        pair.interrupt_command(step, PARTICIPANT);
        pair.promote_standby();
        // The next primary must read the suspension from the log.
        pair.standby.kill_server(pair.standby.find_primary(HOME).unwrap());
        pair.standby.run_for(to_millis(1000));
        for partition in pair.standby.list_partitions() {
            let is_suspended = is_feed_suspended(&mut pair.standby, partition, FEED_NAME);
            assert!(is_suspended, "step {index}, partition {partition}");
        }
    }
}

#[test]
fn repeated_promotion_is_refused_after_another_standby_has_claimed_the_source() {
    let mut pair = ClusterPair::new();
    pair.kill_process();
    start_checked_promotion(&mut pair.source, &mut pair.standby, false, true);
    pair.interrupt_command(PROMOTION_STEPS[1], PARTICIPANT);
    let mut other = ClusterPair::from_clusters(pair.source, create_cluster(Options::new(3, 4)));
    other.switch_over().unwrap();
    pair.source = other.source;
    pair.run_for(1);
    assert_claimed(pair.promote_with_statement(true, true));
    assert_eq!(count_serving_partitions(&mut pair.standby), 0);
}

#[test]
fn repeated_promotion_recognizes_an_ancestor_of_its_source() {
    let mut first_pair = ClusterPair::new();
    first_pair.kill_process();
    first_pair.promote_standby();
    let mut pair =
        ClusterPair::from_clusters(first_pair.standby, create_cluster(Options::new(3, 4)));
    pair.kill_process();
    start_checked_promotion(&mut pair.source, &mut pair.standby, false, true);
    pair.interrupt_command(PROMOTION_STEPS[2], PARTICIPANT);
    pair.source = first_pair.source;
    pair.run_for(1);
    let result = pair.promote_with_statement(true, true);
    assert!(matches!(result, Err(StandbyError::SourceNotFenced(_))), "{result:?}");
}
