//! The values of a transaction's placeholders, which its home derives from the results (R42).

use smallvec::SmallVec;
use stampede_partition::execution::Execution;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::{MAX_RETAINED_RESULT_BYTES, MAX_TRANSACTION_BYTES};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::placeholder::{Bindings, to_chosen_value, to_commit_time};
use stampede_protocol::result::{bind_results, read_choice_result, split_result};
use stampede_protocol::{Placeholder, ValueRef};
use stampede_state::BindingTable;

use crate::context::Context;

/// Issues the commit timestamp of the transaction `operations`, and binds the placeholders in the rows and the
/// merged results of its home's `execution`. Returns the bindings of the participants.
/// The conclusion must follow before the worker issues another timestamp.
#[inline(never)]
pub(super) fn bind_transaction(
    context: &mut Context,
    operations: &[u8],
    execution: &mut Execution,
) -> Result<BindingTable, Error> {
    let stamp = context.issue_stamp();
    let results = std::mem::take(execution.results);
    let (mut remaining_results, mut has_reads) = (&results[..], false);
    let (mut choices, mut uses) = (SmallVec::<[_; 32]>::new(), SmallVec::<[_; 64]>::new());
    for (index, operation) in (0..).zip(iterate_operations(operations)) {
        if operation.is_first_of() {
            if let Ok(sort_key) = read_choice_result(&mut remaining_results) {
                choices.push((index, to_chosen_value(sort_key)));
            }
        } else if operation.kind.is_read() {
            has_reads |= split_result(&mut remaining_results).is_some();
        }
        if operation.has_placeholders() {
            let partition = PartitionId::from_key(operation.key, context.get_partition_count());
            operation.visit_placeholders(|placeholder| uses.push((partition, placeholder)));
        }
    }
    uses.sort_unstable();
    uses.dedup();
    let resolve = |placeholder| match placeholder {
        Placeholder::CommitTime => to_commit_time(stamp.timestamp),
        Placeholder::Chosen(index) => (choices.binary_search_by_key(&index, |choice| choice.0))
            .map_or(ValueRef::Null, |position| choices[position].1),
        Placeholder::Results => ValueRef::Null,
    };
    let bound_results = if has_reads { bind_results(&results, &resolve)? } else { results.clone() };
    let (mut table, mut bindings) = (BindingTable::default(), Vec::with_capacity(results.len()));
    for uses in uses.chunk_by(|left, right| left.0 == right.0) {
        bindings.clear();
        for &(_, placeholder) in uses {
            match placeholder {
                Placeholder::CommitTime => {}
                Placeholder::Chosen(_) => {
                    placeholder.write_binding(&mut bindings, resolve(placeholder))
                }
                Placeholder::Results => {
                    check_length("retain_results", bound_results.len(), MAX_RETAINED_RESULT_BYTES)?;
                    placeholder.write_binding(&mut bindings, ValueRef::Bytes(&bound_results));
                }
            }
        }
        if uses[0].0 == stamp.home {
            execution.bind_placeholders(&Bindings::decode(&bindings, stamp.timestamp));
        } else if !bindings.is_empty() {
            if table.get_byte_count() == 0 {
                // Usually each choice is bound in its own partition, and once more in the order's.
                table.reserve_bindings(choices.len() + 1, 2 * results.len());
            }
            table.push_bindings(uses[0].0, &bindings);
            check_length("values of placeholders", table.get_byte_count(), MAX_TRANSACTION_BYTES)?;
        }
    }
    *execution.results = bound_results;
    execution.is_bound = true;
    Ok(table)
}

fn check_length(subject: &str, length: usize, limit: usize) -> Result<(), Error> {
    if length <= limit {
        return Ok(());
    }
    let message = format!("{subject} of {length} bytes exceeds the limit of {limit} bytes");
    Err(Error::new(ErrorCode::LimitExceeded, message))
}
