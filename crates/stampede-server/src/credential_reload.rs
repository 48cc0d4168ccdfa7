//! Reloads the credentials when their files change, and on `SIGHUP`.

use std::sync::Arc;
use std::time::Duration;

use stampede_credentials::Credentials;
use tokio::signal::unix::Signal;
use tokio::time::timeout;

/// The files must be unchanged for this long, so that a partly written one revokes no token.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn reload_credentials(credentials: Option<Arc<Credentials>>, mut signal: Signal) {
    let Some(credentials) = credentials else {
        while signal.recv().await.is_some() {
            tracing::info!("SIGHUP ignored: the server has no --credentials to reload");
        }
        return;
    };
    let mut loaded_digest = credentials.get_initial_file_digest();
    let mut previous_digest = loaded_digest;
    loop {
        let is_requested = timeout(POLL_INTERVAL, signal.recv()).await.is_ok();
        let digest = read_files(&credentials, Credentials::compute_file_digest).await;
        let is_stable = std::mem::replace(&mut previous_digest, digest) == digest;
        if is_requested || is_stable && digest != loaded_digest {
            loaded_digest = digest;
            match read_files(&credentials, Credentials::reload_files).await {
                Ok(()) => tracing::info!("credentials reloaded"),
                Err(error) => {
                    tracing::error!(%error, "cannot reload the credentials; keeping the old")
                }
            }
        }
    }
}

/// Runs `read` on another thread, because a slow file system must not delay handshakes.
async fn read_files<T: Send + 'static>(
    credentials: &Arc<Credentials>,
    read: fn(&Credentials) -> T,
) -> T {
    let credentials = Arc::clone(credentials);
    tokio::task::spawn_blocking(move || read(&credentials))
        .await
        .expect("a panic aborts the process")
}
