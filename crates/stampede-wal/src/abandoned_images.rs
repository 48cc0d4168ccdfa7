//! Finds the images that never end, as after a crash. No replay uses them, so a compaction omits their
//! content. Otherwise a series of crashes would fill the file system with the starts of one checkpoint.
//! It also notes the images that do end, which a crash can keep out of the manifest.

use std::collections::BTreeMap;
use std::ops::Range;

use stampede_protocol::id::PartitionId;

use crate::batch::{ImageKind, ImageRecordKind, Record};

/// Returns which part of which kind of image the body of a record is, if any.
pub type ImageRecordDecoder = fn(&[u8]) -> Option<(ImageKind, ImageRecordKind)>;
/// The images of one stream follow each other.
type StreamKey = (PartitionId, ImageKind);

/// The abandoned images of the log that a start has replayed.
pub(crate) struct AbandonedImages {
    decode_record: ImageRecordDecoder,
    /// The groups at whose end such an image is in progress.
    group_ranges: BTreeMap<StreamKey, Vec<Range<u64>>>,
    /// The first group of each image that is in progress at the replayed record.
    first_groups: BTreeMap<StreamKey, u64>,
    /// The first group of the last complete image of each stream.
    complete_groups: BTreeMap<StreamKey, u64>,
}

impl AbandonedImages {
    pub(crate) fn new(decode_record: ImageRecordDecoder) -> Self {
        Self {
            decode_record,
            group_ranges: BTreeMap::new(),
            first_groups: BTreeMap::new(),
            complete_groups: BTreeMap::new(),
        }
    }

    /// Takes the next record of the replay, which is in `group`.
    pub(crate) fn inspect_record(&mut self, record: Record, group: u64) {
        let Some((image_kind, kind)) = (self.decode_record)(record.body) else { return };
        let key = (record.partition, image_kind);
        if kind == ImageRecordKind::End {
            self.complete_groups.extend(self.first_groups.remove_entry(&key));
        } else if kind == ImageRecordKind::Begin
            && let Some(first_group) = self.first_groups.insert(key, group)
        {
            self.group_ranges.entry(key).or_default().push(first_group..group);
        }
    }

    /// Ends the replay before `end_group`. No image continues after a start.
    pub(crate) fn finish_replay(&mut self, end_group: u64) {
        for (key, first_group) in std::mem::take(&mut self.first_groups) {
            self.group_ranges.entry(key).or_default().push(first_group..end_group);
        }
    }

    /// Returns the partition and the first group of the last complete image of each stream.
    pub(crate) fn iterate_complete_images(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        self.complete_groups.iter().map(|(&(partition, _), &group)| (partition, group))
    }

    /// Returns a function that tells whether a record is content of an abandoned image. It must get
    /// the records in reverse order, from the end of `last_group` on.
    pub(crate) fn create_filter(&self, last_group: u64) -> impl FnMut(&Record) -> bool {
        let mut streams = BTreeMap::new();
        move |record| {
            let Some((image_kind, kind)) = (self.decode_record)(record.body) else { return false };
            let key = (record.partition, image_kind);
            let is_abandoned = streams.entry(key).or_insert_with(|| {
                self.group_ranges
                    .get(&key)
                    .into_iter()
                    .flatten()
                    .any(|range| range.contains(&last_group))
            });
            if kind == ImageRecordKind::Content {
                return *is_abandoned;
            }
            *is_abandoned = kind == ImageRecordKind::Begin;
            false
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KINDS: [ImageRecordKind; 3] =
        [ImageRecordKind::Begin, ImageRecordKind::Content, ImageRecordKind::End];

    #[test]
    fn filter_selects_exactly_the_content_that_no_end_follows() {
        for number in 0..3_usize.pow(8) {
            let bodies =
                Vec::from_iter((0..8).map(|index| [(number / 3_usize.pow(index) % 3) as u8]));
            let get_record =
                |index: usize| Record { partition: PartitionId(0), body: &bodies[index] };
            let mut images = AbandonedImages::new(|body| {
                Some((ImageKind::Checkpoint, KINDS[usize::from(body[0])]))
            });
            // Each group has two records.
            (0..8).for_each(|index| images.inspect_record(get_record(index), index as u64 / 2));
            images.finish_replay(4);
            for last_group in 0..4 {
                let mut is_abandoned = images.create_filter(last_group as u64);
                for index in (0..2 * last_group + 2).rev() {
                    let previous = bodies[..index].iter().rfind(|body| **body != [1]);
                    let next = bodies[index..].iter().find(|body| **body != [1]);
                    let is_unused = bodies[index] == [1] && next != Some(&[2]);
                    let is_selected = is_abandoned(&get_record(index));
                    assert!(
                        is_selected == is_unused || is_unused && previous != Some(&[0]),
                        "{bodies:?} at {index}"
                    );
                }
            }
        }
    }
}
