//! `stampede get`.

use clap::Args;
use stampede_client::{Consistency, Transaction};
use stampede_json::{JsonResult, RowView};

use super::{RequestArguments, RowArguments};
use crate::output::print_json;

/// The arguments of `get`.
#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    row: RowArguments,
    /// The read level
    #[arg(long, value_name = "LEVEL", value_enum, default_value_t)]
    consistency: Consistency,
    #[command(flatten)]
    request: RequestArguments,
}

/// Reads the row.
pub async fn run(Arguments { row, consistency, request }: Arguments) -> anyhow::Result<()> {
    let mut transaction = Transaction::new();
    transaction.set_consistency(consistency);
    transaction.get(row.to_row_key());
    let outcome = request.run_read(&request.create_client()?, &transaction).await?;
    match &outcome.results[0] {
        result if request.json => print_json(&JsonResult::from(result)),
        result => print_json(&result.get_row().map(|row| RowView(row.to_ref()))),
    }
}
