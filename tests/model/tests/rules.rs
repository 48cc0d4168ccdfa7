//! The rules keep their promises, and need their clauses.

use std::collections::BTreeMap;

use clap::ValueEnum;
use stampede_model::{Clause, FIRST_ORDERED_SEED, Path, run_schedule};

const SEED_COUNT: u64 = 50_000;

/// Returns a seed that breaks a promise without `clause`. After a change of the model, find a new one with
/// `stampede-model 0 --count 30000000 --without CLAUSE`.
fn get_counterexample_seed(clause: Clause) -> Option<u64> {
    Some(match clause {
        Clause::TimestampExceedsVotes => 48,
        Clause::ExpiryTakesTick => 120,
        Clause::CommitRaisesClock => 65,
        Clause::ReleaseRaisesClock => 153,
        Clause::InquiryRaisesClock => 1_441,
        Clause::PastRowFailsValidation => 4_564,
        Clause::FeedSortsChanges => 87,
        Clause::FeedAwaitsIntents => 2_857,
        Clause::TrimRaisesFloor => 1_003,
        Clause::AttachRaisesFloor => 1_526,
        Clause::RangeListsDeletedRows => 151,
        Clause::RangeAwaitsInserts => 4_296,
        Clause::ReadClosesTimestamp => 41,
        Clause::ReadAwaitsIntents => 9,
        Clause::ReadAwaitsRound => 666,
        Clause::OverdueRowIsNotHidden => 8,
        Clause::OverdueRowIsNotReturned => 624,
        Clause::BatchCarriesClock => 1_271,
        Clause::VoteCarriesClock => 1_271,
        Clause::RestartUsesCeiling => 1_672,
        Clause::LogRaisesClock => 110,
        Clause::MoveCarriesClock => 53_337,
        Clause::ProbeAwaitsIntents => 972,
        Clause::SnapshotUsesMaximum => 1_861,
        Clause::SnapshotKeepsEpoch => 45_373,
        Clause::RequestCarriesTimestamp => 18,
        Clause::CloseRaisesClocks => 15_347,
        Clause::OutputIsExposure => 202,
        Clause::ReleaseIsExposure => 2_171,
        Clause::AttachmentIsExposure => 224,
        Clause::EpochCrossingIsExposure => 22_079_777,
        Clause::AppendCarriesLatest => 3_243_532,
        Clause::AllMembersSeal => 14_516,
        Clause::MembersAgree => 663,
        Clause::CutFollowsArrival => 100,
        Clause::ParticipantIsMember => 4_238,
        Clause::MemberIsProcess => 9_369_088,
        Clause::ForeignCommitFailsRead => 22_050,
        Clause::EarlyForeignCommitFailsRead => 913_674,
        Clause::RecoveredDecisionIsForeign => 13_617_074,
        Clause::QuietProbeFindsNoIntent => 190_774,
        Clause::QuietProbeIsExposure => 766,
        Clause::QuietReadFindsNoIntent => 29_368,
        Clause::QuietReadFindsNoChange => 1_630,
        Clause::QuietReadKeepsEpoch => 150_560,
        Clause::ReportAwaitsClocks => FIRST_ORDERED_SEED + 2_297,
        Clause::RecoveredAdditionIsExclusive => FIRST_ORDERED_SEED + 83_895,
        Clause::CopyHoldsIndex => 424,
        Clause::CutUsesMinimum => 615,
        // See `journal/decisions/timestamp-model.md`.
        Clause::ElectionIsExposure
        | Clause::ResignationIsExposure
        | Clause::SealPrecedesNextClose
        | Clause::MembersHoldQuorum => return None,
    })
}

#[test]
fn rules_keep_their_promises_on_every_path() {
    let mut path_counts = BTreeMap::<Path, u64>::new();
    for seed in (0..SEED_COUNT).chain(FIRST_ORDERED_SEED..FIRST_ORDERED_SEED + SEED_COUNT / 2) {
        let report = run_schedule(seed, None);
        assert!(report.violations.is_empty(), "seed {seed}: {report}");
        report.iterate_paths().for_each(|path| *path_counts.entry(path).or_default() += 1);
    }
    assert_eq!(path_counts.len(), Path::StaleRead as usize + 1, "{path_counts:?}");
    assert!(path_counts.values().all(|&count| count > SEED_COUNT / 100), "{path_counts:?}");
}

#[test]
fn removed_clause_breaks_a_promise() {
    for &clause in Clause::value_variants() {
        let Some(seed) = get_counterexample_seed(clause) else { continue };
        let [intact, weakened] = [None, Some(clause)].map(|removed| run_schedule(seed, removed));
        assert!(intact.violations.is_empty(), "seed {seed}: {intact}");
        assert!(!weakened.violations.is_empty(), "seed {seed} does not need {clause:?}");
    }
}
