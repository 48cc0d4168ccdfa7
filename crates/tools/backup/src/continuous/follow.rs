//! Keeps a continuous backup running: resumes its chain, starts new ones and deletes old ones.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use stampede_client::ClientOptions;
use stampede_protocol::id::ClusterId;
use stampede_protocol::time::CommitTimestamp;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::ages::ChainAges;
use super::chain::{ChainOutput, ChainWriter};
use super::head::find_lost_manifest;
use super::location::{Chain, Location, Marker};
use super::manifest::{ChainEnd, ChainSummary, read_chain_end, read_cluster_id};
use super::verify::LISTING_INTERVAL;
use super::{BackupMetrics, format_time};
use crate::BackupError;
use crate::file::get_unix_time;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The number of chains whose ends a start reads at once.
const CHAIN_READ_CONCURRENCY: usize = 8;
const DELETION_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A new base is also due once the changes exceed this multiple of the last one, and the size below. That
/// bounds the work of a restore.
const MAX_CHANGE_RATIO: u64 = 4;
const MIN_CHANGE_BYTES: u64 = 16 << 30;

/// The schedule of a continuous backup.
#[derive(Clone, Copy, Debug)]
pub struct FollowOptions {
    /// The age of the newest base at which another is taken.
    pub base_interval: Duration,
    /// How far back every time stays restorable.
    pub retention: Duration,
    /// The capture pauses while the next manifest has this size, and waits for the previous one.
    pub max_manifest_bytes: u64,
}

struct RunningChain {
    chain: Chain,
    summary: watch::Receiver<ChainSummary>,
    has_unproven_entries: Arc<AtomicBool>,
    task: AbortHandle,
}

/// What a start finds of one chain.
enum StoredChain {
    Intact(ChainEnd),
    /// It has no manifest.
    Empty,
    Damaged {
        /// Whether its writer has found the damage, and has counted the gap.
        is_reported: bool,
    },
    /// Its deletion has begun.
    Deleted,
}

/// The result of one listing of the chains.
struct Listing {
    /// The chains that were complete before it began.
    expected: Vec<Chain>,
    found: Result<Vec<Chain>, BackupError>,
}

struct Follower<'a> {
    client_options: &'a ClientOptions,
    options: FollowOptions,
    location: Location,
    metrics: Arc<BackupMetrics>,
    /// The cluster to which the location belongs.
    cluster_id: Option<ClusterId>,
    /// Each stored chain, with its first and its last timestamp if its base is complete and it is intact.
    chains: BTreeMap<Chain, Option<[CommitTimestamp; 2]>>,
    ages: ChainAges,
    /// The chain with the newest cuts, and its successor while that copies its base.
    running_chains: Vec<RunningChain>,
    /// Publishes [`ChainOutput::previous_end`].
    previous_end: watch::Sender<Option<CommitTimestamp>>,
    writers: JoinSet<(Chain, BackupError)>,
    listings: JoinSet<Listing>,
    /// The tasks that delete or mark a chain.
    deletions: JoinSet<()>,
}

/// Backs the cluster of `client_options` up to `location`, after whatever that holds of it. Ends only with an
/// error that no repetition can end.
pub async fn follow_cluster(
    client_options: &ClientOptions,
    location: Location,
    options: FollowOptions,
    metrics: Arc<BackupMetrics>,
) -> Result<Infallible, BackupError> {
    let (chains, running_chains, writers, listings, deletions) = Default::default();
    let mut follower = Follower {
        client_options,
        options,
        location,
        metrics,
        cluster_id: None,
        ages: ChainAges::default(),
        chains,
        running_chains,
        // It is unknown until all chains are read.
        previous_end: watch::Sender::new(Some(CommitTimestamp::ZERO)),
        writers,
        listings,
        deletions,
    };
    follower.resume_chains().await?;
    follower.start_listing();
    loop {
        tokio::select! {
            Some(Ok((chain, error))) = follower.writers.join_next() => match error {
                BackupError::Damaged(_) => follower.abandon_chain(chain, &error),
                error => return Err(error),
            },
            Some(Ok(listing)) = follower.listings.join_next() => follower.handle_listing(listing)?,
            () = sleep(CHECK_INTERVAL) => {}
        }
        follower.rotate_chains().await?;
        follower.enforce_retention();
    }
}

