//! The stock, to which transactions apply one at a time.

use std::collections::BTreeMap;
use std::rc::Rc;

use stampede_client::Commit;
use stampede_protocol::error::Error;
use stampede_protocol::operation::{Effect, split_group};
use stampede_protocol::{Operation, Row, Transaction, VersionedRow};

use super::baskets::STOCK_TABLE;

/// A row of [`STOCK_TABLE`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowName {
    pub key: String,
    sort_key: String,
}

impl RowName {
    /// Returns `None` for a row of another table.
    pub fn from_stock_key(group: &[u8], sort_key: &[u8]) -> Option<Self> {
        let (_, key) = split_group(group).filter(|(table, _)| *table == STOCK_TABLE.as_bytes())?;
        let [key, sort_key] = [key, sort_key].map(|bytes| String::from_utf8_lossy(bytes).into());
        Some(Self { key, sort_key })
    }
}

#[derive(Clone, Default)]
pub struct Model(BTreeMap<RowName, Rc<Row>>);

impl Model {
    pub fn get_row(&self, name: &RowName) -> &Row {
        &self.0[name]
    }

    pub fn count_rows(&self) -> usize {
        self.0.len()
    }

    /// Applies `transaction`, which must succeed with the choices of `commit`. Returns the rows that it has
    /// written, in the order of their first use.
    #[track_caller]
    pub fn apply_commit(&mut self, transaction: &Transaction, commit: &Commit) -> Vec<RowName> {
        let (mut used_rows, mut written_rows) = (Vec::new(), Vec::new());
        let results = commit.decode_results(transaction).unwrap();
        for (operation, result) in transaction.iterate().zip(results) {
            let tried_rows = self.apply_operation(&operation).expect("a commit succeeds");
            if operation.is_first_of() {
                let chosen = tried_rows.last().map(|name| name.sort_key.as_bytes());
                assert_eq!(result.get_sort_key(), chosen);
            }
            written_rows.extend(tried_rows.last().filter(|_| operation.kind.is_write()).cloned());
            used_rows.extend(tried_rows);
        }
        used_rows.retain(|name| written_rows.extract_if(.., |other| other == name).count() > 0);
        used_rows
    }

    /// Returns whether `transaction` may fail with `error` on this state. With labels, the operation of
    /// `error` must be the first that fails.
    pub fn can_fail(&self, transaction: &Transaction, error: &Error) -> bool {
        let (mut staged, mut operations) = (self.clone(), transaction.iterate());
        for operation in operations.by_ref().take(error.operation_index.unwrap() as usize) {
            if staged.apply_operation(&operation).is_err() && transaction.has_labels() {
                return false;
            }
        }
        let operation = operations.next().unwrap();
        let get_row = |sort_key| {
            Some(self.get_row(&RowName::from_stock_key(operation.group, sort_key)?).to_ref())
        };
        // The limit on returned rows replaces the code of the error.
        staged.apply_operation(&operation).is_err_and(|expected| {
            let expected = operation.attach_returned_rows(expected, get_row);
            (expected.code, &expected.rows) == (error.code, &error.rows)
        })
    }

    /// Returns the rows that `operation` has tried, of which it has applied to the last.
    fn apply_operation(&mut self, operation: &Operation) -> Result<Vec<RowName>, Error> {
        let (mut tried_rows, mut result) = (Vec::new(), Ok(()));
        for sort_key in operation.iterate_sort_keys().filter(|_| !operation.kind.is_range()) {
            let Some(name) = RowName::from_stock_key(operation.group, sort_key) else { break };
            tried_rows.push(name.clone());
            let stored = self.0.get(&name).cloned();
            let current = stored.as_ref().map(|row| VersionedRow { row: row.to_ref(), version: 1 });
            result = operation.apply(current, &mut Vec::new()).map(|effect| {
                if let Effect::Write(row) = effect {
                    self.0.insert(name, Rc::new(row.to_row()));
                }
            });
            if result.is_ok() {
                break;
            }
        }
        result.map(|()| tried_rows)
    }
}
