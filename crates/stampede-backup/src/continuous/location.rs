//! The objects of a continuous backup, and the store that holds them.
//!
//! Layout of an object: `[magic: 16][format version: u32][content length: u32][LZ4 block][checksum: u64]`,
//! little-endian. The checksum is the XXH3-64 of all bytes before it.

use std::fmt;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use xxhash_rust::xxh3::xxh3_64;

use crate::BackupError;
use crate::file::FORMAT_VERSION;

const MAGIC: &[u8; 16] = b"STAMPEDE OBJECT\n";
const CHAIN_PREFIX: &str = "base-";
/// The highest ratio of the sizes of an LZ4 block's content and of the block.
const MAX_COMPRESSION_RATIO: usize = 255;
/// A writer stores the changes of one manifest while it writes the previous one, so a crash can lose both.
const MAX_UNWRITTEN_MANIFEST_COUNT: u64 = 2;

/// A directory, or a prefix in an S3-compatible bucket.
#[derive(Clone)]
pub struct Location {
    store: Arc<dyn ObjectStore>,
}

/// The objects of one base and its changes. A later chain has a higher number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Chain(pub u64);

impl fmt::Display for Chain {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{CHAIN_PREFIX}{:08}", self.0)
    }
}

impl Chain {
    pub fn locate_manifest(self, sequence: u64) -> Path {
        format!("{self}/manifests/{sequence:012}").into()
    }

    /// An object of changes is named after its checksum, so two writers never replace each other's.
    pub fn locate_changes(self, sequence: u64, checksum: u64) -> Path {
        format!("{self}/changes/{sequence:012}-{checksum:016x}").into()
    }
}

/// An encoded object.
pub(super) struct Object {
    pub payload: PutPayload,
    pub checksum: u64,
}

impl Object {
    pub fn encode(content: &[u8]) -> Self {
        let block = lz4_flex::block::compress_prepend_size(content);
        let mut bytes = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &block, &[0; 8]].concat();
        let (body, footer) = bytes.split_last_chunk_mut().expect("the footer is reserved");
        let checksum = xxh3_64(body);
        *footer = checksum.to_le_bytes();
        Self { payload: bytes.into(), checksum }
    }
}

/// Returns the content and the checksum of the object `bytes`, which was read from `path`.
fn decode_object(path: &Path, bytes: &[u8]) -> Result<(Vec<u8>, u64), BackupError> {
    let verified = bytes.split_last_chunk().and_then(|(body, checksum)| {
        let (version, block) = body.strip_prefix(MAGIC)?.split_first_chunk()?;
        let checksum = u64::from_le_bytes(*checksum);
        (xxh3_64(body) == checksum).then_some((u32::from_le_bytes(*version), block, checksum))
    });
    let Some((found, block, checksum)) = verified else {
        let problem = format!(
            "has {} bytes that fail the checksum, so it is truncated or altered",
            bytes.len()
        );
        return Err(create_damage_error(path, &problem));
    };
    if found > FORMAT_VERSION {
        return Err(BackupError::UnsupportedVersion { found, supported: FORMAT_VERSION });
    }
    let content = (lz4_flex::block::uncompressed_size(block).ok())
        .filter(|(length, block)| *length <= MAX_COMPRESSION_RATIO * block.len())
        .and_then(|(length, block)| lz4_flex::block::decompress(block, length).ok());
    Ok((content.ok_or_else(|| create_damage_error(path, "is malformed"))?, checksum))
}

pub(super) fn create_damage_error(path: &Path, problem: &str) -> BackupError {
    BackupError::Damaged(format!("the object {path} {problem}"))
}

/// Returns the highest sequence number with which a name among `objects` begins.
async fn find_highest_sequence(
    objects: BoxStream<'_, object_store::Result<ObjectMeta>>,
) -> Result<Option<u64>, BackupError> {
    let sequences =
        objects.map_ok(|object| object.location.filename()?.split('-').next()?.parse::<u64>().ok());
    Ok(sequences
        .try_fold(None, |last, sequence| std::future::ready(Ok(last.max(sequence))))
        .await?)
}

impl Location {
    /// Returns whether `name` is a URL, and so no path.
    pub fn is_url(name: &std::path::Path) -> bool {
        name.to_string_lossy().contains("://")
    }

