//! Dates the bytes that wait in a socket.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// The unread input of one connection.
///
/// The time since the socket was last empty would be a simpler measure, but a client with a deep
/// pipeline never lets it empty, however briefly each of its requests waits.
#[derive(Default)]
pub(super) struct Backlog {
    /// The number of bytes read so far.
    position: u64,
    /// Oldest first: a stream position, and when the bytes before it were first seen.
    arrivals: VecDeque<(u64, Timestamp)>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    /// Returns how long the oldest unread byte has waited, at least.
    pub fn get_delay(&self, now: Timestamp) -> Duration {
        self.arrivals.front().map_or(Duration::ZERO, |&(_, arrival)| now - arrival)
    }

    /// Records that the socket is readable.
    pub fn record_arrival(&mut self, now: Timestamp) {
        if self.arrivals.is_empty() {
            self.arrivals.push_back((self.position + 1, now));
        }
    }

    /// Records a read that left `unread_bytes` in the socket.
    pub fn record_read(&mut self, read_bytes: usize, unread_bytes: u64, now: Timestamp) {
        if unread_bytes == 0 {
            return self.arrivals.clear();
        }
        self.position += read_bytes as u64;
        while self.arrivals.pop_front_if(|(end, _)| *end <= self.position).is_some() {}
        let end = self.position + unread_bytes;
        if self.arrivals.back().is_none_or(|&(known_end, _)| known_end < end) {
            self.arrivals.push_back((end, now));
        }
    }

    /// Counts all unread bytes as having arrived at `now`.
    pub fn restart_delay(&mut self, now: Timestamp) {
        self.arrivals.iter_mut().for_each(|(_, arrival)| *arrival = now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads 100 bytes every microsecond, while the backlog follows `get_unread_bytes`.
    fn measure_delay_us(get_unread_bytes: impl Fn(u64) -> u64) -> u128 {
        let mut backlog = Backlog::default();
        backlog.record_arrival(Timestamp(0));
        (0..1000)
            .for_each(|time| backlog.record_read(100, get_unread_bytes(time), Timestamp(time)));
        backlog.get_delay(Timestamp(1000)).as_micros()
    }

    #[test]
    fn delay_is_constant_for_a_full_pipeline_and_grows_under_overload() {
        assert_eq!(measure_delay_us(|_| 0), 0);
        assert_eq!(measure_delay_us(|_| 300), 3);
        assert_eq!(measure_delay_us(|time| 100 * (time + 1)), 500);
    }
}
