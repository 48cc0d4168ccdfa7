//! How a request ends whose caller no longer waits for it.

use stampede_client::{Cancellation, Error, ErrorCode, Failure};
use tokio::sync::oneshot;

/// Cancels a running request.
pub(crate) enum Canceller {
    /// The call decides the outcome of its step.
    Call(Cancellation),
    /// The request commits no transaction, and its future ends when the sender is dropped.
    Query(Option<oneshot::Sender<()>>),
}

impl Canceller {
    /// Returns a future that runs `query`, or fails with `code` once it is cancelled.
    pub fn wrap_query<V>(
        code: ErrorCode,
        query: impl Future<Output = Result<V, Failure>>,
    ) -> (Self, impl Future<Output = Result<V, Failure>>) {
        let (sender, receiver) = oneshot::channel();
        let future = async move {
            tokio::select! {
                biased;
                result = query => result,
                _ = receiver => Err(Error::new(code, "the caller cancelled the request").into()),
            }
        };
        (Self::Query(Some(sender)), future)
    }

    pub fn get_cancellation(&self) -> Option<&Cancellation> {
        match self {
            Self::Call(cancellation) => Some(cancellation),
            Self::Query(_) => None,
        }
    }

    pub fn cancel_request(&mut self) {
        match self {
            Self::Call(cancellation) => cancellation.cancel_call(),
            Self::Query(sender) => *sender = None,
        }
    }
}
