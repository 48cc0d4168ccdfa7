//! Tells each follower that the log does not reach where to copy an image from.

use smallvec::SmallVec;
use stampede_protocol::id::{LogPosition, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::replication::{ImageDemand, ReplicationMessage};

use super::membership::Replacement;
use super::progress::Progress;
use super::tracker::ProgressTracker;
use crate::log::ReplicatedLog;
use crate::{Context, LocalCopy, View};

/// Sends the requests as part of `round`.
pub fn request_images(
    tracker: &ProgressTracker,
    round: u64,
    replacement: Option<Replacement>,
    copy: &LocalCopy,
    context: &mut Context<'_>,
) {
    let epoch = copy.get_epoch();
    for target in tracker.followers.iter().filter(|follower| follower.get_image().is_some()) {
        let own_replacement = replacement.filter(|running| running.added == target.server);
        let replaced = own_replacement.map(|running| running.removed);
        // An operator resolves a difference by emptying the followers that are wrong.
        let source = if copy.comparator.has_no_majority() {
            context.turn.member.server
        } else {
            choose_source(tracker, target, replaced, &copy.log, context.get_view())
        };
        let minimum = if target.is_diverged() {
            LogPosition { epoch, index: 0 }
        } else {
            copy.log.get_base()
        };
        let is_other = |member: Member| member.server != target.server;
        let demand = ImageDemand {
            byte_count: copy.state.get_byte_count(),
            is_redundant: copy.log.expect_configuration().has_server(target.server)
                && tracker.has_current_quorum(&copy.log, context.get_view(), is_other),
        };
        let message = ReplicationMessage::FetchImage { epoch, round, source, minimum, demand };
        context.send_message(target.server, copy.get_partition(), message);
    }
}

/// Returns the source of the next image that `target` starts. Its images take the `replaced` member (R55),
/// the other caught-up followers and the primary in turn, because one source or link may be slower than the
/// writes.
fn choose_source(
    tracker: &ProgressTracker,
    target: &Progress,
    replaced: Option<ServerId>,
    log: &ReplicatedLog,
    view: View<'_>,
) -> ServerId {
    // A running image keeps its source, so the result applies only once that one has failed.
    let is_starting = target.get_image().is_some_and(|image| image.received_bytes == 0);
    let failure_count = target.get_image_count() - u32::from(is_starting);
    let mut sources: SmallVec<[_; 4]> = (tracker.followers.iter())
        .filter(|follower| follower.is_caught_up(log, view))
        .map(|follower| follower.server)
        .chain([view.turn.member.server])
        .collect();
    sources.sort_by_key(|&server| Some(server) != replaced);
    sources[failure_count as usize % sources.len()]
}
