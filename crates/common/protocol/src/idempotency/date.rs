//! The creation time that the name of a key holds.

use std::io::Write;

use uuid::fmt::Hyphenated;
use uuid::{Uuid, Variant, Version};

use crate::id::{ClientGeneration, ClusterId};

const PREFIX: &str = "stk1-";
const SCOPE_SEPARATOR: u8 = b':';
/// Precedes the length of the scope. The names of release 0.2 have a hexadecimal digit in its place.
const SCOPE_LENGTH_MARKER: char = 'x';
/// The number of random digits, of 5 bits each.
const RANDOM_DIGIT_COUNT: usize = 16;

/// The parts of a name of the form `stk1-CLUSTER-GENERATION-RANDOM`, or that and `:SCOPE`.
///
/// Its time is a client generation, so it depends on no wall clock. A restore and a lossy recovery skip
/// generations, so the first two parts also name the lineage that the key was made for.
///
/// `RANDOM` ends with the length of the scope, so a name that a caller has extended is no generated one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GeneratedKey<'a> {
    /// The [tag](Self::get_cluster_tag) of the cluster.
    pub cluster_tag: u32,
    /// The cluster's client generation at the creation.
    pub generation: ClientGeneration,
    /// What follows the colon. The sort key of the key's row ends with the colon.
    pub scope: Option<&'a [u8]>,
}

impl<'a> GeneratedKey<'a> {
    /// The length of a name without a scope.
    pub const LENGTH: usize = PREFIX.len() + 8 + 1 + 8 + 1 + 20;

    /// Returns the part of `cluster` that differs even between clusters of one name.
    pub fn get_cluster_tag(cluster: ClusterId) -> u32 {
        cluster.0 as u32
    }

    /// Returns `None` for a name of any other form.
    #[inline]
    pub fn parse_name(name: &'a [u8]) -> Option<Self> {
        let key = Self::parse_layout(name)?;
        has_scope_length(name, key.scope.map_or(0, <[u8]>::len)).then_some(key)
    }

    /// Like [`Self::parse_name`], but also accepts a name whose scope was extended or cut. Release 0.2 does not
    /// notice that, so this form decides where the row of a key is.
    #[inline]
    pub fn parse_layout(name: &'a [u8]) -> Option<Self> {
        let (head, suffix) = name.split_at_checked(Self::LENGTH)?;
        let fields = head.strip_prefix(PREFIX.as_bytes())?;
        let parse_field =
            |start: usize| parse_hexadecimal(fields[start..=start + 8].strip_suffix(b"-")?);
        let scope = match suffix {
            [] => None,
            [SCOPE_SEPARATOR, scope @ ..] => Some(scope),
            _ => return None,
        };
        Some(Self {
            cluster_tag: parse_field(0)?,
            generation: ClientGeneration(parse_field(9)?),
            scope,
        })
    }

    /// Returns the name, with the upper 80 bits of `random`.
    pub fn format_name(self, random: u128) -> Vec<u8> {
        let Self { cluster_tag, generation: ClientGeneration(generation), scope } = self;
        let mut name = Vec::with_capacity(Self::LENGTH + 1 + scope.map_or(0, <[u8]>::len));
        write!(name, "{PREFIX}{cluster_tag:08x}-{generation:08x}-")
            .expect("a vector accepts every write");
        name.extend((1..=RANDOM_DIGIT_COUNT).map(|index| {
            b"0123456789abcdefghijklmnopqrstuv"[(random >> (128 - 5 * index)) as usize % 32]
        }));
        // A longer scope exceeds the limit of a key.
        let scope_length = scope.map_or(0, <[u8]>::len).min(0xfff);
        write!(name, "{SCOPE_LENGTH_MARKER}{scope_length:03x}")
            .expect("a vector accepts every write");
        if let Some(scope) = scope {
            name.push(SCOPE_SEPARATOR);
            name.extend_from_slice(scope);
        }
        name
    }
}

#[inline]
fn parse_hexadecimal(digits: &[u8]) -> Option<u32> {
    digits.iter().try_fold(0, |value, &digit| Some(value << 4 | char::from(digit).to_digit(16)?))
}

/// Returns whether `name`, which has the layout of a generated one, states `scope_length` or no length.
#[inline]
fn has_scope_length(name: &[u8], scope_length: usize) -> bool {
    let (marker, digits) = (name[GeneratedKey::LENGTH - 4], &name[GeneratedKey::LENGTH - 3..][..3]);
    char::from(marker) != SCOPE_LENGTH_MARKER
        || parse_hexadecimal(digits) == Some(scope_length as u32)
}

