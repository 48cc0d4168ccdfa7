//! One page of a table scan. It takes no lock, and delays no write.
//!
//! Each copy has its own hash order. The cursor holds a position in each order that the scan has used,
//! so after a change of primary the scan starts another pass and skips the rows that it has returned.
//!
//! Ascending inserts into one group could outpace a pass forever. A scan that meets a newer row in its
//! current group therefore also reads that group from its end, until the two directions meet. It also skips
//! the ranges of recent `inserts`.

mod context;
mod filter;
mod inserts;
mod orders;
mod pending_rows;

use std::ops::{Bound, ControlFlow};

use crate::execution::decode_row;
use crate::history::RowAt;
use serde::{Deserialize, Serialize};
use stampede_protocol::RowRef;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode_next, encode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::limits::MAX_TTL_MS;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{Operation, split_group};
use stampede_protocol::row::VersionedRow;
use stampede_protocol::table_scan::{
    PageRow, PartitionPage, TableScanRequest, decode_scan_check, encode_table_prefix,
};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::StoredRow;
use stampede_store::{Cursor, Key, PassOrder, Record, Store};

pub use self::context::ScanContext;
use self::filter::RowFilter;
use self::inserts::InsertedRange;
use self::orders::MAX_ORDER_COUNT;
pub use self::orders::ScanOrders;
use self::pending_rows::PendingRows;

/// The bytes that one page may examine.
const PAGE_BUDGET_BYTES: usize = 256 << 10;
/// What visiting a record takes from the budget besides its value: one cache miss.
const RECORD_COST_BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
struct ScanCursor<'a> {
    /// An intent below this index may belong to a commit that was acknowledged before the scan began.
    start_index: LogIndex,
    #[serde(borrow)]
    positions: Vec<Position<'a>>,
    /// It follows the values of [`Position::group_end`].
    #[serde(skip)]
    bounds: ScanBounds,
}

/// What the rows of a scan must include, and what they may omit.
#[derive(Default, Serialize, Deserialize)]
struct ScanBounds {
    /// No commit that was acknowledged before the scan began is above it. It is known once the intents below
    /// `start_index` are resolved.
    min_timestamp: Option<CommitTimestamp>,
    inserted_range: Option<InsertedRange>,
}

/// The last key that the scan has visited in one [`PassOrder`].
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position<'a> {
    /// See [`ScanOrders`].
    order_id: LogIndex,
    group: &'a [u8],
    sort_key: &'a [u8],
    /// The rows of `group` above this sort key were visited, or inserted during the scan. These values
    /// follow the encoded [`ScanCursor`], where an earlier release has at most that of the last position.
    #[serde(skip)]
    group_end: Option<&'a [u8]>,
}

impl<'a> Position<'a> {
    fn get_key(self) -> Key<'a> {
        Key { group: self.group, sort_key: self.sort_key }
    }

    /// Returns whether the pass in `order` has no need to visit `key` any more.
    fn has_passed(self, order: PassOrder, key: Key) -> bool {
        order.compute_rank(key) <= order.compute_rank(self.get_key())
            || key.group == self.group && self.group_end.is_some_and(|end| key.sort_key > end)
    }
}

impl<'a> ScanCursor<'a> {
    /// Empty `bytes` start a scan at `next_index`.
    fn decode(mut bytes: &'a [u8], next_index: LogIndex) -> Result<Self, Error> {
        if bytes.is_empty() {
            return Ok(Self {
                start_index: next_index,
                positions: Vec::new(),
                bounds: ScanBounds::default(),
            });
        }
        let cursor = decode_next::<Self>(&mut bytes).ok().and_then(|mut cursor| {
            // A stored cursor of an earlier release ends after its positions or their ends.
            let group_ends: Vec<&[u8]> =
                if bytes.is_empty() { Vec::new() } else { decode_next(&mut bytes).ok()? };
            if !bytes.is_empty() {
                cursor.bounds = decode_next(&mut bytes).ok()?;
            }
            for (position, end) in cursor.positions.iter_mut().rev().zip(group_ends.iter().rev()) {
                position.group_end = Some(end);
            }
            Some(cursor)
        });
        cursor.filter(|cursor| cursor.positions.len() <= MAX_ORDER_COUNT).ok_or_else(|| {
            Error::new(ErrorCode::InvalidRequest, "cursor was not returned by a table scan")
        })
    }

