//! `migration`: one large partition moves to a server without a copy while it takes writes.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use crate::bench::probe::Probes;
use crate::bench::report::convert_to_ms;
use crate::bench::{Bench, RunResult};
use crate::error::BenchError;

const DEFAULT_PARTITION_MB: u32 = 500;
/// The time after each move, in which the old copy is freed under load.
const PAUSE_AFTER_MOVE: Duration = Duration::from_millis(500);
/// The planner reports the end of a move a few round trips after the change of primary. Gaps within
/// this time of the report count as the handover's.
const HANDOVER_MARGIN: Duration = Duration::from_millis(250);

/// Every transaction writes to the partition: four in five a cart, and the rest a checkout, whose
/// stock rows are in other partitions. The run lasts as long as the moves do.
pub(super) async fn run_migration(bench: &Bench<'_>, rate: u64) -> Result<RunResult, BenchError> {
    let partition = PartitionId(0);
    let mut data_set = bench.create_data_set("move");
    let mut mix = bench.create_mix(&data_set);
    mix.read_percent = 0;
    mix.select_shoppers(bench.enlarge_partitions(
        &mut data_set,
        &[partition],
        DEFAULT_PARTITION_MB,
    ));
    bench.load_rows(&data_set).await?;

    let run = bench
        .start_sale(&data_set, rate, &[partition], bench.prepare_workloads(&data_set, mix))
        .await?;
    let clock = run.options.clock;
    let (mut moves, mut abandoned_move_count) = (Vec::new(), 0);
    for _ in 0..bench.options.scenario.moves {
        let target = bench.deployment.find_server_without_copy(partition).await?;
        let start = clock.get_time();
        abandoned_move_count += bench.deployment.migrate_partition(partition, target).await?;
        let end = clock.get_time();
        tokio::time::sleep(PAUSE_AFTER_MOVE).await;
        let timing = MoveTiming::from_probes(&run.probes, start..end, clock.get_time());
        (bench.progress)(&format!("moved partition {partition} to server {target} {timing}"));
        moves.push(timing);
    }
    let mut result = bench.finish_sale(run, clock.get_time()).await?;
    let collect_ms = |get_time: fn(&MoveTiming) -> Duration| -> Vec<f64> {
        moves.iter().map(get_time).map(convert_to_ms).collect()
    };
    for (name, times_ms) in [
        ("migration_ms", collect_ms(|timing| timing.duration)),
        ("cutover_ms", collect_ms(|timing| timing.max_gap)),
        ("handover_gap_ms", collect_ms(|timing| timing.handover_gap)),
    ] {
        result.add_detail(name, times_ms.iter().copied().reduce(f64::max));
        result.add_detail(&format!("{name}_by_move"), times_ms);
    }
    result.add_detail("max_gap_start_ms_by_move", collect_ms(|timing| timing.max_gap_start));
    result.add_detail("abandoned_move_count", abandoned_move_count);
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}

/// The duration of one move, and the gaps between its probes' commits.
struct MoveTiming {
    duration: Duration,
    /// The longest gap of the whole move and of the pause after it.
    max_gap: Duration,
    /// The time from the start of the move to the start of `max_gap`.
    max_gap_start: Duration,
    /// The longest gap around the change of primary.
    handover_gap: Duration,
}

impl MoveTiming {
    fn from_probes(probes: &Probes, span: Range<Timestamp>, now: Timestamp) -> Self {
        let max_gap = probes.locate_max_gap(span.start..now);
        let duration = span.end - span.start;
        let handover_start = span.start + duration.saturating_sub(HANDOVER_MARGIN);
        Self {
            duration,
            max_gap: max_gap.end - max_gap.start,
            max_gap_start: max_gap.start - span.start,
            handover_gap: probes.find_max_gap(handover_start..now.min(span.end + HANDOVER_MARGIN)),
        }
    }
}

impl fmt::Display for MoveTiming {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { duration, max_gap, max_gap_start, handover_gap } = self;
        write!(
            formatter,
            "in {duration:.1?}; longest commit gap {max_gap:.1?} after {max_gap_start:.1?}, \
             {handover_gap:.1?} around the handover"
        )
    }
}
