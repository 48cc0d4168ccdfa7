//! Checks that the store still holds what a running chain has written.
//!
//! A write succeeds although the earlier objects are gone, such as after the directory was moved or unmounted.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::TryStreamExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::contiguity::EntryTracker;
use super::location::{Chain, Location, create_damage_error};
use super::manifest::read_manifests;
use crate::BackupError;

/// The interval at which the newest manifests are read back.
const READ_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest interval of the listings.
pub(super) const LISTING_INTERVAL: Duration = Duration::from_secs(5);
/// A long chain is listed less often, at a cost of one request to S3 per second.
const LISTING_INTERVAL_PER_OBJECT: Duration = Duration::from_millis(1);

struct ChainVerifier<'a> {
    location: &'a Location,
    chain: Chain,
    has_unproven_entries: &'a AtomicBool,
    entries: EntryTracker,
    /// The sequence number and the checksum of the last manifest that was read.
    last_manifest: Option<(u64, u64)>,
    /// The same of each object of changes in those manifests.
    changes: Vec<(u64, u64)>,
    next_listing_at: Instant,
}

/// Runs until `chain`, which has `manifest_count` durable manifests, is damaged. Sets `has_unproven_entries`
/// if release 0.2.0 may have omitted entries.
pub(super) async fn verify_chain(
    location: &Location,
    chain: Chain,
    manifest_count: watch::Receiver<u64>,
    has_unproven_entries: &AtomicBool,
) -> Result<Infallible, BackupError> {
    let mut verifier = ChainVerifier {
        location,
        chain,
        has_unproven_entries,
        entries: EntryTracker::default(),
        last_manifest: None,
        changes: Vec::new(),
        next_listing_at: Instant::now(),
    };
    loop {
        let count = *manifest_count.borrow();
        match verifier.verify_manifests(count).await {
            Ok(()) => sleep(READ_INTERVAL).await,
            Err(BackupError::Store(error)) => {
                tracing::warn!("cannot verify {chain}, and will retry: {error}");
                sleep(LISTING_INTERVAL).await;
            }
            Err(error) => return Err(error),
        }
    }
}

impl ChainVerifier<'_> {
    async fn verify_manifests(&mut self, manifest_count: u64) -> Result<(), BackupError> {
        let Some(last_sequence) = manifest_count.checked_sub(1) else { return Ok(()) };
        let first_sequence = self.last_manifest.map_or(0, |(sequence, _)| sequence);
        let mut manifests =
            read_manifests(self.location, self.chain, first_sequence..=last_sequence);
        while let Some((manifest, checksum)) = manifests.try_next().await? {
            let sequence = manifest.sequence;
            match self.last_manifest.replace((sequence, checksum)) {
                Some(last) if last == (sequence, checksum) => continue,
                Some(last) if last.0 == sequence => {
                    let path = self.chain.locate_manifest(sequence);
                    return Err(create_damage_error(&path, "was replaced"));
                }
                _ => {}
            }
            if !self.entries.add_manifest(self.chain, &manifest)?.is_empty()
                && !self.has_unproven_entries.swap(true, Ordering::Relaxed)
            {
                tracing::error!(
                    "release 0.2.0 may have omitted commits from {}, so a new base follows; `stampede restore \
                     --verify-only --until TIME` checks the times before that",
                    self.chain
                );
            }
            self.changes.extend(manifest.object_checksums.iter().map(|&object| (sequence, object)));
        }
        if Instant::now() >= self.next_listing_at {
            self.verify_listings(manifest_count).await?;
            let object_count = manifest_count as f64 + self.changes.len() as f64;
            self.next_listing_at = Instant::now()
                + LISTING_INTERVAL.max(LISTING_INTERVAL_PER_OBJECT.mul_f64(object_count));
        }
        Ok(())
    }

    async fn verify_listings(&self, manifest_count: u64) -> Result<(), BackupError> {
        let Self { location, chain, .. } = *self;
        let (manifests, changes) =
            (location.list_manifests(chain).await?, location.list_changes(chain, 0).await?);
        let absent_manifests = (0..manifest_count).filter(|sequence| !manifests.contains(sequence));
        let absent_changes = self.changes.iter().filter(|object| !changes.contains(object));
        let mut paths =
            Vec::from_iter(absent_manifests.map(|sequence| chain.locate_manifest(sequence)));
        paths.extend(
            absent_changes.map(|&(sequence, checksum)| chain.locate_changes(sequence, checksum)),
        );
        // The listing of some stores lags behind their writes.
        for path in paths {
            location.read_object(path).await?;
        }
        Ok(())
    }
}
