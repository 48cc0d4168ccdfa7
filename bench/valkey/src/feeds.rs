//! The change feeds of the sale: one stream for each feed and shard, whose consumer trims it.

use std::collections::HashMap;
use std::io;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use stampede_protocol::RowRef;
use stampede_protocol::time::Timestamp;
use stampede_workload::load::{Clock, FeedKind};
use stampede_workload::sale::rows::{
    AVAILABLE_FIELD, decode_order_items, format_item_key, parse_item_key, parse_shopper_key,
};
use stampede_workload::sale::{FeedContents, ItemId, OrderId, TimeSamples};

use crate::cluster::locate_shard;
use crate::data::{BATCH_LENGTH, Shard};
use crate::resp::{Pipeline, Reply, parse_integer};

/// Small, frequent pages do not stall the shard's other commands.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const PAGE_LENGTH: usize = 500;

/// Returns the key of the stream of `feed` in `shard`.
pub fn find_stream_key(feed: FeedKind, shard: usize, shard_count: usize) -> String {
    let mut keys = (0..).map(|number| format!("{feed}-feed-{number}"));
    keys.find(|key| locate_shard(key.as_bytes(), shard_count) == shard)
        .expect("each shard has a slot")
}

/// What one stream has delivered.
#[derive(Default)]
pub struct StreamConsumer {
    pub contents: FeedContents,
    pub deliveries: TimeSamples,
    stock_counts: HashMap<ItemId, i64>,
}

impl StreamConsumer {
    /// Reads the stream until it is empty after the sender of `load_end` was dropped.
    pub fn read_stream(
        shard: &Shard,
        feed: FeedKind,
        clock: Clock,
        load_end: &Receiver<()>,
    ) -> io::Result<Self> {
        let (mut consumer, mut pipeline) = (Self::default(), Pipeline::connect(&shard.endpoint)?);
        let (key, page_length) =
            (find_stream_key(feed, shard.index, shard.count), PAGE_LENGTH.to_string());
        let mut last_id = b"0".to_vec();
        loop {
            let may_be_last_page = load_end.try_recv() == Err(TryRecvError::Disconnected);
            let (start, previous_count) =
                ([b"(", &last_id[..]].concat(), consumer.contents.change_count);
            pipeline.push(&[b"XTRIM", key.as_bytes(), b"MINID", b"~", &last_id]);
            pipeline.push(&[
                b"XRANGE",
                key.as_bytes(),
                &start,
                b"+",
                b"COUNT",
                page_length.as_bytes(),
            ]);
            pipeline.flush(|reply| {
                for entry in reply.as_items() {
                    consumer.contents.change_count += 1;
                    match consumer.add_entry(feed, entry, clock.get_time()) {
                        Some(id) => id.clone_into(&mut last_id),
                        None => consumer.contents.rebuilt.invalid_row_count += 1,
                    }
                }
            })?;
            if consumer.contents.change_count - previous_count < PAGE_LENGTH as u64 {
                if may_be_last_page {
                    return consumer.compare_stock(&mut pipeline).map(|()| consumer);
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }

    /// Returns the id of `entry`, or `None` if it is malformed.
    fn add_entry<'a>(
        &mut self,
        feed: FeedKind,
        entry: &Reply<'a>,
        now: Timestamp,
    ) -> Option<&'a [u8]> {
        let [entry_id, fields] = entry.as_items() else { return None };
        let [_, order_id, _, key, _, value] = fields.as_items() else { return None };
        let (order_id, key, value) =
            (OrderId::from_bytes(order_id.as_bytes())?, key.as_bytes(), value.as_bytes());
        self.deliveries.record_event(order_id.to_bytes(), now);
        match feed {
            FeedKind::Orders => {
                let items = decode_order_items(RowRef::from_trusted_bytes(value))?;
                self.contents.rebuilt.add_order(order_id, parse_shopper_key(key)?, &items);
            }
            FeedKind::Stock => {
                let (item, count) = (parse_item_key(key)?, parse_integer(value)?);
                self.contents.add_stock_change(item, self.stock_counts.insert(item, count), count);
            }
        }
        Some(entry_id.as_bytes())
    }

    fn compare_stock(&mut self, pipeline: &mut Pipeline) -> io::Result<()> {
        for counts in Vec::from_iter(self.stock_counts.drain()).chunks(BATCH_LENGTH) {
            for &(item, _) in counts {
                pipeline.push(&[b"HGET", &format_item_key(item), AVAILABLE_FIELD.as_bytes()]);
            }
            let mut counts = counts.iter().map(|&(_, count)| count);
            pipeline.flush(|reply| {
                let is_equal = parse_integer(reply.as_bytes()) == counts.next();
                self.contents.differing_row_count += u64::from(!is_equal);
            })?;
        }
        Ok(())
    }
}
