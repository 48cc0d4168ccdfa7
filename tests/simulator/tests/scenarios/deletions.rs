//! Rows that are deleted and inserted again never return, and their old versions never validate.

use std::collections::BTreeMap;

use stampede_client::TransactionOptions;
use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Scan, Transaction};
use stampede_sim::{DiskDamage, Options, Simulation, Verdict};

use crate::support::*;

const ROW_COUNT: u32 = 300;

/// The expected rows of one group in [`HOME`]: the round that wrote each sort key.
#[derive(Default)]
struct Model {
    rounds: BTreeMap<[u8; 4], i64>,
    round: i64,
}

impl Model {
    /// Deletes or inserts a different tenth of the rows in each round, and writes all in the first.
    fn run_round(&mut self, simulation: &mut Simulation) {
        let (key, mut transaction) = (simulation.find_key(HOME), Transaction::new());
        let is_selected = |number: &u32| {
            self.round == 0 || (i64::from(*number) * 7 + self.round * self.round) % 10 == 0
        };
        for sort_key in (0..ROW_COUNT).filter(is_selected).map(u32::to_be_bytes).collect::<Vec<_>>()
        {
            if self.rounds.remove(&sort_key).is_some() {
                transaction.delete((TABLE, &key, &sort_key)).if_exists(true);
            } else {
                self.rounds.insert(sort_key, self.round);
                transaction.insert((TABLE, &key, &sort_key), &Row::new().with("round", self.round));
            }
        }
        self.round += 1;
        simulation.execute(1, &transaction).unwrap();
    }

    fn assert_matches(&self, simulation: &mut Simulation) {
        let mut scan = Transaction::new();
        scan.scan(TABLE, simulation.find_key(HOME), &Scan::new().with_limit(ROW_COUNT));
        let results = simulation.execute(2, &scan).unwrap().decode_results(&scan).unwrap();
        let rows = results[0].get_page().unwrap().rows.iter();
        let rounds = rows.map(|row| {
            (row.sort_key[..].try_into().unwrap(), row.row.get_integer("round").unwrap())
        });
        assert_eq!(rounds.collect::<BTreeMap<_, _>>(), self.rounds);
    }
}

/// Returns options with which an image takes many round trips, and no log is kept for an absent copy.
fn create_options(server_count: usize) -> Options {
    let mut options = Options::new(1, server_count);
    let settings = &mut options.settings;
    (settings.image_chunk_bytes, settings.image_window_bytes) = (100, 1000);
    (settings.log_segment_bytes, settings.max_worker_log_bytes) = (200, 0);
    options
}

#[test]
fn rows_that_change_during_a_copy_are_exact_on_the_target() {
    let mut options = create_options(4);
    // One chunk per round trip makes the copy outlast several rounds with any seed.
    options.settings.image_window_bytes = options.settings.image_chunk_bytes as u64;
    let (mut simulation, mut model) = (create_cluster(options), Model::default());
    model.run_round(&mut simulation);
    let target = simulation.find_spare_server(HOME);
    let ticket =
        simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
    simulation.wait_until("the copy begins", |simulation| {
        simulation.count_marks("follower needs an image") > 0
    });
    let first_round = model.round;
    while simulation.count_marks("image installed") == 0 {
        model.run_round(&mut simulation);
        simulation.run_for(to_millis(2));
    }
    assert!(model.round > first_round + 3, "the copy overlapped too few rounds");
    simulation.wait_for_planner(ticket).unwrap();
    model.assert_matches(&mut simulation);
    simulation.audit();
}

