//! The rules keep their promises, and need their clauses.

use std::collections::BTreeMap;

use clap::ValueEnum;
use stampede_model::{Clause, FIRST_FOCUSED_SEED, FIRST_SEQUENCER_SEED, Violation, run_schedule};

/// The seeds that run from each of 0, [`FIRST_FOCUSED_SEED`] and [`FIRST_SEQUENCER_SEED`].
const SEED_COUNTS: [u64; 3] = [15_000, 2500, 2500];
/// The kinds of transactions, faults and rare steps that the model counts.
const EVENT_KIND_COUNT: usize = 25;

/// Returns a seed that breaks a promise without `clause`, and that promise. After a change of the model, find a new
/// seed with `stampede-model FIRST_SEED --count 2000000 --without CLAUSE`.
fn get_counterexample(clause: Clause) -> (u64, Violation) {
    match clause {
        Clause::R71Increment => (11, Violation::Serializability),
        Clause::R71Ceiling => (153, Violation::Serializability),
        Clause::R71FiveMembers => (11, Violation::Liveness),
        Clause::R72LowerQuorum => (105, Violation::Serializability),
        Clause::R72UpperQuorum => (207, Violation::Serializability),
        Clause::R72LaterFetch => (667, Violation::Serializability),
        Clause::R73SameConfiguration => (FIRST_SEQUENCER_SEED + 6, Violation::FetchOrder),
        Clause::R73JointOldHalf => (FIRST_SEQUENCER_SEED + 1_183, Violation::FetchOrder),
        Clause::R73JointNewHalf => (FIRST_SEQUENCER_SEED + 64, Violation::FetchOrder),
        Clause::R73Transfer => (FIRST_SEQUENCER_SEED + 230, Violation::FetchOrder),
        Clause::R73Saved => (FIRST_SEQUENCER_SEED + 20_179, Violation::FetchOrder),
        Clause::R74Counter => (387_812, Violation::Serializability),
        Clause::R74AboveVotes => (4_973, Violation::Serializability),
        Clause::R74CommitRaises => (79_873, Violation::Serializability),
        Clause::R74ReleaseRaises => (1_847, Violation::Serializability),
        Clause::R74InquiryRaises => (13_747, Violation::Serializability),
        Clause::R75MultiPartition => (24, Violation::Serializability),
        Clause::R75SinglePartition => (206, Violation::Serializability),
        Clause::R75LockedRead => (10_529, Violation::Serializability),
        Clause::R76Participant => (9_022, Violation::Serializability),
        Clause::R76Home => (79_103, Violation::Serializability),
        Clause::R76Guards => (246_156, Violation::Serializability),
        Clause::R77Fetch => (19, Violation::Serializability),
        Clause::R77Raise => (200, Violation::Serializability),
        Clause::R77Wait => (112, Violation::Serializability),
        Clause::R77Round => (75, Violation::Serializability),
        Clause::R77Floor => (1_000, Violation::Serializability),
        Clause::R78Fetch => (FIRST_FOCUSED_SEED + 6_814, Violation::Serializability),
        Clause::R78AfterElection => (FIRST_FOCUSED_SEED + 47_728, Violation::Serializability),
        Clause::R78Handover => (FIRST_FOCUSED_SEED + 70_556, Violation::Serializability),
        Clause::R79LowestVote => (567, Violation::Replay),
        Clause::R79Round => (120, Violation::ResolvedTimestamp),
        Clause::R80TwoClocks => (5, Violation::CommitTime),
        Clause::R80OtherZone => (5, Violation::CommitTime),
        Clause::R81Locks => (84, Violation::Serializability),
        Clause::R81Carry => (48, Violation::Serializability),
        Clause::R81AllServers => (441, Violation::Serializability),
        Clause::R81OldClocks => (234_590, Violation::Replay),
        Clause::R82Raise => (662, Violation::Serializability),
        Clause::R82Undecided => (112, Violation::Serializability),
        Clause::R82Starter => (59_593, Violation::Replay),
        Clause::R83LowestVote => (113, Violation::Replay),
        Clause::R83SameTimestamp => (46, Violation::Replay),
        Clause::R83Floor => (113, Violation::Replay),
        Clause::R84Reports => (FIRST_SEQUENCER_SEED + 82, Violation::FetchOrder),
        Clause::R84ActiveMajority => (FIRST_SEQUENCER_SEED + 441, Violation::FetchOrder),
        Clause::R84ExtraDisk => (FIRST_SEQUENCER_SEED + 409, Violation::FetchOrder),
        Clause::R84Record => (FIRST_SEQUENCER_SEED + 6_352, Violation::FetchOrder),
        Clause::R84Session => (FIRST_SEQUENCER_SEED + 5_343, Violation::FetchOrder),
        Clause::R84NewestConfiguration => (FIRST_SEQUENCER_SEED + 643_294, Violation::FetchOrder),
        Clause::R84Save => (FIRST_SEQUENCER_SEED + 97_673, Violation::FetchOrder),
        Clause::R85Adopt => (FIRST_SEQUENCER_SEED + 88, Violation::FetchOrder),
    }
}

#[test]
fn rules_keep_their_promises_on_every_path() {
    let mut event_counts = BTreeMap::<&str, u64>::new();
    for (first_seed, count) in
        [0, FIRST_FOCUSED_SEED, FIRST_SEQUENCER_SEED].into_iter().zip(SEED_COUNTS)
    {
        for seed in first_seed..first_seed + count {
            let report = run_schedule(seed, None);
            assert!(report.violations.is_empty(), "seed {seed}: {report}");
            report
                .event_counts
                .into_iter()
                .for_each(|(name, count)| *event_counts.entry(name).or_default() += count);
        }
    }
    assert_eq!(event_counts.len(), EVENT_KIND_COUNT, "{event_counts:?}");
    assert!(event_counts.values().all(|&count| count >= 100), "{event_counts:?}");
}

#[test]
fn removed_clause_breaks_a_promise() {
    for &clause in Clause::value_variants() {
        let (seed, expected) = get_counterexample(clause);
        let [intact, weakened] = [None, Some(clause)].map(|removed| run_schedule(seed, removed));
        assert!(intact.violations.is_empty(), "seed {seed}: {intact}");
        assert!(weakened.violations.contains(&expected), "seed {seed} does not need {clause:?}");
    }
}
