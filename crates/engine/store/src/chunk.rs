//! Memory from the operating system, in chunks of one huge page.
//!
//! The kernel clears a huge page without being preemptible. That takes some 100 us on hardware, but
//! several milliseconds where a hypervisor must first supply the memory, and it stalls whichever
//! worker shares the processor. A server that observes this while it serves uses small pages for a
//! time, although they slow lookups down (see `journal/decisions/row-store.md`).
#![allow(unsafe_code)]

use std::alloc::{Layout, handle_alloc_error};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, ptr, thread};

use cpu_time::ThreadTime;

/// The size and alignment of a chunk: one huge page.
pub(crate) const CHUNK_BYTES: usize = 2 << 20;
/// The address space that is mapped at once.
const REGION_BYTES: usize = 128 * CHUNK_BYTES;
const SMALL_PAGE_BYTES: usize = 4 << 10;
/// The number of resident chunks that each prefaulting thread keeps ready.
const RESERVE_CHUNK_COUNT: usize = 8;

/// The memory that a prefaulting thread touches before it yields the processor.
const TOUCH_STEP_BYTES: usize = 16 * SMALL_PAGE_BYTES;
/// A step that takes no longer than this has found its pages resident.
const MIN_FAULT_TIME: Duration = Duration::from_micros(5);
/// A page fault that takes longer is slow.
const MAX_FAULT_TIME: Duration = Duration::from_millis(1);
/// The time without huge pages after a slow fault. Each one multiplies it by [`BACKOFF_FACTOR`].
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(60);
const BACKOFF_FACTOR: u32 = 8;
/// Each fast fault multiplies the backoff by this, so about a hundred make up for a slow one.
const RECOVERY_FACTOR: f32 = 0.98;

static BACKOFF: Mutex<Backoff> = Mutex::new(Backoff::NEW);
static IS_AVOIDING_STALLS: AtomicBool = AtomicBool::new(false);
static PREFAULTED_CHUNKS: Mutex<Option<Receiver<usize>>> = Mutex::new(None);
static ADDRESS_SPACE: Mutex<AddressSpace> =
    Mutex::new(AddressSpace { released_chunks: Vec::new(), unused_range: 0..0 });

/// The chunks that are mapped but not resident. Nothing is ever unmapped.
struct AddressSpace {
    released_chunks: Vec<usize>,
    unused_range: Range<usize>,
}

/// Limits the rate of slow faults. A host that is slow only at first, or rarely, still gets huge pages.
struct Backoff {
    end: Option<Instant>,
    next_duration: Duration,
}

impl Backoff {
    const NEW: Self = Self { end: None, next_duration: MIN_BACKOFF };

    fn record_slow_fault(&mut self, now: Instant) {
        self.end = Some(now + self.next_duration);
        self.next_duration = MAX_BACKOFF.min(BACKOFF_FACTOR * self.next_duration);
    }

    fn record_fast_fault(&mut self) {
        self.next_duration = MIN_BACKOFF.max(self.next_duration.mul_f32(RECOVERY_FACTOR));
    }

    fn is_active(&self, now: Instant) -> bool {
        self.end.is_some_and(|end| now < end)
    }
}

/// Starts `thread_count` threads that keep memory resident ahead of the stores of this process.
///
/// Without them, the page faults of a growing store fall on its inserts. The threads inherit the
/// caller's processor affinity and priority. With less priority, one could be preempted for seconds
/// while it holds a lock of the address space. A second call does nothing.
pub fn start_prefaulting(thread_count: usize) -> io::Result<()> {
    let mut prefaulted_chunks = lock_mutex(&PREFAULTED_CHUNKS);
    if prefaulted_chunks.is_none() {
        let (sender, receiver) = sync_channel(thread_count * (RESERVE_CHUNK_COUNT - 1));
        *prefaulted_chunks = Some(receiver);
        for sender in std::iter::repeat_n(sender, thread_count) {
            thread::Builder::new()
                .name("prefault".to_owned())
                .spawn(move || supply_chunks(&sender))?;
        }
    }
    Ok(())
}

/// From now on, uses small pages for new memory after a slow fault of a huge one.
///
/// Call it once latency matters: even slow huge pages are the faster way to load a large store.
pub fn avoid_page_fault_stalls() {
    IS_AVOIDING_STALLS.store(true, Ordering::Relaxed);
}

/// Returns the address of a chunk for the caller's exclusive use.
pub(crate) fn acquire_chunk() -> usize {
    let prefaulted_chunk =
        lock_mutex(&PREFAULTED_CHUNKS).as_ref().and_then(|receiver| receiver.try_recv().ok());
    prefaulted_chunk.unwrap_or_else(map_chunk)
}

