//! The reads and buffered writes of one attempt of an interactive transaction.

use std::collections::BTreeMap;

use stampede_protocol::error::Error;
use stampede_protocol::id::LogIndex;
use stampede_protocol::operation::ScanRef;
use stampede_protocol::result::{MalformedResults, decode_results};
use stampede_protocol::{
    Operation, OperationResult, Row, RowKey, Scan, ScanPage, ScannedRow, Transaction,
};

use super::diagnosis::StagedRow;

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
        let mut offset = self.writes.as_bytes().len();
        for (index, operation) in (self.writes.get_operation_count() as u32..).zip(writes.iterate())
        {
            if operation.kind.is_write() {
                let rows = self.write_index.entry(operation.group.to_vec()).or_default();
                rows.entry(operation.sort_key.to_vec()).or_default().push((index, offset));
            }
            offset += operation.bytes.len();
        }
        self.writes.append(writes);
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
        // Each buffered write may delete one row of the page.
        let written_count = self.iterate_written_rows(operation.group, range).count() as u32;
        let mut scan = copy_scan(range).with_limit(range.limit.saturating_add(written_count));
        loop {
            let mut fetch = Transaction::new();
            fetch.scan(&String::from_utf8_lossy(operation.table), operation.key, &scan);
            let result = fetch.iterate().next().and_then(|fetch| self.use_read(&fetch, missing));
            let Some(OperationResult::Scan(page)) = result else { return Ok(None) };
            let cursor = page.get_cursor().map(<[u8]>::to_vec);
            let page = self.merge_page(operation.group, &scan, page, range.limit as usize)?;
            match cursor {
                // The page ended at its size limit, and every row of it is deleted.
                Some(cursor) if page.rows.is_empty() => scan = scan.with_cursor(cursor),
                _ => return Ok(Some(page)),
            }
        }
    }

    /// Applies the buffered writes to the part of the range of `scan` that `page` covers.
    fn merge_page(
        &self,
        group: &[u8],
        scan: &Scan,
        page: ScanPage,
        limit: usize,
    ) -> Result<ScanPage, Error> {
        let covered = match page.get_cursor() {
            Some(cursor) => scan.clone().with_last_sort_key(cursor),
            None => scan.clone(),
        };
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
        let next_row = first_dropped.map(|row| (row.sort_key, row.version)).or(page.next_row);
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
        let mut staged = StagedRow { row, version };
        for &(index, offset) in positions {
            if let Some(write) = Operation::read(&mut &self.writes.as_bytes()[offset..]) {
                staged
                    .apply_operation(&write)
                    .map_err(|error| error.with_operation_index(index))?;
            }
        }
        Ok(staged.row)
    }
}

fn copy_scan(scan: ScanRef) -> Scan {
    let ScanRef { start, end, limit, reverse, .. } = scan;
    Scan { start: start.to_vec(), end: end.map(<[u8]>::to_vec), limit, reverse }
}
