//! One connection to a server, and its channels.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use stampede_client::{ClientOptions, Connection};
use stampede_protocol::channel::{ChannelId, Multiplexer};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest};
use tokio::sync::Notify;

use crate::encode_refusal;

/// How often a connection is closed if it has no channel. Until then, short-lived clients reuse it.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// The read buffer of a client doubles from the first size to the second whenever a read fills it.
const MIN_READ_BYTES: usize = 2 << 10;
const MAX_READ_BYTES: usize = 64 << 10;

#[derive(Default)]
struct State {
    /// The owner of a channel wakes its task.
    multiplexer: Multiplexer<Arc<Notify>>,
    last_id: ChannelId,
    /// When the first channel since the last input was opened.
    unanswered_since: Option<Instant>,
    has_ended: bool,
}

pub(crate) struct Upstream {
    state: Mutex<State>,
    /// The connection counts as failed if a new channel gets no answer within this time.
    answer_timeout: Duration,
    output_signal: Notify,
    end_signal: Notify,
}

impl Upstream {
    pub fn new(answer_timeout: Duration) -> Self {
        let [output_signal, end_signal] = Default::default();
        Self { state: Mutex::default(), answer_timeout, output_signal, end_signal }
    }

    /// Returns `None` if the connection has ended. A silent one ends here, as a client's own would.
    pub fn open_channel(self: &Arc<Self>) -> Option<Channel> {
        let mut state = self.lock_state();
        let silence = state.unanswered_since.get_or_insert_with(Instant::now).elapsed();
        if state.has_ended || silence >= self.answer_timeout {
            self.end_signal.notify_one();
            return None;
        }
        state.last_id += 1;
        let channel =
            Channel { upstream: Arc::clone(self), id: state.last_id, signal: Arc::default() };
        state.multiplexer.open_channel(channel.id, Arc::clone(&channel.signal));
        self.output_signal.notify_one();
        Some(channel)
    }

    /// Connects to `address`, and carries the channels until the connection ends.
    pub async fn run_connection(self: Arc<Self>, address: String, options: ClientOptions) {
        let final_input = match Connection::connect_multiplexer(&address, &options).await {
            Ok(transport) => {
                let (reader, writer) = tokio::io::split(transport);
                let result = tokio::select! {
                    result = self.receive_frames(reader) => result,
                    result = self.send_frames(writer) => result,
                    () = self.wait_until_idle() => Ok(()),
                    () = self.end_signal.notified() => Err(ErrorKind::TimedOut.into()),
                };
                if let Err(error) = result {
                    tracing::warn!(address, %error, "connection to a server ended");
                }
                Vec::new()
            }
            // No channel has had any input, so this answers the request of each.
            Err(error) => encode_refusal(error),
        };
        let mut state = self.lock_state();
        state.has_ended = true;
        state.multiplexer.end_channels(&final_input);
        state.multiplexer.iterate_owners().for_each(|signal| signal.notify_one());
    }

    async fn receive_frames(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut input = Vec::new();
        loop {
            input.reserve(MAX_READ_BYTES);
            if reader.read_buf(&mut input).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let mut state = self.lock_state();
            state.unanswered_since = None;
            let consumed =
                state.multiplexer.handle_frames(&input, |_, signal, _| signal.notify_one());
            input.drain(..consumed.map_err(io::Error::other)?);
        }
    }

    /// This task runs after those of all clients that are ready, so one write carries their requests.
    async fn send_frames(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut output = Vec::new();
        loop {
            self.output_signal.notified().await;
            std::mem::swap(&mut output, &mut self.lock_state().multiplexer.output);
            writer.write_all(&output).await?;
            writer.flush().await?;
            output.clear();
            output.shrink_to(MAX_READ_BYTES);
        }
    }

    async fn wait_until_idle(&self) {
        loop {
            tokio::time::sleep(IDLE_CHECK_INTERVAL).await;
            if self.lock_state().multiplexer.iterate_owners().len() == 0 {
                return;
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic aborts the process")
    }

    /// Runs `update`, and has the frames that it produces sent.
    fn update_multiplexer<T>(&self, update: impl FnOnce(&mut Multiplexer<Arc<Notify>>) -> T) -> T {
        let multiplexer = &mut self.lock_state().multiplexer;
        let had_output = !multiplexer.output.is_empty();
        let result = update(multiplexer);
        if !had_output && !multiplexer.output.is_empty() {
            self.output_signal.notify_one();
        }
        result
    }
}

/// The channel of one client connection. Dropping it closes the channel.
pub(crate) struct Channel {
    upstream: Arc<Upstream>,
    id: ChannelId,
    signal: Arc<Notify>,
}

impl Channel {
    /// Copies bytes between `socket` and the channel until either ends.
    pub async fn relay_bytes(self, socket: UnixStream) -> io::Result<()> {
        // With an interest in writing, every read of the client would be an event.
        let socket = register_socket(socket, Interest::READABLE)?;
        let (mut buffer, mut read_bytes) = (vec![0; MIN_READ_BYTES], 0);
        loop {
            let mut write_error = None;
            let (unwritten_bytes, credit_bytes) = self.upstream.update_multiplexer(|multiplexer| {
                multiplexer.send_data(self.id, &buffer[..read_bytes]);
                let write_part = |part: &[u8]| {
                    socket
                        .get_ref()
                        .write(part)
                        .map_err(|error| write_error = Some(error))
                        .unwrap_or(0)
                };
                (multiplexer.consume_input(self.id, write_part), multiplexer.get_credit(self.id))
            });
            write_error
                .filter(|error| error.kind() != ErrorKind::WouldBlock)
                .map_or(Ok(()), Err)?;
            let Some(unwritten_bytes) = unwritten_bytes else { return Ok(()) };
            if read_bytes == buffer.len() {
                buffer.resize((2 * read_bytes).min(MAX_READ_BYTES), 0);
            }
            let max_bytes = buffer.len().min(credit_bytes);
            read_bytes = tokio::select! {
                biased;
                result = read_input(&socket, &mut buffer[..max_bytes]), if max_bytes > 0 => match result? {
                    0 => return Ok(()),
                    read_bytes => read_bytes,
                },
                () = self.signal.notified() => 0,
                result = wait_until_writable(socket.get_ref()), if unwritten_bytes > 0 => result.map(|()| 0)?,
            };
        }
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.upstream.update_multiplexer(|multiplexer| multiplexer.close_channel(self.id));
    }
}

/// Reads into `buffer` once `socket` has input. Returns 0 at its end.
async fn read_input(socket: &AsyncFd<UnixStream>, buffer: &mut [u8]) -> io::Result<usize> {
    loop {
        let mut readiness = std::future::poll_fn(|context| socket.poll_read_ready(context)).await?;
        if let Ok(result) = readiness.try_io(|socket| socket.get_ref().read(buffer)) {
            // A short read empties the socket, which saves a system call.
            if result.as_ref().is_ok_and(|&read_bytes| read_bytes < buffer.len()) {
                readiness.clear_ready();
            }
            return result;
        }
    }
}

async fn wait_until_writable(socket: &UnixStream) -> io::Result<()> {
    register_socket(socket.try_clone()?, Interest::WRITABLE)?.writable().await.map(drop)
}

#[expect(
    unsafe_code,
    reason = "tokio's own socket types are always registered for both directions"
)]
fn register_socket(socket: UnixStream, interest: Interest) -> io::Result<AsyncFd<UnixStream>> {
    // SAFETY: `socket` owns its descriptor, and nothing in this module replaces it within the result.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}
