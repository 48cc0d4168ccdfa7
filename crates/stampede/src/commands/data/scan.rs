//! `stampede scan`.

use std::ffi::OsString;
use std::io::Write;

use clap::Args;
use stampede_client::{Consistency, OperationResult, Scan, ScanPage, Transaction};
use stampede_json::{JsonBytes, JsonResult, RowView, decode_cursor, encode_cursor};

use super::RequestArguments;
use crate::output::{convert_output_error, print_json};

/// The arguments of `scan`.
#[derive(Args)]
pub struct Arguments {
    /// The table
    table: String,
    /// The partition key
    key: OsString,
    /// List only the sort keys with this prefix
    #[arg(long, conflicts_with_all = ["start", "end"])]
    prefix: Option<OsString>,
    /// The lowest sort key, inclusive
    #[arg(long, value_name = "SORT_KEY")]
    start: Option<OsString>,
    /// The highest sort key, exclusive
    #[arg(long, value_name = "SORT_KEY")]
    end: Option<OsString>,
    /// List at most this many rows [default: all, in one transaction per page]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// List in descending order
    #[arg(long)]
    reverse: bool,
    /// Continue the scan that printed this cursor
    #[arg(long)]
    cursor: Option<String>,
    /// The read level of each page
    #[arg(long, value_name = "LEVEL", value_enum, default_value_t)]
    consistency: Consistency,
    #[command(flatten)]
    request: RequestArguments,
}

/// Reads pages up to the limit.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let request = &arguments.request;
    let client = request.create_client()?;
    let mut scan = build_scan(&arguments).map_err(|error| request.report_failure(error, None))?;
    let mut remaining_count = arguments.limit.unwrap_or(u64::MAX);
    let mut listed = ScanPage::default();
    loop {
        scan.limit = u32::try_from(remaining_count).unwrap_or(u32::MAX);
        let mut transaction = Transaction::new();
        transaction.set_consistency(arguments.consistency);
        transaction.scan(&arguments.table, arguments.key.as_encoded_bytes(), &scan);
        let mut outcome = request.run_read(&client, &transaction).await?;
        let Some(OperationResult::Scan(page)) = outcome.results.pop() else {
            unreachable!("the result of a scan is a page");
        };
        remaining_count = remaining_count.saturating_sub(page.rows.len() as u64);
        if !request.json {
            print_rows(&page)?;
            listed.rows.clear();
        }
        listed.rows.extend(page.rows);
        listed.next_row = page.next_row;
        match listed.get_cursor() {
            Some(cursor) if remaining_count > 0 => scan = scan.with_cursor(cursor),
            _ => break,
        }
    }
    if request.json {
        print_json(&JsonResult::from(&OperationResult::Scan(listed)))?;
    } else if let Some(cursor) = listed.get_cursor() {
        eprintln!("more rows remain: continue with --cursor {}", encode_cursor(cursor));
    }
    Ok(())
}

fn build_scan(arguments: &Arguments) -> Result<Scan, stampede_client::Error> {
    let mut scan = Scan::new().with_reverse(arguments.reverse);
    if let Some(prefix) = &arguments.prefix {
        scan = scan.with_prefix(prefix.as_encoded_bytes());
    }
    if let Some(start) = &arguments.start {
        scan = scan.with_start(start.as_encoded_bytes());
    }
    if let Some(end) = &arguments.end {
        scan = scan.with_end(end.as_encoded_bytes());
    }
    if let Some(cursor) = &arguments.cursor {
        scan = scan.with_cursor(decode_cursor(cursor)?);
    }
    Ok(scan)
}

/// Prints the sort key and the row, both in JSON, which escapes the terminal's control characters.
fn print_rows(page: &ScanPage) -> anyhow::Result<()> {
    let mut lines = Vec::new();
    for scanned in &page.rows {
        let sort_key = serde_json::to_string(&JsonBytes::from(&scanned.sort_key[..]))?;
        lines.push(format!(
            "{sort_key}\t{}",
            serde_json::to_string(&RowView(scanned.row.to_ref()))?
        ));
    }
    if lines.is_empty() {
        return Ok(());
    }
    writeln!(std::io::stdout(), "{}", lines.join("\n")).map_err(convert_output_error)
}
