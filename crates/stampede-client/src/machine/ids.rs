//! Dense transaction ids, and the confirmation of their replies.

use std::collections::VecDeque;

use stampede_protocol::client_secret::ClientSecret;
use stampede_protocol::id::{ClientGeneration, ClientId, PartitionId, TransactionId};

/// The ids that a block takes while its home refuses requests.
const SHORT_BLOCK_LENGTH: u64 = 32;
/// The replaced client ids that an allocator remembers.
const MAX_FORMER_CLIENT_COUNT: usize = 4096;

/// The sequence numbers of one home in one generation.
#[derive(Clone, Default)]
struct Window {
    generation: ClientGeneration,
    next_sequence: u64,
    /// Every lower sequence number is released.
    confirmed_sequence: u64,
    /// Whether `confirmed_sequence + index` is released. Empty while ids are released in order.
    released: VecDeque<bool>,
}

/// Issues the ids of one [`ClientId`].
pub(super) struct IdAllocator {
    client: ClientId,
    secret: ClientSecret,
    /// The sequence number at which each window starts.
    first_sequence: u64,
    /// Indexed by home, and grown on demand.
    windows: Vec<Window>,
    /// The oldest is first.
    former_clients: VecDeque<(ClientId, ClientSecret)>,
}

impl IdAllocator {
    pub fn new(secret: ClientSecret, first_sequence: u64) -> Self {
        let client = secret.compute_client_id();
        Self {
            client,
            secret,
            first_sequence,
            windows: Vec::new(),
            former_clients: VecDeque::new(),
        }
    }

    /// Returns the secret of `id`, if that has the current client id or a recent one.
    #[inline]
    pub fn find_secret(&self, id: TransactionId) -> Option<ClientSecret> {
        if id.client == self.client {
            return Some(self.secret);
        }
        self.former_clients
            .iter()
            .rfind(|(client, _)| *client == id.client)
            .map(|&(_, secret)| secret)
    }

    /// Continues as another client, whose generations may start lower.
    pub fn change_client(&mut self) {
        if self.former_clients.len() == MAX_FORMER_CLIENT_COUNT {
            self.former_clients.pop_front();
        }
        self.former_clients.push_back((self.client, self.secret));
        self.secret = self.secret.derive_secret(0);
        self.client = self.secret.compute_client_id();
        self.windows.clear();
    }

    /// Continues as another client, unless that of the unusable `id` was already replaced. Whoever has
    /// cancelled that id may have done so with the following ones.
    pub fn replace_client(&mut self, id: TransactionId) {
        if id.client == self.client {
            self.change_client();
        }
    }

    /// Issues the next id of `home`.
    #[inline]
    pub fn issue_id(&mut self, generation: ClientGeneration, home: PartitionId) -> TransactionId {
        let index = usize::from(home.0);
        // The sequence numbers of an earlier generation would repeat.
        if self.windows.get(index).is_some_and(|window| generation < window.generation) {
            self.change_client();
        }
        if index >= self.windows.len() {
            self.windows.resize_with(index + 1, Window::default);
        }
        let window = &mut self.windows[index];
        if window.generation != generation || window.next_sequence == 0 {
            let (next_sequence, confirmed_sequence) = (self.first_sequence, self.first_sequence);
            *window = Window { generation, next_sequence, confirmed_sequence, ..Window::default() };
        }
        window.next_sequence += 1;
        TransactionId { generation, client: self.client, home, sequence: window.next_sequence - 1 }
    }

    /// Returns the `confirmed_sequence` to send with `id`.
    #[inline]
    pub fn get_confirmed_sequence(&mut self, id: TransactionId) -> u64 {
        self.find_window(id).map_or(0, |window| window.confirmed_sequence)
    }

    /// Records that the client will not send `id` again and does not need its reply.
    #[inline]
    pub fn release_id(&mut self, id: TransactionId) {
        let Some(window) = self.find_window(id) else { return };
        let offset = (id.sequence - window.confirmed_sequence) as usize;
        if offset == 0 && window.released.is_empty() {
            window.confirmed_sequence += 1;
            return;
        }
        if offset >= window.released.len() {
            window.released.resize(offset + 1, false);
        }
        window.released[offset] = true;
        while window.released.front() == Some(&true) {
            window.released.pop_front();
            window.confirmed_sequence += 1;
        }
    }

