//! Expires the idempotency keys whose effects the imported rows may be (R33, R67).
//!
//! No file tells whether its rows come from a cluster, so every input is treated as an export of a running one.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use stampede_backup::{BackupError, record_import, record_source};
use stampede_client::{BATCH_TIMEOUT, Client};
use stampede_mutation::is_mutated;
use stampede_protocol::idempotency::MAX_KEY_CLOCK_SKEW;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The refusal of an import before its first row.
#[derive(Debug, thiserror::Error)]
#[error(
    "no row was written: servers of release 0.3.0 need the capability admin for this import; pass \
     --keep-keys if the rows are not the effects of requests to another cluster"
)]
pub(super) struct ImportDeniedError;

/// Must precede the first row, because an interrupted import leaves rows too.
pub(super) async fn start_key_expiry(client: &Client) -> anyhow::Result<()> {
    raise_key_floors(client, Duration::ZERO).await?;
    if !is_mutated("import-records-no-source") {
        let context = "cannot record that the source of the rows may still commit";
        ensure!(!record_source(client).await.context(context)?, ImportDeniedError);
    }
    eprintln!(
        "note: without --keep-keys, the rows may come from a cluster that still commits. Once none does, \
         run `stampede retire-source`. Until then, a status query for an absent idempotency key that was \
         not generated answers `expired`"
    );
    Ok(())
}

/// Must follow the last row.
pub(super) async fn finish_key_expiry(client: &Client) -> anyhow::Result<()> {
    // The key of a row can be ahead of the clock, and the floor stays behind it.
    tokio::time::sleep(2 * MAX_KEY_CLOCK_SKEW).await;
    raise_key_floors(client, BATCH_TIMEOUT).await
}

/// Like [`record_import`], but waits for an unavailable partition for `retry_period`.
async fn raise_key_floors(client: &Client, retry_period: Duration) -> anyhow::Result<()> {
    let deadline = Instant::now() + retry_period;
    loop {
        let error = match record_import(client).await {
            Ok(()) => return Ok(()),
            Err(error) => error,
        };
        let is_retryable =
            matches!(&error, BackupError::Partition { source, .. } if source.code.is_retryable());
        if !is_retryable || Instant::now() >= deadline {
            let error = anyhow::Error::new(error);
            let hint = "an import needs every partition, because each must expire its earlier idempotency keys; repeat \
                        it when all are available, or pass --keep-keys if the rows are not the effects of requests to \
                        another cluster";
            return Err(if is_retryable { error.context(hint) } else { error });
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
