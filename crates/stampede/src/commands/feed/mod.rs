//! `stampede feed`.

mod output;

use std::io::{self, Write};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use stampede_client::{FeedDefinition, FeedStatus, Segment};
use stampede_json::JsonChange;

use self::output::FeedOutput;
use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The subcommands of `feed`.
#[derive(Subcommand)]
pub enum Action {
    /// Starts to queue the changes of tables.
    Create {
        /// The name of the feed
        name: String,
        /// A table whose changes the feed holds; may be repeated
        #[arg(long = "table", value_name = "NAME", required = true)]
        tables: Vec<String>,
        /// The unacknowledged changes that the cluster retains
        #[arg(long, value_name = "SIZE", default_value_t = ByteSize(FeedDefinition::DEFAULT_MAX_BYTES))]
        max_bytes: ByteSize,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Prints the changes as JSON Lines, and acknowledges them once they are in the file, or read from the pipe or Unix socket.
    Read(ReadArguments),
    /// Makes a feed readable again after a restore or a lossy recovery.
    ///
    /// Its consumer may hold changes that the cluster has lost. Correct its data with scan-table first.
    /// Without --history-id, the command fails and prints the current one.
    Resume {
        /// The name of the feed
        name: String,
        /// The history id in the error that preceded the scan. The command fails if data was lost since then
        #[arg(long, value_name = "ID")]
        history_id: Option<String>,
        #[command(flatten)]
        segment: SegmentArguments,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Shows each feed with its backlog.
    List {
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Deletes a feed with its unacknowledged changes.
    Delete {
        /// The name of the feed
        name: String,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

/// The arguments of `feed read`.
#[derive(Args)]
pub struct ReadArguments {
    /// The name of the feed
    name: String,
    /// Keep running once no change is left
    #[arg(long)]
    follow: bool,
    /// Go on if changes were dropped because the consumer fell behind, and report each loss on standard error
    #[arg(long)]
    accept_lost_changes: bool,
    #[command(flatten)]
    segment: SegmentArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// The share of a feed that one process consumes.
#[derive(Args)]
pub struct SegmentArguments {
    /// Which share of the partitions, from 0
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    segment: u16,
    /// The number of processes that share the feed
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    segment_count: u16,
}

impl SegmentArguments {
    fn build_segment(&self) -> anyhow::Result<Segment> {
        Ok(Segment::new(self.segment, self.segment_count)?)
    }
}

/// Runs one subcommand of `feed`.
pub async fn run(action: Action) -> anyhow::Result<()> {
    match action {
        Action::Create { name, tables, max_bytes, cluster } => {
            let definition = FeedDefinition { name: name.clone(), tables, max_bytes: max_bytes.0 };
            cluster.connect().await?.create_feed(definition).await?;
            print_line(format!("feed {name:?} holds every change from now on"))
        }
        Action::Read(arguments) => read_feed(arguments).await,
        Action::Resume { name, history_id, segment, cluster } => {
            let (client, segment) = (cluster.connect().await?, segment.build_segment()?);
            client.resume_feed_history(&name, segment, history_id.as_deref()).await?;
            print_line(format!("feed {name:?} continues at its cursor"))
        }
        Action::List { json, cluster } => {
            let feeds = cluster.connect().await?.list_feeds().await?;
            if json { print_json(&feeds) } else { feeds.iter().try_for_each(print_status) }
        }
        Action::Delete { name, cluster } => {
            cluster.connect().await?.delete_feed(&name).await?;
            print_line(format!("no partition has feed {name:?} any more"))
        }
    }
}

async fn read_feed(arguments: ReadArguments) -> anyhow::Result<()> {
    let segment = arguments.segment.build_segment()?;
    let mut output = FeedOutput::open()?;
    let mut consumer = arguments.cluster.connect().await?.open_feed(&arguments.name, segment);
    loop {
        let page = consumer.read_page().await?;
        ensure!(
            page.lost_count == 0 || arguments.accept_lost_changes,
            "at least {} changes were dropped because the backlog exceeded --max-bytes; pass \
             --accept-lost-changes, and then read the tables with scan-table after each loss that it \
             reports",
            page.lost_count
        );
        if page.lost_count > 0 {
            // The next read acknowledges the loss.
            writeln!(
                io::stderr(),
                "warning: {} changes were dropped; a scan-table that starts after this line has their rows",
                page.lost_count
            )?;
        }
        if page.is_empty() && !arguments.follow {
            return Ok(());
        }
        let mut lines = Vec::new();
        for change in &page.changes {
            serde_json::to_writer(&mut lines, &JsonChange::from(change))?;
            lines.push(b'\n');
        }
        // The next read acknowledges the lines.
        output.deliver_lines(&lines).context("cannot write to standard output")?;
    }
}

fn print_status(
    FeedStatus { definition, backlog_bytes, lost_count }: &FeedStatus,
) -> anyhow::Result<()> {
    let FeedDefinition { name, tables, max_bytes } = definition;
    let (backlog, limit) = (ByteSize(*backlog_bytes), ByteSize(*max_bytes));
    print_line(format!(
        "{name:?}: tables {tables:?}, backlog {backlog} of {limit}, {lost_count} changes lost"
    ))
}
