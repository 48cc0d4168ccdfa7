//! The `--json` output of a data subcommand for an error that is no response of a transaction.

use std::ffi::OsString;

use serde_json::json;
use stampede_json::TransactionResponse;
use stampede_protocol::error::{Error, ErrorCode};

use crate::output::print_json;

/// The `status` that accompanies the `error`.
#[derive(Clone, Copy, Debug)]
pub enum JsonErrorForm {
    /// `aborted`, for a subcommand that has sent no write.
    Aborted,
    /// `unknown`, for a status query, whose `status` is that of the queried transaction.
    Unknown,
    /// None, for a subcommand that is not one transaction.
    WithoutStatus,
}

impl JsonErrorForm {
    /// Returns the form for `arguments` that the parser has rejected, if they ask a data subcommand for JSON.
    pub fn from_arguments(mut arguments: impl Iterator<Item = OsString>) -> Option<Self> {
        let form = match arguments.nth(1)?.to_str()? {
            "get" | "put" | "scan" | "transact" => Self::Aborted,
            "transaction-status" => Self::Unknown,
            "locate" | "import" => Self::WithoutStatus,
            _ => return None,
        };
        let mut flags = arguments.take_while(|argument| argument != "--");
        flags.any(|flag| flag == "--json").then_some(form)
    }

    /// Prints `error` with the code of the first protocol error among its causes, or `invalid_request`.
    pub fn print_error(self, error: &anyhow::Error) {
        let code = error.chain().find_map(|cause| Some(cause.downcast_ref::<Error>()?.code));
        let error = Error::new(code.unwrap_or(ErrorCode::InvalidRequest), format!("{error:#}"));
        let response = match self {
            Self::Unknown => TransactionResponse::from_query_error(&error),
            Self::Aborted | Self::WithoutStatus => TransactionResponse::from_error(&error),
        };
        // The exit code reports the failure even if standard output is closed.
        _ = match self {
            Self::WithoutStatus => print_json(&json!({"error": response.error})),
            Self::Aborted | Self::Unknown => print_json(&response),
        };
    }
}
