//! The time that orders restores and recoveries, and dates their key floors. No single wrong clock changes it.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stampede_client::{Client, Target};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;

use crate::cluster::{inspect_replica, run_with_timeout};

const MAX_SERVER_COUNT: usize = 64;
/// The timeout starts with this number of clocks, which outvote a wrong one.
const MIN_CLOCK_COUNT: usize = 3;
/// The number of machines whose clocks must be within [`MAX_COMMIT_TIME_LEAD`] of a time.
const MIN_WITNESS_COUNT: usize = 2;
/// Exceeds the lead that a client's timestamp, or the ceiling of a crashed server, can give a commit time.
const MAX_COMMIT_TIME_LEAD: Duration = Duration::from_secs(6);
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the median of the clocks of this process and of the servers that answer. `source_time` is a commit time of
/// the cluster that is being continued, or zero.
pub(crate) async fn fetch_median_time(
    client: &Client,
    source_time: Duration,
) -> Result<Duration, Error> {
    let servers = client.get_routing().await?.servers.into_keys().take(MAX_SERVER_COUNT);
    let runtime = client.get_runtime();
    let inspections = FuturesUnordered::from_iter(servers.map(|server| async move {
        let status = inspect_replica(client, Target::Replica(server, PartitionId::SYSTEM)).await;
        Some((status.ok()?.unix_time?, runtime.read_clock()))
    }));
    let mut answers = inspections.filter_map(std::future::ready);
    let mut samples = vec![(runtime.read_unix_time(), runtime.read_clock())];
    samples.extend(answers.by_ref().take(MIN_CLOCK_COUNT - 1).collect::<Vec<_>>().await);
    let add_sample = |sample| {
        samples.push(sample);
        std::future::ready(())
    };
    run_with_timeout(client, INSPECTION_TIMEOUT, answers.for_each(add_sample)).await;
    let now = runtime.read_clock();
    let times =
        samples.into_iter().map(|(unix_time, receive_time)| unix_time + (now - receive_time));
    choose_confirmed_time(times.collect(), source_time)
}

/// Returns the median of `times`, which are the clock of this process and then those of the servers.
///
/// It fails unless two machines confirm that time. One that is ahead would refuse all new UUIDs, and one that is behind
/// would commit UUIDs twice. This process may run on a server's machine, so it confirms only a single server.
fn choose_confirmed_time(times: Vec<Duration>, source_time: Duration) -> Result<Duration, Error> {
    let server_times = &times[1..];
    let witness_times = if server_times.len() < MIN_WITNESS_COUNT { &times } else { server_times };
    let is_confirmed = |&time: &Duration| {
        let near_times =
            witness_times.iter().filter(|other| other.abs_diff(time) <= MAX_COMMIT_TIME_LEAD);
        near_times.count() >= MIN_WITNESS_COUNT.min(witness_times.len())
    };
    let median = select_median_time(times.clone(), source_time);
    // If this process and one server share a wrong clock, the other servers outvote it.
    let server_median = Some(select_median_time(witness_times.to_vec(), source_time))
        .filter(|&time| is_plausible_time(time, source_time));
    [Some(median), server_median].into_iter().flatten().find(is_confirmed).ok_or_else(|| {
        let format_offset = |time: &Duration| {
            format!("{:+.0} s", time.as_secs_f64() - times[0].as_secs_f64())
        };
        let message = format!(
            "no two servers confirm the time that would date the idempotency keys: relative to this machine, \
             their wall clocks are at {}{}; correct the wrong clocks, and repeat the command",
            Vec::from_iter(server_times.iter().map(format_offset)).join(", "),
            if source_time.is_zero() {
                String::new()
            } else {
                format!(", and the last commit of the data is at {}", format_offset(&source_time))
            }
        );
        Error::new(ErrorCode::InvalidRequest, message)
    })
}

/// A clock before `source_time` is wrong, however many agree with it. If all are, `source_time` is wrong instead.
fn select_median_time(mut times: Vec<Duration>, source_time: Duration) -> Duration {
    times.sort_unstable();
    let first_index = times.iter().position(|&time| is_plausible_time(time, source_time));
    let times = &times[first_index.unwrap_or(0)..];
    times[times.len() / 2]
}

/// Returns whether a correct clock can show `unix_time` after a commit at `commit_time`.
pub(crate) fn is_plausible_time(unix_time: Duration, commit_time: Duration) -> bool {
    unix_time + MAX_COMMIT_TIME_LEAD >= commit_time
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_machine_does_not_decide_against_another() {
        for (times, source_time, expected_time) in [
            (&[100, 100, 900, 100][..], 890, None),
            (&[100, 900, 100], 890, None),
            (&[100, 100, 900, 100], 90, Some(100)),
            (&[100, 100, 900, 100], 1000, Some(100)),
            (&[100, 900, 900, 100], 890, Some(900)),
            (&[100, 100, 101, 100], 107, Some(101)),
            (&[100], 890, Some(100)),
            (&[100, 101], 90, Some(101)),
            (&[100, 900], 890, None),
            // The command may run on the machine of the server that agrees with it.
            (&[900, 100, 900, 100], 890, None),
            (&[900, 100, 900, 100], 90, Some(100)),
            (&[900, 100, 900, 100], 1000, None),
            (&[900, 900, 100], 90, None),
            (&[100, 900, 100], 90, None),
            (&[900, 100, 100, 100], 890, None),
            (&[900, 100, 100, 100], 90, Some(100)),
            // The middle one of three different clocks has no second witness.
            (&[100, 100, 85, 70], 74, None),
            (&[100, 100, 900, 1700], 90, None),
            (&[900, 900, 100, 1700], 0, None),
            (&[100, 100, 95, 70], 74, Some(100)),
        ] {
            let durations = Vec::from_iter(times.iter().copied().map(Duration::from_secs));
            let time = choose_confirmed_time(durations, Duration::from_secs(source_time));
            assert_eq!(
                time.ok().map(|time| time.as_secs()),
                expected_time,
                "{times:?}, {source_time}"
            );
        }
    }

    #[test]
    fn clocks_before_the_source_do_not_count_unless_all_are() {
        let select_seconds = |times: [u64; 4], source_time| {
            select_median_time(
                times.map(Duration::from_secs).into(),
                Duration::from_secs(source_time),
            )
            .as_secs()
        };
        assert_eq!(select_seconds([100, 10, 10, 10], 90), 100);
        assert_eq!(select_seconds([900, 100, 100, 100], 90), 100);
        assert_eq!(select_seconds([900, 100, 100, 100], 1000), 100);
    }
}
