//! One page of a table scan. It takes no lock, and delays only different [`additions`] to one row.
//!
//! Each copy has its own hash order. The cursor holds a position in each order that the scan has used,
//! so after a change of primary the scan starts another pass and skips the rows that it has returned.
//!
//! Ascending inserts into one group could outpace a pass forever. A scan that meets a newer row in its
//! current group therefore also reads that group from its end, until the two directions meet.

mod additions;
mod filter;
mod orders;

use std::ops::{Bound, ControlFlow};

use serde::{Deserialize, Serialize};
use stampede_protocol::RowRef;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, decode_next, encode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{Operation, split_group};
use stampede_protocol::row::VersionedRow;
use stampede_protocol::table_scan::{
    PageRow, PartitionPage, TableScanRequest, decode_scan_check, encode_table_prefix,
};
use stampede_protocol::transaction::StoredRow;
use stampede_state::Intent;
use stampede_store::{Cursor, Key, PassOrder, Record, Store};

pub(crate) use self::additions::OrderingRequest;
use self::filter::RowFilter;
use self::orders::MAX_ORDER_COUNT;
pub(crate) use self::orders::ScanOrders;
use crate::claims::Mode;
use crate::concurrency::{LockManager, Requester, Verdict};
use crate::context::Context;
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
            return Ok(Self { start_index: next_index, positions: Vec::new() });
        }
        let cursor = decode_next::<Self>(&mut bytes).ok().and_then(|mut cursor| {
            // A stored cursor of an earlier release ends after its positions.
            let group_ends: Vec<&[u8]> =
                if bytes.is_empty() { Vec::new() } else { decode(bytes).ok()? };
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

/// The locks on the rows of `store`.
struct RowLocks<'a> {
    manager: &'a LockManager,
    store: &'a Store,
    requester: Requester,
}

/// Reads one page.
pub(crate) struct PageReader<'a> {
    check: Operation<'a>,
    filter: RowFilter<'a>,
    cursor: &'a [u8],
    clock_ms: u64,
    /// Concatenated [`PageRow`]s.
    rows: Vec<u8>,
    /// Whether a visited row has different pending additions, which makes the page void.
    verdict: Verdict,
    /// The work so far.
    pub examined_bytes: usize,
}

impl<'a> PageReader<'a> {
    pub fn new(request: &TableScanRequest<'a>, clock_ms: u64) -> Result<Self, Error> {
        let check = decode_scan_check(request.check)?;
        let (filter, cursor) = (RowFilter::new(&check), request.cursor);
        Ok(Self {
            check,
            filter,
            cursor,
            clock_ms,
            rows: Vec::new(),
            verdict: Verdict::Free,
            examined_bytes: 0,
        })
    }

    /// Returns the encoded [`PartitionPage`].
    pub fn read_page(&mut self, context: &mut Context) -> Result<Vec<u8>, Error> {
        let primary = &mut context.primary;
        let mut cursor = ScanCursor::decode(self.cursor, primary.get_next_index())?;
        let state = primary.get_state();
        // The locks do not show which additions have passed a recovered intent.
        let awaited_index = cursor.start_index.max(context.service.attach_index);
        let mut intents =
            state.get_intents().iterate().take_while(|&(index, _)| index < awaited_index);
        if intents.any(|(_, payload)| {
            context.policies.budget.charge_work(payload.len());
            Intent::iterate_written_keys(payload)
                .any(|key| is_in_table(key.group, self.check.table))
        }) {
            return Ok(encode_page(&[], Some(&cursor), true));
        }
        drop(intents);
        let (store, orders) = (state.get_store(Space::Rows), ScanOrders::load(state));
        let requester = Requester { partition: primary.get_partition(), ..Requester::default() };
        let locks = &RowLocks { manager: context.locks, store, requester };
        let (order, mut positions) = (store.get_pass_order(), cursor.resolve_positions(&orders)?);
        let own_position = positions.extract_if(.., |(other, _)| *other == order).next();
        let mut pass = own_position.map_or_else(Cursor::default, |(_, position)| {
            let group_end =
                self.read_group_end(store, position, cursor.start_index, &positions, locks);
            Cursor::from_last_key(position.get_key()).with_group_end(group_end)
        });
        let last_key = self.read_rows(store, &mut pass, &positions, locks);
        let request = &mut context.service.ordering_request;
        // No order of additions ends the wait for a stalled intent.
        let ordered_table = (self.verdict == Verdict::Blocked).then_some(self.check.table);
        request.record_page(cursor.start_index, ordered_table, context.now);
        if self.verdict != Verdict::Free {
            return Ok(encode_page(&[], Some(&cursor), true));
        }
        let Some([group, sort_key]) = &last_key else {
            return Ok(encode_page(&self.rows, None, false));
        };
        store.skip_later_appends(&mut pass);
        let group_end = pass.get_group_end().or(Some(sort_key));
        let order_id = orders.register_order(primary, order);
        cursor.positions.retain(|position| position.order_id != order_id);
        cursor.positions.push(Position { order_id, group, sort_key, group_end });
        Ok(encode_page(&self.rows, Some(&cursor), false))
    }