#[test]
fn rows_that_change_while_a_replica_is_away_are_exact_when_it_returns() {
    for (options, needs_image) in [(Options::new(1, 3), false), (create_options(3), true)] {
        let (mut simulation, mut model) = (create_cluster(options), Model::default());
        model.run_round(&mut simulation);
        let [_, follower, _] = simulation.get_members(HOME);
        simulation.run_for(to_millis(10));
        simulation.kill_server(follower);
        (0..15).for_each(|_| model.run_round(&mut simulation));
        simulation.start_server(follower);
        simulation.wait_until_healthy();
        assert_eq!(simulation.count_marks("image installed") > 0, needs_image);
        simulation.migrate(HOME, follower);
        model.assert_matches(&mut simulation);
        simulation.audit();
    }
}

#[test]
fn read_of_a_row_that_is_deleted_and_inserted_again_does_not_validate() {
    for is_scan in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 4));
        let (key, row) = (simulation.find_key(HOME), Row::new().with(FIELD, 1));
        let [mut insert, mut delete, mut read] = [(); 3].map(|()| Transaction::new());
        insert.insert((TABLE, &key), &row);
        delete.delete((TABLE, &key));
        if is_scan {
            read.scan(TABLE, &key, &Scan::new());
        } else {
            read.get((TABLE, &key));
        }
        simulation.execute(2, &insert).unwrap();
        let transaction = InteractiveTransaction::new(TransactionOptions::default());
        let ticket =
            simulation.start_request(1, |machine, token| machine.read(transaction, &read, token));
        let Reply::Interactive(mut transaction, InteractiveEvent::Read(Ok(results))) =
            simulation.wait_for_reply(ticket)
        else {
            panic!("the read failed");
        };
        let old_version = results[0]
            .get_version()
            .unwrap_or_else(|| results[0].get_page().unwrap().rows[0].version);

        simulation.execute(2, &delete).unwrap();
        simulation.migrate(HOME, simulation.find_spare_server(HOME));
        simulation.execute(2, &insert).unwrap();

        let mut check = Transaction::new();
        check.check((TABLE, &key)).if_version(old_version);
        assert_eq!(
            simulation.execute(2, &check).unwrap_err().error.code,
            ErrorCode::ConditionFailed
        );
        transaction.write(&create_deposit(&simulation, &[PARTICIPANT])).unwrap();
        let ticket =
            simulation.start_request(1, |machine, token| machine.commit(transaction, token));
        let reply = simulation.wait_for_reply(ticket);
        assert!(matches!(reply, Reply::Interactive(_, InteractiveEvent::Restart)), "{reply:?}");
        simulation.audit();
        assert_eq!(read_balances(&mut simulation), [1, 0]);
    }
}

#[test]
fn image_from_a_primary_without_a_quorum_holds_exactly_the_committed_rows() {
    let (mut simulation, mut model) = (create_cluster(create_options(3)), Model::default());
    model.run_round(&mut simulation);
    let [_, _, learner] = simulation.get_members(HOME);
    // No entry commits from here on, and the other follower soon is too far behind to be a source.
    intercept(&mut simulation, Verdict::Drop, move |message| {
        let is_empty = get_append(message, HOME).map(|append| append.entries.is_empty());
        is_empty.is_some_and(|is_empty| !is_empty || message.destination != learner.into())
    });
    let (key, mut uncommitted) = (simulation.find_key(HOME), Transaction::new());
    (0..10_u32).for_each(|number| _ = uncommitted.delete((TABLE, &key, &number.to_be_bytes())));
    uncommitted.insert((TABLE, &key, "new"), &Row::new());
    simulation.start_transaction(1, &uncommitted);
    simulation.run_for(to_millis(1500));
    assert_eq!(simulation.count_records(HOME, Space::Rows), ROW_COUNT as usize - 9);

    simulation.damage_disk(learner, DiskDamage::Erase);
    simulation.start_server(learner);
    simulation.wait_until("the learner has a copy", |simulation| {
        simulation.get_replica(learner, HOME).is_some_and(|(replica, _)| replica.has_copy())
    });
    assert_eq!(
        simulation.get_replica_status(learner, HOME).unwrap().row_count,
        u64::from(ROW_COUNT)
    );
    simulation.audit();
}
