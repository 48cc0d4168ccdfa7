//! Chooses the connection on which a worker sends to each peer server.

use std::time::Duration;

use stampede_protocol::id::Incarnation;
use stampede_protocol::time::Timestamp;

use super::connections::ConnectionId;

/// Frames are dropped once this many bytes wait for a dial. The protocol resends them.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// Two connections that are established within this time result from simultaneous dials.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(1);

/// A connection that can carry this worker's frames to the peer.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub connection_id: ConnectionId,
    pub incarnation: Incarnation,
    pub established: Timestamp,
    /// Whether the server with the lower id opened the connection.
    pub is_dialed_by_lower_id: bool,
}

/// The state of one peer.
///
/// Both ends choose the same connection, so that acknowledgements share packets with data.
#[derive(Default)]
pub(super) struct Link {
    /// The open connections to the peer's newest process. The last one is in use.
    candidates: Vec<Candidate>,
    /// The frames that wait for a dial.
    queue: Vec<u8>,
    is_dialing: bool,
    failure_count: u32,
}

impl Link {
    pub fn get_connection_id(&self) -> Option<ConnectionId> {
        self.candidates.last().map(|candidate| candidate.connection_id)
    }

    /// Returns the queued frames. The newer connection wins unless the dials were simultaneous,
    /// because a peer dials again only if the older connection has failed at its end.
    pub fn add_candidate(&mut self, added: Candidate) -> Vec<u8> {
        self.candidates.retain(|candidate| candidate.incarnation == added.incarnation);
        let keeps_current = self.candidates.last().is_some_and(|current| {
            current.is_dialed_by_lower_id
                && !added.is_dialed_by_lower_id
                && added.established - current.established < SIMULTANEOUS_DIAL_WINDOW
        });
        self.candidates.insert(self.candidates.len() - usize::from(keeps_current), added);
        (self.is_dialing, self.failure_count) = (false, 0);
        std::mem::take(&mut self.queue)
    }

    /// Returns whether the peer has lost its last connection.
    pub fn remove_candidate(&mut self, connection_id: ConnectionId) -> bool {
        let was_connected = !self.candidates.is_empty();
        self.candidates.retain(|candidate| candidate.connection_id != connection_id);
        was_connected && self.candidates.is_empty()
    }

    /// Queues `frames`. Returns the number of failed dials if the caller must start another.
    pub fn queue_frames(&mut self, frames: &[u8]) -> Option<u32> {
        if self.queue.len() < MAX_QUEUED_BYTES {
            self.queue.extend_from_slice(frames);
        }
        (!std::mem::replace(&mut self.is_dialing, true)).then_some(self.failure_count)
    }

    /// Drops the queued frames. Returns whether the peer has no connection.
    pub fn record_dial_failure(&mut self) -> bool {
        self.queue = Vec::new();
        self.is_dialing = false;
        self.failure_count = self.failure_count.saturating_add(1);
        self.candidates.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_candidate(connection_id: ConnectionId, is_dialed_by_lower_id: bool) -> Candidate {
        let (incarnation, established) = (Incarnation(1), Timestamp(0));
        Candidate { connection_id, incarnation, established, is_dialed_by_lower_id }
    }

    #[test]
    fn simultaneous_dials_choose_the_same_connection_in_either_order() {
        let [by_lower, by_higher] = [create_candidate(1, true), create_candidate(2, false)];
        for order in [[by_lower, by_higher], [by_higher, by_lower]] {
            let mut link = Link::default();
            order.into_iter().for_each(|candidate| drop(link.add_candidate(candidate)));
            assert_eq!(link.get_connection_id(), Some(1));
            assert!(!link.remove_candidate(1));
            assert_eq!(link.get_connection_id(), Some(2));
            assert!(link.remove_candidate(2));
        }
    }

    #[test]
    fn later_dial_and_new_incarnation_replace_the_connection() {
        let mut link = Link::default();
        link.add_candidate(create_candidate(1, true));
        let established = Timestamp(0) + SIMULTANEOUS_DIAL_WINDOW;
        link.add_candidate(Candidate { established, ..create_candidate(2, false) });
        assert_eq!(link.get_connection_id(), Some(2));
        link.add_candidate(Candidate { incarnation: Incarnation(2), ..create_candidate(3, false) });
        assert!(link.remove_candidate(3), "connections to the old process are no fallback");
    }

    #[test]
    fn one_dial_runs_at_a_time_and_its_queue_is_bounded() {
        let mut link = Link::default();
        assert_eq!(link.queue_frames(b"lost"), Some(0));
        assert!(link.record_dial_failure());
        assert_eq!(link.queue_frames(&vec![0; MAX_QUEUED_BYTES]), Some(1));
        assert_eq!(link.queue_frames(b"dropped"), None);
        assert_eq!(link.add_candidate(create_candidate(1, true)).len(), MAX_QUEUED_BYTES);
    }
}
