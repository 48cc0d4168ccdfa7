//! The metrics of a continuous backup.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use stampede_protocol::time::CommitTimestamp;

use crate::file::get_unix_time;

/// What a continuous backup has stored.
#[derive(Default)]
pub struct BackupMetrics {
    pub(super) written_bytes: Counter,
    pub(super) write_failure_count: Counter,
    pub(super) recopied_count: Counter,
    newest_cut_seconds: Gauge<f64, AtomicU64>,
    /// When `newest_cut_seconds` last rose. It bounds the age even if commit times are ahead.
    newest_cut_at: Mutex<Option<Instant>>,
    oldest_cut_seconds: Gauge<f64, AtomicU64>,
    start_time: StartTime,
}

/// The Unix time from which the counters count.
struct StartTime(Duration);

impl Default for StartTime {
    fn default() -> Self {
        Self(get_unix_time())
    }
}

impl BackupMetrics {
    /// Returns the metrics in the OpenMetrics text format.
    pub fn encode_text(&self) -> String {
        let mut registry = Registry::with_prefix("stampede_backup");
        let newest_cut_at = *self.newest_cut_at.lock().expect("a panic aborts the process");
        let min_age = newest_cut_at.map_or(0.0, |time| time.elapsed().as_secs_f64());
        let age = (get_unix_time().as_secs_f64() - self.newest_cut_seconds.get()).max(min_age);
        registry.register(
            "age_seconds",
            "The time since the newest stored cut, or since 1970",
            ConstGauge::new(age),
        );
        registry.register(
            "start_timestamp_seconds",
            "When the command started, and its counters were 0",
            ConstGauge::new(self.start_time.0.as_secs_f64()),
        );
        for (name, help, gauge) in [
            (
                "newest_cut_timestamp_seconds",
                "The latest time that can be restored",
                &self.newest_cut_seconds,
            ),
            (
                "oldest_cut_timestamp_seconds",
                "The earliest time that can be restored",
                &self.oldest_cut_seconds,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        for (name, help, counter) in [
            ("written_bytes", "The size of the written objects", &self.written_bytes),
            ("write_failures", "Writes to the output that failed", &self.write_failure_count),
            (
                "recopied_partitions",
                "Partitions that were copied again, which leaves a gap",
                &self.recopied_count,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string grows");
        text
    }

    pub(super) fn record_cut(&self, timestamp: CommitTimestamp) {
        if to_seconds(timestamp) > self.newest_cut_seconds.get() {
            self.newest_cut_seconds.set(to_seconds(timestamp));
            *self.newest_cut_at.lock().expect("a panic aborts the process") = Some(Instant::now());
        }
    }

    /// Lowers the newest cut to `timestamp`, because the later ones are lost.
    pub(super) fn reset_newest_cut(&self, timestamp: CommitTimestamp) {
        self.newest_cut_seconds.set(to_seconds(timestamp));
    }

    pub(super) fn record_oldest_cut(&self, timestamp: CommitTimestamp) {
        self.oldest_cut_seconds.set(to_seconds(timestamp));
    }
}

fn to_seconds(timestamp: CommitTimestamp) -> f64 {
    Duration::from_nanos(timestamp.0).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cut_in_the_future_ages() {
        let metrics = BackupMetrics::default();
        metrics.record_cut(CommitTimestamp::MAX);
        std::thread::sleep(Duration::from_millis(10));
        let text = metrics.encode_text();
        let age = text.lines().find_map(|line| line.strip_prefix("stampede_backup_age_seconds "));
        assert!(age.unwrap().parse::<f64>().unwrap() >= 0.01, "{text}");
    }
}
