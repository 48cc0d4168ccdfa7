//! Identifiers of clusters, servers, partitions, log entries and transactions.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use stampede_mutation::is_mutated;

use crate::encoding::{read_varint, write_varint};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        pub struct $name($(#[$attribute])* pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_id! {
    /// A random number that `init` gives a cluster.
    ClusterId(u64)
}
define_id! {
    /// Identifies a server across restarts. Server ids need not be dense.
    ServerId(u32)
}
define_id! {
    /// A random number that a server process draws at start.
    Incarnation(u64)
}
define_id! {
    /// The number of a partition. Data partitions count from 0.
    PartitionId(u16)
}
define_id! {
    /// The election term of a partition. The high 32 bits are its [`Lineage`].
    Epoch(u64)
}
define_id! {
    /// A history of a partition in which no commit was lost. A recovery that accepts data loss starts
    /// a higher one. The high bits count such recoveries, and the low bits are random, so that two
    /// recoveries from disjoint sets of servers share no epoch.
    Lineage(u32)
}
define_id! {
    /// A cluster-wide counter that advances with monotonic time and dates transaction ids.
    ClientGeneration(u32)
}
define_id! {
    /// The hash of a client's [secret](crate::client_secret), or a random number.
    ClientId(u64)
}

/// The index of an entry in a partition's log, and the version of each row that the entry wrote.
/// Indexes are consecutive, except that a restore or a forced recovery skips those that may be lost.
pub type LogIndex = u64;

impl PartitionId {
    /// The reserved partition whose primary runs the planner.
    pub const SYSTEM: Self = Self(u16::MAX);
    /// The address of a frame that concerns a server or a connection instead of a partition.
    pub const NONE: Self = Self(u16::MAX - 1);

    /// Returns the partition of `partition_key`: its XXH3-64 hash modulo `partition_count`.
    #[inline]
    pub fn from_key(partition_key: &[u8], partition_count: u16) -> Self {
        Self((xxhash_rust::xxh3::xxh3_64(partition_key) % u64::from(partition_count)) as u16)
    }

    /// Returns a dense array index: 0 for [`Self::SYSTEM`], then the data partitions in order.
    #[inline]
    pub fn to_index(self) -> usize {
        usize::from(self.0.wrapping_add(1))
    }

    /// Inverts [`Self::to_index`].
    #[inline]
    pub fn from_index(index: usize) -> Self {
        Self((index as u16).wrapping_sub(1))
    }

    /// Iterates over the system partition and `partition_count` data partitions, in index order.
    pub fn iterate_all(partition_count: u16) -> impl Iterator<Item = Self> + Clone {
        (0..=usize::from(partition_count)).map(Self::from_index)
    }
}

impl Epoch {
    /// Returns the following epoch.
    pub fn to_next(self) -> Self {
        Self(self.0 + 1)
    }

    /// Returns the lineage that the epoch belongs to.
    #[inline]
    pub fn get_lineage(self) -> Lineage {
        Lineage((self.0 >> 32) as u32)
    }
}

impl Lineage {
    const RANDOM_BIT_COUNT: u32 = 22;

    /// Returns the number of lineages that precede this one.
    pub fn get_generation(self) -> u32 {
        self.0 >> Self::RANDOM_BIT_COUNT
    }

    /// Returns the lineage of the next generation that has the low bits of `random_bits`, or `None`
    /// after the last generation, 1,023.
    pub fn to_next(self, random_bits: u32) -> Option<Self> {
        let generation_size = 1 << Self::RANDOM_BIT_COUNT;
        let first = (self.get_generation() + 1).checked_mul(generation_size)?;
        Some(Self(if is_mutated("lineage-not-random") {
            first
        } else {
            first + random_bits % generation_size
        }))
    }

    /// Returns whether two recoveries that knew nothing of each other started this lineage and `other`.
    /// Generation 0 holds the ordered lineages of release 0.1.0.
    pub fn is_concurrent_with(self, other: Self) -> bool {
        self != other
            && self.get_generation() == other.get_generation()
            && self.get_generation() > 0
    }

    /// Returns the lowest epoch of the lineage.
    pub fn get_first_epoch(self) -> Epoch {
        Epoch(u64::from(self.0) << 32)
    }
}

/// Identifies a log entry. The derived order is the log comparison of an election.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// The epoch of the primary that appended the entry.
    pub epoch: Epoch,
    /// The index of the entry.
    pub index: LogIndex,
}

/// Identifies a transaction. The client knows it before it sends the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    /// The client generation in which the id was issued.
    pub generation: ClientGeneration,
    /// The client that issued the id.
    #[serde(with = "fixed_client_id")]
    pub client: ClientId,
    /// The partition that decides the transaction and records its outcome.
    pub home: PartitionId,
    /// Counts up for each `(generation, client, home)`, from [`Self::FIRST_SECRET_SEQUENCE`] or from 0.
    pub sequence: u64,
}

impl TransactionId {
    /// Appends the same encoding as `serde` does.
    #[inline(always)]
    pub fn write(self, output: &mut Vec<u8>) {
        write_varint(output, self.generation.0.into());
        output.extend_from_slice(&self.client.0.to_le_bytes());
        write_varint(output, self.home.0.into());
        write_varint(output, self.sequence);
    }

    /// Removes an id from the start of `input`.
    #[inline(always)]
    pub fn read(input: &mut &[u8]) -> Option<Self> {
        Some(Self {
            generation: ClientGeneration(read_varint(input)?.try_into().ok()?),
            client: ClientId(u64::from_le_bytes(
                input.split_off(..size_of::<u64>())?.try_into().ok()?,
            )),
            home: PartitionId(read_varint(input)?.try_into().ok()?),
            sequence: read_varint(input)?,
        })
    }

    /// The number of consecutive sequence numbers whose outcomes share one record. Each commit logs
    /// that record, which grows with each unused number between two used ones.
    pub const BLOCK_LENGTH: u64 = 512;
    /// The first sequence number of a client that has a secret. One without would need to issue two million
    /// ids a second for one home to reach it, and then continues under another client id.
    pub const FIRST_SECRET_SEQUENCE: u64 = 1 << 27;

    /// Returns whether only a request with the [secret](crate::client_secret) of `client` may use the id.
    #[inline]
    pub fn needs_secret(self) -> bool {
        self.sequence >= Self::FIRST_SECRET_SEQUENCE
    }
}

/// Encodes a [`ClientId`] in 8 bytes, because a random number is longer and slower as a varint.
mod fixed_client_id {
    use super::ClientId;

    pub fn serialize<S: serde::Serializer>(id: &ClientId, output: S) -> Result<S::Ok, S::Error> {
        postcard::fixint::le::serialize(&id.0, output)
    }

    pub fn deserialize<'a, D: serde::Deserializer<'a>>(input: D) -> Result<ClientId, D::Error> {
        postcard::fixint::le::deserialize(input).map(ClientId)
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}-{}", self.generation, self.client, self.home, self.sequence)
    }
}

/// The text is not a transaction id.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("transaction id {0:?} is not of the form GENERATION-CLIENT-HOME-SEQUENCE")]
pub struct ParseTransactionIdError(String);

impl FromStr for TransactionId {
    type Err = ParseTransactionIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(4, '-');
        let mut parse_parts = || {
            Some(Self {
                generation: parts.next()?.parse().ok()?,
                client: parts.next()?.parse().ok()?,
                home: parts.next()?.parse().ok()?,
                sequence: parts.next()?.parse().ok()?,
            })
        };
        parse_parts().ok_or_else(|| ParseTransactionIdError(text.to_owned()))
    }
}
