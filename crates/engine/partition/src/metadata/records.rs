//! Reads and writes the records that are rare enough to be encoded with postcard.

use serde::{Deserialize, Serialize};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;
use stampede_store::Key;

const TYPICAL_RECORD_BYTES: usize = 256;

/// Returns the key of a record that is alone in its group.
pub fn to_key(group: &[u8]) -> Key<'_> {
    Key { group, sort_key: &[] }
}

/// Decodes a key or a value that a primary wrote.
pub fn decode_record<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    decode(bytes).expect("a primary logs valid records")
}

/// Returns the value of the metadata record `group`, if there is one.
pub fn read_metadata<'a, T: Deserialize<'a>>(state: &'a PartitionState, group: &[u8]) -> Option<T> {
    Some(decode_record(state.get_store(Space::Metadata).get(to_key(group))?.value))
}

/// Adds the metadata record `group` to the open entry.
pub fn write_metadata(primary: &mut PrimaryHandle, group: &[u8], value: &impl Serialize) {
    write_record(primary, Space::Metadata, to_key(group), value);
}

/// Adds a record with the encoding of `value` to the open entry.
pub fn write_record(primary: &mut PrimaryHandle, space: Space, key: Key, value: &impl Serialize) {
    let mut bytes = Vec::with_capacity(TYPICAL_RECORD_BYTES);
    encode(&mut bytes, value);
    let Key { group, sort_key } = key;
    primary.open_entry().write_mutation(Mutation { space, group, sort_key, value: Some(&bytes) });
}

/// Adds the deletion of a record to the open entry.
pub fn delete_record(primary: &mut PrimaryHandle, space: Space, key: Key) {
    let Key { group, sort_key } = key;
    primary.open_entry().write_mutation(Mutation { space, group, sort_key, value: None });
}
