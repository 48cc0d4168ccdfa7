//! Channels: many client connections within one connection from `stampede proxy` to a server.
//!
//! A channel is a reliable, ordered byte stream that may close, like a TCP connection, and carries the
//! same frames. Each has its own flow control, so a client that stops reading delays no other.

use std::collections::{HashMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::frame::{Frame, FrameError, write_frame};
use crate::id::PartitionId;

/// The bytes of one channel and direction that may be sent and not yet consumed.
pub const WINDOW_BYTES: usize = 256 << 10;
/// The most data in one frame.
const MAX_DATA_BYTES: usize = 32 << 10;
const MAX_BODY_BYTES: usize = MAX_DATA_BYTES + 32;
/// An empty input buffer keeps at most this capacity.
const MAX_IDLE_CAPACITY: usize = 4 << 10;
/// The error for a frame that exceeds the window of its channel, or opens one that is already open.
const RULE_VIOLATION: FrameError = FrameError::Malformed(postcard::Error::DeserializeBadEncoding);

/// The first frame from a client to `stampede proxy`, in place of a [`Hello`](crate::handshake::Hello).
/// A [`HelloReply`](crate::handshake::HelloReply) answers it. Only equal requests share a connection.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChannelRequest {
    /// [`PROTOCOL_VERSION`](crate::handshake::PROTOCOL_VERSION).
    pub protocol_version: u32,
    /// The `host:port` of the server.
    pub address: String,
    /// The access token, or empty.
    pub token: String,
    /// Whether the client would connect to the server with TLS.
    pub uses_tls: bool,
}

/// Chosen by the proxy, and not reused within a connection.
pub type ChannelId = u64;

/// The body of a frame is a [`ChannelId`] and this.
#[derive(Serialize, Deserialize)]
enum Message<'a> {
    Open,
    Data(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The receiver has consumed this many more bytes.
    Credit(u32),
    Close,
}

/// What a received frame has changed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ChannelEvent {
    /// The other end has opened the channel. Call [`Multiplexer::set_owner`], or close it.
    Opened,
    /// The channel has input.
    Readable,
    /// The channel takes more output.
    Writable,
    /// The other end has closed the channel. Input may remain.
    Closed,
}

struct Channel<T> {
    owner: T,
    input: VecDeque<u8>,
    /// What this end may still send.
    credit_bytes: usize,
    /// What this end has consumed, and not yet returned as credit.
    consumed_bytes: usize,
    is_closed: bool,
}

/// One end of a connection with channels. It performs no I/O.
pub struct Multiplexer<T> {
    /// The other end may choose the keys, so the hash function is keyed.
    channels: HashMap<ChannelId, Channel<T>>,
    /// The frames to send.
    pub output: Vec<u8>,
}

impl<T> Default for Multiplexer<T> {
    fn default() -> Self {
        Self { channels: HashMap::new(), output: Vec::new() }
    }
}

impl<T> Multiplexer<T> {
    /// Adds the channel `id`, and announces it to the other end.
    pub fn open_channel(&mut self, id: ChannelId, owner: T) {
        self.insert_channel(id, owner);
        write_message(&mut self.output, id, Message::Open);
    }

    /// Removes the channel `id`, and tells the other end unless that has closed it.
    pub fn close_channel(&mut self, id: ChannelId) {
        if self.channels.remove(&id).is_some_and(|channel| !channel.is_closed) {
            write_message(&mut self.output, id, Message::Close);
        }
    }

    /// Ends the input of every channel with `final_input`, because the connection has failed.
    pub fn end_channels(&mut self, final_input: &[u8]) {
        for channel in self.channels.values_mut() {
            channel.input.extend(final_input);
            channel.is_closed = true;
        }
    }

    /// Iterates over the owners of the channels.
    pub fn iterate_owners(&self) -> impl ExactSizeIterator<Item = &T> {
        self.channels.values().map(|channel| &channel.owner)
    }

    /// Returns how many bytes [`Self::send_data`] would take for the channel `id`.
    pub fn get_credit(&self, id: ChannelId) -> usize {
        self.channels.get(&id).map_or(0, |channel| channel.credit_bytes)
    }

    /// Sends as much of `data` as the window of the channel `id` allows. Returns that size.
    pub fn send_data(&mut self, id: ChannelId, data: &[u8]) -> usize {
        let Some(channel) = self.channels.get_mut(&id) else { return 0 };
        let byte_count = data.len().min(channel.credit_bytes);
        channel.credit_bytes -= byte_count;
        for chunk in data[..byte_count].chunks(MAX_DATA_BYTES) {
            write_message(&mut self.output, id, Message::Data(chunk));
        }
        byte_count
    }

    /// Returns the size of the input that the channel `id` has received and not consumed.
    pub fn count_input_bytes(&self, id: ChannelId) -> usize {
        self.channels.get(&id).map_or(0, |channel| channel.input.len())
    }

    /// Passes the input of the channel `id` to `consume`, in parts, until that returns less than the size
    /// of one. Returns how many bytes remain, or `None` at the end of the channel.
    pub fn consume_input(
        &mut self,
        id: ChannelId,
        mut consume: impl FnMut(&[u8]) -> usize,
    ) -> Option<usize> {
        let Channel { input, consumed_bytes, is_closed, .. } = self.channels.get_mut(&id)?;
        while let (part @ [_, ..], _) = input.as_slices() {
            let (part_bytes, byte_count) = (part.len(), consume(part));
            input.drain(..byte_count);
            *consumed_bytes += byte_count;
            if byte_count < part_bytes {
                break;
            }
        }
        if *consumed_bytes >= WINDOW_BYTES / 4 {
            let credit = Message::Credit(std::mem::take(consumed_bytes) as u32);
            write_message(&mut self.output, id, credit);
        }
        if input.is_empty() {
            input.shrink_to(MAX_IDLE_CAPACITY);
        }
        (!*is_closed || !input.is_empty()).then_some(input.len())
    }

