//! Draws the transactions of a schedule, and plays their clients.

use rand::Rng;
use rand::seq::{IndexedRandom, index};

use crate::Clause;
use crate::cluster::{CLIENT_COUNT, Cluster, PARTITION_COUNT, choose_value};
use crate::scheduler::HOP_TICKS;
use crate::transaction::{Operation, Path, ROW_COUNT, Row, Transaction, TransactionId};

/// Shapes in which anomalies are likely. `|` separates concurrent chains, and `,` consecutive transactions.
/// A letter and a digit are an operation and its row: `a`dd, `p`ut, `d`elete or `g`et. The first row selects
/// the home.
const SCENARIOS: [&str; 14] = [
    "a1,a0|g0g1",
    "a1a0,a0|g0",
    "a2a1,a0|g0g1",
    "a2,g1a4|p1a0|g0g2",
    "p2,a0|a1g2|g0g1",
    "a2,a0|a1|g0g1|g1g2",
    "a1a0,g0",
    "p0|a1g0|g0g1",
    "a1,p2|g2a0|g0g1",
    "a0|a1|g0g1|g1g0",
    "a1|g1,a0|g1g0",
    "d0,a1p0|g0g1",
    "a1g2|p2,a0|g1g0",
    "a2,a0|a1|g2g1|g0g1",
];

/// The same, for a long close. The first chain reads at the cut, and the others start one after another.
const LONG_CLOSE_SCENARIOS: [&str; 8] = [
    "g1g0|a1|g0g1|a0",
    "g1g0|a1|g1,a0",
    "g1g0|a1g2|p2,a0",
    "g1g0|a2a1,a0",
    "g1g0|a2a1|g2,a0",
    "g1g0|p2a1|p2,a0",
    "g1g0|a1|g1g2|a2,a0",
    "g1g0|a1,p2|g2a0",
];

const STRICT_PATHS: [Path; 4] =
    [Path::QuietRead, Path::CutRead, Path::LockedRead, Path::PassiveRead];
const ALL_PATHS: [Path; 5] =
    [Path::QuietRead, Path::CutRead, Path::SnapshotRead, Path::StaleRead, Path::PassiveRead];
const PATH_MIXES: [&[Path]; 6] = [
    &[Path::CutRead],
    &[Path::CutRead, Path::QuietRead],
    &[Path::CutRead, Path::LockedRead],
    &[Path::SnapshotRead],
    &STRICT_PATHS,
    &ALL_PATHS,
];

impl Cluster {
    pub fn start_workload(&mut self) {
        let value = choose_value(&mut self.rng, &[2, 4, 50, 50]);
        self.initial_state = [Some(Row { value, has_ttl: false }); ROW_COUNT];
        let paths = choose_value(&mut self.rng, &PATH_MIXES);
        let deltas = choose_value(&mut self.rng, &[&[-1][..], &[-1, -2, -3, 5], &[-1, -2, -4, 8]]);
        let (has_long_close, mut start_time) = (self.parameters.has_long_close, 0);
        for (index, chain) in self.draw_scenario().split('|').enumerate() {
            let paths = if has_long_close && index == 0 { &[Path::CutRead] } else { paths };
            let first_id = chain.rsplit(',').fold(None, |successor, text| {
                let transaction = self.draw_transaction(text, paths, deltas);
                Some(self.add_transaction(Transaction { successor, ..transaction }))
            });
            let slow_shares = if has_long_close { &[0.0, 0.1][..] } else { &[0.0, 0.1, 0.25, 0.5] };
            self.scheduler.slow_share = choose_value(&mut self.rng, slow_shares);
            start_time = match has_long_close {
                true => start_time + self.rng.random_range(0..15 * HOP_TICKS),
                false => self.rng.random_range(0..25 * HOP_TICKS),
            };
            self.schedule_transaction(start_time, first_id);
        }
        if self.rng.random_bool(0.25) {
            (0..PARTITION_COUNT).for_each(|_| self.draw_expiry());
        }
    }

