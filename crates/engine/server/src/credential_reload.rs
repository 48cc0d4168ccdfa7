//! Reloads the credentials when their files change, and on `SIGHUP`.

use std::sync::Arc;
use std::time::Duration;

use stampede_credentials::Credentials;
use tokio::signal::unix::Signal;
use tokio::time::timeout;

/// A change is loaded one interval after it was first seen, so that a partly written file revokes no token.
/// Further changes do not postpone that.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn reload_credentials(credentials: Option<Arc<Credentials>>, mut signal: Signal) {
    let Some(credentials) = credentials else {
        while signal.recv().await.is_some() {
            tracing::info!("SIGHUP ignored: the server has no --credentials to reload");
        }
        return;
    };
    let mut loaded_digest = credentials.get_initial_file_digest();
    let mut was_changed = false;
    loop {
        let is_requested = timeout(POLL_INTERVAL, signal.recv()).await.is_ok();
        let digest = read_files(&credentials, Credentials::compute_file_digest).await;
        let is_changed = digest != loaded_digest;
        let is_due = std::mem::replace(&mut was_changed, is_changed) && is_changed;
        if is_requested || is_due {
            (loaded_digest, was_changed) = (digest, false);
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
