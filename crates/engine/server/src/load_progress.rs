//! Tells the operator and the planner how far a starting server has loaded its data.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use stampede_client::Client;
use stampede_credentials::Credentials;
use stampede_protocol::admin::LoadProgress;
use stampede_protocol::id::ServerId;
use stampede_worker::Worker;
use tokio::time::{sleep, timeout};

use crate::http::create_client_options;
use crate::options::ServerOptions;

/// A quarter of the shortest `--repair-delay-ms`.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORTS_PER_LOG_LINE: u64 = 10;

/// Shared by the threads that load.
#[derive(Default)]
pub(crate) struct LoadCounter {
    loaded_bytes: AtomicU64,
    total_bytes: AtomicU64,
}

impl LoadCounter {
    /// Begins a pass over `byte_count` bytes. Damage causes another, which continues the count.
    pub fn start_load(&self, byte_count: u64) {
        self.total_bytes.store(self.loaded_bytes.load(Relaxed) + byte_count, Relaxed);
    }

    pub fn add_bytes(&self, byte_count: u64) {
        self.loaded_bytes.fetch_add(byte_count, Relaxed);
    }

    pub fn get_progress(&self) -> LoadProgress {
        LoadProgress {
            loaded_bytes: self.loaded_bytes.load(Relaxed),
            total_bytes: self.total_bytes.load(Relaxed),
        }
    }
}

/// Reports the progress of the server `id` until the future is dropped. The start does not depend on any answer.
pub(crate) async fn report_load_progress(
    counter: &LoadCounter,
    id: ServerId,
    create_client: impl FnOnce() -> Option<Client>,
) -> Infallible {
    sleep(REPORT_INTERVAL).await;
    let (client, mut report_count) = (create_client(), 0_u64);
    loop {
        let progress = counter.get_progress();
        if report_count.is_multiple_of(REPORTS_PER_LOG_LINE) {
            tracing::info!(%progress, "loading the data directory");
        }
        report_count += 1;
        if let Some(client) = &client {
            timeout(REPORT_INTERVAL, client.report_load_progress(id, progress)).await.ok();
        }
        sleep(REPORT_INTERVAL).await;
    }
}

/// Returns a client that accepts only the cluster of `cluster_record`.
pub(crate) fn create_cluster_client(
    cluster_record: &[u8],
    options: &ServerOptions,
    credentials: Option<&Credentials>,
) -> Option<Client> {
    let mut addresses =
        Worker::decode_saved_servers(cluster_record).ok()?.into_iter().map(|server| server.address);
    let mut client_options = create_client_options(addresses.next()?, credentials);
    client_options.addresses.extend(options.seeds.addresses.iter().cloned().chain(addresses));
    client_options.cluster_name =
        Some(Worker::decode_saved_cluster(cluster_record).ok()?.id.get_name());
    Client::new(client_options).ok()
}
