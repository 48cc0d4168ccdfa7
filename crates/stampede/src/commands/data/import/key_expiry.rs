//! Expires the idempotency keys whose effects the imported rows may be (R33, R67).

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use stampede_backup::{BackupError, record_import, record_source};
use stampede_client::{BATCH_TIMEOUT, Client};
use stampede_mutation::is_mutated;
use stampede_protocol::idempotency::{MAX_KEY_CLOCK_SKEW, OLD_MAX_KEY_CLOCK_SKEW};

use crate::commands::backup::retire_source::RETIREMENT_NOTE;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The refusal of an export before its first row.
#[derive(Debug, thiserror::Error)]
#[error(
    "no row was written: importing an export into a cluster with rows needs the capability admin; pass \
     --keep-keys if the rows are not the effects of requests to another cluster"
)]
pub(super) struct ExportDeniedError;

/// An import that has raised the key floors before its first row, because an interrupted one leaves rows too.
pub(super) struct KeyExpiry {
    /// When the input was last written. `None` for a pipe.
    modification_time: Option<SystemTime>,
    /// Whether an export fills a cluster without rows. It names no release, so its source may have committed
    /// UUIDs that were [`OLD_MAX_KEY_CLOCK_SKEW`] ahead. A floor that high would stop a cluster with rows,
    /// so there the import waits for that time instead.
    is_migration: bool,
}

impl KeyExpiry {
    /// Must precede the first row. The input may be a converted export if it `is_json`.
    pub async fn start(
        client: &Client,
        is_json: bool,
        is_export: bool,
        modification_time: Option<SystemTime>,
    ) -> anyhow::Result<Self> {
        let has_rows = raise_key_floors(client, Duration::ZERO, Duration::ZERO).await?;
        let expiry = Self {
            modification_time,
            is_migration: is_export
                && !has_rows
                && !is_mutated("import-trusts-uuids-after-an-export"),
        };
        if is_export || is_json && !has_rows {
            let context = "cannot record that the source of the rows may still commit";
            ensure!(!record_source(client).await.context(context)?, ExportDeniedError);
            eprintln!("{RETIREMENT_NOTE}");
        }
        let lead = expiry.compute_source_lead();
        if is_export && !lead.is_zero() {
            if has_rows {
                eprintln!(
                    "note: waiting {} s until the export is a minute old, because its source may have committed UUID \
                     idempotency keys ahead of their time; --keep-keys does not wait",
                    lead.as_secs() + 1
                );
                tokio::time::sleep(lead).await;
            }
            raise_key_floors(client, expiry.compute_lead(), BATCH_TIMEOUT).await?;
        }
        Ok(expiry)
    }

    /// Must follow the last row. The input has ended at `end_time`. If it `is_complete` and its age is
    /// unknown, this returns only once new UUIDs are accepted.
    pub async fn finish(
        self,
        client: &Client,
        end_time: Instant,
        is_complete: bool,
    ) -> anyhow::Result<()> {
        // The key of a row can be ahead of the clock, and the floor stays behind it.
        tokio::time::sleep_until((end_time + 2 * MAX_KEY_CLOCK_SKEW).into()).await;
        let lead = self.compute_lead();
        raise_key_floors(client, lead, BATCH_TIMEOUT).await?;
        if lead.is_zero() {
            return Ok(());
        }
        let has_age = self.modification_time.is_some();
        eprintln!(
            "note: {} under a minute old, so UUID idempotency keys that are created within the next {} s \
             are expired; generated keys are not",
            if has_age { "the export is" } else { "an export from a pipe may be" },
            lead.as_secs() + 1
        );
        if is_complete && !has_age {
            eprintln!(
                "note: all rows are written; waiting until new UUIDs are accepted, which is safe to interrupt"
            );
            tokio::time::sleep(lead).await;
        }
        Ok(())
    }

    /// Returns the argument of [`record_import`].
    fn compute_lead(&self) -> Duration {
        if self.is_migration { self.compute_source_lead() } else { Duration::ZERO }
    }

    /// Returns the time until the floor of an import passes every UUID that the source can have committed.
    fn compute_source_lead(&self) -> Duration {
        let age = self.modification_time.and_then(|time| time.elapsed().ok()).unwrap_or_default();
        (OLD_MAX_KEY_CLOCK_SKEW + MAX_KEY_CLOCK_SKEW).saturating_sub(age)
    }
}

/// Like [`record_import`], but waits for an unavailable partition for `retry_period`.
async fn raise_key_floors(
    client: &Client,
    lead: Duration,
    retry_period: Duration,
) -> anyhow::Result<bool> {
    let deadline = Instant::now() + retry_period;
    loop {
        let error = match record_import(client, lead).await {
            Ok(has_rows) => return Ok(has_rows),
            Err(error) => error,
        };
        let is_retryable =
            matches!(&error, BackupError::Partition { source, .. } if source.code.is_retryable());
        if !is_retryable || Instant::now() >= deadline {
            client.check_server_release("an import").await?;
            let error = anyhow::Error::new(error);
            let hint = "an import needs every partition, because each must expire its earlier idempotency keys; repeat \
                        it when all are available, or pass --keep-keys if the rows are not the effects of requests to \
                        another cluster";
            return Err(if is_retryable { error.context(hint) } else { error });
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