/// Returns the memory of a chunk to the operating system.
///
/// # Safety
///
/// `address` came from [`acquire_chunk`], and the chunk is not used again.
pub(crate) unsafe fn release_chunk(address: usize) {
    let start = ptr::with_exposed_provenance_mut(address);
    // SAFETY: nothing depends on the content of the chunk.
    unsafe { libc::madvise(start, CHUNK_BYTES, libc::MADV_DONTNEED) };
    lock_mutex(&ADDRESS_SPACE).released_chunks.push(address);
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds the lock")
}

fn supply_chunks(sender: &SyncSender<usize>) {
    loop {
        let address = map_chunk();
        for start in (address..address + CHUNK_BYTES).step_by(TOUCH_STEP_BYTES) {
            let step_start = Instant::now();
            for page_address in (start..start + TOUCH_STEP_BYTES).step_by(SMALL_PAGE_BYTES) {
                // SAFETY: the page is in a mapped chunk that nothing else uses yet.
                unsafe { touch_page(page_address) };
            }
            // The thread would otherwise keep the processor from a busy worker for a whole time slice.
            if step_start.elapsed() > MIN_FAULT_TIME {
                thread::yield_now();
            }
        }
        if sender.send(address).is_err() {
            return;
        }
    }
}

/// Returns an unused chunk of which the first page, huge or small, is resident.
fn map_chunk() -> usize {
    let address = lock_mutex(&ADDRESS_SPACE).take_chunk();
    let is_huge = !IS_AVOIDING_STALLS.load(Ordering::Relaxed)
        || !lock_mutex(&BACKOFF).is_active(Instant::now());
    let advice = if is_huge { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE };
    // SAFETY: the advice does not change the content of the chunk, which is mapped.
    unsafe { libc::madvise(ptr::with_exposed_provenance_mut(address), CHUNK_BYTES, advice) };
    // Processor time excludes the time in which the thread is preempted.
    let start_time = ThreadTime::now();
    // SAFETY: the chunk is mapped, and nothing else uses it yet.
    unsafe { touch_page(address) };
    if is_huge && start_time.elapsed() > MAX_FAULT_TIME {
        lock_mutex(&BACKOFF).record_slow_fault(Instant::now());
    } else if is_huge {
        lock_mutex(&BACKOFF).record_fast_fault();
    }
    address
}

/// # Safety
///
/// `address` is mapped, and nothing depends on the byte there.
unsafe fn touch_page(address: usize) {
    // SAFETY: the caller's guarantee.
    unsafe { ptr::with_exposed_provenance_mut::<u8>(address).write_volatile(0) };
}

impl AddressSpace {
    fn take_chunk(&mut self) -> usize {
        self.released_chunks.pop().unwrap_or_else(|| {
            if self.unused_range.is_empty() {
                self.unused_range = map_region();
            }
            self.unused_range.start += CHUNK_BYTES;
            self.unused_range.start - CHUNK_BYTES
        })
    }
}

/// Maps a region and returns an aligned range of it.
fn map_region() -> Range<usize> {
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let (length, flags) = (REGION_BYTES + CHUNK_BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new anonymous mapping affects no existing memory.
    let mapping = unsafe { libc::mmap(ptr::null_mut(), length, protection, flags, -1, 0) };
    if mapping == libc::MAP_FAILED {
        handle_alloc_error(Layout::new::<[u8; REGION_BYTES]>());
    }
    let start = mapping.expose_provenance().next_multiple_of(CHUNK_BYTES);
    start..start + REGION_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_host_is_probed_a_few_times_and_then_once_a_minute() {
        let (mut backoff, start) = (Backoff::NEW, Instant::now());
        let mut fault_counts = [0; 5];
        for elapsed_ms in 0..300_000 {
            let now = start + Duration::from_millis(elapsed_ms);
            if !backoff.is_active(now) {
                backoff.record_slow_fault(now);
                fault_counts[elapsed_ms as usize / 60_000] += 1;
            }
        }
        assert_eq!(fault_counts, [5, 1, 1, 1, 1]);
    }

    #[test]
    fn host_with_rare_slow_faults_keeps_its_huge_pages() {
        let (mut backoff, start) = (Backoff::NEW, Instant::now());
        let mut huge_count = 0;
        for now in (0..10_000).map(|index| start + Duration::from_millis(20 * index)) {
            if !backoff.is_active(now) {
                huge_count += 1;
                if huge_count % 200 == 0 {
                    backoff.record_slow_fault(now);
                } else {
                    backoff.record_fast_fault();
                }
            }
        }
        assert!(huge_count > 9900, "{huge_count}");
    }
}
