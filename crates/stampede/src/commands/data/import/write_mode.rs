//! What an import does to the rows that exist.

use stampede_client::{
    Error, ErrorCode, OnExpire, Operation, OperationBuilder, Row, RowRef, Transaction,
};
use stampede_protocol::quote_bytes;

/// The most field names that an error lists.
const MAX_LISTED_FIELD_COUNT: usize = 10;

/// The treatment of a stored field for which the imported record has no value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteMode {
    /// Removes the field.
    Replace,
    /// Keeps the field.
    Merge,
    /// Refuses the file, by [`check_no_field_is_removed`]. The writes are those of `Merge`, so a field
    /// that another client adds after the check is kept.
    Checked,
}

impl WriteMode {
    /// Returns the operations that write the rows of `puts`.
    pub fn create_writes(self, puts: &Transaction) -> Transaction {
        if self == Self::Replace {
            return puts.clone();
        }
        let mut updates = Transaction::with_capacity(puts.as_bytes().len());
        for put in puts.iterate() {
            let table = String::from_utf8_lossy(put.table);
            let mut update = updates.update((&*table, put.key, put.sort_key));
            set_expiry(&mut update, put.ttl_ms, put.get_on_expire());
            for (name, value) in put.get_row().unwrap_or_default().iterate() {
                update.set(name, value);
            }
        }
        updates
    }
}

/// Returns one `put` whose merge has the effect of merging `earlier` and then `later`, which have the same row.
pub fn merge_puts(earlier: &Operation, later: &Operation) -> Transaction {
    let fields = [earlier, later].map(|put| put.get_row().unwrap_or_default().iterate());
    let (row, mut merged) = (Row::from_iter(fields.into_iter().flatten()), Transaction::new());
    let table = String::from_utf8_lossy(later.table);
    set_expiry(
        &mut merged.put((&*table, later.key, later.sort_key), &row),
        later.ttl_ms.or(earlier.ttl_ms),
        later.get_on_expire().or(earlier.get_on_expire()),
    );
    merged
}

fn set_expiry<const IS_UPDATE: bool>(
    write: &mut OperationBuilder<IS_UPDATE>,
    ttl_ms: Option<u64>,
    on_expire: Option<&[u8]>,
) {
    if let Some(ttl_ms) = ttl_ms {
        write.set_ttl_ms(ttl_ms);
    }
    if let Some(on_expire) = on_expire {
        write.set_on_expire(&OnExpire::from_bytes(on_expire));
    }
}

/// Names the row of `put` within its table.
pub fn describe_address(put: &Operation) -> String {
    let mut address = format!("key {}", quote_bytes(put.key));
    if !put.sort_key.is_empty() {
        address += &format!(" and sort key {}", quote_bytes(put.sort_key));
    }
    address
}

/// Fails if `stored_row` has a field that the row of `put` lacks.
pub fn check_no_field_is_removed(put: &Operation, stored_row: RowRef) -> Result<(), Error> {
    let mut new_names =
        put.get_row().unwrap_or_default().iterate().map(|(name, _)| name).peekable();
    // The names of both rows ascend.
    let mut removed_names = stored_row.iterate().map(|(name, _)| name).filter(|name| {
        while new_names.next_if(|new_name| new_name < name).is_some() {}
        new_names.peek() != Some(name)
    });
    let listed_names = removed_names.by_ref().take(MAX_LISTED_FIELD_COUNT);
    let mut names = Vec::from_iter(listed_names.map(|name| quote_bytes(name.as_bytes())));
    if names.is_empty() {
        return Ok(());
    }
    names.extend(removed_names.next().map(|_| "...".to_owned()));
    let address = describe_address(put);
    let message = format!(
        "the import would remove fields: the stored row with {address} has {}, for which its record \
         has no value; pass --merge to keep such fields, or --replace to remove them",
        names.join(", ")
    );
    Err(Error::new(ErrorCode::InvalidRequest, message))
}
