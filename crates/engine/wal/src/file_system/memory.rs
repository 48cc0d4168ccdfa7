//! A simulated directory that loses, tears and reorders whatever is not synced.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{BlockBuffer, BlockFile, DiskFeatures, FileSystem};

/// A power loss keeps, loses or garbles each run of this many unsynced bytes independently.
const SECTOR_BYTES: usize = 64;
/// The share of the lost sectors that have neither their old nor their new content.
const GARBLE_PROBABILITY: f64 = 0.1;

type Inode = u64;

/// A handle to a simulated directory. Clones share the directory.
#[derive(Clone)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

#[derive(Clone)]
struct Disk {
    rng: SmallRng,
    files: BTreeMap<Inode, File>,
    next_inode: Inode,
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced_links: Vec<Link>,
    /// How many more changing operations succeed, if that is limited.
    operation_budget: Option<u64>,
    /// Whether the first failure ends `operation_budget`.
    is_failure_transient: bool,
    /// Whether no file can be created or extended.
    is_out_of_space: bool,
    /// The space that truncations have freed. It can be used in spite of `is_out_of_space`.
    truncated_bytes: usize,
    /// Whether an allocation that exceeds `truncated_bytes` extends the file by those before it fails.
    has_partial_allocation: bool,
    unreadable_names: BTreeSet<String>,
}

#[derive(Clone, Default)]
struct File {
    content: Vec<u8>,
    durable_length: usize,
    /// The offset and the previous bytes of each unsynced write, oldest first.
    overwritten_ranges: Vec<(usize, Vec<u8>)>,
}

/// An atomic change to the directory: a creation, a removal or, with both names, a rename.
#[derive(Clone)]
struct Link {
    inode: Inode,
    old_name: Option<String>,
    new_name: Option<String>,
}

impl Link {
    /// Returns the file that the new name replaces, if any.
    fn apply_to(&self, names: &mut BTreeMap<String, Inode>) -> Option<Inode> {
        if let Some(name) = &self.old_name
            && names.get(name) == Some(&self.inode)
        {
            names.remove(name);
        }
        names.insert(self.new_name.clone()?, self.inode)
    }
}

