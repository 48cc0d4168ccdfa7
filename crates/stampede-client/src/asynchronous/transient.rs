//! Decides whether the error of a transaction's closure is transient, whatever its type.

use std::any::Any;
use std::cell::Cell;
use std::error::Error as StdError;
use std::io::{self, ErrorKind};
use std::mem::discriminant;

use stampede_protocol::error::{Error, ErrorCode};

use crate::outcome::Failure;

tokio::task_local! {
    /// The last transient failure of any request that the running closure has awaited.
    static TRANSIENT_FAILURE: Cell<Option<Failure>>;
}

fn is_transient(error: &Error) -> bool {
    error.code.is_retryable() || error.code == ErrorCode::OutcomeUnknown
}

/// Tells the closure that awaits a request, if one does, how that has failed.
pub(super) fn record_failure(failure: &(impl Clone + Into<Failure>)) {
    let _ = TRANSIENT_FAILURE.try_with(|slot| {
        let failure = failure.clone().into();
        if is_transient(&failure.error) {
            slot.set(Some(failure));
        }
    });
}

/// Returns the result of `logic`, and whether it is a transient error.
pub(super) async fn run_logic<V, E: From<Failure> + Any>(
    logic: impl Future<Output = Result<V, E>>,
) -> (Result<V, E>, bool) {
    let observed_logic = async { (logic.await, TRANSIENT_FAILURE.with(Cell::take)) };
    let (result, failure) = TRANSIENT_FAILURE.scope(Cell::new(None), observed_logic).await;
    // The closure of an enclosing transaction has awaited the request too.
    failure.iter().for_each(record_failure);
    let is_transient = result.as_ref().is_err_and(|error| is_transient_error(error, failure));
    (result, is_transient)
}

fn is_transient_error<E: From<Failure> + Any>(error: &E, awaited_failure: Option<Failure>) -> bool {
    let Some(error) = downcast_error(error) else {
        // The type is opaque. Of an enum, only the variant that wraps a failure counts.
        return awaited_failure
            .is_some_and(|failure| discriminant(&E::from(failure)) == discriminant(error));
    };
    std::iter::successors(Some(error), |error| (*error).source()).any(|error| {
        let failure = error.downcast_ref::<Failure>().map(|failure| &failure.error);
        // A transparent wrapper has the text of its failure, which is not its source.
        failure.or(error.downcast_ref()).is_some_and(is_transient)
            || error.is::<tokio::time::error::Elapsed>()
            || error.downcast_ref().is_some_and(is_transient_io_error)
            || awaited_failure
                .as_ref()
                .is_some_and(|failure| failure.to_string() == error.to_string())
    })
}

/// Returns whether `error` is a timeout or a failed connection.
fn is_transient_io_error(error: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(
        error.kind(),
        TimedOut
            | ConnectionRefused
            | ConnectionReset
            | ConnectionAborted
            | NotConnected
            | BrokenPipe
            | HostUnreachable
            | NetworkUnreachable
            | NetworkDown
    )
}

fn downcast_error(error: &dyn Any) -> Option<&(dyn StdError + 'static)> {
    if let Some(failure) = error.downcast_ref::<Failure>() {
        Some(failure)
    } else if let Some(boxed) = error.downcast_ref::<Box<dyn StdError + Send + Sync>>() {
        Some(&**boxed)
    } else {
        error.downcast_ref::<Box<dyn StdError>>().map(|boxed| &**boxed)
    }
}
