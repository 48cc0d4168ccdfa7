//! The creation time that the name of a key holds.

use std::io::Write;

use uuid::fmt::Hyphenated;
use uuid::{Uuid, Variant, Version};

use crate::id::{ClientGeneration, ClusterId};

const PREFIX: &str = "stk1-";
const SCOPE_SEPARATOR: u8 = b':';

/// The parts of a name of the form `stk1-CLUSTER-GENERATION-RANDOM`, or that and `:SCOPE`.
///
/// Its time is a client generation, so it depends on no wall clock. A restore and a lossy recovery skip
/// generations, so the first two parts also name the lineage that the key was made for.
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
        let (head, suffix) = name.split_at_checked(Self::LENGTH)?;
        let fields = head.strip_prefix(PREFIX.as_bytes())?;
        let parse_field = |start: usize| {
            let digits = fields[start..=start + 8].strip_suffix(b"-")?;
            digits
                .iter()
                .try_fold(0, |value, &digit| Some(value << 4 | char::from(digit).to_digit(16)?))
        };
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
        write!(name, "{PREFIX}{cluster_tag:08x}-{generation:08x}-{:020x}", random >> 48)
            .expect("a vector accepts every write");
        if let Some(scope) = scope {
            name.push(SCOPE_SEPARATOR);
            name.extend_from_slice(scope);
        }
        name
    }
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
        if let Some(key) = GeneratedKey::parse_name(name) {
            return Some(Self::Generated(key));
        }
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