impl Follower<'_> {
    /// Reads the chains, the newest first. Its writer starts before the others are read, because the servers
    /// keep their logs only until its lease ends.
    async fn resume_chains(&mut self) -> Result<(), BackupError> {
        let mut chains = self.location.list_chains().await?;
        self.cluster_id = read_cluster_id(&self.location, &chains).await?;
        let lost_manifest = match find_lost_manifest(&self.location).await {
            Err(error @ BackupError::Damaged(_)) => {
                tracing::error!("cannot tell whether the newest objects are lost: {error}");
                None
            }
            result => result?,
        };
        // A writer that reused the number of a lost chain would recreate the manifest that the head names.
        chains.extend(
            lost_manifest.as_ref().map(|lost| lost.0).filter(|chain| Some(chain) > chains.last()),
        );
        self.chains.extend(chains.iter().map(|&chain| (chain, None)));
        let (location, last_chain) = (self.location.clone(), chains.last().copied());
        let reads = stream::iter(chains.into_iter().rev());
        let mut stored_chains = reads
            .map(|chain| read_stored_chain(location.clone(), chain, lost_manifest.as_ref()))
            .buffered(CHAIN_READ_CONCURRENCY);
        // The next complete chain is resumed unless it reaches `min_end`.
        let (mut min_end, mut new_chain) = (CommitTimestamp::MAX, self.get_next_chain());
        while let Some((chain, stored)) = stored_chains.try_next().await? {
            let is_last = Some(chain) == last_chain;
            match stored {
                StoredChain::Intact(end) => {
                    let timestamps = end.summary.timestamps;
                    self.chains.insert(chain, timestamps);
                    timestamps.inspect(|&[_, last]| self.metrics.record_cut(last));
                    let is_behind = timestamps.is_some_and(|[_, last]| last < min_end);
                    if let Some([first, _]) = timestamps {
                        min_end = if is_last { first } else { CommitTimestamp::ZERO };
                    }
                    if is_last || is_behind {
                        self.resume_chain(chain, end).await?;
                    }
                }
                // It may have a running writer, and two writers conflict only within a chain.
                StoredChain::Empty if is_last => new_chain = chain,
                StoredChain::Deleted => {
                    _ = self.deletions.spawn(delete_chain(location.clone(), chain))
                }
                StoredChain::Damaged { is_reported } => {
                    if is_last || !is_reported {
                        self.metrics.recopied_count.inc();
                    }
                    // No earlier chain can close the gap to a complete one.
                    if min_end < CommitTimestamp::MAX {
                        min_end = CommitTimestamp::ZERO
                    }
                }
                StoredChain::Empty => {}
            }
        }
        let wall_clock = CommitTimestamp::from_unix_time(get_unix_time());
        self.ages = ChainAges::from_stored_chains(
            &self.chains,
            wall_clock,
            self.options.base_interval,
            Instant::now(),
        );
        self.running_chains.sort_by_key(|running| running.chain);
        if self.running_chains.last().is_none_or(|running| Some(running.chain) != last_chain) {
            self.start_chain(new_chain).await?;
        }
        Ok(())
    }

    async fn resume_chain(&mut self, chain: Chain, end: ChainEnd) -> Result<(), BackupError> {
        if end.may_omit_entries {
            tracing::error!(
                "{chain} cannot be continued, because release 0.2.0 has stopped while its output was slow; \
                 no time until the next base is complete can be restored"
            );
            self.metrics.recopied_count.inc_by(end.summary.cluster.partition_count.into());
            return Ok(());
        }
        tracing::info!("resuming {chain}");
        self.start_writer(chain, Some(end)).await
    }

    fn get_next_chain(&self) -> Chain {
        Chain(self.chains.keys().next_back().map_or(1, |last| last.0 + 1))
    }

    async fn start_chain(&mut self, chain: Chain) -> Result<(), BackupError> {
        self.start_writer(chain, None).await?;
        tracing::info!("copying {chain}");
        self.chains.insert(chain, None);
        Ok(())
    }

    async fn start_writer(
        &mut self,
        chain: Chain,
        end: Option<ChainEnd>,
    ) -> Result<(), BackupError> {
        let has_unproven_entries = Arc::default();
        let output = ChainOutput {
            location: self.location.clone(),
            chain,
            metrics: Arc::clone(&self.metrics),
            max_manifest_bytes: self.options.max_manifest_bytes,
            upload_limit: Arc::default(),
            previous_end: self.previous_end.subscribe(),
            has_unproven_entries: Arc::clone(&has_unproven_entries),
        };
        let writer = ChainWriter::connect(self.client_options, output, end).await?;
        let summary = writer.watch_summary();
        let found = summary.borrow().cluster.id;
        let expected = *self.cluster_id.get_or_insert(found);
        if found != expected {
            return Err(BackupError::ClusterMismatch { expected, found });
        }
        let task = self.writers.spawn(async move {
            let Err(error) = writer.write_chain().await;
            (chain, error)
        });
        self.running_chains.push(RunningChain { chain, summary, has_unproven_entries, task });
        Ok(())
    }

    /// Stops counting `chain` as restorable. [`Self::rotate_chains`] replaces it if it was the newest.
    fn abandon_chain(&mut self, chain: Chain, cause: &BackupError) {
        tracing::error!("{chain} cannot be restored: {cause}");
        for running in self.running_chains.extract_if(.., |running| running.chain == chain) {
            let partition_count = running.summary.borrow().cluster.partition_count;
            self.metrics.recopied_count.inc_by(partition_count.into());
            let location = self.location.clone();
            self.deletions
                .spawn(async move { location.store_marker(chain, Marker::Abandoned).await });
        }
        self.chains.entry(chain).and_modify(|timestamps| *timestamps = None);
        let last = self.chains.values().flatten().map(|&[_, last]| last).max();
        self.metrics.reset_newest_cut(last.unwrap_or_default());
    }

    fn start_listing(&mut self) {
        let complete = self.chains.iter().filter(|(_, timestamps)| timestamps.is_some());
        let (expected, location) =
            (complete.map(|(&chain, _)| chain).collect(), self.location.clone());
        self.listings.spawn(async move {
            sleep(LISTING_INTERVAL).await;
            Listing { expected, found: location.list_chains().await }
        });
    }

    /// Notices the finished chains that have vanished, and the chains of another command.
    fn handle_listing(&mut self, Listing { expected, found }: Listing) -> Result<(), BackupError> {
        // The writers report a store that fails.
        if let Ok(found) = found {
            if found.last() > self.chains.keys().next_back() {
                return Err(BackupError::ConcurrentWriter);
            }
            for chain in expected {
                if found.binary_search(&chain).is_err()
                    && self.chains.get(&chain).is_some_and(Option::is_some)
                    && self.running_chains.iter().all(|running| running.chain != chain)
                {
                    self.abandon_chain(chain, &BackupError::Damaged(format!("{chain} is missing")));
                    self.metrics.recopied_count.inc();
                }
            }
        }
        self.start_listing();
        Ok(())
    }

    /// Starts a chain if a base is due. Ends its predecessor once the two overlap.
    async fn rotate_chains(&mut self) -> Result<(), BackupError> {
        for RunningChain { chain, summary, .. } in &self.running_chains {
            let Some([first, last]) = summary.borrow().timestamps else { continue };
            if self.chains.insert(*chain, Some([first, last])) == Some(None) {
                self.ages.record_completion(*chain, Instant::now());
                tracing::info!("{chain} is complete, and restores from {}", format_time(first));
            }
        }
        let oldest = self.running_chains.first().and_then(|running| self.chains[&running.chain]);
        self.previous_end.send_replace(oldest.map(|[_, last]| last));
        if let [previous, newest] = &self.running_chains[..] {
            if let Some([first, _]) = self.chains[&newest.chain]
                && self.chains[&previous.chain].is_none_or(|[_, last]| last >= first)
            {
                self.running_chains.remove(0).task.abort();
            }
        } else if self.running_chains.last().is_none_or(|running| self.is_base_due(running)) {
            match self.start_chain(self.get_next_chain()).await {
                Err(BackupError::Cluster(error)) => {
                    tracing::warn!("cannot start a base, and will retry: {error}")
                }
                result => result?,
            }
        }
        Ok(())
    }

    fn is_base_due(&self, running: &RunningChain) -> bool {
        let ChainSummary { timestamps, base_bytes, change_bytes, .. } = *running.summary.borrow();
        let Some([first, last]) = timestamps else { return false };
        last >= first + self.options.base_interval
 || self.ages.get_age(running.chain, Instant::now()) >= self.options.base_interval
            || change_bytes > MIN_CHANGE_BYTES.max(MAX_CHANGE_RATIO * base_bytes)
            || running.has_unproven_entries.load(Ordering::Relaxed)
            // Its successor was abandoned, and fails each restore until a later chain is complete.
            || self.chains.keys().next_back() != Some(&running.chain)
    }

    /// Deletes the chains before the newest one that reaches back over the whole retention period.
    fn enforce_retention(&mut self) {
        while self.deletions.try_join_next().is_some() {}
        if let Some(running) = self.running_chains.first()
            && let Some([_, last]) = self.chains[&running.chain]
        {
            // The period ends at the last cut, so an outage of the cluster deletes nothing.
            let (now, retention) = (Instant::now(), self.options.retention);
            let is_old = |&(&chain, timestamps): &(&Chain, &Option<[CommitTimestamp; 2]>)| {
                timestamps.is_some_and(|[first, _]| first + retention <= last)
                    && self.ages.get_age(chain, now) >= retention
            };
            if let Some((&oldest_kept, _)) = self.chains.iter().rfind(is_old) {
                let end = oldest_kept.min(running.chain);
                for (chain, _) in self.chains.extract_if(..end, |_, _| true) {
                    self.ages.remove_chain(chain);
                    self.deletions.spawn(delete_chain(self.location.clone(), chain));
                }
            }
        }
        let first = self.chains.values().flatten().next().map(|&[first, _]| first);
        self.metrics.record_oldest_cut(first.unwrap_or_default());
    }
}

