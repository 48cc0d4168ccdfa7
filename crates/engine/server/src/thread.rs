//! Threads whose result a task can await.

use std::io;

use tokio::sync::oneshot;

/// Returns a receiver for the result of `run`, which an asynchronous task can wait for.
pub(crate) fn spawn_thread<T: Send + 'static>(
    name: String,
    run: impl FnOnce() -> T + Send + 'static,
) -> io::Result<oneshot::Receiver<T>> {
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().name(name).spawn(move || drop(sender.send(run())))?;
    Ok(receiver)
}
