//! Connects the feeds of a primary to its timers and the budget of the turn.

use std::collections::BTreeMap;

use stampede_base::prefetch::Depth;
use stampede_partition::feed::{FeedContext, FeedEffects, FeedMetrics, FeedReply, FeedSlot};
use stampede_protocol::error::Error;
use stampede_protocol::feed::{FeedBacklog, FeedId, FeedRequest};
use stampede_protocol::time::Timestamp;
use stampede_state::PartitionState;

use crate::PartitionService;
use crate::context::Context;
use crate::service::Timer;

impl PartitionService {
    /// Adds the feeds of this primary to `metrics`, by name.
    pub fn add_feed_metrics(&self, metrics: &mut BTreeMap<String, FeedMetrics>, now: Timestamp) {
        self.feeds.add_feed_metrics(metrics, now);
    }

    /// See [`FeedSlot::add_backlogs`].
    pub fn add_feed_backlogs(&self, totals: &mut Vec<FeedBacklog>) {
        self.feeds.add_backlogs(totals);
    }

    /// See [`FeedSlot::record_full_feeds`].
    pub fn record_full_feeds(&mut self, ids: &[FeedId]) {
        self.feeds.record_full_feeds(ids);
    }

    /// See [`FeedSlot::prefetch_feeds`].
    #[inline]
    pub fn prefetch_feeds(&self, state: &PartitionState, is_consumer: bool, depth: Depth) -> bool {
        self.feeds.prefetch_feeds(state, is_consumer, depth)
    }
}

/// Moves the records of [`Context::record_builder`] to the open entry.
#[inline(always)]
pub(crate) fn write_records(context: &mut Context) {
    if !context.record_builder.is_empty() {
        write_built_records(context);
    }
}

#[inline(never)]
fn write_built_records(context: &mut Context) {
    let partition_count = context.get_partition_count();
    let Context { primary, service, record_builder, .. } = context;
    if service.feeds.write_records(primary, record_builder, partition_count) {
        service.advance_timer(Timer::FeedRetention, context.now);
    }
}

/// Carries out `request`, and returns its results.
pub(crate) fn handle_request(
    context: &mut Context,
    request: FeedRequest,
) -> Result<Vec<u8>, Error> {
    let reply = call_feeds(context, |feeds, context| feeds.handle_request(context, request));
    let results = reply.map(|reply| match reply {
        FeedReply::Results(results) => results,
        FeedReply::Page(page) => {
            context.close_through(page.get_resolved_timestamp());
            page.encode_page(context.primary.get_next_index())
        }
    });
    context.policies.budget.charge_work(results.as_ref().map_or(0, Vec::len));
    context.finish_dated_entry();
    results
}

/// Takes one bounded step, and sets [`Timer::FeedRetention`] for the next.
pub(crate) fn enforce_retention(context: &mut Context) {
    if context.service.feeds.is_none() {
        return;
    }
    let pressure = &context.messenger.turn.pressure;
    let is_server_full = pressure.is_out_of_memory || pressure.is_out_of_disk_space;
    let is_budget_exhausted = context.policies.budget.is_exhausted();
    call_feeds(context, |feeds, context| {
        feeds.enforce_retention(context, is_budget_exhausted, is_server_full)
    });
    context.finish_dated_entry();
}

/// Runs `call` on the feeds of the primary, and applies its [`FeedEffects`].
fn call_feeds<T>(
    context: &mut Context,
    call: impl FnOnce(&mut FeedSlot, &mut FeedContext) -> T,
) -> T {
    let mut feed_context = FeedContext {
        now: context.now,
        latest_timestamp: context.messenger.turn.commit_clock.get_latest(),
        partition_count: context.get_partition_count(),
        data_loss_index: context.service.feeds.data_loss_index,
        recovery_index: context.service.feeds.recovery_index,
        primary: &mut context.primary,
        effects: FeedEffects::default(),
    };
    let result = call(&mut context.service.feeds, &mut feed_context);
    let FeedEffects { work_bytes, dropped_change_count, retention_deadline } = feed_context.effects;
    context.policies.budget.charge_work(work_bytes);
    context.statistics.counters.dropped_change_count += dropped_change_count;
    context.service.advance_timer(Timer::FeedRetention, retention_deadline);
    result
}
