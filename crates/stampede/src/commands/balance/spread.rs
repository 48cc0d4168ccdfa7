//! `stampede balance spread`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::{ArgGroup, Args};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use stampede_client::Client;
use stampede_import::decode_text;
use stampede_protocol::admin::spread::{SpreadMove, plan_spread, plan_workers};
use stampede_protocol::admin::status::{PartitionState, ServerState};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_KEY_BYTES;

use super::CommonArguments;
use crate::exit::UsageError;
use crate::output::{create_progress_bar, print_json, print_line};

/// A server takes part in this many copies of a repair at once.
const CONCURRENT_MOVE_COUNT: usize = 4;
const CONCURRENT_PIN_COUNT: usize = 64;

#[derive(Args)]
#[command(group(ArgGroup::new("input").required(true).multiple(true)))]
pub(super) struct Arguments {
    /// The partition keys. Each counts as an equal load, so repeat one that will take more
    #[arg(group = "input")]
    keys: Vec<OsString>,
    /// Read keys from this text file, one on each line; - is standard input
    #[arg(long, value_name = "PATH", group = "input")]
    file: Option<PathBuf>,
    /// Keep the balancer from moving the partitions of the keys afterward, until `balance unpin`
    #[arg(long)]
    pin: bool,
    /// Print the moves without making them
    #[arg(long)]
    dry_run: bool,
    /// How long to wait for each move
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    timeout: u32,
    #[command(flatten)]
    common: CommonArguments,
}

pub(super) async fn spread_keys(arguments: Arguments) -> anyhow::Result<()> {
    let client = &arguments.common.cluster.connect().await?;
    let partition_count = client.get_partition_count().await?;
    let (mut weights, mut key_count) = (BTreeMap::new(), 0_u64);
    let mut add_key = |key: &[u8]| {
        *weights.entry(PartitionId::from_key(key, partition_count)).or_default() += 1.0;
        key_count += 1;
    };
    arguments.keys.iter().for_each(|key| add_key(key.as_encoded_bytes()));
    if let Some(path) = &arguments.file {
        read_keys(path, add_key).with_context(|| format!("cannot read {}", path.display()))?;
    }
    anyhow::ensure!(key_count > 0, UsageError("--file holds no key"));
    let status = client.get_cluster_status().await?;
    status.planner.context("the planner is unavailable")?;
    let moves = plan_spread(&status, &weights);
    if !arguments.dry_run {
        let bar = &create_progress_bar("moving", Some(moves.len() as u64));
        let timeout = Duration::from_secs(arguments.timeout.into());
        let execute_move = async |step: &SpreadMove| {
            let result = match arguments.pin {
                true => client.migrate_and_pin_partition(step.partition, step.to, timeout).await,
                false => client.migrate_partition(step.partition, step.to, timeout).await,
            };
            result.map(|()| bar.inc(1))
        };
        (stream::iter(&moves).map(Ok).try_for_each_concurrent(CONCURRENT_MOVE_COUNT, execute_move))
            .await
            .context("not all partitions have moved; repeat the command to continue")?;
        let pinned = stream::iter(weights.keys().filter(|_| arguments.pin)).map(Ok);
        pinned
            .try_for_each_concurrent(CONCURRENT_PIN_COUNT, |&id| {
                client.set_partition_pinned(id, true)
            })
            .await?;
        assign_workers(client, &weights).await?;
    }
    let skipped = Vec::from_iter(weights.keys().filter(|id| {
        let partition = &status.partitions[usize::from(id.0)];
        partition.is_pinned || partition.state != PartitionState::Healthy
    }));
    if arguments.common.json {
        let partitions = Vec::from_iter(weights.keys());
        return print_json(&json!({
            "key_count": key_count, "partitions": partitions, "skipped_partitions": skipped, "moves": moves,
        }));
    }
    for SpreadMove { partition, from, to, is_copy } in &moves {
        let method = if *is_copy { "copy" } else { "handover" };
        print_line(format!("partition {partition}: server {from} to server {to}, by {method}"))?;
    }
    print_line(format!(
        "{key_count} keys in {} partitions: {} {}, {} skipped as pinned or not healthy",
        weights.len(),
        moves.len(),
        if arguments.dry_run { "would move" } else { "moved" },
        skipped.len(),
    ))
}

/// Spreads the partitions in `weights` over the workers of their present servers.
async fn assign_workers(
    client: &Client,
    weights: &BTreeMap<PartitionId, f32>,
) -> anyhow::Result<()> {
    let status = client.get_cluster_status().await?;
    let mut assignments = plan_workers(&status, weights);
    let servers = (status.servers.iter())
        .filter(|server| server.state != ServerState::Down && server.worker_count > 1);
    let requests = servers.filter_map(|server| Some((server.id, assignments.remove(&server.id)?)));
    let send_request = async |(id, assignment)| {
        client.assign_workers(id, assignment).await.with_context(|| {
            format!("server {id} has not assigned its workers; repeat the command to continue")
        })
    };
    stream::iter(requests).map(Ok).try_for_each_concurrent(CONCURRENT_PIN_COUNT, send_request).await
}

/// Passes each line of `path` that is not empty to `add_key`. A line ends with LF, CR or both.
fn read_keys(path: &Path, mut add_key: impl FnMut(&[u8])) -> anyhow::Result<()> {
    let input: Box<dyn Read> =
        if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let (mut key, mut line_number, mut previous_byte) = (Vec::new(), 1_u64, 0);
    for byte in BufReader::new(decode_text(input, None).chain(&b"\n"[..])).bytes() {
        let byte = byte?;
        if b"\r\n".contains(&byte) {
            line_number += u64::from([previous_byte, byte] != *b"\r\n");
            if !key.is_empty() {
                add_key(&key);
                key.clear();
            }
        } else if key.len() < MAX_KEY_BYTES {
            key.push(byte);
        } else {
            let message = format!("line {line_number} is longer than {MAX_KEY_BYTES} bytes");
            return Err(Error::new(ErrorCode::LimitExceeded, message).into());
        }
        previous_byte = byte;
    }
    Ok(())
}
