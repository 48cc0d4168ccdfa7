//! Tells a forked process from all of its ancestors.

use std::sync::atomic::{AtomicU64, Ordering};

/// The number of forks between the process that loaded this module and this one.
static FORK_DEPTH: AtomicU64 = AtomicU64::new(0);

/// The fork depth, because a process can get the id of a dead ancestor, and the process id, because a
/// raw `clone` runs no handler.
pub type ProcessIdentity = (u64, u32);

#[pyo3::pyfunction]
pub fn get_process_identity() -> ProcessIdentity {
    (FORK_DEPTH.load(Ordering::Relaxed), std::process::id())
}

/// Unlike `os.register_at_fork`, this also covers the forks of an embedding program, such as uWSGI.
#[expect(unsafe_code, reason = "pthread_atfork has no safe wrapper")]
pub fn register_fork_handler() -> std::io::Result<()> {
    extern "C" fn count_fork() {
        FORK_DEPTH.fetch_add(1, Ordering::Relaxed);
    }
    // SAFETY: The handler is async-signal-safe, and Python never unloads a module.
    match unsafe { libc::pthread_atfork(None, None, Some(count_fork)) } {
        0 => Ok(()),
        code => Err(std::io::Error::from_raw_os_error(code)),
    }
}
