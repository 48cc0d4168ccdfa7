//! The counts that admission bounds.

/// The work that is in progress or waiting in one partition.
#[derive(Default)]
pub(crate) struct PartitionLoad {
    pub request_count: u32,
    pub request_bytes: u32,
    /// The work that the commits of large intents will take, without read-only and stalled ones.
    pub intent_work_bytes: u64,
    /// The idempotency keys that were admitted since a member reached a limit.
    pub key_reserve_used_bytes: u32,
    /// The least size of the outcomes and their replies since a member reached a limit.
    pub min_outcome_bytes: Option<u32>,
}

impl PartitionLoad {
    #[inline]
    pub fn add_request(&mut self, byte_count: usize) {
        self.request_count += 1;
        self.request_bytes += byte_count as u32;
    }

    #[inline]
    pub fn remove_request(&mut self, byte_count: usize) {
        self.request_count -= 1;
        self.request_bytes -= byte_count as u32;
    }
}
