//! Rebuilds a replica from its disk records after a restart.

use stampede_mutation::is_mutated;
use stampede_protocol::frame::{FrameError, decode};
use stampede_protocol::id::{LogIndex, LogPosition};
use stampede_protocol::image::ImagePart;
use stampede_protocol::routing::Route;

use crate::consensus::Consensus;
use crate::image::IncomingImage;
use crate::log::EntryBuffer;
use crate::log::continuation::Continuation;
use crate::shared::disk::DiskRecord;
use crate::{Context, LocalCopy, Replica};

/// The image in progress. An error counts only if it ends, because format 5 has removed parts
/// of the others.
type ImageSlot = Option<Result<IncomingImage, FrameError>>;

/// The replay of one replica.
#[derive(Default)]
pub struct ReplicaReplay {
    fetched: ImageSlot,
    checkpoint: ImageSlot,
    /// Whether the replayed state continues from a complete image or a tombstone. Otherwise it lacks
    /// records that truncation or damage has removed, and the replica is no-state (R5).
    has_base: bool,
    /// The last entry of the newest record with entries, which a [`Continuation`] follows.
    written_index: LogIndex,
    /// The [`DiskRecord::LeasedEntries`] so far, until they reach the end of their image.
    leased_entries: Option<EntryBuffer>,
}

impl ReplicaReplay {
    /// Repeats the change that the record with `body` describes. [`Self::apply_entries`] must follow.
    pub fn replay_record(
        &mut self,
        body: &[u8],
        replica: &mut Replica,
        context: &mut Context<'_>,
    ) -> Result<(), FrameError> {
        let copy = &mut replica.copy;
        let record = match Continuation::read_body(body) {
            Some(_) if !copy.log.has_copy() => return Ok(()),
            Some(continuation) => {
                // The record may repeat entries that the log has trimmed.
                let known_index = self.written_index.max(copy.log.get_base().index);
                let epoch = copy.log.get_position(known_index).epoch;
                continuation.to_record(LogPosition { epoch, index: self.written_index })
            }
            None => decode(body)?,
        };
        match record {
            DiskRecord::Election(hard_state) => {
                copy.hard_state = hard_state;
                copy.hard_state.is_no_state |= !self.has_base;
            }
            DiskRecord::Entries { previous_index, epoch, commit_index, trim_index, entries } => {
                // Entries without a copy precede the checkpoint that includes or repeats them.
                if copy.log.has_copy() {
                    assert!(previous_index <= copy.log.get_last_index(), "the log has a gap");
                    self.written_index = copy.log.accept_entries(previous_index, epoch, entries);
                    copy.advance_commit_index(commit_index, context);
                    copy.log.set_trim_index(trim_index);
                }
            }
            DiskRecord::Image(part) => {
                if matches!(part, ImagePart::End(_)) {
                    self.has_base = self.fetched.is_some();
                    copy.hard_state.is_no_state |= !self.has_base;
                    // A restored image has a clock of its own.
                    context
                        .shared
                        .disk
                        .replayed_clocks
                        .take_clock(copy.get_partition(), context.turn.lifetime_clock.get_time());
                }
                replay_part(&part, &mut self.fetched, copy, context)?;
            }
            DiskRecord::Checkpoint(_) if copy.log.has_copy() => self.checkpoint = None,
            DiskRecord::Checkpoint(part) => {
                replay_part(&part, &mut self.checkpoint, copy, context)?;
                self.has_base |= copy.log.has_copy();
            }
            DiskRecord::Tombstone(position) => {
                copy.delete_copy(position, context);
                self.has_base = true;
            }
            DiskRecord::UnloadedCopy(position) => {
                copy.delete_copy(position, context);
                (copy.unloaded_bytes, self.has_base) = (Some(0), true);
            }
            DiskRecord::Clock(reading, saved_at) => {
                context.shared.disk.replayed_clocks.replay_reading(
                    copy.get_partition(),
                    reading,
                    saved_at,
                );
            }
            DiskRecord::LeasedEntries { previous, epoch, entries } if copy.log.has_copy() => {
                let earlier = self
                    .leased_entries
                    .take()
                    .filter(|earlier| earlier.get_last_position() == previous);
                let mut earlier = earlier.unwrap_or_else(|| {
                    let mut buffer = EntryBuffer::new(context.turn.settings.log_segment_bytes);
                    buffer.reset_to(previous);
                    buffer
                });
                earlier.append_entries(epoch, entries);
                self.leased_entries = copy.log.prepend_entries(earlier);
            }
            DiskRecord::Duplicate(is_duplicate) => copy.comparator.is_duplicate = is_duplicate,
            DiskRecord::Uptime(_) | DiskRecord::Ceiling(_) | DiskRecord::LeasedEntries { .. } => {}
        }
        Ok(())
    }

    /// Reads a record of the system partition on any worker, because some concern all replicas.
    pub fn replay_system_record(body: &[u8], context: &mut Context<'_>) -> Result<(), FrameError> {
        if Continuation::read_body(body).is_none()
            && let DiskRecord::Uptime(time) = decode(body)?
        {
            context.shared.disk.replayed_clocks.replay_uptime(time);
        }
        Ok(())
    }

    /// Applies the entries that the replayed records of `replica` have committed.
    pub fn apply_entries(replica: &mut Replica, context: &mut Context<'_>) {
        replica.copy.apply_committed(usize::MAX);
        replica.copy.finish_turn(context);
    }

    /// Starts the timers of `replica`, after its last record.
    pub fn finish_replay(Replica { consensus, copy }: &mut Replica, context: &mut Context<'_>) {
        let partition = copy.get_partition();
        // An old disk has a tombstone from before any number of later memberships (R5).
        copy.hard_state.is_no_state |= !copy.log.has_copy()
            && !copy.is_unloaded()
            && !is_mutated("replayed-tombstone-has-state");
        copy.clock.estimates = context
            .shared
            .disk
            .replayed_clocks
            .take_clock(partition, context.turn.lifetime_clock.get_time());
        copy.clock.write_estimates(partition, context);
        consensus.watch_peers(copy, context);
        *consensus = Consensus::new(copy, context.get_view());
        if copy.log.has_copy() {
            // The primary is unknown, and any real route of this epoch must replace this one. It fences
            // the servers that a recovery has left out (R19), and names witnesses to older copies (R36).
            let first_epoch = copy.get_epoch().get_lineage().get_first_epoch();
            let epoch = first_epoch.max(copy.log.get_commit_position().epoch);
            let route = Route {
                version: LogPosition { epoch, index: 0 },
                ..copy.create_route(None, context.get_view())
            };
            context.cluster.publish_route(partition, &route, context.turn.now);
        }
    }
}

fn replay_part(
    part: &ImagePart<'_>,
    slot: &mut ImageSlot,
    copy: &mut LocalCopy,
    context: &mut Context<'_>,
) -> Result<(), FrameError> {
    if matches!(part, ImagePart::Begin { .. }) {
        *slot = Some(Ok(IncomingImage::new(context.create_state())));
    }
    if let Some(Ok(image)) = slot
        && let Err(error) = image.apply_part(part)
    {
        *slot = Some(Err(error));
    }
    if let ImagePart::End(end) = part
        && let Some(image) = slot.take()
    {
        copy.install_image(image?.state, end, context);
    }
    Ok(())
}
