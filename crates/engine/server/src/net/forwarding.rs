//! Copies the bytes of forwarded connections, within a bound on the buffers that blocked ones hold.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;

/// A connection keeps the large buffer only while its reads fill it.
const MIN_BUFFER_BYTES: usize = 2 << 10;
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// A write that is blocked for this long is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A blocked write holds about 256 KiB, with the buffers of its two TLS streams.
const MAX_BLOCKED_COUNT: usize = 512;
const MAX_STALLED_COUNT: usize = 128;

/// The writes that may wait for their readers. The connection of any further one is closed.
pub(super) struct WriteBudget {
    blocked: Semaphore,
    stalled: Semaphore,
}

impl WriteBudget {
    pub const fn new() -> Self {
        Self {
            blocked: Semaphore::const_new(MAX_BLOCKED_COUNT),
            stalled: Semaphore::const_new(MAX_STALLED_COUNT),
        }
    }

    /// Copies bytes in both directions until the connection ends.
    pub async fn copy_bidirectional(
        &self,
        client: impl AsyncRead + AsyncWrite,
        target: impl AsyncRead + AsyncWrite,
    ) -> io::Result<()> {
        let ((client_input, client_output), (target_input, target_output)) =
            (tokio::io::split(client), tokio::io::split(target));
        tokio::try_join!(
            self.copy_bytes(client_input, target_output),
            self.copy_bytes(target_input, client_output)
        )
        .map(drop)
    }

    async fn copy_bytes(
        &self,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(MIN_BUFFER_BYTES);
        while input.read_buf(&mut buffer).await? > 0 {
            self.await_write(async {
                output.write_all(&buffer).await?;
                output.flush().await
            })
            .await?;
            let capacity =
                if buffer.len() < MIN_BUFFER_BYTES { MIN_BUFFER_BYTES } else { MAX_BUFFER_BYTES };
            buffer.clear();
            buffer.shrink_to(capacity);
            buffer.reserve_exact(capacity);
        }
        self.await_write(output.shutdown()).await
    }

    async fn await_write(&self, write: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        // A yield for the runtime's fairness must not count as a blocked write.
        let write = tokio::task::unconstrained(write);
        let hold_permits = async {
            let _blocked = self.blocked.try_acquire().ok()?;
            tokio::time::sleep(STALL_TIMEOUT).await;
            let _stalled = self.stalled.try_acquire().ok()?;
            std::future::pending::<Option<()>>().await
        };
        tokio::select! {
            biased;
            result = write => result,
            _ = hold_permits => Err(io::Error::other("too many forwarded connections are blocked")),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};
    use tokio::task::JoinHandle;

    use super::*;

    /// Returns a client that has 100 bytes to read, its target, and the task that connects them.
    async fn block_connection(
        budget: &'static WriteBudget,
    ) -> (DuplexStream, DuplexStream, JoinHandle<io::Result<()>>) {
        let ((client, client_side), (mut target, target_side)) = (duplex(1), duplex(100));
        target.write_all(&[7; 100]).await.unwrap();
        (client, target, tokio::spawn(budget.copy_bidirectional(client_side, target_side)))
    }

    #[tokio::test(start_paused = true)]
    async fn blocked_connections_are_closed_only_beyond_the_budget() {
        static BUDGET: WriteBudget = WriteBudget::new();
        let mut connections = Vec::new();
        for _ in 0..2 * MAX_BLOCKED_COUNT {
            connections.push(block_connection(&BUDGET).await);
        }
        for (delay, expected_count) in
            [(STALL_TIMEOUT / 2, MAX_BLOCKED_COUNT), (100 * STALL_TIMEOUT, MAX_STALLED_COUNT)]
        {
            tokio::time::sleep(delay).await;
            connections.retain(|(.., task)| !task.is_finished());
            assert_eq!(connections.len(), expected_count);
        }
        for (mut client, target, _) in connections {
            drop(target);
            let mut received = Vec::new();
            client.read_to_end(&mut received).await.unwrap();
            assert_eq!(received, [7; 100]);
        }
        assert_eq!(BUDGET.blocked.available_permits(), MAX_BLOCKED_COUNT);
    }
}
