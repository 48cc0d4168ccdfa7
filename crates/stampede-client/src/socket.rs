//! The TCP options of every connection, between servers too.

use std::io;
use std::net::SocketAddr;

use socket2::{Domain, Socket, Type};

use crate::host_lookup::{SYSTEM_LOOKUP, resolve_address};

/// Creates a non-blocking socket for small, latency-sensitive writes. Connections that a listener
/// accepts inherit its options.
pub fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    // BBR paces writes, and cuts its window to 4 packets for 200 ms in every 10 s. Reno is always
    // permitted. The choice must precede the handshake. See `journal/decisions/flush-policy.md`.
    #[cfg(target_os = "linux")]
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno")).ok();
    }
    #[cfg(target_os = "linux")]
    shorten_retransmission_timeout(&socket);
    Ok(socket)
}

/// By default a lost packet can stall its connection for 200 ms, which is the failure timeout, and
/// three losses in a row for 1.4 s. A kernel that lacks an option keeps its default. See
/// `journal/decisions/partial-partitions.md`.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "TCP_RTO_MIN_US has no safe wrapper")]
fn shorten_retransmission_timeout(socket: &Socket) {
    use std::os::fd::AsRawFd;
    /// The option exists since Linux 6.15.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let timeout_us: libc::c_int = 20_000;
    let (value, length) = ((&raw const timeout_us).cast(), size_of_val(&timeout_us) as _);
    // SAFETY: `socket` is open, and the kernel only reads the `length` bytes of `timeout_us`.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length)
    };
    socket.set_tcp_thin_linear_timeouts(true).ok();
}

/// Connects a socket from [`create_socket`] to the first address of `host_and_port` that accepts
/// within `timeout`. It resolves the name on every call, because a restarted server may have moved.
pub async fn connect_socket(
    host_and_port: &str,
    timeout: std::time::Duration,
) -> io::Result<tokio::net::TcpStream> {
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no address");
    for address in resolve_address(host_and_port, SYSTEM_LOOKUP).await? {
        let attempt = async {
            let socket = tokio::net::TcpSocket::from_std_stream(create_socket(address)?.into());
            tokio::time::timeout(timeout, socket.connect(address)).await?
        };
        match attempt.await {
            Ok(stream) => return Ok(stream),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Starts to connect a socket from [`create_socket`]. It becomes writable when that has ended.
///
/// Closing it, or the end of the process, discards unacknowledged bytes. The kernel would otherwise
/// retransmit requests for minutes after their callers have given up.
pub fn start_connecting(address: SocketAddr) -> io::Result<mio::net::TcpStream> {
    let socket = create_socket(address)?;
    socket.set_linger(Some(std::time::Duration::ZERO))?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(mio::net::TcpStream::from_std(socket.into())),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn closed_client_socket_resets_its_connection() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = start_connecting(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        drop(client);
        let result = server.read(&mut [0]).map_err(|error| error.kind());
        assert_eq!(result, Err(io::ErrorKind::ConnectionReset));
    }
}
