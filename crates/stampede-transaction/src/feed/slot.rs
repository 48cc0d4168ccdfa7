//! What each write of a primary needs to know of its feeds.

use stampede_protocol::error::Error;
use stampede_protocol::feed::FeedRequest;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::split_group;
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;
use stampede_store::prefetch::prefetch_value;

use super::Feeds;

/// The feeds of one primary, behind a filter that spares most writes to other tables a cache miss.
pub(crate) struct FeedSlot {
    feeds: Option<Box<Feeds>>,
    /// The union of [`hash_table`] over their tables.
    table_filter: u64,
}

impl FeedSlot {
    pub fn new(feeds: Option<Box<Feeds>>) -> Self {
        let queues = feeds.iter().flat_map(|feeds| &feeds.queues);
        let table_filter = queues.fold(0, |filter, queue| filter | hash_table(&queue.table));
        Self { feeds, table_filter }
    }

    #[inline]
    pub fn is_some(&self) -> bool {
        self.feeds.is_some()
    }

    #[inline]
    pub fn is_none(&self) -> bool {
        self.feeds.is_none()
    }

    #[inline]
    pub fn get_feeds_mut(&mut self) -> Option<&mut Feeds> {
        self.feeds.as_deref_mut()
    }

    /// Returns whether the rows of `group` are in the table of a feed.
    pub fn has_group(&self, group: &[u8]) -> bool {
        self.feeds.as_ref().is_some_and(|feeds| feeds.has_group(group))
    }

    /// Returns false if no feed has one of `groups`. Otherwise starts to load what queuing a change in
    /// `state` reads.
    #[inline]
    pub fn prefetch_if_affected<'a>(
        &self,
        state: &PartitionState,
        groups: impl Iterator<Item = &'a [u8]>,
    ) -> bool {
        let Some(feeds) = self.feeds.as_deref() else { return false };
        let mut tables = groups.filter_map(split_group);
        let is_affected = tables.any(|(table, _)| self.table_filter & hash_table(table) != 0);
        if is_affected {
            prefetch_value(feeds);
            prefetch_value(state.get_store(Space::Metadata));
        }
        is_affected
    }

    /// Carries out `request`, and returns its results.
    pub fn handle_request(
        &mut self,
        primary: &mut PrimaryHandle,
        request: FeedRequest,
    ) -> Result<Vec<u8>, Error> {
        let mut feeds = self.feeds.take().unwrap_or_default();
        let results = feeds.apply_request(primary, request);
        *self = Self::new(Some(feeds).filter(|feeds| !feeds.cursors.is_empty()));
        primary.finish_entry();
        results
    }
}

/// Returns one bit.
#[inline]
fn hash_table(name: &[u8]) -> u64 {
    let middle = name.get(name.len() / 2).map_or(0, |&byte| usize::from(byte));
    1 << ((7 * name.len() + middle) % u64::BITS as usize)
}
