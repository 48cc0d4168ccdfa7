//! Standard output and progress bars.

use std::fmt::Display;
use std::io::{self, Write};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

/// The reader of standard output has exited, as `head` does. It ends a subcommand that only prints
/// rows, without an error.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Converts an error of a write to standard output.
pub fn convert_output_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => OutputClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

/// Prints one line. Unlike `println!`, it does not panic if the write fails. A closed output is no error,
/// so that the subcommand still does its work, and its exit code reports that.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{line}").map_err(convert_output_error) {
        Err(error) if error.is::<OutputClosed>() => Ok(()),
        result => result,
    }
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Creates a progress bar on standard error, or a spinner if `length` is unknown. It is hidden
/// unless standard error is a terminal, and cleared when it is dropped.
pub fn create_progress_bar(label: &str, length: Option<u64>) -> ProgressBar {
    let (bar, template) = match length {
        Some(length) => {
            (ProgressBar::new(length), "{prefix} [{bar:30}] {percent}% {elapsed} {msg}")
        }
        None => (ProgressBar::new_spinner(), "{prefix} {spinner} {elapsed} {msg}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is constant");
    let bar = bar.with_style(style.progress_chars("=> ")).with_prefix(label.to_owned());
    bar.with_finish(ProgressFinish::AndClear)
}