    /// Opens `name`, which is `s3://BUCKET/PREFIX` or a directory. S3 is configured by the `AWS_` variables
    /// of the environment. A missing directory is created, and only its owner can read it.
    pub fn open(name: &std::path::Path) -> Result<Self, BackupError> {
        if !Self::is_url(name) {
            DirBuilder::new().recursive(true).mode(0o700).create(name)?;
            let store = LocalFileSystem::new_with_prefix(name)?;
            return Ok(Self {
                store: Arc::new(store.with_fsync(true).with_automatic_cleanup(true)),
            });
        }
        let url = name.to_string_lossy();
        let parts =
            url.strip_prefix("s3://").map(|path| path.split_once('/').unwrap_or((path, "")));
        let (bucket, prefix) =
            parts.filter(|(bucket, _)| !bucket.is_empty()).ok_or(BackupError::InvalidLocation)?;
        // The HTTP client uses the provider of the process, which may be installed already.
        #[allow(deprecated, reason = "the servers use the same provider")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let store = AmazonS3Builder::from_env().with_bucket_name(bucket).build()?;
        Ok(Self { store: Arc::new(PrefixStore::new(store, prefix)) })
    }

    /// Returns the chains, the oldest first.
    pub(super) async fn list_chains(&self) -> Result<Vec<Chain>, BackupError> {
        let prefixes = self.store.list_with_delimiter(None).await?.common_prefixes;
        let parse_chain = |prefix: &Path| {
            let name = prefix.filename()?;
            Some(Chain(name.strip_prefix(CHAIN_PREFIX)?.parse().ok()?))
                .filter(|chain| chain.to_string() == name)
        };
        let mut chains = Vec::from_iter(prefixes.iter().filter_map(parse_chain));
        chains.sort_unstable();
        Ok(chains)
    }

    /// Returns the highest sequence number of the manifests of `chain`.
    pub(super) async fn find_last_sequence(
        &self,
        chain: Chain,
    ) -> Result<Option<u64>, BackupError> {
        find_highest_sequence(self.store.list(Some(&format!("{chain}/manifests").into()))).await
    }

    /// Returns whether `chain` has changes that the manifests up to `last_sequence` do not list. Fails if they
    /// prove that a later manifest was written and is missing.
    pub(super) async fn check_chain_end(
        &self,
        chain: Chain,
        last_sequence: Option<u64>,
    ) -> Result<bool, BackupError> {
        let get_successor = |sequence: Option<u64>| sequence.map_or(0, |sequence| sequence + 1);
        let offset = format!("{chain}/changes/{:012}", get_successor(last_sequence)).into();
        let objects =
            self.store.list_with_offset(Some(&format!("{chain}/changes").into()), &offset);
        let Some(changes_sequence) = find_highest_sequence(objects).await? else {
            return Ok(false);
        };
        // A running backup has written further manifests since `last_sequence` was listed.
        let next_sequence = get_successor(self.find_last_sequence(chain).await?);
        if changes_sequence >= next_sequence + MAX_UNWRITTEN_MANIFEST_COUNT {
            let problem =
                "is missing, although later changes exist; only an earlier time can be restored";
            return Err(create_damage_error(&chain.locate_manifest(next_sequence), problem));
        }
        Ok(next_sequence == get_successor(last_sequence))
    }

    /// Returns the verified content of the object `path`, and its checksum.
    pub(super) async fn read_object(&self, path: Path) -> Result<(Vec<u8>, u64), BackupError> {
        let bytes = match self.store.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => {
                return Err(create_damage_error(&path, "is missing"));
            }
            result => result?.bytes().await?,
        };
        let task = tokio::task::spawn_blocking(move || decode_object(&path, &bytes));
        task.await.expect("a panic aborts the process")
    }

    /// Stores `object` durably as `path`. Fails if another object has that path.
    pub(super) async fn create_object(
        &self,
        path: &Path,
        object: &Object,
    ) -> Result<(), BackupError> {
        match self.store.put_opts(path, object.payload.clone(), PutMode::Create.into()).await {
            // An earlier attempt may have succeeded without an answer.
            Err(object_store::Error::AlreadyExists { .. }) => {
                let (_, checksum) = self.read_object(path.clone()).await?;
                (checksum == object.checksum).then_some(()).ok_or(BackupError::ConcurrentWriter)
            }
            result => Ok(result.map(drop)?),
        }
    }

    pub(super) async fn delete_chain(&self, chain: Chain) -> Result<(), BackupError> {
        // Without its manifests, a chain whose deletion is interrupted is empty, and not damaged.
        for prefix in [format!("{chain}/manifests"), chain.to_string()] {
            let paths = self.store.list(Some(&prefix.into())).map_ok(|object| object.location);
            self.store.delete_stream(paths.boxed()).map_ok(drop).try_collect::<()>().await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_byte_and_every_truncation_is_detected() {
        let (object, path) = (Object::encode(b"records"), Chain(1).locate_manifest(0));
        let bytes = Vec::from_iter(object.payload.into_iter().flatten());
        assert_eq!(decode_object(&path, &bytes).unwrap(), (b"records".to_vec(), object.checksum));
        for offset in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 1;
            for damaged in [&flipped[..], &bytes[..offset]] {
                assert!(matches!(decode_object(&path, damaged), Err(BackupError::Damaged(_))));
            }
        }
    }
}
