//! The waiters of one lock.

use std::collections::VecDeque;

use stampede_partition::execution::Mode;

use super::Rank;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WaiterId(pub(super) u32);

/// Waiters that a lock blocks for the same reasons: while the oldest one is blocked, all are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct WaiterClass(usize);

impl WaiterClass {
    const COUNT: usize = 2 * Mode::ALL.len() + 3;
    /// Reads at a timestamp, in the order of those.
    pub const TIMESTAMPED: Self = Self(Self::COUNT - 3);
    /// Passive reads, in the order of their arrival.
    pub const PASSIVE: Self = Self(Self::COUNT - 2);
    /// The exception: waiters whose verdict depends on escrow bounds or on a reservation.
    pub const INDIVIDUAL: Self = Self(Self::COUNT - 1);

    pub fn new(mode: Mode, must_queue: bool) -> Self {
        Self(2 * mode as usize + usize::from(must_queue))
    }

    pub fn iterate_all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self)
    }
}

/// Each list is sorted. Waiters mostly arrive and leave in the order of their ranks, which costs
/// constant time.
#[derive(Default)]
pub(super) struct WaitQueue {
    pub waiter_count: u32,
    /// Whether the lock is in the list of those whose waiters are to be tested.
    pub is_changed: bool,
    /// Indexed by mode: the waiters that hold younger requesters back.
    ranks: [VecDeque<Rank>; Mode::ALL.len()],
    /// Indexed by class: the waiters that are tested when this lock changes.
    blocked: [VecDeque<(Rank, WaiterId)>; WaiterClass::COUNT],
}

impl WaitQueue {
    #[inline]
    pub fn get_oldest_rank(&self, mode: Mode) -> Rank {
        self.ranks[mode as usize].front().copied().unwrap_or(Rank::LAST)
    }

    /// Returns whether `rank` is older than all others of `mode`.
    pub fn insert_rank(&mut self, mode: Mode, rank: Rank) -> bool {
        let is_oldest = rank < self.get_oldest_rank(mode);
        insert_sorted(&mut self.ranks[mode as usize], rank);
        is_oldest
    }

    /// Returns whether `rank` was older than all others of `mode`.
    pub fn remove_rank(&mut self, mode: Mode, rank: Rank) -> bool {
        remove_sorted(&mut self.ranks[mode as usize], rank);
        rank < self.get_oldest_rank(mode)
    }

    #[inline]
    pub fn get_blocked_waiter(&self, class: WaiterClass, position: usize) -> Option<WaiterId> {
        self.blocked[class.0].get(position).map(|&(_, waiter)| waiter)
    }

    pub fn insert_blocked_waiter(&mut self, class: WaiterClass, rank: Rank, waiter: WaiterId) {
        insert_sorted(&mut self.blocked[class.0], (rank, waiter));
    }

    pub fn remove_blocked_waiter(&mut self, class: WaiterClass, rank: Rank, waiter: WaiterId) {
        remove_sorted(&mut self.blocked[class.0], (rank, waiter));
    }
}

fn insert_sorted<T: Ord>(list: &mut VecDeque<T>, item: T) {
    if list.back().is_none_or(|last| *last <= item) {
        list.push_back(item);
    } else {
        list.insert(list.partition_point(|other| *other <= item), item);
    }
}

fn remove_sorted<T: Ord>(list: &mut VecDeque<T>, item: T) {
    if list.pop_front_if(|first| *first == item).is_none() {
        list.remove(list.binary_search(&item).expect("a waiter is in the lists of its locks"));
    }
}
