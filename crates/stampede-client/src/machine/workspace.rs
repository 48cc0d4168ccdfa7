//! The reads and buffered writes of one attempt of an interactive transaction.

use std::collections::BTreeMap;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::limits::MAX_SCAN_ROW_COUNT;
use stampede_protocol::operation::ScanRef;
use stampede_protocol::result::{MalformedResults, decode_results};
use stampede_protocol::{
    Condition, Operation, OperationKind, OperationResult, Row, RowKey, Scan, ScanPage, ScannedRow,
    Transaction,
};

use super::diagnosis::{SAFE_BATCH_SIZE, StagedRow, apply_operations, create_fallible_reads};

/// The committed state that one `get` or `scan` returned.
#[derive(Debug)]
struct CachedRead {
    result: OperationResult,
    /// Whether the attempt depends on it. A reservation also fetches what may not be read again.
    is_used: bool,
}

/// A buffered write: its index and its offset in [`Workspace::writes`].
type WritePosition = (u32, usize);

/// Serves reads from fetched rows and buffered writes, and builds the validation of those reads.
#[derive(Debug, Default)]
pub(super) struct Workspace {
    /// Keyed by the encoded `get` or `scan`.
    reads: BTreeMap<Vec<u8>, CachedRead>,
    /// The operations as given, so that an `add` to a row that was not read still commutes.
    writes: Transaction,
    /// The writes of each group and sort key.
    write_index: BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, Vec<WritePosition>>>,
}

impl Workspace {
    pub fn get_writes(&self) -> &Transaction {
        &self.writes
    }

    /// Returns whether a write of the row of `read` is buffered.
    pub fn has_write(&self, read: &Operation) -> bool {
        self.write_index.get(read.group).is_some_and(|rows| rows.contains_key(read.sort_key))
    }

    pub fn buffer_writes(&mut self, writes: &Transaction) {
        for (index, operation) in (0..).zip(writes.iterate()) {
            let position = (self.writes.get_operation_count() as u32, self.writes.as_bytes().len());
            match self.translate_version_condition(&operation) {
                Some((old, new)) => self.writes.push_with_replaced_condition(&operation, old, new),
                None => self.writes.push(&operation),
            }
            self.writes.copy_label(writes, index);
            if operation.kind.is_write() {
                let rows = self.write_index.entry(operation.group.to_vec()).or_default();
                for sort_key in operation.iterate_sort_keys() {
                    rows.entry(sort_key.to_vec()).or_default().push(position);
                }
            }
        }
    }

    /// A written row reads with its earlier version, but a server would test its new one. The check of
    /// the read already tests the former. So this returns the condition on it, and what to send instead.
    fn translate_version_condition(
        &self,
        operation: &Operation,
    ) -> Option<(Condition<'static>, Option<Condition<'static>>)> {
        operation
            .iterate_conditions()
            .find(|condition| matches!(condition, Condition::Version(_)))?;
        if operation.is_first_of() || self.is_deleted(operation.group, operation.sort_key)? {
            return None;
        }
        // A row that was absent reads with version 0, whether or not a `first_of` has created it.
        let version = self.find_read_version(operation)?;
        Some((Condition::Version(version), (version != 0).then_some(Condition::Exists(true))))
    }

    /// Returns the committed version of the row of `operation`, if the attempt has read it.
    fn find_read_version(&self, operation: &Operation) -> Option<LogIndex> {
        let mut reads = self.iterate_used_reads().filter(|(read, _)| read.group == operation.group);
        reads.find_map(|(read, result)| match read.get_scan().zip(result.get_page()) {
            Some((scan, page)) => {
                let covered = restrict_to_page(&copy_scan(scan), page);
                covered.to_ref().contains(operation.sort_key).then(|| {
                    let row = page.rows.iter().find(|row| row.sort_key == operation.sort_key);
                    row.map_or(0, |row| row.version)
                })
            }
            None => result.get_version().filter(|_| read.sort_key == operation.sort_key),
        })
    }

