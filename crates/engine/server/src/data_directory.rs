//! Opens the data directory: the server id, and the parallel load of the images and the log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use stampede_migration::directory::convert_directory;
use stampede_protocol::id::{Incarnation, ServerId};
use stampede_protocol::routing::ServerInfo;
use stampede_protocol::time::Timestamp;
use stampede_store::Compaction;
use stampede_wal::{LoadedChunk, LogOptions, OsFileSystem, Recovery, Segment, WalError};
use stampede_worker::{Durability, ReplayError, Worker, WorkerOptions};

use crate::allocator::return_free_pages;
use crate::compaction::ReplayCompactor;
use crate::error::ServerError;
use crate::load_progress::LoadCounter;
use crate::options::ServerOptions;

const ID_FILE: &str = "server-id";
/// The segments that are read ahead of the slowest worker.
const REPLAY_QUEUE_LENGTH: usize = 1;
/// With two readers, one verifies while the other waits for the device. Each holds a segment.
const MIN_READER_COUNT: usize = 2;
const MAX_READER_COUNT: usize = 8;

/// The segments in memory take at most this part of the memory limit, unless there is only one.
const BUFFER_BUDGET_DIVISOR: u64 = 5;
/// The most that a segment takes in memory, with its decompressed records and their index.
const LOADED_SEGMENT_BYTES: u64 = 96 << 20;
/// The threads that read and decompress images for one worker, and the chunks by which they may be ahead.
const IMAGE_READER_COUNT: usize = 3;
const CHUNK_QUEUE_LENGTH: usize = 8;

/// A locked data directory in the current format.
pub(crate) struct DataDirectory {
    pub recovery: Recovery<OsFileSystem>,
    pub server_id: ServerId,
    /// See [`stampede_migration::keys::FloorOrigin::is_format_3`].
    pub is_from_format_3: bool,
}

/// Locks the data directory, and converts that of an earlier format.
pub(crate) fn open_data_directory(options: &ServerOptions) -> Result<DataDirectory, ServerError> {
    let is_durable = options.settings.durability == Durability::Disk;
    let file_system = OsFileSystem::open(&options.data_directory)?;
    let reader_thread_count = count_segment_readers(options);
    let log_options =
        LogOptions { reader_thread_count, ..LogOptions::new(is_durable, rand::random()) };
    let is_from_format_3 = convert_directory(&file_system, &log_options)?;
    let recovery = Recovery::open(file_system, log_options)?;
    if let Some(error) = recovery.get_watermark_error() {
        tracing::error!(%error, "the end of the log cannot be verified; the other servers supply any lost writes");
    }
    let has_data = recovery.get_cluster_record().is_some();
    let server_id = resolve_server_id(&options.data_directory, options.id, has_data)?;
    Ok(DataDirectory { recovery, server_id, is_from_format_3 })
}

/// Returns the number of threads that read segments ahead of the workers. With 0, one segment is in memory
/// at a time.
fn count_segment_readers(options: &ServerOptions) -> usize {
    let segment_count = options.memory_limit_bytes / BUFFER_BUDGET_DIVISOR / LOADED_SEGMENT_BYTES;
    // Besides the queue, one segment is being replayed, and one waits to be queued.
    let max_count = (segment_count as usize).saturating_sub(REPLAY_QUEUE_LENGTH + 2);
    usize::from(options.worker_count).clamp(MIN_READER_COUNT, MAX_READER_COUNT).min(max_count)
}

fn resolve_server_id(
    directory: &Path,
    requested: Option<ServerId>,
    has_data: bool,
) -> Result<ServerId, ServerError> {
    let path = directory.join(ID_FILE);
    let saved = match fs::read(&path) {
        Ok(content) => parse_id_file(&content),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => return Err(ServerError::IdFile(path, error)),
    };
    let id = match (saved, requested) {
        (Some(saved), Some(requested)) if saved != requested && has_data => {
            return Err(ServerError::ForeignServer { saved, requested });
        }
        (None, None) if has_data => return Err(ServerError::UnknownId(path)),
        _ => requested.or(saved).unwrap_or_else(|| ServerId(rand::random_range(1..1 << 31))),
    };
    if saved != Some(id) {
        write_id_file(directory, id).map_err(|cause| ServerError::IdFile(path, cause))?;
    }
    Ok(id)
}

