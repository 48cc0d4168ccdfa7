//! Maps the error of a subcommand to a message and an exit code.

use std::io;
use std::process::ExitCode;
use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};

/// The table of exit codes in `--help`.
pub const EXIT_CODE_HELP: &str = "Exit codes:
  0  success
  1  any other failure
  2  invalid arguments or request
  3  a condition failed, or the transaction was cancelled; nothing was written
  4  aborted and safe to retry
  5  outcome unknown; query it with transaction-status
  6  other operations have committed under the idempotency key";

/// How long the last output of a process may take.
const FINAL_OUTPUT_TIMEOUT: Duration = Duration::from_secs(2);

/// A combination of arguments that is invalid for a reason that the parser cannot see.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub &'static str);

/// The context of an error after which some of a command's writes may have committed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PartialWrite(pub String);

/// Calls `exit_process` if the process outlives [`FINAL_OUTPUT_TIMEOUT`], as it does when nothing
/// reads its standard error.
pub fn start_exit_watchdog(exit_process: impl FnOnce() + Send + 'static) {
    // Without a thread, the process still ends once its output is read.
    _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(FINAL_OUTPUT_TIMEOUT);
        exit_process();
    });
}

/// Prints `error` with its causes and returns the exit code of the first protocol error among them.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    if error.is::<crate::output::OutputClosed>() {
        return ExitCode::SUCCESS;
    }
    // A failure to print the error must not replace its exit code.
    _ = io::Write::write_all(&mut io::stderr(), format!("error: {error:#}\n").as_bytes());
    let code = error.chain().find_map(|cause| Some(cause.downcast_ref::<Error>()?.code));
    ExitCode::from(match code {
        _ if error.is::<UsageError>() => 2,
        Some(ErrorCode::InvalidRequest | ErrorCode::LimitExceeded) => 2,
        // The codes 3 to 6 describe a single transaction.
        _ if error.is::<PartialWrite>() => 1,
        Some(ErrorCode::ConditionFailed | ErrorCode::Cancelled | ErrorCode::FunctionFailed) => 3,
        Some(code) if code.is_retryable() => 4,
        Some(ErrorCode::OutcomeUnknown) => 5,
        Some(ErrorCode::AlreadyCommitted) => 6,
        _ => 1,
    })
}
