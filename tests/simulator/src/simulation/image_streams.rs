//! Collects the image streams that the operator's client receives, which its machine ignores.

use std::collections::BTreeMap;

use stampede_protocol::client::{Response, ResponseBody};
use stampede_protocol::frame::{Frame, encode};
use stampede_protocol::id::{ClusterId, PartitionId, ServerId};

use super::Simulation;
use crate::network::{Packet, Socket};
use crate::operator::CLIENT_INDEX;

/// The sender, the partition and the encoded `ImageMessage`.
type ReceivedMessage = (ServerId, PartitionId, Vec<u8>);

#[derive(Default)]
pub(super) struct ImageStreamInput {
    /// The server of each connection, and the start of an incomplete frame.
    connections: BTreeMap<Socket, (ServerId, Vec<u8>)>,
    messages: Vec<ReceivedMessage>,
}

impl ImageStreamInput {
    pub fn handle_packet(&mut self, socket: Socket, packet: &Packet) {
        match (packet, self.connections.get_mut(&socket)) {
            (Packet::HelloReply(identity), _) => {
                _ = self.connections.insert(socket, (identity.info.id, Vec::new()))
            }
            (Packet::Data(bytes), Some((server, input))) => {
                input.extend(bytes);
                let mut remainder = &input[..];
                while let Ok(Some(frame)) = Frame::split(&mut remainder, usize::MAX) {
                    if let Ok(Response { body: ResponseBody::Image(message), .. }) = frame.decode()
                    {
                        let mut bytes = Vec::new();
                        encode(&mut bytes, &message);
                        self.messages.push((*server, frame.partition, bytes));
                    }
                }
                *input = remainder.to_vec();
            }
            _ => {}
        }
    }
}

impl Simulation {
    /// Restarts the operator's client as one that receives image streams. Returns the id of the cluster.
    pub(crate) fn start_image_receiver(&mut self) -> ClusterId {
        let mut clients = self.clients.iter_mut();
        let id = clients.find_map(|client| client.access_machine(&mut self.io).get_cluster_id());
        self.image_stream_input = Some(ImageStreamInput::default());
        self.restart_client(CLIENT_INDEX, 0);
        id.expect("a client has connected")
    }

    /// Returns the parts of image streams that have arrived since the last call.
    pub(crate) fn take_image_messages(&mut self) -> Vec<ReceivedMessage> {
        self.image_stream_input
            .as_mut()
            .map(|input| std::mem::take(&mut input.messages))
            .unwrap_or_default()
    }
}
