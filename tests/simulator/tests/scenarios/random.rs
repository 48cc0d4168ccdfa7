//! A fixed range of random seeds. The `stampede-sim` program runs or replays any other.

use stampede_sim::{run_seed, run_seeds};

const SEED_COUNT: u64 = 2000;

/// The rare branches that the seeds must reach, so that a weaker simulator cannot pass unnoticed.
const REQUIRED_MARKS: [&str; 27] = [
    "abandoned image superseded",
    "attempt wounded",
    "closed attempts forgotten",
    "copies compared",
    "decision recovered",
    "direct prepare relayed",
    "duplicate commit ignored",
    "execute timed out",
    "forced election won",
    "handover abandoned",
    "image installed",
    "image stream broke",
    "intent recovered",
    "intent stalled",
    "joint configuration rolled back",
    "message preceded its execute",
    "partition moved between workers",
    "receipt overdue",
    "recoveries conflicted",
    "replica of a lower lineage fenced",
    "replica removed",
    "resend joined an attempt",
    "reservation expired",
    "restart election won",
    "server replaced",
    "status query aborted an attempt",
    "uncommitted write undone",
];

#[test]
fn fixed_seeds_pass_and_reach_the_rare_branches() {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let report = run_seeds(0..SEED_COUNT, thread_count, 1);
    assert_eq!(report.passed_count, SEED_COUNT, "{report}");
    for mark in REQUIRED_MARKS {
        assert!(report.seed_counts.contains_key(mark), "no seed reached {mark:?}\n{report}");
    }
}

#[test]
fn seed_determines_the_run() {
    assert_eq!(run_seed(1), run_seed(1));
    assert_ne!(run_seed(1).digest, run_seed(2).digest);
}

#[test]
fn tracing_does_not_change_the_run() {
    let subscriber = tracing_subscriber::fmt()
        .with_max_level(tracing::Level::TRACE)
        .with_writer(std::io::sink)
        .finish();
    assert_eq!(tracing::subscriber::with_default(subscriber, || run_seed(1)), run_seed(1));
}
