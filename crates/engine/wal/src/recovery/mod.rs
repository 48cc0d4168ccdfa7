//! Reads a data directory at start.

mod damage;
mod images;
mod reader;
mod rollback;
mod segment;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use stampede_mutation::is_mutated;
use stampede_protocol::id::PartitionId;

use self::damage::DamageMap;
pub use self::images::LoadedChunk;
use self::reader::read_segments;
pub use self::rollback::{FinishError, ManifestRollback};
pub use self::segment::Segment;

use crate::error::{IoContext, WalError};
use crate::file_system::{FileSystem, sync_existing_file};
use crate::format::history::PartitionHistory;
use crate::format::manifest::{
    CLUSTER_FILE, MANIFEST_FILE, Manifest, SegmentEntry, parse_segment_name,
};
use crate::mirrored_file::MirroredFile;
use crate::options::LogOptions;
use crate::watermark::{Watermark, WatermarkFile};
use crate::writer::{Directory, WalWriter};

/// Starts the names of the segments that were set aside.
const DAMAGED_PREFIX: &str = "damaged-";
const DIRECTORY: &str = ".";

/// A data directory that has been opened but not yet written.
///
/// Call [`Self::read_image`] for each image and then [`Self::replay`], until that succeeds. Then call [`Self::finish`].
pub struct Recovery<F> {
    file_system: F,
    options: LogOptions,
    manifest_file: MirroredFile,
    cluster_file: MirroredFile,
    cluster_record: Option<Vec<u8>>,
    /// It has no open segment.
    manifest: Manifest,
    watermark: Watermark,
    watermark_error: Option<WalError>,
    /// The mirrored file without which the segments cannot be read, if both of its copies are lost.
    lost_file_name: Option<&'static str>,
    /// What earlier calls of [`Self::replay`] have found.
    damage: DamageMap,
    /// The images that have failed their verification since then, each with the name of the file.
    damaged_images: Mutex<BTreeMap<PartitionId, String>>,
    /// The partitions of the last groups, once a replay has succeeded.
    history: Option<PartitionHistory>,
}

impl<F: FileSystem> Recovery<F> {
    /// Reads the cluster file and the manifest, and finds the end of the log.
    pub fn open(file_system: F, options: LogOptions) -> Result<Self, WalError> {
        // A killed process may have left changes that are visible but not durable.
        file_system.sync_directory().add_context("sync", DIRECTORY)?;
        let mut cluster_file = MirroredFile::new(CLUSTER_FILE, &options);
        let cluster_record =
            cluster_file.read_content(&file_system)?.map(|content| content.payload);
        let (watermark, watermark_error) = match Watermark::read_file(&file_system) {
            Err(error @ WalError::Io { .. }) => (Watermark::default(), Some(error)),
            result => (result?, None),
        };
        let mut manifest_file = MirroredFile::new(MANIFEST_FILE, &options);
        let mut manifest = Manifest { first_group: watermark.end_group, ..Manifest::default() };
        let lost_file_name = if let Some(envelope) = manifest_file.read_content(&file_system)? {
            manifest = Manifest::from_envelope(&envelope)?;
            let end_group = watermark_error.is_none().then_some(watermark.end_group);
            seal_open_segments(&mut manifest, end_group, &file_system)?;
            (cluster_record.is_none() && !manifest.sealed_segments.is_empty())
                .then_some(CLUSTER_FILE)
        } else {
            (!list_segment_files(&file_system)?.is_empty()).then_some(MANIFEST_FILE)
        };
        Ok(Self {
            file_system,
            options,
            manifest_file,
            cluster_file,
            cluster_record,
            manifest,
            watermark,
            watermark_error,
            lost_file_name,
            damage: DamageMap::default(),
            damaged_images: Mutex::default(),
            history: None,
        })
    }

    /// Returns the last [`cluster_record`](crate::DiskBatch::cluster_record) that became durable.
    pub fn get_cluster_record(&self) -> Option<&[u8]> {
        self.cluster_record.as_deref()
    }

    /// Returns the sequencer's file, and its record unless that is missing or damaged.
    pub fn open_sequencer_file(&self) -> Result<(crate::SequencerFile, Option<Vec<u8>>), WalError> {
        crate::SequencerFile::open(&self.file_system)
    }

    /// Returns why the watermark could not be read. The loss of whole groups at the end of the log is then
    /// not detected, so the caller must report it.
    pub fn get_watermark_error(&self) -> Option<&WalError> {
        self.watermark_error.as_ref()
    }

