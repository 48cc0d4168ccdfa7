//! Read-only transactions that take no locks (R77, R82, R83).

mod closed_timestamps;
mod feed_order;
mod hot_rows;
mod late_answers;
mod real_time;
mod snapshots;
mod stale;
mod timestamp_order;
mod write_delays;

use stampede_client::Commit;
use stampede_protocol::commit::{CommitBody, ReadMessage};
use stampede_protocol::id::PartitionId;
use stampede_protocol::{Consistency, Transaction};
use stampede_sim::{Message, Simulation, Ticket};

use crate::support::*;

const HOUR_US: i64 = 3_600_000_000;

/// Returns a read of the account of each of `partitions`. The first is its home.
fn create_read(simulation: &Simulation, partitions: &[PartitionId]) -> Transaction {
    let mut read = Transaction::new();
    partitions.iter().for_each(|&partition| read.get((TABLE, &simulation.find_key(partition))));
    read
}

fn start_read(
    simulation: &mut Simulation,
    client_index: usize,
    read: &Transaction,
    consistency: Consistency,
) -> Ticket {
    let mut read = read.clone();
    read.set_consistency(consistency);
    simulation.start_transaction(client_index, &read)
}

fn is_read_request(message: &Message) -> bool {
    matches!(get_commit_body(message), Some(CommitBody::Read(ReadMessage::Request(_))))
}

fn decode_balances(read: &Transaction, commit: &Commit) -> Vec<i64> {
    let results = commit.decode_results(read).unwrap();
    let rows = results.iter().map(|result| result.get_row());
    rows.map(|row| row.map_or(0, |row| row.get_integer(FIELD).unwrap())).collect()
}
