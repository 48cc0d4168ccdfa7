//! What the kernel has measured of a connection.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ConnectionTiming {
    /// The time that the connection has spent in the listen queue, if nothing has been written to it.
    pub queue_time: Duration,
    pub round_trip: Duration,
    /// The time since the last byte arrived.
    pub input_age: Duration,
}

/// Reads the timing of `socket`.
#[expect(unsafe_code, reason = "TCP_INFO has no safe wrapper")]
pub(super) fn read_timing(socket: &impl AsRawFd) -> io::Result<ConnectionTiming> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let value = (&raw mut info).cast();
    // SAFETY: `socket` is open, and the kernel writes at most the `length` bytes of `info`.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut length)
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(ConnectionTiming {
        // Until the first write, this counts from the establishment of the connection.
        queue_time: Duration::from_millis(info.tcpi_last_data_sent.into()),
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        input_age: Duration::from_millis(info.tcpi_last_data_recv.into()),
    })
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn queue_time_counts_from_the_connect_although_bytes_arrive_later() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let start = std::time::Instant::now();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let delay = Duration::from_millis(200);
        tokio::time::sleep(delay).await;
        caller.write_all(&[0]).await.unwrap();
        let timing = read_timing(&listener.accept().await.unwrap().0).unwrap();
        assert!((delay / 2..start.elapsed() + delay).contains(&timing.queue_time), "{timing:?}");
    }
}
