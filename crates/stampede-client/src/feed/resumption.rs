//! Ends the suspension of a feed, but only for the losses that precede its consumer's scan.
//!
//! A *history id* is a hash of the last data loss of every partition. Each [`ErrorCode::FeedSuspended`] names the
//! current one. The consumer scans after that error, and its resumption must name the same id.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use futures_util::{StreamExt, TryStreamExt, stream};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{FeedRequest, SuspensionState, validate_feed_name};
use stampede_protocol::frame::encode;
use stampede_protocol::id::PartitionId;
use xxhash_rust::xxh3::xxh3_64;

use super::{MAX_CONCURRENCY, convert_read_error, decode_results, run_bounded};
use crate::{Client, Segment};

/// Precedes the history id at the end of a message.
const HISTORY_ID_PREFIX: &str = " with the history id ";

/// For each feed and segment, the history id of the first error since the client last tried to resume it.
#[derive(Debug, Default)]
pub(crate) struct ReportedHistories(Mutex<BTreeMap<(String, Segment), String>>);

impl ReportedHistories {
    fn lock_ids(&self) -> MutexGuard<'_, BTreeMap<(String, Segment), String>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the history id that `error` names, if it is an [`ErrorCode::FeedSuspended`].
pub fn find_history_id(error: &Error) -> Option<&str> {
    let (_, history_id) = error.message.rsplit_once(HISTORY_ID_PREFIX)?;
    (error.code == ErrorCode::FeedSuspended).then_some(history_id)
}

impl Client {
    /// Makes `segment` of the feed `name` readable again after a restore or a lossy recovery.
    ///
    /// Until then its reads fail with [`ErrorCode::FeedSuspended`], because the consumer may hold changes
    /// that the cluster has lost. After that error, correct its data from a scan of the tables, and then call
    /// this. It fails in the same way if the cluster has lost data since that error, or if this client has not
    /// returned one for `segment`. Then scan again.
    pub async fn resume_feed(&self, name: &str, segment: Segment) -> Result<(), Error> {
        let (histories, key) = (self.get_reported_histories(), (name.to_owned(), segment));
        let history_id = histories.lock_ids().get(&key).cloned();
        let result = self.resume_feed_history(name, segment, history_id.as_deref()).await;
        if result.is_ok() {
            histories.lock_ids().remove(&key);
        } else if let Some(history_id) = result.as_ref().err().and_then(find_history_id) {
            histories.lock_ids().insert(key, history_id.to_owned());
        }
        result
    }

    /// Like [`Self::resume_feed`], for the `history_id` of an error that any client has returned before the scan.
    /// See [`find_history_id`].
    pub async fn resume_feed_history(
        &self,
        name: &str,
        segment: Segment,
        history_id: Option<&str>,
    ) -> Result<(), Error> {
        validate_feed_name(name)?;
        let states = self.fetch_suspension_states(name).await?;
        let suspended = Vec::from_iter(
            (segment.iterate_partitions(states.len() as u16))
                .map(|partition| (partition, states[usize::from(partition.0)]))
                .filter(|(_, state)| state.is_suspended),
        );
        let current_id = compute_history_id(&states);
        if !suspended.is_empty() && history_id != Some(&current_id) {
            let cause = match history_id {
                Some(_) => "the cluster has lost data since the error that preceded the scan",
                None => "the resumption names no history id",
            };
            let message = format!(
                "feed {name:?} stays suspended, because {cause}; compare the consumer's data with a new scan of \
                 the feed's tables, and then resume the feed (stampede feed resume --history-id){HISTORY_ID_PREFIX}{current_id}"
            );
            return Err(Error::new(ErrorCode::FeedSuspended, message));
        }
        let resume_in_partition = |(partition, state): (PartitionId, SuspensionState)| {
            let expected_index = (state.data_loss_index > 0).then_some(state.data_loss_index);
            let (client, request) =
                (self.clone(), FeedRequest::Resume(name.to_owned(), expected_index));
            async move { client.call_feed(partition, &request).await }
        };
        let results = run_bounded(suspended.into_iter(), resume_in_partition).await;
        self.add_history_id(name, results.map(drop).map_err(convert_read_error)).await
    }

    /// Like [`Self::add_history_id`], and keeps that id for [`Self::resume_feed`].
    pub(super) async fn record_history<T>(
        &self,
        name: &str,
        segment: Segment,
        result: Result<T, Error>,
    ) -> Result<T, Error> {
        let result = self.add_history_id(name, result).await;
        let (mut ids, key) = (self.get_reported_histories().lock_ids(), (name.to_owned(), segment));
        if result.is_ok() {
            ids.remove(&key);
        } else if let Some(history_id) = result.as_ref().err().and_then(find_history_id) {
            // A scan may be running since the first error.
            ids.entry(key).or_insert_with(|| history_id.to_owned());
        }
        result
    }

    /// Adds the current history id to `result`, if that is an [`ErrorCode::FeedSuspended`].
    pub(super) async fn add_history_id<T>(
        &self,
        name: &str,
        result: Result<T, Error>,
    ) -> Result<T, Error> {
        match result {
            Err(mut error) if error.code == ErrorCode::FeedSuspended => {
                let history_id = compute_history_id(&self.fetch_suspension_states(name).await?);
                error.message.extend([HISTORY_ID_PREFIX, &history_id]);
                Err(error)
            }
            result => result,
        }
    }

    /// Returns the state of the feed `name` in every partition, in their order.
    async fn fetch_suspension_states(&self, name: &str) -> Result<Vec<SuspensionState>, Error> {
        let partitions = Segment::ALL.iterate_partitions(self.get_partition_count().await?);
        let fetch_state = |partition| self.fetch_suspension_state(partition, name.to_owned());
        stream::iter(partitions).map(fetch_state).buffered(MAX_CONCURRENCY).try_collect().await
    }

    async fn fetch_suspension_state(
        &self,
        partition: PartitionId,
        name: String,
    ) -> Result<SuspensionState, Error> {
        decode_results(&self.call_feed(partition, &FeedRequest::InspectSuspension(name)).await?)
    }
}

fn compute_history_id(states: &[SuspensionState]) -> String {
    let mut bytes = Vec::new();
    states.iter().for_each(|state| encode(&mut bytes, &state.data_loss_index));
    format!("{:016x}", xxh3_64(&bytes))
}
