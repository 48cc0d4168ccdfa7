//! The split of a transaction among its partitions.

use std::ops::Range;

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::error::Error;
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::{
    OperationKind, is_reserved_table, iterate_operations, validate_operations,
    validate_operations_with, validate_placeholders,
};
use stampede_protocol::result::{decode_failure_result, split_result};
use stampede_store::prefetch::prefetch_elements;

/// The operations of one partition.
#[derive(Clone, Debug)]
pub(super) struct Share {
    pub partition: PartitionId,
    pub has_writes: bool,
    bytes: Range<u32>,
}

impl Share {
    #[inline]
    fn get_range(&self) -> Range<usize> {
        self.bytes.start as usize..self.bytes.end as usize
    }
}

/// Operations as runs of consecutive ones with the same partition.
pub(super) struct Runs {
    runs: SmallVec<[Share; 8]>,
    /// The only partition whose operations are validated, or `None` for all.
    validated_partition: Option<PartitionId>,
    has_placeholders: bool,
}

impl Runs {
    #[inline(always)]
    pub fn new(validated_partition: Option<PartitionId>) -> Self {
        Self { runs: SmallVec::new(), validated_partition, has_placeholders: false }
    }

    /// Returns the one run of validated writes of `byte_count` bytes, which all belong to `home`.
    pub fn from_local_writes(home: PartitionId, byte_count: usize) -> Self {
        let run = Share { partition: home, has_writes: true, bytes: 0..byte_count as u32 };
        Self { runs: smallvec::smallvec![run], ..Self::new(None) }
    }

    /// Validates `operations` and finds their runs. Returns whether any of them can write.
    #[inline]
    pub fn read_operations(
        &mut self,
        operations: &[u8],
        partition_count: u16,
    ) -> Result<bool, Error> {
        let mut end = 0;
        let summary = validate_operations_with(operations, |operation| {
            let partition = PartitionId::from_key(operation.key, partition_count);
            let bytes = end..end + operation.bytes.len() as u32;
            end = bytes.end;
            match self.runs.last_mut() {
                Some(run) if run.partition == partition => {
                    run.has_writes |= operation.kind.is_write();
                    run.bytes.end = end;
                }
                _ => self.runs.push(Share {
                    partition,
                    has_writes: operation.kind.is_write(),
                    bytes,
                }),
            }
            self.validated_partition.is_none_or(|validated| validated == partition)
        })?;
        if summary.has_placeholders {
            self.has_placeholders = true;
            validate_placeholders(operations)?;
        }
        Ok(summary.can_write)
    }

    #[inline]
    pub fn has_writes(&self) -> bool {
        self.runs.iter().any(|run| run.has_writes)
    }

    /// Iterates over the partition of each run.
    #[inline]
    pub fn iterate_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.runs.iter().map(|run| run.partition)
    }

    /// Returns whether all operations belong to `home`.
    #[inline]
    pub fn is_local(&self, home: PartitionId) -> bool {
        matches!(&self.runs[..], [run] if run.partition == home)
    }
}

/// The buffers of ended plans, the latest last. The allocator would take a cache miss for each.
#[derive(Default)]
pub(super) struct SpareBuffers(Vec<Vec<u8>>);

impl SpareBuffers {
    const MAX_COUNT: usize = 1024;
    const MAX_CAPACITY_BYTES: usize = 2 << 10;

    /// Keeps the buffer of `plan`, which must not be used again.
    #[inline]
    pub fn recycle_plan(&mut self, plan: &mut Plan) {
        self.recycle_buffer(std::mem::take(&mut plan.operations));
    }

    #[inline]
    pub fn recycle_buffer(&mut self, mut buffer: Vec<u8>) {
        if self.0.len() < Self::MAX_COUNT
            && (1..=Self::MAX_CAPACITY_BYTES).contains(&buffer.capacity())
        {
            buffer.clear();
            self.0.push(buffer);
        }
    }

    /// Returns an empty buffer.
    #[inline]
    pub fn take_buffer(&mut self) -> Vec<u8> {
        self.0.pop().unwrap_or_default()
    }

