//! The proof that a request comes from the client that has issued its transaction id (R11).
//!
//! Feeds and results show ids, and the next ones are predictable. So a client id is the hash of a secret, which only
//! the client's own requests contain. Clients of release 0.3.0 have no secret, and their ids have
//! [lower sequence numbers](crate::id::TransactionId::FIRST_SECRET_SEQUENCE).

use std::fmt;
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::id::ClientId;

/// A random number whose hash is a [`ClientId`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientSecret(#[serde(with = "postcard::fixint::le")] pub u64);

impl ClientSecret {
    /// Returns the id of the client that has this secret.
    #[inline]
    pub fn compute_client_id(self) -> ClientId {
        ClientId(SipHasher24::new_with_keys(self.0, 0).finish())
    }

    /// Returns another secret for each `nonce`. Neither that secret nor its client id reveals this one.
    #[must_use]
    pub fn derive_secret(self, nonce: u64) -> Self {
        Self(SipHasher24::new_with_keys(self.0, 1).hash(&nonce.to_le_bytes()))
    }
}

impl fmt::Debug for ClientSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "secret of client {}", self.compute_client_id())
    }
}
