//! Resolves host names, and orders their addresses. Both outlast a single connection attempt.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use mio::Waker;

use crate::host_lookup::{HostLookup, LookUpHost, SYSTEM_LOOKUP};

type Resolution = (String, io::Result<Vec<SocketAddr>>);

#[derive(Default)]
struct Host {
    lookup: HostLookup,
    /// The addresses at which the last connection was not established, the latest one last.
    failed_addresses: Vec<SocketAddr>,
}

impl Host {
    fn sort_addresses(&self, addresses: &mut [SocketAddr]) {
        addresses
            .sort_by_key(|address| self.failed_addresses.iter().position(|other| other == address));
    }
}

pub(super) struct Resolver {
    /// Keyed by `host:port`.
    hosts: BTreeMap<String, Host>,
    waker: Arc<Waker>,
    resolutions: (mpsc::Sender<Resolution>, mpsc::Receiver<Resolution>),
    pub look_up_host: LookUpHost,
}

impl Resolver {
    pub fn new(waker: Waker) -> Self {
        Self {
            hosts: BTreeMap::new(),
            waker: Arc::new(waker),
            resolutions: mpsc::channel(),
            look_up_host: SYSTEM_LOOKUP,
        }
    }

    /// Starts a lookup of `name` unless one is running. Returns `None` if the caller must wait for it.
    pub fn resolve_host(&mut self, name: &str) -> io::Result<Option<Vec<SocketAddr>>> {
        if let Ok(address) = name.parse() {
            return Ok(Some(vec![address]));
        }
        let host = self.hosts.entry(name.to_owned()).or_default();
        let (sender, waker) = (self.resolutions.0.clone(), self.waker.clone());
        let (name, look_up_host) = (name.to_owned(), self.look_up_host);
        host.lookup.start_lookup(move || {
            let addresses = look_up_host(&name);
            // Either call fails only if the client has been dropped.
            let _ = sender.send((name, addresses));
            let _ = waker.wake();
        })?;
        let mut addresses = host.lookup.get_fallback_addresses();
        host.sort_addresses(addresses.as_deref_mut().unwrap_or_default());
        Ok(addresses)
    }

    /// Returns the next finished lookup, with its addresses in the order in which to try them.
    pub fn poll_resolution(&mut self) -> Option<Resolution> {
        let (name, mut result) = self.resolutions.1.try_recv().ok()?;
        let host = self.hosts.entry(name.clone()).or_default();
        host.lookup.finish_lookup(&result);
        if let Ok(addresses) = &mut result {
            host.failed_addresses.retain(|address| addresses.contains(address));
            host.sort_addresses(addresses);
        }
        Some((name, result))
    }

    /// Records whether the connection to `address` of `name`, which has ended, was established.
    pub fn record_connection(&mut self, name: &str, address: SocketAddr, was_established: bool) {
        if let Some(host) = self.hosts.get_mut(name) {
            host.failed_addresses.retain(|other| *other != address);
            host.failed_addresses.extend((!was_established).then_some(address));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpListener};
    use std::time::{Duration, Instant};

    use super::*;
    use crate::{ClientOptions, PollClient};

    /// Resolves `"FIRST_PORT.test:SECOND_PORT"` to those two loopback ports.
    fn parse_ports(name: &str) -> io::Result<Vec<SocketAddr>> {
        Ok(name
            .split(".test:")
            .map(|port| (Ipv4Addr::LOCALHOST, port.parse().unwrap()).into())
            .collect())
    }

    /// Runs a client of two listeners, which never answer, until it connects to the one at `index`.
    fn wait_for_connection(look_up_host: fn(&str) -> io::Result<Vec<SocketAddr>>, index: usize) {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = listeners.each_ref().map(|listener| listener.local_addr().unwrap().port());
        let mut options = ClientOptions::new([format!("{}.test:{}", ports[0], ports[1])]);
        options.settings.connection_timeout = Duration::from_millis(100);
        let mut client = PollClient::new(options).unwrap();
        client.sockets.resolver.look_up_host = look_up_host;
        let (started_at, timeout) = (Instant::now(), Duration::from_secs(30));
        client.get_machine().await_readiness(Some(timeout), ());
        listeners[index].set_nonblocking(true).unwrap();
        while listeners[index].accept().is_err() {
            assert!(started_at.elapsed() < timeout, "listener {index} got no connection");
            client.poll(Some(Duration::from_millis(5))).unwrap();
        }
    }

    #[test]
    fn address_behind_a_silent_one_is_tried() {
        wait_for_connection(parse_ports, 1);
    }

    #[test]
    fn lookup_may_outlast_the_connection_timeout() {
        let look_up_slowly = |name: &str| {
            std::thread::sleep(Duration::from_millis(500));
            parse_ports(name)
        };
        wait_for_connection(look_up_slowly, 0);
    }
}