    /// If the writes have labels, returns the error of the first one that fails before the one of `error`.
    /// If that needs rows that are not cached, adds some to `missing` and returns `None`.
    pub fn find_earlier_error(
        &mut self,
        error: &Error,
        missing: &mut Transaction,
    ) -> Option<Error> {
        let index = error.operation_index.filter(|_| self.writes.has_labels())?;
        let reads = create_fallible_reads(&self.writes, index);
        let uncached_reads = reads.iterate().filter(|read| !self.reads.contains_key(read.bytes));
        uncached_reads.take(SAFE_BATCH_SIZE).for_each(|read| missing.push(&read));
        if missing.get_operation_count() > 0 {
            return None;
        }
        let mut rows = BTreeMap::new();
        for read in reads.iterate() {
            if let OperationResult::Get { row, version } = self.use_read(&read, missing)? {
                rows.insert((read.group, read.sort_key), StagedRow { row, version });
            }
        }
        apply_operations(&self.writes, rows, usize::MAX)
            .err()
            .filter(|error| error.operation_index < Some(index))
    }

    /// Caches the encoded `results` of `reads`.
    pub fn store_results(
        &mut self,
        reads: &Transaction,
        results: &[u8],
    ) -> Result<(), MalformedResults> {
        for (operation, result) in reads.iterate().zip(decode_results(reads.as_bytes(), results)?) {
            let read = CachedRead { result, is_used: false };
            self.reads.entry(operation.bytes.to_vec()).or_insert(read);
        }
        Ok(())
    }

    /// Iterates over the reads that the attempt depends on.
    pub fn iterate_used_reads(&self) -> impl Iterator<Item = (Operation<'_>, &OperationResult)> {
        let used_reads = self.reads.iter().filter(|(_, read)| read.is_used);
        used_reads
            .filter_map(|(bytes, read)| Some((Operation::read(&mut &bytes[..])?, &read.result)))
    }

    /// Makes the attempt depend on every cached read, so that one validation also covers its later reads of those.
    pub fn use_all_reads(&mut self) {
        self.reads.values_mut().for_each(|read| read.is_used = true);
    }

    /// Returns whether reads that validate have also been valid at every earlier instant. A version
    /// never returns, but an absent row or a range can change and change back.
    pub fn has_only_versioned_reads(&self) -> bool {
        self.iterate_used_reads().all(|(_, result)| result.get_row().is_some())
    }

    /// Returns one check per read, which holds if the read would return the same again.
    pub fn create_validation(&self) -> Transaction {
        let mut checks = Transaction::new();
        for (operation, result) in self.iterate_used_reads() {
            let Operation { key, sort_key, .. } = operation;
            let table = &String::from_utf8_lossy(operation.table);
            if let Some((scan, page)) = operation.get_scan().zip(result.get_page()) {
                checks.check_range(table, key, &copy_scan(scan), page);
            } else {
                let version = result.get_version().unwrap_or_default();
                checks.check(RowKey { table, key, sort_key }).if_version(version);
            }
        }
        checks
    }

    /// Returns the result of a `get` or `scan` after the buffered writes. If that needs a read that
    /// is not cached, adds the read to `missing` and returns `None`.
    pub fn resolve_read(
        &mut self,
        operation: &Operation,
        missing: &mut Transaction,
    ) -> Result<Option<OperationResult>, Error> {
        if let Some(scan) = operation.get_scan() {
            return Ok(self.resolve_scan(operation, scan, missing)?.map(OperationResult::Scan));
        }
        let Some(OperationResult::Get { row, version }) = self.use_read(operation, missing) else {
            return Ok(None);
        };
        let rows = self.write_index.get(operation.group);
        let positions = rows.and_then(|rows| rows.get(operation.sort_key));
        let row = self.apply_writes(positions.map_or(&[], Vec::as_slice), row, version)?;
        let version = if row.is_some() { version } else { 0 };
        Ok(Some(OperationResult::Get { row, version }))
    }

    fn use_read(
        &mut self,
        operation: &Operation,
        missing: &mut Transaction,
    ) -> Option<OperationResult> {
        let Some(read) = self.reads.get_mut(operation.bytes) else {
            missing.push(operation);
            return None;
        };
        read.is_used = true;
        Some(read.result.clone())
    }