async fn read_stored_chain(
    location: Location,
    chain: Chain,
    lost_manifest: Option<&(Chain, BackupError)>,
) -> Result<(Chain, StoredChain), BackupError> {
    if location.has_marker(chain, Marker::Deleted).await? {
        return Ok((chain, StoredChain::Deleted));
    } else if location.has_marker(chain, Marker::Abandoned).await? {
        return Ok((chain, StoredChain::Damaged { is_reported: true }));
    }
    let report_damage = |error: &BackupError| {
        tracing::error!("{chain} cannot be continued: {error}");
        Ok((chain, StoredChain::Damaged { is_reported: false }))
    };
    if let Some((_, error)) = lost_manifest.filter(|lost| lost.0 == chain) {
        return report_damage(error);
    }
    match read_chain_end(&location, chain).await {
        Err(error @ BackupError::Damaged(_)) => report_damage(&error),
        end => Ok((chain, end?.map_or(StoredChain::Empty, StoredChain::Intact))),
    }
}

async fn delete_chain(location: Location, chain: Chain) {
    while let Err(error) = location.delete_chain(chain).await {
        tracing::warn!("cannot delete {chain}, and will retry: {error}");
        sleep(DELETION_RETRY_DELAY).await;
    }
    tracing::info!("deleted {chain}");
}