impl MemoryFileSystem {
    /// Creates an empty directory. `seed` decides what each power loss keeps.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Disk {
            rng: SmallRng::seed_from_u64(seed),
            files: BTreeMap::new(),
            next_inode: 0,
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_links: Vec::new(),
            operation_budget: None,
            is_failure_transient: false,
            is_out_of_space: false,
            truncated_bytes: 0,
            has_partial_allocation: false,
            unreadable_names: BTreeSet::new(),
        })))
    }

    /// Returns an independent copy of the directory, unsynced changes included.
    pub fn duplicate(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock_disk().clone())))
    }

    /// Keeps a random subset of the unsynced sectors and directory changes, and ends any failure.
    /// Close every file first.
    pub fn lose_power(&self) {
        let disk = &mut *self.lock_disk();
        let keep_probability = [0.0, 0.5, 0.95, 1.0][disk.rng.random_range(0..4)];
        for link in std::mem::take(&mut disk.unsynced_links) {
            if disk.rng.random_bool(keep_probability) {
                link.apply_to(&mut disk.durable_names);
            }
        }
        disk.names = disk.durable_names.clone();
        disk.drop_unnamed_files();
        for file in disk.files.values_mut() {
            for (offset, old_bytes) in file.overwritten_ranges.drain(..).rev() {
                let sectors = file.content[offset..].chunks_mut(SECTOR_BYTES);
                for (sector, old_sector) in sectors.zip(old_bytes.chunks(SECTOR_BYTES)) {
                    if !disk.rng.random_bool(keep_probability) {
                        sector[..old_sector.len()].copy_from_slice(old_sector);
                        if disk.rng.random_bool(GARBLE_PROBABILITY) {
                            disk.rng.fill(sector);
                        }
                    }
                }
            }
            if !disk.rng.random_bool(keep_probability) {
                file.content.truncate(file.durable_length);
            }
            file.durable_length = file.content.len();
        }
        disk.operation_budget = None;
    }

    /// Makes every operation that changes the directory fail, or ends that.
    pub fn set_failing(&self, is_failing: bool) {
        self.lock_disk().operation_budget = is_failing.then_some(0);
    }

    /// Like [`Self::set_failing`], but `operation_count` operations succeed first.
    pub fn fail_after(&self, operation_count: u64) {
        self.lock_disk().operation_budget = Some(operation_count);
    }

    /// Like [`Self::fail_after`], but only one operation fails.
    pub fn fail_once_after(&self, operation_count: u64) {
        self.fail_after(operation_count);
        self.lock_disk().is_failure_transient = true;
    }

    /// Makes every creation and extension of a file fail, or ends that. Overwriting still succeeds.
    pub fn set_out_of_space(&self, is_out_of_space: bool) {
        self.lock_disk().is_out_of_space = is_out_of_space;
    }

    /// Returns the last value of [`Self::set_out_of_space`].
    pub fn is_out_of_space(&self) -> bool {
        self.lock_disk().is_out_of_space
    }

    /// Makes a [`FileSystem::open_file`] that fails for lack of space keep all free blocks, as on ext4.
    pub fn enable_partial_allocation(&self) {
        self.lock_disk().has_partial_allocation = true;
    }

    /// Makes every read of the file `name` fail.
    pub fn set_unreadable(&self, name: &str) {
        self.lock_disk().unreadable_names.insert(name.to_owned());
    }

    /// Durably changes the content of an existing file, to inject corruption or truncation.
    pub fn edit_file(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut disk = self.lock_disk();
        let inode = disk.find_inode(name)?;
        let file = disk.get_file(inode)?;
        edit(&mut file.content);
        file.mark_durable();
        Ok(())
    }

    /// Returns the total length of the files.
    pub fn get_byte_count(&self) -> usize {
        let disk = self.lock_disk();
        disk.names.values().map(|inode| disk.files[inode].content.len()).sum()
    }

    fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().expect("no thread panics while it holds the disk")
    }

    /// Locks the disk for an operation that changes it, unless that operation is to fail.
    fn begin_change(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.lock_disk();
        if disk.operation_budget == Some(0) && std::mem::take(&mut disk.is_failure_transient) {
            disk.operation_budget = None;
            return Err(io::Error::other("a transient failure"));
        }
        if let Some(budget) = &mut disk.operation_budget {
            *budget = budget.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(disk)
    }
}

impl File {
    fn mark_durable(&mut self) {
        self.durable_length = self.content.len();
        self.overwritten_ranges.clear();
    }

    fn extend_to(&mut self, length: usize) {
        self.content.resize(self.content.len().max(length), 0);
    }
}

impl Disk {
    fn find_inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    fn get_file(&mut self, inode: Inode) -> io::Result<&mut File> {
        self.files.get_mut(&inode).ok_or(io::ErrorKind::NotFound.into())
    }

    fn check_space(&mut self, inode: Inode, length: usize) -> io::Result<()> {
        let is_growing = self.files.get(&inode).is_none_or(|file| file.content.len() < length);
        if is_growing && self.is_out_of_space {
            let old_length = self.files.get(&inode).map_or(0, |file| file.content.len());
            let remaining_bytes = self.truncated_bytes.checked_sub((length - old_length).max(1));
            self.truncated_bytes = remaining_bytes.ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }

    fn link_file(&mut self, inode: Inode, old_name: Option<&str>, new_name: Option<&str>) {
        let link =
            Link { inode, old_name: old_name.map(Into::into), new_name: new_name.map(Into::into) };
        link.apply_to(&mut self.names);
        self.unsynced_links.push(link);
    }

    fn drop_unnamed_files(&mut self) {
        let named: BTreeSet<_> = self.names.values().collect();
        self.files.retain(|inode, _| named.contains(inode));
    }
}

impl FileSystem for MemoryFileSystem {
    type File = MemoryFile;

