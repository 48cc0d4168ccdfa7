//! One page of a table scan. It takes no lock, and so delays no transaction beyond its own duration.
//!
//! Each copy has its own hash order. The cursor holds a position in each order that the scan has used,
//! so after a change of primary the scan starts another pass and skips the rows that it has returned.

mod filter;
mod orders;

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use stampede_protocol::RowRef;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{Operation, split_group};
use stampede_protocol::row::VersionedRow;
use stampede_protocol::table_scan::{
    PageRow, PartitionPage, TableScanRequest, decode_scan_check, encode_table_prefix,
};
use stampede_protocol::transaction::StoredRow;
use stampede_replication::PrimaryHandle;
use stampede_store::{Cursor, Key, PassOrder, Record, Store};

use self::filter::RowFilter;
use self::orders::MAX_ORDER_COUNT;
pub(crate) use self::orders::ScanOrders;
use crate::claims::Mode;
use crate::concurrency::{LockManager, Requester};
use crate::execution::Access;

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
    /// The sort key at which the group of the last position ended when the scan entered it.
    group_end: Option<&'a [u8]>,
}

/// The last key that the scan has visited in one [`PassOrder`].
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position<'a> {
    /// See [`ScanOrders`].
    order_id: LogIndex,
    group: &'a [u8],
    sort_key: &'a [u8],
}

impl<'a> Position<'a> {
    fn get_key(self) -> Key<'a> {
        Key { group: self.group, sort_key: self.sort_key }
    }
}

impl<'a> ScanCursor<'a> {
    /// Empty `bytes` start a scan at `next_index`.
    fn decode(bytes: &'a [u8], next_index: LogIndex) -> Result<Self, Error> {
        if bytes.is_empty() {
            return Ok(Self { start_index: next_index, positions: Vec::new(), group_end: None });
        }
        let cursor = decode::<Self>(bytes).ok().or_else(|| {
            // A stored cursor of an earlier release ends after its positions.
            let (start_index, positions) = decode(bytes).ok()?;
            Some(Self { start_index, positions, group_end: None })
        });
        cursor.filter(|cursor| cursor.positions.len() <= MAX_ORDER_COUNT).ok_or_else(|| {
            Error::new(ErrorCode::InvalidRequest, "cursor was not returned by a table scan")
        })
    }

    /// Returns each order that the scan has used, with its last visited key.
    fn resolve_positions(&self, orders: &ScanOrders) -> Result<Vec<(PassOrder, Key<'a>)>, Error> {
        let resolve = |position: &Position<'a>| {
            Some((orders.find_order(position.order_id)?, position.get_key()))
        };
        self.positions.iter().map(resolve).collect::<Option<_>>().ok_or_else(|| {
            let message = format!(
                "the partition was restored or has moved {MAX_ORDER_COUNT} times since cursor was \
                 returned; start the scan again"
            );
            Error::new(ErrorCode::InvalidRequest, message)
        })
    }
}

/// Reads one page.
pub(crate) struct PageReader<'a> {
    check: Operation<'a>,
    filter: RowFilter<'a>,
    cursor: &'a [u8],
    clock_ms: u64,
    /// Concatenated [`PageRow`]s.
    rows: Vec<u8>,
    /// The work so far.
    pub examined_bytes: usize,
}

impl<'a> PageReader<'a> {
    pub fn new(request: &TableScanRequest<'a>, clock_ms: u64) -> Result<Self, Error> {
        let check = decode_scan_check(request.check)?;
        let (filter, cursor) = (RowFilter::new(&check), request.cursor);
        Ok(Self { check, filter, cursor, clock_ms, rows: Vec::new(), examined_bytes: 0 })
    }

