//! The requests and the responses of a change feed's consumer.

use serde::{Deserialize, Serialize};
use stampede_client::{Change, ChangeKind, Client, FeedPage, Segment};
use stampede_protocol::error::Error;
use utoipa::ToSchema;

use crate::{JsonBytes, JsonRow, RowView, decode_cursor, encode_cursor};

/// Asks for the next changes of a feed.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `feed`")]
pub struct FeedReadRequest {
    /// The name of the feed.
    pub feed: String,
    /// The `cursor` of the previous response for this segment. It acknowledges that response's changes.
    cursor: Option<String>,
    /// Which of the `segment_count` shares of the feed to read, from 0.
    #[serde(default)]
    segment: u16,
    /// The number of shares, which can be read in parallel. The default is 1.
    #[schema(minimum = 1)]
    segment_count: Option<u16>,
}

impl FeedReadRequest {
    /// Carries out the request. See [`Client::read_budgeted_feed_page`] for `reserve_bytes`.
    pub async fn read_page(
        &self,
        client: &Client,
        reserve_bytes: impl FnMut(usize) -> Result<(), Error>,
    ) -> Result<FeedPage, Error> {
        let segment = Segment::new(self.segment, self.segment_count.unwrap_or(1))?;
        let cursor = self.cursor.as_deref().map(decode_cursor).transpose()?;
        client.read_budgeted_feed_page(&self.feed, segment, cursor.as_deref(), reserve_bytes).await
    }
}

/// Ends the suspension of a feed.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `feed`")]
pub struct FeedResumeRequest {
    /// The name of the feed.
    pub feed: String,
    /// The `history_id` of the `feed_suspended` error that preceded the consumer's scan.
    history_id: Option<String>,
    /// Which of the `segment_count` shares of the feed to resume, from 0.
    #[serde(default)]
    segment: u16,
    /// The number of shares. The default is 1.
    #[schema(minimum = 1)]
    segment_count: Option<u16>,
}

impl FeedResumeRequest {
    /// Carries out the request.
    pub async fn resume_feed(&self, client: &Client) -> Result<FeedResumeResponse, Error> {
        let segment = Segment::new(self.segment, self.segment_count.unwrap_or(1))?;
        client.resume_feed_history(&self.feed, segment, self.history_id.as_deref()).await?;
        Ok(FeedResumeResponse {})
    }
}

/// An empty object.
#[derive(Debug, Serialize, ToSchema)]
pub struct FeedResumeResponse {}

/// The next changes of a feed.
#[derive(Debug, Serialize, ToSchema)]
pub struct FeedReadResponse<'a> {
    /// Empty if the consumer has caught up.
    changes: Vec<JsonChange<'a>>,
    /// The number of earlier changes that were dropped because the consumer fell behind.
    lost_count: u64,
    /// Every change of the segment with a `commit_time_us` up to this one has been returned, or counted as
    /// lost. Null until the consumer has heard from every partition.
    resolved_time_us: Option<u64>,
    /// Send it with the next request, once the changes are processed.
    cursor: String,
}

impl<'a> From<&'a FeedPage> for FeedReadResponse<'a> {
    fn from(
        &FeedPage { ref changes, lost_count, resolved_time_us, ref cursor }: &'a FeedPage,
    ) -> Self {
        let changes = changes.iter().map(JsonChange::from).collect();
        Self { changes, lost_count, resolved_time_us, cursor: encode_cursor(cursor) }
    }
}

/// One committed change of a row.
#[derive(Debug, Serialize, ToSchema)]
pub struct JsonChange<'a> {
    kind: ChangeKind,
    table: &'a str,
    key: JsonBytes<'a>,
    sort_key: JsonBytes<'a>,
    /// The row after a write.
    #[schema(value_type = Option<JsonRow>)]
    row: Option<RowView<'a>>,
    /// The new version of the row, or 0 if it is gone.
    version: u64,
    /// Null for an expiry, and for a transaction that began before the feed existed.
    transaction_id: Option<String>,
    /// Microseconds since 1970. Null if a release before 0.2.0 has decided the transaction.
    commit_time_us: Option<u64>,
    partition: u16,
    /// 32 hexadecimal digits. They increase within the partition, which tells a repeat.
    position: String,
}

impl<'a> From<&'a Change> for JsonChange<'a> {
    fn from(change: &'a Change) -> Self {
        Self {
            kind: change.kind,
            table: &change.table,
            key: change.key[..].into(),
            sort_key: change.sort_key[..].into(),
            row: change.row.as_ref().map(|row| RowView(row.to_ref())),
            version: change.version,
            transaction_id: change.transaction_id.map(|id| id.to_string()),
            commit_time_us: change.get_commit_time_us(),
            partition: change.partition.0,
            position: format!("{:032x}", change.position.to_number()),
        }
    }
}
