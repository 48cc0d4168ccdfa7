//! Commits in flight settle promptly after a fault, whatever their size.

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::comparison::ComparisonMessage;
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ReplicationMessage;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Body, FAILOVER_LIMIT, Options, Verdict};

use crate::support::*;

#[test]
fn deferred_commits_are_applied_after_a_failed_handover() {
    let mut options = Options::new(1, 3);
    options.settings.replication_window_bytes = 16 << 10;
    options.settings.log_segment_bytes = 32 << 10;
    options.settings.max_unstable_bytes = 256 << 10;
    let mut simulation = create_cluster(options);
    let key = simulation.find_key(PARTICIPANT);
    let row = Row::new().with(FIELD, 0).with("padding", vec![0_u8; 20_000]);
    let updates = Vec::from_iter((0..40).map(|index| {
        let (sort_key, mut write) = (index.to_string(), Transaction::new());
        write.put((TABLE, &key, &sort_key), &row);
        simulation.execute(0, &write).unwrap();
        let mut update = create_deposit(&simulation, &[HOME, HOME]);
        update.update((TABLE, &key, &sort_key)).set(FIELD, 1);
        update
    }));
    for _ in 0..10 {
        simulation.execute(1, &create_deposit(&simulation, &[HOME, HOME])).unwrap();
    }
    let [source, target, _] = simulation.get_members(PARTICIPANT);
    // The comparison before the handover needs the appends, and ends with the digests that are repeated later.
    simulation.set_filter(|message| match &message.body {
        Body::Peer(PeerMessage::Replication(ReplicationMessage::Comparison(
            ComparisonMessage::Digest(..),
        ))) => Verdict::Drop,
        _ if matches!(get_commit_body(message), Some(CommitBody::Commit(_))) => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    for update in &updates {
        simulation.execute(1, update).unwrap();
    }
    simulation.start_planner_request(0, PlannerRequest::Migrate { partition: PARTICIPANT, target });
    simulation.run_for(to_millis(100));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), updates.len());
    intercept(&mut simulation, Verdict::Hold, |message| get_append(message, PARTICIPANT).is_some());
    simulation.release_held_messages();
    assert!(simulation.run_until_marked(FAILOVER_LIMIT, "large commit deferred", 1));
    simulation.wait_until("the primary pauses", |simulation| {
        !simulation.get_replica(source, PARTICIPANT).unwrap().0.is_serving()
    });
    simulation.run_for(to_millis(50));
    simulation.kill_server(target);
    simulation.clear_filter();
    simulation.release_held_messages();
    assert!(simulation.get_replica(source, PARTICIPANT).unwrap().0.is_primary());
    let state = simulation.get_replica(source, PARTICIPANT).unwrap().0.get_state();
    assert!(!state.get_intents().is_empty(), "no commit is deferred");
    simulation.run_for(2 * FAILOVER_LIMIT);
    assert_eq!(simulation.find_primary(PARTICIPANT), Some(source));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 0);
}

#[test]
fn transaction_on_many_partitions_commits_promptly_after_a_failover() {
    let mut simulation = create_cluster(Options { partition_count: 192, ..Options::new(1, 3) });
    for _ in 0..10 {
        simulation.execute(0, &create_deposit(&simulation, &[HOME, HOME])).unwrap();
    }
    let deposit = create_deposit(&simulation, &simulation.list_partitions());
    simulation.pause_server(simulation.get_members(HOME)[1]);
    let start = simulation.get_time();
    simulation.execute(0, &deposit).unwrap();
    let latency = simulation.get_time() - start;
    assert!(latency < FAILOVER_LIMIT / 2, "the transaction took {latency:?}");
}
