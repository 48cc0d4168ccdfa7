//! The format of a backup file.
//!
//! Layout: `[magic: 16][format version: u32][chunks][index][index offset: u64][checksum: u64]`,
//! little-endian. A chunk is a run of `VersionedMutation`s of one partition, and the chunks of
//! different partitions are interleaved. The checksum is the XXH3-64 of all bytes before it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use stampede_protocol::frame::{decode, encode, read_trailing_field};
use stampede_protocol::id::{ClientGeneration, LogPosition, PartitionId};
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::time::CommitTimestamp;
use xxhash_rust::xxh3::Xxh3;

use crate::{BackupError, ReportProgress};

const MAGIC: &[u8; 16] = b"STAMPEDE BACKUP\n";
/// Format 1 has the same layout, but none of the records that carry a `LogRecord`. Format 2 has one
/// record for each queued change. Format 3 has no record code above 13.
pub(crate) const FORMAT_VERSION: u32 = 4;
const HEADER_BYTES: u64 = 20;
const CHECKSUM_BYTES: u64 = 8;
const FOOTER_BYTES: u64 = 8 + CHECKSUM_BYTES;
const MAX_QUEUED_BYTES: u64 = 32 << 20;
const READ_BYTES: u64 = 1 << 20;

/// The origin of a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupInfo {
    /// The cluster that was backed up.
    pub cluster: ClusterInfo,
    /// The wall-clock time of the cut, in milliseconds since the Unix epoch.
    pub created_unix_ms: u64,
    /// The cluster's client generation at that time.
    pub client_generation: ClientGeneration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Index {
    pub info: BackupInfo,
    /// One for each data partition. Chunks that none lists belong to abandoned streams.
    pub images: Vec<PartitionImage>,
    /// The chunks of the entries after each image. In formats 1 to 3 those follow the marker, and only give the
    /// versions of the changes in flight. The index may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub tails: BTreeMap<PartitionId, Vec<Range<u64>>>,
    /// The backup holds the commits at or below this timestamp (R32). Formats 1 to 3 end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub cut: Option<CommitTimestamp>,
}

/// One partition's image. In formats 1 to 3 it includes the entries up to a marker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartitionImage {
    /// Its index exceeds every version of the partition. In formats 1 to 3 it is that of the marker.
    pub position: LogPosition,
    /// File offsets, in stream order.
    pub chunks: Vec<Range<u64>>,
}

/// Writes a backup sequentially, so its output may be a pipe.
///
/// A thread of its own does the writing. An output that blocks would otherwise block the tasks that
/// keep the servers' streams alive.
pub(crate) struct BackupWriter {
    chunks: mpsc::Sender<Vec<u8>>,
    thread: Option<JoinHandle<io::Result<()>>>,
    length: u64,
    written_length: Arc<AtomicU64>,
}