    /// Returns a copy of `operations`.
    #[inline]
    pub fn copy_operations(&mut self, operations: &[u8]) -> Vec<u8> {
        let mut buffer = self.take_buffer();
        buffer.reserve_exact(operations.len().next_multiple_of(64));
        buffer.extend_from_slice(operations);
        buffer
    }

    /// Starts to load `byte_count` bytes of the buffer that follows `skipped_count` others.
    #[inline]
    pub fn prefetch_buffer(&self, skipped_count: usize, byte_count: usize) {
        self.0
            .iter()
            .nth_back(skipped_count)
            .inspect(|buffer| prefetch_elements(buffer, 0, byte_count));
    }
}

/// A copy of a transaction's operations, in which those of each partition are contiguous.
pub(super) struct Plan {
    /// The operations in the client's order, and then a copy of each share that has several runs.
    operations: Vec<u8>,
    request_length: u32,
    partition_count: u16,
    home: Share,
    /// Whether the participants have to validate their operations.
    pub needs_validation: bool,
    pub has_placeholders: bool,
}

impl Plan {
    /// Returns whether the request involves several partitions even without its idempotency key.
    #[cold]
    pub fn has_rows_in_several_partitions(&self, partition_count: u16) -> bool {
        let mut partitions = (iterate_operations(self.get_request()))
            .filter(|operation| !is_reserved_table(operation.table))
            .map(|operation| PartitionId::from_key(operation.key, partition_count));
        partitions.next().is_some_and(|first| partitions.any(|partition| partition != first))
    }

    /// Passes the share of each partition but `home` to `add_participant`, in ascending order.
    #[inline(always)]
    pub fn new(
        operations: Vec<u8>,
        runs: &mut Runs,
        home: PartitionId,
        partition_count: u16,
        mut add_participant: impl FnMut(Share),
    ) -> Self {
        let mut plan = Self {
            request_length: operations.len() as u32,
            operations,
            partition_count,
            needs_validation: runs.validated_partition.is_some(),
            has_placeholders: runs.has_placeholders,
            home: Share { partition: home, has_writes: false, bytes: 0..0 },
        };
        runs.runs.sort_unstable_by_key(|run| {
            u64::from(run.partition.0) << 32 | u64::from(run.bytes.start)
        });
        for runs in runs.runs.chunk_by(|left, right| left.partition == right.partition) {
            let share = if let [run] = runs { run.clone() } else { plan.gather_runs(runs) };
            if share.partition == home {
                plan.home = share;
            } else {
                add_participant(share);
            }
        }
        plan
    }

    fn gather_runs(&mut self, runs: &[Share]) -> Share {
        let start = self.operations.len() as u32;
        runs.iter().for_each(|run| self.operations.extend_from_within(run.get_range()));
        Share {
            partition: runs[0].partition,
            has_writes: runs.iter().any(|run| run.has_writes),
            bytes: start..self.operations.len() as u32,
        }
    }

    #[inline]
    pub fn get_request_length(&self) -> usize {
        self.request_length as usize
    }

    /// Returns the operations in the client's order.
    pub fn get_request(&self) -> &[u8] {
        &self.operations[..self.get_request_length()]
    }

    #[inline]
    pub fn get_operations(&self, share: &Share) -> &[u8] {
        &self.operations[share.get_range()]
    }

    #[inline]
    pub fn get_home_operations(&self) -> &[u8] {
        self.get_operations(&self.home)
    }

    /// Returns the error of the first invalid operation, if the home has not validated them all.
    pub fn find_invalid_operation(&self) -> Option<Error> {
        self.needs_validation.then(|| validate_operations(self.get_request()))?.err()
    }

    /// Converts the operation index in an error of `partition` to the client's numbering.
    pub fn translate_error(&self, partition: PartitionId, mut error: Error) -> Error {
        if let Some(local_index) = error.operation_index {
            let mut owned =
                (0..).zip(self.iterate_partitions()).filter(|pair| pair.1.0 == partition);
            error.operation_index = owned.nth(local_index as usize).map(|(index, _)| index);
        }
        error
    }

