//! Takes a server from its options to running threads.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mio::Poll;
use stampede_credentials::Credentials;
use stampede_protocol::id::Incarnation;
use stampede_protocol::routing::{ClusterInfo, ServerInfo};
use stampede_wal::{FinishError, ManifestRollback, OsFileSystem, Recovery, WalError};
use stampede_worker::{Durability, Worker};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::allocator::postpone_purging;
use crate::budgets::Budgets;
use crate::data_directory::{DataDirectory, load_workers, open_data_directory};
use crate::disk::{DiskQueue, read_free_bytes, spawn_sequencer_thread};
use crate::error::ServerError;
use crate::http::HttpService;
use crate::load_progress::{create_cluster_client, report_load_progress};
use crate::mailbox::{Mailbox, create_mailbox};
use crate::net::heartbeats::spawn_heartbeat_thread;
use crate::net::join::verify_cluster;
use crate::net::listener::{BoundPort, accept_connections};
use crate::options::ServerOptions;
use crate::signals::{ServerSignals, ShutdownSignals};
use crate::state::{ServerState, WorkerHandle};
use crate::supervisor::Supervisor;
use crate::system::{raise_descriptor_limit, read_raw_monotonic_time, restrict_to_cpus};
use crate::thread::spawn_thread;
use crate::worker::{Message, WorkerLoop};

const ROLLBACK_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs a server until a signal has stopped it gracefully, or until it fails.
///
/// The caller must exit the process afterward: the memory of the rows is not freed.
pub fn run_server(options: ServerOptions) -> Result<(), ServerError> {
    options.validate()?;
    postpone_purging();
    // Threads inherit the restriction.
    restrict_to_cpus(&options.cpus).map_err(|error| {
        ServerError::InvalidOptions(format!("cannot use --cpus {:?}: {error}", options.cpus))
    })?;
    let budgets = Budgets::new(&options, raise_descriptor_limit())?;

    let runtime = Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(run_until_stopped(options, budgets));
    // A pending name resolution must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn run_until_stopped(options: ServerOptions, budgets: Budgets) -> Result<(), ServerError> {
    let mut signals = ServerSignals::register()?;
    let mut retained_http = None;
    let supervisor = tokio::select! {
        result = start_threads(options, budgets, &mut retained_http) => match result {
            Err(ServerError::LogOpening(FinishError { cause, rollback: Some(rollback) })) => {
                retry_rollback(*rollback, &cause, &mut signals.shutdown).await?;
                return Err(cause.into());
            }
            result => result?,
        },
        () = signals.shutdown.wait_for_signal() => {
            tracing::info!("server stopped before it served");
            return Ok(());
        }
    };
    supervisor.run(signals).await
}

/// Repeats `rollback` until it succeeds, or until a signal after the failure gives the final checkpoint up.
async fn retry_rollback(
    mut rollback: ManifestRollback<OsFileSystem>,
    cause: &WalError,
    signals: &mut ShutdownSignals,
) -> Result<(), ServerError> {
    // A signal from before the failure requested a graceful stop. The start has blocked the runtime,
    // which delivers such a signal only during the next wait.
    while timeout(ROLLBACK_RETRY_DELAY, signals.wait_for_interrupt()).await.is_ok() {}
    tracing::error!(
        error = %cause,
        "the start has failed, and may have invalidated the final checkpoint; retrying its rollback. \
         Repair the disk, or send SIGTERM to discard this server's rows"
    );
    loop {
        let signal = timeout(ROLLBACK_RETRY_DELAY, signals.wait_for_interrupt()).await;
        match rollback.write_manifest() {
            Ok(()) => {
                tracing::info!("the final checkpoint is valid again");
                return Ok(());
            }
            Err(error) if signal.is_ok() => {
                return Err(ServerError::Disk(format!(
                    "the final checkpoint may be lost: {error}"
                )));
            }
            Err(_) => {}
        }
    }
}

/// Passes the start's findings to the loaded `cores`. Fails if their cluster has another name than the seeds.
fn configure_workers(
    cores: &mut [stampede_worker::Worker],
    options: &ServerOptions,
    is_from_format_3: bool,
) -> Result<(), ServerError> {
    let saved_name = cores[0].get_identity().cluster.map(|cluster| cluster.id.get_name());
    if let Some((saved, expected)) = saved_name.zip(options.seeds.cluster_name)
        && saved != expected
    {
        return Err(ServerError::UnexpectedCluster { saved, expected });
    }
    for core in cores {
        core.set_expected_cluster_name(options.seeds.cluster_name);
        core.set_directory_origin(is_from_format_3);
    }
    Ok(())
}

