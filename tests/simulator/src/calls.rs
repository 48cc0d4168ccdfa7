//! Runs the calls of the public [`Client`] on a simulated client's machine and clock.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_client::Client;
use stampede_client::embedding::{Command, ReplySender, Runtime};
use stampede_client::machine::{ClientMachine, MachineOptions, Reply};
use stampede_protocol::time::Timestamp;
use tokio::sync::{mpsc, oneshot};

/// Holds the value of a call once that has ended.
#[derive(Debug)]
pub struct CallTicket<V>(pub(crate) oneshot::Receiver<V>);

impl<V> CallTicket<V> {
    /// Returns whether the call has ended.
    pub fn is_finished(&self) -> bool {
        !self.0.is_empty()
    }
}

#[derive(Debug)]
struct RuntimeState {
    now: Timestamp,
    rng: SmallRng,
    /// Dropping a sender ends its timer.
    timers: BTreeMap<Timestamp, Vec<oneshot::Sender<()>>>,
}

#[derive(Debug)]
struct SimulatedRuntime {
    /// Stands for the time 0. Calls use only differences, so its real value has no effect.
    origin: Instant,
    wall_clock_offset_us: u64,
    state: Mutex<RuntimeState>,
    new_tasks: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    is_woken: AtomicBool,
}

impl SimulatedRuntime {
    fn lock_state(&self) -> MutexGuard<'_, RuntimeState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

impl Wake for SimulatedRuntime {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Relaxed);
    }
}

impl Runtime for SimulatedRuntime {
    fn read_clock(&self) -> Instant {
        self.origin + Duration::from_micros(self.lock_state().now.0)
    }

    fn read_unix_time(&self) -> Duration {
        Duration::from_micros(self.lock_state().now.0.wrapping_add(self.wall_clock_offset_us))
    }

    fn draw_random(&self) -> u64 {
        self.lock_state().rng.random()
    }

    fn start_timer(&self, delay: Duration) -> BoxFuture<'static, ()> {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.lock_state());
        let deadline = state.now + delay;
        state.timers.entry(deadline).or_default().push(sender);
        receiver.map(drop).boxed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        drop(self.new_tasks.send(task));
        self.is_woken.store(true, Ordering::Relaxed);
    }
}

/// The tasks of one client process.
pub(crate) struct CallExecutor {
    client: Client,
    runtime: Arc<SimulatedRuntime>,
    commands: mpsc::UnboundedReceiver<Command>,
    new_tasks: mpsc::UnboundedReceiver<BoxFuture<'static, ()>>,
    tasks: FuturesUnordered<BoxFuture<'static, ()>>,
    reply_senders: BTreeMap<u64, ReplySender>,
}

impl CallExecutor {
    pub fn new(options: &MachineOptions, now: Timestamp) -> Self {
        let ((command_sender, commands), (task_sender, new_tasks)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let rng = SmallRng::seed_from_u64(!options.seed);
        let runtime = Arc::new(SimulatedRuntime {
            origin: Instant::now(),
            wall_clock_offset_us: options.wall_clock_us.wrapping_sub(now.0),
            state: RuntimeState { now, rng, timers: BTreeMap::new() }.into(),
            new_tasks: task_sender,
            is_woken: false.into(),
        });
        Self {
            client: Client::with_runtime(options.settings, runtime.clone(), command_sender),
            runtime,
            commands,
            new_tasks,
            tasks: FuturesUnordered::new(),
            reply_senders: BTreeMap::new(),
        }
    }

    /// Starts the future of `create_call` in the next turn.
    pub fn start_call<F: Future<Output: Send> + Send + 'static>(
        &self,
        create_call: impl FnOnce(Client) -> F,
        now: Timestamp,
    ) -> CallTicket<F::Output> {
        self.runtime.lock_state().now = now;
        let (sender, receiver) = oneshot::channel();
        let call = create_call(self.client.clone());
        self.runtime.spawn_task(call.map(|value| drop(sender.send(value))).boxed());
        CallTicket(receiver)
    }

    /// Runs the tasks until each waits for a reply or a timer. Their requests get tokens after `last_token`.
    pub fn run_tasks(
        &mut self,
        machine: &mut ClientMachine<u64>,
        last_token: &mut u64,
        now: Timestamp,
    ) {
        if self.get_deadline() > now {
            return;
        }
        let mut state = self.runtime.lock_state();
        state.now = now;
        state.timers.extract_if(..=now, |_, _| true).for_each(drop);
        drop(state);
        let waker = Waker::from(self.runtime.clone());
        while self.runtime.is_woken.swap(false, Ordering::Relaxed) {
            self.tasks.extend(std::iter::from_fn(|| self.new_tasks.try_recv().ok()));
            while let Poll::Ready(Some(())) =
                self.tasks.poll_next_unpin(&mut Context::from_waker(&waker))
            {}
            while let Ok(command) = self.commands.try_recv() {
                command(machine, &mut |sender| {
                    *last_token += 1;
                    self.reply_senders.insert(*last_token, sender);
                    *last_token
                });
            }
        }
    }

    /// Passes `reply` to the task that waits for it, if that still does.
    pub fn deliver_reply(&mut self, token: u64, reply: Reply) {
        drop(
            self.reply_senders.remove(&token).expect("a request has exactly one reply").send(reply),
        );
    }

    /// Returns when [`Self::run_tasks`] is due.
    pub fn get_deadline(&self) -> Timestamp {
        if self.runtime.is_woken.load(Ordering::Relaxed) {
            return Timestamp::default();
        }
        self.runtime.lock_state().timers.keys().next().copied().unwrap_or(Timestamp::NEVER)
    }
}
