//! The hash orders in which scans have read a partition.
//!
//! An order is the hash key of a store, from which a client could compute colliding keys. So it stays
//! in the replicated state, and a cursor holds only its id.

use crate::metadata::{read_metadata, write_metadata};
use serde::{Deserialize, Serialize};
use stampede_protocol::id::LogIndex;
use stampede_protocol::table_scan::SCAN_ORDERS_GROUP;
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;
use stampede_store::PassOrder;

/// The number of copies of one partition that a scan may use.
pub(super) const MAX_ORDER_COUNT: usize = 32;

#[derive(Serialize, Deserialize)]
struct ScanOrder {
    /// The index of the entry that logged it.
    id: LogIndex,
    hash_key: u64,
}

/// The most recently used orders, the least recent first.
#[derive(Default, Serialize, Deserialize)]
pub struct ScanOrders(Vec<ScanOrder>);

impl ScanOrders {
    pub(crate) fn load(state: &PartitionState) -> Self {
        read_metadata(state, SCAN_ORDERS_GROUP).unwrap_or_default()
    }

    pub(crate) fn find_order(&self, id: LogIndex) -> Option<PassOrder> {
        self.0.iter().find(|order| order.id == id).map(|order| PassOrder(order.hash_key))
    }

    /// Returns the id of an order, and logs that it is the most recently used one.
    pub(crate) fn register_order(
        mut self,
        primary: &mut PrimaryHandle,
        PassOrder(hash_key): PassOrder,
    ) -> LogIndex {
        if let Some(order) = self.0.last().filter(|order| order.hash_key == hash_key) {
            return order.id;
        }
        let known_order = self.0.extract_if(.., |order| order.hash_key == hash_key).next();
        let id = known_order.map_or(primary.get_next_index(), |order| order.id);
        self.0.push(ScanOrder { id, hash_key });
        self.0.drain(..self.0.len().saturating_sub(MAX_ORDER_COUNT));
        write_metadata(primary, SCAN_ORDERS_GROUP, &self);
        primary.finish_entry();
        id
    }
}