    /// Records that `id`, which is not released yet, was refused and will never have an outcome.
    ///
    /// Such gaps enlarge the record that each later commit of the block logs, which would prolong
    /// an overload. So the next id starts a new block, unless the current one is still short.
    #[cold]
    pub fn record_gap(&mut self, id: TransactionId) {
        let Some(window) = self.find_window(id) else { return };
        let Window { next_sequence, confirmed_sequence, released, .. } = window;
        if *next_sequence % TransactionId::BLOCK_LENGTH >= SHORT_BLOCK_LENGTH {
            released.resize((*next_sequence - *confirmed_sequence) as usize, false);
            *next_sequence = next_sequence.next_multiple_of(TransactionId::BLOCK_LENGTH);
            released.resize((*next_sequence - *confirmed_sequence) as usize, true);
        }
    }

    /// Returns the window in which `id` is unconfirmed.
    #[inline]
    fn find_window(&mut self, id: TransactionId) -> Option<&mut Window> {
        let window = self.windows.get_mut(usize::from(id.home.0))?;
        let is_current = id.client == self.client && id.generation == window.generation;
        let unconfirmed = window.confirmed_sequence..window.next_sequence;
        (is_current && unconfirmed.contains(&id.sequence)).then_some(window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: PartitionId = PartitionId(3);

    #[test]
    fn confirmation_stops_at_the_oldest_unreleased_id() {
        let mut allocator = IdAllocator::new(ClientSecret(1), 0);
        let ids = [(); 4].map(|()| allocator.issue_id(ClientGeneration(1), HOME));
        allocator.release_id(ids[2]);
        allocator.release_id(ids[1]);
        assert_eq!(allocator.get_confirmed_sequence(ids[3]), 0);
        allocator.release_id(ids[0]);
        assert_eq!(allocator.get_confirmed_sequence(ids[3]), 3);
    }

    #[test]
    fn gap_ends_a_long_block_and_the_skipped_numbers_are_confirmed() {
        let mut allocator = IdAllocator::new(ClientSecret(1), 0);
        let mut ids = Vec::new();
        for _ in 0..=SHORT_BLOCK_LENGTH {
            ids.push(allocator.issue_id(ClientGeneration(1), HOME));
            allocator.record_gap(ids[0]);
        }
        let last_id = ids.pop().unwrap();
        assert!(ids.iter().map(|id| id.sequence).eq(0..SHORT_BLOCK_LENGTH));
        assert_eq!(last_id.sequence, TransactionId::BLOCK_LENGTH);
        allocator.release_id(ids[0]);
        assert_eq!(allocator.get_confirmed_sequence(last_id), 1);
        ids[1..].iter().for_each(|&id| allocator.release_id(id));
        assert_eq!(allocator.get_confirmed_sequence(last_id), last_id.sequence);
    }

    #[test]
    fn no_id_repeats_when_the_generation_decreases() {
        let mut allocator = IdAllocator::new(ClientSecret(1), 0);
        let ids = [1, 2, 1, 2].map(|number| allocator.issue_id(ClientGeneration(number), HOME));
        assert_eq!(std::collections::BTreeSet::from(ids).len(), ids.len());
    }

    #[test]
    fn an_id_of_an_old_generation_confirms_nothing_in_the_new_one() {
        let mut allocator = IdAllocator::new(ClientSecret(1), 0);
        let old_id = allocator.issue_id(ClientGeneration(1), HOME);
        let new_ids = [(); 2].map(|()| allocator.issue_id(ClientGeneration(2), HOME));
        assert_eq!(new_ids.map(|id| id.sequence), [0, 1]);
        allocator.release_id(old_id);
        assert_eq!(allocator.get_confirmed_sequence(new_ids[1]), 0);
    }
}
