//! Keeps a slow name service from failing connection attempts.
//!
//! Each attempt looks its host up again, because a restarted server may have moved. A lookup outlasts
//! the attempt that started it, and while lookups are slow the attempts use the last answer.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::watch;

/// A longer lookup probably waits for a silent nameserver, which takes seconds.
const SLOW_LOOKUP_DURATION: Duration = Duration::from_millis(250);

/// Returns the addresses of a `host:port`. It blocks, so it runs in a thread.
pub(crate) type LookUpHost = fn(&str) -> io::Result<Vec<SocketAddr>>;
pub(crate) const SYSTEM_LOOKUP: LookUpHost = |name| name.to_socket_addrs().map(Iterator::collect);

/// The lookups of one host, of which one runs at a time.
#[derive(Default)]
pub(crate) struct HostLookup {
    running_since: Option<Instant>,
    last_duration: Duration,
    last_result: Option<Result<Vec<SocketAddr>, String>>,
}

impl HostLookup {
    /// Runs `look_up` in a new thread, unless a lookup is running. It must lead to [`Self::finish_lookup`].
    pub fn start_lookup(&mut self, look_up: impl FnOnce() + Send + 'static) -> io::Result<()> {
        if self.running_since.is_none() {
            std::thread::Builder::new().name("stampede-resolver".into()).spawn(look_up)?;
            self.running_since = Some(Instant::now());
        }
        Ok(())
    }

    pub fn finish_lookup(&mut self, result: &io::Result<Vec<SocketAddr>>) {
        self.last_duration =
            self.running_since.take().map_or(Duration::ZERO, |start| start.elapsed());
        self.last_result = Some(result.as_ref().cloned().map_err(io::Error::to_string));
    }

    /// Returns the last answer, if the lookup that gave it or the running one is slow.
    pub fn get_fallback_addresses(&self) -> Option<Vec<SocketAddr>> {
        let duration = self.running_since.map_or(Duration::ZERO, |start| start.elapsed());
        let is_slow = duration.max(self.last_duration) >= SLOW_LOOKUP_DURATION;
        self.last_result.clone()?.ok().filter(|_| is_slow)
    }
}

/// Returns the addresses of `host_and_port`. Dropping the future does not discard the answer.
pub(crate) async fn resolve_address(
    host_and_port: &str,
    look_up_host: LookUpHost,
) -> io::Result<Vec<SocketAddr>> {
    static LOOKUPS: Mutex<BTreeMap<String, watch::Sender<HostLookup>>> =
        Mutex::new(BTreeMap::new());

    if let Ok(address) = host_and_port.parse() {
        return Ok(vec![address]);
    }
    let name = host_and_port.to_owned();
    let shared = LOOKUPS
        .lock()
        .unwrap_or_else(PoisonError::into_inner)
        .entry(name.clone())
        .or_default()
        .clone();
    let (sender, mut receiver, mut start_result) = (shared.clone(), shared.subscribe(), Ok(()));
    shared.send_modify(|lookup| {
        start_result = lookup.start_lookup(move || {
            let result = look_up_host(&name);
            sender.send_modify(|lookup| lookup.finish_lookup(&result));
        });
    });
    start_result?;
    let started_at = receiver.borrow().running_since;
    loop {
        {
            let lookup = receiver.borrow_and_update();
            let has_finished = lookup.running_since.is_none() || lookup.running_since != started_at;
            if let Some(result) = lookup.last_result.clone().filter(|_| has_finished) {
                return result.map_err(io::Error::other);
            }
            if let Some(addresses) = lookup.get_fallback_addresses() {
                return Ok(addresses);
            }
        }
        _ = tokio::time::timeout(SLOW_LOOKUP_DURATION, receiver.changed()).await;
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::atomic::{AtomicU16, Ordering};

    use tokio::time::timeout;

    use super::*;

    fn create_answer(port: u16) -> Vec<SocketAddr> {
        vec![(Ipv4Addr::LOCALHOST, port).into()]
    }

    #[tokio::test]
    async fn attempts_that_are_shorter_than_every_lookup_get_an_answer() {
        let look_up_slowly: LookUpHost = |_| {
            std::thread::sleep(2 * SLOW_LOOKUP_DURATION);
            Ok(create_answer(1))
        };
        let started_at = Instant::now();
        while timeout(Duration::ZERO, resolve_address("slow.test:1", look_up_slowly)).await.is_err()
        {
            assert!(started_at.elapsed() < Duration::from_secs(30), "no attempt got an answer");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    #[tokio::test]
    async fn last_answer_is_used_while_a_lookup_hangs() {
        static LOOKUP_COUNT: AtomicU16 = AtomicU16::new(0);
        let look_up_host: LookUpHost = |_| match LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed) {
            0 => Ok(create_answer(1)),
            _ => loop {
                std::thread::park();
            },
        };
        for _ in 0..3 {
            let lookup = resolve_address("hanging.test:1", look_up_host);
            let result = timeout(Duration::from_secs(30), lookup).await;
            assert_eq!(result.unwrap().unwrap(), create_answer(1));
        }
    }
}
