//! Continues the last segment after a start, on a full file system.
//!
//! A new segment for each start would use up the reserve.

use super::WalWriter;
use super::segments::OpenSegment;
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, BlockFile, FileSystem};
use crate::format::manifest::SegmentEntry;
use crate::recovery::Segment;
use crate::watermark::Watermark;

impl<F: FileSystem> WalWriter<F> {
    /// Makes the last segment the active one, if it is intact and has room, and `free_bytes` do not suffice
    /// for another. It blocks, and must precede all other calls. After an error the log starts a new segment.
    pub fn reopen_last_segment(&mut self, free_bytes: u64) -> Result<(), WalError> {
        let manifest = &self.segments.manifest;
        let Some(&last) = manifest.sealed_segments.last() else { return Ok(()) };
        // A replay would skip the new records of a partition for which the segment is obsolete.
        let is_obsolete =
            manifest.iterate_bases().any(|(_, base)| base.start.group >= last.end_group);
        if !self.options.is_durable || free_bytes >= self.options.segment_bytes || is_obsolete {
            return Ok(());
        }
        let directory = self.directory.as_mut().expect("no maintenance is in progress");
        let (file_system, mut segment) = (&*directory.file_system, Segment::default());
        segment.load_groups(file_system, last.entry)?;
        if !segment.is_intact(last) {
            return Ok(());
        }
        let (name, length) = (last.entry.get_file_name(), last.entry.length);
        let file_length = file_system.get_file_length(&name).add_context("reopen", &name)?;
        let capacity_bytes =
            self.options.segment_bytes.min(file_length - file_length % F::BLOCK_BYTES as u64);
        if capacity_bytes <= length {
            return Ok(());
        }

        // A group that this start has dropped has the same marker, and must not become part of the log.
        let mut zeros = BlockBuffer::default();
        zeros.set_length((capacity_bytes - length) as usize);
        zeros.fill(0);
        let file = file_system.open_file(&name, 0).add_context("reopen", &name)?;
        file.write_durably(&zeros, length).add_context("reopen", &name)?;
        // The manifest no longer proves that the last group was durable.
        let watermark = Watermark::new::<F>(last.end_group, &self.history);
        directory.watermark_file.write_watermark(&watermark)?;

        let entry = SegmentEntry { length: capacity_bytes, ..last.entry };
        let mut manifest = manifest.clone();
        manifest.sealed_segments.pop();
        manifest.open_segments.push(entry);
        directory.manifest_file.write_payload(file_system, &manifest.encode_payload())?;
        let record_bytes: usize = segment.iterate_records().map(|record| record.body.len()).sum();
        let mut active = OpenSegment::new(entry, file);
        active.record_bytes(length, (record_bytes as u64).saturating_sub(length));
        self.segments.set_reopened_segment(manifest, active);
        Ok(())
    }
}
