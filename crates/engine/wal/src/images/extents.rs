//! Allocates the blocks of the files that hold images.

use std::collections::BTreeMap;

use crate::format::image::Extent;

/// A smaller free extent is split off an allocation only if there is no other, so that images have few extents.
const MIN_PREFERRED_BYTES: u64 = 256 << 10;

/// A sequence of blocks.
#[derive(Debug, Default)]
pub(super) struct ExtentList(pub(super) Vec<Extent>);

impl ExtentList {
    pub(super) fn count_bytes(&self) -> u64 {
        self.0.iter().map(|extent| extent.length).sum()
    }

    pub(super) fn append_extents(&mut self, extents: impl IntoIterator<Item = Extent>) {
        for extent in extents {
            match self.0.last_mut() {
                Some(last)
                    if (last.file_number, last.get_range().end)
                        == (extent.file_number, extent.offset) =>
                {
                    last.length += extent.length;
                }
                _ => self.0.push(extent),
            }
        }
    }

    /// Removes and returns the first `byte_count` bytes, which the list must have.
    pub(super) fn take_prefix(&mut self, mut byte_count: u64) -> Vec<Extent> {
        let mut prefix = Vec::new();
        while byte_count > 0 {
            let extent = &mut self.0[prefix.len()];
            let length = extent.length.min(byte_count);
            prefix.push(Extent { length, ..*extent });
            (extent.offset, extent.length) = (extent.offset + length, extent.length - length);
            byte_count -= length;
        }
        self.0.retain(|extent| extent.length > 0);
        prefix
    }
}

/// The files that hold images, and their free blocks.
#[derive(Default)]
pub(super) struct ExtentAllocator {
    /// The usable length of each file.
    file_lengths: BTreeMap<u64, u64>,
    /// The length of each free extent, by file number and offset. No two are adjacent.
    free_lengths: BTreeMap<(u64, u64), u64>,
    free_bytes: u64,
}

impl ExtentAllocator {
    /// Adds a file of `length` bytes, of which `used_extents` are not free.
    pub(super) fn add_file(
        &mut self,
        file_number: u64,
        length: u64,
        mut used_extents: Vec<Extent>,
    ) {
        used_extents.sort_by_key(|extent| extent.offset);
        let length = used_extents.last().map_or(0, |last| last.get_range().end).max(length);
        self.file_lengths.insert(file_number, length);
        let mut offset = 0;
        for used in
            used_extents.iter().map(Extent::get_range).chain(std::iter::once(length..length))
        {
            self.free_extents((offset < used.start).then(|| Extent {
                file_number,
                offset,
                length: used.start - offset,
            }));
            offset = used.end;
        }
    }

    /// Removes a file that has no allocated block, if there is one.
    pub(super) fn take_empty_file(&mut self) -> Option<u64> {
        let is_empty =
            |&(&number, length): &(&u64, &u64)| self.free_lengths.get(&(number, 0)) == Some(length);
        let (&file_number, &length) = self.file_lengths.iter().rfind(is_empty)?;
        self.file_lengths.remove(&file_number);
        self.free_lengths.remove(&(file_number, 0));
        self.free_bytes -= length;
        Some(file_number)
    }

    pub(super) fn has_file(&self, file_number: u64) -> bool {
        self.file_lengths.contains_key(&file_number)
    }

    pub(super) fn count_files(&self) -> u64 {
        self.file_lengths.len() as u64
    }

    pub(super) fn get_free_bytes(&self) -> u64 {
        self.free_bytes
    }

    /// Appends `byte_count` bytes, which must be free, to `list`. It prefers the first files, so that the
    /// last ones become empty once the data has shrunk.
    pub(super) fn allocate_extents(&mut self, mut byte_count: u64, list: &mut ExtentList) {
        self.free_bytes -= byte_count;
        let mut min_length = MIN_PREFERRED_BYTES;
        while byte_count > 0 {
            let mut candidates = self.free_lengths.iter();
            let Some((&(file_number, offset), &free_length)) =
                candidates.find(|(_, length)| **length >= min_length.min(byte_count))
            else {
                min_length = 0;
                continue;
            };
            let length = free_length.min(byte_count);
            self.free_lengths.remove(&(file_number, offset));
            if length < free_length {
                self.free_lengths.insert((file_number, offset + length), free_length - length);
            }
            list.append_extents([Extent { file_number, offset, length }]);
            byte_count -= length;
        }
    }

    pub(super) fn free_extents(&mut self, extents: impl IntoIterator<Item = Extent>) {
        for Extent { file_number, offset, mut length } in extents {
            self.free_bytes += length;
            length += self.free_lengths.remove(&(file_number, offset + length)).unwrap_or(0);
            match self.free_lengths.range_mut((file_number, 0)..(file_number, offset)).next_back() {
                Some((&(_, start), previous_length)) if start + *previous_length == offset => {
                    *previous_length += length
                }
                _ => drop(self.free_lengths.insert((file_number, offset), length)),
            }
        }
    }
}
