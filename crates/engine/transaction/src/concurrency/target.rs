//! What a lock covers.

use stampede_partition::execution::KeyRange;
use stampede_protocol::id::PartitionId;
use stampede_store::GroupHash;

/// Identifies the rows with one table and partition key. Groups with one hash share their locks,
/// which can only make a transaction wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct GroupId {
    pub partition: PartitionId,
    pub hash: GroupHash,
}

/// One row or a range of the rows of a group.
#[derive(Clone, Copy, Debug)]
pub(super) enum Extent<'a> {
    Row(&'a [u8]),
    Range(&'a KeyRange),
}

impl Extent<'_> {
    /// Returns whether some sort key belongs to both extents.
    #[inline]
    pub fn overlaps_extent(self, other: Extent) -> bool {
        match (self, other) {
            // `memcmp` is slow on the dangling address of an empty sort key.
            (Extent::Row(left), Extent::Row(right)) => {
                left.len() == right.len() && (left.is_empty() || left == right)
            }
            (Extent::Row(sort_key), Extent::Range(range)) => range.contains_key(sort_key),
            (Extent::Range(range), Extent::Row(sort_key)) => range.contains_key(sort_key),
            (Extent::Range(left), Extent::Range(right)) => {
                let first_common = (&left.start).max(&right.start);
                left.contains_key(first_common) && right.contains_key(first_common)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_range(start: &str, end: Option<&str>) -> KeyRange {
        KeyRange { start: start.into(), end: end.map(Vec::from) }
    }

    #[test]
    fn range_includes_its_start_and_excludes_its_end() {
        let range = create_range("b", Some("d"));
        let covered = [b"a", b"b", b"c", b"d"].map(|sort_key| range.contains_key(sort_key));
        assert_eq!(covered, [false, true, true, false]);
        for (other, expected) in
            [(("c", None), true), (("d", None), false), (("c", Some("b")), false)]
        {
            let other = create_range(other.0, other.1);
            assert_eq!(Extent::Range(&range).overlaps_extent(Extent::Range(&other)), expected);
        }
    }
}
