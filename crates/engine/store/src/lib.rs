//! The in-memory record store of one partition replica.
//!
//! A key is a hashed *group* and an ordered *sort key*. A lookup in a group with one record reads
//! one hash slot and one allocation, and both can be prefetched across a batch of requests.
//!
//! ```
//! use stampede_store::{Key, Record, Store};
//!
//! let mut store = Store::new(7);
//! let key = Key { group: b"orders/shopper-42", sort_key: b"8812" };
//! store.put(Record { key, version: 1, value: b"sku-7" }, |before| assert!(before.is_none()));
//! assert_eq!(store.get(key).map(|record| record.version), Some(1));
//! ```
//!
//! Only `chunk` and `heap` (the allocator) and `block` (its owning pointer) contain `unsafe` code.

mod block;
mod bytes;
mod chunk;
mod compaction;
mod extent;
mod group;
mod heap;
mod node;
mod record;
mod store;
mod table;

pub use bytes::compare_keys;
pub use chunk::{avoid_page_fault_stalls, start_prefaulting};
pub use compaction::{Compaction, HeapUsage, measure_heap_usage};
pub use group::SortKeyRange;
pub use record::{Key, Record};
pub use stampede_prefetch as prefetch;
pub use store::{Cursor, GroupHash, PassOrder, PrefetchPath, RecordMut, Store};
