//! Limits the concurrent uploads of a chain to what its link carries.
//!
//! Uploads that share a slow link all reach the timeout of a request together, and start again from their
//! first byte.

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

const MAX_UPLOAD_COUNT: usize = 64;
/// A third of the default timeout of a request to S3.
const SLOW_UPLOAD_DURATION: Duration = Duration::from_secs(10);

struct UploadCounts {
    running_count: usize,
    max_count: usize,
}

pub(super) struct UploadLimit {
    /// Admits the uploads in the order of their arrival.
    queue: Mutex<()>,
    counts: watch::Sender<UploadCounts>,
}

impl Default for UploadLimit {
    fn default() -> Self {
        let counts = UploadCounts { running_count: 0, max_count: MAX_UPLOAD_COUNT };
        Self { queue: Mutex::default(), counts: watch::Sender::new(counts) }
    }
}

impl UploadLimit {
    /// Runs `upload` once the limit allows it. A slow failure halves the limit, and a fast success raises it by one.
    /// The future is dropped only together with the limit.
    pub async fn run_upload<E>(
        &self,
        upload: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let turn = self.queue.lock().await;
        let has_room = |counts: &UploadCounts| counts.running_count < counts.max_count;
        self.counts.subscribe().wait_for(has_room).await.expect("the sender is alive");
        self.counts.send_modify(|counts| counts.running_count += 1);
        drop(turn);
        let start = Instant::now();
        let result = upload.await;
        self.counts.send_modify(|UploadCounts { running_count, max_count }| {
            *running_count -= 1;
            *max_count = match (&result, start.elapsed() >= SLOW_UPLOAD_DURATION) {
                (Err(_), true) => max_count.div_ceil(2),
                (Ok(()), false) => MAX_UPLOAD_COUNT.min(*max_count + 1),
                _ => *max_count,
            };
        });
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn uploads_that_share_a_slow_link_finish() {
        // The link carries one object in 3 s, and a request fails after 30 s.
        let (limit, sender_count) = (UploadLimit::default(), Cell::new(0));
        let send_object = async || {
            sender_count.set(sender_count.get() + 1);
            let transfer = async {
                for _ in 0..30 {
                    sleep(Duration::from_millis(100) * sender_count.get()).await;
                }
            };
            let result = timeout(Duration::from_secs(30), transfer).await;
            sender_count.set(sender_count.get() - 1);
            result
        };
        let upload_object = async |_| while limit.run_upload(send_object()).await.is_err() {};
        let max_duration = Duration::from_secs(30 + 3 * MAX_UPLOAD_COUNT as u64 + 1);
        timeout(max_duration, join_all((0..MAX_UPLOAD_COUNT).map(upload_object))).await.unwrap();
    }
}
