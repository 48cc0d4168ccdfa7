//! Ends the read of an interactive transaction whose caller no longer waits for it.
//!
//! The caller has seen none of its rows, so the commit need not validate them. The requests of the read
//! run to their end, and their answers are discarded.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use stampede_protocol::error::{Error, ErrorCode};

use super::ClientMachine;
use super::continuation::Continuation;
use super::interactive::{InteractiveTransaction, Step};

/// Refers to the running read of a transaction while the machine owns that transaction.
#[derive(Clone, Debug, Default)]
pub struct ReadHandle(Arc<AtomicBool>);

impl ReadHandle {
    pub(super) fn set_abandoned(&self, is_abandoned: bool) {
        self.0.store(is_abandoned, Ordering::Relaxed);
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl<T> ClientMachine<T> {
    /// Makes the running read of `handle`, if there is one, fail with `cancelled`. Its attempt continues.
    pub fn abandon_read(&mut self, handle: &ReadHandle) {
        handle.set_abandoned(true);
        self.has_abandoned_reads = true;
    }

    /// Visits every request, and therefore runs once for all the reads that a turn has abandoned.
    #[cold]
    pub(super) fn end_abandoned_reads(&mut self) {
        let mut transactions =
            self.remove_abandoned_reservations(|_, state| state.has_abandoned_read());
        for continuation in self.executor.iterate_continuations() {
            *continuation = match std::mem::replace(continuation, Continuation::Release) {
                Continuation::Interactive(token, transaction)
                    if transaction.0.has_abandoned_read() =>
                {
                    transactions.push((token, transaction));
                    Continuation::Release
                }
                other => other,
            };
        }
        for (token, mut transaction) in transactions {
            let step = cancel_read(&mut transaction);
            self.run_step(token, transaction, step);
        }
    }
}

fn cancel_read(transaction: &mut InteractiveTransaction) -> Step {
    let error = Error::new(ErrorCode::Cancelled, "the caller abandoned the read");
    transaction.0.handle_result(Err(error.into()))
}
