//! The objects of a continuous backup, and the store that holds them.
//!
//! Layout of an object: `[magic: 16][format version: u32][content length: u32][LZ4 block][checksum: u64]`,
//! little-endian. The checksum is the XXH3-64 of all bytes before it.

use std::collections::BTreeSet;
use std::fs::DirBuilder;
use std::future::ready;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, io};

use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetResult, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use xxhash_rust::xxh3::xxh3_64;

use super::local_file::write_file;
use crate::BackupError;
use crate::file::FORMAT_VERSION;

const MAGIC: &[u8; 16] = b"STAMPEDE OBJECT\n";
const CHAIN_PREFIX: &str = "base-";
/// The highest ratio of the sizes of an LZ4 block's content and of the block.
const MAX_COMPRESSION_RATIO: usize = 255;
/// The number of names in one page of a listing of S3.
const LISTING_PAGE_LENGTH: u64 = 1000;
/// A writer stores the changes of one manifest while it writes the previous one, so a crash can lose both.
const MAX_UNWRITTEN_MANIFEST_COUNT: u64 = 2;
/// `object_store` repeats a request that fails, but not always one whose response is cut short.
const READ_ATTEMPT_COUNT: usize = 3;

/// A directory, or a prefix in an S3-compatible bucket.
#[derive(Clone)]
pub struct Location {
    store: Arc<dyn ObjectStore>,
    /// The root of a local store. The listings of `LocalFileSystem` omit each file whose `stat` fails, and
    /// fail at an unrelated name that is no valid [`Path`].
    directory: Option<PathBuf>,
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

    fn locate_marker(self, marker: Marker) -> Path {
        match marker {
            Marker::Deleted => format!("{self}/deleted").into(),
            Marker::Abandoned => format!("{self}/abandoned").into(),
        }
    }
}

/// An empty object that says why a chain is incomplete.
#[derive(Clone, Copy)]
pub(super) enum Marker {
    /// Its deletion has begun.
    Deleted,
    /// Its writer has found it damaged, and has reported that.
    Abandoned,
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

/// Runs `operation` on the local `path`, on a thread that may block.
async fn access_path<T: Send + 'static>(
    path: PathBuf,
    operation: fn(&std::path::Path) -> io::Result<T>,
) -> Result<T, BackupError> {
    let task = tokio::task::spawn_blocking(move || {
        operation(&path).map_err(|error| {
            let source = format!("cannot access {}: {error}", path.display()).into();
            object_store::Error::Generic { store: "LocalFileSystem", source }
        })
    });
    Ok(task.await.map_err(io::Error::from)??)
}

/// Returns the entries of `directory`, or none if it was never created or is deleted.
fn read_directory(directory: &std::path::Path) -> io::Result<Vec<std::fs::DirEntry>> {
    let is_dangling_link = |path: &std::path::Path| path.is_symlink() && !path.exists();
    match directory.read_dir() {
        Err(error)
            if error.kind() == io::ErrorKind::NotFound
                && !directory.ancestors().any(is_dangling_link) =>
        {
            Ok(Vec::new())
        }
        entries => entries?.collect(),
    }
}

