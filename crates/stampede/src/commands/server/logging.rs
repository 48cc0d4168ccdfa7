//! The server's log. A thread of its own writes it, so a slow reader of standard error costs log
//! lines, and never delays a request.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};

use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Further lines are dropped while this many wait for standard error.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum LogFormat {
    Text,
    Json,
}

/// Writes to standard error, and reports dropped lines once that accepts output again.
struct LogOutput {
    /// A duplicate of the descriptor, because [`io::Stderr`] would stay locked during a write.
    file: File,
    dropped_lines: Arc<OnceLock<ErrorCounter>>,
    reported_line_count: usize,
}

impl Write for LogOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.file.write(line)
    }

    /// Called whenever the queue has become empty.
    fn flush(&mut self) -> io::Result<()> {
        let total_count = self.dropped_lines.get().map_or(0, ErrorCounter::dropped_lines);
        let line_count =
            total_count - std::mem::replace(&mut self.reported_line_count, total_count);
        if line_count > 0 {
            tracing::warn!(line_count, "log lines were dropped while standard error was blocked");
        }
        Ok(())
    }
}

/// Installs the global logger. Dropping the result writes the queued lines.
pub(crate) fn install_logger(filter: Targets, format: LogFormat) -> io::Result<WorkerGuard> {
    let dropped_lines = Arc::new(OnceLock::new());
    let output = LogOutput {
        file: io::stderr().as_fd().try_clone_to_owned()?.into(),
        dropped_lines: Arc::clone(&dropped_lines),
        reported_line_count: 0,
    };
    let (writer, flush_guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
        .lossy(true)
        .thread_name("log")
        .finish(output);
    dropped_lines.get_or_init(|| writer.error_counter());
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .with_ansi(io::stderr().is_terminal())
        .with_thread_names(true)
        // The fallback would write to standard error directly.
        .log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.with_target(false).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(filter).with(layer).init();
    Ok(flush_guard)
}
