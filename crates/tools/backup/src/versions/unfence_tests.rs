//! The order of versions through forced unfences.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::*;

const CLUSTER: ClusterId = ClusterId(1);
const START_TIME: Duration = Duration::from_secs(1_800_000_000);

/// The state of a partition of [`CLUSTER`], as a backup or a standby holds it.
#[derive(Clone)]
struct State {
    last_index: LogIndex,
    unix_time: Duration,
    metadata: RestoreMetadata,
}

impl State {
    fn new() -> Self {
        Self { last_index: 50, unix_time: START_TIME, metadata: RestoreMetadata::default() }
    }

    fn to_source(&self) -> RestoreSource {
        RestoreSource {
            cluster: CLUSTER,
            last_index: self.last_index,
            unix_time: self.unix_time,
            metadata: self.metadata.clone(),
        }
    }

    fn continue_at(&self, unix_time: Duration, rng: &mut SmallRng) -> Self {
        let (last_index, metadata) = self.to_source().plan_continuation(unix_time, rng);
        Self { last_index, unix_time, metadata }
    }

    fn recover_at(&mut self, unix_time: Duration, rng: &mut SmallRng) {
        let (lineage, voters, superseded_recoveries) = Default::default();
        let quorum = ForcedQuorum::NewLineage { lineage, voters, superseded_recoveries };
        let offset = Some(self.metadata.version_clock_offset).filter(|&offset| offset != 0);
        self.last_index = choose_recovery_index(self.last_index, offset, &quorum, unix_time, rng);
        self.unix_time = unix_time;
    }
}

/// Each step continues the cluster, or starts a successor from any of its earlier states. A cluster that was never
/// restored first has up to twelve lossy recoveries.
#[test]
fn versions_rise_through_any_sequence_of_forced_unfences_and_successors() {
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut source = State::new();
        if rng.random() {
            source = source.continue_at(START_TIME - DATA_LOSS_INTERVAL, rng);
            source.metadata.source_clusters = vec![ClusterId(2)];
        }
        let (mut now, mut copies, mut has_successor) = (START_TIME, vec![source.clone()], false);
        if source.metadata.version_clock_offset == 0 {
            for _ in 0..rng.random_range(0..=12) {
                source.recover_at(now, rng);
                now += DATA_LOSS_INTERVAL + Duration::from_secs((1 << rng.random_range(0..20)) - 1);
                copies.push(source.clone());
            }
        }
        let mut max_index = source.last_index;
        for step in 0..100 {
            let action = rng.random_range(0..4);
            let is_promotion = action == 0;
            let can_recover = !has_successor && source.metadata.version_clock_offset != 0;
            has_successor = action < 2;
            let first_index = if has_successor {
                let delay = if is_promotion { DATA_LOSS_INTERVAL } else { Duration::ZERO };
                // A promotion can share the era of a command that has just ended.
                now += delay;
                let copy_index = rng.random_range(0..copies.len());
                let mut copy = copies[copy_index].to_source();
                if is_promotion {
                    // The standby may have staged the image of a later state.
                    copy.last_index = copies[copy_index..].choose(rng).unwrap().last_index;
                    copy.plan_promotion(now - delay, rng).0
                } else {
                    copy.plan_continuation(now, rng).0
                }
            } else {
                match action == 2 && can_recover {
                    true => source.recover_at(now, rng),
                    false => source = source.continue_at(now, rng),
                }
                source.last_index
            };
            assert!(first_index > max_index, "seed {seed}, step {step}");
            let uptime_s = (1 << rng.random_range(0..20)) - 1;
            max_index = first_index + rng.random_range(0..=uptime_s * 1_000_000);
            now += DATA_LOSS_INTERVAL + Duration::from_secs(uptime_s);
            if !has_successor {
                (source.last_index, source.unix_time) = (max_index, now);
                copies.push(source.clone());
            }
        }
    }
}

#[test]
fn continuation_of_a_reopened_log_skips_an_era_with_every_clock() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let source = State::new().continue_at(START_TIME, rng);
    for offset_s in [-86_400_i64, -6, -4, 0, 4, 6, 86_400] {
        let unix_time = Duration::from_secs(START_TIME.as_secs().wrapping_add_signed(offset_s));
        let gap = source.continue_at(unix_time, rng).last_index - source.last_index;
        let min_gap = if offset_s < -4 { RESTORE_SKIPPED_COUNT } else { MIN_DATA_LOSS_INDEX_GAP };
        assert!(gap >= min_gap, "offset_s {offset_s}, gap {gap}");
    }
}

