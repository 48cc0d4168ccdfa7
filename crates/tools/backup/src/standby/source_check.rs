//! Refuses a promotion or a retirement while the source is known to run without a fence, and a promotion while
//! it may do so (R63, R67).

use std::time::Duration;

use futures_util::future::join_all;
use stampede_client::{Client, ClusterName, Target};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::frame::decode;
use stampede_protocol::id::{ClusterId, PartitionId};
use stampede_protocol::standby::{Role, RoleReport, StandbyRequest};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionResponse;

use super::fence::{check_successor, claim_fence};
use super::promote::check_clocks;
use super::{
    ClusterRoles, StandbyError, call_partition, has_promotion_begun, is_promotion_pending,
};
use crate::cluster::run_with_timeout;
use crate::error::create_response_error;

/// The partition that stores the addresses of the source.
pub(super) const ADDRESS_PARTITION: PartitionId = PartitionId(0);
/// How long a command waits for the source's servers, and then for its partitions. A lost source costs this once.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A cut that stands still for this long, five polls of the following process, counts as final.
const CUT_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the three cuts that can follow the end of a source: in two batches, and in the capture.
const MIN_ADVANCE_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a successful check has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceState {
    /// The promotion is complete, or the cluster has no source.
    Irrelevant,
    /// The fence of every partition is claimed.
    Claimed,
    /// Some or all partitions have not answered.
    Unknown,
}

/// Returns the connection string with which the following process has reached the source of `client`'s cluster.
pub async fn fetch_source_addresses(client: &Client) -> Result<Option<String>, StandbyError> {
    Ok(call_partition(client, ADDRESS_PARTITION, &StandbyRequest::Inspect).await?.source_addresses)
}

/// Returns the name of the cluster that the one of `client` follows, or was last restored or promoted from.
pub async fn fetch_source_name(client: &Client) -> Result<Option<ClusterName>, StandbyError> {
    let role = call_partition(client, ADDRESS_PARTITION, &StandbyRequest::Inspect).await?.role;
    let source = match role.get_standby() {
        Some(state) => Some(state.claim.source),
        None => fetch_source_clusters(client).await?.pop(),
    };
    Ok(source.map(|source| source.get_name()))
}

/// Returns the other clusters that the one of `client` descends from, the oldest first.
async fn fetch_source_clusters(client: &Client) -> Result<Vec<ClusterId>, StandbyError> {
    let own_id = client.get_cluster_id().await?;
    let mut clusters = fetch_partition_sources(client, ADDRESS_PARTITION).await?;
    clusters.retain(|&cluster| cluster != own_id);
    Ok(clusters)
}

/// Returns the record of `partition` that lists the clusters whose logs it continues.
pub(super) async fn fetch_partition_sources(
    client: &Client,
    partition: PartitionId,
) -> Result<Vec<ClusterId>, StandbyError> {
    let target = Target::Primary(partition);
    match client.call(target, &RequestBody::GetSourceClusters).await?.decode() {
        ResponseBody::Transaction(TransactionResponse::Committed { results }) => {
            Ok(decode(results).unwrap_or_default())
        }
        body => Err(create_response_error(&body).into()),
    }
}

/// Returns the clusters whose logs `partition` continues, or will continue once its promotion has opened it.
async fn fetch_ancestors(
    client: &Client,
    partition: PartitionId,
    report: &RoleReport,
) -> Result<Vec<ClusterId>, StandbyError> {
    match report.role.get_standby() {
        Some(state) => {
            Ok([&report.source_metadata.source_clusters[..], &[state.claim.source]].concat())
        }
        None => fetch_partition_sources(client, partition).await,
    }
}

/// Precedes the unplanned promotion of `standby`, and claims the fences that it finds. `source` is a client of
/// the source's addresses, if those are known. `is_source_stopped` is the operator's statement that a partition
/// which does not answer will never serve again.
pub async fn check_source_for_promotion(
    standby: &Client,
    source: Option<&Client>,
    is_source_stopped: bool,
) -> Result<SourceState, StandbyError> {
    let roles = ClusterRoles::fetch_roles(standby).await?;
    let source_id = roles.find_source().ok_or(StandbyError::NotAStandby)?;
    // The source may serve again since an interrupted call, so only a complete promotion is exempt.
    if !roles.iterate_roles().any(is_promotion_pending) {
        return Ok(SourceState::Irrelevant);
    }
    let cut = roles.fetch_last_cut(standby).await?.ok_or(StandbyError::NoCut)?;
    let successor = standby.get_cluster_id().await?;
    // The standby knows of a claim even if the source has stopped since.
    if let Some(other) = roles.find_other_source_successor(successor) {
        return Err(StandbyError::FenceClaimed(other));
    }
    let mut ancestors = fetch_ancestors(standby, PartitionId(0), &roles.0[0]).await?;
    ancestors.push(source_id);
    let (inspection, is_advancing, clock_check) = tokio::join!(
        inspect_source(standby, source, &ancestors),
        is_cut_advancing(standby, cut),
        check_clocks(standby, cut)
    );
    let (found_id, mut reports) = inspection?;
    check_successor(reports.iter().flatten(), found_id.unwrap_or(source_id), successor)?;
    check_fenced(&reports)?;
    clock_check?;
    if found_id != Some(source_id) {
        // The fence of a cluster that has replaced the source proves nothing about the source.
        claim_reported_fences(source.filter(|_| is_source_stopped), &reports, successor).await?;
        reports.clear();
    }
    if is_advancing? && !has_all_reports(&reports) {
        return Err(StandbyError::CutAdvances);
    }
    if !is_source_stopped && !has_all_reports(&reports) {
        return Err(StandbyError::SourceSilent);
    }
    claim_reported_fences(source, &reports, successor).await
}

