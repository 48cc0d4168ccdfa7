//! Keeps a continuous backup running: resumes its chain, starts new ones and deletes old ones.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use stampede_client::ClientOptions;
use stampede_protocol::time::CommitTimestamp;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::chain::{ChainOutput, ChainWriter};
use super::location::{Chain, Location};
use super::manifest::{ChainEnd, ChainSummary, read_chain_end};
use super::{BackupMetrics, format_time};
use crate::BackupError;
use crate::file::get_unix_time;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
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
}

struct RunningChain {
    chain: Chain,
    summary: watch::Receiver<ChainSummary>,
    task: AbortHandle,
}

struct Follower<'a> {
    client_options: &'a ClientOptions,
    options: FollowOptions,
    location: Location,
    metrics: Arc<BackupMetrics>,
    /// Each stored chain, with its first timestamp if its base is complete.
    chains: BTreeMap<Chain, Option<CommitTimestamp>>,
    /// The chain with the newest cuts, and its successor while that copies its base.
    running_chains: Vec<RunningChain>,
    writers: JoinSet<Result<Infallible, BackupError>>,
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
    let (chains, running_chains, writers, deletions) = Default::default();
    let mut follower = Follower {
        client_options,
        options,
        location,
        metrics,
        chains,
        running_chains,
        writers,
        deletions,
    };
    follower.resume_chains().await?;
    loop {
        tokio::select! {
            Some(Ok(result)) = follower.writers.join_next() => return result,
            () = sleep(CHECK_INTERVAL) => {}
        }
        follower.rotate_chains().await?;
        follower.enforce_retention();
    }
}

impl Follower<'_> {
    async fn resume_chains(&mut self) -> Result<(), BackupError> {
        let mut ends = Vec::new();
        for chain in self.location.list_chains().await? {
            let end = match read_chain_end(&self.location, chain).await {
                Err(error @ BackupError::Damaged(_)) => {
                    tracing::error!("{chain} cannot be continued: {error}");
                    None
                }
                result => result?,
            };
            let timestamps = end.as_ref().and_then(|end| end.summary.timestamps);
            self.chains.insert(chain, timestamps.map(|[first, _]| first));
            timestamps.inspect(|&[_, last]| self.metrics.record_cut(last));
            // Only the last complete chain is continued, and an incomplete one at the end.
            ends.retain(|(_, end): &(_, ChainEnd)| {
                timestamps.is_none() && end.summary.timestamps.is_some()
            });
            ends.extend(end.map(|end| (chain, end)));
        }
        for (chain, end) in ends {
            tracing::info!("resuming {chain}");
            self.start_writer(chain, Some(end)).await?;
        }
        let last_chain = self.chains.keys().next_back();
        if self.running_chains.last().is_none_or(|running| Some(&running.chain) != last_chain) {
            self.start_chain().await?;
        }
        Ok(())
    }

    async fn start_chain(&mut self) -> Result<(), BackupError> {
        let chain = Chain(self.chains.keys().next_back().map_or(1, |last| last.0 + 1));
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
        let output = ChainOutput {
            location: self.location.clone(),
            chain,
            metrics: Arc::clone(&self.metrics),
        };
        let writer = ChainWriter::connect(self.client_options, output, end).await?;
        let summary = writer.watch_summary();
        let found = summary.borrow().cluster.id;
        let expected = self
            .running_chains
            .first()
            .map_or(found, |running| running.summary.borrow().cluster.id);
        if found != expected {
            return Err(BackupError::ClusterMismatch { expected, found });
        }
        self.running_chains.push(RunningChain {
            chain,
            summary,
            task: self.writers.spawn(writer.write_chain()),
        });
        Ok(())
    }

    /// Starts a chain if a base is due. Ends its predecessor once the two overlap.
    async fn rotate_chains(&mut self) -> Result<(), BackupError> {
        let newest = self.running_chains.last().expect("a chain is running");
        let ChainSummary { timestamps, base_bytes, change_bytes, .. } = *newest.summary.borrow();
        let Some([first, last]) = timestamps else { return Ok(()) };
        if self.chains.insert(newest.chain, Some(first)) == Some(None) {
            tracing::info!(
                "{} is complete, and restores from {}",
                newest.chain,
                format_time(first)
            );
        }
        if let [previous, _] = &self.running_chains[..] {
            if previous.summary.borrow().timestamps.is_none_or(|[_, last]| last >= first) {
                self.running_chains.remove(0).task.abort();
            }
        } else if last >= first + self.options.base_interval
            || change_bytes > MIN_CHANGE_BYTES.max(MAX_CHANGE_RATIO * base_bytes)
        {
            match self.start_chain().await {
                Err(BackupError::Cluster(error)) => {
                    tracing::warn!("cannot start a base, and will retry: {error}")
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Deletes the chains before the newest one that reaches back over the whole retention period.
    fn enforce_retention(&mut self) {
        while self.deletions.try_join_next().is_some() {}
        let Some([_, last]) = self.running_chains[0].summary.borrow().timestamps else { return };
        // One clock that is ahead, of the cluster or of this machine, deletes nothing early.
        let now = last.min(CommitTimestamp::from_unix_time(get_unix_time()));
        let is_old = |first: CommitTimestamp| first + self.options.retention <= now;
        if let Some((&oldest_kept, _)) =
            self.chains.iter().rfind(|(_, first)| first.is_some_and(is_old))
        {
            let end = oldest_kept.min(self.running_chains[0].chain);
            for (chain, _) in self.chains.extract_if(..end, |_, _| true) {
                self.deletions.spawn(delete_chain(self.location.clone(), chain));
            }
        }
        self.chains
            .values()
            .flatten()
            .next()
            .inspect(|&&first| self.metrics.record_oldest_cut(first));
    }
}

async fn delete_chain(location: Location, chain: Chain) {
    while let Err(error) = location.delete_chain(chain).await {
        tracing::warn!("cannot delete {chain}, and will retry: {error}");
        sleep(DELETION_RETRY_DELAY).await;
    }
    tracing::info!("deleted {chain}");
}
