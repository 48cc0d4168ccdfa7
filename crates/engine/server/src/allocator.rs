//! Decides when mimalloc returns free memory to the operating system.
//!
//! By default it does so every second, on whichever thread frees something. A worker then stalls
//! twice, for the system call and for the page faults of the next burst, and each stall causes
//! another burst (see `journal/decisions/disk-tail-latency.md`). So the control thread returns the
//! memory instead,
//! while the server has little load or little memory.

use std::sync::Arc;
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use stampede_protocol::limits::MAX_MEMORY_EXCESS_BYTES;
use tokio::time::timeout;

use crate::growth::{compute_sample_interval, get_memory_limit};
use crate::memory::read_resident_bytes;
use crate::state::ServerState;
use crate::system::read_process_cpu_time;
use crate::worker::Message;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// The time after which mimalloc returns memory by itself.
const MAX_PURGE_DELAY: Duration = Duration::from_secs(3600);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A server that uses less CPU time than this in an interval has little load.
const IDLE_CPU_TIME: Duration = Duration::from_millis(400);
/// A server above this share of its memory limit has little memory.
const SCARCE_MEMORY_PERCENT: u64 = 80;
/// If it also grows by this share, it does not wait for the end of the interval. Otherwise the freed
/// buffers of large requests would bring it to its limit, where it refuses inserts.
const URGENT_GROWTH_PERCENT: u64 = 3;
/// The same above the limit, whose allowance does not grow with it.
const URGENT_EXCESS_GROWTH_BYTES: u64 = MAX_MEMORY_EXCESS_BYTES / 8;

/// Stops mimalloc from returning memory on the workers. Call it before any other thread starts.
#[expect(unsafe_code, reason = "mimalloc has no safe wrapper for its options")]
pub(crate) fn postpone_purging() {
    // SAFETY: the option exists, and no other thread reads it.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, MAX_PURGE_DELAY.as_millis() as _) };
}

/// Gives up the empty pages of this thread, which no other thread can purge.
#[expect(unsafe_code, reason = "mimalloc has no safe wrapper for a collection")]
pub(crate) fn release_empty_pages() {
    // SAFETY: any thread may collect at any time.
    unsafe { mi_collect(false) };
}

/// Returns the free pages to the operating system.
#[expect(unsafe_code, reason = "mimalloc has no safe wrapper for a collection")]
pub(crate) fn return_free_pages() {
    // SAFETY: any thread may collect at any time.
    unsafe { mi_collect(true) };
}

/// Returns free memory whenever the server has little load or little memory.
pub(crate) async fn purge_free_memory(state: Arc<ServerState>) {
    let read_memory = || read_resident_bytes().unwrap_or(0);
    loop {
        let limit_bytes = get_memory_limit(&state);
        let percent_bytes = limit_bytes / 100;
        let (start_cpu_time, start_bytes) = (read_process_cpu_time(), read_memory());
        let scarce_bytes = percent_bytes * SCARCE_MEMORY_PERCENT;
        let urgent_bytes = (scarce_bytes.max(start_bytes + percent_bytes * URGENT_GROWTH_PERCENT))
            .min(limit_bytes.max(start_bytes + URGENT_EXCESS_GROWTH_BYTES));
        let wait_for_growth = async {
            while let resident_bytes = read_memory()
                && resident_bytes <= urgent_bytes
            {
                let interval = compute_sample_interval(&state, resident_bytes, limit_bytes);
                state.wait_for_tick(interval).await;
            }
        };
        _ = timeout(CHECK_INTERVAL, wait_for_growth).await;
        if read_process_cpu_time() - start_cpu_time < IDLE_CPU_TIME
            || read_resident_bytes().is_none_or(|resident_bytes| resident_bytes > scarce_bytes)
        {
            // The next purge returns those pages.
            state.broadcast_message(|| Message::ReleasePages);
            return_free_pages();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(unsafe_code, reason = "mimalloc has no safe wrapper for its options")]
    fn option_number_is_that_of_the_purge_delay() {
        // SAFETY: the option exists. No other option has this default.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) }, 1000);
    }
}