/// Precedes [`retire_source`](crate::retire_source) on the cluster of `client`, and claims the source's fence.
pub async fn check_source_for_retirement(
    client: &Client,
    source: Option<&Client>,
) -> Result<SourceState, StandbyError> {
    let ancestors = fetch_source_clusters(client).await?;
    if ancestors.is_empty() {
        return Ok(SourceState::Irrelevant);
    }
    let (_, reports) = inspect_source(client, source, &ancestors).await?;
    check_fenced(&reports)?;
    // A server of the source runs, so an unavailable partition may return.
    if let Some(index) = reports.iter().position(Option::is_none) {
        return Err(StandbyError::SourceNotFenced(PartitionId(index as u16)));
    }
    // A source that another cluster has claimed does not commit again either.
    let claimant = reports.iter().flatten().find_map(|report| report.successor);
    claim_reported_fences(source, &reports, claimant.unwrap_or(client.get_cluster_id().await?))
        .await
}

/// Returns the cluster at the addresses of `source`, and the report of each of its partitions that answers in time.
/// It may be another successor of the source. The result is empty for the cluster of `client` and for a standby.
/// It fails for a cluster that neither is one of `ancestors` nor descends from one. The timers are those of `client`.
async fn inspect_source(
    client: &Client,
    source: Option<&Client>,
    ancestors: &[ClusterId],
) -> Result<(Option<ClusterId>, Vec<Option<RoleReport>>), StandbyError> {
    let Some(source) = source else { return Ok(Default::default()) };
    let own_id = client.get_cluster_id().await?;
    let identify_source = async {
        match source.get_cluster_id().await {
            Ok(id) if id == own_id => Ok(None),
            Ok(id) => Ok(Some((id, source.get_partition_count().await?))),
            Err(error) if error.code == ErrorCode::ClusterChanged => Ok(None),
            Err(error) => Err(error.into()),
        }
    };
    let Some((id, partition_count)) = query_source(client, identify_source).await?.flatten() else {
        return Ok(Default::default());
    };
    let inspections = (0..partition_count).map(|partition| {
        query_source(
            client,
            call_partition(source, PartitionId(partition), &StandbyRequest::Inspect),
        )
    });
    let reports: Vec<_> = join_all(inspections).await.into_iter().collect::<Result<_, _>>()?;
    let is_following = |report: &RoleReport| {
        !has_promotion_begun(&report.role) && report.role.get_standby().is_some()
    };
    let is_standby = reports.iter().all(|report| report.as_ref().is_some_and(is_following));
    if is_standby {
        return Ok(Default::default());
    }
    let first_report =
        (reports.iter().zip(0..)).find_map(|(report, index)| Some((report.as_ref()?, index)));
    if let Some((report, index)) = first_report.filter(|_| !ancestors.contains(&id)) {
        let clusters = fetch_ancestors(source, PartitionId(index), report).await?;
        if !clusters.iter().any(|cluster| ancestors.contains(cluster)) {
            return Err(StandbyError::UnrelatedSource(id));
        }
    }
    Ok((Some(id), reports))
}

/// Returns the result of `query`, or `None` if the source is unavailable.
async fn query_source<T>(
    client: &Client,
    query: impl Future<Output = Result<T, StandbyError>>,
) -> Result<Option<T>, StandbyError> {
    match run_with_timeout(client, SOURCE_TIMEOUT, query).await.transpose() {
        Err(error) if error.is_transient() => Ok(None),
        result => result.map_err(|error| StandbyError::SourceRefused(Box::new(error))),
    }
}

/// Returns whether the following process keeps raising the cut of `standby` from `cut`.
async fn is_cut_advancing(
    standby: &Client,
    mut cut: CommitTimestamp,
) -> Result<bool, StandbyError> {
    let runtime = standby.get_runtime();
    let (mut advance_count, mut deadline) = (0, runtime.read_clock() + CUT_TIMEOUT);
    while advance_count < MIN_ADVANCE_COUNT && runtime.read_clock() < deadline {
        runtime.start_timer(POLL_INTERVAL).await;
        let last_cut = ClusterRoles::fetch_roles(standby).await?.fetch_last_cut(standby).await?;
        if let Some(last_cut) = last_cut.filter(|&last_cut| last_cut > cut) {
            (cut, deadline) = (last_cut, runtime.read_clock() + CUT_TIMEOUT);
            advance_count += 1;
        }
    }
    Ok(advance_count == MIN_ADVANCE_COUNT)
}

fn has_all_reports(reports: &[Option<RoleReport>]) -> bool {
    !reports.is_empty() && reports.iter().all(Option::is_some)
}

/// Fails if one of `reports` has no fence.
fn check_fenced(reports: &[Option<RoleReport>]) -> Result<(), StandbyError> {
    let is_unfenced = |report: &RoleReport| !matches!(report.role, Role::Fenced(_));
    (reports.iter().position(|report| report.as_ref().is_some_and(is_unfenced)))
        .map_or(Ok(()), |index| Err(StandbyError::SourceNotFenced(PartitionId(index as u16))))
}

/// Claims the fence of each partition in `reports` that can store a claim.
async fn claim_reported_fences(
    source: Option<&Client>,
    reports: &[Option<RoleReport>],
    successor: ClusterId,
) -> Result<SourceState, StandbyError> {
    let partitions = Vec::from_iter(
        (reports.iter().zip(0..))
            .filter_map(|(report, partition)| report.is_some().then_some(PartitionId(partition))),
    );
    let state = match has_all_reports(reports) {
        true => SourceState::Claimed,
        false => SourceState::Unknown,
    };
    if let Some(source) = source {
        claim_fence(source, partitions, successor, CommitTimestamp::MAX).await?;
    }
    Ok(state)
}
