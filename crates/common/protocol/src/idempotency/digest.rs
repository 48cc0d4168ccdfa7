//! The digest that tells a resend from another request under the same key.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128;

use crate::encoding::{read_record, read_sequence};
use crate::operation::{ON_EXPIRE_FLAG, ORDERED_FLAG, iterate_operations, set_sort_key_tags};
use crate::value::{BYTES_TAG, STRING_TAG};

/// A hash of the operations of a request.
pub type Digest = [u8; 16];

/// The tags of the empty sort keys and of the others in the usual spellings of an `on_expire`: that of JSON, that of
/// bytes, and that of Python with its default.
const SORT_KEY_TAGS: [[u8; 2]; 3] = [[STRING_TAG; 2], [BYTES_TAG; 2], [BYTES_TAG, STRING_TAG]];

/// Returns the digests that count as that of the encoded `operations`, of which the first is to be stored. They
/// differ in whether a sort key in an `on_expire` is a string or bytes.
///
/// Release 0.2 accepts only its own spelling, so that comes first if every other spelling accepts it too.
#[inline]
pub fn compute_digests(operations: &[u8]) -> SmallVec<[Digest; 1]> {
    let flags = read_sequence!(operations, read_record).fold(0, |flags, (tag, _)| flags | tag);
    if flags & (ORDERED_FLAG | ON_EXPIRE_FLAG) == 0 {
        return SmallVec::from_buf([xxh3_128(operations).to_le_bytes()]);
    }
    let compute_digest = |sort_key_tags: Option<[u8; 2]>| {
        let (mut copy, mut offset) = (operations.to_vec(), 0);
        for operation in iterate_operations(operations) {
            let output = &mut copy[offset..][..operation.bytes.len()];
            output[0] &= !ORDERED_FLAG;
            sort_key_tags.inspect(|&tags| set_sort_key_tags(&operation, tags, output));
            offset += operation.bytes.len();
        }
        xxh3_128(&copy).to_le_bytes()
    };
    let mut digests = SmallVec::from_iter(SORT_KEY_TAGS.map(|tags| compute_digest(Some(tags))));
    let own = compute_digest(None);
    digests.insert(if digests.contains(&own) { 0 } else { digests.len() }, own);
    digests
}
