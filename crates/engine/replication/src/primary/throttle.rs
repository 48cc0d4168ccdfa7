//! Limits the writes of a partition to what the learner of a move can catch up with (R56).

use stampede_mutation::is_mutated;
use stampede_protocol::id::LogIndex;

use super::progress::Progress;
use crate::log::ReplicatedLog;

/// The writes may take this part of the bytes that the learner receives.
const WRITE_SHARE_DIVISOR: u64 = 2;

/// The credit for writes. Work beyond it is refused, because a queue would grow for as long as the move.
#[derive(Clone, Copy)]
pub struct WriteThrottle {
    credit_bytes: i64,
    /// The end of the log at the last update.
    last_index: LogIndex,
    /// At that time, the bytes that the learner had of its image, or else its lag behind the log.
    image_bytes: u64,
    lag_bytes: u64,
}

impl WriteThrottle {
    pub fn new(log: &ReplicatedLog) -> Self {
        Self { credit_bytes: 0, last_index: log.get_last_index(), image_bytes: 0, lag_bytes: 0 }
    }

    /// Charges the new entries of `log`, and credits the progress of `learner`. Returns whether to refuse
    /// new work.
    #[cold]
    pub fn update_credit(&mut self, learner: &Progress, log: &ReplicatedLog) -> bool {
        let logged_bytes =
            log.count_bytes_after(std::mem::replace(&mut self.last_index, log.get_last_index()));
        let lag_bytes = log.count_bytes_after(learner.get_needed_index());
        let previous_lag_bytes = std::mem::replace(&mut self.lag_bytes, lag_bytes);
        let received_bytes = match learner.get_image().map(|image| image.received_bytes) {
            Some(bytes) => bytes.saturating_sub(std::mem::replace(&mut self.image_bytes, bytes)),
            None => (previous_lag_bytes + logged_bytes).saturating_sub(lag_bytes),
        };
        self.credit_bytes += (received_bytes / WRITE_SHARE_DIVISOR) as i64 - logged_bytes as i64;
        // A learner that lacks nothing would earn no further credit.
        if lag_bytes == 0 && learner.get_image().is_none() {
            self.credit_bytes = 0;
        }
        self.credit_bytes < 0 && !is_mutated("throttle-refuses-nothing")
    }
}
