//! Turns the events of a capture into a backup file.

use std::io::{self, Write};
use std::ops::Range;
use std::time::Duration;

use stampede_protocol::id::{LogIndex, LogPosition, PartitionId};
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::routing::ClusterInfo;

use crate::capture::{CaptureEvent, Cut};
use crate::file::{BackupWriter, Index, PartitionImage};
use crate::{BackupError, BackupInfo};

/// The records of a log are written in chunks of at least this size, which bounds the index.
const CHUNK_BYTES: usize = 16 << 10;
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Default)]
struct PartitionChunks {
    image_chunks: Vec<Range<u64>>,
    log_chunks: Vec<Range<u64>>,
    /// The records of the log that are in no chunk yet.
    log_buffer: Vec<u8>,
    max_version: LogIndex,
}

impl PartitionChunks {
    fn record_versions(&mut self, records: &[u8]) {
        let versions = VersionedMutation::iterate(records).flatten().map(|record| record.version);
        self.max_version = versions.fold(self.max_version, LogIndex::max);
    }

    fn flush_log(&mut self, writer: &mut BackupWriter, min_bytes: usize) -> io::Result<()> {
        if self.log_buffer.len() >= min_bytes {
            self.log_chunks.push(writer.write_chunk(std::mem::take(&mut self.log_buffer))?);
        }
        Ok(())
    }
}

pub(crate) struct FileAssembler {
    cluster: ClusterInfo,
    writer: BackupWriter,
    partitions: Vec<PartitionChunks>,
}

impl FileAssembler {
    pub fn new(cluster: ClusterInfo, output: impl Write + Send + 'static) -> io::Result<Self> {
        let partitions = vec![PartitionChunks::default(); cluster.partition_count.into()];
        Ok(Self { cluster, writer: BackupWriter::new(output)?, partitions })
    }

    pub fn add_event(&mut self, event: CaptureEvent) -> Result<(), BackupError> {
        let (CaptureEvent::ImageStarted(id)
        | CaptureEvent::Image(id, _)
        | CaptureEvent::Log(id, _)) = event
        else {
            return Ok(());
        };
        let partition = (self.partitions.get_mut(usize::from(id.0)))
            .ok_or_else(|| BackupError::from_bad_record(id, "the cluster has no such partition"))?;
        match event {
            CaptureEvent::Image(_, records) if !records.is_empty() => {
                partition.record_versions(&records);
                partition.image_chunks.push(self.writer.write_chunk(records)?);
            }
            CaptureEvent::Log(_, records) => {
                partition.record_versions(&records);
                partition.log_buffer.extend_from_slice(&records);
                partition.flush_log(&mut self.writer, CHUNK_BYTES)?;
            }
            CaptureEvent::ImageStarted(_) => *partition = PartitionChunks::default(),
            _ => {}
        }
        Ok(())
    }

    /// Returns whether further events should wait for the output.
    pub fn is_congested(&self) -> bool {
        self.writer.is_congested()
    }

    pub async fn wait_for_output(&self) {
        while self.is_congested() {
            tokio::time::sleep(CONGESTION_POLL_INTERVAL).await;
        }
    }

    /// Completes the file as a backup at `cut.timestamp`, without syncing it. Returns its origin and its size.
    pub async fn finish_file(self, cut: Cut) -> Result<(BackupInfo, u64), BackupError> {
        let Self { cluster, mut writer, partitions } = self;
        let created_unix_ms = cut.timestamp.to_unix_us() / 1000;
        let info =
            BackupInfo { cluster, created_unix_ms, client_generation: cut.client_generation };
        let mut index =
            Index { info, images: Vec::new(), tails: Default::default(), cut: Some(cut.timestamp) };
        for (mut partition, id) in partitions.into_iter().zip(0..) {
            partition.flush_log(&mut writer, 1)?;
            let position = LogPosition {
                index: partition.max_version.saturating_add(1),
                ..Default::default()
            };
            index.images.push(PartitionImage { position, chunks: partition.image_chunks });
            index.tails.insert(PartitionId(id), partition.log_chunks);
        }
        let finish_output = move || {
            writer.finish(&index)?;
            Ok((info, writer.get_byte_count()))
        };
        tokio::task::spawn_blocking(finish_output).await.expect("a panic aborts the process")
    }
}
