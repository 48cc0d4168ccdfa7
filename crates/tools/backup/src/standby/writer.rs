//! Stores the events of a capture in the partitions of a standby (R61).

use std::time::{Duration, Instant};

use stampede_client::Client;
use stampede_protocol::id::{ClusterId, PartitionId};
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::standby::{CaptureProgress, Claim, Role, RoleReport, Stage, StandbyRequest};
use stampede_protocol::time::CommitTimestamp;
use stampede_state::LogRecord;

use super::source_check::ADDRESS_PARTITION;
use super::{
    ClusterRoles, StandbyError, call_partition, call_partitions, collect_reports,
    has_promotion_begun,
};
use crate::capture::{CaptureEvent, Cut, ResumePosition};
use crate::error::create_unavailable_error;

/// A longer part holds one record.
const PART_BYTES: usize = 256 << 10;
/// How long a batch goes on to apply the backlog of a partition, such as an image.
const MAX_APPLY_DURATION: Duration = Duration::from_millis(100);
/// The low bits of a session, which separate processes that start together.
const SESSION_RANDOM_BIT_COUNT: u32 = 32;

#[derive(Clone, Default)]
struct PartitionBatch {
    starts_image: bool,
    records: Vec<u8>,
}

/// The events of a capture that are yet to be stored.
pub struct StandbyBatch {
    partitions: Vec<PartitionBatch>,
    cut: Option<Cut>,
    byte_count: usize,
}

impl StandbyBatch {
    /// Creates a batch without events.
    pub fn new(partition_count: u16) -> Self {
        Self {
            partitions: vec![PartitionBatch::default(); partition_count.into()],
            cut: None,
            byte_count: 0,
        }
    }

    /// Adds the next event.
    pub fn add_event(&mut self, event: CaptureEvent) {
        match event {
            CaptureEvent::ImageStarted(id) => {
                self.partitions[usize::from(id.0)] =
                    PartitionBatch { starts_image: true, records: Vec::new() };
                self.cut = None;
            }
            CaptureEvent::Image(id, records) => {
                let output = &mut self.partitions[usize::from(id.0)].records;
                self.byte_count += records.len();
                append_without_timestamps(&records, output);
            }
            CaptureEvent::Log(id, records) => {
                self.byte_count += records.len();
                self.partitions[usize::from(id.0)].records.extend(records);
            }
            CaptureEvent::Cut(cut) => self.cut = Some(cut),
            CaptureEvent::Entries(..) => {}
        }
    }

    /// Returns whether the events hold a cut.
    pub fn has_cut(&self) -> bool {
        self.cut.is_some()
    }

    /// Returns the size of the records that were added.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}

/// The only writer of a standby, until another one claims it.
pub struct StandbyWriter {
    client: Client,
    session: u64,
    /// The last answer of each partition.
    roles: ClusterRoles,
}

impl StandbyWriter {
    /// Makes the empty cluster of `client` a standby of `source`, or takes over from its earlier writer. Also
    /// returns the position at which the capture must start.
    pub async fn claim_standby(
        client: Client,
        source: ClusterInfo,
    ) -> Result<(Self, ResumePosition), StandbyError> {
        let (source_count, standby_count) =
            (source.partition_count, client.get_partition_count().await?);
        if source_count != standby_count {
            return Err(StandbyError::PartitionCountMismatch { source_count, standby_count });
        }
        if client.get_cluster_id().await? == source.id {
            return Err(StandbyError::SameCluster);
        }
        let roles = ClusterRoles::fetch_roles(&client).await?;
        check_claimable(&roles, source)?;
        let claims = roles.iterate_roles().filter_map(Role::get_standby).map(|state| state.claim);
        let last_claim = claims.max_by_key(|claim| claim.session);
        let (runtime, bit_count) = (client.get_runtime(), SESSION_RANDOM_BIT_COUNT);
        let claim_count = last_claim.map_or(0, |claim| claim.session >> bit_count) + 1;
        let claim = Claim {
            source: source.id,
            session: (claim_count << bit_count) + runtime.draw_random() % (1 << bit_count),
            reader_id: last_claim.map_or_else(|| runtime.draw_random(), |claim| claim.reader_id),
        };
        let roles = call_partitions(&client, &StandbyRequest::Claim(claim)).await?;
        if let Err(error) = check_claimable(&roles, source) {
            // A client has written to the cluster since the inspection.
            call_partitions(&client, &StandbyRequest::Release(claim.session)).await?;
            return Err(error);
        }
        let mut position = ResumePosition::new(claim.reader_id, 0);
        for role in roles.iterate_roles() {
            let state = role.get_standby().filter(|state| state.claim == claim);
            let state = state.ok_or(StandbyError::Superseded)?;
            position.min_timestamp = position.min_timestamp.max(state.min_timestamp);
            position.partitions.push(state.position);
        }
        Ok((Self { client, session: claim.session, roles }, position))
    }

    /// Frees the memory of a standby that has refused records, right after a claim. The staged records are
    /// freed only by a later cut, which needs further records. So the largest backlogs give way to new images.
    pub async fn discard_backlogs(self) -> Result<(), StandbyError> {
        let (session, common_cut) = (self.session, self.roles.find_last_cut());
        let request = StandbyRequest::DiscardBacklog { session, common_cut };
        call_partitions(&self.client, &request).await.map(drop)
    }