/// The second line repeats the id in another form, so that damage is not read as a different id.
fn format_id_file(id: ServerId) -> String {
    format!("{id}\n{:08x}\n", !id.0)
}

fn parse_id_file(content: &[u8]) -> Option<ServerId> {
    let id = str::from_utf8(content).ok()?.lines().next()?.parse().ok()?;
    (format_id_file(id).as_bytes() == content).then_some(id)
}

fn write_id_file(directory: &Path, id: ServerId) -> io::Result<()> {
    let mut file = File::create(directory.join(ID_FILE))?;
    file.write_all(format_id_file(id).as_bytes())?;
    file.sync_all()?;
    File::open(directory)?.sync_all()
}

/// Creates the workers and loads the log into them. A partition that damage has affected has no
/// copy, and the server rejoins it by copying it.
pub(crate) fn load_workers(
    recovery: &mut Recovery<OsFileSystem>,
    options: &ServerOptions,
    (info, incarnation): (&ServerInfo, Incarnation),
    counter: &LoadCounter,
) -> Result<Vec<Worker>, ServerError> {
    let cluster_record = recovery.get_cluster_record().map(<[u8]>::to_vec);
    let (clock_gain_us, reserved_fetch_bytes, output_bytes) =
        (Arc::default(), Arc::default(), Arc::default());
    let (sequencer, (_, sequencer_record)) = (Arc::default(), recovery.open_sequencer_file()?);
    let create_worker = |worker_index| {
        let options = WorkerOptions {
            settings: options.settings.clone(),
            info: info.clone(),
            incarnation,
            worker_index,
            clock_gain_us: std::sync::Arc::clone(&clock_gain_us),
            reserved_fetch_bytes: Arc::clone(&reserved_fetch_bytes),
            output_bytes: Arc::clone(&output_bytes),
            seed: rand::random(),
            cluster_record: cluster_record.clone(),
            sequencer: Arc::clone(&sequencer),
            sequencer_record: sequencer_record.clone(),
        };
        Worker::new(options, Timestamp(0)).map_err(ServerError::ClusterRecord)
    };
    loop {
        let mut workers =
            (0..info.worker_count).map(create_worker).collect::<Result<Vec<_>, _>>()?;
        counter.start_load(recovery.count_stored_bytes());
        load_images(recovery, &mut workers, counter)?;
        let results = replay_in_parallel(recovery, &mut workers, options, counter);
        return_free_pages();
        match results {
            (_, Err(error)) => return Err(ServerError::LogRecord(error)),
            (Ok(()), _) => return Ok(workers),
            (Err(error @ WalError::Damaged { .. }), _) => {
                tracing::error!(%error, "the log is damaged; replaying what the damage has not affected");
            }
            (Err(error), _) => return Err(error.into()),
        }
    }
}

/// Loads the images, with one thread per worker.
fn load_images(
    recovery: &Recovery<OsFileSystem>,
    workers: &mut [Worker],
    counter: &LoadCounter,
) -> Result<(), ServerError> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            workers
                .iter_mut()
                .map(|worker| scope.spawn(|| load_worker_images(recovery, worker, counter))),
        );
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a panic aborts the process"))
    })
}

fn load_worker_images(
    recovery: &Recovery<OsFileSystem>,
    worker: &mut Worker,
    counter: &LoadCounter,
) -> Result<(), ServerError> {
    let mut partitions = recovery.list_images();
    partitions.retain(|&partition| worker.get_replica(partition).is_some());
    let next_index = AtomicUsize::new(0);
    let read_images = |sender: mpsc::SyncSender<LoadedChunk>| {
        std::iter::from_fn(|| partitions.get(next_index.fetch_add(1, Ordering::Relaxed)))
            .try_for_each(|&partition| {
                recovery.read_image(partition, |chunk| drop(sender.send(chunk)))
            })
    };
    std::thread::scope(|scope| {
        let (sender, chunks) = mpsc::sync_channel(CHUNK_QUEUE_LENGTH);
        let senders = std::iter::repeat_n(sender, IMAGE_READER_COUNT.min(partitions.len()));
        let readers = Vec::from_iter(senders.map(|sender| scope.spawn(|| read_images(sender))));
        for chunk in chunks {
            worker.load_image_records(chunk.iterate_records()).map_err(ServerError::LogRecord)?;
            counter.add_bytes(chunk.stored_bytes);
        }
        Ok(readers
            .into_iter()
            .try_for_each(|reader| reader.join().expect("a panic aborts the process"))?)
    })
}

