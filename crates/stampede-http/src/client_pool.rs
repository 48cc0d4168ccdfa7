//! The cluster clients of one thread.
//!
//! A server paces large results for each connection, and answers the requests behind them later. So the reads
//! and the writes of each principal have a client of their own, as long as there are enough.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use stampede_client::{Client, ClientOptions, Error};
use stampede_protocol::principal::Principal;

/// Clients that are created at their first use. Those with even indexes write.
pub(crate) struct ClientPool {
    options: ClientOptions,
    max_count: Arc<AtomicUsize>,
    state: Mutex<PoolState>,
}

struct PoolState {
    clients: Vec<Option<Client>>,
    /// The names of the principals that have written, and of those that have read, each with its index in `clients`.
    /// That of a reader applies modulo `max_count`. That of a writer never changes, because a client settles its
    /// unknown writes before later ones.
    indexes: [BTreeMap<String, usize>; 2],
}

impl ClientPool {
    /// `first_client` has `options`, and is one of the `max_count` clients.
    pub fn new(first_client: Client, options: ClientOptions, max_count: Arc<AtomicUsize>) -> Self {
        let state = PoolState { clients: vec![Some(first_client)], indexes: Default::default() };
        Self { options, max_count, state: Mutex::new(state) }
    }

    /// Returns the client for the writes of `principal`, or else for its reads. Drops the reading clients
    /// beyond `max_count`.
    pub fn get_client(&self, principal: Principal, can_write: bool) -> Result<Client, Error> {
        let PoolState { clients, indexes } =
            &mut *self.state.lock().expect("a panic aborts the process");
        let max_count = self.max_count.load(Ordering::Relaxed);
        clients.iter_mut().skip(max_count | 1).step_by(2).for_each(|client| *client = None);
        let kind_index = usize::from(!can_write);
        let indexes = &mut indexes[kind_index];
        let index = indexes.get(&principal.name).copied().unwrap_or_else(|| {
            let index = 2 * indexes.len() + kind_index;
            let index = if can_write { index % max_count } else { index };
            indexes.insert(principal.name.clone(), index);
            index
        });
        let index = if can_write { index } else { index % max_count };
        clients.resize(clients.len().max(index + 1), None);
        if let Some(client) = &clients[index] {
            return Ok(client.clone());
        }
        // This fails while the process has no free descriptor, and the next request tries again.
        Ok(clients[index].insert(Client::new(self.options.clone())?).clone())
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::principal::PrincipalDefinition;

    use super::*;

    #[tokio::test]
    async fn reads_and_writes_of_each_principal_keep_their_own_client() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = ClientOptions::new([listener.local_addr().unwrap().to_string()]);
        let max_count = Arc::new(AtomicUsize::new(4));
        let pool =
            ClientPool::new(Client::new(options.clone()).unwrap(), options, Arc::clone(&max_count));
        let get_index = |name: &str, can_write, feed: &str| {
            let (name, feeds) = (name.to_owned(), [feed.to_owned()].into());
            let definition = PrincipalDefinition { name, feeds, ..Default::default() };
            let principal = Principal::intern_definition(definition).unwrap();
            // The pool creates only the client that it returns.
            pool.state.lock().unwrap().clients.fill(None);
            let [first, second] = [(); 2].map(|()| pool.get_client(principal, can_write).unwrap());
            assert!(std::ptr::eq(first.get_settings(), second.get_settings()));
            pool.state.lock().unwrap().clients.iter().position(Option::is_some).unwrap()
        };
        // The second feed stands for an edit of the permissions.
        for feed in ["first", "second"] {
            assert_eq!(["a", "b", "c"].map(|name| get_index(name, false, feed)), [1, 3, 1]);
            assert_eq!(["c", "a", "b"].map(|name| get_index(name, true, feed)), [0, 2, 0]);
        }
        assert_eq!(get_index("b", false, "first"), 3);
        max_count.store(2, Ordering::Relaxed);
        pool.get_client(Principal::ADMIN, false).unwrap();
        assert!(pool.state.lock().unwrap().clients[3].is_none());
        assert_eq!([false, true].map(|can_write| get_index("b", can_write, "first")), [1, 0]);
        // A principal's unknown writes stay with its client, whatever `max_count` becomes.
        for count in [2, 8] {
            max_count.store(count, Ordering::Relaxed);
            assert_eq!(["c", "a", "b"].map(|name| get_index(name, true, "first")), [0, 2, 0]);
        }
    }
}
