//! The requests of one read to the partitions of its rows, and their results.
//!
//! The home sends itself a request too, so that R2 holds the results of each part where they were read.

use std::ops::Range;

use smallvec::SmallVec;
use stampede_partition::execution::MAX_SMALL_WORK_BYTES;
use stampede_protocol::commit::{AttemptId, ReadMessage, ReadRequest};
use stampede_protocol::error::Error;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::{CommitTimestamp, Timestamp};

use crate::context::Context;
use crate::coordinator::plan::{Plan, Share, SpareBuffers};
use crate::coordinator::votes::compute_result_share;
use crate::coverage_marks::Mark;
use crate::messenger::{Address, ImmediateMessage};
use crate::retry::ISOLATION_DELAY;

/// The last copy of an unanswered request.
#[derive(Clone, Copy)]
struct PendingRequest {
    server: Option<ServerId>,
    send_time: Timestamp,
}

/// One partition of a read.
struct Part {
    share: Share,
    pending: Option<PendingRequest>,
    /// The timestamp of its results, or `None` before the first ones.
    timestamp: Option<CommitTimestamp>,
    /// Within [`Parts::results`].
    result_range: Range<usize>,
}

/// What all requests of one pass have in common.
#[derive(Clone, Copy)]
struct Pass {
    attempt: AttemptId,
    timestamp: CommitTimestamp,
    is_stale: bool,
    start_time: Timestamp,
}

#[derive(Default)]
pub(super) struct Parts {
    /// Sorted by partition.
    parts: SmallVec<[Part; 4]>,
    /// `None` while no answer counts.
    pass: Option<Pass>,
    awaited_count: usize,
    results: Vec<u8>,
}

impl Parts {
    /// Adds `share`, whose partition is above all earlier ones.
    #[inline]
    pub fn add_share(&mut self, share: Share) {
        self.parts.push(Part { share, pending: None, timestamp: None, result_range: 0..0 });
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    #[inline]
    pub fn count_parts(&self) -> usize {
        self.parts.len()
    }

    /// Starts the pass `attempt` over the parts that lack the results at `timestamp`.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        plan: &Plan,
        attempt: AttemptId,
        timestamp: CommitTimestamp,
        is_stale: bool,
    ) {
        let pass =
            *self.pass.insert(Pass { attempt, timestamp, is_stale, start_time: context.now });
        let part_count = self.parts.len();
        self.awaited_count = 0;
        for part in self.parts.iter_mut().filter(|part| part.timestamp != Some(timestamp)) {
            part.send_request(context, plan, pass, part_count);
            self.awaited_count += 1;
        }
    }

    /// Makes the answers to the current pass obsolete.
    pub fn cancel_requests(&mut self) {
        self.pass = None;
        self.parts.iter_mut().for_each(|part| part.pending = None);
    }

    pub fn forget_results(&mut self) {
        self.results.clear();
        self.parts.iter_mut().for_each(|part| part.timestamp = None);
    }

    /// Returns the index of the part that `sender` has answered, unless that answer is obsolete or repeated.
    #[inline]
    pub fn take_pending_part(&mut self, sender: Address) -> Option<usize> {
        self.pass.filter(|pass| pass.attempt == sender.attempt)?;
        let index = self.parts.binary_search_by_key(&sender.partition, |part| part.share.partition);
        index.ok().filter(|&index| self.parts[index].pending.take().is_some())
    }

    /// Records the `results` at `timestamp` of the part `index`. Returns whether the pass is complete.
    #[inline]
    pub fn record_results(
        &mut self,
        index: usize,
        timestamp: CommitTimestamp,
        results: &[u8],
        buffers: &mut SpareBuffers,
    ) -> bool {
        if self.results.capacity() == 0 {
            self.results = buffers.take_buffer();
        }
        let (part, start) = (&mut self.parts[index], self.results.len());
        (part.timestamp, part.result_range) = (Some(timestamp), start..start + results.len());
        self.results.extend_from_slice(results);
        self.awaited_count -= 1;
        self.awaited_count == 0
    }

    /// Returns the lowest and the highest timestamp of the results.
    pub fn find_timestamp_range(&self) -> (CommitTimestamp, CommitTimestamp) {
        let timestamps = self.parts.iter().filter_map(|part| part.timestamp);
        (timestamps.clone().min().unwrap_or_default(), timestamps.max().unwrap_or_default())
    }

    /// Overwrites `merged` with the results of all parts in the client's order, or returns the first failure of an
    /// ordered operation (R44).
    pub fn merge_results(&self, plan: &Plan, merged: &mut Vec<u8>) -> Result<(), Error> {
        let get_results =
            |part: &Part| (part.share.partition, &self.results[part.result_range.clone()]);
        let mut results: SmallVec<[_; 16]> = self.parts.iter().map(get_results).collect();
        if let Some(error) = plan.find_first_failure(results.iter().copied()) {
            return Err(error);
        }
        merged.clear();
        plan.merge_results(&mut results, merged);
        Ok(())
    }

    pub fn recycle_buffer(&mut self, buffers: &mut SpareBuffers) {
        buffers.recycle_buffer(std::mem::take(&mut self.results));
    }

    /// Returns an awaited partition that has been silent for long.
    pub fn find_unresponsive_partition(&self, context: &Context) -> Option<PartitionId> {
        let awaited = self.parts.iter().filter(|part| part.pending.is_some());
        let mut partitions = awaited.map(|part| part.share.partition);
        partitions
            .find(|partition| context.policies.unresponsive_partitions.contains_key(partition))
    }

    /// Resends the requests that may be lost, or whose partition has another primary.
    #[cold]
    pub fn resend_late_requests(&mut self, context: &mut Context, plan: &Plan) {
        let (Some(pass), part_count) = (self.pass, self.parts.len()) else { return };
        let silence_timeout = context.policies.timeouts.get_vote_timeout();
        for part in &mut self.parts {
            let Some(PendingRequest { server, send_time }) = part.pending else { continue };
            let partition = part.share.partition;
            if pass.start_time + ISOLATION_DELAY <= context.now {
                // Later reads of that partition then leave room for others, and writes prepare it first.
                let outage_starts = &mut context.policies.unresponsive_partitions;
                let outage_start = outage_starts.entry(partition).or_insert(context.now);
                *outage_start = pass.start_time.min(*outage_start);
            }
            let is_silent = send_time + silence_timeout <= context.now;
            if is_silent {
                context.messenger.report_timeout(Address {
                    partition,
                    server,
                    attempt: pass.attempt,
                });
            }
            if is_silent
                || context.messenger.locate_primary(partition, pass.attempt).server != server
            {
                context.record_mark(Mark::ReadPartResent);
                part.send_request(context, plan, pass, part_count);
            }
        }
    }
}

impl Part {
    #[inline]
    fn send_request(&mut self, context: &mut Context, plan: &Plan, pass: Pass, part_count: usize) {
        let address = context.messenger.locate_primary(self.share.partition, pass.attempt);
        self.pending = Some(PendingRequest { server: address.server, send_time: context.now });
        let request = ReadRequest {
            timestamp: pass.timestamp,
            is_stale: pass.is_stale,
            max_result_bytes: compute_result_share(part_count).min(MAX_SMALL_WORK_BYTES as u32),
            operations: plan.get_operations(&self.share),
        };
        context.send_message(address, ImmediateMessage::Read(ReadMessage::Request(request)));
    }
}
