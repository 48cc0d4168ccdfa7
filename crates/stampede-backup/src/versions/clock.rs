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
    let times = Vec::from_iter(times);
    check_server_clock_lead(times[0], &times[1..], source_time)?;
    Ok(select_median_time(times, source_time))
}

/// Fails if one of `server_times` would decide alone, because only it has reached `source_time`. If that clock is wrong,
/// the floor would refuse all new UUIDs. If the others are, a lower floor would commit UUIDs twice.
fn check_server_clock_lead(
    own_time: Duration,
    server_times: &[Duration],
    source_time: Duration,
) -> Result<(), Error> {
    let (plausible_times, earlier_times): (Vec<Duration>, Vec<Duration>) =
        server_times.iter().partition(|&&time| is_plausible_time(time, source_time));
    let (&[time], Some(&earlier_time)) = (&plausible_times[..], earlier_times.iter().max()) else {
        return Ok(());
    };
    let lead = time.saturating_sub(earlier_time.max(own_time));
    if is_plausible_time(own_time, source_time) || lead <= MAX_COMMIT_TIME_LEAD {
        return Ok(());
    }
    let message = format!(
        "the wall clock of one server is {} s ahead of this machine and of the other servers, and only it has reached \
         the last commit time of the data; correct the wrong clocks, and repeat the command",
        lead.as_secs()
    );
    Err(Error::new(ErrorCode::InvalidRequest, message))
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
    fn one_server_clock_does_not_decide_against_all_others() {
        for (own_time, server_times, source_time, is_refused) in [
            (100, &[100, 900, 100][..], 890, true),
            (100, &[900, 100], 890, true),
            (100, &[100, 900, 100], 90, false),
            (100, &[100, 900, 100], 1000, false),
            (900, &[100, 900, 100], 890, false),
            (100, &[900, 900, 100], 890, false),
            (100, &[100, 101, 100], 107, false),
            (100, &[900], 890, false),
        ] {
            let result = check_server_clock_lead(
                Duration::from_secs(own_time),
                &Vec::from_iter(server_times.iter().copied().map(Duration::from_secs)),
                Duration::from_secs(source_time),
            );
            assert_eq!(result.is_err(), is_refused, "{own_time}, {server_times:?}, {source_time}");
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