/// Wherever it waits, a stop leaves the data directory valid. If the log cannot be made writable,
/// `retained_http` receives the HTTP service, so that `/healthz` answers during a rollback.
async fn start_threads(
    options: ServerOptions,
    budgets: Budgets,
    retained_http: &mut Option<HttpService>,
) -> Result<Supervisor, ServerError> {
    let start = Instant::now();
    let address = options.resolve_listen_address(&options.listen_address)?;
    let http_address = options.resolve_listen_address(&options.http_listen_address)?;
    let credentials = options.credentials_directory.as_deref().map(Credentials::load);
    let credentials = credentials.transpose()?.map(Arc::new);
    let DataDirectory { recovery, server_id: id, is_from_format_3 } =
        open_data_directory(&options)?;
    let (port, http_port) = (BoundPort::bind(address)?, BoundPort::bind(http_address)?);
    let info = ServerInfo {
        id,
        address: options.get_advertised_address(port.address),
        http_address: options.get_advertised_address(http_port.address),
        zone: options.zone.clone(),
        worker_count: options.worker_count,
    };
    let mut http = HttpService::start(
        &options,
        budgets,
        credentials.clone(),
        http_port.listen()?,
        port.address,
    )?;
    stampede_store::start_prefaulting(usize::from(options.worker_count).div_ceil(2))?;
    let incarnation = Incarnation(rand::random());
    let (recovery, mut cores) =
        load_data(recovery, &options, (&info, incarnation), &http, credentials.as_deref()).await?;
    stampede_store::avoid_page_fault_stalls();
    let cluster = cores[0].get_identity().cluster;
    configure_workers(&mut cores, &options, is_from_format_3)?;
    http.monitor.is_log_loaded.store(true, Ordering::Relaxed);

    let (workers, inputs) = (0..info.worker_count)
        .map(|_| create_worker_input())
        .collect::<io::Result<(Vec<_>, Vec<_>)>>()?;
    let (failure_sender, mut failures) = mpsc::channel(1);
    let (heartbeat_connections, heartbeat_receiver) = std::sync::mpsc::channel();
    let (sequencer_records, sequencer_receiver) = std::sync::mpsc::channel();
    let state = Arc::new(ServerState {
        sequencer_records,
        disk: DiskQueue::new(options.memory_limit_bytes),
        options,
        budgets,
        gateway_client_count: Arc::clone(&http.client_count),
        info,
        incarnation,
        cluster: cluster.map(Into::into).unwrap_or_default(),
        cluster_version: cores[0].get_identity().versions.active.0.into(),
        credentials,
        peer_incarnations: Default::default(),
        peer_addresses: Default::default(),
        workers,
        runtime: Handle::current(),
        start: Instant::now(),
        clock_origin: read_raw_monotonic_time(),
        join: Default::default(),
        dial_limiter: Default::default(),
        callbacks: Default::default(),
        heartbeat_connections,
        proxy_dials: Default::default(),
        full_queue_count: Default::default(),
        is_out_of_memory: Default::default(),
        is_memory_scarce: Default::default(),
        resources: stampede_worker::Resources { is_address_confirmed: false, ..Default::default() }
            .into(),
        is_stopping: Default::default(),
        proxy_count: Default::default(),
        refused_handshake_count: Default::default(),
        status_request: Default::default(),
        failure_sender,
    });
    let listener = tokio::net::TcpListener::from_std(port.listen()?)?;

    let disk_exit = spawn_disk_threads(&state).await?;
    spawn_heartbeat_thread(&state, &cores, heartbeat_receiver)?;
    let worker_exits = spawn_workers(&state, cores, inputs, &http)?;
    let acceptor =
        tokio::spawn(accept_connections(Arc::clone(&state), listener, budgets.max_handshake_count));
    if let Some(record) = recovery.get_cluster_record() {
        let needs_peer = state.options.settings.durability == Durability::Memory;
        tokio::select! {
            biased;
            error = http.wait_for_failure() => return Err(ServerError::Http(error)),
            Some(error) = failures.recv() => return Err(error),
            result = verify_cluster(&state, record, needs_peer) => result?,
        }
    }

    // With memory durability this invalidates the saved checkpoint, so nothing after it may fail.
    if let Err(error) = open_writable_log(&state, recovery, sequencer_receiver) {
        *retained_http = Some(http);
        return Err(error);
    }
    state.join.record_start();
    log_start(&state, cluster, start.elapsed());
    http.monitor.state.get_or_init(|| Arc::clone(&state));
    Ok(Supervisor { state, failures, http, acceptor, worker_exits, disk_exit })
}

