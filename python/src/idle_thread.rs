//! Runs the runtime of a blocking client between its calls, for its timers and its prefetches.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::Notify;

use crate::request::lock_mutex;

/// How long the thread leaves the runtime to the callers after each of their calls.
const TAKEOVER_DELAY: Duration = Duration::from_millis(10);

pub struct IdleThread {
    /// Locked while the thread runs it.
    runtime: Mutex<Option<Arc<tokio::runtime::Runtime>>>,
    is_stopped: AtomicBool,
    yield_request: Notify,
}

impl IdleThread {
    pub fn spawn_thread(runtime: Arc<tokio::runtime::Runtime>) -> std::io::Result<Arc<Self>> {
        let runtime = Mutex::new(Some(runtime));
        let state =
            Arc::new(Self { runtime, is_stopped: false.into(), yield_request: Notify::new() });
        let thread_state = state.clone();
        std::thread::Builder::new()
            .name("stampede".into())
            .spawn(move || thread_state.run_thread())?;
        Ok(state)
    }

    fn run_thread(&self) {
        loop {
            std::thread::sleep(TAKEOVER_DELAY);
            match &*lock_mutex(&self.runtime) {
                Some(runtime) if !self.is_stopped.load(Ordering::SeqCst) => {
                    runtime.block_on(self.yield_request.notified());
                }
                _ => return,
            }
        }
    }

    /// Lets the calling thread run the runtime itself.
    pub fn yield_runtime(&self) {
        self.yield_request.notify_one();
    }

    /// Returns once the thread no longer refers to the runtime.
    pub fn stop_thread(&self) {
        self.is_stopped.store(true, Ordering::SeqCst);
        self.yield_runtime();
        *lock_mutex(&self.runtime) = None;
    }
}
