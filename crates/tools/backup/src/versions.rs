//! Chooses the log index at which a partition continues after it may have lost commits.
//!
//! A client may still hold a version that a lost commit wrote, so no later write may get it. No
//! surviving copy knows how far the lost log went, nor how often a backup was restored elsewhere.
//! So each command skips more indexes than the lost log can have used, including the skips of the
//! lesser commands in it.
//!
//! A later restore of the same backup cannot know of those skips. So a restore starts a *version clock*,
//! which gains one index per microsecond, and a recovery of a restored partition skips only up to it. The
//! log stays below that clock, and every later restore starts above it (R38).
//!
//! An old backup cannot know the number of forced unfences either. So only the first one skips, and every
//! continuation of the log that it has opened keeps its version clock.
//! See `journal/bugs/elections/versions-from-the-wall-clock.md`.

mod clock;
#[cfg(test)]
mod unfence_tests;

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use stampede_mutation::is_mutated;
use stampede_protocol::feed::MIN_DATA_LOSS_INDEX_GAP;
use stampede_protocol::id::{ClusterId, LogIndex};
use stampede_protocol::recovery::{ForcedQuorum, RestoreMetadata};

pub(crate) use self::clock::{fetch_median_time, is_plausible_time};

/// Trusted disks lose entries only if one was rolled back. At 100,000 a second, this is 12 hours.
const TRUSTED_SKIPPED_COUNT: Range<u64> = 1 << 32..1 << 33;
/// The entries of 63 days, or 64 recoveries from trusted disks.
const LOSSY_SKIPPED_COUNT: u64 = 1 << 39;
/// The entries of 2.8 years, or seven lossy recoveries. Through a chain of 400 restores, versions stay
/// below 2^53, so that every JSON parser reads them exactly.
const RESTORE_SKIPPED_COUNT: u64 = 1 << 43;
/// Exceeds the lead of a log over the wall clock after twelve lossy recoveries.
const RECOVERED_CLOCK_OFFSET: u64 = 1 << 44;
/// Separates commands whose clocks show the same time.
const MAX_CLOCK_JITTER_US: u64 = 1 << 18;
/// The year 2112. A later clock is wrong, and would use up the versions.
const MAX_CLOCK_US: u64 = 1 << 52;
/// The age of a backup wraps after 8.9 years. That limits the indexes that a wrong time in a backup can use up.
const MAX_BACKUP_AGE_US: u64 = 1 << 48;
/// The age does not wrap at 0 if the clock of the backup was ahead by at most this.
const MAX_BACKUP_CLOCK_SKEW: Duration = Duration::from_secs(30 * 86_400);
/// Bounds how far a standby's last cut of a fenced source follows the time that the forced unfence has chosen. The
/// cut advances until a partition opens, and commit times can be ahead.
const MAX_UNFENCE_CUT_LEAD: Duration = Duration::from_hours(24);
/// Commands whose times differ by this choose indexes at least `MIN_DATA_LOSS_INDEX_GAP` apart. The earlier
/// index can include the jitter of both a restore and a recovery.
pub(crate) const DATA_LOSS_INTERVAL: Duration =
    Duration::from_micros(MIN_DATA_LOSS_INDEX_GAP + 2 * MAX_CLOCK_JITTER_US);

/// A restore or a lossy recovery calls this after it has chosen its Unix time, and before any partition
/// continues. So once a consumer can see one of its feed positions, every new command gets a higher era.
pub(crate) async fn wait_for_next_era() {
    tokio::time::sleep(DATA_LOSS_INTERVAL).await;
}

/// Returns the first index after a recovery by `quorum`, whose highest known index is `known_index`.
pub(crate) fn choose_recovery_index(
    known_index: LogIndex,
    version_clock_offset: Option<u64>,
    quorum: &ForcedQuorum,
    unix_time: Duration,
    rng: &mut impl Rng,
) -> LogIndex {
    let clock_index = version_clock_offset.map(|offset| read_version_clock(offset, unix_time));
    let is_lossy = matches!(quorum, ForcedQuorum::NewLineage { .. });
    let min_index = known_index.saturating_add(if is_lossy { MIN_DATA_LOSS_INDEX_GAP } else { 1 });
    // A log that is ahead of its version clock shows that `unix_time` or an earlier time is wrong.
    if let Some(index) = clock_index.filter(|&index| index >= min_index) {
        return index.saturating_add(rng.random_range(0..MAX_CLOCK_JITTER_US));
    }
    if is_lossy {
        return skip_indexes(known_index, LOSSY_SKIPPED_COUNT, unix_time, rng);
    }
    known_index.saturating_add(rng.random_range(TRUSTED_SKIPPED_COUNT))
}

