//! Turns a standby into a serving cluster (R62).

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_client::Client;
use stampede_mutation::is_mutated;
use stampede_protocol::id::{ClientGeneration, PartitionId};
use stampede_protocol::standby::{Opening, Promotion, Role, RoleReport, StandbyRequest};
use stampede_protocol::time::CommitTimestamp;

use super::{ClusterRoles, StandbyError, call_partition, call_partitions, collect_reports};
use crate::cluster::{finish_new_lineage, skip_lost_generations};
use crate::versions::{DATA_LOSS_INTERVAL, RestoreSource, fetch_median_time};

/// Makes the standby of `client` serve the last cut that all of its partitions hold. A repetition completes an
/// interrupted call, at the same cut. `fence` is the result of fencing the source, if that was done.
pub async fn promote_standby(
    client: &Client,
    fence: Option<CommitTimestamp>,
) -> Result<Promotion, StandbyError> {
    let mut roles = ClusterRoles::fetch_roles(client).await?;
    let source = roles.find_source().ok_or(StandbyError::NotAStandby)?;
    // A standby without a cut must go on following.
    let last_cut = roles.fetch_last_cut(client).await?.ok_or(StandbyError::NoCut)?;
    // A switchover has checked the clocks before its fence.
    if fence.is_none() && !roles.has_promotion_begun() {
        check_clocks(client, last_cut).await?;
    }
    roles = call_partitions(client, &StandbyRequest::Freeze).await?;
    let cut = roles.find_last_cut().ok_or(StandbyError::NoCut)?;
    let is_source_included = fence.is_some_and(|fence| fence <= cut);
    let states = roles.iterate_roles().filter_map(Role::get_standby);
    if let Some(generation) = states.map(|state| state.client_generation).max() {
        let request = StandbyRequest::Settle(cut);
        let (settled, skipped) = tokio::join!(
            call_partitions(client, &request),
            skip_lost_generations(client, generation)
        );
        let generation = skipped?;
        roles = open_partitions(client, settled?, cut, generation, is_source_included).await?;
    }
    let has_all = |condition: fn(&Promotion) -> bool| {
        (roles.iterate_roles())
            .all(|role| matches!(role, Role::Promoted(promotion) if condition(promotion)))
    };
    let mut is_lossless = has_all(|promotion| promotion.is_lossless);
    if !has_all(|promotion| promotion.is_complete) {
        // An interrupted switchover may have opened partitions, and its source may have served again since.
        is_lossless &= is_source_included;
        let has_lossless_role = (roles.iterate_roles())
            .any(|role| matches!(role, Role::Promoted(promotion) if promotion.is_lossless));
        if !is_source_included && has_lossless_role {
            call_partitions(client, &StandbyRequest::RecordLoss).await?;
        }
        let partitions = Vec::from_iter((0..roles.0.len() as u16).map(PartitionId));
        finish_new_lineage(client, &partitions, Duration::from_micros(cut.to_unix_us())).await?;
    }
    Ok(Promotion { source, cut, is_lossless, is_complete: true })
}

/// Fails if the clocks of `standby` could not open it at `cut`. It precedes the first change of a command, because
/// a standby cannot follow again once its promotion has begun.
pub(super) async fn check_clocks(
    standby: &Client,
    cut: CommitTimestamp,
) -> Result<(), StandbyError> {
    fetch_median_time(standby, Duration::from_micros(cut.to_unix_us())).await?;
    Ok(())
}

/// Opens those partitions of `roles` that are settled at `cut`.
async fn open_partitions(
    client: &Client,
    roles: ClusterRoles,
    cut: CommitTimestamp,
    client_generation: ClientGeneration,
    is_lossless: bool,
) -> Result<ClusterRoles, StandbyError> {
    let source_time = if is_mutated("promotion-ignores-the-time-of-its-cut") {
        Duration::ZERO
    } else {
        Duration::from_micros(cut.to_unix_us())
    };
    let unix_time = fetch_median_time(client, source_time).await?;
    // A restore waits for this long. No other command continues this cut, so the wait can lie in the past.
    let version_time = unix_time.saturating_sub(DATA_LOSS_INTERVAL);
    let open_partition = |(report, partition): (RoleReport, u16)| async move {
        let Role::Standby(state) = report.role else { return Ok(report) };
        let source = RestoreSource {
            cluster: state.claim.source,
            last_index: state.max_source_index + 1,
            unix_time: source_time,
            metadata: report.source_metadata,
        };
        let rng = &mut SmallRng::seed_from_u64(client.get_runtime().draw_random());
        let (first_index, mut metadata) = source.plan_promotion(version_time, rng);
        metadata.unix_ms = unix_time.as_millis() as u64;
        let request =
            StandbyRequest::Open(Opening { first_index, metadata, is_lossless, client_generation });
        call_partition(client, PartitionId(partition), &request).await
    };
    collect_reports(roles.0.into_iter().zip(0..).map(open_partition).collect()).await
}
