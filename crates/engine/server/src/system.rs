//! Resource limits and scheduling.

use std::io;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises the soft limit on open files to the hard limit, and returns the resulting limit.
pub fn raise_descriptor_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Returns the CPU time of all threads of this process.
pub(crate) fn read_process_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Reads `CLOCK_MONOTONIC_RAW`. A time daemon changes the rate of `CLOCK_MONOTONIC`, and so of
/// `Instant`, by up to 10% while it corrects an offset, which would expire rows early.
#[inline]
pub(crate) fn read_raw_monotonic_time() -> Duration {
    // Unlike rustix, this calls libc as `Instant` does, so `faketime` changes both clocks.
    let time = nix::time::ClockId::CLOCK_MONOTONIC_RAW.now();
    time.expect("Linux has CLOCK_MONOTONIC_RAW").into()
}

/// Restricts the calling thread to `cpus`, unless the list is empty.
pub(crate) fn restrict_to_cpus(cpus: &[usize]) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_setaffinity};
    if cpus.iter().any(|&cpu| cpu >= CpuSet::MAX_CPU) {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    if cpus.is_empty() { Ok(()) } else { Ok(sched_setaffinity(None, &set)?) }
}
