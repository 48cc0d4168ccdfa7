//! Appends the events of one capture to a chain.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures_util::future::BoxFuture;
use stampede_client::ClientOptions;
use stampede_protocol::frame::encode;
use stampede_protocol::time::CommitTimestamp;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::head::update_head;
use super::location::{Chain, Location, Object};
use super::manifest::{ChainEnd, ChainSummary, EntryRanges, FULL_POSITION_PERIOD, Manifest};
use super::upload_limit::UploadLimit;
use super::verify::verify_chain;
use super::{BackupMetrics, format_time};
use crate::BackupError;
use crate::capture::{
    CaptureBatch, CaptureEvent, CaptureFailure, CaptureOptions, CaptureStream, Cut,
};

/// The last stored cut is at most the sum of these two old, plus the time of its writes.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MANIFEST_INTERVAL: Duration = Duration::from_millis(250);
/// The interval of the manifests without changes, which only advance the time.
const IDLE_MANIFEST_INTERVAL: Duration = Duration::from_secs(1);
/// An object ends with the event that reaches this size.
const OBJECT_BYTES: usize = 8 << 20;
/// The default of [`FollowOptions::max_manifest_bytes`](super::FollowOptions::max_manifest_bytes).
pub const MAX_MANIFEST_BYTES: u64 = 256 << 20;
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The time without a new cut after which a warning is logged, and the interval of all warnings.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// How long a new chain omits its cuts while the previous one has not reached its first time. After that, the
/// newest commits matter more than the times between the two chains.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(5);

/// Where a chain is written.
#[derive(Clone)]
pub(super) struct ChainOutput {
    pub location: Location,
    pub chain: Chain,
    pub metrics: Arc<BackupMetrics>,
    pub max_manifest_bytes: u64,
    pub upload_limit: Arc<UploadLimit>,
    /// The last stored timestamp of the oldest running chain, unless that has none.
    pub previous_end: watch::Receiver<Option<CommitTimestamp>>,
    /// Set once the chain is found to have entries that release 0.2.0 may have omitted.
    pub has_unproven_entries: Arc<AtomicBool>,
}

impl ChainOutput {
    /// Stores `content` under the path that `locate` derives from its checksum, which it returns. Waits
    /// for a store that fails.
    async fn write_object(
        self,
        content: Vec<u8>,
        locate: impl FnOnce(Chain, u64) -> object_store::path::Path,
    ) -> Result<u64, BackupError> {
        let object = tokio::task::spawn_blocking(move || Object::encode(&content))
            .await
            .map_err(std::io::Error::from)?;
        let path = locate(self.chain, object.checksum);
        while let Err(error) =
            self.upload_limit.run_upload(self.location.create_object(&path, &object)).await
        {
            let BackupError::Store(error) = error else { return Err(error) };
            self.metrics.write_failure_count.inc();
            tracing::warn!("cannot write {path}, and will retry: {error}");
            sleep(WRITE_RETRY_DELAY).await;
        }
        self.metrics.written_bytes.inc_by(object.payload.content_length() as u64);
        Ok(object.checksum)
    }
}

/// The events since the last manifest began.
#[derive(Default)]
struct OpenManifest {
    /// Each yields the index of its object in the manifest, and its checksum.
    uploads: JoinSet<(usize, Result<u64, BackupError>)>,
    /// The encoded events that are in no object yet.
    buffer: Vec<u8>,
    event_count: u64,
    byte_count: u64,
    cut: Option<(Cut, u64)>,
    entries: EntryRanges,
}

pub(super) struct ChainWriter {
    output: ChainOutput,
    stream: CaptureStream,
    /// The state after the last durable manifest.
    end: ChainEnd,
    /// Yields the state after the manifest that is being written.
    pending_end: Option<BoxFuture<'static, Result<ChainEnd, BackupError>>>,
    open: OpenManifest,
    opened_at: Instant,
    summary_sender: watch::Sender<ChainSummary>,
    manifest_count_sender: watch::Sender<u64>,
    last_cut_at: Instant,
    /// When [`Self::must_await_overlap`] first returned true.
    overlap_start: Option<Instant>,
    /// Since the last warning: the last failure, and the number of images after the base.
    last_failure: Option<CaptureFailure>,
    recopied_count: u64,
}

