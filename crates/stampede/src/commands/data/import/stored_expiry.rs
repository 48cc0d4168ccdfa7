//! Refuses a CSV import that would keep the expiry time of a stored row.
//!
//! Only a table scan returns lifetimes, so this scans the table in the partitions that the file writes.

use std::collections::BTreeSet;

use indicatif::ProgressBar;
use stampede_client::{Client, Error, ErrorCode, PartitionId, ScanPace, TableQuery, TableRow};
use tokio::task::block_in_place;

use super::RowSource;
use super::write_mode::describe_address;

/// Fails if a record of `source`, whose rows are in `partitions` of `table`, has a stored row that expires.
pub async fn check_no_row_expires(
    client: &Client,
    source: &RowSource,
    table: &str,
    partitions: &[PartitionId],
) -> anyhow::Result<()> {
    let mut expiring_rows = BTreeSet::new();
    visit_stored_rows(client, table, partitions, |row| {
        expiring_rows.extend(row.ttl_ms.map(|_| (row.key, row.sort_key)));
    })
    .await?;
    if expiring_rows.is_empty() {
        return Ok(());
    }
    let mut address = None;
    block_in_place(|| {
        source.read_rows(&ProgressBar::hidden(), None, |record| {
            let mut puts = record.iterate();
            let put =
                puts.find(|put| expiring_rows.contains(&(put.key.to_vec(), put.sort_key.to_vec())));
            address = put.map(|put| describe_address(&put));
            address.is_none()
        })
    })?;
    let Some(address) = address else { return Ok(()) };
    let message = format!(
        "the stored row with {address} has an expiry time; pass --merge to keep such times, or --replace to \
         make the rows permanent"
    );
    Err(Error::new(ErrorCode::InvalidRequest, message).into())
}

/// Passes each row of `table` in `partitions` to `visit`. Fails if a partition is unavailable.
pub async fn visit_stored_rows(
    client: &Client,
    table: &str,
    partitions: &[PartitionId],
    mut visit: impl FnMut(TableRow),
) -> anyhow::Result<()> {
    let mut scan =
        client.scan_partitions(TableQuery::new(table, &[])?, ScanPace::default(), partitions);
    while let Some(rows) = scan.read_rows().await? {
        rows.into_iter().for_each(&mut visit);
    }
    if let skipped_count @ 1.. = scan.get_skipped_count() {
        let message = format!("cannot read the stored rows of {skipped_count} partitions");
        return Err(Error::new(ErrorCode::Unavailable, message).into());
    }
    Ok(())
}
