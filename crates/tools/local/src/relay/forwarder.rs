//! One thread of a relay.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use slab::Slab;

/// A stream is not read while this much of its input is undelivered. It is Linux's largest send buffer.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const READ_BUFFER_BYTES: usize = 64 << 10;
/// Few reads lie between two checks for due bytes.
const EVENT_CAPACITY: usize = 8;
/// The longest time until an idle thread notices that its relay is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
/// A thread wakes this long before bytes are due and then spins, because a wakeup takes time.
const SPIN_DURATION: Duration = Duration::from_micros(60);
const WAKER_TOKEN: Token = Token(usize::MAX);
const TIMER_TOKEN: Token = Token(usize::MAX - 1);

/// One socket of a relayed connection, and its input on the way to the other socket.
struct Endpoint {
    stream: TcpStream,
    input: VecDeque<u8>,
    /// When each read is due, and its length. A length of 0 is the end of the stream.
    delayed_reads: VecDeque<(Instant, usize)>,
    /// The length of the prefix of `input` whose delay has passed.
    due_length: usize,
    is_readable: bool,
    /// Whether the end of the stream follows the unread input, without a further event.
    is_read_closed: bool,
    state: InputState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum InputState {
    Open,
    EndRead,
    EndDue,
    EndDelivered,
}

impl Endpoint {
    fn new(stream: std::net::TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        Ok(Self {
            stream: TcpStream::from_std(stream),
            input: VecDeque::new(),
            delayed_reads: VecDeque::new(),
            due_length: 0,
            is_readable: false,
            is_read_closed: false,
            state: InputState::Open,
        })
    }

    /// Queues the available input until `due_time`. Returns whether there was any.
    fn read_input(&mut self, buffer: &mut [u8], due_time: Instant) -> bool {
        let read_count = self.delayed_reads.len();
        while self.is_readable
            && self.state == InputState::Open
            && self.input.len() < MAX_QUEUED_BYTES
        {
            match self.stream.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
                Ok(0) | Err(_) => {
                    self.state = InputState::EndRead;
                    self.delayed_reads.push_back((due_time, 0));
                }
                Ok(length) => {
                    self.is_readable = length == buffer.len() || self.is_read_closed;
                    self.input.extend(&buffer[..length]);
                    self.delayed_reads.push_back((due_time, length));
                }
            }
        }
        self.delayed_reads.len() > read_count
    }

    /// Writes the input that is due at `now`. It is discarded if `destination` is closed.
    fn deliver_input(&mut self, mut destination: &TcpStream, now: Instant) {
        while let Some((_, length)) = self.delayed_reads.pop_front_if(|(time, _)| *time <= now) {
            self.due_length += length;
            if length == 0 {
                self.state = InputState::EndDue;
            }
        }
        while self.due_length > 0 {
            let bytes = self.input.as_slices().0;
            let length = match destination.write(&bytes[..self.due_length.min(bytes.len())]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                result => result.unwrap_or(self.due_length),
            };
            self.input.drain(..length);
            self.due_length -= length;
        }
        if self.state == InputState::EndDue {
            self.state = InputState::EndDelivered;
            destination.shutdown(Shutdown::Write).ok();
        }
    }
}

/// Forwards the bytes of its connections in both directions, each after a constant delay.
pub struct Forwarder {
    delay: Duration,
    poll: Poll,
    new_connections: Receiver<[std::net::TcpStream; 2]>,
    /// The token of an endpoint is twice its connection's key, plus its index.
    connections: Slab<[Endpoint; 2]>,
    /// When to advance which connection. The delay is constant, so the times ascend.
    timers: VecDeque<(Instant, usize)>,
    /// Ends a poll, whose own timeout has a resolution of one millisecond.
    timer_descriptor: OwnedFd,
    armed_due_time: Option<Instant>,
    buffer: Vec<u8>,
}

impl Forwarder {
    pub(super) fn new(
        delay: Duration,
        new_connections: Receiver<[std::net::TcpStream; 2]>,
    ) -> io::Result<(Self, Waker)> {
        let (poll, buffer) = (Poll::new()?, vec![0; READ_BUFFER_BYTES]);
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let timer_descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(
            &mut SourceFd(&timer_descriptor.as_raw_fd()),
            TIMER_TOKEN,
            Interest::READABLE,
        )?;
        let (connections, timers, armed_due_time) = Default::default();
        Ok((
            Self {
                delay,
                poll,
                new_connections,
                connections,
                timers,
                timer_descriptor,
                armed_due_time,
                buffer,
            },
            waker,
        ))
    }

    /// Runs until the relay is dropped.
    pub fn forward_bytes(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(EVENT_CAPACITY);
        loop {
            let now = Instant::now();
            while let Some((_, key)) = self.timers.pop_front_if(|(time, _)| *time <= now) {
                self.advance_connection(key);
            }
            match self.new_connections.try_recv() {
                Ok(streams) => {
                    self.add_connection(streams)?;
                    continue;
                }
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            let timeout = self.arm_timer()?;
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                let (key, index) = (event.token().0 / 2, event.token().0 % 2);
                if let Some(endpoints) = self.connections.get_mut(key) {
                    endpoints[index].is_readable |= event.is_readable() || event.is_read_closed();
                    endpoints[index].is_read_closed |= event.is_read_closed();
                    self.advance_connection(key);
                }
            }
        }
    }

    /// Schedules the wakeup for the next due bytes, and returns the timeout of the next poll.
    fn arm_timer(&mut self) -> io::Result<Duration> {
        let Some(&(due_time, _)) = self.timers.front() else { return Ok(IDLE_TIMEOUT) };
        let sleep_duration = due_time.saturating_duration_since(Instant::now() + SPIN_DURATION);
        if sleep_duration.is_zero() {
            return Ok(Duration::ZERO);
        }
        if self.armed_due_time.replace(due_time) != Some(due_time) {
            let it_value = sleep_duration.try_into().map_err(io::Error::other)?;
            let time = Itimerspec { it_interval: Default::default(), it_value };
            timerfd_settime(&self.timer_descriptor, TimerfdTimerFlags::empty(), &time)?;
        }
        Ok(IDLE_TIMEOUT)
    }

    fn add_connection(&mut self, [first, second]: [std::net::TcpStream; 2]) -> io::Result<()> {
        let key = self.connections.insert([Endpoint::new(first)?, Endpoint::new(second)?]);
        for (index, endpoint) in self.connections[key].iter_mut().enumerate() {
            let interest = Interest::READABLE | Interest::WRITABLE;
            self.poll.registry().register(
                &mut endpoint.stream,
                Token(2 * key + index),
                interest,
            )?;
        }
        Ok(())
    }

    fn advance_connection(&mut self, key: usize) {
        let Some([first, second]) = self.connections.get_mut(key) else { return };
        let now = Instant::now();
        first.deliver_input(&second.stream, now);
        second.deliver_input(&first.stream, now);
        let due_time = Instant::now() + self.delay;
        if first.read_input(&mut self.buffer, due_time)
            | second.read_input(&mut self.buffer, due_time)
        {
            self.timers.push_back((due_time, key));
        }
        if [first.state, second.state] == [InputState::EndDelivered; 2] {
            self.connections.remove(key);
        }
    }
}