    fn resolve_scan(
        &mut self,
        operation: &Operation,
        range: ScanRef,
        missing: &mut Transaction,
    ) -> Result<Option<ScanPage>, Error> {
        let limit = range.limit.min(MAX_SCAN_ROW_COUNT);
        // The pages that are fetched do not depend on the buffered writes, so a repeated scan reuses them.
        let (mut scan, mut rows) = (copy_scan(range).with_limit(limit), Vec::new());
        loop {
            let mut fetch = Transaction::new();
            fetch.scan(&String::from_utf8_lossy(operation.table), operation.key, &scan);
            let result = fetch.iterate().next().and_then(|fetch| self.use_read(&fetch, missing));
            let Some(OperationResult::Scan(page)) = result else { return Ok(None) };
            let cursor = page.get_cursor().map(<[u8]>::to_vec);
            let is_at_size_limit = page.rows.len() < scan.limit as usize;
            let page =
                self.merge_page(operation.group, &scan, page, limit as usize - rows.len())?;
            rows.extend(page.rows);
            match cursor {
                // The buffered writes delete rows of the page, or the row that proves its cursor.
                Some(cursor)
                    if page.next_row.is_none()
                        || rows.is_empty()
                        || rows.len() < limit as usize && !is_at_size_limit =>
                {
                    let limit = MAX_SCAN_ROW_COUNT.min(2 * scan.limit);
                    scan = scan.with_cursor(cursor).with_limit(limit);
                }
                _ => return Ok(Some(ScanPage { rows, next_row: page.next_row })),
            }
        }
    }

    /// Returns whether the last buffered write of a row deletes it, or `None` if it has none.
    fn is_deleted(&self, group: &[u8], sort_key: &[u8]) -> Option<bool> {
        let &(_, offset) = self.write_index.get(group)?.get(sort_key)?.last()?;
        Some(Operation::read(&mut &self.writes.as_bytes()[offset..])?.kind == OperationKind::Delete)
    }

    /// Applies the buffered writes to the part of the range of `scan` that `page` covers.
    fn merge_page(
        &self,
        group: &[u8],
        scan: &Scan,
        page: ScanPage,
        limit: usize,
    ) -> Result<ScanPage, Error> {
        let covered = restrict_to_page(scan, &page);
        let mut rows: BTreeMap<_, _> =
            page.rows.into_iter().map(|row| (row.sort_key, (row.row, row.version))).collect();
        for (sort_key, positions) in self.iterate_written_rows(group, covered.to_ref()) {
            let (row, version) = rows.remove(sort_key).unzip();
            let version = version.unwrap_or_default();
            if let Some(row) = self.apply_writes(positions, row, version)? {
                rows.insert(sort_key.clone(), (row, version));
            }
        }
        let mut rows: Vec<_> = rows
            .into_iter()
            .map(|(sort_key, (row, version))| ScannedRow { sort_key, row, version })
            .collect();
        if scan.reverse {
            rows.reverse();
        }
        let first_dropped = rows.drain(limit.min(rows.len())..).next();
        let next_row =
            page.next_row.filter(|(sort_key, _)| self.is_deleted(group, sort_key) != Some(true));
        let next_row = first_dropped.map(|row| (row.sort_key, row.version)).or(next_row);
        Ok(ScanPage { rows, next_row })
    }

    fn iterate_written_rows<'a>(
        &'a self,
        group: &[u8],
        range: ScanRef<'a>,
    ) -> impl Iterator<Item = (&'a Vec<u8>, &'a Vec<WritePosition>)> {
        let rows = self.write_index.get(group).into_iter();
        rows.flat_map(move |rows| rows.range::<[u8], _>(range.get_bounds()))
    }

    fn apply_writes(
        &self,
        positions: &[WritePosition],
        row: Option<Row>,
        version: LogIndex,
    ) -> Result<Option<Row>, Error> {
        if positions.is_empty() {
            return Ok(row);
        }
        let mut staged = StagedRow { row: row.clone(), version };
        for &(index, offset) in positions {
            if let Some(write) = Operation::read(&mut &self.writes.as_bytes()[offset..]) {
                if write.is_first_of() || write.has_placeholders() {
                    let message = format!(
                        "{write}: a row with a buffered first_of or placeholder cannot be read before the commit"
                    );
                    return Err(
                        Error::new(ErrorCode::InvalidRequest, message).with_operation_index(index)
                    );
                }
                staged.apply_operation(&write).map_err(|error| {
                    write.attach_returned_rows(error.with_operation_index(index), |_| {
                        row.as_ref().map(Row::to_ref)
                    })
                })?;
            }
        }
        Ok(staged.row)
    }
}

/// Returns the part of the range of `scan` that `page` covers.
fn restrict_to_page(scan: &Scan, page: &ScanPage) -> Scan {
    page.get_cursor().into_iter().fold(scan.clone(), Scan::with_last_sort_key)
}

fn copy_scan(scan: ScanRef) -> Scan {
    let ScanRef { start, end, limit, reverse, .. } = scan;
    Scan { start: start.to_vec(), end: end.map(<[u8]>::to_vec), limit, reverse }
}
