//! The output that has not been written yet, by connection.

use std::hash::Hash;

use rustc_hash::FxHashMap;
use stampede_protocol::time::Timestamp;

use crate::{SendPolicy, Urgency};

/// The capacity that a buffer keeps between writes.
const MAX_IDLE_CAPACITY_BYTES: usize = 1 << 20;
/// The queues after this many keep less, because there can be one for each client.
const LARGE_QUEUE_COUNT: usize = 16;
const SMALL_CAPACITY_BYTES: usize = 64 << 10;
/// A scan of this many queues is faster than a hash lookup.
const SCANNED_COUNT: usize = 4;

/// The output for one connection.
pub struct SendQueue<K> {
    /// Identifies the connection.
    pub key: K,
    /// Whole frames.
    pub frames: Vec<u8>,
    /// How soon `frames` are needed.
    pub urgency: Urgency,
    /// The time of the last write, or zero if the connection is idle.
    written_at: Timestamp,
}

impl<K> SendQueue<K> {
    /// Empties the queue, whose frames were written or passed on.
    pub fn clear_frames(&mut self) {
        self.frames.clear();
        self.frames.shrink_to(MAX_IDLE_CAPACITY_BYTES);
        self.urgency = Urgency::default();
    }
}

/// The queues of the connections that have output or were written recently.
#[derive(Default)]
pub struct SendQueues<K> {
    indexes: FxHashMap<K, usize>,
    /// The first `indexes.len()` elements are in use. The others keep their capacity for reuse.
    queues: Vec<SendQueue<K>>,
}

impl<K: Copy + Eq + Hash> SendQueues<K> {
    /// Returns the queue of `key`, and creates it if necessary.
    #[inline(always)]
    pub fn get_queue(&mut self, key: K) -> &mut SendQueue<K> {
        let mut scanned = self.queues[..self.indexes.len().min(SCANNED_COUNT)].iter();
        match scanned.position(|queue| queue.key == key) {
            Some(index) => &mut self.queues[index],
            None => self.find_or_add_queue(key),
        }
    }

    fn find_or_add_queue(&mut self, key: K) -> &mut SendQueue<K> {
        let unused_index = self.indexes.len();
        let index = *self.indexes.entry(key).or_insert_with(|| {
            match self.queues.get_mut(unused_index) {
                Some(queue) => queue.key = key,
                None => self.queues.push(SendQueue {
                    key,
                    frames: Vec::new(),
                    urgency: Urgency::default(),
                    written_at: Timestamp(0),
                }),
            }
            unused_index
        });
        &mut self.queues[index]
    }

    /// Iterates over the queues that have output.
    pub fn iterate_nonempty(&mut self) -> impl Iterator<Item = &mut SendQueue<K>> {
        self.queues[..self.indexes.len()].iter_mut().filter(|queue| !queue.frames.is_empty())
    }

    /// Frees the large buffers that hold no output.
    pub fn release_memory(&mut self) {
        for queue in self.queues.iter_mut().take(LARGE_QUEUE_COUNT) {
            if queue.frames.is_empty() && queue.frames.capacity() > SMALL_CAPACITY_BYTES {
                queue.frames = Vec::new();
            }
        }
    }

    /// Passes the output that is due to `write`. Returns when more is.
    pub fn write_due_output(
        &mut self,
        policy: &mut SendPolicy,
        now: Timestamp,
        mut write: impl FnMut(K, &mut Vec<u8>),
    ) -> Timestamp {
        let idle_until = now - policy.get_max_hold();
        let mut deadline = Timestamp::NEVER;
        let mut kept_count = 0;
        for index in 0..self.indexes.len() {
            let queue = &mut self.queues[index];
            let due_time =
                policy.compute_due_time(queue.frames.len(), queue.urgency, queue.written_at);
            if due_time <= now {
                policy.record_write(queue.frames.len());
                write(queue.key, &mut queue.frames);
                queue.clear_frames();
                queue.written_at = now;
            } else {
                deadline = deadline.min(due_time);
            }
            if queue.frames.is_empty() && queue.written_at <= idle_until {
                queue.written_at = Timestamp(0);
            } else {
                self.queues.swap(kept_count, index);
                kept_count += 1;
            }
        }
        for queue in self.queues[..self.indexes.len()].iter_mut().skip(LARGE_QUEUE_COUNT) {
            queue.frames.shrink_to(SMALL_CAPACITY_BYTES.max(2 * queue.frames.len()));
        }
        if kept_count < self.indexes.len() {
            self.indexes.clear();
            self.indexes.extend(self.queues[..kept_count].iter().map(|queue| queue.key).zip(0..));
        }
        deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_queues_keep_the_capacity_of_a_large_response() {
        let mut queues = SendQueues::default();
        for key in 0..200 {
            queues.get_queue(key).frames.reserve(MAX_IDLE_CAPACITY_BYTES);
        }
        queues.write_due_output(&mut SendPolicy::default(), Timestamp(1_000_000), |_, _| {});
        let capacity_bytes: usize = queues.queues.iter().map(|queue| queue.frames.capacity()).sum();
        assert!(capacity_bytes < 32 << 20, "the queues keep {capacity_bytes} bytes");
        queues.release_memory();
        assert!(queues.queues.iter().all(|queue| queue.frames.capacity() <= SMALL_CAPACITY_BYTES));
    }
}
