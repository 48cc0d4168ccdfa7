//! The follower's side: accepted attachments wait until both copies are durable.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::forwarding::{Attachment, ForwardingMessage, Recipient, iterate_outputs};
use stampede_protocol::id::{LogPosition, PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;
use stampede_transport::{Destination, FailureDetector, Outbox};

use super::ClientDirectory;

/// An attachment whose primary has not reported after one or two of these periods is dropped.
const RETENTION_PERIOD: Duration = Duration::from_millis(500);

/// An attachment that its replica has accepted.
pub struct AcceptedAttachment {
    primary: Member,
    worker_index: u16,
    id: u32,
    position: LogPosition,
    is_durable_on_primary: bool,
    /// The disk batch of this worker with which the replica holds `position` durably.
    disk_batch: u64,
    is_expiring: bool,
    outputs: Vec<u8>,
}

impl AcceptedAttachment {
    pub(crate) fn new(primary: Member, attachment: &Attachment<'_>, disk_batch: u64) -> Self {
        Self {
            primary,
            worker_index: attachment.worker_index,
            id: attachment.id,
            position: attachment.position,
            is_durable_on_primary: attachment.is_durable
                || is_mutated("forwarding-with-unsynced-primary"),
            disk_batch,
            is_expiring: false,
            outputs: attachment.outputs.to_vec(),
        }
    }

    /// Returns the server and the worker that await the receipt.
    fn get_source(&self) -> (ServerId, u16) {
        (self.primary.server, self.worker_index)
    }

    /// Returns whether no recipient is a server whose link to this one is known to have failed.
    pub fn is_deliverable(&self, peers: &FailureDetector) -> bool {
        !iterate_outputs(&self.outputs).any(|(recipient, _)| matches!(recipient, Recipient::Server(server) if peers.is_unreachable(server)))
    }

    fn send_outputs(&self, clients: &ClientDirectory, outbox: &mut Outbox) {
        for (recipient, frame) in iterate_outputs(&self.outputs) {
            match recipient {
                Recipient::Server(server) => outbox.send_frame(Destination::Server(server), frame),
                Recipient::Client(key) if let Some(client) = clients.find_connection(key) => {
                    outbox.send_frame(Destination::Client(client), frame);
                }
                Recipient::Client(key) => {
                    let message = ForwardingMessage::Return { key, frame: frame.bytes };
                    let primary = Destination::Server(self.primary.server);
                    outbox.send(primary, PartitionId::NONE, &message);
                }
            }
        }
    }
}

/// The accepted attachments of one worker.
#[derive(Default)]
pub struct OutputForwarder {
    /// Those that wait for the primary's disk.
    unreported: FxHashMap<PartitionId, SmallVec<[AcceptedAttachment; 1]>>,
    /// Those that wait only for this server's disk, or for the end of the turn.
    reported: Vec<AcceptedAttachment>,
    expiry_time: Timestamp,
}

impl OutputForwarder {
    /// Keeps `attachment` of `partition` until its outputs are safe to send.
    pub fn add_attachment(&mut self, partition: PartitionId, attachment: AcceptedAttachment) {
        if attachment.is_durable_on_primary {
            self.reported.push(attachment);
        } else {
            self.unreported.entry(partition).or_default().push(attachment);
        }
    }

    /// Records that the process `primary` durably holds the log of `partition` up to `durable`.
    pub fn handle_report(&mut self, primary: Member, partition: PartitionId, durable: LogPosition) {
        for mut attachment in self.unreported.remove(&partition).unwrap_or_default() {
            // In another epoch, the same index may hold another entry.
            attachment.is_durable_on_primary = attachment.primary == primary
                && (attachment.position.epoch == durable.epoch
                    || is_mutated("forwarding-report-without-epoch"))
                && attachment.position.index <= durable.index;
            self.add_attachment(partition, attachment);
        }
    }

    /// Sends the outputs that are safe once `synced_batch` is durable, and their receipts.
    pub(crate) fn send_outputs(
        &mut self,
        synced_batch: u64,
        clients: &ClientDirectory,
        outbox: &mut Outbox,
    ) {
        let is_synced = |attachment: &mut AcceptedAttachment| attachment.disk_batch <= synced_batch;
        let mut durable: Vec<_> = self.reported.extract_if(.., is_synced).collect();
        durable.sort_by_key(AcceptedAttachment::get_source);
        for group in durable.chunk_by(|left, right| left.get_source() == right.get_source()) {
            group.iter().for_each(|attachment| attachment.send_outputs(clients, outbox));
            let ids: Vec<_> = group.iter().map(|attachment| attachment.id.to_le_bytes()).collect();
            let (server, worker_index) = group[0].get_source();
            let receipt = ForwardingMessage::Receipt { worker_index, ids: ids.as_flattened() };
            outbox.send(Destination::Server(server), PartitionId::NONE, &receipt);
        }
    }

    /// Drops the attachments whose report was lost, or whose primary has failed.
    pub(crate) fn expire_attachments(&mut self, now: Timestamp) {
        if now >= self.expiry_time {
            self.expiry_time = now + RETENTION_PERIOD;
            self.unreported.retain(|_, attachments| {
                attachments.retain(|waiting| !std::mem::replace(&mut waiting.is_expiring, true));
                !attachments.is_empty()
            });
        }
    }
}
