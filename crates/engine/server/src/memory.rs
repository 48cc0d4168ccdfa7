//! Measures memory, and compares its use with the limit.

use std::fs;
use std::path::Path;

use stampede_protocol::limits::MAX_MEMORY_EXCESS_BYTES;

/// The share of the machine or container that the default limit leaves to the server.
const DEFAULT_LIMIT_PERCENT: u64 = 80;
/// Above this share of the limit, growth is refused whatever the amount of stored data.
const HARD_LIMIT_PERCENT: u64 = 110;
/// The share of the stored data that must remain for the server to count as full.
const FULL_DATA_PERCENT: u64 = 98;

/// Returns the default memory limit in bytes, or `u64::MAX` if the machine's memory is unknown.
pub fn detect_memory_limit() -> u64 {
    let limits = read_kibibyte_field("/proc/meminfo", "MemTotal:").into_iter();
    let available = limits.chain(read_cgroup_limit()).min();
    available.map_or(u64::MAX, |bytes| bytes / 100 * DEFAULT_LIMIT_PERCENT)
}

/// Returns the resident memory of this process in bytes, or `None` if it is unknown.
pub(crate) fn read_resident_bytes() -> Option<u64> {
    let text = fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: u64 = text.split_whitespace().nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

fn read_kibibyte_field(path: &str, name: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(name))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// Returns the lowest limit on this process's control group and its ancestors, version 1 or 2.
fn read_cgroup_limit() -> Option<u64> {
    let membership = fs::read_to_string("/proc/self/cgroup").ok()?;
    find_cgroup_limit(Path::new("/sys/fs/cgroup"), &membership)
}

/// `membership` is the content of `/proc/self/cgroup`.
fn find_cgroup_limit(mount_path: &Path, membership: &str) -> Option<u64> {
    let read_hierarchy_limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file_names: &[&str] = match controllers {
            // Above `memory.high` the kernel throttles the process.
            "" => &["memory.max", "memory.high"],
            "memory" => &["memory.limit_in_bytes"],
            _ => return None,
        };
        let paths = Path::new(group).ancestors().flat_map(|group| {
            file_names.iter().map(move |name| mount_path.join(controllers).join(group).join(name))
        });
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    membership.lines().filter_map(read_hierarchy_limit).min()
}

/// Compares memory use with the limit.
///
/// Deletions free parts of pages, which stay resident until a compaction. The allocator reuses
/// those parts, so the data may grow back to the size that it had when the limit was reached.
pub(crate) struct MemoryGuard {
    limit_bytes: u64,
    /// The stored bytes at the time when resident memory crossed the limit.
    full_data_bytes: Option<u64>,
}

impl MemoryGuard {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, full_data_bytes: None }
    }

    pub fn set_limit(&mut self, limit_bytes: u64) {
        if limit_bytes != self.limit_bytes {
            *self = Self::new(limit_bytes);
        }
    }

    /// Records a sample. Returns whether growth must be refused. `read_data_bytes` is called only
    /// above the limit.
    pub fn check_usage(
        &mut self,
        resident_bytes: u64,
        read_data_bytes: impl FnOnce() -> Option<u64>,
    ) -> bool {
        if resident_bytes <= self.limit_bytes {
            self.full_data_bytes = None;
            return false;
        }
        let Some(data_bytes) = read_data_bytes() else { return true };
        let full_data_bytes = *self.full_data_bytes.get_or_insert(data_bytes);
        100 * data_bytes >= FULL_DATA_PERCENT * full_data_bytes
            || 100 * resident_bytes > HARD_LIMIT_PERCENT * self.limit_bytes
            || resident_bytes - self.limit_bytes > MAX_MEMORY_EXCESS_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guard_follows_a_new_limit() {
        let mut guard = MemoryGuard::new(1000);
        for (limit_bytes, expected) in [(1000, true), (2000, false), (1005, true)] {
            guard.set_limit(limit_bytes);
            assert_eq!(guard.check_usage(1010, || Some(700)), expected);
        }
    }

    #[test]
    fn deletions_allow_growth_although_resident_memory_stays() {
        let mut guard = MemoryGuard::new(1000);
        assert!(!guard.check_usage(1000, || Some(700)));
        assert!(guard.check_usage(1010, || None));
        assert!(guard.check_usage(1010, || Some(710)));
        assert!(!guard.check_usage(1010, || Some(400)));
        assert!(guard.check_usage(1010, || Some(705)));
        assert!(
            guard.check_usage(1101, || Some(400)),
            "fragmentation is bounded by the hard limit"
        );
        assert!(!guard.check_usage(900, || Some(800)));
    }

    #[test]
    fn growth_after_deletions_stays_within_the_allowance_of_a_large_limit() {
        let mut guard = MemoryGuard::new(64 << 30);
        assert!(guard.check_usage((64 << 30) + 1, || Some(60 << 30)));
        assert!(!guard.check_usage((64 << 30) + (200 << 20), || Some(30 << 30)));
        assert!(guard.check_usage((64 << 30) + (300 << 20), || Some(30 << 30)));
    }

    #[test]
    fn cgroup_limit_is_the_lowest_of_memory_max_and_memory_high() {
        let mount = tempfile::tempdir().unwrap();
        fs::create_dir_all(mount.path().join("slice/unit")).unwrap();
        fs::create_dir_all(mount.path().join("memory/unit")).unwrap();
        for (path, content, expected) in [
            ("slice/unit/memory.high", "max\n", None),
            ("slice/unit/memory.max", "3000\n", Some(3000)),
            ("slice/memory.high", "2000\n", Some(2000)),
            ("memory/unit/memory.limit_in_bytes", "1000\n", Some(1000)),
        ] {
            fs::write(mount.path().join(path), content).unwrap();
            let membership = "4:memory:/unit\n0::/slice/unit\n";
            assert_eq!(find_cgroup_limit(mount.path(), membership), expected, "{path}");
        }
    }

    #[test]
    fn default_limit_is_finite_and_above_current_use() {
        assert!((read_resident_bytes().unwrap()..u64::MAX).contains(&detect_memory_limit()));
    }
}
