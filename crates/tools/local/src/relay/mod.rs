//! A TCP relay that delays every byte, which gives a local cluster the round trip of a network.

mod forwarder;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tokio::net::TcpListener;

pub use self::forwarder::Forwarder;

/// Behind a relay, a server listens on this host, and advertises the same port on `127.0.0.1`.
const SERVER_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const CONNECT_INTERVAL: Duration = Duration::from_millis(2);

/// Returns where the server listens whose relay has the loopback `address`.
pub(crate) fn get_server_address(address: &str) -> SocketAddr {
    let address: SocketAddr = address.parse().expect("a reserved address is valid");
    (SERVER_HOST, address.port()).into()
}

/// Assigns connections to [`Forwarder`]s in turn. Those end when this value is dropped.
#[derive(Debug, Default)]
pub struct Relay {
    forwarders: Vec<(mpsc::Sender<[TcpStream; 2]>, mio::Waker)>,
    connection_count: AtomicUsize,
}

impl Relay {
    /// Adds a forwarder with the one-way `delay`, which the caller runs on a thread.
    pub fn add_forwarder(&mut self, delay: Duration) -> io::Result<Forwarder> {
        let (sender, receiver) = mpsc::channel();
        let (forwarder, waker) = Forwarder::new(delay, receiver)?;
        self.forwarders.push((sender, waker));
        Ok(forwarder)
    }

    /// Returns the number of forwarders.
    pub fn get_forwarder_count(&self) -> usize {
        self.forwarders.len()
    }

    /// Returns the two ends of a new connection through the next forwarder.
    pub fn create_connection(&self) -> io::Result<[TcpStream; 2]> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?;
        let ends = [TcpStream::connect(address)?, TcpStream::connect(address)?];
        ends.iter().try_for_each(|end| end.set_nodelay(true))?;
        self.assign_streams([listener.accept()?.0, listener.accept()?.0])?;
        Ok(ends)
    }

    fn assign_streams(&self, streams: [TcpStream; 2]) -> io::Result<()> {
        let index = self.connection_count.fetch_add(1, Ordering::Relaxed);
        let (sender, waker) = &self.forwarders[index % self.forwarders.len()];
        sender
            .send(streams)
            .map_err(|_| io::Error::other("a forwarder of the relay has failed"))?;
        waker.wake()
    }

    /// Relays the connections to `address` until it fails. The port is open only while the server's is,
    /// because a refused connection tells the other servers that the process has ended.
    pub(crate) async fn serve_address(self: Arc<Self>, address: String) -> io::Result<()> {
        let connect_to_server = || tokio::net::TcpStream::connect(get_server_address(&address));
        loop {
            while connect_to_server().await.is_err() {
                tokio::time::sleep(CONNECT_INTERVAL).await;
            }
            let listener = TcpListener::bind(&address).await?;
            loop {
                let (client, _) = listener.accept().await?;
                let Ok(server) = connect_to_server().await else { break };
                self.assign_streams([client.into_std()?, server.into_std()?])?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::time::Instant;

    use super::*;

    #[test]
    fn bytes_and_the_end_of_a_stream_arrive_in_order_after_the_delay() {
        const DELAY: Duration = Duration::from_millis(20);
        let mut relay = Relay::default();
        let forwarder = relay.add_forwarder(DELAY).unwrap();
        let thread = std::thread::spawn(move || forwarder.forward_bytes());
        let [mut first, mut second] = relay.create_connection().unwrap();

        let start_time = Instant::now();
        second.write_all(&[1]).unwrap();
        first.read_exact(&mut [0]).unwrap();
        assert!(start_time.elapsed() >= DELAY);

        // This exceeds the forwarder's queue.
        let expected = Vec::from_iter(0..251).repeat(50_000);
        let mut received = Vec::new();
        std::thread::scope(|scope| {
            scope.spawn(|| second.read_to_end(&mut received).unwrap());
            first.write_all(&expected).unwrap();
            drop(first);
        });
        assert!(received == expected);
        drop(relay);
        thread.join().unwrap().unwrap();
    }
}
