//! The `--output` file of `backup` and `export`.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use stampede_server::ShutdownSignals;
use tempfile::NamedTempFile;

/// The name of an incomplete file. Its writer holds a lock on it.
const PARTIAL_PREFIX: &str = "stampede-output-";
const PARTIAL_SUFFIX: &str = ".partial";

/// Opens `path` if it is `-` for standard output, a pipe or a device. They have no name to replace.
pub(super) fn open_stream(path: &Path) -> anyhow::Result<Option<File>> {
    if path.as_os_str() == "-" {
        return Ok(Some(std::io::stdout().as_fd().try_clone_to_owned()?.into()));
    }
    let is_stream = path.metadata().is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir());
    let stream = is_stream.then(|| File::options().write(true).open(path)).transpose();
    stream.with_context(|| format!("cannot open --output {}", path.display()))
}

/// A file that appears under its name only once it is complete and durable.
pub(super) struct OutputFile {
    temporary_file: NamedTempFile,
    path: PathBuf,
    may_overwrite: bool,
}

impl OutputFile {
    /// Fails if `path` has content, unless `may_overwrite`.
    pub fn create(path: &Path, may_overwrite: bool) -> anyhow::Result<Self> {
        let name = path.display();
        // A symbolic link is followed, not replaced.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        check_replaceable(&path, may_overwrite)?;
        let directory = path.parent().unwrap_or(&path);
        remove_abandoned_files(directory);
        let temporary_file =
            (tempfile::Builder::new().prefix(PARTIAL_PREFIX).suffix(PARTIAL_SUFFIX))
                .tempfile_in(directory)
                .and_then(|file| file.as_file().lock().map(|()| file))
                .with_context(|| format!("cannot create --output {name}"))?;
        Ok(Self { temporary_file, path, may_overwrite })
    }

    pub fn open_handle(&self) -> std::io::Result<File> {
        self.temporary_file.as_file().try_clone()
    }

    pub fn commit(self) -> anyhow::Result<()> {
        let Self { temporary_file, path, may_overwrite } = self;
        let commit_steps = || {
            temporary_file.as_file().sync_all()?;
            // This also fails on a file system without hard links.
            if let Err(failure) = temporary_file.persist_noclobber(&path) {
                check_replaceable(&path, may_overwrite)?;
                failure.file.persist(&path)?;
            }
            anyhow::Ok(File::open(path.parent().unwrap_or(&path))?.sync_all()?)
        };
        commit_steps().with_context(|| format!("cannot save {}", path.display()))
    }
}

fn check_replaceable(path: &Path, may_overwrite: bool) -> anyhow::Result<()> {
    let (Ok(metadata), name) = (path.metadata(), path.display()) else { return Ok(()) };
    ensure!(metadata.is_file(), "--output {name} is not a regular file");
    let is_replaceable = may_overwrite || metadata.len() == 0;
    ensure!(is_replaceable, "--output {name} exists; pass --overwrite to replace it");
    Ok(())
}

/// Removes the incomplete files that killed commands have left in `directory`, where it may.
fn remove_abandoned_files(directory: &Path) {
    for entry in directory.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        // An empty one may be new, and not locked yet.
        if name.starts_with(PARTIAL_PREFIX)
            && name.ends_with(PARTIAL_SUFFIX)
            && entry.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
            && File::open(entry.path()).is_ok_and(|file| file.try_lock_shared().is_ok())
        {
            _ = std::fs::remove_file(entry.path());
        }
    }
}

/// Runs `command` unless `SIGINT` or `SIGTERM` comes first, so that its temporary files are removed.
pub(super) async fn run_until_interrupted<T>(
    command: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut signals = ShutdownSignals::register()?;
    tokio::select! {
        result = command => result,
        () = signals.wait_for_signal() => anyhow::bail!("interrupted; nothing was saved"),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn new_output_removes_only_abandoned_partial_files() {
        let directory = tempfile::tempdir().unwrap();
        let running = OutputFile::create(&directory.path().join("first"), false).unwrap();
        running.open_handle().unwrap().write_all(b"rows").unwrap();
        let paths =
            ["stampede-output-a1.partial", "other.partial"].map(|name| directory.path().join(name));
        paths.iter().for_each(|path| std::fs::write(path, "rows").unwrap());
        OutputFile::create(&directory.path().join("second"), false).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, true]);
        running.commit().unwrap();
    }

    #[test]
    fn file_that_appears_during_the_command_is_replaced_only_if_allowed() {
        for (content, may_overwrite) in [("rows", false), ("rows", true), ("", false)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("backup");
            let output = OutputFile::create(&path, may_overwrite).unwrap();
            output.open_handle().unwrap().write_all(b"new").unwrap();
            std::fs::write(&path, content).unwrap();
            let is_replaced = may_overwrite || content.is_empty();
            assert_eq!(output.commit().is_ok(), is_replaced);
            assert_eq!(std::fs::read(&path).unwrap() == b"new", is_replaced);
        }
    }
}