    /// Returns each order that the scan has used, with its last visited key.
    fn resolve_positions(
        &self,
        orders: &ScanOrders,
    ) -> Result<Vec<(PassOrder, Position<'a>)>, Error> {
        let resolve =
            |position: &Position<'a>| Some((orders.find_order(position.order_id)?, *position));
        self.positions.iter().map(resolve).collect::<Option<_>>().ok_or_else(|| {
            let message = format!(
                "the partition was restored or has moved {MAX_ORDER_COUNT} times since cursor was \
                 returned; start the scan again"
            );
            Error::new(ErrorCode::InvalidRequest, message)
        })
    }
}

/// What one page reads its rows from.
struct RowSource<'a, 'context> {
    store: &'a Store,
    pending_rows: PendingRows<'a, 'context>,
    min_timestamp: CommitTimestamp,
    /// The positions in other orders, whose rows were returned.
    positions: Vec<(PassOrder, Position<'a>)>,
}

/// Reads one page.
pub struct PageReader<'a> {
    check: Operation<'a>,
    filter: RowFilter<'a>,
    cursor: &'a [u8],
    clock_ms: u64,
    /// Concatenated [`PageRow`]s.
    rows: Vec<u8>,
    /// See [`PartitionPage::on_expires`].
    on_expires: Vec<u8>,
    /// Whether a visited row cannot be read yet, which makes the page void.
    is_waiting: bool,
    /// The work so far.
    pub examined_bytes: usize,
}

impl<'a> PageReader<'a> {
    /// Decodes `request`. `clock_ms` is the partition's clock.
    pub fn new(request: &TableScanRequest<'a>, clock_ms: u64) -> Result<Self, Error> {
        let check = decode_scan_check(request.check)?;
        let (filter, cursor) = (RowFilter::new(&check), request.cursor);
        Ok(Self {
            check,
            filter,
            cursor,
            clock_ms,
            rows: Vec::new(),
            on_expires: Vec::new(),
            is_waiting: false,
            examined_bytes: 0,
        })
    }

    /// Returns the encoded [`PartitionPage`].
    pub fn read_page(&mut self, context: &mut ScanContext) -> Result<Vec<u8>, Error> {
        let mut cursor = ScanCursor::decode(self.cursor, context.primary.get_next_index())?;
        let pending_rows = PendingRows::new(context, self.check.table);
        if pending_rows.has_intent_before(cursor.start_index) {
            self.examined_bytes += pending_rows.work_bytes;
            return Ok(encode_page([&[]; 2], Some(&cursor), true));
        }
        let state = context.primary.get_state();
        let (store, orders) = (state.get_store(Space::Rows), ScanOrders::load(state));
        let (order, mut positions) = (store.get_pass_order(), cursor.resolve_positions(&orders)?);
        let own_position = positions.extract_if(.., |(other, _)| *other == order).next();
        let ScanBounds { min_timestamp, inserted_range } = &mut cursor.bounds;
        let min_timestamp = *min_timestamp.get_or_insert(state.get_max_timestamp());
        let source = RowSource { store, pending_rows, min_timestamp, positions };
        let own_position = own_position.map(|(_, position)| position);
        // A client can edit its cursor, and one from 0.2.0 can name a group of another table.
        let table_position =
            own_position.filter(|position| is_in_table(position.group, self.check.table));
        let mut pass = own_position.map_or_else(Cursor::default, |position| {
            if table_position.is_none() {
                return Cursor::from_last_key(position.get_key());
            }
            if let Some(range) = InsertedRange::find(context, position.get_key(), min_timestamp)
                && inserted_range
                    .as_ref()
                    .is_none_or(|known| !known.is_next(position.get_key(), &range))
            {
                *inserted_range = Some(range);
            }
            let group_end = self.read_group_end(&source, position, cursor.start_index);
            Cursor::from_last_key(position.get_key()).with_group_end(group_end)
        });
        inserted_range.take_if(|range| {
            table_position.is_none_or(|position| !range.is_ahead(position.get_key()))
        });
        let start_key = own_position.map(Position::get_key);
        let last_key = self.read_rows(&source, &mut pass, start_key, inserted_range.as_ref());
        self.examined_bytes +=
            source.pending_rows.work_bytes + context.history.history.take_work_bytes();
        if self.is_waiting {
            return Ok(encode_page([&[]; 2], Some(&cursor), true));
        }
        let Some([group, sort_key]) = &last_key else {
            return Ok(encode_page([&self.rows, &self.on_expires], None, false));
        };
        store.skip_later_appends(&mut pass);
        let group_end = pass.get_group_end().or(Some(sort_key));
        let order_id = orders.register_order(context.primary, order);
        cursor.positions.retain(|position| position.order_id != order_id);
        cursor.positions.push(Position { order_id, group, sort_key, group_end });
        Ok(encode_page([&self.rows, &self.on_expires], Some(&cursor), false))
    }

