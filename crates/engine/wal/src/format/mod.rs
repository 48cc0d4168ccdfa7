//! The byte layouts of the files. Integers are little-endian, and checksums are XXH3.
//!
//! A segment is a sequence of [`group`]s, each of which is one write. A group holds [`batch`]es, and
//! the partition [`history`] of the groups before it. An [`image`] is a sequence of chunks in other files.

pub(crate) mod batch;
pub(crate) mod envelope;
pub(crate) mod group;
pub(crate) mod history;
pub(crate) mod image;
pub(crate) mod manifest;

/// Removes the first `N` bytes from `input`, and returns them.
#[inline]
fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

/// Removes a `u32` from `input`, and returns it.
#[inline]
fn take_length(input: &mut &[u8]) -> Option<usize> {
    take_array(input).map(|bytes| u32::from_le_bytes(bytes) as usize)
}

/// Inverts [`take_length`].
fn encode_length(length: usize) -> [u8; 4] {
    u32::try_from(length).expect("a batch is smaller than 4 GiB").to_le_bytes()
}