/// See `journal/bugs/release-0.3.0/forced-unfence-hid-lost-commits.md`.
#[test]
fn restore_continues_above_a_later_lossy_recovery_and_forced_unfence() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let (backup, mut source) = (State::new(), State::new());
    source.recover_at(START_TIME, rng);
    source = source.continue_at(START_TIME + DATA_LOSS_INTERVAL, rng);
    let successor = backup.continue_at(START_TIME + 2 * DATA_LOSS_INTERVAL, rng);
    assert!(successor.last_index > source.last_index, "the restore is below the source");
}

/// No fix is possible. See `journal/bugs/release-0.3.0/forced-unfence-hid-lost-commits.md`.
#[test]
#[should_panic(expected = "reuses a version")]
fn successor_of_a_reopened_source_reuses_no_version_although_the_clocks_are_behind() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let copy = State::new().continue_at(START_TIME, rng);
    // After the copy, the source logs 100,000 entries a second for an hour.
    let last_lost_index = copy.last_index + 360_000_000;
    // The clocks are then 59 minutes behind.
    let successor = copy.continue_at(START_TIME + Duration::from_secs(60), rng);
    assert!(successor.last_index > last_lost_index, "the successor reuses a version");
}

/// One partition is recovered from any of its earlier states, while another one has the present version clock.
#[test]
fn recovery_from_before_forced_unfences_continues_at_the_clock_of_another_partition() {
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut source = State::new();
        if rng.random() {
            source = source.continue_at(START_TIME - DATA_LOSS_INTERVAL, rng);
            source.metadata.source_clusters = vec![ClusterId(2)];
        }
        let (mut now, mut other, mut copies) = (START_TIME, source.clone(), vec![source.clone()]);
        for _ in 0..rng.random_range(1..4) {
            (source, other) = (source.continue_at(now, rng), other.continue_at(now, rng));
            let uptime_s = (1 << rng.random_range(0..20)) - 1;
            source.last_index += rng.random_range(0..=uptime_s * 1_000_000);
            now += DATA_LOSS_INTERVAL + Duration::from_secs(uptime_s);
            copies.push(source.clone());
        }
        let mut recovered = copies.choose(rng).unwrap().clone();
        let offset = &mut recovered.metadata.version_clock_offset;
        let own_offset = Some(*offset).filter(|&offset| offset != 0);
        *offset =
            choose_clock_offset(own_offset, Some(other.metadata.version_clock_offset)).unwrap();
        recovered.recover_at(now, rng);
        assert!(recovered.last_index >= source.last_index + MIN_DATA_LOSS_INDEX_GAP, "seed {seed}");
        let successor = copies[0].continue_at(now + DATA_LOSS_INTERVAL, rng);
        assert!(successor.last_index > recovered.last_index, "seed {seed}");
    }
}

/// No fix is possible. See `journal/bugs/release-0.3.0/recovery-from-before-a-fence.md`.
#[test]
#[should_panic(expected = "below the lost log")]
fn recovery_continues_above_a_forced_unfence_that_no_surviving_copy_has() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut copy = State::new();
    let lost = copy.continue_at(START_TIME, rng);
    copy.recover_at(START_TIME + DATA_LOSS_INTERVAL, rng);
    assert!(copy.last_index > lost.last_index, "the recovery is below the lost log");
}

/// No fix is possible. See `journal/bugs/release-0.3.0/forced-unfence-hid-lost-commits.md`.
#[test]
#[should_panic(expected = "below the reopened successor")]
fn forced_unfence_continues_above_a_reopened_successor() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let source = State::new();
    let mut successor = source.continue_at(START_TIME, rng);
    // The successor has another cluster id than its source.
    successor.metadata.source_clusters = vec![ClusterId(2)];
    let successor = successor.continue_at(START_TIME + DATA_LOSS_INTERVAL, rng);
    let source = source.continue_at(START_TIME + 2 * DATA_LOSS_INTERVAL, rng);
    assert!(source.last_index > successor.last_index, "the source is below the reopened successor");
}