    /// Passes each segment to `consume`, in order. The records in them reach from the end of each
    /// partition's image to at least the last batch that was reported durable.
    /// `consume` may hand the segment to other threads, through bounded queues; its buffer is
    /// reused when they have dropped it.
    ///
    /// After [`WalError::Damaged`], drop what was consumed and repeat the call. It then omits the
    /// records of each affected partition up to the last one that it may have lost.
    pub fn replay(&mut self, mut consume: impl FnMut(Arc<Segment>)) -> Result<(), WalError> {
        if let Some(name) = self.lost_file_name {
            self.set_segments_aside()?;
            return Err(WalError::from_damage(name, "no copy is intact, so the whole log is lost"));
        }
        self.discard_damaged_images()?;
        let mut damage = self.damage.clone();
        let last_damaged_group = damage.find_last_group();
        let end_group = self.manifest.get_end_group();
        let mut next_group = self.manifest.first_group;
        let mut history = PartitionHistory::default();
        let last_start_group =
            self.manifest.iterate_bases().map(|(_, base)| base.start.group).max();
        let files = &self.manifest.sealed_segments;
        let inspect_segment = |file_index: usize, mut segment: Segment| {
            if Some(next_group) <= last_damaged_group {
                segment.skip_records(|partition, position| {
                    self.damage.is_lost(partition, position.group)
                });
            }
            if Some(next_group) <= last_start_group {
                segment.skip_records(|partition, position| {
                    position < self.manifest.get_start(partition)
                });
            }
            next_group = damage.inspect_segment(&segment, next_group);
            damage.add_unlisted_switches(&segment, &self.manifest);
            if file_index + 1 == files.len() {
                history = segment.create_history(end_group);
            }
            let segment = Arc::new(segment);
            if damage == self.damage {
                consume(Arc::clone(&segment));
            }
            segment
        };
        let thread_count = self.options.reader_thread_count;
        read_segments(&self.file_system, files, thread_count, inspect_segment)?;
        if next_group < end_group {
            let is_adjacent = self.watermark.end_group == end_group;
            let last_history = if is_adjacent { &self.watermark.history[..] } else { &[] };
            damage.add_missing_groups(next_group..end_group, last_history);
            history = PartitionHistory::from_bytes(last_history);
        }
        if damage != self.damage {
            self.damage = damage;
            return Err(self.damage.create_error(&self.manifest));
        }

        self.history = Some(history);
        Ok(())
    }

    /// Makes the directory writable. With memory durability, this durably invalidates what was
    /// replayed (R5), so call it before the server sends any message.
    ///
    /// # Panics
    ///
    /// If [`Self::replay`] has not succeeded.
    pub fn finish(self) -> Result<WalWriter<F>, FinishError<F>> {
        let Self {
            file_system, options, mut manifest_file, mut cluster_file, mut manifest, ..
        } = self;
        let history = self.history.expect("the log was replayed");
        let watermark_file = WatermarkFile::open(&file_system)?;
        // This also repairs a damaged or outdated copy.
        let saved_manifest = manifest.encode_payload();
        manifest_file.write_payload(&file_system, &saved_manifest)?;
        if let Some(cluster_record) = &self.cluster_record {
            cluster_file.write_payload(&file_system, cluster_record)?;
        }
        let mut file_numbers = list_segment_files(&file_system)?;
        if !options.is_durable && !manifest.sealed_segments.is_empty() {
            // This is the last step that can fail. A failed write may still have reached one copy.
            manifest.clear_content();
            if let Err(cause) =
                manifest_file.write_payload(&file_system, &manifest.encode_payload())
            {
                let mut rollback = ManifestRollback { file_system, manifest_file, saved_manifest };
                let rollback = rollback.write_manifest().is_err().then(|| Box::new(rollback));
                return Err(FinishError { cause, rollback });
            }
        }
        let file_system = Arc::new(file_system);
        let directory = Directory { file_system, manifest_file, cluster_file, watermark_file };
        if !options.is_durable {
            file_numbers.drain(..).for_each(|number| directory.remove_segment_file(number));
        }
        Ok(WalWriter::new(directory, options, manifest, file_numbers, history))
    }

