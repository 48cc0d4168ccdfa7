//! How a request ends whose caller no longer waits for it.

use stampede_client::{Attempt, Error, ErrorCode, Failure, IdempotencyKey};
use tokio::sync::oneshot;

/// Takes effect when its sender is dropped.
pub(crate) struct Cancellation(pub oneshot::Receiver<()>);

impl Cancellation {
    /// Returns the value of `future`, or `None` once the request is cancelled.
    pub async fn await_future<V>(self, future: impl Future<Output = V>) -> Option<V> {
        tokio::select! {
            biased;
            value = future => Some(value),
            _ = self.0 => None,
        }
    }

    /// Runs a request that commits no transaction. Its cancellation is retryable.
    pub async fn run_read<V>(
        self,
        future: impl Future<Output = Result<V, Failure>>,
    ) -> Result<V, Failure> {
        self.await_future(future).await.ok_or_else(Self::create_read_failure)?
    }

    pub fn create_read_failure() -> Failure {
        Error::new(ErrorCode::Timeout, "the caller cancelled the request").into()
    }

    /// Returns the failure of a call that is cancelled before `attempt` has sent its commit.
    pub fn create_attempt_failure(attempt: &Attempt) -> Failure {
        attempt
            .find_unsettled_failure(Self::create_read_failure)
            .unwrap_or_else(Self::create_read_failure)
    }

    /// Returns the failure of a cancelled transaction under `key`.
    pub fn create_failure(key: Option<IdempotencyKey>) -> Failure {
        let message = "the caller cancelled the call, whose transaction may still commit";
        Failure {
            idempotency_key: key.map(Box::new),
            ..Error::new(ErrorCode::OutcomeUnknown, message).into()
        }
    }
}