    /// Spends half of the budget on the last rows of the group of `position`, if its next row was written
    /// during the scan. Returns the new [`Position::group_end`].
    fn read_group_end<'s>(
        &mut self,
        store: &'s Store,
        position: Position<'s>,
        start_index: LogIndex,
        positions: &[(PassOrder, Position)],
        locks: &RowLocks,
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
            self.visit_record(record, positions, locks);
        }
        Some(position.sort_key)
    }

    /// Adds the row of `record` to the page, unless one of `positions` has passed it.
    #[inline]
    fn visit_record(
        &mut self,
        record: Record,
        positions: &[(PassOrder, Position)],
        locks: &RowLocks,
    ) {
        self.examined_bytes += RECORD_COST_BYTES;
        if let Some((table, key)) = split_group(record.key.group)
            && table == self.check.table
            && !positions.iter().any(|&(order, position)| position.has_passed(order, record.key))
        {
            self.examined_bytes += record.value.len() + self.check.bytes.len();
            let RowLocks { manager, store, requester } = locks;
            // Only a writer can renew a row. The range lock of a scan may cover rows that it has skipped.
            let access = Access::new(record.key, store.hash_group(record.key.group), Mode::Guard);
            self.verdict = self.verdict.max(manager.test_mixed_additions(&access, requester));
            self.select_row(key, record, || !manager.is_row_free(&access, requester))
                .inspect(|row| encode(&mut self.rows, row));
        }
    }

    /// Reads rows that none of `positions` has passed. Returns the group and the sort key at which the
    /// budget was exhausted, if it was.
    fn read_rows(
        &mut self,
        store: &Store,
        pass: &mut Cursor,
        positions: &[(PassOrder, Position)],
        locks: &RowLocks,
    ) -> Option<[Vec<u8>; 2]> {
        let (check, mut last_key) = (self.check, None);
        store.visit_tables(&[encode_table_prefix(check.table)], pass, |record| {
            self.visit_record(record, positions, locks);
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
///
/// The current millisecond does not count, so the result never exceeds the `ttl_ms` of the write.
pub(crate) fn compute_ttl_ms(
    expiry_ms: u64,
    clock_ms: u64,
    is_locked: impl FnOnce() -> bool,
) -> u64 {
    if expiry_ms > clock_ms { (expiry_ms - clock_ms - 1).max(1) } else { is_locked().into() }
}

fn is_in_table(group: &[u8], table: &[u8]) -> bool {
    split_group(group).is_some_and(|(name, _)| name == table)
}

fn encode_page(rows: &[u8], next_cursor: Option<&ScanCursor>, is_waiting: bool) -> Vec<u8> {
    let (mut cursor, mut page) = (Vec::new(), Vec::new());
    if let Some(next_cursor) = next_cursor {
        let group_ends = next_cursor.positions.iter().filter_map(|position| position.group_end);
        encode(&mut cursor, &(next_cursor, Vec::from_iter(group_ends)));
    }
    encode(&mut page, &PartitionPage { rows, cursor: &cursor, is_waiting });
    page
}
