//! Reads a data directory at start.

use std::sync::Arc;

use crate::atomic_file::read_atomic_file;
use crate::error::{IoContext, WalError};
use crate::file_system::{FileSystem, FileWriter};
use crate::log::{Log, LogOptions};
use crate::manifest::{
    CLUSTER_FILE, MANIFEST_FILE, Manifest, SegmentEntry, format_segment_name, parse_segment_name,
};
use crate::segment::Segment;

/// Starts the names of the files that [`Recovery::discard`] has set aside.
const DAMAGED_PREFIX: &str = "damaged-";
const DIRECTORY: &str = ".";

/// A data directory that has been opened but not yet written.
///
/// Call [`Self::replay`], then [`Self::discard`] if the log is damaged, then [`Self::finish`].
pub struct Recovery<F> {
    file_system: F,
    options: LogOptions,
    cluster_record: Option<Vec<u8>>,
    /// The manifest, once the log has been replayed or discarded. It has no active segment.
    manifest: Option<Manifest>,
}

impl<F: FileSystem> Recovery<F> {
    /// Reads the cluster file. A damaged one counts as absent, and makes the log damaged.
    pub fn open(file_system: F, options: LogOptions) -> Result<Self, WalError> {
        // A killed process may have left changes that are visible but not durable.
        file_system.sync_directory().add_context("sync", DIRECTORY)?;
        let cluster_record = match read_atomic_file(&file_system, CLUSTER_FILE) {
            Err(WalError::Damaged { .. }) => None,
            result => result?,
        };
        Ok(Self { file_system, options, cluster_record, manifest: None })
    }

    /// Returns the last [`cluster_record`](crate::DiskBatch::cluster_record) that became durable.
    pub fn get_cluster_record(&self) -> Option<&[u8]> {
        self.cluster_record.as_deref()
    }

    /// Passes each segment to `consume`, in order. The batches in them reach from before the
    /// newest checkpoint of every partition to at least the last one that was reported durable.
    ///
    /// `consume` may hand the segment to other threads, through bounded queues; its buffer is
    /// reused when they have dropped it. After [`WalError::Damaged`], what was consumed is invalid.
    pub fn replay(&mut self, mut consume: impl FnMut(Arc<Segment>)) -> Result<(), WalError> {
        let mut manifest = self.read_manifest()?;
        let mut reader = SegmentReader { recovery: self, buffers: Vec::new() };
        for &entry in &manifest.sealed_segments {
            consume(reader.read_segment(entry, true)?.0);
        }
        let mut last_length = 0;
        if let Some(active_entry) = manifest.active_segment {
            let segment;
            (segment, last_length) = reader.read_segment(active_entry, false)?;
            consume(segment);
            if let Some(next_entry) = manifest.next_segment
                && let (segment, length @ 1..) = reader.read_segment(next_entry, false)?
            {
                if segment.previous_length != last_length {
                    let reason = format!("the frame at offset {last_length} fails its checksum");
                    return Err(WalError::from_damage(
                        &format_segment_name(active_entry.file_number),
                        reason,
                    ));
                }
                manifest.switch_segment(std::mem::replace(&mut last_length, length));
                consume(segment);
            }
        }
        manifest.next_segment = None;
        manifest.seal_active_segment(last_length);
        self.manifest = Some(manifest);
        Ok(())
    }

    /// Empties the log. Its files are renamed for inspection, replacing those of an earlier call.
    pub fn discard(&mut self) -> Result<(), WalError> {
        let names = self.file_system.list_files().add_context("list", DIRECTORY)?;
        for name in names.iter().filter(|name| name.starts_with(DAMAGED_PREFIX)) {
            self.file_system.remove_file(name).add_context("remove", name)?;
        }
        // Segments without a manifest are damage too, so an interrupted call is repeated.
        let manifest_names = names.iter().filter(|name| *name == MANIFEST_FILE);
        let segment_names = names.iter().filter(|name| parse_segment_name(name).is_some());
        for name in manifest_names.chain(segment_names) {
            let new_name = format!("{DAMAGED_PREFIX}{name}");
            self.file_system.rename_file(name, &new_name).add_context("rename", name)?;
        }
        self.manifest = Some(Manifest::default());
        Ok(())
    }

    /// Makes the directory writable. With memory durability, this durably invalidates what was
    /// replayed (R5), so call it before the server sends any message.
    ///
    /// # Panics
    ///
    /// If neither [`Self::replay`] nor [`Self::discard`] has succeeded.
    pub fn finish(self) -> Result<Log<F>, WalError> {
        let file_numbers = self.list_segment_files()?;
        let mut manifest = self.manifest.expect("the log was replayed or discarded");
        if !self.options.is_durable {
            manifest.sealed_segments.clear();
        }
        manifest.write_to(&self.file_system)?;
        let mut log = Log::new(self.file_system, self.options, manifest, file_numbers);
        if !self.options.is_durable {
            log.remove_spare_files();
        }
        Ok(log)
    }

    fn read_manifest(&self) -> Result<Manifest, WalError> {
        match Manifest::read_from(&self.file_system)? {
            Some(manifest) => Ok(manifest),
            None if self.list_segment_files()?.is_empty() => Ok(Manifest::default()),
            None => Err(WalError::from_damage(MANIFEST_FILE, "it is missing")),
        }
    }

    fn list_segment_files(&self) -> Result<Vec<u64>, WalError> {
        let names = self.file_system.list_files().add_context("list", DIRECTORY)?;
        Ok(names.iter().filter_map(|name| parse_segment_name(name)).collect())
    }
}

/// Reads segments into buffers that the consumers have dropped.
struct SegmentReader<'a, F> {
    recovery: &'a Recovery<F>,
    buffers: Vec<Arc<Segment>>,
}

impl<F: FileSystem> SegmentReader<'_, F> {
    /// Returns the verified and durable content of `entry`, and the length of its frames.
    fn read_segment(
        &mut self,
        entry: SegmentEntry,
        is_sealed: bool,
    ) -> Result<(Arc<Segment>, u64), WalError> {
        let Self { recovery: Recovery { file_system, cluster_record, .. }, buffers } = self;
        let idle_index = buffers.iter_mut().position(|buffer| Arc::get_mut(buffer).is_some());
        let idle_buffer = idle_index.and_then(|index| Arc::into_inner(buffers.swap_remove(index)));
        let mut segment = idle_buffer.unwrap_or_default();
        let length = segment.load(file_system, entry, is_sealed)?;
        if length > 0 && cluster_record.is_none() {
            return Err(WalError::from_damage(CLUSTER_FILE, "it is missing or unreadable"));
        }
        if !is_sealed {
            // The frames of a killed process may not be durable yet.
            let name = format_segment_name(entry.file_number);
            let writer = file_system.open_writer(&name, 0);
            writer.and_then(|mut writer| writer.sync()).add_context("sync", &name)?;
        }
        let segment = Arc::new(segment);
        buffers.push(Arc::clone(&segment));
        Ok((segment, length))
    }
}