    /// Stores the connection string of the source in the standby, unless it is there.
    pub async fn store_source_addresses(&mut self, addresses: &str) -> Result<(), StandbyError> {
        let report = &mut self.roles.0[usize::from(ADDRESS_PARTITION.0)];
        if report.source_addresses.as_deref() != Some(addresses) {
            let request = StandbyRequest::SetSourceAddresses(addresses);
            report.source_addresses =
                call_partition(&self.client, ADDRESS_PARTITION, &request).await?.source_addresses;
        }
        Ok(())
    }

    /// Returns a cluster other than `own_id` whose claim of the source's fence the standby has applied.
    pub fn find_other_successor(&self, own_id: ClusterId) -> Option<ClusterId> {
        self.roles.find_other_source_successor(own_id)
    }

    /// Makes `batch` durable, after whose events the capture is at `position`. Returns the cut at which the
    /// standby would now be promoted. After a failure, only a new claim can continue.
    pub async fn store_batch(
        &mut self,
        batch: &StandbyBatch,
        position: &ResumePosition,
    ) -> Result<Option<CommitTimestamp>, StandbyError> {
        let common_cut = self.roles.find_last_cut();
        let deadline = self.client.get_runtime().read_clock() + MAX_APPLY_DURATION;
        let calls = Vec::from_iter(batch.partitions.iter().enumerate().map(|(index, records)| {
            let progress = CaptureProgress {
                position: position.partitions[index],
                min_timestamp: position.min_timestamp,
                cut: batch.cut,
            };
            let state = self.roles.0[index].role.get_standby().expect("each answer is checked");
            let stage = Stage {
                session: self.session,
                sequence: state.next_sequence,
                common_cut,
                starts_image: records.starts_image,
                records: &records.records,
                progress: Some(progress),
            };
            send_parts(&self.client, PartitionId(index as u16), stage, deadline)
        }));
        self.roles = collect_reports(calls).await?;
        Ok(self.roles.find_last_cut())
    }
}

/// Appends the image `records` to `output`. Every cut includes the whole image (R59), but its timestamp can be
/// that of an undone entry, above the cut. A standby would take it for the end of that cut's prefix.
fn append_without_timestamps(records: &[u8], output: &mut Vec<u8>) {
    let mut remainder = records;
    while !remainder.is_empty() {
        let start = remainder;
        match VersionedMutation::read(&mut remainder).map(|record| record.mutation) {
            Ok(mutation)
                if matches!(LogRecord::from_image(mutation), Some(LogRecord::Timestamp(_))) => {}
            Ok(_) => output.extend_from_slice(&start[..start.len() - remainder.len()]),
            // The standby refuses malformed records.
            Err(_) => return output.extend_from_slice(start),
        }
    }
}

fn check_claimable(roles: &ClusterRoles, source: ClusterInfo) -> Result<(), StandbyError> {
    roles.check_source(source.id)?;
    if roles.has_promotion_begun() {
        return Err(StandbyError::Promoted);
    }
    let is_used = |report: &RoleReport| !report.is_empty && report.role.get_standby().is_none();
    (roles.0.iter().position(is_used))
        .map_or(Ok(()), |index| Err(StandbyError::NotEmpty(PartitionId(index as u16))))
}

/// Sends `stage` in parts, and then empty parts while the partition has a backlog, until `deadline`.
async fn send_parts(
    client: &Client,
    partition: PartitionId,
    mut stage: Stage<'_>,
    deadline: Instant,
) -> Result<RoleReport, StandbyError> {
    loop {
        let (records, remainder) = stage.records.split_at(measure_part(stage.records));
        let part =
            Stage { records, progress: stage.progress.filter(|_| remainder.is_empty()), ..stage };
        let report = call_partition(client, partition, &StandbyRequest::Stage(part)).await?;
        stage = Stage {
            sequence: stage.sequence + 1,
            starts_image: false,
            records: remainder,
            ..stage
        };
        if has_promotion_begun(&report.role) {
            return Err(StandbyError::Promoted);
        }
        let state = report.role.get_standby().filter(|state| state.claim.session <= stage.session);
        let state = state.ok_or(StandbyError::Superseded)?;
        if (state.claim.session, state.next_sequence) != (stage.session, stage.sequence) {
            let message =
                format!("a forced recovery of partition {partition} has lost staged records");
            return Err(create_unavailable_error(message).into());
        }
        if remainder.is_empty()
            && !(report.has_work && client.get_runtime().read_clock() < deadline)
        {
            return Ok(report);
        }
    }
}

/// Returns the size of the first part of `records`.
fn measure_part(records: &[u8]) -> usize {
    let (mut remainder, mut length) = (records, 0);
    while records.len() > PART_BYTES && VersionedMutation::read(&mut remainder).is_ok() {
        let next_length = records.len() - remainder.len();
        if next_length > PART_BYTES {
            return if length == 0 { next_length } else { length };
        }
        length = next_length;
    }
    records.len()
}

#[cfg(test)]
mod tests {
    use stampede_partition::snapshot::find_cut_offset;
    use stampede_state::write_image_changes;

    use super::*;

    #[test]
    fn undone_timestamp_in_an_image_does_not_end_the_prefix_of_a_cut() {
        let (mut payload, mut records) = (Vec::new(), Vec::new());
        LogRecord::Timestamp(CommitTimestamp(100)).write(&mut payload);
        write_image_changes(7, &payload, &mut records);
        let mut batch = StandbyBatch::new(1);
        let cut = CommitTimestamp(99);
        batch.add_event(CaptureEvent::Image(PartitionId(0), records.clone()));
        assert_eq!(find_cut_offset(&batch.partitions[0].records, cut), None);
        batch.add_event(CaptureEvent::Log(PartitionId(0), records));
        assert_eq!(find_cut_offset(&batch.partitions[0].records, cut), Some(0));
    }
}