/// When a dated key was created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyDate<'a> {
    /// A client generated the key for its cluster.
    Generated(GeneratedKey<'a>),
    /// The name ends with a UUID of version 7, which holds this Unix time in ms.
    Uuid(u64),
}

impl<'a> KeyDate<'a> {
    /// Returns `None` for an undated key.
    #[inline]
    pub fn parse_name(name: &'a [u8]) -> Option<Self> {
        GeneratedKey::parse_name(name).map(Self::Generated).or_else(|| Self::parse_uuid(name))
    }

    /// Returns the date of the key whose row has the partition key `key` and `sort_key`.
    #[inline]
    pub fn parse_row_key(key: &'a [u8], sort_key: &'a [u8]) -> Option<Self> {
        match GeneratedKey::parse_layout(sort_key) {
            // The name continues in the partition key.
            Some(generated @ GeneratedKey { scope: Some([]), .. }) => {
                let is_generated = has_scope_length(sort_key, key.len());
                is_generated.then_some(Self::Generated(generated)).or_else(|| Self::parse_uuid(key))
            }
            _ if !sort_key.is_empty() => Self::parse_name(sort_key),
            _ => match GeneratedKey::parse_layout(key) {
                // Only release 0.1 uses this row, and is refused.
                Some(generated @ GeneratedKey { scope: Some(_), .. }) => {
                    Some(Self::Generated(generated))
                }
                _ => Self::parse_name(key),
            },
        }
    }

    #[inline]
    fn parse_uuid(name: &[u8]) -> Option<Self> {
        let uuid = Uuid::try_parse_ascii(name.last_chunk::<{ Hyphenated::LENGTH }>()?).ok()?;
        ((uuid.get_version(), uuid.get_variant()) == (Some(Version::SortRand), Variant::RFC4122))
            .then(|| Self::Uuid((uuid.as_u128() >> 80) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_name_holds_its_parts() {
        for scope in [None, Some(&b"a:\xff"[..]), Some(b"017f22e2-79b0-7cc3-98c4-dc0c0c07398f")] {
            let key =
                GeneratedKey { cluster_tag: 7, generation: ClientGeneration(u32::MAX), scope };
            for random in [0, u128::MAX] {
                assert_eq!(
                    KeyDate::parse_name(&key.format_name(random)),
                    Some(KeyDate::Generated(key))
                );
            }
        }
    }

    #[test]
    fn name_that_extends_a_generated_one_is_not_generated() {
        const UUID: &[u8] = b"/017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
        for scope in [None, Some(&b"ada"[..])] {
            let key = GeneratedKey { cluster_tag: 7, generation: ClientGeneration(1), scope };
            for (suffix, expected) in [
                (&b"-refund"[..], None),
                (b":refund", None),
                (UUID, Some(KeyDate::Uuid(0x017f_22e2_79b0))),
            ] {
                let name = [&key.format_name(1 << 127), suffix].concat();
                assert_eq!(KeyDate::parse_name(&name), expected);
                assert_eq!(KeyDate::parse_row_key(b"ada", &name), expected);
                if let Some(scope) = GeneratedKey::parse_layout(&name).and_then(|key| key.scope) {
                    assert_eq!(
                        KeyDate::parse_row_key(scope, &name[..=GeneratedKey::LENGTH]),
                        expected
                    );
                }
            }
        }
    }

    #[test]
    fn name_of_release_0_2_is_generated_with_any_scope() {
        let key = GeneratedKey::parse_name(b"stk1-00000007-00000001-0123456789abcdef0123:ada");
        assert_eq!(key.and_then(|key| key.scope), Some(&b"ada"[..]));
    }

    #[test]
    fn only_a_version_7_uuid_dates_another_name() {
        let date = KeyDate::parse_name(b"pay/017f22e2-79b0-7cc3-98c4-dc0c0c07398f");
        assert_eq!(date, Some(KeyDate::Uuid(0x017f_22e2_79b0)));
        for name in [
            "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
            "order-17",
            "stk1-0000000g-00000001-00000000000000000000",
            "stk1-00000000-00000001-00000000000000000000-refund",
        ] {
            assert_eq!(KeyDate::parse_name(name.as_bytes()), None, "{name}");
        }
    }
}
