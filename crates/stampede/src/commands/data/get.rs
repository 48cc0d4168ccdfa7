//! `stampede get`.

use clap::Args;
use stampede_client::Transaction;
use stampede_json::{JsonResult, RowView};

use super::{RequestArguments, RowArguments};
use crate::output::print_json;

/// The arguments of `get`.
#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    row: RowArguments,
    #[command(flatten)]
    request: RequestArguments,
}

/// Reads the row.
pub async fn run(Arguments { row, request }: Arguments) -> anyhow::Result<()> {
    let mut transaction = Transaction::new();
    transaction.get(row.to_row_key());
    let outcome = request.run_read(&request.create_client()?, &transaction).await?;
    match &outcome.results[0] {
        result if request.json => print_json(&JsonResult::from(result)),
        result => print_json(&result.get_row().map(|row| RowView(row.to_ref()))),
    }
}
