//! The digest that tells a resend from another request under the same key.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128;

use crate::encoding::{read_record, read_sequence};
use crate::operation::{ON_EXPIRE_FLAG, ORDERED_FLAG, iterate_operations, set_sort_key_tags};
use crate::value::{BYTES_TAG, STRING_TAG};

/// A hash of the operations of a request.
pub type Digest = [u8; 16];

/// Returns the digest of the encoded `operations`, and then those that release 0.2 computed for the same
/// operations. That release told a string from bytes in the sort keys of an `on_expire`.
#[inline]
pub fn compute_digests(operations: &[u8]) -> SmallVec<[Digest; 1]> {
    let flags = read_sequence!(operations, read_record).fold(0, |flags, (tag, _)| flags | tag);
    if flags & (ORDERED_FLAG | ON_EXPIRE_FLAG) == 0 {
        return SmallVec::from_buf([xxh3_128(operations).to_le_bytes()]);
    }
    let compute_digest = |sort_key_tag: Option<u8>| {
        let (mut copy, mut offset) = (operations.to_vec(), 0);
        for operation in iterate_operations(operations) {
            let output = &mut copy[offset..][..operation.bytes.len()];
            output[0] &= !ORDERED_FLAG;
            sort_key_tag.inspect(|&tag| set_sort_key_tags(&operation, tag, output));
            offset += operation.bytes.len();
        }
        xxh3_128(&copy).to_le_bytes()
    };
    [Some(STRING_TAG), None, Some(BYTES_TAG)].map(compute_digest).into_iter().collect()
}
