//! Delivers the messages of forwarded outputs (R17), and keeps the response keys of clients.

use stampede_protocol::forwarding::{ForwardingMessage, ResponseKey};
use stampede_protocol::frame::Frame;
use stampede_protocol::membership::Member;

use super::{LocalEvent, PartitionTable};
use crate::{ClientHandle, Destination, Environment, Origin};

/// Handles `message`, the body of `frame`. No other worker owns the frame's partition.
#[inline(never)]
pub(super) fn handle_forwarding_message(
    sender: Member,
    frame: Frame<'_>,
    message: ForwardingMessage<'_>,
    partitions: &PartitionTable,
    environment: &mut Environment,
) {
    let Environment { turn, view, outbox, replication, .. } = environment;
    match message {
        ForwardingMessage::Attach(attachment) => {
            if let Some(partition) = partitions.get(frame.partition)
                && let Some(accepted) = partition.replica.accept_attachment(
                    sender,
                    &attachment,
                    &mut environment.borrow_context(),
                )
                && accepted.is_deliverable(&environment.peers)
            {
                environment.replication.forwarder.add_attachment(frame.partition, accepted);
            }
        }
        ForwardingMessage::Durable(position) => {
            replication.forwarder.handle_report(sender, frame.partition, position);
        }
        ForwardingMessage::Receipt { worker_index, ids } => {
            if worker_index == turn.worker_index {
                replication.attachments.handle_receipt(ids);
            } else if worker_index < view.info.worker_count {
                outbox.forward_frame(worker_index, Origin::Peer(sender), frame);
            }
        }
        ForwardingMessage::Return { key, frame: bytes } => {
            if let Some(client) = replication.clients.find_connection(key) {
                outbox.send_frame(Destination::Client(client), Frame { bytes, ..frame });
            }
        }
    }
}

/// Replaces the key of `client`, a connection of this worker, in every worker of the server.
pub(super) fn publish_response_key(
    client: ClientHandle,
    key: Option<ResponseKey>,
    environment: &mut Environment,
) {
    if environment.replication.clients.get_key(client) != key {
        environment.replication.clients.set_key(client, key);
        environment.events.broadcast_event(|| LocalEvent::ResponseKey(client, key));
    }
}
