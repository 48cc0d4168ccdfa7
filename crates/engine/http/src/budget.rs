//! Bounds the memory of large requests and responses.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use stampede_client::{Error, ErrorCode};

use crate::connections::Connection;

/// A body or a result up to this size is not charged, so large ones cannot cause its refusal. The
/// limit on connections bounds their sum.
pub(crate) const MAX_SMALL_BYTES: usize = 16 << 10;

/// The bytes that the large requests and responses of all connections may occupy.
pub(crate) struct MemoryBudget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
    has_refused: AtomicBool,
}

impl MemoryBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, used_bytes: AtomicUsize::new(0), has_refused: AtomicBool::new(false) }
    }

    /// Returns whether a charge was refused since the last call.
    pub fn take_refusal(&self) -> bool {
        self.has_refused.swap(false, Relaxed)
    }
}

/// The access of one connection to the budget.
#[derive(Clone)]
pub(crate) struct Account {
    pub budget: Arc<MemoryBudget>,
    pub connection: Arc<Connection>,
}

impl<S: Sync> FromRequestParts<S> for Account {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(parts.extensions.get::<Self>().expect("every request has an account").clone())
    }
}

impl Account {
    pub fn create_charge(&self) -> Charge {
        Charge { account: self.clone(), byte_count: 0 }
    }
}

/// A part of the budget, in use until it is dropped.
pub(crate) struct Charge {
    account: Account,
    byte_count: usize,
}

impl Charge {
    /// Sets the charge to `byte_count` if the budget allows it. One charge may exceed the budget
    /// while the others take at most half of it, so that every legal request can run.
    pub fn try_resize(&mut self, byte_count: usize) -> Result<(), Error> {
        let (old_count, max_bytes) = (self.byte_count, self.account.budget.max_bytes);
        let other_bytes = self.resize(byte_count);
        if other_bytes + byte_count <= max_bytes || other_bytes <= max_bytes / 2 {
            return Ok(());
        }
        self.resize(old_count);
        self.account.budget.has_refused.store(true, Relaxed);
        let message = format!(
            "large HTTP requests and responses occupy {other_bytes} of {max_bytes} bytes, and this \
             one needs {byte_count}"
        );
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    /// Sets the charge to `byte_count`, and returns the sum of all other charges.
    pub fn resize(&mut self, byte_count: usize) -> usize {
        let old_count = std::mem::replace(&mut self.byte_count, byte_count);
        let delta = byte_count.wrapping_sub(old_count);
        self.account.connection.charged_bytes.fetch_add(delta, Relaxed);
        self.account.budget.used_bytes.fetch_add(delta, Relaxed) - old_count
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Runs `work` outside the event loop, so that it delays no other connection.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

pub(crate) async fn join_task<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(output) => output,
        // The runtime is stopping, and drops the caller too.
        Err(error) if error.is_cancelled() => std::future::pending().await,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connections::ConnectionTable;

    #[test]
    fn only_one_charge_exceeds_the_budget() {
        let registration = Arc::new(ConnectionTable::default()).register_connection();
        let (budget, connection) =
            (Arc::new(MemoryBudget::new(100)), registration.connection.clone());
        let account = Account { budget, connection };
        let [mut first, mut second] = [(); 2].map(|()| account.create_charge());
        first.try_resize(40).unwrap();
        second.try_resize(500).unwrap();
        assert!(!account.budget.take_refusal());
        assert_eq!(first.try_resize(41).unwrap_err().code, ErrorCode::Overloaded);
        assert!(account.budget.take_refusal());
        drop(second);
        assert_eq!(account.connection.charged_bytes.load(Relaxed), 40);
        first.try_resize(41).unwrap();
    }
}
