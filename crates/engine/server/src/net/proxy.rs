//! Forwards the connection of a client that cannot reach one of this server's peers.
//!
//! The peer sees an ordinary client with the same access. The copy runs on the control thread, so it
//! delays no worker, and a slow reader at either end slows only its own connection.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stampede_credentials::Credentials;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::{Caller, ServerIdentity};
use stampede_protocol::id::ServerId;

use super::callback::request_callback;
use super::dialer::{connect_as, introduce_caller};
use super::forwarding::WriteBudget;
use super::handshake::{HandshakeError, Transport, configure_transport, set_checksums};
use crate::state::ServerState;

static WRITE_BUDGET: WriteBudget = WriteBudget::new();

/// A dial that takes longer than this is accompanied by a request for a callback.
const CALLBACK_DELAY: Duration = Duration::from_millis(30);
/// A target that has answered no dial for this long is dialed only once in each such interval.
const SILENT_DIAL_INTERVAL: Duration = Duration::from_millis(250);

/// Paces the dials of silent targets, because each holds one of the server's handshakes.
#[derive(Default)]
pub(crate) struct ProxyDials {
    /// For each target, the first and the last dial since it has answered one.
    unanswered: Mutex<FxHashMap<ServerId, (Instant, Instant)>>,
}

impl ProxyDials {
    fn admit_dial(&self, target: ServerId, now: Instant) -> bool {
        let mut unanswered = self.unanswered.lock().expect("a panic aborts the process");
        let (first, last) = unanswered.entry(target).or_insert((now, now));
        let is_admitted =
            now - *first < SILENT_DIAL_INTERVAL || now - *last >= SILENT_DIAL_INTERVAL;
        if is_admitted {
            *last = now;
        }
        is_admitted
    }

    fn record_answer(&self, target: ServerId) {
        self.unanswered.lock().expect("a panic aborts the process").remove(&target);
    }
}

/// Connects to the peer `target` as `caller`. The address is only what a peer once
/// announced, so no byte of the client may reach it before it has answered as `target`.
pub(super) async fn connect_target(
    state: &ServerState,
    target: ServerId,
    caller: Caller,
    offers_checksums: bool,
) -> Result<(Transport, ServerIdentity), Error> {
    let create_error = |cause: &str| {
        let message =
            format!("server {} cannot be a proxy for server {target}: {cause}", state.info.id);
        Error::new(ErrorCode::Unavailable, message)
    };
    let address = state.lock_peer_addresses().get(&target).cloned();
    let address = address.ok_or_else(|| create_error("that server is not one of its peers"))?;
    if !state.proxy_dials.admit_dial(target, Instant::now()) {
        return Err(create_error("that server does not answer"));
    }
    let tls = state.credentials.as_deref().map(match caller {
        Caller::Gateway => Credentials::get_peer_tls_config,
        _ => Credentials::get_client_tls_config,
    });
    let verify_target = |result: Result<(Transport, ServerIdentity), HandshakeError>| {
        let (transport, identity) = result.map_err(|error| create_error(&error.to_string()))?;
        if identity.info.id != target {
            return Err(create_error(&format!("server {} has its address", identity.info.id)));
        }
        Ok((transport, identity))
    };
    let mut dial = std::pin::pin!(async {
        verify_target(connect_as(caller.clone(), &address, tls, offers_checksums).await)
    });
    let mut callback = std::pin::pin!(async {
        tokio::time::sleep(CALLBACK_DELAY).await;
        let mut transport = request_callback(state, target).await?;
        set_checksums(&mut transport, offers_checksums);
        Some(verify_target(introduce_caller(caller.clone(), transport).await))
    });
    let result = tokio::select! {
        result = &mut dial => if result.is_ok() { result } else { callback.await.unwrap_or(result) },
        result = &mut callback => match result {
            Some(result) => result,
            None => dial.await,
        },
    };
    result.inspect(|_| state.proxy_dials.record_answer(target))
}

/// Copies bytes in both directions until the connection ends.
pub(super) async fn forward_bytes(
    state: Arc<ServerState>,
    client: Transport,
    target: Transport,
) -> io::Result<()> {
    configure_transport(&client, false)?;
    configure_transport(&target, false)?;
    state.proxy_count.fetch_add(1, Ordering::Relaxed);
    let result = WRITE_BUDGET.copy_bidirectional(client, target).await;
    state.proxy_count.fetch_sub(1, Ordering::Relaxed);
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_target_is_dialed_four_times_a_second_until_it_answers() {
        let (dials, start, target) = (ProxyDials::default(), Instant::now(), ServerId(2));
        let count_dials = |second: u64| {
            let times = (0..1000).map(|ms| start + Duration::from_millis(1000 * second + ms));
            times.filter(|&time| dials.admit_dial(target, time)).count()
        };
        assert_eq!([0, 1].map(count_dials), [253, 4]);
        dials.record_answer(target);
        assert_eq!(count_dials(2), 253);
    }
}
