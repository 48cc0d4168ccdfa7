//! Runs nodes and their planner under seeded schedules of lost, repeated and reordered messages, restarts and old disks.

mod cluster;

use std::time::Duration;

use rand::Rng;
use stampede_protocol::id::{Incarnation, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::sequencer::{SequencerBody, Tick};

use self::cluster::{Cluster, Faults};
use crate::member::Counter;
use crate::selection::{ServerCondition, ServerState, plan_members};
use crate::sessions::Sessions;
use crate::storage::Storage;
use crate::{SavedState, create_first_configuration};

fn describe_servers<'a>(zones: &[&'a str]) -> Vec<ServerState<'a>> {
    let describe_server = |(id, &zone)| ServerState {
        id: ServerId(id),
        zone,
        incarnation: Some(stampede_protocol::id::Incarnation(id.into())),
        ..ServerState::default()
    };
    (0..).zip(zones).map(describe_server).collect()
}

#[test]
fn members_are_five_from_five_servers_on_and_no_zone_has_a_majority() {
    for (zones, expected_ids) in [
        (&["a", "a", "a"][..], &[0, 1, 2][..]),
        (&["a", "b", "c", "c"], &[0, 1, 3]),
        (&["a"; 7], &[2, 3, 4, 5, 6]),
        (&["a", "b", "b", "c", "c", "c", "c", "c"], &[0, 1, 2, 6, 7]),
    ] {
        let members = create_first_configuration(&describe_servers(zones)).members;
        assert_eq!(Vec::from_iter(members.iter().map(|id| id.0)), expected_ids, "{zones:?}");
    }
}

#[test]
fn one_missing_member_stays_until_it_is_lost_and_two_are_replaced_at_once() {
    use ServerCondition::{Avoided, Draining, Lost, Missing};
    let members = [0, 1, 2, 3, 4].map(ServerId);
    for (server_count, conditions, expected_ids) in [
        (7, &[Missing][..], None),
        (7, &[Avoided, Avoided], None),
        (7, &[Lost], Some(&[1, 2, 3, 4, 6][..])),
        (7, &[Draining], Some(&[1, 2, 3, 4, 6])),
        (7, &[Missing, Missing], Some(&[2, 3, 4, 5, 6])),
        (5, &[Missing, Missing], None),
        (5, &[Lost, Lost], Some(&[2, 3, 4])),
    ] {
        let mut servers = describe_servers(&vec!["a"; server_count]);
        servers
            .iter_mut()
            .zip(conditions)
            .for_each(|(server, &condition)| server.condition = condition);
        let ids =
            plan_members(&servers, &members).map(|ids| Vec::from_iter(ids.iter().map(|id| id.0)));
        assert_eq!(ids.as_deref(), expected_ids, "{conditions:?} of {server_count}");
    }
}

#[test]
fn member_of_three_fetches_with_one_remote_answer_and_an_idle_cluster_sends_nothing() {
    let mut cluster = Cluster::new(0, 3, Faults::default());
    cluster.complete_fetch(0);
    cluster.stop_process(2);
    cluster.run_for(Duration::from_millis(50));
    cluster.sent.clear();
    cluster.complete_fetch(0);
    cluster.run_for(Duration::from_secs(5));
    let bodies = Vec::from_iter(cluster.sent.iter().map(|message| &message.body));
    assert!(
        matches!(
            bodies[..],
            [SequencerBody::Request(_), SequencerBody::Request(_), SequencerBody::Answer { .. }]
        ),
        "{bodies:?}"
    );
}

#[test]
fn wrong_clocks_of_one_zone_do_not_raise_the_tick() {
    // Servers 0 and 3 share a zone.
    let mut cluster = Cluster::new(0, 5, Faults::default());
    for index in [0, 3] {
        cluster.servers[index].clock_offset = Duration::from_secs(3600);
    }
    for index in (0..5).cycle().take(20) {
        cluster.run_for(Duration::from_millis(10));
        let start_time = cluster.get_true_time();
        let tick = cluster.complete_fetch(index);
        assert!((start_time..=cluster.get_true_time()).contains(&tick), "server {index}");
    }
}

#[test]
fn server_without_links_to_a_majority_fetches_through_a_relay() {
    let mut cluster = Cluster::new(0, 6, Faults::default());
    cluster.blocked_links = (2..6).map(|peer| (0, peer)).collect();
    cluster.complete_fetch(0);
}

#[test]
fn large_slow_cluster_asks_the_members_only_through_its_relays() {
    let mut cluster = Cluster::new(0, 50, Faults::default());
    cluster.is_network_slow = true;
    cluster.run_for(Duration::from_secs(1));
    (0..50).for_each(|index| _ = cluster.complete_fetch(index));
    let callers = cluster.sent.iter().filter_map(|message| match message.body {
        SequencerBody::Request(request) => Some(request.id.incarnation),
        _ => None,
    });
    // The five members and the ten relays.
    assert_eq!(std::collections::BTreeSet::from_iter(callers).len(), 15);
}