    /// Appends the `results` of all partitions, which are sorted by partition, to `merged` in the client's order.
    pub fn merge_results(&self, results: &mut [(PartitionId, &[u8])], merged: &mut Vec<u8>) {
        merged.reserve(results.iter().map(|(_, bytes)| bytes.len()).sum());
        for (partition, _) in self.iterate_partitions().filter(|&(_, has_result)| has_result) {
            let index = results.partition_point(|(other, _)| *other < partition);
            merged.extend_from_slice(split_result(&mut results[index].1).unwrap_or_default());
        }
    }

    /// Returns the first error, in the client's order, that the `results` of some partitions hold (R44).
    pub fn find_first_failure<'a>(
        &self,
        results: impl Iterator<Item = (PartitionId, &'a [u8])>,
    ) -> Option<Error> {
        let get_error = |(partition, results)| {
            Some(self.translate_error(partition, decode_failure_result(results)?))
        };
        results.filter_map(get_error).min_by_key(|error| error.operation_index)
    }

    /// Iterates over the partition of each operation that can fail and has an index below `end_index`.
    pub fn iterate_fallible_partitions(&self, end_index: u32) -> impl Iterator<Item = PartitionId> {
        let operations = iterate_operations(self.get_request()).take(end_index as usize);
        operations
            .filter(|operation| match operation.kind {
                OperationKind::CheckRange => !is_mutated("ordered-failure-skips-range"),
                _ => operation.can_fail(),
            })
            .map(|operation| PartitionId::from_key(operation.key, self.partition_count))
    }

    /// Iterates over the partition of each operation, and whether the operation has a result.
    fn iterate_partitions(&self) -> impl Iterator<Item = (PartitionId, bool)> {
        iterate_operations(self.get_request()).map(|operation| {
            (PartitionId::from_key(operation.key, self.partition_count), operation.has_result())
        })
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::error::ErrorCode;
    use stampede_protocol::result::{read_get_result, write_get_result};
    use stampede_protocol::{RowRef, Transaction, VersionedRow};

    use super::*;

    /// Returns results in which each row's version is its key.
    fn create_results(operations: &[u8]) -> Vec<u8> {
        let mut results = Vec::new();
        for operation in iterate_operations(operations).filter(|item| item.kind.is_read()) {
            let version = u64::from(operation.key[0]);
            write_get_result(&mut results, Some(VersionedRow { row: RowRef::default(), version }));
        }
        results
    }

    #[test]
    fn results_and_errors_return_to_the_order_of_the_client() {
        let mut transaction = Transaction::new();
        for key in 0..30_u8 {
            match key % 3 {
                0 => drop(transaction.delete(("rows", &[key]))),
                _ => transaction.get(("rows", &[key])),
            }
        }
        let (mut runs, mut shares) = (Runs::new(None), Vec::new());
        assert_eq!(runs.read_operations(transaction.as_bytes(), 4), Ok(true));
        let plan =
            Plan::new(transaction.as_bytes().to_vec(), &mut runs, PartitionId(3), 4, |share| {
                shares.push(share)
            });
        assert_eq!(shares.len(), 3);
        shares.push(plan.home.clone());
        let results: Vec<_> =
            shares.iter().map(|share| create_results(plan.get_operations(share))).collect();
        let mut results: Vec<_> =
            (0..).map(PartitionId).zip(results.iter().map(Vec::as_slice)).collect();
        let mut merged = Vec::new();
        plan.merge_results(&mut results, &mut merged);
        let mut results = &merged[..];
        for key in (0..30).filter(|key| key % 3 != 0) {
            assert_eq!(read_get_result(&mut results).unwrap().unwrap().version, key);
        }

        let error = Error::new(ErrorCode::ConditionFailed, "").with_operation_index(1);
        let operation = iterate_operations(plan.get_operations(&shares[2])).nth(1).unwrap();
        let error = plan.translate_error(PartitionId(2), error);
        assert_eq!(error.operation_index, Some(operation.key[0].into()));
    }
}
