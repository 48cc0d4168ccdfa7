//! Lets a cluster recognize the export files that were written from it.
//!
//! Another cluster can export the same bytes, and both sides of a forced recovery have one cluster id. So
//! the cluster stores the identity of the file itself, as a cancelled idempotency key.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

use stampede_client::{Client, IdempotencyKey, StatusQuery, Target};
use stampede_protocol::Transaction;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::KeyReport;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use crate::BackupError;

/// Identifies one state of one file. Every write changes its `ctime`, which no program can set.
#[derive(Debug, PartialEq, Eq)]
pub struct ExportFileId(IdempotencyKey);

impl ExportFileId {
    /// Returns `None` unless `metadata` is that of a regular file with a `ctime` finer than seconds.
    pub fn from_metadata(metadata: &Metadata) -> Option<Self> {
        let (device, inode, length) = (metadata.dev(), metadata.ino(), metadata.len());
        let (seconds, nanoseconds) = (metadata.ctime(), metadata.ctime_nsec());
        let name = format!("$export/{device}/{inode}/{length}/{seconds}.{nanoseconds:09}");
        (metadata.is_file() && nanoseconds != 0).then(|| Self(name.into()))
    }

    /// Records that the file holds only rows of the cluster of `client`.
    pub async fn record_origin(self, client: &Client) -> Result<(), BackupError> {
        client.get_status(StatusQuery::Key { key: self.0, age: None }).await?;
        Ok(())
    }

    /// Returns whether the cluster of `client` has recorded the file.
    pub async fn is_recorded(&self, client: &Client) -> Result<bool, BackupError> {
        let (row_key, mut get) = (self.0.get_row_key(), Transaction::new());
        let partition = PartitionId::from_key(row_key.key, client.get_partition_count().await?);
        get.get(row_key);
        let body = RequestBody::Transaction(TransactionRequest::InspectKey(get.as_bytes()));
        let response = client.call(Target::Primary(partition), &body).await?;
        Ok(matches!(
            response.decode(),
            ResponseBody::Transaction(TransactionResponse::Committed { results })
                if decode(results).is_ok_and(|report: KeyReport| report.row.is_some())
        ))
    }
}