/// Returns the version clock offset for a lossy recovery from a copy with `own_offset`. If `max_offset`, the highest
/// of all partitions, includes a further skip, the copy precedes a restore or a forced unfence of the cluster.
pub(crate) fn choose_clock_offset(own_offset: Option<u64>, max_offset: Option<u64>) -> Option<u64> {
    let min_offset = own_offset.unwrap_or_default().saturating_add(RESTORE_SKIPPED_COUNT / 2);
    max_offset.filter(|&offset| offset >= min_offset).or(own_offset)
}

/// Returns the time from `unix_time` until the version clock allows a lossy recovery. It is at most a few
/// seconds, and zero unless a restore or a recovery was that recent.
pub(crate) fn compute_lossy_recovery_delay(
    known_index: LogIndex,
    version_clock_offset: u64,
    unix_time: Duration,
) -> Duration {
    let gap = read_version_clock(version_clock_offset, unix_time).saturating_sub(known_index);
    Duration::from_micros((MIN_DATA_LOSS_INDEX_GAP + MAX_CLOCK_JITTER_US).saturating_sub(gap))
}

/// The partition that a restore, a promotion or a forced unfence continues.
pub(crate) struct RestoreSource {
    pub cluster: ClusterId,
    pub last_index: LogIndex,
    /// When its log ended at `last_index`.
    pub unix_time: Duration,
    pub metadata: RestoreMetadata,
}

impl RestoreSource {
    /// Like [`Self::plan_continuation`], for a standby. Its `metadata` and its time are those of its cut, but its
    /// `last_index` can stem from a new image, and so from after a forced recovery or a first forced unfence.
    pub fn plan_promotion(
        mut self,
        unix_time: Duration,
        rng: &mut impl Rng,
    ) -> (LogIndex, RestoreMetadata) {
        // A promotion dates itself one interval back.
        let (offset, now) = (self.metadata.version_clock_offset, unix_time + DATA_LOSS_INTERVAL);
        let unfence_offset = get_min_clock_offset(offset).saturating_add(RESTORE_SKIPPED_COUNT);
        let [min_index, max_index] = [self.unix_time.saturating_sub(MAX_UNFENCE_CUT_LEAD), now]
            .map(|time| read_version_clock(unfence_offset, time));
        if offset != 0 && self.last_index <= read_version_clock(offset, now) {
            // A recovery after the cut has skipped up to the version clock, and not ahead of it.
            self.unix_time = self.unix_time.max(now);
        } else if !self.is_reopened() && (min_index..=max_index).contains(&self.last_index) {
            self.metadata.source_clusters.push(self.cluster);
            self.metadata.version_clock_offset = unfence_offset;
        }
        self.plan_continuation(unix_time, rng)
    }

    /// Only a forced unfence makes a cluster its own source.
    fn is_reopened(&self) -> bool {
        self.metadata.source_clusters.last() == Some(&self.cluster)
    }

