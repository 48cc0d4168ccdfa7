//! The logs, the replicas and the primaries of the partitions.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::model::NEVER;
use crate::transaction::Transaction;

/// A push (R82) raises the `vote` in `Primary::intents`, and never that in a log.
#[derive(Clone)]
pub(crate) struct Intent {
    pub transaction: Rc<Transaction>,
    pub home: Rc<Primary>,
    pub vote: u64,
}

#[derive(Clone)]
pub(crate) enum Record {
    Barrier,
    Intent(Intent),
    Commit(Rc<Transaction>, u64),
    Release(Rc<Transaction>),
}

pub(crate) type Log = Vec<(u64, Record)>;

pub(crate) fn get_log_position(log: &Log) -> (u64, usize) {
    (log.last().unwrap().0, log.len())
}

pub(crate) struct Replica {
    pub epoch: u64,
    pub log: Log,
    pub is_legacy: bool,
}

/// The primary of one epoch. It keeps running after it is deposed. Each has its own clock, which starts at 0.
pub(crate) struct Primary {
    pub partition: usize,
    pub replica_index: usize,
    pub epoch: u64,
    pub host: usize,
    pub log: RefCell<Log>,
    pub intents: RefCell<Vec<Intent>>,
    pub clock: Cell<u64>,
    /// The lowest timestamp that it reads at.
    pub floor: Cell<u64>,
    /// The entries below this index have no row history.
    pub history_start: usize,
    pub is_ready: Cell<bool>,
    pub has_resigned: Cell<bool>,
    pub is_legacy: Cell<bool>,
}

impl Primary {
    pub fn raise_clock(&self, timestamp: u64) {
        self.clock.set(self.clock.get().max(timestamp));
    }

    pub fn append_record(&self, record: Record) {
        self.log.borrow_mut().push((self.epoch, record));
    }

    pub fn is_serving(&self) -> bool {
        self.is_ready.get() && !self.has_resigned.get()
    }

    pub fn find_lowest_vote(&self, is_selected: impl Fn(usize) -> bool) -> u64 {
        let writes_selected_row = |intent: &&Intent| {
            let mut rows = intent.transaction.iterate_operations(self.partition).map(|pair| pair.0);
            rows.any(|row| is_selected(row) && intent.transaction.writes_row(row))
        };
        self.intents
            .borrow()
            .iter()
            .filter(writes_selected_row)
            .map(|intent| intent.vote)
            .min()
            .unwrap_or(NEVER)
    }

    pub fn find_intent(&self, transaction: &Transaction) -> Option<usize> {
        self.intents
            .borrow()
            .iter()
            .position(|intent| intent.transaction.number == transaction.number)
    }
}