    const BLOCK_BYTES: usize = SECTOR_BYTES;

    fn get_features(&self) -> DiskFeatures {
        DiskFeatures { has_preallocation: true, ..DiskFeatures::default() }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_disk().names.keys().cloned().collect())
    }

    fn read_range(
        &self,
        name: &str,
        range: Range<u64>,
        buffer: &mut BlockBuffer,
    ) -> io::Result<()> {
        let disk = self.lock_disk();
        if disk.unreadable_names.contains(name) {
            return Err(io::Error::other("the file is unreadable"));
        }
        let content = &disk.files[&disk.find_inode(name)?].content;
        buffer.set_length(0);
        let [start, end] =
            [range.start, range.end].map(|offset| content.len().min(offset as usize));
        buffer.extend_from_slice(&content[start..end]);
        Ok(())
    }

    fn get_file_length(&self, name: &str) -> io::Result<u64> {
        let disk = self.lock_disk();
        Ok(disk.files[&disk.find_inode(name)?].content.len() as u64)
    }

    fn open_file(&self, name: &str, min_length: u64) -> io::Result<MemoryFile> {
        let mut disk = self.begin_change()?;
        let inode = disk.find_inode(name).unwrap_or(disk.next_inode);
        let mut length = min_length as usize;
        let result = disk.check_space(inode, length);
        if result.is_err() {
            if disk.has_partial_allocation {
                let old_length = disk.files.get(&inode).map_or(0, |file| file.content.len());
                length = old_length + disk.truncated_bytes / SECTOR_BYTES * SECTOR_BYTES;
            }
            disk.check_space(inode, length)?;
        }
        if inode == disk.next_inode {
            disk.next_inode += 1;
            disk.link_file(inode, None, Some(name));
        }
        disk.files.entry(inode).or_default().extend_to(length);
        result.map(|()| MemoryFile { file_system: self.clone(), inode })
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut disk = self.begin_change()?;
        disk.find_inode(name).map(|inode| disk.link_file(inode, Some(name), Some(new_name)))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = self.begin_change()?;
        disk.find_inode(name).map(|inode| disk.link_file(inode, Some(name), None))
    }

    fn sync_directory(&self) -> io::Result<()> {
        let disk = &mut *self.begin_change()?;
        for link in disk.unsynced_links.drain(..) {
            let replaced = link.apply_to(&mut disk.durable_names);
            let removed = link.new_name.is_none().then_some(link.inode);
            // A power loss between two renames can leave a file with two names.
            if let Some(inode) = removed.or(replaced)
                && disk.names.values().all(|&named| named != inode)
            {
                disk.files.remove(&inode);
            }
        }
        Ok(())
    }
}

/// An open file of a [`MemoryFileSystem`].
pub struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: Inode,
}

impl BlockFile for MemoryFile {
    fn write_blocks(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let range = offset as usize..offset as usize + bytes.len();
        assert!((range.start | range.end).is_multiple_of(SECTOR_BYTES), "{range:?} is unaligned");
        let mut disk = self.file_system.begin_change()?;
        disk.check_space(self.inode, range.end)?;
        let file = disk.get_file(self.inode)?;
        file.extend_to(range.end);
        file.overwritten_ranges.push((range.start, file.content[range.clone()].to_vec()));
        file.content[range].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate_content(&self, length: u64) -> io::Result<()> {
        let mut disk = self.file_system.begin_change()?;
        let file = disk.get_file(self.inode)?;
        let freed_bytes = file.content.len().saturating_sub(length as usize);
        file.content.truncate(length as usize);
        file.mark_durable();
        disk.truncated_bytes += freed_bytes;
        Ok(())
    }

    fn sync_content(&self) -> io::Result<()> {
        self.file_system.begin_change()?.get_file(self.inode).map(File::mark_durable)
    }
}
