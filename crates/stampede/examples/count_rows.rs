//! Counts the rows of a table or the changes of a feed through the Rust interfaces.
//! `bench/measure_data_out.py` times it.

use clap::{Parser, ValueEnum};
use stampede_backup::{Backup, capture_backup, export_rows};
use stampede_client::{Client, ClientOptions, ScanPace, Segment, TableQuery};

#[derive(Clone, Copy, ValueEnum)]
enum Source {
    Feed,
    Scan,
    Snapshot,
}

#[derive(Parser)]
struct Arguments {
    source: Source,
    /// The feed or the table
    name: String,
    #[arg(long, env = "STAMPEDE_CLUSTER", value_delimiter = ',', required = true)]
    cluster: Vec<String>,
}

async fn count_changes(client: Client, feed: &str) -> anyhow::Result<u64> {
    let (mut consumer, mut change_count) = (client.open_feed(feed, Segment::ALL), 0);
    while let page = consumer.read_page().await?
        && !page.is_empty()
    {
        change_count += page.changes.len() as u64;
    }
    Ok(change_count)
}

async fn count_scanned_rows(client: Client, table: &str) -> anyhow::Result<u64> {
    let mut scan = client.scan_table(TableQuery::new(table, &[])?, ScanPace::default());
    let mut row_count = 0;
    while let Some(rows) = scan.read_rows().await? {
        row_count += rows.len() as u64;
    }
    Ok(row_count)
}

async fn count_snapshot_rows(options: &ClientOptions, table: String) -> anyhow::Result<u64> {
    let (tables, file, report) = ([table], tempfile::tempfile()?, &|_, _, _| ());
    capture_backup(options, &tables, file.try_clone()?, report).await?;
    Ok(export_rows(&Backup::open(file, report)?, &tables, &mut std::io::sink(), report).await?)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { source, name, cluster } = Arguments::parse();
    let options = ClientOptions::new(cluster);
    let count = match source {
        Source::Feed => count_changes(Client::connect(options).await?, &name).await,
        Source::Scan => count_scanned_rows(Client::connect(options).await?, &name).await,
        Source::Snapshot => count_snapshot_rows(&options, name).await,
    }?;
    println!("{count}");
    Ok(())
}
