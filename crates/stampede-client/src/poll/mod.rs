//! A single-threaded client without a runtime, for callers that have their own event loop.

mod resolver;
mod sockets;
mod stream;

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant, SystemTime};

use mio::{Events, Poll};
use stampede_protocol::client_secret::ClientSecret;
use stampede_protocol::time::Timestamp;

use self::sockets::Sockets;
pub use self::stream::Stream;
use crate::machine::{ClientMachine, MachineOptions, Reply};
use crate::options::ClientOptions;

const EVENT_CAPACITY: usize = 1024;

/// A [`ClientMachine`] on real sockets. `T` is the token that identifies a request to its caller.
///
/// ```no_run
/// # use stampede_client::{ClientOptions, PollClient, Transaction, TransactionOptions};
/// let mut client = PollClient::new(ClientOptions::new(["5e1f09c3@127.0.0.1:7400"]))?;
/// let mut read = Transaction::new();
/// read.get(("stock", "sku-7"));
/// client.get_machine().execute(&read, &TransactionOptions::default(), "my token");
/// let (token, reply) = loop {
///     client.poll(None)?;
///     if let Some(completion) = client.poll_completion() {
///         break completion;
///     }
/// };
/// # Ok::<(), std::io::Error>(())
/// ```
pub struct PollClient<T> {
    machine: ClientMachine<T>,
    poll: Poll,
    events: Events,
    sockets: Sockets,
    origin: Instant,
}

impl<T> PollClient<T> {
    /// Creates a client, which connects when it gets its first request.
    pub fn new(options: ClientOptions) -> io::Result<Self> {
        (options.validate_addresses())
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error.message))?;
        let wall_clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let draw_random =
            || rand::TryRngCore::try_next_u64(&mut rand::rngs::OsRng).map_err(io::Error::other);
        let machine_options = MachineOptions {
            addresses: options.addresses.clone(),
            // Not the thread's generator, whose state a forked process shares with its parent.
            seed: draw_random()?,
            secret: ClientSecret(draw_random()?),
            wall_clock_us: wall_clock.as_micros() as u64,
            settings: options.settings,
        };
        let poll = Poll::new()?;
        let mut machine = ClientMachine::new(machine_options, Timestamp::default());
        machine.set_cluster_name(options.cluster_name);
        Ok(Self {
            machine,
            sockets: Sockets::new(poll.registry(), options)?,
            poll,
            events: Events::with_capacity(EVENT_CAPACITY),
            origin: Instant::now(),
        })
    }

    /// Returns the machine, set to the current time, for submitting requests.
    #[inline]
    pub fn get_machine(&mut self) -> &mut ClientMachine<T> {
        self.machine.begin_turn(self.read_clock());
        &mut self.machine
    }

    /// Returns the next finished request.
    #[inline]
    pub fn poll_completion(&mut self) -> Option<(T, Reply)> {
        self.machine.poll_completion()
    }

    /// Sends the submitted requests, without the system call that looks for input. It runs no timer,
    /// because unread input would look like a silent server.
    pub fn flush_requests(&mut self) {
        self.sockets.flush_output(&mut self.machine);
    }

    /// Sends the submitted requests, waits for input or a timer for at most `max_wait`, and handles
    /// it. The wait is rounded up to a millisecond, and skipped if a request has finished.
    pub fn poll(&mut self, max_wait: Option<Duration>) -> io::Result<()> {
        self.flush_requests();
        let mut wait = match self.get_deadline() {
            _ if self.machine.has_completions() => Some(Duration::ZERO),
            None => max_wait,
            Some(deadline) => {
                let until_deadline = deadline.saturating_duration_since(Instant::now());
                Some(max_wait.map_or(until_deadline, |max_wait| max_wait.min(until_deadline)))
            }
        };
        loop {
            match self.poll.poll(&mut self.events, wait) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                    wait = Some(Duration::ZERO);
                    continue;
                }
                result => result?,
            }
            self.machine.begin_turn(self.read_clock());
            let mut event_count = 0;
            for event in &self.events {
                self.sockets.handle_event(event, &mut self.machine);
                event_count += 1;
            }
            if event_count < EVENT_CAPACITY {
                break;
            }
            wait = Some(Duration::ZERO);
        }
        self.machine.sample_uploads(|id| self.sockets.count_unacknowledged_bytes(id));
        self.machine.finish_turn();
        self.sockets.flush_output(&mut self.machine);
        Ok(())
    }

    /// Returns when [`Self::poll`] is due even if no input arrives.
    pub fn get_deadline(&self) -> Option<Instant> {
        let deadline = self.machine.get_deadline();
        let offset = Duration::from_micros(deadline.0);
        self.origin.checked_add(offset).filter(|_| deadline != Timestamp::NEVER)
    }

    #[inline]
    fn read_clock(&self) -> Timestamp {
        Timestamp::default() + self.origin.elapsed()
    }
}

/// The descriptor becomes readable when [`PollClient::poll`] has input to handle.
impl<T> AsRawFd for PollClient<T> {
    fn as_raw_fd(&self) -> RawFd {
        self.poll.as_raw_fd()
    }
}
