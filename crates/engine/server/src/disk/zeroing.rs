//! Decides which blocks to fill with zeros ahead of the log.
//!
//! The first write to a preallocated block also changes the file's extent tree, which its sync must
//! write afterward. One write of zeros pays that for several groups (see
//! `journal/decisions/sustained-sale-latency.md`).

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use stampede_wal::BlockBuffer;

/// One write of zeros has the size of this many groups, up to [`MAX_ZEROED_BYTES`].
const ZEROED_GROUP_COUNT: u64 = 8;
const MAX_ZEROED_BYTES: u64 = 256 << 10;
/// It is due when the zeroed blocks suffice for fewer groups.
const MIN_REMAINING_GROUP_COUNT: u64 = 3;
/// A device whose last sync took longer may lack the bandwidth to write each block twice.
const MAX_SYNC_DURATION: Duration = Duration::from_millis(1);
/// With larger groups, writing each block twice delays the slowest syncs by as much as it saves.
const MAX_MEAN_GROUP_BYTES: u64 = 16 << 10;
/// The number of groups over which their size is averaged.
const SMOOTHING_GROUP_COUNT: u64 = 64;

static ZEROS: LazyLock<BlockBuffer> = LazyLock::new(|| {
    let mut blocks = BlockBuffer::default();
    blocks.set_length(MAX_ZEROED_BYTES as usize);
    blocks.fill(0);
    blocks
});

/// Returns the content for a `range` from [`ZeroingPolicy::select_range`].
pub(super) fn get_zeros(range: &Range<u64>) -> &'static [u8] {
    &ZEROS[..(range.end - range.start) as usize]
}

#[derive(Default)]
pub(super) struct ZeroingPolicy {
    /// The end of the last selected range of the active segment.
    zeroed_end: u64,
    mean_group_bytes: u64,
    pub last_sync_duration: Duration,
}

impl ZeroingPolicy {
    /// Returns the offsets to zero during the write of `group`. They follow it, and are within `unwritten`.
    pub fn select_range(&mut self, group: Range<u64>, unwritten: Range<u64>) -> Option<Range<u64>> {
        if group.start == 0 {
            self.zeroed_end = 0;
        }
        let group_bytes = group.end - group.start;
        self.mean_group_bytes = (self.mean_group_bytes * (SMOOTHING_GROUP_COUNT - 1) + group_bytes)
            / SMOOTHING_GROUP_COUNT;
        let start = self.zeroed_end.max(unwritten.start).max(group.end);
        let end = unwritten.end.min(start + MAX_ZEROED_BYTES.min(ZEROED_GROUP_COUNT * group_bytes));
        let is_due = start < end
            && start - group.end < MIN_REMAINING_GROUP_COUNT * group_bytes
            && self.mean_group_bytes <= MAX_MEAN_GROUP_BYTES
            && self.last_sync_duration <= MAX_SYNC_DURATION;
        is_due.then(|| {
            self.zeroed_end = end;
            start..end
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_BYTES: u64 = 4096;

    #[test]
    fn zeros_precede_each_later_group_and_never_reach_a_written_block() {
        let mut policy = ZeroingPolicy::default();
        for first_hole in [0, 700 * BLOCK_BYTES, 0] {
            let unwritten = first_hole..2000 * BLOCK_BYTES;
            let (mut offset, mut written_end, mut write_count) = (0, first_hole, 0);
            for block_count in [2, 3, 5].into_iter().cycle().take(600) {
                let group = offset..offset + block_count * BLOCK_BYTES;
                assert!(offset == 0 || group.end <= written_end, "{group:?} is unwritten");
                offset = group.end;
                if let Some(range) = policy.select_range(group, unwritten.clone()) {
                    assert_eq!(range.start, written_end.max(offset));
                    (written_end, write_count) = (range.end, write_count + 1);
                }
            }
            assert_eq!(written_end, unwritten.end);
            assert!(write_count <= 100, "write_count is {write_count}");
        }
    }

    #[test]
    fn slow_sync_or_large_group_gets_no_zeros() {
        let select_range = |sync_us, group_bytes| {
            let last_sync_duration = Duration::from_micros(sync_us);
            ZeroingPolicy { last_sync_duration, ..ZeroingPolicy::default() }
                .select_range(0..group_bytes, 0..1 << 25)
        };
        assert!(select_range(500, BLOCK_BYTES).is_some());
        assert_eq!(select_range(3000, BLOCK_BYTES), None);
        assert_eq!(select_range(500, 2 << 20), None);
    }
}