    /// Spends half of the budget on the last rows of the group of `position`, if its next row was written
    /// during the scan. Returns the new [`Position::group_end`].
    fn read_group_end<'s>(
        &mut self,
        source @ &RowSource { store, .. }: &RowSource<'s, '_>,
        position: Position<'s>,
        start_index: LogIndex,
    ) -> Option<&'s [u8]> {
        let range = (Bound::Excluded(position.sort_key), Bound::Included(position.group_end?));
        let next_record = store.scan(position.group, range, false).next();
        if next_record.is_none_or(|record| record.version < start_index) {
            return position.group_end;
        }
        for record in store.scan(position.group, range, true) {
            if self.examined_bytes >= PAGE_BUDGET_BYTES / 2 {
                return Some(record.key.sort_key);
            }
            self.visit_record(source, record);
        }
        Some(position.sort_key)
    }

    /// Adds the row of `record` to the page, unless the pass in another order has visited it.
    #[inline]
    fn visit_record(&mut self, source: &RowSource, record: Record) {
        let RowSource { pending_rows, min_timestamp, positions, .. } = source;
        self.examined_bytes += RECORD_COST_BYTES;
        if let Some((table, key)) = split_group(record.key.group)
            && table == self.check.table
            && !positions.iter().any(|&(order, position)| position.has_passed(order, record.key))
        {
            self.examined_bytes += record.value.len() + self.check.bytes.len();
            let resolved_row = pending_rows.resolve_row(record, *min_timestamp);
            let record = match &resolved_row {
                Some(RowAt::Current) => record,
                Some(RowAt::Past(value)) => Record { value, ..record },
                Some(RowAt::Absent) => return,
                None => {
                    self.is_waiting = true;
                    return;
                }
            };
            let skipped_ranges = pending_rows.context.primary.get_state().get_overdue_ranges();
            if !skipped_ranges.borrow().contains_key(record.key)
                && let Some(row) = self.select_row(key, record)
            {
                encode(&mut self.rows, &row);
                if StoredRow::has_on_expire(record.value) {
                    encode(
                        &mut self.on_expires,
                        &(self.rows.len(), decode_row(record.value).on_expire),
                    );
                }
            }
        }
    }

    /// Continues `pass` after `start_key`. Returns the group and the sort key at which the page ends, unless the
    /// pass is complete. That group is in the scanned table, because the client can read its cursor.
    fn read_rows(
        &mut self,
        source: &RowSource,
        pass: &mut Cursor,
        start_key: Option<Key>,
        skipped_range: Option<&InsertedRange>,
    ) -> Option<[Vec<u8>; 2]> {
        let (check, mut last_key, mut reached_range) = (self.check, None, None);
        let group_end = pass.get_group_end().map(<[u8]>::to_vec);
        let copy_key = |key: Key| [key.group, key.sort_key].map(<[u8]>::to_vec);
        // Rows from the end of the starting group are progress too.
        let mut last_row_key = start_key.filter(|_| self.examined_bytes > 0).map(copy_key);
        let prefix = encode_table_prefix(check.table);
        source.store.visit_tables(&[&prefix], pass, |record| {
            if record.key.group.starts_with(&prefix) {
                let [group, sort_key] = last_row_key.get_or_insert_default();
                record.key.group.clone_into(group);
                record.key.sort_key.clone_into(sort_key);
            }
            reached_range = skipped_range.filter(|range| range.contains_key(record.key));
            if reached_range.is_none() {
                self.visit_record(source, record);
                if self.examined_bytes < PAGE_BUDGET_BYTES {
                    return ControlFlow::Continue(());
                }
            }
            last_key = Some(copy_key(record.key));
            ControlFlow::Break(())
        });
        if let Some([other_group, _]) = last_key.take_if(|[group, _]| !group.starts_with(&prefix)) {
            let [group, sort_key] = last_row_key.unwrap_or_else(|| {
                [find_absent_group(source.store, prefix, start_key, &other_group), Vec::new()]
            });
            *pass = Cursor::from_last_key(Key { group: &group, sort_key: &sort_key })
                .with_group_end(Some(&sort_key));
            return Some([group, sort_key]);
        }
        let Some(range) = reached_range else { return last_key };
        // The position must leave the range, where further inserts would follow it.
        let [group, mut sort_key] = last_key?;
        let is_unvisited =
            |record: &Record| group_end.as_deref().is_none_or(|end| record.key.sort_key <= end);
        let group_end =
            if let Some(record) = range.find_next_record(source.store).filter(is_unvisited) {
                self.visit_record(source, record);
                sort_key = record.key.sort_key.to_vec();
                group_end.as_deref()
            } else {
                Some(&sort_key[..])
            };
        *pass = Cursor::from_last_key(Key { group: &group, sort_key: &sort_key })
            .with_group_end(group_end);
        Some([group, sort_key])
    }

    /// Returns the row of `record`, unless a condition is false.
    fn select_row<'r>(&self, key: &'r [u8], record: Record<'r>) -> Option<PageRow<'r>> {
        let StoredRow { expiry_ms, version, row, .. } =
            StoredRow::decode(record.value).expect("stored rows are valid");
        let version = version.unwrap_or(record.version);
        let ttl_ms = expiry_ms.map(|expiry_ms| compute_ttl_ms(expiry_ms, self.clock_ms));
        let current = VersionedRow { row: RowRef::from_trusted_bytes(row), version };
        let is_selected = self.filter.matches_row(current);
        is_selected.then_some(PageRow { key, sort_key: record.key.sort_key, version, ttl_ms, row })
    }
}

