//! Logs the refusals and the administrative commands of a principal.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::Principal;
use crate::error::{Error, ErrorCode};

/// A principal gets at most [`MAX_LINE_COUNT`] lines of one kind in this time, and no two equal ones.
const PERIOD: Duration = Duration::from_secs(1);
const MAX_LINE_COUNT: usize = 64;

struct LogPeriod {
    start_time: Instant,
    lines: Vec<String>,
    omitted_count: u64,
}

impl Principal {
    /// Logs that the principal has sent the administrative `command`.
    pub fn log_command(self, command: impl Display) {
        self.write_line("administrative command", command.to_string());
    }

    /// Logs and returns the refusal of a request that needs `permission`.
    #[cold]
    pub(super) fn refuse_request(self, permission: impl Display) -> Error {
        let message = format!("principal {:?} lacks {permission}", self.name);
        self.write_line("permission denied", permission.to_string());
        Error::new(ErrorCode::PermissionDenied, message)
    }

    fn write_line(self, kind: &'static str, detail: String) {
        static PERIODS: Mutex<BTreeMap<(Principal, &str), LogPeriod>> = Mutex::new(BTreeMap::new());
        let now = Instant::now();
        let mut periods = PERIODS.lock().expect("a panic aborts the process");
        let new_period = LogPeriod { start_time: now, lines: Vec::new(), omitted_count: 0 };
        let period = periods.entry((self, kind)).or_insert(new_period);
        if now >= period.start_time + PERIOD {
            period.start_time = now;
            period.lines.clear();
        }
        if period.lines.len() == MAX_LINE_COUNT || period.lines.contains(&detail) {
            period.omitted_count += 1;
            return;
        }
        period.lines.push(detail.clone());
        let omitted_count = std::mem::take(&mut period.omitted_count);
        drop(periods);
        tracing::info!(principal = self.name, omitted_count, "{kind}: {detail}");
    }
}
