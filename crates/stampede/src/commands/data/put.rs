//! `stampede put`.

use std::path::Path;

use clap::Args;
use stampede_client::{Error, Transaction, TransactionOptions};
use stampede_json::{JsonCondition, JsonOnExpire, JsonRow, parse_json};

use super::transact::print_commit;
use super::{RequestArguments, RowArguments, read_text};

/// The arguments of `put`.
#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    address: RowArguments,
    /// The fields as a JSON object, or - to read them from standard input
    row: String,
    /// A condition in JSON, such as '{"version": 7}'; may be repeated
    #[arg(long = "if", value_name = "CONDITION")]
    conditions: Vec<String>,
    /// Delete the row after this time
    #[arg(long, value_name = "MS")]
    ttl_ms: Option<u64>,
    /// With --ttl-ms: a JSON array of additions under the same key, which the expiry applies
    #[arg(long, value_name = "UPDATES", requires = "ttl_ms")]
    on_expire: Option<String>,
    /// Print the stored row if a condition is false
    #[arg(long)]
    return_on_failure: bool,
    /// Write at most once under this key [default: a generated key]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    request: RequestArguments,
}

/// Writes the row.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { row, request, .. } = &arguments;
    let row = if row == "-" {
        request.report_setup_error(read_text(Path::new(row)))?
    } else {
        row.clone().into_bytes()
    };
    let transaction =
        build_put(&arguments, &row).map_err(|error| request.report_failure(error, None))?;
    let options = TransactionOptions {
        timeout: request.get_timeout(),
        idempotency_key: arguments.idempotency_key.clone().map(Into::into),
    };
    let outcome = request.run_transaction(&transaction, options, "", None).await?;
    if request.json { Ok(()) } else { print_commit(&outcome) }
}

fn build_put(arguments: &Arguments, row: &[u8]) -> Result<Transaction, Error> {
    let name_argument =
        |name| move |error: Error| Error::new(error.code, format!("{name}: {}", error.message));
    let JsonRow(row) = parse_json(row).map_err(name_argument("ROW"))?;
    let mut transaction = Transaction::new();
    let mut put = transaction.put(arguments.address.to_row_key(), &row);
    if let Some(ttl_ms) = arguments.ttl_ms {
        put.set_ttl_ms(ttl_ms);
    }
    if let Some(on_expire) = &arguments.on_expire {
        let on_expire = parse_json::<JsonOnExpire>(on_expire.as_bytes())
            .and_then(|on_expire| on_expire.encode(arguments.address.to_row_key().key));
        put.set_on_expire(&on_expire.map_err(name_argument("--on-expire"))?);
    }
    if arguments.return_on_failure {
        put.return_on_failure();
    }
    for condition in &arguments.conditions {
        let condition = parse_json::<JsonCondition>(condition.as_bytes());
        condition
            .and_then(|condition| condition.append_to(&mut put))
            .map_err(name_argument("--if"))?;
    }
    Ok(transaction)
}
