//! Where the time of a [`ScaleProfile`](super::ScaleProfile) went, and which requests failed.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use stampede_protocol::admin::latency::{Stage, TransactionKind};
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;
use stampede_workload::load::TransactionType;

use super::load::Arrival;
use crate::Simulation;
use crate::message::Node;
use crate::simulation::get_index;

const MEASURED_KINDS: [TransactionKind; 3] =
    [TransactionKind::MultiPartition, TransactionKind::Write, TransactionKind::Read];

/// What one server has done since its start.
#[derive(Clone, Default)]
struct ServerCounters {
    /// By [`MEASURED_KINDS`].
    transaction_counts: [u64; MEASURED_KINDS.len()],
    stage_times: [[Duration; Stage::ALL.len()]; MEASURED_KINDS.len()],
    committed_count: u64,
    shed_count: u64,
    packet_count: u64,
    turn_count: u64,
    /// By worker.
    busy_times: Vec<Duration>,
}

/// The counters of a cluster at one instant.
pub(super) struct ClusterCounters {
    time: Timestamp,
    servers: BTreeMap<ServerId, ServerCounters>,
    packet_count: u64,
    marks: BTreeMap<&'static str, u64>,
}

impl ClusterCounters {
    pub fn read(simulation: &Simulation) -> Self {
        let read_server = |server| {
            let mut counters = ServerCounters::default();
            for metrics in simulation.iterate_workers(server).map(|worker| worker.get_metrics()) {
                for (index, kind) in MEASURED_KINDS.into_iter().enumerate() {
                    let latencies = &metrics.totals.latencies[kind as usize];
                    counters.transaction_counts[index] += latencies.total.count_durations();
                    for (sum, stage) in
                        counters.stage_times[index].iter_mut().zip(&latencies.stages)
                    {
                        *sum += stage.get_sum();
                    }
                }
                counters.committed_count += metrics.transactions.committed_count;
                counters.shed_count += metrics.transactions.shed_count;
            }
            let process = simulation.servers[get_index(server)].process.iter();
            for (turn_count, busy_time) in process.flat_map(|process| process.iterate_usage()) {
                counters.turn_count += turn_count;
                counters.busy_times.push(busy_time);
            }
            counters.packet_count = simulation.io.network.count_sent_packets(Node::Server(server));
            (server, counters)
        };
        Self {
            time: simulation.get_time(),
            servers: simulation.list_servers().into_iter().map(read_server).collect(),
            packet_count: simulation.io.network.packet_count,
            marks: simulation.collect_marks(),
        }
    }
}

/// The requests of one type.
#[derive(Clone, Debug, Default)]
pub struct RequestReport {
    /// Sorted. Those of the failed requests are included.
    pub latencies: Vec<Duration>,
    /// By the error's code and the first clause of its message, without numbers.
    pub failure_counts: BTreeMap<String, usize>,
}

/// What one server did during the measurement. Rates of transactions are those that the run stands for.
#[derive(Clone, Debug)]
pub struct ServerReport {
    /// The server.
    pub server: ServerId,
    /// The transactions that its partitions committed as homes.
    pub commits_per_s: f64,
    /// The requests that it refused.
    pub refusals_per_s: f64,
    /// The packets that it sent.
    pub packets_per_s: f64,
    /// The turns of all of its workers.
    pub turns_per_s: f64,
    /// The share of the time that its busiest worker spent in turns.
    pub max_busy_fraction: f64,
    /// The mean time of a write to one partition.
    pub write_time: Duration,
    /// The share of the time for which its machine is stalled.
    pub stalled_fraction: f64,
}

/// The result of a [`ScaleProfile`](super::ScaleProfile).
#[derive(Clone, Debug)]
pub struct ScaleReport {
    /// The requests that ended during the measurement.
    pub requests: BTreeMap<TransactionType, RequestReport>,
    /// The sorted times from a commit to its delivery by a feed.
    pub feed_lags: Vec<Duration>,
    /// The mean time in each [`Stage`] of a commit on several partitions, of another write and of a read.
    pub stage_times: [[Duration; Stage::ALL.len()]; MEASURED_KINDS.len()],
    /// The servers.
    pub servers: Vec<ServerReport>,
    /// The packets of all servers and clients.
    pub packets_per_s: f64,
    /// How often each rare branch ran. These rates are not scaled.
    pub marks_per_s: BTreeMap<&'static str, f64>,
    /// The committed transactions that the run stands for.
    pub commits_per_s: f64,
}

