//! `stampede transact`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use stampede_client::{Consistency, Error, OperationResult};
use stampede_json::{JsonResult, Outcome, TransactionRequest, parse_json};

use super::{RequestArguments, read_text};
use crate::output::print_line;

/// The arguments of `transact`.
#[derive(Args)]
pub struct Arguments {
    /// The file with the JSON request, - for standard input, or the request itself
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Commit at most once under this key [default: that of the request, or a generated key]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// The read level of a read-only transaction [default: that of the request, or strict]
    #[arg(long, value_name = "LEVEL")]
    consistency: Option<Consistency>,
    #[command(flatten)]
    request: RequestArguments,
}

/// Runs the transaction and prints its results.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { file, idempotency_key, consistency, request } = arguments;
    let text = match file.as_os_str().as_encoded_bytes() {
        inline if inline.trim_ascii_start().starts_with(b"{") => inline.to_vec(),
        _ => request.report_setup_error(read_text(&file))?,
    };
    let parse_request = || -> Result<_, Error> {
        let mut body: TransactionRequest = parse_json(&text)?;
        body.idempotency_key = idempotency_key.or(body.idempotency_key);
        body.consistency = consistency.or(body.consistency);
        body.timeout_ms = request.timeout_ms.or(body.timeout_ms);
        let (options, scope) = (body.build_options()?, body.key_scope.take().unwrap_or_default());
        let retention = body.key_retention_ms.map(Duration::from_millis);
        Ok((body.into_transaction()?, options, scope, retention))
    };
    let (transaction, options, scope, retention) =
        parse_request().map_err(|error| request.report_failure(error, None))?;
    let outcome = request.run_transaction(&transaction, options, &scope, retention).await?;
    if request.json { Ok(()) } else { print_commit(&outcome) }
}

/// Prints the status, and the result of each read after its operation index.
pub(super) fn print_commit(outcome: &Outcome) -> anyhow::Result<()> {
    print_line(if outcome.is_replay { "committed earlier under this key" } else { "committed" })?;
    for (index, result) in outcome.results.iter().enumerate() {
        if *result != OperationResult::Done {
            print_line(format!("{index}\t{}", serde_json::to_string(&JsonResult::from(result))?))?;
        }
    }
    Ok(())
}
