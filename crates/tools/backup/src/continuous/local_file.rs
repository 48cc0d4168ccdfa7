//! Writes the objects of a backup in a directory.
//!
//! `LocalFileSystem` publishes a new object with a hard link, which FAT and many network file systems lack.

use std::fs::{File, Permissions, create_dir_all};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use object_store::PutPayload;

/// Stores `payload` atomically and durably as `name` below `root`. Unless `may_replace`, it fails with
/// [`io::ErrorKind::AlreadyExists`] if that exists, and with [`io::ErrorKind::Unsupported`] if the file system
/// cannot test that atomically.
pub(super) fn write_file(
    root: &Path,
    name: &str,
    payload: &PutPayload,
    may_replace: bool,
) -> io::Result<()> {
    let path = root.join(name);
    let directory = path.parent().expect("the path is below root");
    create_dir_all(directory)?;
    // A temporary file sorts directly after its object, as those of release 0.2.0 did.
    let prefix = format!("{}#", path.file_name().unwrap_or_default().display());
    let mut file = tempfile::Builder::new()
        .prefix(&prefix)
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(directory)?;
    payload.iter().try_for_each(|bytes| file.write_all(bytes))?;
    file.as_file().sync_all()?;
    let result = if may_replace { file.persist(&path) } else { file.persist_noclobber(&path) };
    result.map_err(|failure| match rustix::io::Errno::from_io_error(&failure.error) {
        // `link` answers so on a file system without hard links.
        Some(rustix::io::Errno::PERM) => io::Error::new(io::ErrorKind::Unsupported, failure.error),
        _ => failure.error,
    })?;
    // An earlier call may have created a directory, and failed before it synced its parent.
    let mut directories = directory.ancestors().take_while(|ancestor| ancestor.starts_with(root));
    directories.try_for_each(|directory| File::open(directory)?.sync_all())
}