/// Returns the remaining lifetime of a row. That of an overdue row is 1, because it exists until the log deletes it (R43).
///
/// The current millisecond does not count, so the result never exceeds the `ttl_ms` of the write. The logged
/// `clock_ms` of a backup may precede the write, so the result is also limited to what a write accepts.
pub fn compute_ttl_ms(expiry_ms: u64, clock_ms: u64) -> u64 {
    expiry_ms.saturating_sub(clock_ms + 1).clamp(1, MAX_TTL_MS)
}

/// Returns a group with `prefix` in the last quarter of the hashes between `start_key` and `end_group`. The
/// page has spent its whole budget in that range, so this takes about four tries for each page of a scan.
fn find_absent_group(
    store: &Store,
    mut prefix: Vec<u8>,
    start_key: Option<Key>,
    end_group: &[u8],
) -> Vec<u8> {
    let hash_group = |group: &[u8]| store.hash_group(group).to_bits();
    let (start, end) = (start_key.map_or(0, |key| hash_group(key.group)), hash_group(end_group));
    let (hashes, prefix_length) = (end - (end - start) / 4..end, prefix.len());
    for number in 0_u64.. {
        prefix.truncate(prefix_length);
        prefix.extend(number.to_le_bytes());
        if hashes.contains(&hash_group(&prefix)) {
            break;
        }
    }
    prefix
}

fn is_in_table(group: &[u8], table: &[u8]) -> bool {
    split_group(group).is_some_and(|(name, _)| name == table)
}

fn encode_page(
    [rows, on_expires]: [&[u8]; 2],
    next_cursor: Option<&ScanCursor>,
    is_waiting: bool,
) -> Vec<u8> {
    let (mut cursor, mut page) = (Vec::new(), Vec::new());
    if let Some(next_cursor) = next_cursor {
        let group_ends = next_cursor.positions.iter().filter_map(|position| position.group_end);
        encode(&mut cursor, &(next_cursor, Vec::from_iter(group_ends), &next_cursor.bounds));
    }
    encode(&mut page, &PartitionPage { rows, cursor: &cursor, is_waiting, on_expires });
    page
}
