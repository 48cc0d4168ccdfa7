//! Runs the operations that have alternatives, placeholders or an `on_expire`.

use std::borrow::Cow;

use stampede_mutation::is_mutated;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::limits::{MAX_ROW_BYTES, PLACEHOLDER_BYTES};
use stampede_protocol::operation::write_bound_on_expire;
use stampede_protocol::placeholder::{Bindings, visit_placeholders, write_bound_row};
use stampede_protocol::result::write_choice_result;
use stampede_protocol::{Operation, RowRef, ValueRef};

use crate::execution::access::Staged;
use crate::execution::{Execution, Source, WORK_BYTES_PER_OPERATION};

/// Room for the usual growth of a row whose placeholders are bound.
const BOUND_ROW_SLACK_BYTES: usize = 32;

impl<'a> Execution<'a> {
    /// Runs the encoded `operation`, which [is compound](Operation::is_compound).
    #[inline(never)]
    pub(super) fn run_compound_operation(
        &mut self,
        source: &Source,
        mut operation: &'a [u8],
    ) -> Result<(), Error> {
        let operation = &Operation::read(&mut operation).expect("the operation is validated");
        self.run_alternatives(source, operation)?;
        let staged = &mut self.accesses[self.current_index].staged;
        if let Some((on_expire, stored)) = operation.get_on_expire().zip(staged.get_stored_row()) {
            self.staged_bytes += on_expire.len();
            // The row of a `put` or an `insert` ends the operation, so it needs no copy.
            let bytes = match operation.get_row().and(operation.get_bytes_from_on_expire()) {
                Some(bytes) => Cow::Borrowed(bytes),
                None => [on_expire, stored.row].concat().into(),
            };
            *staged = Staged::Written {
                row_offset: (bytes.len() - stored.row.len()) as u32,
                bytes,
                on_expire_length: on_expire.len() as u32,
                expiry_ms: stored.expiry_ms,
            };
        }
        self.has_placeholders |= operation.has_placeholders();
        if !source.is_intent {
            operation.visit_placeholders(|placeholder| {
                self.staged_bytes += placeholder.get_max_growth_bytes()
            });
        }
        Ok(())
    }

    /// Runs `operation` on the first of its sort keys whose conditions hold. Only a `first_of` has several.
    ///
    /// Each skipped row stays among the accesses as a guard of its false condition. So the choice holds at
    /// the transaction's position in the serial order, and a rerun of its intent repeats it (R41).
    #[inline(always)]
    fn run_alternatives(
        &mut self,
        source: &Source,
        operation: &Operation<'a>,
    ) -> Result<(), Error> {
        let mut sort_keys = operation.iterate_sort_keys().peekable();
        while let Some(sort_key) = sort_keys.next() {
            let (alternative, is_optional) =
                (operation.select_alternative(sort_key), sort_keys.peek().is_some());
            if !self.run_row_operation(source, &alternative, is_optional)? {
                self.add_work(WORK_BYTES_PER_OPERATION);
                self.examined_bytes += operation.bytes.len();
                source.check_examined_bytes(self.examined_bytes)?;
                if is_mutated("choice-unguarded") {
                    self.accesses.truncate(self.current_index);
                }
                continue;
            }
            if operation.is_first_of() {
                write_choice_result(self.results, sort_key);
            }
            break;
        }
        Ok(())
    }

    /// Checks that the current row stays within its limit, whatever values its placeholders get.
    pub(super) fn check_bound_length(&self) -> Result<(), Error> {
        let row = self.accesses[self.current_index].get_staged_row();
        let mut length = row.as_bytes().len();
        visit_placeholders(ValueRef::Map(row), &mut |placeholder| {
            length += placeholder.get_max_growth_bytes()
        });
        if length <= MAX_ROW_BYTES {
            return Ok(());
        }
        let message = format!(
            "row of {length} bytes, with {PLACEHOLDER_BYTES} for each placeholder, exceeds the limit of \
             {MAX_ROW_BYTES} bytes"
        );
        Err(Error::new(ErrorCode::LimitExceeded, message))
    }

    /// Replaces the placeholders in the staged rows (R42).
    #[inline(never)]
    pub fn bind_placeholders(&mut self, bindings: &Bindings) {
        let resolve = &|placeholder| bindings.get_value(placeholder);
        for access in &mut self.accesses {
            let Some(stored) = access.staged.get_stored_row() else { continue };
            let mut bytes = Vec::with_capacity(access.staged.get_length() + BOUND_ROW_SLACK_BYTES);
            write_bound_on_expire(&mut bytes, stored.on_expire, resolve);
            let on_expire_length = bytes.len() as u32;
            write_bound_row(&mut bytes, RowRef::from_trusted_bytes(stored.row), resolve);
            access.staged = Staged::Written {
                bytes: bytes.into(),
                on_expire_length,
                row_offset: on_expire_length,
                expiry_ms: stored.expiry_ms,
            };
        }
    }
}
