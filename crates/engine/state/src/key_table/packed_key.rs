//! The packed form of a key's row: a fingerprint of its address, its digest, its expiry time in seconds as a
//! little-endian `u32`, and for a failure the id of its [template](FailureTemplate).

use std::hash::Hasher;

use siphasher::sip128::{Hasher128, SipHasher13};
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::is_key_group;
use stampede_protocol::transaction::StoredRow;
use stampede_store::{Key, Record};

use super::failure_template::{FailureTemplate, TemplateId};

/// Among 2 million keys of a partition, a new key meets its fingerprint with a probability of 2^-59.
pub(super) const FINGERPRINT_BYTES: usize = 10;
const DIGEST_BYTES: usize = 16;
const EXPIRY_OFFSET: usize = FINGERPRINT_BYTES + DIGEST_BYTES;
/// The length of a commit, a cancellation or a tombstone.
pub(super) const KEY_BYTES: usize = EXPIRY_OFFSET + size_of::<u32>();
pub(super) const FAILURE_BYTES: usize = KEY_BYTES + size_of::<TemplateId>();
/// The group of all packed records, in a reserved table.
const PACKED_GROUP: &[u8] = b"\x02$k";
/// The encoding of a row's first field `digest`, which holds the 16 bytes that follow.
pub(super) const ROW_PREFIX: &[u8; 9] = b"\x06digest\x06\x10";
/// The value of a packed cancellation: a reserved digest, and the highest expiry time.
const CANCELLATION_VALUE: &[u8] = b"$key_cancelled__\xff\xff\xff\xff";
/// The version that every packed row reports.
pub(super) const PACKED_VERSION: LogIndex = 1;

/// A hash of a key's row address. It is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(pub(super) u128);

impl Fingerprint {
    /// Returns the fingerprint of a row of `$keys` or of a packed record, and `None` for other rows.
    #[inline(always)]
    pub fn from_key(key: Key) -> Option<Self> {
        if key.group.get(1) == Some(&b'$') { Self::from_reserved_key(key) } else { None }
    }

    #[inline(never)]
    fn from_reserved_key(key: Key) -> Option<Self> {
        if !is_key_group(key.group) {
            let bytes = key.sort_key.try_into().ok().filter(|_| key.group == PACKED_GROUP);
            return bytes.map(Self::from_bytes);
        }
        // Users choose the keys, and collisions of XXH3 can be constructed.
        let mut hasher = SipHasher13::new_with_keys(key.group.len() as u64, 0);
        hasher.write(key.group);
        hasher.write(key.sort_key);
        Some(Self(hasher.finish128().as_u128() >> (128 - 8 * FINGERPRINT_BYTES)))
    }

    #[inline(always)]
    fn from_bytes(bytes: [u8; FINGERPRINT_BYTES]) -> Self {
        let [low @ .., middle, high] = bytes;
        Self(
            u128::from(u64::from_le_bytes(low))
                | u128::from(u16::from_le_bytes([middle, high])) << 64,
        )
    }

    /// Returns the fingerprint of the key's [tombstone](PackedKey::create_tombstone).
    pub(super) fn to_tombstone(self) -> Self {
        Self(self.0 ^ 1)
    }

    fn to_bytes(self) -> [u8; FINGERPRINT_BYTES] {
        *self.0.to_le_bytes().first_chunk().expect("a fingerprint is shorter than 128 bits")
    }
}

/// The row of one committed, failed or cancelled key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedKey {
    bytes: [u8; FAILURE_BYTES],
    is_failure: bool,
}

impl PackedKey {
    /// Returns `None` unless `value` has the length of a packed record's.
    #[inline]
    pub(super) fn new(fingerprint: Fingerprint, value: &[u8]) -> Option<Self> {
        let mut bytes = [0; FAILURE_BYTES];
        bytes[..FINGERPRINT_BYTES].copy_from_slice(&fingerprint.to_bytes());
        let length = FINGERPRINT_BYTES + value.len();
        match length {
            KEY_BYTES => bytes[FINGERPRINT_BYTES..KEY_BYTES].copy_from_slice(value),
            FAILURE_BYTES => bytes[FINGERPRINT_BYTES..].copy_from_slice(value),
            _ => return None,
        }
        Some(Self { bytes, is_failure: length == FAILURE_BYTES })
    }

    /// The expiry time is rounded up to a second.
    #[inline]
    fn from_digest(
        fingerprint: Fingerprint,
        digest: &[u8; DIGEST_BYTES],
        expiry_ms: u64,
    ) -> Option<Self> {
        let mut value = [0; KEY_BYTES - FINGERPRINT_BYTES];
        let expiry_seconds = u32::try_from(expiry_ms.div_ceil(1000)).ok()?;
        value[..DIGEST_BYTES].copy_from_slice(digest);
        value[DIGEST_BYTES..].copy_from_slice(&expiry_seconds.to_le_bytes());
        Self::new(fingerprint, &value)
    }