impl ChainWriter {
    /// Connects to the cluster, to continue the chain after `end` or to start it.
    pub async fn connect(
        options: &ClientOptions,
        output: ChainOutput,
        end: Option<ChainEnd>,
    ) -> Result<Self, BackupError> {
        let capture_options = CaptureOptions {
            poll_interval: POLL_INTERVAL,
            tables: Vec::new(),
            is_resumable: true,
            is_standby: false,
        };
        let resumed = end.as_ref().map(|end| (end.summary.cluster, end.position.clone()));
        let mut stream = CaptureStream::connect(options, capture_options, resumed).await?;
        let end = end.unwrap_or_else(|| ChainEnd {
            next_sequence: 0,
            checksum: 0,
            summary: ChainSummary {
                cluster: stream.get_cluster(),
                timestamps: None,
                base_bytes: 0,
                change_bytes: 0,
            },
            position: stream.get_capture_mut().get_position(),
            may_omit_entries: false,
        });
        Ok(Self {
            output,
            stream,
            summary_sender: watch::Sender::new(end.summary),
            manifest_count_sender: watch::Sender::new(end.next_sequence),
            end,
            pending_end: None,
            open: OpenManifest::default(),
            opened_at: Instant::now(),
            last_cut_at: Instant::now(),
            overlap_start: None,
            last_failure: None,
            recopied_count: 0,
        })
    }

    /// Returns a receiver of the summary of each durable manifest.
    pub fn watch_summary(&self) -> watch::Receiver<ChainSummary> {
        self.summary_sender.subscribe()
    }

    /// Writes the chain until it is damaged, or another error occurs that no repetition can end.
    pub async fn write_chain(mut self) -> Result<Infallible, BackupError> {
        let ChainOutput { location, chain, has_unproven_entries, .. } = self.output.clone();
        let manifest_count = self.manifest_count_sender.subscribe();
        let head_updates =
            update_head(&location, chain, self.watch_summary(), manifest_count.clone());
        tokio::select! {
            result = self.write_manifests() => result,
            result = head_updates => Ok(result),
            result = verify_chain(&location, chain, manifest_count, &has_unproven_entries) => result,
        }
    }