fn get_quantile<T: Copy + Default>(sorted_values: &[T], quantile: f64) -> T {
    let index = (sorted_values.len() as f64 * quantile) as usize;
    sorted_values.get(index).or(sorted_values.last()).copied().unwrap_or_default()
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

impl ScaleReport {
    pub(super) fn new(
        simulation: &mut Simulation,
        initial: &ClusterCounters,
        arrivals: &[Arrival],
        mut feed_lags: Vec<Duration>,
        scale: u32,
    ) -> Self {
        let current = ClusterCounters::read(simulation);
        let elapsed = current.time - initial.time;
        let compute_rate = |count: u64, initial_count| {
            count.saturating_sub(initial_count) as f64 / elapsed.as_secs_f64()
        };
        let mut requests = BTreeMap::<_, RequestReport>::new();
        let mut commit_count = 0;
        for &Arrival { ticket, time, transaction_type } in arrivals {
            let reply_time = simulation.get_reply_time(ticket);
            if (initial.time..=current.time).contains(&reply_time) {
                let report = requests.entry(transaction_type).or_default();
                report.latencies.push(reply_time - time);
                if let Err(failure) = simulation.wait_for_transaction(ticket) {
                    let message = failure.error.message.replace(char::is_numeric, "");
                    let summary = message.split([':', ';']).next().unwrap_or_default();
                    let cause = format!("{:?}: {summary}", failure.error.code);
                    *report.failure_counts.entry(cause).or_default() += 1;
                } else {
                    commit_count += u64::from(scale);
                }
            }
        }
        requests.values_mut().for_each(|report| report.latencies.sort_unstable());
        feed_lags.sort_unstable();
        let mut total = ServerCounters::default();
        let mut servers = Vec::new();
        for (&server, end) in &current.servers {
            let start = initial.servers.get(&server).cloned().unwrap_or_default();
            let mut mean_times = [Duration::ZERO; MEASURED_KINDS.len()];
            for (kind, mean_time) in mean_times.iter_mut().enumerate() {
                let count =
                    end.transaction_counts[kind].saturating_sub(start.transaction_counts[kind]);
                total.transaction_counts[kind] += count;
                for (stage, sum) in total.stage_times[kind].iter_mut().enumerate() {
                    let time =
                        end.stage_times[kind][stage].saturating_sub(start.stage_times[kind][stage]);
                    *sum += time;
                    *mean_time += time / count.max(1) as u32;
                }
            }
            let busy_times = end.busy_times.iter().zip(&start.busy_times);
            let max_busy_time = busy_times.map(|(end, &start)| end.saturating_sub(start)).max();
            servers.push(ServerReport {
                server,
                commits_per_s: compute_rate(end.committed_count, start.committed_count)
                    * f64::from(scale),
                refusals_per_s: compute_rate(end.shed_count, start.shed_count) * f64::from(scale),
                packets_per_s: compute_rate(end.packet_count, start.packet_count),
                turns_per_s: compute_rate(end.turn_count, start.turn_count),
                max_busy_fraction: max_busy_time.unwrap_or_default().div_duration_f64(elapsed),
                write_time: mean_times[1],
                stalled_fraction: simulation.io.network.stalls.get_fraction(Node::Server(server)),
            });
        }
        let compute_mark_rate = |(&name, &count)| {
            (name, compute_rate(count, initial.marks.get(name).copied().unwrap_or_default()))
        };
        Self {
            requests,
            feed_lags,
            stage_times: std::array::from_fn(|kind| {
                total.stage_times[kind]
                    .map(|sum| sum / total.transaction_counts[kind].max(1) as u32)
            }),
            servers,
            packets_per_s: compute_rate(current.packet_count, initial.packet_count),
            marks_per_s: current.marks.iter().map(compute_mark_rate).collect(),
            commits_per_s: compute_rate(commit_count, 0),
        }
    }

    /// Returns the share of all requests that failed.
    pub fn compute_failed_fraction(&self) -> f64 {
        let reports = self.requests.values();
        let failed_count: usize =
            reports.clone().flat_map(|report| report.failure_counts.values()).sum();
        failed_count as f64 / reports.map(|report| report.latencies.len()).sum::<usize>() as f64
    }

    /// Returns the `quantile`, from 0 to 1, of the latencies of `transaction_type`, or zero if it has none.
    pub fn get_latency(&self, transaction_type: TransactionType, quantile: f64) -> Duration {
        let report = self.requests.get(&transaction_type);
        report.map(|report| get_quantile(&report.latencies, quantile)).unwrap_or_default()
    }

    /// Writes the median and the 90th percentile of each column, and each server that is the highest in one.
    fn write_servers(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        type Column = (&'static str, fn(&ServerReport) -> f64);
        let columns: [Column; 7] = [
            ("commits/s", |server| server.commits_per_s),
            ("refusals/s", |server| server.refusals_per_s),
            ("packets/s", |server| server.packets_per_s),
            ("turns/s", |server| server.turns_per_s),
            ("max busy %", |server| 100.0 * server.max_busy_fraction),
            ("write ms", |server| convert_to_ms(server.write_time)),
            ("stalled %", |server| 100.0 * server.stalled_fraction),
        ];
        let sorted_servers = columns.map(|(_, get_value)| {
            let mut servers = Vec::from_iter(&self.servers);
            servers.sort_by(|first, second| get_value(first).total_cmp(&get_value(second)));
            servers
        });
        let select_servers = |quantile: f64| {
            sorted_servers.each_ref().map(|all| all[((all.len() - 1) as f64 * quantile) as usize])
        };
        let mut rows = vec![("median".to_owned(), select_servers(0.5))];
        rows.push(("90%".to_owned(), select_servers(0.9)));
        let highest =
            BTreeMap::from_iter(select_servers(1.0).map(|report| (report.server, report)));
        rows.extend(highest.into_iter().map(|(id, report)| (format!("server {id}"), [report; 7])));
        writeln!(
            formatter,
            "{:10}{}",
            "",
            columns.map(|(name, _)| format!("{name:>11}")).concat()
        )?;
        for (label, servers) in rows {
            let cells = columns.iter().zip(servers);
            let cells = cells.map(|((_, get_value), server)| format!("{:11.0}", get_value(server)));
            writeln!(formatter, "{label:10}{}", String::from_iter(cells))?;
        }
        Ok(())
    }
}

impl fmt::Display for ScaleReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "failed {:.3}%, commits/s {:.0}, packets/s {:.0}, elections/s {:.1}, feed lag p99 {:.0} ms",
            100.0 * self.compute_failed_fraction(),
            self.commits_per_s,
            self.packets_per_s,
            self.marks_per_s.get("primary elected").unwrap_or(&0.0),
            convert_to_ms(get_quantile(&self.feed_lags, 0.99)),
        )?;
        for (&transaction_type, RequestReport { latencies, failure_counts }) in &self.requests {
            let [p50, p99] =
                [0.5, 0.99].map(|quantile| convert_to_ms(get_quantile(latencies, quantile)));
            let name = transaction_type.to_string();
            writeln!(formatter, "{name:12} p50 {p50:6.1} ms, p99 {p99:6.1} ms")?;
            for (cause, &count) in failure_counts {
                let percent = 100.0 * count as f64 / latencies.len() as f64;
                writeln!(formatter, "  {percent:7.3}% {cause}")?;
            }
        }
        for (kind, times) in MEASURED_KINDS.iter().zip(self.stage_times) {
            let stages = Stage::ALL.iter().zip(times);
            let stages =
                stages.map(|(stage, time)| format!("{stage:?} {:.1}", convert_to_ms(time)));
            writeln!(formatter, "mean ms of {kind:?}: {}", Vec::from_iter(stages).join(", "))?;
        }
        self.write_servers(formatter)?;
        let mut marks = Vec::from_iter(self.marks_per_s.iter().filter(|(_, rate)| **rate >= 1.0));
        marks.sort_by(|(_, first), (_, second)| second.total_cmp(first));
        let marks = marks.into_iter().map(|(name, rate)| format!("{name} {rate:.0}"));
        write!(formatter, "events/s, not scaled: {}", Vec::from_iter(marks).join(", "))
    }
}