#[test]
fn power_cut_needs_four_disks_of_which_one_may_be_old() {
    let mut cluster = Cluster::new(0, 5, Faults { has_stopped_clocks: true, ..Faults::default() });
    cluster.complete_fetch(0);
    let old_disks = Vec::from_iter(cluster.servers.iter().map(|server| server.disk.clone()));
    // Only servers 2 to 4 hold the result.
    (0..2).for_each(|index| cluster.stop_process(index));
    cluster.request_fetch(2, Tick(1 << 40));
    cluster.complete_fetch(2);
    (2..5).for_each(|index| cluster.stop_process(index));
    cluster.servers[2].disk = old_disks[2].clone();

    (0..3).for_each(|index| cluster.start_process(index));
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.count_active_servers(), 0);
    cluster.start_process(3);
    assert!(cluster.complete_fetch(0) > Tick(1 << 40));
}

#[test]
fn forced_recovery_starts_above_the_timestamps_of_the_survivors() {
    let mut cluster = Cluster::new(0, 6, Faults { has_stopped_clocks: true, ..Faults::default() });
    cluster.complete_fetch(1);
    cluster.servers[1].logged_tick = Tick(1 << 40);
    (3..6).for_each(|index| cluster.stop_process(index));
    cluster.has_planner = true;
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.get_configuration(0).members.len(), 5, "no operator has asked");
    cluster.planner.start_recovery();
    assert!(cluster.complete_fetch(2) > Tick(1 << 40));
    assert_eq!(cluster.get_configuration(0).members, [0, 1, 2].map(ServerId));
}

/// A member answers and restarts. Its successor learns a tick from members that answer the same fetch only afterward.
#[test]
fn fetch_combines_no_answers_from_before_and_after_a_report() {
    let successor = Member { server: ServerId(0), incarnation: Incarnation(2) };
    let (mut counter, mut sessions) = (Counter::new(Incarnation(7)), Sessions::default());
    sessions.record_answer(ServerId(1), counter.get_session());
    let round = sessions.start_round();
    assert!(sessions.record_answer(ServerId(1), counter.get_session()) <= round);
    counter.create_report(successor, &Storage::default());
    assert!(
        sessions.record_answer(ServerId(1), counter.get_session()) > round,
        "the answer counts for the fetch"
    );
}

/// [`Cluster`] asserts that each fetch exceeds all that ended before it began.
fn run_schedule(seed: u64) {
    let faults =
        Faults { has_stopped_clocks: !seed.is_multiple_of(4), is_network_unreliable: true };
    let mut cluster = Cluster::new(seed, [3, 5, 8][seed as usize % 3], faults);
    let (server_count, mut old_disk) = (cluster.servers.len(), None::<(usize, SavedState)>);
    cluster.run_for(Duration::from_millis(200));
    cluster.has_planner = true;
    for _ in 0..150 {
        let index = cluster.rng.random_range(0..server_count);
        match cluster.rng.random_range(0..100) {
            0..8 => {
                cluster.stop_process(index);
                cluster.start_process(index);
            }
            8..10 => (0..server_count).for_each(|index| {
                cluster.stop_process(index);
                cluster.start_process(index);
            }),
            // At most one disk is old at a time. One without a ceiling would count as empty.
            10..14
                if cluster.count_activating_servers() == 0
                    && cluster.servers[index].disk.ceiling.is_some() =>
            {
                if let Some((old_index, disk)) =
                    old_disk.replace((index, cluster.servers[index].disk.clone()))
                {
                    cluster.stop_process(old_index);
                    cluster.servers[old_index].disk = disk;
                    cluster.start_process(old_index);
                    old_disk = None;
                }
            }
            14..24 if index != 0 => cluster.servers[index].is_draining ^= true,
            24..28 => cluster.replace_planner(),
            28..40 => cluster.servers[index].is_slow ^= true,
            40..50 => {
                let carried = Tick(cluster.highest_result.0 + cluster.rng.random_range(0..1 << 20));
                cluster.request_fetch(index, carried);
            }
            _ => cluster.request_fetch(index, Tick(0)),
        }
        let max_delay_us = [300, 3000, 300_000][cluster.rng.random_range(0..3)];
        let delay = Duration::from_micros(cluster.rng.random_range(0..max_delay_us));
        cluster.run_for(delay);
    }
    cluster.faults.is_network_unreliable = false;
    (0..server_count).for_each(|index| _ = cluster.complete_fetch(index));
}

#[test]
fn fetches_follow_real_time_and_end_under_random_faults() {
    let seed_count =
        std::env::var("SEQUENCER_SEED_COUNT").map_or(600, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        assert!(std::panic::catch_unwind(|| run_schedule(seed)).is_ok(), "seed {seed} has failed");
    }
}