/// Deletes `directory` with its content, including the staging files of interrupted writes.
fn delete_directory(directory: &std::path::Path) -> io::Result<()> {
    match std::fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Repeats `read` while the store fails without a definite answer.
async fn retry_read<T, F: Future<Output = Result<T, BackupError>>>(
    mut read: impl FnMut() -> F,
) -> Result<T, BackupError> {
    for _ in 1..READ_ATTEMPT_COUNT {
        match read().await {
            Err(BackupError::Store(object_store::Error::Generic { .. })) => {}
            result => return result,
        }
    }
    read().await
}

fn get_name(entry: &std::fs::DirEntry) -> Option<String> {
    entry.file_name().into_string().ok()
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
            return Ok(Self { store: Arc::new(store), directory: Some(name.canonicalize()?) });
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
        Ok(Self { store: Arc::new(PrefixStore::new(store, prefix)), directory: None })
    }

    /// Returns the chains, the oldest first.
    pub(super) async fn list_chains(&self) -> Result<Vec<Chain>, BackupError> {
        let names: Vec<String> = if let Some(directory) = &self.directory {
            let list_subdirectories = |directory: &std::path::Path| {
                let mut entries = read_directory(directory)?;
                entries.retain(|entry| !entry.file_type().is_ok_and(|kind| kind.is_file()));
                Ok(entries.iter().filter_map(get_name).collect())
            };
            access_path(directory.clone(), list_subdirectories).await?
        } else {
            let list_prefixes = || async { Ok(self.store.list_with_delimiter(None).await?) };
            let prefixes = retry_read(list_prefixes).await?.common_prefixes;
            prefixes.iter().filter_map(Path::filename).map(str::to_owned).collect()
        };
        let parse_chain = |name: &String| {
            Some(Chain(name.strip_prefix(CHAIN_PREFIX)?.parse().ok()?))
                .filter(|chain| chain.to_string() == *name)
        };
        let mut chains = Vec::from_iter(names.iter().filter_map(parse_chain));
        chains.sort_unstable();
        // The listing of some stores lags behind their writes.
        while self.directory.is_none() {
            let next_chain = Chain(chains.last().map_or(1, |last| last.0.saturating_add(1)));
            if chains.last() == Some(&next_chain)
                || !self.has_object(&next_chain.locate_manifest(0)).await?
            {
                break;
            }
            chains.push(next_chain);
        }
        Ok(chains)
    }

    /// Returns the names below `prefix` that sort after `offset`. S3 sends each page when it is needed.
    async fn list_names(
        &self,
        prefix: String,
        offset: &str,
    ) -> Result<BoxStream<'static, Result<String, BackupError>>, BackupError> {
        if let Some(directory) = &self.directory {
            let list_entries = |directory: &std::path::Path| {
                Ok(Vec::from_iter(read_directory(directory)?.iter().filter_map(get_name)))
            };
            let mut names = access_path(directory.join(prefix), list_entries).await?;
            names.retain(|name| name.as_str() > offset);
            return Ok(futures_util::stream::iter(names).map(Ok).boxed());
        }
        let (path, name_offset) = (Path::from(prefix.as_str()), prefix.len() + 1);
        let objects = self.store.list_with_offset(Some(&path), &path.clone().join(offset));
        let names = objects.map_ok(move |object| {
            object.location.as_ref().get(name_offset..).unwrap_or("").to_owned()
        });
        Ok(names.err_into().boxed())
    }

    /// Returns the sequence numbers of the manifests of `chain`, from `first_sequence` on.
    async fn stream_manifests(
        &self,
        chain: Chain,
        first_sequence: u64,
    ) -> Result<impl Stream<Item = Result<u64, BackupError>> + Unpin, BackupError> {
        let parse_name = move |name: String| {
            let is_exact =
                |&sequence: &u64| chain.locate_manifest(sequence).filename() == Some(&name);
            ready(Ok(name.parse().ok().filter(is_exact)))
        };
        let offset =
            first_sequence.checked_sub(1).map_or("0".to_owned(), |last| format!("{last:012}"));
        Ok(self.list_names(format!("{chain}/manifests"), &offset).await?.try_filter_map(parse_name))
    }

    /// Returns the sequence numbers of the manifests of `chain`.
    pub(super) async fn list_manifests(&self, chain: Chain) -> Result<BTreeSet<u64>, BackupError> {
        retry_read(|| async { self.stream_manifests(chain, 0).await?.try_collect().await }).await
    }

    /// Returns the sequence number and the checksum of each object of changes, from `first_sequence` on.
    pub(super) async fn list_changes(
        &self,
        chain: Chain,
        first_sequence: u64,
    ) -> Result<BTreeSet<(u64, u64)>, BackupError> {
        let parse_name = |name: &String| {
            let (sequence, checksum) = name.split_once('-')?;
            let object = (sequence.parse().ok()?, u64::from_str_radix(checksum, 16).ok()?);
            (chain.locate_changes(object.0, object.1).filename() == Some(name)).then_some(object)
        };
        let offset = format!("{first_sequence:012}");
        let list_changes = || async {
            self.list_names(format!("{chain}/changes"), &offset).await?.try_collect().await
        };
        let names: Vec<_> = retry_read(list_changes).await?;
        Ok(names.iter().filter_map(parse_name).collect())
    }

    /// Returns the highest sequence number of the manifests of `chain`.
    pub(super) async fn find_last_sequence(
        &self,
        chain: Chain,
    ) -> Result<Option<u64>, BackupError> {
        // S3 would list a chain of six hours in about 90 pages, one after the other. A search finds the last one.
        let (mut start, mut end) = (0, None);
        while self.directory.is_none() && end.is_none_or(|end| end > start + LISTING_PAGE_LENGTH) {
            let middle = end.map_or(LISTING_PAGE_LENGTH.max(16 * start), |end| start.midpoint(end));
            let find_first =
                || async { self.stream_manifests(chain, middle).await?.try_next().await };
            match retry_read(find_first).await? {
                Some(sequence) => start = sequence,
                None => end = Some(middle),
            }
        }
        let list_sequences =
            || async { self.stream_manifests(chain, start).await?.try_collect().await };
        let sequences: Vec<_> = retry_read(list_sequences).await?;
        let last_listed = sequences.into_iter().max();
        match self.directory {
            Some(_) => Ok(last_listed),
            None => self.find_unlisted_sequence(chain, last_listed).await,
        }
    }

    /// Returns the last of the consecutive manifests after `last_sequence`, which a listing that lags has omitted,
    /// or else `last_sequence`. The steps double and then halve, so a running writer cannot prolong the search.
    async fn find_unlisted_sequence(
        &self,
        chain: Chain,
        mut last_sequence: Option<u64>,
    ) -> Result<Option<u64>, BackupError> {
        let (mut step, mut has_upper_bound) = (1_u64, false);
        while step > 0 {
            let sequence = last_sequence.map_or(0, |last| last.saturating_add(step));
            if self.has_object(&chain.locate_manifest(sequence)).await? {
                last_sequence = Some(sequence);
            } else {
                has_upper_bound = true;
            }
            step = if has_upper_bound { step / 2 } else { step << 1 };
        }
        Ok(last_sequence)
    }

    /// Returns whether `chain` has changes that the manifests up to `last_sequence` do not list. Fails if they
    /// prove that a later manifest was written and is missing.
    pub(super) async fn check_chain_end(
        &self,
        chain: Chain,
        last_sequence: Option<u64>,
    ) -> Result<bool, BackupError> {
        let get_successor = |sequence: Option<u64>| sequence.map_or(0, |sequence| sequence + 1);
        let mut changes = self.list_changes(chain, get_successor(last_sequence)).await?;
        let Some((changes_sequence, _)) = changes.pop_last() else { return Ok(false) };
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
        let read_bytes = || async {
            let object = self.find_object(&path).await?;
            Ok(object.ok_or_else(|| create_damage_error(&path, "is missing"))?.bytes().await?)
        };
        let bytes = retry_read(read_bytes).await?;
        let task = tokio::task::spawn_blocking(move || decode_object(&path, &bytes));
        task.await.map_err(io::Error::from)?
    }

    /// Returns the earliest modification time of the manifests of `chain` from `first_sequence` on, as the time
    /// since 1970 on the clock of the storage.
    pub(super) async fn find_earliest_manifest_time(
        &self,
        chain: Chain,
        first_sequence: u64,
    ) -> Result<std::time::Duration, BackupError> {
        let first_path = chain.locate_manifest(first_sequence);
        let mut earliest_time = self.store.head(&first_path).await?.last_modified;
        let mut manifests = if self.directory.is_some() {
            let read_metadata = move |sequence| async move {
                Ok(self.store.head(&chain.locate_manifest(sequence)).await?)
            };
            self.stream_manifests(chain, first_sequence + 1).await?.and_then(read_metadata).boxed()
        } else {
            let prefix = Path::from(format!("{chain}/manifests"));
            self.store
                .list_with_offset(Some(&prefix), &first_path)
                .err_into::<BackupError>()
                .boxed()
        };
        while let Some(manifest) = manifests.try_next().await? {
            earliest_time = earliest_time.min(manifest.last_modified);
        }
        let time = std::time::SystemTime::from(earliest_time);
        Ok(time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default())
    }

    /// Stores `object` durably as `path`. Fails if another object has that path.
    pub(super) async fn create_object(
        &self,
        path: &Path,
        object: &Object,
    ) -> Result<(), BackupError> {
        match self.put_object(path, object, PutMode::Create).await {
            // An earlier attempt may have succeeded without an answer. S3 also answers so while one is
            // still under way, and then the read fails like any write.
            Err(BackupError::Store(object_store::Error::AlreadyExists { .. })) => {
                let bytes = self.store.get(path).await?.bytes().await?;
                if decode_object(path, &bytes)?.1 != object.checksum {
                    return Err(BackupError::ConcurrentWriter);
                }
                // That attempt may have failed to sync the directory.
                if self.directory.is_some() {
                    self.put_object(path, object, PutMode::Overwrite).await?;
                }
                Ok(())
            }
            result => result,
        }
    }

    pub(super) async fn put_object(
        &self,
        path: &Path,
        object: &Object,
        mode: PutMode,
    ) -> Result<(), BackupError> {
        let payload = object.payload.clone();
        let Some(root) = self.directory.clone() else {
            return Ok(self.store.put_opts(path, payload, mode.into()).await.map(drop)?);
        };
        let name = path.to_string();
        let task = tokio::task::spawn_blocking(move || {
            write_file(&root, &name, &payload, mode == PutMode::Overwrite)
        });
        let Err(error) = task.await.map_err(io::Error::from)? else { return Ok(()) };
        Err(match error.kind() {
            io::ErrorKind::Unsupported => BackupError::UnsupportedFileSystem(error),
            io::ErrorKind::AlreadyExists => {
                object_store::Error::AlreadyExists { path: path.to_string(), source: error.into() }
                    .into()
            }
            _ => object_store::Error::Generic { store: "LocalFileSystem", source: error.into() }
                .into(),
        })
    }

    /// Tries to store `marker`. It only prevents a wrong message, so a full disk may refuse it.
    pub(super) async fn store_marker(&self, chain: Chain, marker: Marker) {
        self.create_object(&chain.locate_marker(marker), &Object::encode(&[])).await.ok();
    }

    pub(super) async fn has_marker(
        &self,
        chain: Chain,
        marker: Marker,
    ) -> Result<bool, BackupError> {
        self.has_object(&chain.locate_marker(marker)).await
    }

    pub(super) async fn has_object(&self, path: &Path) -> Result<bool, BackupError> {
        Ok(self.find_object(path).await?.is_some())
    }

    /// Starts to read the object `path`. Returns `None` if it is absent.
    async fn find_object(&self, path: &Path) -> Result<Option<GetResult>, BackupError> {
        match self.store.get(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            // A store may answer an absent key with 403 unless the caller can list the whole bucket.
            Err(object_store::Error::PermissionDenied { .. })
                if !retry_read(|| self.is_listed(path)).await? =>
            {
                Ok(None)
            }
            result => Ok(Some(result?)),
        }
    }

    /// Returns whether a listing has `path`. The listing starts just before that key, and ends at it.
    async fn is_listed(&self, path: &Path) -> Result<bool, BackupError> {
        let key = path.as_ref();
        let parent = key.rsplit_once('/').map(|(parent, _)| Path::from(parent));
        let objects = self.store.list_with_offset(parent.as_ref(), &key[..key.len() - 1].into());
        let mut later_objects = objects.try_filter(|object| ready(object.location >= *path));
        Ok(later_objects.try_next().await?.is_some_and(|object| object.location == *path))
    }

    pub(super) async fn delete_chain(&self, chain: Chain) -> Result<(), BackupError> {
        self.store_marker(chain, Marker::Deleted).await;
        for prefix in [format!("{chain}/manifests"), format!("{chain}/changes"), chain.to_string()]
        {
            if let Some(directory) = &self.directory {
                access_path(directory.join(prefix), delete_directory).await?;
            } else {
                let paths = self.store.list(Some(&prefix.into())).map_ok(|object| object.location);
                self.store.delete_stream(paths.boxed()).map_ok(drop).try_collect::<()>().await?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn search_finds_the_last_manifest_also_behind_missing_ones() {
        let location =
            Location { store: Arc::new(object_store::memory::InMemory::new()), directory: None };
        assert_eq!(location.find_last_sequence(Chain(1)).await.unwrap(), None);
        for sequence in [0, 1, 999, 1000, 1001, 15_999, 16_000, 86_400, 86_401, 5_000_000] {
            let path = Chain(1).locate_manifest(sequence);
            location.create_object(&path, &Object::encode(&[])).await.unwrap();
            assert_eq!(location.find_last_sequence(Chain(1)).await.unwrap(), Some(sequence));
        }
    }

    #[tokio::test]
    async fn listing_yields_the_earliest_time_of_the_later_manifests() {
        let directory = tempfile::tempdir().unwrap();
        let local_location = Location::open(directory.path()).unwrap();
        for (chain, sequence, time_s) in
            [(1, 0, 10), (1, 1, 50), (1, 2, 30), (1, 3, 40), (2, 0, 20)]
        {
            let path = Chain(chain).locate_manifest(sequence);
            local_location.create_object(&path, &Object::encode(&[])).await.unwrap();
            let file = std::fs::File::open(directory.path().join(path.as_ref())).unwrap();
            file.set_modified(std::time::UNIX_EPOCH + std::time::Duration::from_secs(time_s))
                .unwrap();
        }
        for location in [Location { directory: None, ..local_location.clone() }, local_location] {
            for (sequence, expected_s) in [(0, 10), (1, 30), (3, 40)] {
                let time = location.find_earliest_manifest_time(Chain(1), sequence).await.unwrap();
                assert_eq!(time.as_secs(), expected_s, "sequence={sequence}");
            }
        }
    }

    #[tokio::test]
    async fn reads_find_the_manifests_that_a_listing_omits() {
        let location =
            Location { store: Arc::new(object_store::memory::InMemory::new()), directory: None };
        for sequence in 0..40 {
            let path = Chain(1).locate_manifest(sequence);
            location.create_object(&path, &Object::encode(&[])).await.unwrap();
            for last_listed in (0..=sequence).map(Some).chain([None]) {
                let found = location.find_unlisted_sequence(Chain(1), last_listed).await.unwrap();
                assert_eq!(found, Some(sequence), "last_listed is {last_listed:?}");
            }
        }
    }

    /// Returns a bucket on a mock of S3. `respond` maps a request's head to the status, the body, and the number
    /// of its bytes to send.
    async fn start_mock(
        mut respond: impl FnMut(&str) -> (u16, Vec<u8>, usize) + Send + 'static,
    ) -> Location {
        use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        #[allow(deprecated, reason = "the servers use the same provider")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_access_key_id("test")
            .with_secret_access_key("test")
            .with_bucket_name("backups");
        tokio::spawn(async move {
            loop {
                let mut socket = BufReader::new(listener.accept().await.unwrap().0);
                let mut request = String::new();
                while !request.ends_with("\r\n\r\n") {
                    assert!(socket.read_line(&mut request).await.unwrap() > 0);
                }
                let (status, body, sent_length) = respond(&request);
                let head = format!(
                    "HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
                    body.len()
                );
                socket.write_all(&[head.as_bytes(), &body[..sent_length]].concat()).await.unwrap();
            }
        });
        Location { store: Arc::new(builder.build().unwrap()), directory: None }
    }

    #[tokio::test]
    async fn truncated_listings_and_objects_are_read_again() {
        let object = Vec::from_iter(Object::encode(b"records").payload.into_iter().flatten());
        let mut is_truncated = false;
        let location = start_mock(move |request| {
            let (status, body) = match request {
                _ if request.contains("list-type") => {
                    (200, b"<ListBucketResult></ListBucketResult>".to_vec())
                }
                _ if request.contains("/object") => (200, object.clone()),
                _ => (404, Vec::new()),
            };
            is_truncated ^= !body.is_empty();
            let sent_length = if is_truncated { body.len() / 2 } else { body.len() };
            (status, body, sent_length)
        })
        .await;
        assert_eq!(location.list_chains().await.unwrap(), []);
        assert!(location.list_manifests(Chain(1)).await.unwrap().is_empty());
        assert!(location.list_changes(Chain(1), 0).await.unwrap().is_empty());
        assert_eq!(location.find_last_sequence(Chain(1)).await.unwrap(), None);
        assert_eq!(location.read_object("object".into()).await.unwrap().0, b"records");
    }

    #[tokio::test]
    async fn denied_read_means_absence_only_for_an_unlisted_key() {
        let location = start_mock(|request| {
            if !request.contains("list-type") {
                return (403, Vec::new(), 0);
            }
            let describe_object = |sequence| {
                let key = Chain(1).locate_manifest(sequence);
                format!(
                    "<Contents><Key>{key}</Key><Size>1</Size>\
                     <LastModified>2027-01-10T00:00:00Z</LastModified></Contents>"
                )
            };
            let contents = String::from_iter([0, 2].map(describe_object));
            let body = format!("<ListBucketResult>{contents}</ListBucketResult>");
            (200, body.clone().into(), body.len())
        })
        .await;
        for sequence in [1, 3] {
            let path = Chain(1).locate_manifest(sequence);
            assert!(!location.has_object(&path).await.unwrap());
            assert!(matches!(location.read_object(path).await, Err(BackupError::Damaged(_))));
        }
        let error = location.has_object(&Chain(1).locate_manifest(2)).await.unwrap_err();
        assert!(matches!(error, BackupError::Store(object_store::Error::PermissionDenied { .. })));
    }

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
