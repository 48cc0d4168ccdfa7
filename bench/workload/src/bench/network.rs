//! Runs the relay of `--round-trip-us` on its own CPUs, and measures the round trip that it gives.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use stampede_local::Relay;
use tokio::task::JoinHandle;

use crate::error::BenchError;
use crate::load::cpu::pin_thread;
use crate::load::{Histogram, Quantiles, spawn_pinned};

const PROBE_INTERVAL: Duration = Duration::from_millis(1);

/// Starts one forwarder on each of `cpus`, or an unpinned one if there are none.
pub(super) fn start_relay(round_trip: Duration, cpus: &[usize]) -> io::Result<Relay> {
    let mut relay = Relay::default();
    for index in 0..cpus.len().max(1) {
        let (forwarder, cpu) = (relay.add_forwarder(round_trip / 2)?, cpus.get(index).copied());
        std::thread::Builder::new().name(format!("relay-{index}")).spawn(move || {
            pin_thread(cpu.as_slice());
            // A failure closes the probe's connection, which fails the run.
            forwarder.forward_bytes()
        })?;
    }
    Ok(relay)
}

/// Sends a byte back and forth through each forwarder in turn.
pub(super) struct RoundTripProbe {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<io::Result<Histogram>>,
}

impl RoundTripProbe {
    pub fn start(relay: &Relay, cpus: &[usize]) -> io::Result<Self> {
        let connections = (0..relay.get_forwarder_count()).map(|_| relay.create_connection());
        let connections = connections.collect::<io::Result<Vec<_>>>()?;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = spawn_pinned(cpus.to_vec(), move || {
            let mut round_trips = Histogram::default();
            let is_running =
                || stop_receiver.recv_timeout(PROBE_INTERVAL) == Err(RecvTimeoutError::Timeout);
            for ends in connections.iter().cycle().take_while(|_| is_running()) {
                round_trips.record_sample(measure_round_trip(ends)?.as_micros() as u32);
            }
            Ok(round_trips)
        });
        Ok(Self { stop_sender, thread })
    }

    /// Returns the round trips in milliseconds.
    pub async fn finish(self) -> Result<Quantiles, BenchError> {
        drop(self.stop_sender);
        Ok(self.thread.await??.compute_quantiles_ms())
    }
}

fn measure_round_trip([first, second]: &[TcpStream; 2]) -> io::Result<Duration> {
    let start_time = Instant::now();
    for (mut sender, mut receiver) in [(first, second), (second, first)] {
        sender.write_all(&[0])?;
        receiver.read_exact(&mut [0])?;
    }
    Ok(start_time.elapsed())
}
