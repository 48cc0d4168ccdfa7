//! The state of one schedule.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;

use crate::Clause;
use crate::partition::{Primary, Replica};
use crate::scheduler::Task;
use crate::sequencer::{Configuration, Fetch, Member};
use crate::transaction::Transaction;

/// Row `r` belongs to partition `r % PARTITION_COUNT`.
pub(crate) const PARTITION_COUNT: usize = 3;
pub(crate) const ROW_COUNT: usize = 6;
/// The minimum message delay, in units of simulated time.
pub(crate) const HOP: u64 = 100;
pub(crate) const NEVER: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Model {
    pub removed_clause: Option<Clause>,
    pub random_state: Cell<u64>,
    pub now: Cell<u64>,
    pub tasks: RefCell<Vec<Option<Task>>>,
    pub timers: RefCell<BinaryHeap<Reverse<(u64, usize)>>>,
    /// The delay that the polled task has asked for. `None` means that it awaits a condition.
    pub requested_delay: Cell<Option<u64>>,
    pub has_progress: Cell<bool>,
    /// The share of slow messages of the polled task. Its children inherit it.
    pub slow_percent: Cell<u64>,
    pub max_delay: u64,
    /// A fetch takes one of this many routes. The first two are relays, and the others are direct.
    pub route_count: u64,
    /// The chains begin within this time.
    pub start_interval: u64,
    pub initial_stock: i64,
    /// The number of timestamps in one tick.
    pub tick_size: u64,
    /// For each host, the offset and the rate of its wall clock.
    pub wall_clocks: RefCell<Vec<(u64, u64)>>,
    /// Whether all wall clocks are correct except those of one zone, which are ahead.
    pub checks_time: bool,
    pub is_focused: bool,
    pub is_sequencer_only: bool,
    /// When cluster version 3 starts to activate.
    pub activation_time: Option<u64>,
    pub has_version_3: Cell<bool>,
    /// Whether the covering fetch of R81 is complete.
    pub has_version_4: Cell<bool>,
    /// The chance that a waiting read or a poll pushes an intent, and that a `Commit` is lost.
    pub push_percent: u64,
    pub commit_loss_percent: u64,
    pub has_ordered_failures: bool,
    /// Whether the faults may stop the sequencer, which must then still be safe.
    pub has_excess_faults: bool,
    pub highest_issued_tick: Cell<u64>,
    pub has_fetch_inversion: Cell<bool>,
    pub is_unfinished: Cell<bool>,
    pub members: RefCell<Vec<Member>>,
    pub configurations: RefCell<Vec<Configuration>>,
    pub relay_fetches: RefCell<[Option<Rc<Fetch>>; 2]>,
    pub replicas: RefCell<Vec<Vec<Replica>>>,
    /// For each partition, all of its primaries in the order of their epochs.
    pub primaries: RefCell<Vec<Vec<Rc<Primary>>>>,
    pub history: RefCell<Vec<Rc<Transaction>>>,
    /// The partition, the resolved timestamp and the log length of each page of a feed or a capture.
    pub pages: RefCell<Vec<(usize, u64, usize)>>,
    pub counters: RefCell<BTreeMap<&'static str, u64>>,
}

impl Model {
    pub fn has_clause(&self, clause: Clause) -> bool {
        self.removed_clause != Some(clause)
    }

    pub fn count_event(&self, name: &'static str) {
        *self.counters.borrow_mut().entry(name).or_default() += 1;
    }

    pub fn draw_below(&self, limit: u64) -> u64 {
        self.random_state.set(self.random_state.get().wrapping_add(0x9e37_79b9_7f4a_7c15));
        let mut bits = self.random_state.get();
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (bits ^ (bits >> 31)) % limit
    }

    pub fn draw_chance(&self, percent: u64) -> bool {
        self.draw_below(100) < percent
    }

    pub fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.draw_below(items.len() as u64) as usize].clone()
    }
}
