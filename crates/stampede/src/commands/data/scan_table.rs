//! `stampede scan-table`.

use std::io::Write;
use std::num::{NonZeroU16, NonZeroU32};

use anyhow::Context;
use clap::Args;
use stampede_client::{ScanPace, TableQuery};
use stampede_json::{build_table_query, parse_json, write_row_lines};

use crate::cluster_arguments::ClusterArguments;
use crate::output::convert_output_error;

/// The arguments of `scan-table`, which `archive` has too.
#[derive(Args)]
#[group(id = "selection")]
pub struct Arguments {
    /// The table
    pub table: String,
    /// Only the rows that satisfy this condition, such as '{"field": "status", "eq": "shipped"}'; may be repeated
    #[arg(long = "if", value_name = "JSON")]
    conditions: Vec<String>,
    /// The most requests in flight
    #[arg(long, value_name = "COUNT", default_value_t = ScanPace::default().concurrency)]
    concurrency: NonZeroU16,
    /// Read at most this many rows a second [default: no limit]
    #[arg(long, value_name = "ROWS")]
    rate: Option<NonZeroU32>,
    #[command(flatten)]
    pub cluster: ClusterArguments,
}

impl Arguments {
    pub fn build_query(&self) -> anyhow::Result<TableQuery> {
        let conditions = self.conditions.iter().map(|text| parse_json(text.as_bytes()));
        let conditions: Vec<_> = conditions.collect::<Result<_, _>>().context("invalid --if")?;
        Ok(build_table_query(&self.table, &conditions)?)
    }

    pub fn get_pace(&self) -> ScanPace {
        ScanPace { concurrency: self.concurrency, max_rows_per_s: self.rate }
    }
}

/// Prints the selected rows as JSON Lines.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let query = arguments.build_query()?;
    let mut scan = arguments.cluster.connect().await?.scan_table(query, arguments.get_pace());
    let mut lines = Vec::new();
    while let Some(rows) = scan.read_rows().await? {
        lines.clear();
        write_row_lines(&mut lines, &arguments.table, &rows);
        std::io::stdout().write_all(&lines).map_err(convert_output_error)?;
    }
    Ok(())
}
