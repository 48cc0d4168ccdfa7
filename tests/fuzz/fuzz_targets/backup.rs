//! Any file with a valid checksum is either exported as valid JSON Lines or reported as damaged.

#![no_main]

use std::io::Write;
use std::sync::LazyLock;

use stampede_backup::{Backup, BackupError, export_rows};
use tokio::runtime::{Builder, Runtime};
use xxhash_rust::xxh3::xxh3_64;

const CHECKSUM_BYTES: usize = 8;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().build().unwrap());

/// Replaces the checksum of `bytes`, which no mutation would get right, and exports the result.
fn export_backup(bytes: &[u8], lines: &mut Vec<u8>) -> Result<u64, BackupError> {
    let content = &bytes[..bytes.len().saturating_sub(CHECKSUM_BYTES)];
    let mut file = tempfile::tempfile()?;
    file.write_all(&[content, &xxh3_64(content).to_le_bytes()].concat())?;
    let backup = Backup::open(file, &|_, _, _| ())?;
    RUNTIME.block_on(export_rows(&backup, &[], lines, &|_, _, _| ()))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut lines = Vec::new();
    match export_backup(bytes, &mut lines) {
        Ok(row_count) => {
            let rows = serde_json::Deserializer::from_slice(&lines).into_iter();
            let rows: Vec<serde_json::Value> = rows.map(Result::unwrap).collect();
            assert_eq!(rows.len() as u64, row_count);
        }
        Err(
            BackupError::NotABackup
            | BackupError::Damaged(_)
            | BackupError::UnsupportedVersion { .. },
        ) => {}
        Err(error) => panic!("{error:?}"),
    }
});
