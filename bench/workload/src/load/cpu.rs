//! Keeps generators and servers on separate CPUs, and reads the CPU time of a process.

use std::time::Duration;

/// Which CPUs the servers and the generator use. An empty list means no pinning.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CpuPlan {
    /// The CPUs that all servers together may use.
    pub server_cpus: Vec<usize>,
    /// The CPUs of the generator threads.
    pub generator_cpus: Vec<usize>,
}

impl CpuPlan {
    /// Gives the servers the first `server_cpu_count` CPUs that this process may use, and the
    /// generator the rest. Pins nothing if that would leave the generator none.
    pub fn new(server_cpu_count: usize) -> Self {
        let mut server_cpus = list_allowed_cpus();
        if server_cpu_count >= server_cpus.len() {
            return Self::default();
        }
        let generator_cpus = server_cpus.split_off(server_cpu_count);
        Self { server_cpus, generator_cpus }
    }
}

/// Returns the number of CPUs that this process may use.
pub fn count_cpus() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn list_allowed_cpus() -> Vec<usize> {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap_or_default();
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect()
}

/// Restricts the calling thread, and the threads and processes that it starts, to `cpus`. Does
/// nothing if `cpus` is empty.
pub fn pin_thread(cpus: &[usize]) {
    if !cpus.is_empty() {
        let mut set = rustix::thread::CpuSet::new();
        cpus.iter().for_each(|&cpu| set.set(cpu));
        rustix::thread::sched_setaffinity(None, &set).expect("the CPUs are a subset of our own");
    }
}

/// Returns the user and system time of all threads of a process, or `None` without `/proc`.
pub fn read_process_cpu_time(pid: u32) -> Option<Duration> {
    /// The position of `utime` among the fields that follow the command name. `stime` is next.
    const USER_TIME_FIELD_INDEX: usize = 11;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(USER_TIME_FIELD_INDEX);
    let tick_count: u64 =
        fields.take(2).map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(Duration::from_secs(tick_count) / rustix::param::clock_ticks_per_second() as u32)
}
