//! Accepts connections within their limit, and spreads them over the gateway's threads.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stampede_client::{Error, ErrorCode};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::budget::MemoryBudget;
use crate::connections::ConnectionTable;
use crate::thread::{AcceptedSocket, GatewayThread};

/// How often the timeouts below are checked.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The longest wait for a client to read a response and send the next headers. It exceeds the usual
/// idle timeout of load balancers, 60 s, so that they close first.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(120);
/// The same for a client that holds memory which another request was refused.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The descriptors of connections that are closing, or that exist only to receive a refusal.
const SPARE_DESCRIPTOR_COUNT: usize = 16;

pub(crate) async fn accept_connections(
    listener: TcpListener,
    threads: &[GatewayThread],
    table: &Arc<ConnectionTable>,
    max_connection_count: usize,
) -> Infallible {
    let descriptors = Arc::new(Semaphore::new(max_connection_count + SPARE_DESCRIPTOR_COUNT));
    let mut threads = threads.iter().cycle();
    loop {
        let descriptor = acquire_descriptor(&descriptors, table).await;
        let socket = match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let is_full = || table.count_connections() >= max_connection_count;
        if is_full() {
            table.evict_least_recently_used();
        }
        let refusal = is_full().then(|| {
            let message =
                format!("the server is at its limit of {max_connection_count} HTTP connections");
            Error::new(ErrorCode::Overloaded, message)
        });
        let registration = table.register_connection();
        let thread = threads.next().expect("the gateway has a thread");
        thread.assign_socket(AcceptedSocket { socket, refusal, registration, descriptor });
    }
}

async fn acquire_descriptor(
    descriptors: &Arc<Semaphore>,
    table: &ConnectionTable,
) -> OwnedSemaphorePermit {
    loop {
        match timeout(ACCEPT_RETRY_DELAY, Arc::clone(descriptors).acquire_owned()).await {
            Ok(permit) => return permit.expect("the semaphore is never closed"),
            Err(_) => table.evict_least_recently_used(),
        }
    }
}

/// Closes the connections whose clients take too long. One timer serves all of them.
pub(crate) async fn enforce_timeouts(table: &ConnectionTable, budget: &MemoryBudget) -> Infallible {
    loop {
        sleep(TICK_INTERVAL).await;
        table.evict_waiting(Instant::now(), CLIENT_TIMEOUT, 0);
        if budget.take_refusal() {
            table.evict_half_closed(1);
            table.evict_waiting(Instant::now(), STALL_TIMEOUT, 1);
        }
    }
}
