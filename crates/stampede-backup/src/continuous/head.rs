//! The object that names a recent manifest. Without it, a backup that has lost its newest objects is a valid
//! shorter one.

use std::convert::Infallible;
use std::time::Duration;

use object_store::PutMode;
use stampede_protocol::frame::{decode, encode};
use tokio::sync::watch;
use tokio::time::sleep;

use super::location::{Chain, Location, Object, create_damage_error};
use super::manifest::ChainSummary;
use crate::BackupError;

/// It sorts before the chains, so a copy of a running backup in the order of the names is complete.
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

/// Returns the chain that the head names and its damage, if the named manifest is missing. Release 0.2.0 writes no head.
pub(super) async fn find_lost_manifest(
    location: &Location,
) -> Result<Option<(Chain, BackupError)>, BackupError> {
    if !location.has_object(&HEAD_PATH.into()).await? {
        return Ok(None);
    }
    let (content, _) = location.read_object(HEAD_PATH.into()).await?;
    let (number, sequence) =
        decode(&content).map_err(|_| create_damage_error(&HEAD_PATH.into(), "is malformed"))?;
    let path = Chain(number).locate_manifest(sequence);
    let error = create_damage_error(&path, "is missing, although the backup has stored it");
    Ok((!location.has_object(&path).await?).then_some((Chain(number), error)))
}