/// What the thread of a worker does next in a replay.
#[derive(Clone)]
enum ReplayTask {
    Segment(Arc<Segment>),
    Compaction(Arc<Compaction>),
    /// Does nothing. A thread that receives it has ended its earlier tasks.
    Barrier,
}

/// Reads each segment once, while one thread per worker applies its share.
fn replay_in_parallel(
    recovery: &mut Recovery<OsFileSystem>,
    workers: &mut [Worker],
    options: &ServerOptions,
    counter: &LoadCounter,
) -> (Result<(), WalError>, Result<(), ReplayError>) {
    let is_memory_scarce = count_segment_readers(options) == 0;
    let queue_length = if is_memory_scarce { 0 } else { REPLAY_QUEUE_LENGTH };
    let mut compactor = ReplayCompactor::new(options.memory_limit_bytes);
    std::thread::scope(|scope| {
        let (senders, threads): (Vec<_>, Vec<_>) = workers
            .iter_mut()
            .map(|worker| {
                let (sender, tasks) = mpsc::sync_channel(queue_length);
                let run_task = move |task| match task {
                    ReplayTask::Segment(segment) => worker.replay(segment.iterate_records()),
                    ReplayTask::Compaction(compaction) => {
                        worker.complete_compaction(compaction);
                        Ok(())
                    }
                    ReplayTask::Barrier => Ok(()),
                };
                (sender, scope.spawn(move || tasks.iter().try_for_each(run_task)))
            })
            .unzip();
        // A thread that has stopped reports its error below.
        let read_result = recovery.replay(move |segment| {
            let send_task = |task: ReplayTask| {
                senders.iter().for_each(|sender| drop(sender.send(task.clone())));
            };
            let wait_for_workers =
                || (0..=queue_length).for_each(|_| send_task(ReplayTask::Barrier));
            send_task(ReplayTask::Segment(Arc::clone(&segment)));
            if is_memory_scarce {
                // The next segment reuses the buffers of this one.
                wait_for_workers();
                return_free_pages();
            }
            compactor.compact_if_due(
                |compaction| send_task(ReplayTask::Compaction(compaction)),
                wait_for_workers,
            );
            counter.add_bytes(segment.get_length());
        });
        let mut results = threads.into_iter().map(|thread| thread.join());
        (read_result, results.try_for_each(|result| result.expect("a panic aborts the process")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_id_persists_and_protects_the_data() {
        let directory = tempfile::tempdir().unwrap();
        let id = resolve_server_id(directory.path(), None, false).unwrap();
        assert_eq!(resolve_server_id(directory.path(), None, true).unwrap(), id);
        let result = resolve_server_id(directory.path(), Some(ServerId(0)), true);
        assert!(matches!(result, Err(ServerError::ForeignServer { .. })));
    }

    #[test]
    fn damaged_id_is_restored_by_the_flag_and_never_guessed() {
        let directory = tempfile::tempdir().unwrap();
        let damaged = format_id_file(ServerId(1)).replacen('1', "3", 1);
        fs::write(directory.path().join(ID_FILE), damaged).unwrap();
        let result = resolve_server_id(directory.path(), None, true);
        assert!(matches!(result, Err(ServerError::UnknownId(_))));
        resolve_server_id(directory.path(), Some(ServerId(1)), true).unwrap();
        assert_eq!(resolve_server_id(directory.path(), None, true).unwrap(), ServerId(1));
    }
}
