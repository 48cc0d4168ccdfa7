//! The exchange by which every server follows the planner's agreed time (R70).

use stampede_base::{TimeReference, Turn};
use stampede_mutation::is_mutated;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::control::{AgentMessage, PlannerMessage};
use stampede_protocol::id::ServerId;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::wall_clock::TimeQuery;

use super::reporter::send_to_planner;
use super::{AgentEvent, broadcast_event};
use crate::Environment;

/// Asks the planner for the time.
#[cold]
pub(super) fn send_query(environment: &mut Environment) {
    let Turn { now, member, ref mut agreed_clock, .. } = environment.turn;
    let is_disputed = agreed_clock.record_query(now);
    if environment.view.cluster_version >= ClusterVersion::THIRD {
        let query = TimeQuery { incarnation: member.incarnation, sent_at: now, is_disputed };
        send_to_planner(environment, PlannerMessage::QueryTime(query));
    }
}

/// Answers the `query` of `server`, on the planner's worker.
pub(crate) fn answer_time_query(server: ServerId, query: TimeQuery, environment: &mut Environment) {
    let Environment { turn, outbox, .. } = environment;
    if let Some(unix_us) = turn.agreed_clock.answer_query(query.is_disputed, turn.now) {
        let message = PeerMessage::Agent(AgentMessage::AgreedTime { query, unix_us });
        outbox.send_immediately(server, &message);
    }
}

/// Makes every worker follow the answer `unix_us`, unless `query` is that of an earlier process.
pub(super) fn handle_answer(query: TimeQuery, unix_us: i64, environment: &mut Environment) {
    let Turn { now, member, .. } = environment.turn;
    if query.incarnation == member.incarnation && !is_mutated("planner-time-is-ignored") {
        let reference = TimeReference { sent_at: query.sent_at, received_at: now, unix_us };
        broadcast_event(environment, &AgentEvent::FollowTime(reference));
        environment.turn.follow_time_reference(reference);
    }
}
