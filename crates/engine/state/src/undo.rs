//! The before-images of a primary's uncommitted writes.

use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Mutation, VersionedMutation};
use stampede_store::prefetch::prefetch_elements;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The capacity that an idle buffer keeps.
const MAX_IDLE_BYTES: usize = 2 << 10;

/// Follows each encoded mutation, so that a buffer can be read backward.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Trailer {
    /// The entry whose write the mutation reverts.
    index: LogIndex,
    version: LogIndex,
    /// The offset of the mutation in its buffer.
    start: usize,
}

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    /// The entry of the newest before-image.
    last_index: LogIndex,
}

/// Two buffers that take turns, so that forgetting committed writes reads and moves nothing.
#[derive(Default)]
pub(crate) struct UndoLog {
    current: Buffer,
    previous: Buffer,
}

impl UndoLog {
    /// Saves `revert`, which undoes a write of the entry `index`.
    #[inline(always)]
    pub fn push_revert(&mut self, index: LogIndex, revert: VersionedMutation<'_>) {
        let bytes = &mut self.current.bytes;
        let trailer = Trailer { index, version: revert.version, start: bytes.len() };
        revert.mutation.write(bytes);
        bytes.extend_from_slice(trailer.as_bytes());
        self.current.last_index = index;
    }

    /// Reuses the buffers that hold only writes up to `commit_index`.
    #[inline]
    pub fn reclaim_buffers(&mut self, commit_index: LogIndex) {
        if self.previous.last_index <= commit_index {
            if self.current.last_index > commit_index {
                std::mem::swap(&mut self.current, &mut self.previous);
            }
            self.current.bytes.clear();
        }
    }

    /// Frees the memory that past bursts and large rows have left.
    pub fn release_memory(&mut self, commit_index: LogIndex) {
        for buffer in [&mut self.current, &mut self.previous] {
            if buffer.last_index <= commit_index {
                buffer.bytes.clear();
            }
            buffer.bytes.shrink_to(MAX_IDLE_BYTES.max(2 * buffer.bytes.len()));
        }
    }

    /// Returns the last entry that wrote a record.
    #[inline]
    pub fn get_last_index(&self) -> LogIndex {
        self.current.last_index.max(self.previous.last_index)
    }

    /// Iterates over the reverts of the writes after `commit_index`, newest first.
    pub fn iterate_reverts(
        &self,
        commit_index: LogIndex,
    ) -> impl Iterator<Item = VersionedMutation<'_>> {
        let reverts = [&self.current, &self.previous].into_iter().flat_map(|buffer| {
            let mut bytes = &buffer.bytes[..];
            std::iter::from_fn(move || {
                let (earlier, trailer) = Trailer::read_from_suffix(bytes).ok()?;
                let mutation = Mutation::read(&mut &earlier[trailer.start..])?;
                bytes = &earlier[..trailer.start];
                Some((trailer.index, VersionedMutation { version: trailer.version, mutation }))
            })
        });
        reverts.take_while(move |(index, _)| *index > commit_index).map(|(_, revert)| revert)
    }

    /// Starts to load the first `byte_count` bytes, which a partition writes unless it is busy.
    #[inline]
    pub fn prefetch_start(&self, byte_count: usize) {
        prefetch_elements(&self.current.bytes, 0, byte_count);
    }
}
