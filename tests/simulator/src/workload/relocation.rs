//! Lists that are deleted and inserted again under another sort key with each append.
//!
//! A list is the concatenation of the rows of its group. So a deleted row that returns, or a
//! phantom that validation misses, appears to the checker as a duplicate or a lost element.

use rand::Rng;
use stampede_protocol::{OperationResult, Scan, Transaction};
use stampede_workload::history::{Key, MicroOperation};

const TABLE: &str = "relocated_lists";
const FIELD: &str = "elements";
/// Keeps the keys apart from those of the generated lists.
const FIRST_KEY: Key = 1 << 40;
/// The number of lists in use at a time.
const ACTIVE_KEY_COUNT: Key = 3;
/// The number of transactions after which the oldest list is replaced.
const TRANSACTIONS_PER_KEY: i64 = 16;
/// Few sort keys, so that each is soon used again.
const SORT_KEY_COUNT: i64 = 3;

/// Draws the transactions on relocated lists.
#[derive(Default)]
pub struct RelocationGenerator {
    transaction_count: i64,
}

impl RelocationGenerator {
    /// Draws reads of one or two lists, and appends to some of them.
    pub fn generate_transaction(&mut self, rng: &mut impl Rng) -> Vec<MicroOperation> {
        self.transaction_count += 1;
        let first_key = FIRST_KEY + self.transaction_count / TRANSACTIONS_PER_KEY;
        let offset = rng.random_range(0..ACTIVE_KEY_COUNT);
        let mut operations = Vec::new();
        for offset in offset..offset + rng.random_range(1..=2) {
            let key = first_key + offset % ACTIVE_KEY_COUNT;
            operations.push(MicroOperation::ReadList { key, elements: Vec::new() });
            if rng.random_bool(0.7) {
                operations.push(MicroOperation::Append { key, element: self.transaction_count });
            }
        }
        operations
    }

    /// Returns transactions that read every list used so far.
    pub fn generate_final_reads(&self) -> impl Iterator<Item = Vec<MicroOperation>> + use<> {
        let key_count = self.transaction_count / TRANSACTIONS_PER_KEY + ACTIVE_KEY_COUNT;
        (FIRST_KEY..FIRST_KEY + key_count)
            .map(|key| vec![MicroOperation::ReadList { key, elements: Vec::new() }])
    }
}

/// Encodes `operation`. An append follows the read of its list, whose result is `previous`.
pub fn encode_step(operation: &MicroOperation, previous: Option<&OperationResult>) -> Transaction {
    let mut step = Transaction::new();
    match (operation, previous) {
        (MicroOperation::ReadList { key, .. }, _) => {
            step.scan(TABLE, key.to_string(), &Scan::new())
        }
        (&MicroOperation::Append { key, element }, Some(result @ OperationResult::Scan(page))) => {
            let key = key.to_string();
            for row in &page.rows {
                step.delete((TABLE, &key, &row.sort_key));
            }
            let elements = [decode_list(result), vec![element]].concat();
            let sort_key = (element % SORT_KEY_COUNT).to_string();
            step.update((TABLE, &key, &sort_key)).append(FIELD, &elements);
        }
        _ => unreachable!("{operation:?} is not generated"),
    }
    step
}

/// Returns the elements of all rows that a scan found.
pub fn decode_list(result: &OperationResult) -> Vec<i64> {
    let rows = result.get_page().into_iter().flat_map(|page| &page.rows);
    let lists = rows.map(|row| row.row.get_field(FIELD).and_then(|value| value.as_list()));
    let items = lists.flat_map(|list| list.expect("every row holds a list").iterate());
    items.map(|item| item.as_integer().expect("every element is an integer")).collect()
}
