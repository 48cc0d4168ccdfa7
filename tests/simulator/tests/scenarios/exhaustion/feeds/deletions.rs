//! Deletions that share the records of a queue.

use stampede_protocol::feed::{ChangePosition, QueuedChange, ReadOptions};
use stampede_protocol::frame::decode_next;
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::iterate_operations;

use super::*;

fn count_stored_bytes(simulation: &Simulation) -> u64 {
    let replicas = simulation.iterate_replicas(HOME);
    replicas.map(|(replica, _)| replica.get_state().get_byte_count()).max().unwrap()
}

#[test]
fn batches_of_deletions_free_memory_and_stay_in_the_feed() {
    let mut simulation = create_cluster(Options { partition_count: 256, ..Options::new(1, 3) });
    let (mut rng, mut batches) = (SmallRng::seed_from_u64(1), Vec::new());
    let is_in_home = |key: &String| PartitionId::from_key(key.as_bytes(), 256) == HOME;
    let keys = Vec::from_iter((0..).map(|number| number.to_string()).filter(is_in_home).take(2));
    for batch_index in 0..200 {
        let (mut puts, mut deletes) = (Transaction::new(), Transaction::new());
        for table in ["carts", TABLE] {
            for index in 0..rng.random_range(5..40) {
                let (key, sort_key) =
                    (&keys[rng.random_range(0..2)], format!("{batch_index}-{index}"));
                puts.put((table, key, &sort_key), &Row::new());
                deletes.delete((table, key, &sort_key));
            }
        }
        simulation.execute(1, &puts).unwrap();
        batches.push(deletes);
    }
    create_feed(&mut simulation, "all", &["carts", TABLE], u64::MAX);
    let (full_bytes, mut expected) = (count_stored_bytes(&simulation), Vec::new());
    simulation.set_out_of_memory(simulation.get_members(HOME)[0], true);
    for batch in &batches {
        let id = simulation.execute(1, batch).unwrap().transaction_id;
        let operations = iterate_operations(batch.as_bytes());
        let changes =
            Vec::from_iter(operations.map(|delete| (id, [delete.group, delete.sort_key].concat())));
        expected.extend(changes);
    }
    simulation.run_for(to_millis(1000));
    assert!(count_stored_bytes(&simulation) < full_bytes / 2);

    // Small pages end within a record, and so does the cursor that a new primary loads.
    let (mut receipt, mut positions, mut changes) = (None, Vec::new(), Vec::new());
    for page_index in 0.. {
        let options = ReadOptions { max_bytes: Some(1000), ..ReadOptions::default() };
        let request =
            FeedRequest::Advance { name: "all".into(), receipt, needs_page: true, options };
        let results = call_feed(&mut simulation, HOME, &request);
        let mut page: ChangePage = decode(&results).unwrap();
        let backlog_bytes: usize =
            expected[changes.len()..].iter().map(|(_, key)| 88 + key.len()).sum();
        assert_eq!((page.backlog_bytes, page.lost_count), (backlog_bytes as u64, 0));
        if page.changes.is_empty() {
            break;
        }
        receipt = Some(page.receipt);
        while let Ok((position, change)) =
            decode_next::<(ChangePosition, QueuedChange)>(&mut page.changes)
        {
            positions.push(position);
            changes.push((change.transaction_id, [change.group, change.sort_key].concat()));
        }
        if page_index % 100 == 7 {
            simulation.restart_server(simulation.get_members(HOME)[0]);
            simulation.wait_until_healthy();
        }
    }
    assert!(changes == expected && positions.is_sorted_by(|first, second| first < second));
    assert!(simulation.count_records(HOME, Space::Metadata) < 10);
}
