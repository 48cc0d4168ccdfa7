//! The ids of attempts, and the tokens with which clients issue them (R16).

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A random number that lets clients issue attempts for one primary of one home. Its highest bit is set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeToken(NonZeroU32);

impl HomeToken {
    const FLAG: NonZeroU32 = NonZeroU32::new(1 << 31).unwrap();

    /// Returns the token that has the low 31 bits of `random_bits`.
    #[inline]
    pub fn from_bits(random_bits: u32) -> Self {
        Self(Self::FLAG | random_bits)
    }
}

/// Identifies one attempt of a transaction among those of its home.
///
/// The home's primary issues the id of an attempt whose `Prepare`s it sends. A client issues that of a
/// *direct* attempt, whose `Prepare`s leave together with the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// The epoch of the primary, or a random number that the client has drawn.
    #[serde(with = "postcard::fixint::le")]
    pub issuer: u64,
    /// Unique for the issuer. In a direct attempt, the high half is the home's token.
    #[serde(with = "postcard::fixint::le")]
    pub number: u64,
}

impl AttemptId {
    /// Returns the id of a direct attempt. `sequence` ascends over all attempts of `issuer`.
    #[inline]
    pub fn from_token(issuer: u64, token: HomeToken, sequence: u32) -> Self {
        Self { issuer, number: u64::from(token.0.get()) << 32 | u64::from(sequence) }
    }

    /// Returns whether a client has issued the id.
    #[inline]
    pub fn is_direct(self) -> bool {
        self.number >> 63 == 1
    }

    /// Returns the token of a direct attempt.
    #[inline]
    pub fn get_token(self) -> Option<HomeToken> {
        self.is_direct().then(|| HomeToken::from_bits((self.number >> 32) as u32))
    }

    /// Returns the sequence number of a direct attempt.
    #[inline]
    pub fn get_sequence(self) -> u32 {
        self.number as u32
    }

    /// Returns the digest of a participant's `operations`, by which the home verifies that the client
    /// has sent both the same ones. It is 0 unless the attempt is direct.
    #[inline]
    pub fn compute_digest(self, operations: &[u8]) -> u32 {
        /// XXH3 has a high fixed cost for longer inputs.
        const CHUNK_BYTES: usize = 240;
        let chunks = if self.is_direct() { operations } else { &[] }.chunks(CHUNK_BYTES);
        chunks.fold(0, |digest, chunk| xxh3_64_with_seed(chunk, digest)) as u32
    }
}
