//! `stampede check`: decides whether a recorded history is strictly serializable.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use stampede_workload::check::check_history;
use stampede_workload::history::History;
use stampede_workload::holds::{HoldHistory, check_holds};

use crate::output::{print_json, print_line};

/// The arguments of `stampede check`.
#[derive(Args)]
pub struct Arguments {
    /// A list-append or counter history in Elle's JSON form: an array, or one event per line. Or a history of holds
    history: PathBuf,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

/// Prints the verdict, and fails unless the history is strictly serializable.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let path = arguments.history.display();
    let text = std::fs::read_to_string(&arguments.history)
        .with_context(|| format!("cannot read {path}"))?;
    let context = || format!("cannot parse {path}");
    let (transaction_count, report) = if text.contains("\"warehouse_capacity\"") {
        let history: HoldHistory = serde_json::from_str(&text).with_context(context)?;
        (history.events.len(), check_holds(&history))
    } else {
        let history = History::parse_json(&text).with_context(context)?;
        (history.get_transactions().len(), check_history(&history))
    };
    ensure!(transaction_count > 0, "{path} contains no transactions");
    let printed = if arguments.json {
        let mut verdict = serde_json::to_value(&report)?;
        verdict["valid"] = report.is_valid().into();
        print_json(&verdict)
    } else {
        print_line(&report)
    };
    // The verdict decides the exit code even if standard output is closed.
    ensure!(report.is_valid(), "{path} is not strictly serializable");
    printed
}
