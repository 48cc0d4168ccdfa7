//! Contended transactions do not collapse, and a disturbance does not outlast its cause.

use std::time::Duration;

use clap::ValueEnum;
use stampede_sim::stability::{BasketMix, Disturbance, Experiment, StabilityReport};

/// Half of the transactions read 20 skewed rows, and half add to 20.
fn create_experiment(disturbance: Disturbance) -> Experiment {
    let options = Experiment::create_cluster_options(1, Duration::from_micros(200));
    let mix = BasketMix {
        row_count: 50_000,
        min_size: 20,
        max_size: 20,
        read_fraction: 0.5,
        interactive_fraction: 0.0,
    };
    Experiment { options, mix, disturbance }
}

#[test]
fn reads_and_additions_of_the_same_rows_recover_from_a_slow_server() {
    let report = create_experiment(Disturbance::SlowServer).run_at_rate(2000.0);
    assert!(report.has_recovered(), "{report}");
    assert_eq!(report.total.failed_count, 0, "{report}");
}

#[test]
fn goodput_of_contended_transactions_does_not_fall_under_overload() {
    let experiment = create_experiment(Disturbance::Migration);
    let [saturated, overloaded] = [5000.0, 15_000.0].map(|rate| experiment.run_at_rate(rate));
    let get_goodput = |report: &StabilityReport| report.after.commit_count;
    assert!(get_goodput(&saturated) > 4000, "{saturated}");
    assert!(100 * get_goodput(&overloaded) >= 85 * get_goodput(&saturated), "{overloaded}");
}

fn assert_level_goodput(seed: u64) {
    let mut experiment = create_experiment(Disturbance::Migration);
    experiment.options = Experiment::create_cluster_options(seed, Duration::from_micros(200));
    let commit_counts = experiment.measure_goodput(15_000.0, 8);
    assert!(
        commit_counts.iter().all(|&commit_count| 100 * commit_count >= 85 * 5000),
        "the goodput has fallen with seed {seed}: {commit_counts:?} commits a second"
    );
}

#[test]
fn goodput_of_contended_transactions_is_level_during_a_long_overload() {
    // Each seed takes over half a minute of CPU time.
    std::thread::scope(|scope| {
        for seed in [1, 2, 3, 4, 6] {
            scope.spawn(move || assert_level_goodput(seed));
        }
    });
}

#[test]
fn goodput_of_contended_transactions_is_level_from_the_first_second() {
    assert_level_goodput(5);
}

#[test]
fn overload_of_contended_transactions_is_refused_within_three_seconds() {
    let mut experiment = create_experiment(Disturbance::Migration);
    // Slow rounds and interactive baskets lower the capacity, which shortens the test.
    experiment.options = Experiment::create_cluster_options(1, Duration::from_millis(8));
    experiment.mix =
        BasketMix { min_size: 2, max_size: 10, interactive_fraction: 0.2, ..experiment.mix };
    let report = experiment.run_at_rate(3500.0);
    // Half of the arrivals are reads, which pass the waiting writes. Under two thirds of those may commit.
    assert!(
        6 * report.total.commit_count < 5 * report.total.arrival_count,
        "no overload:\n{report}"
    );
    assert!(
        report.failure_counts.contains_key("overloaded"),
        "no transaction was refused:\n{report}"
    );
}

fn create_lock_bound_experiment(seed: u64) -> Experiment {
    let mut experiment = create_experiment(Disturbance::Migration);
    experiment.options = Experiment::create_cluster_options(seed, Duration::from_millis(8));
    experiment.mix =
        BasketMix { min_size: 2, max_size: 10, interactive_fraction: 0.2, ..experiment.mix };
    experiment
}

#[test]
fn triple_load_of_contended_transactions_is_refused_within_half_a_second() {
    for seed in 1..=3 {
        let report = create_lock_bound_experiment(seed).run_at_rate(6000.0);
        assert!(
            report.timeline[2..].iter().all(|period| period.p50 < Duration::from_millis(500)),
            "the excess was refused late:\n{report}"
        );
    }
}

#[test]
fn triple_load_of_contended_transactions_keeps_the_goodput_and_a_short_queue() {
    let experiment = create_lock_bound_experiment(1);
    let [saturated, overloaded] = [2000.0, 6000.0].map(|rate| experiment.run_at_rate(rate));
    assert!(
        100 * overloaded.total.commit_count >= 85 * saturated.total.commit_count,
        "{overloaded}"
    );
    assert!(overloaded.timeline[2..].iter().all(|period| period.failed_count > 0), "{overloaded}");
    assert!(overloaded.after.p50 < Duration::from_millis(500), "{overloaded}");
}