impl BackupWriter {
    pub fn new(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let ((chunks, receiver), written_length) = (mpsc::channel::<Vec<u8>>(), Arc::default());
        let counter: Arc<AtomicU64> = Arc::clone(&written_length);
        let write_chunks = move || {
            let mut hasher = Xxh3::new();
            // An empty chunk ends the backup. One that is abandoned gets no checksum.
            while let chunk @ [_, ..] = &receiver.recv().map_err(io::Error::other)?[..] {
                output.write_all(chunk)?;
                hasher.update(chunk);
                counter.fetch_add(chunk.len() as u64, Ordering::Relaxed);
            }
            output.write_all(&hasher.digest().to_le_bytes())?;
            output.flush()
        };
        let thread = Some(std::thread::Builder::new().spawn(write_chunks)?);
        let mut writer = Self { chunks, thread, length: 0, written_length };
        writer.write_chunk([&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat())?;
        Ok(writer)
    }

    /// Queues `chunk`, which is not empty, and returns its offsets.
    pub fn write_chunk(&mut self, chunk: Vec<u8>) -> io::Result<Range<u64>> {
        let start = self.length;
        self.length += chunk.len() as u64;
        if self.chunks.send(chunk).is_err() {
            self.join_thread()?;
        }
        Ok(start..self.length)
    }

    /// Returns whether the sources should wait for the output.
    pub fn is_congested(&self) -> bool {
        self.count_queued_bytes() > MAX_QUEUED_BYTES
    }

    /// Returns the size of the chunks that wait for the output.
    fn count_queued_bytes(&self) -> u64 {
        let is_running = self.thread.as_ref().is_some_and(|thread| !thread.is_finished());
        if is_running { self.length - self.written_length.load(Ordering::Relaxed) } else { 0 }
    }

    /// Appends `index` and the footer, and waits until everything is written.
    pub fn finish(&mut self, index: &Index) -> io::Result<()> {
        let mut trailer = Vec::new();
        encode(&mut trailer, index);
        trailer.extend_from_slice(&self.length.to_le_bytes());
        self.write_chunk(trailer)?;
        self.chunks.send(Vec::new()).ok();
        self.join_thread()
    }

    /// Returns the size that the backup has after [`Self::finish`].
    pub fn get_byte_count(&self) -> u64 {
        self.length + CHECKSUM_BYTES
    }

    fn join_thread(&mut self) -> io::Result<()> {
        let thread =
            self.thread.take().ok_or_else(|| io::Error::other("an earlier write failed"))?;
        thread.join().expect("a panic aborts the process")
    }
}

/// Returns the wall-clock time since the Unix epoch.
pub(crate) fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Copies `input` to `output`, unless its first bytes show that it is no backup.
pub fn copy_backup(input: &mut impl Read, output: &mut impl Write) -> Result<(), BackupError> {
    let mut magic = Vec::new();
    input.take(MAGIC.len() as u64).read_to_end(&mut magic)?;
    if magic != MAGIC {
        return Err(BackupError::NotABackup);
    }
    output.write_all(MAGIC)?;
    Ok(io::copy(input, output).map(drop)?)
}

/// Replaces the content of `buffer` by the bytes of `file` in `range`.
pub(crate) fn read_range(file: &File, range: Range<u64>, buffer: &mut Vec<u8>) -> io::Result<()> {
    buffer.resize((range.end - range.start) as usize, 0);
    file.read_exact_at(buffer, range.start)
}

fn read_array<const N: usize>(file: &File, offset: u64) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// Verifies the checksum of `file` and returns its index, whose chunks are all within the file.
pub(crate) fn read_index(file: &File, report: ReportProgress) -> Result<Index, BackupError> {
    let length = file.metadata()?.len();
    if length < MAGIC.len() as u64 || read_array(file, 0)? != *MAGIC {
        return Err(BackupError::NotABackup);
    }
    verify_checksum(file, report)?;
    let found = u32::from_le_bytes(read_array(file, MAGIC.len() as u64)?);
    if !(1..=FORMAT_VERSION).contains(&found) {
        return Err(BackupError::UnsupportedVersion { found, supported: FORMAT_VERSION });
    }
    let index_end = length - FOOTER_BYTES;
    let index_start = u64::from_le_bytes(read_array(file, index_end)?).min(index_end);
    let mut bytes = Vec::new();
    read_range(file, index_start..index_end, &mut bytes)?;
    let is_consistent = |index: &Index| {
        let image_chunks = index.images.iter().map(|image| &image.chunks);
        let mut chunks = image_chunks.chain(index.tails.values()).flatten();
        index.images.len() == usize::from(index.info.cluster.partition_count)
            && chunks.all(|chunk| chunk.start <= chunk.end && chunk.end <= index_start)
    };
    (decode(&bytes).ok().filter(is_consistent))
        .ok_or_else(|| BackupError::Damaged("its index is malformed".to_owned()))
}

pub(crate) fn verify_checksum(file: &File, report: ReportProgress) -> Result<(), BackupError> {
    let length = file.metadata()?.len();
    if length < HEADER_BYTES + FOOTER_BYTES || !has_valid_checksum(file, length, report)? {
        let reason = format!("its {length} bytes fail the checksum, so it is truncated or altered");
        return Err(BackupError::Damaged(reason));
    }
    Ok(())
}

fn has_valid_checksum(file: &File, length: u64, report: ReportProgress) -> io::Result<bool> {
    let end = length - CHECKSUM_BYTES;
    let (mut hasher, mut buffer) = (Xxh3::new(), Vec::new());
    for offset in (0..end).step_by(READ_BYTES as usize) {
        report("verifying", offset, end);
        read_range(file, offset..end.min(offset + READ_BYTES), &mut buffer)?;
        hasher.update(&buffer);
    }
    Ok(hasher.digest().to_le_bytes() == read_array(file, end)?)
}

#[cfg(test)]
mod tests {
    use stampede_protocol::id::ClusterId;

    use super::*;

    fn write_file(chunk_end: u64) -> (File, Index) {
        let file = tempfile::tempfile().unwrap();
        let mut writer = BackupWriter::new(file.try_clone().unwrap()).unwrap();
        let chunk = writer.write_chunk(b"records".to_vec()).unwrap();
        let cluster = ClusterInfo { id: ClusterId(9), partition_count: 1 };
        let info =
            BackupInfo { cluster, created_unix_ms: 5, client_generation: ClientGeneration(3) };
        let chunks = vec![chunk.clone(), chunk.start..chunk_end];
        let index = Index {
            info,
            images: vec![PartitionImage { position: LogPosition::default(), chunks }],
            tails: [(PartitionId(0), vec![chunk])].into(),
            cut: Some(CommitTimestamp(7)),
        };
        writer.finish(&index).unwrap();
        (file, index)
    }

    #[test]
    fn every_flipped_byte_and_every_truncation_is_detected() {
        let (file, index) = write_file(HEADER_BYTES);
        assert_eq!(read_index(&file, &|_, _, _| ()).unwrap(), index);
        let expect_damage = |offset| match read_index(&file, &|_, _, _| ()) {
            Err(BackupError::NotABackup) => assert!(offset < MAGIC.len() as u64),
            result => assert!(matches!(result, Err(BackupError::Damaged(_))), "{result:?}"),
        };
        let length = file.metadata().unwrap().len();
        for offset in 0..length {
            let [byte] = read_array(&file, offset).unwrap();
            file.write_all_at(&[byte ^ 1], offset).unwrap();
            expect_damage(offset);
            file.write_all_at(&[byte], offset).unwrap();
        }
        for offset in (0..length).rev() {
            file.set_len(offset).unwrap();
            expect_damage(offset);
        }
    }

    #[test]
    fn a_chunk_outside_the_file_is_refused() {
        for chunk_end in [0, u64::MAX] {
            let result = read_index(&write_file(chunk_end).0, &|_, _, _| ());
            assert!(matches!(result, Err(BackupError::Damaged(_))));
        }
    }
}
