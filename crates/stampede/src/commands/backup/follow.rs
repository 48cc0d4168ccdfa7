//! `stampede backup --follow`.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::http::header::CONTENT_TYPE;
use clap::Args;
use stampede_backup::continuous::{
    BackupMetrics, FollowOptions, Location, MAX_MANIFEST_BYTES, follow_cluster,
};
use stampede_client::ClientOptions;
use stampede_server::ShutdownSignals;
use tokio::net::TcpListener;
use tracing::Level;
use tracing_subscriber::filter::Targets;

use crate::commands::server::logging::{LogFormat, install_logger};

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The arguments of a continuous backup.
#[derive(Args)]
pub(super) struct FollowArguments {
    /// Keep running, and store every change in --output, a directory or s3://BUCKET/PREFIX
    #[arg(long, conflicts_with = "overwrite")]
    pub follow: bool,
    /// How far back every time stays restorable
    #[arg(long, value_name = "DURATION", default_value = "7d", requires = "follow", value_parser = parse_period)]
    retention: Duration,
    /// The longest time between two full copies
    #[arg(long, value_name = "DURATION", default_value = "6h", requires = "follow", value_parser = parse_period)]
    base_interval: Duration,
    /// Serve /metrics at this address, without TLS or a token
    #[arg(long, value_name = "IP:PORT", requires = "follow")]
    metrics_address: Option<SocketAddr>,
}

fn parse_period(text: &str) -> Result<Duration, &'static str> {
    (humantime::parse_duration(text).ok().filter(|period| period.as_secs() > 0))
        .ok_or("expected a duration of at least 1s with a unit, such as 90min, 12h or 7d")
}

/// Backs the cluster up to `output` until a signal arrives.
pub(super) async fn run_continuous_backup(
    arguments: &FollowArguments,
    client_options: &ClientOptions,
    output: &Path,
    is_json: bool,
) -> anyhow::Result<()> {
    let format = if is_json { LogFormat::Json } else { LogFormat::Text };
    let _flush_guard = install_logger(Targets::new().with_default(Level::INFO), format)?;
    let (mut signals, metrics) = (ShutdownSignals::register()?, Arc::<BackupMetrics>::default());
    if let Some(address) = arguments.metrics_address {
        let listener = (TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen at --metrics-address {address}"))?;
        tracing::info!("serving http://{}/metrics", listener.local_addr()?);
        let metrics = Arc::clone(&metrics);
        let get_metrics =
            async move || ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], metrics.encode_text());
        let router = axum::Router::new().route("/metrics", axum::routing::get(get_metrics));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    let options = FollowOptions {
        base_interval: arguments.base_interval,
        retention: arguments.retention,
        max_manifest_bytes: MAX_MANIFEST_BYTES,
    };
    let backup =
        async { follow_cluster(client_options, Location::open(output)?, options, metrics).await };
    tokio::select! {
        Err(error) = backup => Err(error).with_context(|| format!("cannot back up to {}", output.display())),
        () = signals.wait_for_signal() => Ok(()),
    }
}