    fn draw_scenario(&mut self) -> String {
        let rng = &mut self.rng;
        let scenarios =
            if self.parameters.has_long_close { &LONG_CLOSE_SCENARIOS[..] } else { &SCENARIOS };
        let (mut text, transaction_count) = match rng.random_bool(0.7) {
            true => (choose_value(rng, scenarios).to_owned(), choose_value(rng, &[0, 0, 2])),
            false => ("a0".to_owned(), rng.random_range(3..10)),
        };
        let row_count = rng.random_range(2..=4);
        let rows = index::sample(rng, ROW_COUNT, row_count).into_vec();
        let write_letters = choose_value(rng, &["a", "aapg", "appdg"]);
        for _ in 0..transaction_count {
            text.push(choose_value(rng, &['|', ',']));
            let letters = if rng.random_bool(0.35) { "g" } else { write_letters };
            let operation_count = choose_value(rng, &[1, 1, 2, 2, 3]);
            for &row in rows.choose_multiple(rng, operation_count) {
                text.extend(
                    [choose_value(rng, letters.as_bytes()), b'0' + row as u8].map(char::from),
                );
            }
        }
        text
    }

    fn draw_transaction(&mut self, text: &str, read_paths: &[Path], deltas: &[i32]) -> Transaction {
        let rng = &mut self.rng;
        let is_read = !text.contains(['a', 'p', 'd']);
        let path = if is_read { choose_value(rng, read_paths) } else { Path::Write };
        let client = rng.random_range(0..CLIENT_COUNT);
        let mut transaction = Transaction { path, client, ..Transaction::default() };
        let max_operation_count = if path == Path::PassiveRead { 1 } else { ROW_COUNT };
        for pair in text.as_bytes().chunks(2).take(max_operation_count).rev() {
            let row = usize::from(pair[1] - b'0');
            transaction.home_partition = row % PARTITION_COUNT;
            transaction.operations[row] = Some(match pair[0] {
                b'a' => Operation::Add(choose_value(rng, deltas)),
                b'p' => Operation::Put(choose_value(rng, &[1, 100, 200])),
                b'd' => Operation::Delete,
                _ => choose_value(rng, &[Operation::Get, Operation::Scan]),
            });
        }
        transaction
    }

    fn draw_expiry(&mut self) {
        let row = self.rng.random_range(0..ROW_COUNT);
        let begin_time = self.rng.random_range(0..40 * HOP_TICKS);
        let mut expiry = Transaction { path: Path::Expiry, begin_time, ..Transaction::default() };
        (expiry.operations[row], expiry.home_partition) =
            (Some(Operation::Expire), row % PARTITION_COUNT);
        self.expiries[row] = Some(self.add_transaction(expiry));
        self.initial_state[row] = self.initial_state[row].map(|row| Row { has_ttl: true, ..row });
    }

    pub fn add_transaction(&mut self, transaction: Transaction) -> TransactionId {
        let id = self.transactions.len();
        self.transactions.push(Transaction { id, ..transaction });
        id
    }

    fn schedule_transaction(&mut self, delay: u64, id: Option<TransactionId>) {
        let Some(id) = id else { return };
        self.schedule_action(delay, move |cluster| {
            let Transaction { path, client, .. } = cluster.transactions[id];
            cluster.transactions[id].begin_time = cluster.scheduler.now;
            if matches!(path, Path::Write | Path::SnapshotRead)
                && cluster.has_clause(Clause::RequestCarriesTimestamp)
            {
                cluster.transactions[id].min_timestamp = cluster.client_timestamps[client];
            }
            cluster.start_path(id, path);
        });
    }

    pub fn start_path(&mut self, id: TransactionId, path: Path) {
        self.transactions[id].path = path;
        match path {
            Path::Write | Path::LockedRead => self.start_attempt(id),
            Path::QuietRead => self.start_quiet_read(id),
            Path::CutRead => self.start_cut_read(id),
            Path::PassiveRead => self.start_passive_read(id),
            Path::SnapshotRead => self.start_snapshot_read(id),
            Path::StaleRead => self.start_stale_read(id),
            Path::Failure | Path::Expiry => unreachable!("no client starts a {path:?}"),
        }
    }

    pub fn send_response(&mut self, id: TransactionId) {
        self.send_message(move |cluster| {
            cluster.transactions[id].end_time = Some(cluster.scheduler.now);
            let Transaction { client, timestamp, successor, .. } = cluster.transactions[id];
            let max_timestamp = &mut cluster.client_timestamps[client];
            *max_timestamp = timestamp.unwrap_or_default().max(*max_timestamp);
            cluster.schedule_transaction(1, successor);
        });
    }
}
