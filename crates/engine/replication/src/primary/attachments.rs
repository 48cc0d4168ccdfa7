//! The rounds of one primary whose outputs a follower sends (R17).

use std::collections::VecDeque;

use stampede_mutation::is_mutated;
use stampede_protocol::forwarding::{FORWARDABLE_FLAG, Recipient};
use stampede_protocol::frame::Frame;
use stampede_protocol::id::{LogIndex, LogPosition, PartitionId};
use stampede_protocol::membership::Member;
use stampede_transport::Destination;

use super::tracker::ProgressTracker;
use crate::forwarding::SentAttachment;
use crate::log::ReplicatedLog;
use crate::{Context, LocalCopy};

/// A larger output is not worth a second transfer.
const MAX_OUTPUT_BYTES: usize = 512;

struct AttachedRound {
    /// The number of its outputs that the primary still holds.
    output_count: usize,
    position: LogPosition,
    attachment: SentAttachment,
    /// Whether the forwarder was told that the primary holds `position` durably.
    is_reported: bool,
}

/// The attached rounds whose outputs the primary still holds, oldest first.
#[derive(Default)]
pub struct AttachedRounds(VecDeque<AttachedRound>);

impl AttachedRounds {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Sends the `output_count` outputs that [`add_output`] has added to `forwarder`.
    pub fn send_attachment(
        &mut self,
        output_count: usize,
        forwarder: Member,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        // The last entry is at or after the barrier, and at or after each output's point of execution.
        let position = if is_mutated("forwarding-after-short-append") {
            copy.log.get_commit_position()
        } else {
            copy.log.get_last_position()
        };
        let is_reported =
            context.shared.disk.check_durability(&copy.describe_round(0, position.index));
        let sender = &mut context.shared.attachments;
        let partition = copy.get_partition();
        let attachment =
            sender.send_attachment(forwarder, partition, position, is_reported, context.turn);
        self.0.push_back(AttachedRound { output_count, position, attachment, is_reported });
    }

    /// Tells the forwarders that the primary of `partition` holds its log up to `durable_index`.
    pub fn report_durability(
        &mut self,
        partition: PartitionId,
        durable_index: LogIndex,
        context: &mut Context<'_>,
    ) {
        for AttachedRound { position, attachment, is_reported, .. } in &mut self.0 {
            if !*is_reported && position.index <= durable_index {
                *is_reported = true;
                context.shared.attachments.send_report(attachment.forwarder, partition, *position);
            }
        }
    }

    /// Records that R2 has released the oldest attached output. Returns its attachment, unless the
    /// forwarder still waits for the primary's disk.
    pub fn release_output(&mut self) -> Option<SentAttachment> {
        let oldest = self.0.front_mut()?;
        let attachment = oldest.is_reported.then_some(oldest.attachment);
        oldest.output_count -= 1;
        self.0.pop_front_if(|attached| attached.output_count == 0);
        attachment
    }
}

/// Returns a process that forms a quorum with the primary, and was sent all of `log`.
pub fn select_forwarder(
    log: &ReplicatedLog,
    tracker: &ProgressTracker,
    context: &Context<'_>,
) -> Option<Member> {
    let (configuration, primary) = (log.expect_configuration(), context.turn.member);
    if configuration.next_voters.is_some() && !is_mutated("forwarding-in-joint-configuration")
        || !configuration.voters.contains(&primary) && !is_mutated("forwarding-by-non-member")
    {
        return None;
    }
    let is_ready = |member: &Member| {
        let follower = tracker.find_server(member.server);
        follower.is_some_and(|follower| follower.was_sent(log.get_last_index()))
            && !context.peers.is_unreachable(member.server)
    };
    // Each server prefers the next higher id, so that the three of a copyset share the work.
    let get_rank = |&Member { server, .. }: &Member| {
        (
            context.shared.attachments.get_avoidance_end(server),
            server.0.wrapping_sub(primary.server.0),
        )
    };
    if is_mutated("forwarding-by-learner") {
        let followers = tracker.followers.iter().filter_map(|follower| follower.get_member());
        return followers.filter(is_ready).min_by_key(get_rank);
    }
    configuration.voters.into_iter().filter(is_ready).min_by_key(get_rank)
}

/// Adds `frame` to the next attachment if a follower can deliver it earlier. Returns whether it did.
pub fn add_output(destination: Destination, frame: Frame<'_>, context: &mut Context<'_>) -> bool {
    let recipient = match destination {
        _ if frame.bytes.len() > MAX_OUTPUT_BYTES => None,
        Destination::Server(server) if server == context.turn.member.server => None,
        Destination::Server(server) => Some(Recipient::Server(server)),
        Destination::Client(client) => {
            // The request id is the first field of a response.
            let is_flagged =
                frame.decode().is_ok_and(|request_id: u64| request_id & FORWARDABLE_FLAG != 0);
            context.shared.clients.get_key(client).filter(|_| is_flagged).map(Recipient::Client)
        }
    };
    let Some(recipient) = recipient else { return false };
    context.shared.attachments.add_output(recipient, frame.bytes);
    true
}
