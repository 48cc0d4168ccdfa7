//! Chooses loopback ports that no other local cluster takes, even while their server is down.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use tokio::net::TcpSocket;

use crate::error::LocalError;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped server.
const PORT_RANGE: Range<u16> = 10_000..32_000;
const MAX_ATTEMPT_COUNT: usize = 1000;

/// For each reserved TCP port, the UDP port with its number. That is a lock between all processes
/// of the machine, and it does not keep a server from listening.
#[derive(Debug, Default)]
pub(crate) struct PortReservations(Vec<UdpSocket>);

impl PortReservations {
    /// Reserves a random port, and returns its `host:port`.
    pub fn reserve_free_address(&mut self) -> Result<String, LocalError> {
        (0..MAX_ATTEMPT_COUNT)
            .map(|_| format!("{}:{}", Ipv4Addr::LOCALHOST, rand::random_range(PORT_RANGE)))
            .find(|address| self.try_reserve(address))
            .ok_or(LocalError::NoFreePort)
    }

    /// Reserves `address` unless it is reserved or in use. Returns whether it did.
    pub fn try_reserve(&mut self, address: &str) -> bool {
        let lock = address.parse().ok().and_then(|address| lock_port(address).ok());
        lock.map(|lock| self.0.push(lock)).is_some()
    }
}

fn lock_port(address: SocketAddr) -> io::Result<UdpSocket> {
    let lock = UdpSocket::bind(address)?;
    // The probe must not listen. A child that another thread forks keeps a copy of it until its
    // `exec`, and a listening copy would make the server's `bind` fail.
    let probe = TcpSocket::new_v4()?;
    probe.set_reuseaddr(true)?;
    probe.bind(address)?;
    Ok(lock)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_is_refused_while_it_is_reserved_or_in_use() {
        let (mut first, mut second) = (PortReservations::default(), PortReservations::default());
        let address = first.reserve_free_address().unwrap();
        assert!(!second.try_reserve(&address));
        let listener = std::net::TcpListener::bind(&address).unwrap();
        drop(first);
        assert!(!second.try_reserve(&address));
        drop(listener);
        assert!(second.try_reserve(&address));
    }
}
