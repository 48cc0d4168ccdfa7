//! The client as JSON messages, for the Node, Java and Go packages.
//!
//! A request is one line of JSON with a `method`, followed by a body in the form of the HTTP API. The package
//! gives it an id, and [`Session`] returns exactly one response for that id. A failure is `{"failure": ...}`.
//!
//! | `method` | Body | Response |
//! |---|---|---|
//! | `connect` | | `{}` |
//! | `execute` | A transaction | `{"commit": ...}` |
//! | `begin` | | `{"attempt_count": N, "timeout_ms": N, "function_timeout_ms": N}` |
//! | `cancel` | | `{}`, always at once. The request `parent_id`, or the call of that attempt, ends as at its timeout |
//! | `start` | | `{}`, always at once. The write `parent_id` may be sent |
//! | `write` | One operation | `{}`, always at once |
//! | `read` | A transaction | `{"results": [...]}` |
//! | `commit`, `abort` | | `{"commit": ...}`, that of `begin`, or `{}` to report the function's error |
//! | `scan_table`, `read_rows` | A table scan; none | `{"rows": [...]}`, which is empty at the end |
//! | `read_feed`, `resume_feed` | | A page; `{}` |
//! | `generate_key` | | `{"key": NAME}` |
//! | `get_status` | | `{"status": ...}` |
//!
//! A response with `attempt_count` or `rows` leaves the attempt or the scan under the id of its request. Later
//! requests name that id as their `parent_id`, so an attempt that has ended cannot reach its successor.
//!
//! A package that learns of a cancellation only after the application's next write may have started sets
//! `is_cancellable` on `execute` and `commit`. A write that has this flag, or that conflicts with a running one that
//! has it, at once returns `{"has_conflict": BOOLEAN}`, which is not its response. The package sends `cancel` if the
//! caller has cancelled this write, with a conflict also for every other cancelled write, and then `start`.
//! If it cannot tell in time whether the write is cancelled, it sets `is_barrier` on `start`. The conflicting writes of
//! later calls then wait until this one has ended.

mod barriers;
mod cancellation;
mod methods;
mod options;
mod queue;
mod request;
mod response;
mod session;

pub use queue::QueuedSession;
pub use response::IntegerFormat;
pub use session::{RequestId, Session};

fn create_invalid_error(message: impl Into<String>) -> stampede_client::Error {
    stampede_client::Error::new(stampede_client::ErrorCode::InvalidRequest, message)
}

/// Parses a part of a message. The application has not written that text, so an error omits its position.
fn parse_json<'a, T: serde::Deserialize<'a>>(text: &'a [u8]) -> Result<T, stampede_client::Error> {
    stampede_json::parse_json(text).map_err(|mut error| {
        error.message.truncate(error.message.rfind(" at line ").unwrap_or(usize::MAX));
        error
    })
}

/// Locks a mutex whose value stays valid even if a holder panicked.
fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
