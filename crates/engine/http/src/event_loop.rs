//! An event loop that has its own thread, and that another thread may run in its place.

use std::io;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread::Thread;
use std::time::Duration;

use rustix::thread::{sched_getaffinity, sched_setaffinity};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, oneshot};

/// The most tasks that run between two polls of the sockets. It bounds the delay of a host.
const TASKS_PER_POLL: u32 = 32;
/// The loop's own thread resumes once no other thread has run the loop for this time.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(20);

/// Runs some of the gateway's connections, and their cluster client.
pub struct EventLoop {
    /// Locked by the thread that runs the loop. `None` once the loop has stopped.
    runtime: Mutex<Option<Runtime>>,
    pub(crate) handle: Handle,
    /// Notified each time that another thread tries to run the loop.
    host_signal: Notify,
    own_thread: OnceLock<Thread>,
    transaction_count: AtomicU64,
}

/// A failed start drops the loop within another runtime, where a blocking shutdown would panic.
impl Drop for EventLoop {
    fn drop(&mut self) {
        if let Some(runtime) = self.lock_runtime().take() {
            runtime.shutdown_background();
        }
    }
}

impl EventLoop {
    /// Creates a loop without tasks, for the CPUs of the calling thread.
    pub fn new() -> io::Result<Self> {
        let cpus = sched_getaffinity(None)?;
        // One blocking thread bounds the large bodies that are parsed or encoded at once.
        let runtime = Builder::new_current_thread()
            .event_interval(TASKS_PER_POLL)
            .max_blocking_threads(1)
            .thread_name("http-json")
            // It would otherwise inherit the single CPU of a pinned host.
            .on_thread_start(move || _ = sched_setaffinity(None, &cpus))
            .enable_all()
            .build()?;
        Ok(Self {
            handle: runtime.handle().clone(),
            runtime: Mutex::new(Some(runtime)),
            host_signal: Notify::new(),
            own_thread: OnceLock::new(),
            transaction_count: AtomicU64::new(0),
        })
    }

    /// Starts the loop's own thread. The loop stops, and the result completes, when `task` has ended.
    pub(crate) fn spawn_thread(
        self: &Arc<Self>,
        name: String,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> io::Result<oneshot::Receiver<()>> {
        let (event_loop, (exit_sender, exit)) = (Arc::clone(self), oneshot::channel());
        let task = crate::budget::join_task(self.handle.spawn(task));
        let thread = std::thread::Builder::new().name(name).spawn(move || {
            event_loop.run_until(task);
            drop(exit_sender);
            event_loop.lock_runtime().take();
        })?;
        self.own_thread.get_or_init(|| thread.thread().clone());
        Ok(exit)
    }

    /// Runs the loop whenever no other thread does, until `end` completes.
    fn run_until(&self, end: impl Future<Output = ()>) {
        let mut end = pin!(end);
        loop {
            let is_interrupted = async {
                tokio::select! {
                    () = &mut end => false,
                    () = self.host_signal.notified() => true,
                }
            };
            if !self.lock_runtime().as_ref().is_some_and(|runtime| runtime.block_on(is_interrupted))
            {
                return;
            }
            std::thread::park_timeout(TAKEOVER_TIMEOUT);
            while self.take_host_signal() {
                std::thread::park_timeout(TAKEOVER_TIMEOUT);
            }
        }
    }

    /// Pauses the loop's own thread, and runs the loop until `end` completes. Returns `false`, without
    /// waiting, if that thread has yet to pause or the loop has stopped.
    pub(crate) fn try_run_until(&self, end: impl Future<Output = ()>) -> bool {
        self.host_signal.notify_one();
        let runtime = self.runtime.try_lock();
        runtime.is_ok_and(|runtime| runtime.as_ref().map(|runtime| runtime.block_on(end)).is_some())
    }

    /// Lets the loop's own thread continue without its timeout.
    pub(crate) fn resume_own_thread(&self) {
        self.take_host_signal();
        self.own_thread.get().inspect(|thread| thread.unpark());
    }

    pub(crate) fn count_transaction(&self) {
        self.transaction_count.fetch_add(1, Relaxed);
    }

    /// Returns the number of transactions since the last call.
    pub(crate) fn take_transaction_count(&self) -> u64 {
        self.transaction_count.swap(0, Relaxed)
    }

    fn take_host_signal(&self) -> bool {
        pin!(self.host_signal.notified()).enable()
    }

    fn lock_runtime(&self) -> MutexGuard<'_, Option<Runtime>> {
        self.runtime.lock().expect("no holder of the lock panics")
    }
}