    /// Returns the first index and the metadata of a partition that continues this one at `unix_time`.
    pub fn plan_continuation(
        self,
        unix_time: Duration,
        rng: &mut impl Rng,
    ) -> (LogIndex, RestoreMetadata) {
        let is_reopened = self.is_reopened();
        let RestoreMetadata { mut source_clusters, version_clock_offset, .. } = self.metadata;
        // A promotion dates itself one interval back. A log beyond that shows a wrong clock.
        let max_index = read_version_clock(version_clock_offset, unix_time + DATA_LOSS_INTERVAL);
        let (index, version_clock_offset) = if is_reopened && self.last_index <= max_index {
            let index = read_version_clock(version_clock_offset, unix_time)
                .max(self.last_index.saturating_add(MIN_DATA_LOSS_INDEX_GAP));
            (index.saturating_add(rng.random_range(0..MAX_CLOCK_JITTER_US)), version_clock_offset)
        } else {
            let index = choose_first_index(
                self.last_index,
                version_clock_offset,
                self.unix_time,
                unix_time,
                rng,
            );
            (index, compute_version_clock_offset(index, unix_time))
        };
        if !is_reopened {
            source_clusters.push(self.cluster);
        }
        let unix_ms = unix_time.as_millis() as u64;
        let metadata = RestoreMetadata { source_clusters, version_clock_offset, unix_ms };
        (index, metadata)
    }
}

/// Returns the first index after the restore of a log that ended at `known_index` at `backup_time`.
/// `version_clock_offset` is that of the source, or 0 if it was never restored.
pub fn choose_first_index(
    known_index: LogIndex,
    version_clock_offset: u64,
    backup_time: Duration,
    unix_time: Duration,
    rng: &mut impl Rng,
) -> LogIndex {
    let min_offset = get_min_clock_offset(version_clock_offset);
    // A version clock orders the restores of all backups of its cluster. If the log has none, or is ahead of it,
    // the age of the backup orders the restores of this one.
    let is_below_clock = version_clock_offset != 0
        && known_index <= read_version_clock(version_clock_offset, backup_time);
    let age_us =
        to_clock_us(unix_time + MAX_BACKUP_CLOCK_SKEW).wrapping_sub(to_clock_us(backup_time));
    let base_index = known_index.saturating_add(
        if is_below_clock && !is_mutated("older-backup-continues-higher") {
            0
        } else {
            age_us % MAX_BACKUP_AGE_US
        },
    );
    let skipped_count = RESTORE_SKIPPED_COUNT + rng.random_range(0..MAX_CLOCK_JITTER_US);
    base_index.max(read_version_clock(min_offset, unix_time)).saturating_add(skipped_count)
}

/// A lossy recovery, before or after a backup, puts a log that was never restored ahead of the wall clock.
fn get_min_clock_offset(version_clock_offset: u64) -> u64 {
    if version_clock_offset == 0 { RECOVERED_CLOCK_OFFSET } else { version_clock_offset }
}

/// Returns the offset of the version clock that shows `first_index` at `unix_time`.
fn compute_version_clock_offset(first_index: LogIndex, unix_time: Duration) -> u64 {
    first_index.saturating_sub(to_clock_us(unix_time))
}

fn read_version_clock(offset: u64, unix_time: Duration) -> LogIndex {
    offset.saturating_add(to_clock_us(unix_time))
}

fn to_clock_us(unix_time: Duration) -> u64 {
    (unix_time.as_micros() % u128::from(MAX_CLOCK_US)) as u64
}

