//! The directory of an archive: numbered files of JSON Lines.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use rustix::fs::{Dir, Mode, OFlags, openat, renameat};

/// The file that is being written. None of its rows has been deleted.
const PARTIAL_NAME: &str = ".partial";
/// Holds the number of the last file, which may have been moved elsewhere.
const LAST_NUMBER_NAME: &str = ".last-number";
const SUFFIX: &str = ".jsonl";

/// A directory that one process at a time adds files to.
#[derive(Debug)]
pub struct ArchiveDirectory {
    /// Holds the lock. Every file operation uses it, because the path may come to name another directory.
    handle: File,
    last_number: u64,
}

impl ArchiveDirectory {
    /// Creates the directory if it is absent, and locks it. Its parent must exist.
    pub fn open(path: &Path) -> io::Result<Self> {
        match DirBuilder::new().mode(0o700).create(path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => File::open(path.join(".."))?.sync_all()?,
        }
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            std::fs::TryLockError::WouldBlock => io::Error::other("another process archives to it"),
            std::fs::TryLockError::Error(error) => error,
        })?;
        let mut last_number = 0;
        for entry in Dir::read_from(&handle)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let number = if name == LAST_NUMBER_NAME {
                io::read_to_string(open_file(&handle, &name, OFlags::RDONLY)?)?.parse().ok()
            } else {
                name.strip_suffix(SUFFIX).and_then(|digits| digits.parse().ok())
            };
            last_number = last_number.max(number.unwrap_or_default());
        }
        Ok(Self { handle, last_number })
    }

    /// Saves `lines` durably, under a name that sorts after those of all earlier files.
    pub(super) fn write_file(&mut self, lines: &[u8]) -> io::Result<()> {
        let next_number = (self.last_number.checked_add(1))
            .ok_or_else(|| io::Error::other("a file has the highest possible number"))?;
        // The clock only separates the names of different directories.
        self.last_number = next_number.max(crate::file::get_unix_time().as_micros() as u64);
        self.replace_file(LAST_NUMBER_NAME, self.last_number.to_string().as_bytes())?;
        self.replace_file(&format!("{:020}{SUFFIX}", self.last_number), lines)
    }

    /// Gives the file `name` its `content`, atomically and durably.
    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
        let mut file = open_file(&self.handle, PARTIAL_NAME, flags)?;
        file.write_all(content)?;
        file.sync_all()?;
        renameat(&self.handle, PARTIAL_NAME, &self.handle, name)?;
        self.handle.sync_all()
    }
}

fn open_file(directory: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(directory, name, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn list_file_names(path: &Path) -> Vec<String> {
        let names = path.read_dir().unwrap().map(|entry| entry.unwrap().file_name().into_string());
        names.flatten().filter(|name| name.ends_with(SUFFIX)).collect()
    }

    #[test]
    fn files_go_to_the_locked_directory_after_it_is_renamed() {
        let parent = tempfile::tempdir().unwrap();
        let paths = ["orders", "orders.old"].map(|name| parent.path().join(name));
        let mut directory = ArchiveDirectory::open(&paths[0]).unwrap();
        fs::rename(&paths[0], &paths[1]).unwrap();
        let _successor = ArchiveDirectory::open(&paths[0]).unwrap();
        directory.write_file(b"{}\n").unwrap();
        assert_eq!(paths.each_ref().map(|path| list_file_names(path).len()), [0, 1]);
        fs::remove_dir_all(&paths[1]).unwrap();
        directory.write_file(b"{}\n").unwrap_err();
    }

    #[test]
    fn names_increase_after_the_clock_steps_back_and_the_files_are_moved() {
        let path = tempfile::tempdir().unwrap();
        let [first, second] = [u64::MAX / 2, 0].map(|clock_us| {
            let mut directory = ArchiveDirectory::open(path.path()).unwrap();
            directory.last_number = directory.last_number.max(clock_us);
            directory.write_file(b"{}\n").unwrap();
            let name = list_file_names(path.path()).remove(0);
            fs::remove_file(path.path().join(&name)).unwrap();
            name
        });
        assert!(first < second, "{first} sorts after {second}");
    }
}