    /// Returns the encoded [`PartitionPage`].
    pub fn read_page(
        &mut self,
        primary: &mut PrimaryHandle,
        locks: &LockManager,
    ) -> Result<Vec<u8>, Error> {
        let mut cursor = ScanCursor::decode(self.cursor, primary.get_next_index())?;
        let state = primary.get_state();
        if state.get_intents().iterate().next().is_some_and(|(index, _)| index < cursor.start_index)
        {
            return Ok(encode_page(&[], Some(&cursor), true));
        }
        let (store, orders) = (state.get_store(Space::Rows), ScanOrders::load(state));
        let requester = Requester { partition: primary.get_partition(), ..Requester::default() };
        // Only a writer can renew a row. The range lock of a scan may cover rows that it has skipped.
        let is_locked = |key: Key| {
            !locks.is_row_free(
                &Access::new(key, store.hash_group(key.group), Mode::Guard),
                &requester,
            )
        };
        let (order, mut positions) = (store.get_pass_order(), cursor.resolve_positions(&orders)?);
        let is_order_unchanged = positions.last().is_some_and(|&(last, _)| last == order);
        let own_position = positions.extract_if(.., |(other, _)| *other == order).next();
        let mut pass = own_position
            .map_or_else(Cursor::default, |(_, key)| Cursor::from_last_key(key))
            .with_group_end(cursor.group_end.filter(|_| is_order_unchanged));
        let Some([group, sort_key]) = &self.read_rows(store, &mut pass, &positions, is_locked)
        else {
            return Ok(encode_page(&self.rows, None, false));
        };
        store.skip_later_appends(&mut pass);
        cursor.group_end = pass.get_group_end();
        let order_id = orders.register_order(primary, order);
        cursor.positions.retain(|position| position.order_id != order_id);
        cursor.positions.push(Position { order_id, group, sort_key });
        Ok(encode_page(&self.rows, Some(&cursor), false))
    }

    /// Reads rows that none of `positions` has passed. Returns the group and the sort key at which the
    /// budget was exhausted, if it was.
    fn read_rows(
        &mut self,
        store: &Store,
        pass: &mut Cursor,
        positions: &[(PassOrder, Key)],
        is_locked: impl Fn(Key) -> bool,
    ) -> Option<[Vec<u8>; 2]> {
        let is_passed = |key: Key| {
            positions
                .iter()
                .any(|&(order, last)| order.compute_rank(key) <= order.compute_rank(last))
        };
        let (check, mut last_key) = (self.check, None);
        store.visit_tables(&[encode_table_prefix(check.table)], pass, |record| {
            self.examined_bytes += RECORD_COST_BYTES;
            if let Some((table, key)) = split_group(record.key.group)
                && table == check.table
                && !is_passed(record.key)
            {
                self.examined_bytes += record.value.len() + check.bytes.len();
                self.select_row(key, record, || is_locked(record.key))
                    .inspect(|row| encode(&mut self.rows, row));
            }
            if self.examined_bytes < PAGE_BUDGET_BYTES {
                return ControlFlow::Continue(());
            }
            last_key = Some([record.key.group, record.key.sort_key].map(<[u8]>::to_vec));
            ControlFlow::Break(())
        });
        last_key
    }

    /// Returns the row of `record`, unless it has expired or a condition is false.
    fn select_row<'r>(
        &self,
        key: &'r [u8],
        record: Record<'r>,
        is_locked: impl FnOnce() -> bool,
    ) -> Option<PageRow<'r>> {
        let StoredRow { expiry_ms, version, row } =
            StoredRow::decode(record.value).expect("stored rows are valid");
        let version = version.unwrap_or(record.version);
        let ttl_ms = expiry_ms.map(|expiry_ms| compute_ttl_ms(expiry_ms, self.clock_ms, is_locked));
        let current = VersionedRow { row: RowRef::from_trusted_bytes(row), version };
        let is_selected = ttl_ms != Some(0) && self.filter.matches_row(current);
        is_selected.then_some(PageRow { key, sort_key: record.key.sort_key, version, ttl_ms, row })
    }
}

/// Returns the remaining lifetime of a row, which is 0 if it has expired. A row does not expire while
/// `is_locked` holds, because the holder of the lock may renew it.
pub(crate) fn compute_ttl_ms(
    expiry_ms: u64,
    clock_ms: u64,
    is_locked: impl FnOnce() -> bool,
) -> u64 {
    if expiry_ms > clock_ms { expiry_ms - clock_ms } else { is_locked().into() }
}

fn encode_page(rows: &[u8], next_cursor: Option<&ScanCursor>, is_waiting: bool) -> Vec<u8> {
    let (mut cursor, mut page) = (Vec::new(), Vec::new());
    next_cursor.inspect(|next_cursor| encode(&mut cursor, next_cursor));
    encode(&mut page, &PartitionPage { rows, cursor: &cursor, is_waiting });
    page
}
