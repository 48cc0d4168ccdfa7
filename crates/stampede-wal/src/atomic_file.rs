//! Small checksummed files that are replaced as a whole: the manifest and the cluster file.
//!
//! Layout, little-endian: `[magic: 8][checksum: u64][format version: u32][length: u32][payload]`.
//! The checksum is the XXH3-64 of the version, the length and the payload.

use std::io::ErrorKind;

use xxhash_rust::xxh3::xxh3_64;

use crate::error::{IoContext, WalError};
use crate::file_system::{FileSystem, FileWriter};

/// The version of all files in a data directory, and of the records in them. Every earlier version
/// is read too.
const FORMAT_VERSION: u32 = 3;
const MAGIC: &[u8; 8] = b"STAMPEDE";

/// Replaces the file `name` by one with `payload`, atomically and durably.
pub(crate) fn write_atomic_file(
    file_system: &impl FileSystem,
    name: &str,
    payload: &[u8],
) -> Result<(), WalError> {
    let body =
        [&FORMAT_VERSION.to_le_bytes(), &(payload.len() as u32).to_le_bytes(), payload].concat();
    let content = [MAGIC, &xxh3_64(&body).to_le_bytes(), &body[..]].concat();
    let temporary_name = format!("{name}.tmp");
    let write_steps = || {
        // The payload may name files that were created since the last sync.
        file_system.sync_directory()?;
        let mut writer = file_system.open_writer(&temporary_name, 0)?;
        writer.write(&content)?;
        writer.sync()?;
        file_system.rename_file(&temporary_name, name)?;
        file_system.sync_directory()
    };
    write_steps().add_context("write", name)
}

/// Returns the payload of the file `name`, or `None` if there is no such file.
pub(crate) fn read_atomic_file(
    file_system: &impl FileSystem,
    name: &str,
) -> Result<Option<Vec<u8>>, WalError> {
    let mut content = Vec::new();
    match file_system.read_file(name, u64::MAX, &mut content) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.add_context("read", name)?,
    }
    match decode_content(&content) {
        Some((1..=FORMAT_VERSION, payload)) => Ok(Some(payload.to_vec())),
        Some((found, _)) => Err(WalError::UnsupportedVersion {
            file_name: name.to_owned(),
            found,
            supported: FORMAT_VERSION,
        }),
        None => Err(WalError::from_damage(name, "it is truncated or fails its checksum")),
    }
}

fn decode_content(content: &[u8]) -> Option<(u32, &[u8])> {
    let (checksum, body) = content.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (version, rest) = body.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (payload, padding) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let is_intact = xxh3_64(&body[..body.len() - padding.len()]) == u64::from_le_bytes(*checksum);
    is_intact.then_some((u32::from_le_bytes(*version), payload))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    #[test]
    fn a_later_version_is_not_mistaken_for_damage() {
        let file_system = MemoryFileSystem::new(0);
        write_atomic_file(&file_system, "file", b"payload").unwrap();
        file_system.edit_file("file", |content| content[16] += 1).unwrap();
        assert!(matches!(read_atomic_file(&file_system, "file"), Err(WalError::Damaged { .. })));

        let update_checksum = |content: &mut Vec<u8>| {
            let checksum = xxh3_64(&content[16..]);
            content[8..16].copy_from_slice(&checksum.to_le_bytes());
        };
        file_system.edit_file("file", update_checksum).unwrap();
        let result = read_atomic_file(&file_system, "file");
        assert!(
            matches!(result, Err(WalError::UnsupportedVersion { found, .. }) if found == FORMAT_VERSION + 1)
        );
    }
}
