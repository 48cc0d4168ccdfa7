//! Writes the first cut of a capture to a backup file.

use std::io::Write;
use std::time::Duration;

use stampede_client::ClientOptions;
use stampede_protocol::error::ErrorCode;
use tokio::time::{Instant, timeout};

use crate::assembler::FileAssembler;
use crate::capture::{CaptureEvent, CaptureFailure, CaptureOptions, CaptureStream, Cut};
use crate::error::create_unavailable_error;
use crate::{BackupError, BackupInfo, ReportProgress};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// The number of failed images of one partition at which the backup fails.
const MAX_ATTEMPT_COUNT: usize = 12;
/// How long the cut may wait for one partition while no image is being received.
const CUT_TIMEOUT: Duration = Duration::from_secs(60);

/// Writes a backup of the cluster of `options` to `output`, without syncing it. Returns its origin
/// and its size. With `tables`, it holds only what an export of those tables needs.
pub async fn capture_backup(
    options: &ClientOptions,
    tables: &[String],
    output: impl Write + Send + 'static,
    report: ReportProgress<'_>,
) -> Result<(BackupInfo, u64), BackupError> {
    let capture_options = CaptureOptions {
        poll_interval: POLL_INTERVAL,
        tables: tables.to_vec(),
        is_resumable: false,
        is_standby: false,
    };
    let mut stream = CaptureStream::connect(options, capture_options, None).await?;
    let mut assembler = FileAssembler::new(stream.get_cluster(), output)?;
    let cut = copy_until_cut(&mut stream, &mut assembler, report).await;
    stream.close().await;
    assembler.finish_file(cut?).await
}

async fn copy_until_cut(
    stream: &mut CaptureStream,
    assembler: &mut FileAssembler,
    report: ReportProgress<'_>,
) -> Result<Cut, BackupError> {
    let partition_count = stream.get_cluster().partition_count;
    let mut failure_counts = vec![0; partition_count.into()];
    let (mut deadline, mut next_report_at) = (Instant::now() + CUT_TIMEOUT, Instant::now());
    while Instant::now() < deadline {
        if assembler.is_congested() {
            stream.pause_during(assembler.wait_for_output()).await;
            deadline = Instant::now() + CUT_TIMEOUT;
        }
        if Instant::now() >= next_report_at {
            next_report_at = Instant::now() + REPORT_INTERVAL;
            let copied_count = stream.get_capture_mut().count_copied_partitions();
            report("copying", copied_count as u64, partition_count.into());
        }
        let Ok(batch) = timeout(REPORT_INTERVAL, stream.receive_batch()).await else { continue };
        let batch = batch?;
        for CaptureFailure { partition, is_image, error } in batch.failures {
            let failure_count = &mut failure_counts[usize::from(partition.0)];
            *failure_count += usize::from(is_image);
            // The client has already waited for a primary until its timeout.
            if *failure_count >= MAX_ATTEMPT_COUNT
                || !is_image && error.code != ErrorCode::Overloaded
            {
                return Err(BackupError::Partition { partition, source: error });
            }
        }
        for event in batch.events {
            match event {
                CaptureEvent::Cut(cut) => return Ok(cut),
                CaptureEvent::Log(..) | CaptureEvent::Entries(..) => {}
                _ => deadline = Instant::now() + CUT_TIMEOUT,
            }
            assembler.add_event(event)?;
        }
    }
    let message =
        format!("it has no known copy, or has had a transaction in doubt for {CUT_TIMEOUT:?}");
    let partition = stream.get_capture_mut().find_slowest_partition();
    Err(BackupError::Partition { partition, source: create_unavailable_error(message) })
}
