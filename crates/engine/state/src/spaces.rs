//! The key spaces that have a store.

use stampede_protocol::mutation::Space;

/// The spaces of the stores, the most used first. An image has all but the last, which is derived.
pub(crate) const STORE_SPACES: [Space; 5] =
    [Space::Rows, Space::Outcomes, Space::Replies, Space::Metadata, Space::Expiry];

/// Returns the position of `space` in [`STORE_SPACES`].
#[inline(always)]
pub(crate) fn get_store_index(space: Space) -> usize {
    let index = STORE_SPACES.iter().position(|&other| other == space);
    index.expect("intents and decisions are not in stores")
}
