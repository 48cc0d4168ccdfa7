//! The sessions of the members, as far as the callers of one server know them (R84).
//!
//! A fetch counts only sessions that were known before it began. It could otherwise combine the answer of a dead
//! process with answers that its successor has missed.

use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;

#[derive(Default)]
pub(crate) struct Sessions {
    /// The number of rounds that all callers of the server have sent.
    round_count: u64,
    /// Each member with the session of its last answer, and the first round that was sent after that was known.
    known: Vec<(ServerId, u64, u64)>,
}

impl Sessions {
    /// Returns the number of a new round.
    pub fn start_round(&mut self) -> u64 {
        self.round_count += 1;
        self.round_count
    }

    /// Records an answer of `member` in `session`. Returns the first round with which a fetch may begin to count it.
    pub fn record_answer(&mut self, member: ServerId, session: u64) -> u64 {
        match self.known.iter().find(|known| (known.0, known.1) == (member, session)) {
            _ if is_mutated("fetch-ignores-sessions") => 0,
            Some(&(.., first_round)) => first_round,
            None => {
                self.known.retain(|known| known.0 != member);
                self.known.push((member, session, self.round_count + 1));
                self.round_count + 1
            }
        }
    }
}