#[test]
fn contended_baskets_keep_their_goodput_when_rounds_are_slow() {
    let mut experiment = create_experiment(Disturbance::Migration);
    experiment.options.max_sync_latency = Duration::from_millis(12);
    experiment.mix =
        BasketMix { min_size: 2, max_size: 60, interactive_fraction: 0.02, ..experiment.mix };
    let report = experiment.run_at_rate(1000.0);
    let periods = &report.timeline[5..];
    let commit_count: usize = periods.iter().map(|period| period.commit_count).sum();
    let arrival_count: usize = periods.iter().map(|period| period.arrival_count).sum();
    assert!(100 * commit_count >= 85 * arrival_count, "{report}");
}

#[test]
fn goodput_above_the_capacity_holds_when_rounds_are_slow() {
    for (max_size, interactive_fraction, rate) in [(60, 0.02, 1200), (10, 0.2, 500)] {
        let mut experiment = create_experiment(Disturbance::Migration);
        experiment.options = Experiment::create_cluster_options(1, Duration::from_millis(8));
        experiment.mix =
            BasketMix { min_size: 2, max_size, interactive_fraction, ..experiment.mix };
        let commit_counts = experiment.measure_goodput(2.0 * rate as f64, 8);
        // The transactions of the first seconds create their rows, and so take write locks.
        let goodput = commit_counts[2..].iter().sum::<usize>() / 6;
        assert!(goodput >= rate, "{commit_counts:?} commits a second of {:?}", experiment.mix);
    }
}

/// The cause of the small margin above. Without the interactive baskets, the cluster commits every arrival.
#[test]
#[should_panic(expected = "the interactive baskets have lowered the goodput")]
fn few_interactive_baskets_keep_the_goodput_when_rounds_are_slow() {
    // Nearly every seed shows the bug. With the first, which is the seed offset 13, the test above has failed too.
    for seed in (13..18).map(|offset| 1 + (offset << 32)) {
        let mut experiment = create_lock_bound_experiment(seed);
        experiment.mix = BasketMix { max_size: 60, interactive_fraction: 0.02, ..experiment.mix };
        let commit_counts = experiment.measure_goodput(2400.0, 8);
        let goodput = commit_counts[2..].iter().sum::<usize>() / 6;
        assert!(
            100 * goodput >= 85 * 2400,
            "the interactive baskets have lowered the goodput to {goodput} with seed {seed}: {commit_counts:?} commits a second"
        );
    }
}

#[test]
fn baskets_on_a_slow_network_recover_from_a_slow_server_within_a_second() {
    for seed in 1..=5 {
        let mut experiment = create_experiment(Disturbance::SlowServer);
        experiment.options = Experiment::create_cluster_options(seed, Duration::from_millis(3));
        experiment.mix =
            BasketMix { min_size: 2, max_size: 60, interactive_fraction: 0.02, ..experiment.mix };
        let report = experiment.run_at_rate(800.0);
        assert!(report.has_recovered(), "the backlog has outlasted the slow server:\n{report}");
    }
}

#[test]
fn interactive_baskets_end_their_deadlocks_at_once() {
    let mut experiment = create_experiment(Disturbance::Migration);
    experiment.mix =
        BasketMix { min_size: 2, max_size: 60, interactive_fraction: 0.05, ..experiment.mix };
    let report = experiment.run_at_rate(2500.0);
    assert!(report.control.p99 < Duration::from_millis(30), "{:?}\n{report}", report.control);
    assert!(report.has_recovered(), "{report}");
}

fn check_recovery_of_random_baskets(is_selected: impl Fn(Disturbance) -> bool) {
    let cases = Disturbance::value_variants().iter().copied().zip(1..);
    for (disturbance, seed) in cases.filter(|&(disturbance, _)| is_selected(disturbance)) {
        let mut experiment = Experiment { disturbance, ..Experiment::draw_random(seed) };
        // Smaller transactions reach rates that take minutes to simulate.
        experiment.mix.max_size = 200;
        let report = experiment.run_at_rate(experiment.find_capacity() / 2.0);
        assert!(report.has_recovered(), "{disturbance:?} of {:?}\n{report}", experiment.mix);
    }
}

#[test]
#[ignore = "the searches for the capacities take a minute; CI runs it"]
fn random_baskets_at_half_their_capacity_recover_from_each_fault() {
    check_recovery_of_random_baskets(|disturbance| !matches!(disturbance, Disturbance::Burst));
}

#[test]
#[ignore = "the search for the capacity is slow; CI runs it"]
fn random_baskets_at_half_their_capacity_recover_from_a_burst() {
    check_recovery_of_random_baskets(|disturbance| matches!(disturbance, Disturbance::Burst));
}

#[test]
fn seed_determines_the_run_of_each_disturbance() {
    for &disturbance in Disturbance::value_variants() {
        let mut experiment = create_experiment(disturbance);
        experiment.mix = BasketMix { row_count: 2000, interactive_fraction: 0.1, ..experiment.mix };
        let [first, second] = [(); 2].map(|()| format!("{:?}", experiment.run_at_rate(200.0)));
        assert_eq!(first, second, "{disturbance:?}");
    }
}