    /// Packs a record with `fingerprint`, if it is a packed one, or a row that records a commit and expires.
    pub(crate) fn from_record(fingerprint: Fingerprint, key: Key, value: &[u8]) -> Option<Self> {
        if Self::is_packed_key(key) {
            return Self::new(fingerprint, value);
        }
        Self::from_row(fingerprint, StoredRow::decode(value).ok()?)
    }

    /// Packs the row `stored` of the key with `fingerprint`, if it records a commit and expires.
    #[inline]
    pub fn from_row(fingerprint: Fingerprint, stored: StoredRow) -> Option<Self> {
        let digest = stored.row.strip_prefix(ROW_PREFIX)?.try_into().ok()?;
        Self::from_digest(fingerprint, digest, stored.expiry_ms?)
    }

    /// Splits the row `stored` of the key with `fingerprint`, if it records a request's failure and expires.
    pub fn from_failure(
        fingerprint: Fingerprint,
        stored: StoredRow<'_>,
    ) -> Option<(Self, FailureTemplate<'_>)> {
        let (digest, fields) = stored.row.strip_prefix(ROW_PREFIX)?.split_first_chunk()?;
        let template = FailureTemplate::new(fields)?;
        let mut key = Self::from_digest(fingerprint, digest, stored.expiry_ms?)?;
        key.bytes[KEY_BYTES..].copy_from_slice(template.get_id());
        Some((Self { is_failure: true, ..key }, template))
    }

    /// Returns the packed cancellation of `key`, or `None` if that is no row of `$keys`.
    pub fn from_cancelled_key(key: Key) -> Option<Self> {
        Self::new(Fingerprint::from_key(key)?, CANCELLATION_VALUE)
    }

    /// Returns a record that no transaction finds. It shows until `expiry_ms` that `key` may have committed.
    pub fn create_tombstone(key: Key, expiry_ms: u64) -> Option<Self> {
        Self::from_digest(Fingerprint::from_key(key)?.to_tombstone(), &[0; _], expiry_ms)
    }

    /// Returns whether `key` has the group of the packed records, which no store holds.
    #[inline]
    pub(crate) fn is_packed_key(key: Key) -> bool {
        key.group == PACKED_GROUP
    }

    /// Returns the packed record of `key` and `value`, if they are one.
    pub fn decode(key: Key, value: &[u8]) -> Option<Self> {
        Self::new(Self::is_packed_key(key).then(|| Fingerprint::from_key(key))??, value)
    }

    /// Borrows the key.
    #[inline(always)]
    pub fn to_ref(&self) -> PackedKeyRef<'_> {
        PackedKeyRef(if self.is_failure { &self.bytes } else { &self.bytes[..KEY_BYTES] })
    }
}

/// A borrowed [`PackedKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedKeyRef<'a>(pub(super) &'a [u8]);

impl<'a> PackedKeyRef<'a> {
    /// Copies the key.
    pub fn to_key(self) -> PackedKey {
        PackedKey::new(self.get_fingerprint(), &self.0[FINGERPRINT_BYTES..])
            .expect("a borrowed key has a valid length")
    }

    /// Returns the packed record.
    #[inline]
    pub fn to_record(self) -> Record<'a> {
        let (sort_key, value) = self.0.split_at(FINGERPRINT_BYTES);
        Record { key: Key { group: PACKED_GROUP, sort_key }, version: PACKED_VERSION, value }
    }

    /// Returns the fingerprint.
    #[inline(always)]
    pub fn get_fingerprint(self) -> Fingerprint {
        Fingerprint::from_bytes(*self.0.first_chunk().expect("a key starts with its fingerprint"))
    }

    pub(super) fn get_digest(self) -> &'a [u8] {
        &self.0[FINGERPRINT_BYTES..EXPIRY_OFFSET]
    }

    /// Returns the expiry time on the partition's clock.
    pub fn get_expiry_ms(self) -> u64 {
        let seconds = self.0[EXPIRY_OFFSET..].first_chunk().expect("the time follows the digest");
        u64::from(u32::from_le_bytes(*seconds)) * 1000
    }

    /// Returns the id of the template, if a request has failed under the key. That needs cluster version 3.
    #[inline]
    pub fn get_template_id(self) -> Option<&'a TemplateId> {
        self.0[KEY_BYTES..].try_into().ok()
    }

    /// Returns whether a status query has cancelled the key.
    #[inline]
    pub fn is_cancellation(self) -> bool {
        &self.0[FINGERPRINT_BYTES..] == CANCELLATION_VALUE
    }
}