    async fn write_manifests(&mut self) -> Result<Infallible, BackupError> {
        let mut warnings = interval(WARNING_INTERVAL);
        warnings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_full = self.open.byte_count >= self.output.max_manifest_bytes;
            let min_age =
                if self.open.event_count > 0 { MANIFEST_INTERVAL } else { IDLE_MANIFEST_INTERVAL };
            let has_content = self.open.event_count > 0 || self.open.cut.is_some();
            if self.pending_end.is_none()
                && (is_full || has_content && self.opened_at.elapsed() >= min_age)
            {
                self.start_manifest();
                continue;
            }
            let Self { stream, pending_end, .. } = &mut *self;
            let receive_batch = async {
                if is_full {
                    stream.pause_during(std::future::pending()).await
                } else {
                    stream.receive_batch().await
                }
            };
            tokio::select! {
                batch = receive_batch => self.add_batch(batch?),
                Some(end) = async { Some(pending_end.as_mut()?.await) } => self.finish_manifest(end?),
                _ = warnings.tick() => self.log_warnings(),
            }
        }
    }

    fn add_batch(&mut self, mut batch: CaptureBatch) {
        self.last_failure = batch.failures.pop().or(self.last_failure.take());
        for event in batch.events {
            match event {
                CaptureEvent::Cut(cut) => {
                    self.open.cut = Some((cut, self.open.event_count));
                    continue;
                }
                CaptureEvent::Entries(partition, range) => {
                    let ranges = self.open.entries.entry(partition).or_default();
                    match ranges.last_mut() {
                        Some(last) if last.end() + 1 == *range.start() => {
                            *last = *last.start()..=*range.end()
                        }
                        _ => ranges.push(range),
                    }
                    continue;
                }
                CaptureEvent::ImageStarted(_) if self.end.summary.timestamps.is_some() => {
                    self.output.metrics.recopied_count.inc();
                    self.recopied_count += 1;
                }
                _ => {}
            }
            let old_length = self.open.buffer.len();
            encode(&mut self.open.buffer, &event);
            self.open.event_count += 1;
            self.open.byte_count += (self.open.buffer.len() - old_length) as u64;
            if self.open.buffer.len() >= OBJECT_BYTES {
                self.start_upload();
            }
        }
    }

    fn start_upload(&mut self) {
        let capacity = self.open.buffer.len() + self.open.buffer.len() / 8;
        let content = std::mem::replace(&mut self.open.buffer, Vec::with_capacity(capacity));
        let sequence = self.end.next_sequence + u64::from(self.pending_end.is_some());
        let locate = move |chain: Chain, checksum| chain.locate_changes(sequence, checksum);
        let (index, upload) =
            (self.open.uploads.len(), self.output.clone().write_object(content, locate));
        self.open.uploads.spawn(async move { (index, upload.await) });
    }

    fn start_manifest(&mut self) {
        // The position includes the events from while the capture was paused.
        let capture = self.stream.get_capture_mut();
        let events = std::iter::from_fn(|| capture.poll_event()).collect();
        let position = capture.get_position();
        self.add_batch(CaptureBatch { events, failures: Vec::new() });
        if !self.open.buffer.is_empty() {
            self.start_upload();
        }
        let OpenManifest { mut uploads, buffer, byte_count, cut, entries, .. } =
            std::mem::take(&mut self.open);
        let cut = cut.filter(|&(cut, _)| !self.must_await_overlap(cut));
        (self.open.buffer, self.opened_at) = (buffer, Instant::now());
        let ChainEnd { next_sequence: sequence, checksum: previous_checksum, mut summary, .. } =
            self.end;
        *if summary.timestamps.is_some() {
            &mut summary.change_bytes
        } else {
            &mut summary.base_bytes
        } += byte_count;
        if let Some((cut, _)) = cut {
            let [first, last] = summary.timestamps.unwrap_or([cut.min_timestamp; 2]);
            summary.timestamps = Some([first, last.max(cut.timestamp)]);
        }
        let is_listed = |&(partition, new): &(u16, _)| {
            sequence.is_multiple_of(FULL_POSITION_PERIOD)
                || self.end.position.partitions[usize::from(partition)] != new
        };
        let mut manifest = Manifest {
            sequence,
            previous_checksum,
            summary,
            object_checksums: Vec::new(),
            cut,
            reader_id: position.reader_id,
            min_timestamp: position.min_timestamp,
            positions: (0..).zip(position.partitions.iter().copied()).filter(is_listed).collect(),
            entries: Some(entries),
            unix_time: Some(crate::file::get_unix_time()),
        };
        // A manifest does not wait behind the changes of the next one.
        let output = ChainOutput { upload_limit: Arc::default(), ..self.output.clone() };
        self.pending_end = Some(Box::pin(async move {
            manifest.object_checksums.resize(uploads.len(), 0);
            while let Some(upload) = uploads.join_next().await {
                let (index, checksum) = upload.map_err(std::io::Error::from)?;
                manifest.object_checksums[index] = checksum?;
            }
            let mut content = Vec::new();
            encode(&mut content, &manifest);
            let checksum =
                output.write_object(content, |chain, _| chain.locate_manifest(sequence)).await?;
            Ok(ChainEnd {
                next_sequence: sequence + 1,
                checksum,
                summary,
                position,
                may_omit_entries: false,
            })
        }));
    }

    /// Returns whether `cut` would be the first of this chain, and leave a gap to the previous one if the command
    /// then stopped.
    fn must_await_overlap(&mut self, cut: Cut) -> bool {
        let previous_end = *self.output.previous_end.borrow();
        if self.end.summary.timestamps.is_some()
            || previous_end.is_none_or(|end| end >= cut.min_timestamp)
        {
            return false;
        }
        let has_timed_out =
            self.overlap_start.get_or_insert_with(Instant::now).elapsed() >= OVERLAP_TIMEOUT;
        if has_timed_out {
            tracing::warn!(
                "the previous chain has not reached the start of {} within {OVERLAP_TIMEOUT:?}; the times just \
                 before {} cannot be restored until it has",
                self.output.chain,
                format_time(cut.min_timestamp)
            );
        }
        !has_timed_out
    }

    fn finish_manifest(&mut self, end: ChainEnd) {
        self.stream.get_capture_mut().confirm_position(&end.position);
        if let Some([_, last]) = end.summary.timestamps
            && end.summary.timestamps != self.end.summary.timestamps
        {
            self.last_cut_at = Instant::now();
            self.output.metrics.record_cut(last);
        }
        self.summary_sender.send_replace(end.summary);
        self.manifest_count_sender.send_replace(end.next_sequence);
        (self.end, self.pending_end) = (end, None);
    }

    fn log_warnings(&mut self) {
        let (chain, capture) = (self.output.chain, self.stream.get_capture_mut());
        if let count @ 1.. = std::mem::take(&mut self.recopied_count) {
            tracing::error!(
                "the backup has fallen behind the servers' logs, or a forced recovery or old disks have changed them: copying {count} \
                 partitions again; no time until they are copied can be restored"
            );
        }
        let (age, failure) = (self.last_cut_at.elapsed(), self.last_failure.take());
        let (copied_count, partition_count) =
            (capture.count_copied_partitions(), self.end.position.partitions.len());
        let cause = match failure {
            _ if age < WARNING_INTERVAL => return,
            _ if self.pending_end.is_some() && self.opened_at.elapsed() >= WARNING_INTERVAL => {
                "the output is slow".to_owned()
            }
            Some(CaptureFailure { partition, error, .. }) => {
                format!("partition {partition}: {error}")
            }
            None if copied_count < partition_count => {
                return tracing::info!(
                    "{chain}: {copied_count} of {partition_count} partitions are copied"
                );
            }
            None => format!("waiting for partition {}", capture.find_slowest_partition()),
        };
        tracing::warn!("{chain} has stored no cut for {} s: {cause}", age.as_secs());
    }
}