/// Runs [`load_workers`] on another thread, and reports its progress meanwhile.
async fn load_data(
    mut recovery: Recovery<OsFileSystem>,
    options: &ServerOptions,
    (info, incarnation): (&ServerInfo, Incarnation),
    http: &HttpService,
    credentials: Option<&Credentials>,
) -> Result<(Recovery<OsFileSystem>, Vec<Worker>), ServerError> {
    let cluster_record = recovery.get_cluster_record().map(<[u8]>::to_vec);
    let replay = spawn_thread("replay".to_owned(), {
        let (options, info, monitor) = (options.clone(), info.clone(), Arc::clone(&http.monitor));
        move || {
            load_workers(&mut recovery, &options, (&info, incarnation), &monitor.load_counter)
                .map(|cores| (recovery, cores))
        }
    })?;
    let create_client = || create_cluster_client(&cluster_record?, options, credentials);
    tokio::select! {
        result = replay => result.expect("a panic aborts the process"),
        never = report_load_progress(&http.monitor.load_counter, info.id, create_client) => match never {},
    }
}

fn log_start(state: &ServerState, cluster: Option<ClusterInfo>, load_time: Duration) {
    let ServerInfo { id, address, http_address, zone, worker_count } = &state.info;
    tracing::info!(
        %id, address, http_address, zone, worker_count,
        cluster = cluster.map(|cluster| cluster.id.0),
        cluster_name = cluster.map(|cluster| tracing::field::display(cluster.id.get_name())),
        durability = %state.options.settings.durability,
        has_tls = state.credentials.is_some(),
        ?load_time,
        "server started"
    );
}

fn open_writable_log(
    state: &Arc<ServerState>,
    recovery: Recovery<OsFileSystem>,
    sequencer_records: std::sync::mpsc::Receiver<Vec<u8>>,
) -> Result<(), ServerError> {
    let (sequencer_file, _) = recovery.open_sequencer_file()?;
    let mut free_bytes = read_free_bytes(&state.options.data_directory);
    if recovery.reclaim_damaged_segments(free_bytes)? {
        free_bytes = read_free_bytes(&state.options.data_directory);
        tracing::warn!("removed the damaged-* files, because the log needs their space");
    }
    let mut log = recovery.finish().map_err(ServerError::LogOpening)?;
    if let Err(error) = log.reopen_last_segment(free_bytes) {
        tracing::warn!(%error, "cannot continue the last segment; starting a new one");
    }
    spawn_sequencer_thread(
        Arc::clone(state),
        (log.share_file_system(), sequencer_file),
        sequencer_records,
    )?;
    state.disk.open_log(log, state.info.worker_count);
    Ok(())
}

/// The threads run once the log is open.
async fn spawn_disk_threads(
    state: &Arc<ServerState>,
) -> io::Result<oneshot::Receiver<Result<(), WalError>>> {
    let is_durable = state.options.settings.durability == Durability::Disk;
    let (disk_state, (start_sender, disk_start)) = (Arc::clone(state), oneshot::channel());
    let disk_exit = spawn_thread("disk".to_owned(), move || {
        let report = |index, report| disk_state.send_message(index, Message::Synced(report));
        match disk_state.disk.run_disk_thread(|result| drop(start_sender.send(result)), report) {
            Err(error) if !is_durable => disk_state.disk.retry_close(error),
            result => result,
        }
    })?;
    disk_start.await.expect("a panic aborts the process")?;
    Ok(disk_exit)
}

type WorkerInput = (Poll, Mailbox<Message>);

fn create_worker_input() -> io::Result<(WorkerHandle, WorkerInput)> {
    let poll = Poll::new()?;
    let (sender, mailbox) = create_mailbox(poll.registry())?;
    Ok((WorkerHandle::new(sender), (poll, mailbox)))
}

/// The workers run once the log is open.
fn spawn_workers(
    state: &Arc<ServerState>,
    cores: Vec<Worker>,
    inputs: Vec<WorkerInput>,
    http: &HttpService,
) -> io::Result<Vec<oneshot::Receiver<()>>> {
    let cpus = &state.options.cpus;
    let spawn_worker = |((core, input), index): ((Worker, WorkerInput), u16)| {
        let gateway = http.create_host(index, input.0.registry())?;
        let worker = WorkerLoop::new(index, core, Arc::clone(state), gateway, input)?;
        // More workers than CPUs are left to the scheduler.
        let cpu = (cpus.len() >= state.workers.len()).then(|| cpus[usize::from(index)]);
        spawn_thread(format!("worker-{index}"), move || {
            if let Err(error) = restrict_to_cpus(cpu.as_slice()) {
                tracing::warn!(cpu, %error, "cannot pin the worker");
            }
            worker.run();
        })
    };
    cores.into_iter().zip(inputs).zip(0..).map(spawn_worker).collect()
}
