//! The subcommands that read and write rows.

pub mod get;
pub mod import;
pub mod locate;
pub mod put;
pub mod scan;
pub mod scan_table;
pub mod transact;
pub mod transaction_status;

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Args;
use stampede_client::{
    Client, ErrorCode, Failure, IdempotencyKey, RowKey, Transaction, TransactionOptions,
};
use stampede_json::{Outcome, RowView, TransactionResponse, check_key_expiry};
use stampede_server::ShutdownSignals;

use crate::cluster_arguments::ClusterArguments;
use crate::json_error::JsonErrorForm;
use crate::output::print_json;

/// The address of one row.
#[derive(Args)]
struct RowArguments {
    /// The table
    table: String,
    /// The partition key
    key: OsString,
    /// The sort key
    #[arg(long, default_value = "", hide_default_value = true)]
    sort_key: OsString,
}

impl RowArguments {
    fn to_row_key(&self) -> RowKey<'_> {
        (&*self.table, self.key.as_encoded_bytes(), self.sort_key.as_encoded_bytes()).into()
    }
}

/// The flags of every subcommand that sends a transaction or a query.
#[derive(Args)]
struct RequestArguments {
    /// Print JSON in the form of the HTTP API, for a failure too
    #[arg(long)]
    json: bool,
    /// The timeout of the request, retries included
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: Option<u32>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl RequestArguments {
    fn get_timeout(&self) -> Option<Duration> {
        self.timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into()))
    }

    /// Prints the error of a step before the first request, if `--json` is given.
    fn report_setup_error<T>(&self, result: anyhow::Result<T>) -> anyhow::Result<T> {
        result.inspect_err(|error| self.print_json_error(JsonErrorForm::Aborted, error))
    }

    fn print_json_error(&self, form: JsonErrorForm, error: &anyhow::Error) {
        if self.json {
            form.print_error(error);
        }
    }

    fn create_client(&self) -> anyhow::Result<Client> {
        self.report_setup_error(self.cluster.create_client())
    }

    /// Runs a transaction that cannot write.
    async fn run_read(
        &self,
        client: &Client,
        transaction: &Transaction,
    ) -> anyhow::Result<Outcome> {
        let options = TransactionOptions { timeout: self.get_timeout(), idempotency_key: None };
        execute_transaction(client, transaction, &options, Instant::now())
            .await
            .map_err(|error| self.report_failure(error, None))
    }

    /// Runs a transaction, and prints the response if `--json` is given. A write without a key gets a
    /// generated one with `scope` and `retention`, and a read ignores its key.
    async fn run_transaction(
        &self,
        transaction: &Transaction,
        mut options: TransactionOptions,
        scope: &str,
        retention: Option<Duration>,
    ) -> anyhow::Result<Outcome> {
        let (started_at, client) = (Instant::now(), self.create_client()?);
        if options.idempotency_key.is_none()
            && transaction.can_write()
            && transaction.validate().is_ok()
        {
            let key = client.generate_key_with(scope, options.timeout).await;
            let key = key.map_err(|error| self.report_failure(error, None))?;
            options.idempotency_key = Some(key.with_retention(retention));
        }
        let key = options.idempotency_key.as_ref().filter(|_| transaction.can_write());
        let outcome = if key.is_some() {
            let signals =
                self.report_setup_error(ShutdownSignals::register().map_err(Into::into))?;
            execute_write(&client, transaction, &options, started_at, signals).await
        } else {
            execute_transaction(&client, transaction, &options, started_at).await
        };
        let outcome = outcome.map_err(|error| self.report_failure(error, key))?;
        let key_name = key.map(IdempotencyKey::to_string);
        let idempotency_key = key_name.as_deref();
        if self.json {
            let response = TransactionResponse::from_outcome(&outcome);
            print_json(&TransactionResponse { idempotency_key, ..response })?;
        }
        Ok(outcome)
    }

    /// Prints the response of a failure if `--json` is given, and returns the error to exit with.
    fn report_failure(
        &self,
        failure: impl Into<Failure>,
        key: Option<&IdempotencyKey>,
    ) -> anyhow::Error {
        let failure = failure.into();
        let key_name = key.map(|key| String::from_utf8_lossy(key.get_name()));
        let idempotency_key = key_name.as_deref();
        if self.json {
            let response = TransactionResponse::from_failure(&failure);
            // The exit code reports the failure even if standard output is closed.
            _ = print_json(&TransactionResponse { idempotency_key, ..response });
        }
        let Failure { mut error, label, .. } = failure;
        for row in error.rows.iter().flat_map(|rows| &rows.0) {
            let row = serde_json::json!(row.as_ref().map(|row| RowView(row.to_ref())));
            error.message += &format!("; row {row}");
        }
        let context = match (error.code, key, error.operation_index, label) {
            (ErrorCode::OutcomeUnknown, Some(key), ..) => {
                match transaction_status::format_command(key, &self.cluster) {
                    Some(command) => format!("settle it with `{command}`"),
                    None => "settle it by sending it again under the same key".to_owned(),
                }
            }
            (.., Some(index), Some(label)) => format!("operation {index} ({label})"),
            (.., Some(index), None) => format!("operation {index}"),
            _ => return error.into(),
        };
        anyhow::Error::new(error).context(context)
    }
}

async fn execute_transaction(
    client: &Client,
    transaction: &Transaction,
    options: &TransactionOptions,
    started_at: Instant,
) -> Result<Outcome, Failure> {
    transaction.validate()?;
    let commit = client.execute_since(transaction, options, started_at).await?;
    Ok(Outcome::decode(&commit, transaction)?)
}

/// Like [`execute_transaction`], but one of `signals` ends the call as its timeout would.
async fn execute_write(
    client: &Client,
    transaction: &Transaction,
    options: &TransactionOptions,
    started_at: Instant,
    mut signals: ShutdownSignals,
) -> Result<Outcome, Failure> {
    transaction.validate()?;
    let mut call = client.start_call(options.clone(), false);
    call.limit_deadline(started_at + options.timeout.unwrap_or(client.get_settings().timeout));
    let cancellation = call.get_cancellation().clone();
    let mut request = std::pin::pin!(call.execute(transaction));
    let commit = tokio::select! {
        result = &mut request => result,
        () = signals.wait_for_signal() => {
            cancellation.cancel_call();
            request.await
        }
    };
    if commit.as_ref().is_err_and(Failure::is_retryable) {
        check_key_expiry(client, options).await?;
    }
    Ok(Outcome::decode(&commit?, transaction)?)
}

/// Opens a file, or standard input for `-`.
fn open_input(path: &Path) -> anyhow::Result<Box<dyn Read + Send>> {
    if path == Path::new("-") {
        return Ok(Box::new(io::stdin()));
    }
    Ok(Box::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?))
}

/// Reads a file, or standard input for `-`, and converts it to UTF-8 by its byte order mark.
fn read_text(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut text = Vec::new();
    let result = stampede_import::decode_text(open_input(path)?, None).read_to_end(&mut text);
    result.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text)
}