/// Returns an index at least `min_count` above `known_index`, for every `unix_time`. The time only
/// orders two commands that continue the same log, and so know nothing of each other.
fn skip_indexes(
    known_index: LogIndex,
    min_count: u64,
    unix_time: Duration,
    rng: &mut impl Rng,
) -> LogIndex {
    let clock_us = to_clock_us(unix_time);
    // After a recent skip the log is ahead of the clock, whose low bits then give the order.
    let base_index = known_index.saturating_add(clock_us % min_count).max(clock_us);
    base_index.saturating_add(min_count + rng.random_range(0..MAX_CLOCK_JITTER_US))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;

    use super::*;

    const NOW_US: u64 = 1_800_000_000_000_000;
    const BACKUP_TIME: Duration = Duration::from_micros(NOW_US);

    fn choose_at(known_index: LogIndex, clock_us: u64) -> LogIndex {
        let rng = &mut SmallRng::seed_from_u64(clock_us);
        choose_first_index(known_index, 0, BACKUP_TIME, Duration::from_micros(clock_us), rng)
    }

    fn list_quorums() -> [ForcedQuorum; 2] {
        let (lineage, voters, superseded_recoveries) = Default::default();
        [
            ForcedQuorum::TrustedDisks(Default::default()),
            ForcedQuorum::NewLineage { lineage, voters, superseded_recoveries },
        ]
    }

    /// Each step restores any earlier backup, or recovers the last cluster from any of its earlier states.
    #[test]
    fn versions_rise_through_any_sequence_of_restores_and_recoveries() {
        for seed in 0..200 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let (mut now, mut last_index, mut offset) = (BACKUP_TIME, 50, 0);
            let (mut backups, mut known_indexes) = (vec![(last_index, offset, now)], Vec::new());
            for step in 0..20 {
                let first_index = if step == 0 || rng.random() {
                    let &(index, source_offset, backup_time) = backups.choose(rng).unwrap();
                    let first_index =
                        choose_first_index(index, source_offset, backup_time, now, rng);
                    offset = compute_version_clock_offset(first_index, now);
                    // A restore knows nothing of the descendants of a later backup.
                    backups.retain(|backup| backup.2 == backup_time);
                    known_indexes.clear();
                    first_index
                } else {
                    let known_index = *known_indexes.choose(rng).unwrap();
                    let quorum = &list_quorums()[rng.random_range(0..2)];
                    if matches!(quorum, ForcedQuorum::NewLineage { .. }) {
                        now += compute_lossy_recovery_delay(known_index, offset, now);
                    }
                    choose_recovery_index(known_index, Some(offset), quorum, now, rng)
                };
                assert!(first_index > last_index, "seed {seed}, step {step}");
                let uptime_s = 1 << rng.random_range(0..24);
                last_index = first_index + rng.random_range(0..uptime_s * 1_000_000);
                now += Duration::from_secs(uptime_s + 1);
                known_indexes.extend([first_index, last_index]);
                backups.push((last_index, offset, now));
            }
        }
    }

    #[test]
    fn data_loss_interval_separates_the_indexes_of_consecutive_commands() {
        let [_, quorum] = &list_quorums();
        let times = [1, 2, 3, 4].map(|count| BACKUP_TIME + count * DATA_LOSS_INTERVAL);
        for seed in 0..200 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let first_index = choose_first_index(50, 0, BACKUP_TIME, times[0], rng);
            let offset = Some(compute_version_clock_offset(first_index, times[0]));
            let indexes = [
                choose_recovery_index(50, None, quorum, times[0], rng),
                choose_recovery_index(50, None, quorum, times[1], rng),
                first_index,
                choose_recovery_index(first_index, offset, quorum, times[1], rng),
                choose_recovery_index(first_index, offset, quorum, times[2], rng),
                choose_first_index(50, 0, BACKUP_TIME, times[3], rng),
            ];
            assert!(
                indexes.is_sorted_by(|earlier, later| earlier + MIN_DATA_LOSS_INDEX_GAP <= *later),
                "seed {seed}, indexes {indexes:?}"
            );
        }
    }

    #[test]
    fn recovery_skips_a_fixed_count_if_the_log_is_ahead_of_its_version_clock() {
        let (known_index, rng) = (choose_at(50, NOW_US), &mut SmallRng::seed_from_u64(1));
        let offset = Some(compute_version_clock_offset(known_index, BACKUP_TIME));
        for quorum in list_quorums() {
            let unix_time = BACKUP_TIME - Duration::from_secs(3600);
            let index = choose_recovery_index(known_index, offset, &quorum, unix_time, rng);
            assert!(index >= known_index + TRUSTED_SKIPPED_COUNT.start);
        }
    }

    #[test]
    fn later_restore_of_one_backup_continues_above_the_earlier_restore() {
        for known_index in [50, choose_at(50, NOW_US)] {
            assert!(
                choose_at(known_index, NOW_US + 1_000_000)
                    > choose_at(known_index, NOW_US) + 700_000
            );
        }
    }

    #[test]
    fn restore_of_a_newer_backup_continues_above_an_earlier_restore_of_an_older_one() {
        let (first_index, rng) = (choose_at(50, NOW_US), &mut SmallRng::seed_from_u64(1));
        let offset = compute_version_clock_offset(first_index, BACKUP_TIME);
        let [old_time, new_time] = [1, 2].map(|hours| BACKUP_TIME + Duration::from_hours(hours));
        let earlier_index = choose_first_index(first_index + 1000, offset, old_time, new_time, rng);
        let unix_time = new_time + DATA_LOSS_INTERVAL;
        let index = choose_first_index(first_index + 2000, offset, new_time, unix_time, rng);
        assert!(index >= earlier_index + MIN_DATA_LOSS_INDEX_GAP, "{earlier_index}, {index}");
    }

    /// A late fence, or a newer backup, dates the same log later than the earlier command did.
    #[test]
    fn later_continuation_of_a_recovered_log_is_higher_whatever_dates_its_end() {
        let (mut known_index, rng) = (50, &mut SmallRng::seed_from_u64(1));
        for recovery_count in 1..=12 {
            known_index = skip_indexes(known_index, LOSSY_SKIPPED_COUNT, BACKUP_TIME, rng);
            for days in [0, 10, 100, 1000] {
                let cut_time = BACKUP_TIME + Duration::from_hours(24 * days);
                let promotion_time = cut_time + Duration::from_hours(1);
                let earlier_index =
                    choose_first_index(known_index, 0, cut_time, promotion_time, rng);
                let fence_time = promotion_time + DATA_LOSS_INTERVAL;
                let index = choose_first_index(known_index, 0, fence_time, fence_time, rng);
                assert!(
                    index >= earlier_index + MIN_DATA_LOSS_INDEX_GAP,
                    "recovery_count {recovery_count}, days {days}"
                );
            }
        }
    }

    #[test]
    fn restores_of_a_restored_cluster_are_ordered_for_eight_years() {
        let known_index = choose_at(50, NOW_US);
        let choose_on_day = |day: u64| choose_at(known_index, NOW_US + day * 86_400_000_000);
        for day in 0..8 * 366 {
            assert!(choose_on_day(day + 1) > choose_on_day(day) + 86_000_000_000, "day {day}");
        }
    }

    #[test]
    fn restores_are_ordered_although_the_clock_of_the_backup_was_wrong() {
        let (known_index, rng) = (choose_at(50, NOW_US), &mut SmallRng::seed_from_u64(1));
        for backup_time in [Duration::ZERO, BACKUP_TIME + 2 * MAX_BACKUP_CLOCK_SKEW] {
            let [first_index, second_index] = [0, 1].map(|seconds| {
                let unix_time = BACKUP_TIME + Duration::from_secs(seconds);
                choose_first_index(known_index, 0, backup_time, unix_time, rng)
            });
            assert!(second_index > first_index + 700_000, "backup_time {backup_time:?}");
        }
    }

    #[test]
    fn versions_stay_exact_in_json_through_a_chain_of_400_restores() {
        // A log that is ahead of its version clock skips the most.
        for clock_lead in [0, 1] {
            let (mut index, mut offset, mut now) = (50, 0, BACKUP_TIME);
            let rng = &mut SmallRng::seed_from_u64(1);
            for _ in 0..400 {
                let backup_time = now;
                now += Duration::from_hours(7 * 24);
                index = choose_first_index(index + clock_lead, offset, backup_time, now, rng);
                offset = compute_version_clock_offset(index, now);
            }
            assert!(index < 1 << 53, "clock_lead {clock_lead}, index {index}");
        }
    }

    #[test]
    fn every_clock_skips_the_lost_indexes() {
        for known_index in [50, NOW_US] {
            for clock_us in [1000, NOW_US - 1, NOW_US + 1, u64::MAX] {
                let index = choose_at(known_index, clock_us);
                assert!((known_index + (1 << 43)..1 << 53).contains(&index), "clock_us {clock_us}");
            }
        }
    }

    #[test]
    fn restore_with_a_late_clock_continues_above_a_lossy_recovery_of_its_source() {
        let (now, rng) = (Duration::from_micros(NOW_US), &mut SmallRng::seed_from_u64(1));
        let source_index = skip_indexes(50, LOSSY_SKIPPED_COUNT, now, rng);
        assert!(
            choose_first_index(50, 0, now, now - Duration::from_secs(80 * 86_400), rng)
                > source_index
        );
    }
}