    /// Replaces the owner of the channel `id`.
    pub fn set_owner(&mut self, id: ChannelId, owner: T) {
        self.channels.entry(id).and_modify(|channel| channel.owner = owner);
    }

    /// Handles the complete frames at the start of `input`, and returns their size. `handle_event` also
    /// gets the owner of the channel, which is the default for one that the other end has just opened.
    pub fn handle_frames(
        &mut self,
        input: &[u8],
        mut handle_event: impl FnMut(ChannelId, &T, ChannelEvent),
    ) -> Result<usize, FrameError>
    where
        T: Default,
    {
        let mut remainder = input;
        while let Some(frame) = Frame::split(&mut remainder, MAX_BODY_BYTES)? {
            let (id, message) = frame.decode()?;
            match (self.channels.get_mut(&id), message) {
                (Some(channel), message) => {
                    let event = channel.handle_message(message)?;
                    handle_event(id, &channel.owner, event);
                }
                (None, Message::Open) => {
                    handle_event(id, &T::default(), ChannelEvent::Opened);
                    self.insert_channel(id, T::default());
                }
                // The other end has not yet learned that this one has closed the channel.
                (None, _) => {}
            }
        }
        Ok(input.len() - remainder.len())
    }

    fn insert_channel(&mut self, id: ChannelId, owner: T) {
        let (input, credit_bytes) = (VecDeque::new(), WINDOW_BYTES);
        let channel = Channel { owner, input, credit_bytes, consumed_bytes: 0, is_closed: false };
        self.channels.insert(id, channel);
    }
}

impl<T> Channel<T> {
    fn handle_message(&mut self, message: Message) -> Result<ChannelEvent, FrameError> {
        let free_bytes = WINDOW_BYTES.saturating_sub(self.input.len() + self.consumed_bytes);
        match message {
            Message::Data(data) if data.len() <= free_bytes => {
                self.input.extend(data);
                Ok(ChannelEvent::Readable)
            }
            Message::Credit(bytes) if bytes as usize <= WINDOW_BYTES - self.credit_bytes => {
                self.credit_bytes += bytes as usize;
                Ok(ChannelEvent::Writable)
            }
            Message::Close => {
                self.is_closed = true;
                Ok(ChannelEvent::Closed)
            }
            _ => Err(RULE_VIOLATION),
        }
    }
}

fn write_message(output: &mut Vec<u8>, id: ChannelId, message: Message) {
    write_frame(output, PartitionId::NONE, &(id, message));
}

#[cfg(test)]
mod tests {
    use super::*;

    type End = Multiplexer<ChannelId>;

    fn transfer_frames(sender: &mut End, receiver: &mut End) -> Result<usize, FrameError> {
        receiver.handle_frames(&std::mem::take(&mut sender.output), |_, _, _| {})
    }

    fn open_channels(count: ChannelId) -> [End; 2] {
        let [mut proxy, mut server] = [End::default(), End::default()];
        (0..count).for_each(|id| proxy.open_channel(id, id));
        transfer_frames(&mut proxy, &mut server).unwrap();
        [proxy, server]
    }

    #[test]
    fn channel_delivers_every_byte_and_then_its_end_beside_a_stalled_one() {
        let [mut proxy, mut server] = open_channels(2);
        let expected: Vec<u8> = (0..5 * WINDOW_BYTES).map(|index| (index % 251) as u8).collect();
        let (mut sent_bytes, mut actual) = ([0; 2], Vec::new());
        for round in 0..1000 {
            for id in 0..2 {
                sent_bytes[id] += server.send_data(id as ChannelId, &expected[sent_bytes[id]..]);
            }
            if sent_bytes[1] == expected.len() {
                server.close_channel(1);
            }
            transfer_frames(&mut server, &mut proxy).unwrap();
            proxy.consume_input(1, |part| {
                let part = &part[..part.len().min(round * 7919 % 50_000)];
                actual.extend_from_slice(part);
                part.len()
            });
            transfer_frames(&mut proxy, &mut server).unwrap();
        }
        assert!(actual == expected);
        assert_eq!([0, 1].map(|id| proxy.consume_input(id, |_| 0)), [Some(WINDOW_BYTES), None]);
    }

    #[test]
    fn excess_data_or_credit_and_a_repeated_id_are_errors() {
        for message in [Message::Data(&[0]), Message::Credit(1), Message::Open] {
            let [mut proxy, mut server] = open_channels(1);
            proxy.send_data(0, &vec![0; WINDOW_BYTES]);
            transfer_frames(&mut proxy, &mut server).unwrap();
            write_message(&mut proxy.output, 0, message);
            assert_eq!(transfer_frames(&mut proxy, &mut server), Err(RULE_VIOLATION));
        }
    }

    #[test]
    fn data_that_crosses_a_close_is_dropped() {
        let [mut proxy, mut server] = open_channels(1);
        server.close_channel(0);
        proxy.send_data(0, b"request");
        transfer_frames(&mut proxy, &mut server).unwrap();
        assert_eq!(server.count_input_bytes(0), 0);
        transfer_frames(&mut server, &mut proxy).unwrap();
        assert_eq!(proxy.consume_input(0, <[u8]>::len), None);
    }
}