    /// Removes the segments that were set aside, unless a log of twice their size fits `free_bytes`.
    /// Returns whether it removed any.
    pub fn reclaim_damaged_segments(&self, free_bytes: u64) -> Result<bool, WalError> {
        let names = self.file_system.list_files().add_context("list", DIRECTORY)?;
        let count = names.iter().filter(|name| name.starts_with(DAMAGED_PREFIX)).count() as u64;
        let is_space_needed = free_bytes < 2 * count * self.options.segment_bytes;
        if is_space_needed {
            self.remove_damaged_segments(&names)?;
        }
        Ok(is_space_needed)
    }

    fn remove_damaged_segments(&self, names: &[String]) -> Result<(), WalError> {
        let mut damaged_names = names.iter().filter(|name| name.starts_with(DAMAGED_PREFIX));
        damaged_names
            .try_for_each(|name| self.file_system.remove_file(name).add_context("remove", name))
    }

    /// Empties the log. Its files are renamed for inspection, replacing those of an earlier call.
    fn set_segments_aside(&mut self) -> Result<(), WalError> {
        let names = self.file_system.list_files().add_context("list", DIRECTORY)?;
        self.remove_damaged_segments(&names)?;
        for name in names.iter().filter(|name| parse_segment_name(name).is_some()) {
            let new_name = format!("{DAMAGED_PREFIX}{name}");
            self.file_system.rename_file(name, &new_name).add_context("rename", name)?;
        }
        self.manifest.clear_content();
        self.lost_file_name = None;
        Ok(())
    }
}

/// Returns the numbers of the files of the pool.
pub fn list_segment_files(file_system: &impl FileSystem) -> Result<Vec<u64>, WalError> {
    let names = file_system.list_files().add_context("list", DIRECTORY)?;
    Ok(names.iter().filter_map(|name| parse_segment_name(name)).collect())
}

/// Ends the log after the last group that may have been reported durable, and applies the switches up to there.
///
/// A group is written only after its predecessor is durable. So only the last one can be torn, and
/// only if the watermark has not passed it. Any other defect is damage, which the replay finds.
/// `watermark` is `None` if it is unreadable, and so may have passed any group.
fn seal_open_segments(
    manifest: &mut Manifest,
    watermark: Option<u64>,
    file_system: &impl FileSystem,
) -> Result<(), WalError> {
    let mut segment = Segment::default();
    let mut sealed_segments = Vec::new();
    // The groups before this one were durable, and no later segment has them.
    let durable_end_group = watermark.unwrap_or_default().max(manifest.durable_end_group);
    let mut min_end_group = durable_end_group;
    let mut truncated_entry = None;
    while let Some(entry) = manifest.open_segments.pop() {
        sync_existing_file(file_system, &entry.get_file_name())?;
        segment.load_groups(file_system, entry)?;
        // The file had its full length before the manifest listed it.
        if segment.get_length() < entry.length && sealed_segments.is_empty() {
            truncated_entry = Some(entry);
        }
        let groups = &mut segment.groups;
        let first_group = groups.first().map(|group| group.number);
        let mut end_group = min_end_group;
        if let Some(last) = groups.last() {
            let may_be_durable = last.damaged_partitions.is_empty() || watermark.is_none();
            end_group = end_group.max(last.number + u64::from(may_be_durable));
        }
        groups.retain(|group| group.number < end_group);
        for (partition, base) in groups.iter_mut().flat_map(|group| group.switches.drain(..)) {
            if base.start > manifest.get_start(partition)
                && !is_mutated("start-ignores-unlisted-switch")
            {
                manifest.replace_base(partition, base);
            }
        }
        let length = groups.last().map_or(0, |group| group.layout.get_end_offset() as u64);
        if first_group.is_some() || manifest.open_segments.is_empty() {
            sealed_segments.push((SegmentEntry { length, ..entry }, end_group));
        }
        min_end_group = first_group.unwrap_or(min_end_group);
    }
    for (entry, end_group) in sealed_segments.into_iter().rev() {
        manifest.seal_segment(entry, end_group);
    }
    manifest.extend_to_group(durable_end_group);
    // One missing group with unknown partitions stands for whatever the end of the log has lost.
    if let Some(entry) = truncated_entry {
        let end_group = manifest.get_end_group() + 1;
        if manifest.sealed_segments.iter().all(|sealed| sealed.entry.marker != entry.marker) {
            manifest.seal_segment(SegmentEntry { length: 0, ..entry }, end_group);
        }
        manifest.extend_to_group(end_group);
    }
    Ok(())
}
