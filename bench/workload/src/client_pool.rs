//! The clients of one generator thread. Each has its own connections, as separate processes would.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use stampede_client::machine::{ClientMachine, Reply};
use stampede_client::{ClientOptions, PollClient};

/// How often the deadlines of all clients are checked.
const TIMER_PERIOD: Duration = Duration::from_millis(2);

pub(crate) struct ClientPool<T> {
    clients: Vec<PollClient<T>>,
    poll: Poll,
    events: Events,
    /// The clients with requests to send.
    sending_indexes: Vec<usize>,
    /// The clients that may have finished requests.
    polled_indexes: Vec<usize>,
    next_timer_check: Instant,
    last_selected_index: usize,
}

impl<T> ClientPool<T> {
    pub fn new(options: &ClientOptions, client_count: usize) -> io::Result<Self> {
        let poll = Poll::new()?;
        let create_client = |index| {
            let client = PollClient::new(options.clone())?;
            if client_count > 1 {
                poll.registry().register(
                    &mut SourceFd(&client.as_raw_fd()),
                    Token(index),
                    Interest::READABLE,
                )?;
            }
            Ok(client)
        };
        Ok(Self {
            clients: (0..client_count).map(create_client).collect::<io::Result<_>>()?,
            poll,
            events: Events::with_capacity(client_count),
            sending_indexes: Vec::new(),
            polled_indexes: Vec::new(),
            next_timer_check: Instant::now(),
            last_selected_index: 0,
        })
    }

    /// Returns the number of clients.
    pub fn get_client_count(&self) -> usize {
        self.clients.len()
    }

    /// Returns the index of the next client in rotation.
    #[inline]
    pub fn select_client(&mut self) -> usize {
        self.last_selected_index =
            self.last_selected_index.checked_sub(1).unwrap_or(self.clients.len() - 1);
        self.last_selected_index
    }

    /// Returns the machine of the client `index`, whose requests the next [`Self::poll`] sends.
    #[inline]
    pub fn get_machine(&mut self, index: usize) -> &mut ClientMachine<T> {
        if self.sending_indexes.last() != Some(&index) {
            self.sending_indexes.push(index);
        }
        self.clients[index].get_machine()
    }

    /// Like [`PollClient::poll`], for all clients.
    pub fn poll(&mut self, max_wait: Duration) -> io::Result<()> {
        if let [client] = &mut self.clients[..] {
            self.polled_indexes.push(0);
            return client.poll(Some(max_wait));
        }
        self.sending_indexes.iter().for_each(|&index| self.clients[index].flush_requests());
        self.polled_indexes.append(&mut self.sending_indexes);
        match self.poll.poll(&mut self.events, Some(max_wait.min(TIMER_PERIOD))) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        let (start, now) = (self.polled_indexes.len(), Instant::now());
        self.polled_indexes.extend(self.events.iter().map(|event| event.token().0));
        if now >= self.next_timer_check {
            self.next_timer_check = now + TIMER_PERIOD;
            let is_due = |&index: &usize| {
                self.clients[index].get_deadline().is_some_and(|deadline| deadline <= now)
            };
            self.polled_indexes.extend((0..self.clients.len()).filter(is_due));
        }
        let mut due_indexes = self.polled_indexes[start..].iter();
        due_indexes.try_for_each(|&index| self.clients[index].poll(Some(Duration::ZERO)))
    }

    /// Returns the next finished request.
    #[inline]
    pub fn poll_completion(&mut self) -> Option<(T, Reply)> {
        loop {
            if let Some(completion) = self.clients[*self.polled_indexes.last()?].poll_completion() {
                return Some(completion);
            }
            self.polled_indexes.pop();
        }
    }
}
