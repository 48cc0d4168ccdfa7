//! Rewrites the manifest and the segments of formats 3 to 5 in format 6.
//!
//! A directory of format 6 needs that too if an earlier release has opened it, and has not yet replaced its old
//! segments by checkpoints. Each step writes a new file, then the manifest, and only then removes what that replaces.
//! So a start after a crash continues the conversion, and each step needs free space for one segment.

mod format_3;
mod manifest;
#[cfg(test)]
mod tests;

use stampede_wal::raw::{self, ManifestFile};
use stampede_wal::{FileSystem, LogOptions, WalError};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::manifest::{Fragment, Manifest, SealedSegment, SegmentEntry};

const TARGET_VERSION: u32 = 6;
/// Format 5 reserved space in this file.
const SCRATCH_FILE: &str = "scratch";
/// An empty file that outlasts the conversion of format 3, whose records do not differ from those of format 4.
const FORMAT_3_MARKER_FILE: &str = "converted-from-format-3";

/// Converts the directory `file_system`, and changes no file of a current one. Returns whether it has ever had
/// [format 3](crate::keys::FloorOrigin::is_format_3).
pub fn convert_directory<F: FileSystem>(
    file_system: &F,
    options: &LogOptions,
) -> Result<bool, WalError> {
    let (manifest_file, content) = ManifestFile::open(file_system, options)?;
    if let Some((version, payload)) = content.filter(|(version, _)| *version <= TARGET_VERSION) {
        if version < TARGET_VERSION {
            tracing::info!(version, "converting the data directory to format {TARGET_VERSION}");
        }
        raw::remove_file(file_system, SCRATCH_FILE)?;
        let manifest = match version {
            format_3::VERSION => format_3::convert_manifest(&payload, file_system)?,
            _ => postcard::from_bytes(&payload)?,
        };
        let mut conversion =
            Conversion { file_system, manifest_file, manifest, seed: options.seed };
        conversion.manifest.convert_obsolete_counts();
        conversion.convert_frames()?;
        conversion.convert_fragments()?;
        if version < TARGET_VERSION {
            conversion.write_manifest()?;
        }
    }
    raw::has_file(file_system, FORMAT_3_MARKER_FILE)
}

struct Conversion<'a, F> {
    file_system: &'a F,
    manifest_file: ManifestFile,
    manifest: Manifest,
    seed: u64,
}

impl<F: FileSystem> Conversion<'_, F> {
    /// Replaces each segment of format 3 by a file with one group.
    fn convert_frames(&mut self) -> Result<(), WalError> {
        if self.manifest.sealed_segments.iter().any(|segment| segment.has_frames) {
            raw::write_file(self.file_system, FORMAT_3_MARKER_FILE, &[])?;
        }
        while let Some(index) =
            self.manifest.sealed_segments.iter().position(|segment| segment.has_frames)
        {
            let SealedSegment { entry: old_entry, end_group, .. } =
                self.manifest.sealed_segments[index];
            let content =
                raw::read_segment(self.file_system, old_entry.file_number, old_entry.length)?;
            // A damaged file stays. It has no group, so the replay reports the loss.
            let new_entry = (format_3::extract_records(&content, old_entry))
                .map(|records| self.write_segment([(end_group - 1, records)]))
                .transpose()?;
            let entry = new_entry.unwrap_or(old_entry);
            self.manifest.sealed_segments[index] =
                SealedSegment { entry, end_group, has_frames: false };
            self.write_manifest()?;
            if new_entry.is_some() {
                raw::remove_file(
                    self.file_system,
                    &raw::format_segment_name(old_entry.file_number),
                )?;
            }
        }
        Ok(())
    }

    /// Makes each fragment a segment, followed by one with an empty group for each other number that it stands for.
    fn convert_fragments(&mut self) -> Result<(), WalError> {
        while let Some(&Fragment { entry, first_group, end_group }) = self.manifest.fragments.last()
        {
            let seal_segment =
                |entry, end_group| SealedSegment { entry, end_group, has_frames: false };
            let mut new_segments = vec![seal_segment(entry, first_group + 1)];
            if end_group > first_group + 1 {
                let groups = (first_group + 1..end_group).map(|number| (number, Vec::new()));
                new_segments.push(seal_segment(self.write_segment(groups)?, end_group));
            }
            let segments = &mut self.manifest.sealed_segments;
            let index = segments.partition_point(|segment| segment.end_group < end_group);
            if let Some(segment) = segments.get_mut(index) {
                segment.end_group = first_group;
                segments.splice(index + 1..index + 1, new_segments);
            }
            self.manifest.fragments.pop();
            self.write_manifest()?;
        }
        Ok(())
    }

    /// Writes a new file with `groups`, each given by its number and its records.
    fn write_segment(
        &self,
        groups: impl IntoIterator<Item = (u64, Vec<u8>)>,
    ) -> Result<SegmentEntry, WalError> {
        let file_numbers = raw::list_segment_files(self.file_system)?.into_iter();
        let file_number =
            file_numbers.chain(self.manifest.iterate_file_numbers()).max().unwrap_or(0) + 1;
        let marker = xxh3_64_with_seed(&file_number.to_le_bytes(), !self.seed);
        let content = raw::encode_segment::<F>(marker, groups);
        raw::write_file(self.file_system, &raw::format_segment_name(file_number), &content)?;
        Ok(SegmentEntry { file_number, marker, length: content.len() as u64 })
    }

    fn write_manifest(&mut self) -> Result<(), WalError> {
        self.manifest_file.write_payload(self.file_system, &postcard::to_stdvec(&self.manifest)?)
    }
}
