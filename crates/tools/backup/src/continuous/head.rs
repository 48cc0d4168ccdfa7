//! The object that names a recent manifest. Without it, a backup that has lost its newest objects is a valid
//! shorter one.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use object_store::PutMode;
use object_store::path::Path;
use stampede_protocol::frame::{decode, encode};
use tokio::sync::watch;
use tokio::time::sleep;

use super::location::{Chain, Location, Object, create_damage_error};
use super::manifest::{ChainSummary, Manifest};
use crate::BackupError;

/// It sorts before the chains, so a copy of a running backup in the order of the names is complete up to the
/// manifest that it names.
const HEAD_PATH: &str = "HEAD";
const WRITE_INTERVAL: Duration = Duration::from_secs(5);

/// Keeps naming the last of the `manifest_count` durable manifests of `chain`, once `summary` has a new cut.
/// Until then, the head may be the only evidence that a later chain is lost.
pub(super) async fn update_head(
    location: &Location,
    chain: Chain,
    mut summary: watch::Receiver<ChainSummary>,
    manifest_count: watch::Receiver<u64>,
) -> Infallible {
    let stored_timestamps = summary.borrow().timestamps;
    summary.wait_for(|summary| summary.timestamps != stored_timestamps).await.ok();
    loop {
        let sequence = manifest_count.borrow().saturating_sub(1);
        if let Err(error) = write_head(location, chain, sequence).await {
            tracing::warn!("cannot update {HEAD_PATH}, and will retry: {error}");
        }
        sleep(WRITE_INTERVAL).await;
    }
}

pub(super) async fn write_head(
    location: &Location,
    chain: Chain,
    sequence: u64,
) -> Result<(), BackupError> {
    let mut content = Vec::new();
    encode(&mut content, &(chain.0, sequence));
    location.put_object(&HEAD_PATH.into(), &Object::encode(&content), PutMode::Overwrite).await
}

/// Fails if the manifest that the head names is missing, and is not older than `last_chain`, which holds the
/// last cut.
pub(super) async fn check_head(location: &Location, last_chain: Chain) -> Result<(), BackupError> {
    match find_lost_manifest(location).await? {
        Some((chain, error)) if chain >= last_chain => Err(error),
        _ => Ok(()),
    }
}

/// Returns the chain and the sequence number of the manifest that the head names. Release 0.2.0 writes no head.
async fn read_head(location: &Location) -> Result<Option<(Chain, u64)>, BackupError> {
    if !location.has_object(&HEAD_PATH.into()).await? {
        return Ok(None);
    }
    let (content, _) = location.read_object(HEAD_PATH.into()).await?;
    let (number, sequence) =
        decode(&content).map_err(|_| create_damage_error(&HEAD_PATH.into(), "is malformed"))?;
    Ok(Some((Chain(number), sequence)))
}

/// Returns the chain that the head names and its damage, if the named manifest is missing.
pub(super) async fn find_lost_manifest(
    location: &Location,
) -> Result<Option<(Chain, BackupError)>, BackupError> {
    let Some((chain, sequence)) = read_head(location).await? else { return Ok(None) };
    let path = chain.locate_manifest(sequence);
    let error = create_damage_error(&path, "is missing, although the backup has stored it");
    Ok((!location.has_object(&path).await?).then_some((chain, error)))
}

/// The manifests of one chain that follow the head and have no later changes. A copy of a running backup reads the
/// changes before the manifests, so it can lack the changes of these, and of no others.
pub(super) struct ChainTail {
    chain: Chain,
    first_sequence: u64,
    listed_changes: BTreeSet<(u64, u64)>,
}

impl ChainTail {
    /// Returns `None` without an intact head, or if that names a later chain.
    pub async fn read_tail(location: &Location, chain: Chain) -> Result<Option<Self>, BackupError> {
        let head = match read_head(location).await {
            Err(BackupError::Damaged(_)) => None,
            head => head?,
        };
        let next_sequence = match head {
            Some((head_chain, _)) if head_chain < chain => 0,
            Some((head_chain, sequence)) if head_chain == chain => sequence.saturating_add(1),
            _ => return Ok(None),
        };
        let listed_changes = location.list_changes(chain, next_sequence).await?;
        let first_sequence = listed_changes.last().map_or(next_sequence, |&(sequence, _)| sequence);
        Ok(Some(Self { chain, first_sequence, listed_changes }))
    }

    /// Returns the path of a missing object of `manifest`, if that manifest is in the tail.
    pub async fn find_missing_object(
        &self,
        location: &Location,
        manifest: &Manifest,
    ) -> Result<Option<Path>, BackupError> {
        // A writer of release 0.2.0, which stores no `unix_time`, leaves the head outdated after a rollback.
        if manifest.sequence < self.first_sequence || manifest.unix_time.is_none() {
            return Ok(None);
        }
        for &checksum in &manifest.object_checksums {
            let path = self.chain.locate_changes(manifest.sequence, checksum);
            // The listing of some stores lags behind their writes.
            if !self.listed_changes.contains(&(manifest.sequence, checksum))
                && !location.has_object(&path).await?
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }
}
