//! The cluster clients of one thread.
//!
//! A server paces large results for each connection, and answers the requests behind them later. So the reads
//! and the writes of each principal have a client of their own, as long as there are enough.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use stampede_client::{Client, ClientOptions, Error};
use stampede_protocol::principal::Principal;

/// Clients that are created at their first use. Those with even indexes write.
pub(crate) struct ClientPool {
    first_client: Client,
    options: ClientOptions,
    max_count: Arc<AtomicUsize>,
    compute_max_count: Arc<dyn Fn(usize) -> usize + Send + Sync>,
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
    /// `first_client` has `options`, and is one of the `max_count` clients. `compute_max_count` returns that
    /// number for a number of servers.
    pub fn new(
        first_client: Client,
        options: ClientOptions,
        max_count: Arc<AtomicUsize>,
        compute_max_count: Arc<dyn Fn(usize) -> usize + Send + Sync>,
    ) -> Self {
        let clients = vec![Some(first_client.clone())];
        let state = Mutex::new(PoolState { clients, indexes: Default::default() });
        Self { first_client, options, max_count, compute_max_count, state }
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("a panic aborts the process")
    }

    /// Must precede each write of `principal`. The choice is permanent, so the first call waits up to `timeout`
    /// for the size of the cluster: after a start, `max_count` is too high until the peers have connected.
    pub async fn assign_writing_client(
        &self,
        principal: Principal,
        timeout: Option<Duration>,
    ) -> Result<(), Error> {
        if !self.lock_state().indexes[0].contains_key(&principal.name) {
            let server_count = Box::pin(self.first_client.get_server_count(timeout)).await?;
            self.assign_writer_index(principal, server_count);
        }
        Ok(())
    }

    fn assign_writer_index(&self, principal: Principal, server_count: usize) {
        let max_count =
            (self.compute_max_count)(server_count).min(self.max_count.load(Ordering::Relaxed));
        let indexes = &mut self.lock_state().indexes[0];
        let index = 2 * indexes.len() % max_count;
        indexes.entry(principal.name.clone()).or_insert(index);
    }

    /// Returns the client for the writes of `principal` if it `can_write` and has one, or else that for its reads.
    /// Drops the reading clients beyond `max_count`.
    pub fn get_client(&self, principal: Principal, can_write: bool) -> Result<Client, Error> {
        let PoolState { clients, indexes: [writer_indexes, reader_indexes] } =
            &mut *self.lock_state();
        let max_count = self.max_count.load(Ordering::Relaxed);
        clients.iter_mut().skip(max_count | 1).step_by(2).for_each(|client| *client = None);
        let index = match writer_indexes.get(&principal.name) {
            Some(&index) if can_write => index,
            _ => {
                let index = reader_indexes.get(&principal.name).copied().unwrap_or_else(|| {
                    let index = 2 * reader_indexes.len() + 1;
                    reader_indexes.insert(principal.name.clone(), index);
                    index
                });
                index % max_count
            }
        };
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

    /// Returns a pool whose server never answers, with 4 clients for 3 servers and 2 for 6.
    fn create_pool() -> (ClientPool, std::net::TcpListener) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = ClientOptions::new([listener.local_addr().unwrap().to_string()]);
        let (client, max_count) = (Client::new(options.clone()).unwrap(), Arc::new(4.into()));
        (ClientPool::new(client, options, max_count, Arc::new(|count| 12 / count)), listener)
    }

    fn create_principal(name: &str, feed: &str) -> Principal {
        let (name, feeds) = (name.to_owned(), [feed.to_owned()].into());
        let definition = PrincipalDefinition { name, feeds, ..Default::default() };
        Principal::intern_definition(definition).unwrap()
    }

    #[tokio::test]
    async fn writer_gets_its_client_only_once_the_size_of_the_cluster_is_known() {
        let (pool, _listener) = create_pool();
        let principals = ["a", "b"].map(|name| create_principal(name, "first"));
        for principal in principals {
            let result = pool.assign_writing_client(principal, Some(Duration::from_millis(1)));
            assert!(result.await.unwrap_err().code.is_retryable());
            pool.get_client(principal, true).unwrap();
        }
        assert!(pool.lock_state().indexes[0].is_empty());
        for principal in principals {
            pool.assign_writer_index(principal, 6);
            pool.assign_writing_client(principal, None).await.unwrap();
        }
        assert!(pool.lock_state().indexes[0].values().eq(&[0, 0]));
    }

    /// An open bug: see `journal/bugs/release-0.3.0/restarted-gateways-took-the-client-limit.md`.
    #[tokio::test]
    #[should_panic(expected = "the pool exceeds max_count")]
    async fn idle_writing_clients_return_to_their_share_after_the_cluster_has_grown() {
        let (pool, _listener) = create_pool();
        let principals = ["a", "b"].map(|name| create_principal(name, "first"));
        for (server_count, max_count) in [(3, 4), (12, 1)] {
            pool.max_count.store(max_count, Ordering::Relaxed);
            for principal in principals {
                pool.assign_writer_index(principal, server_count);
                pool.get_client(principal, true).unwrap();
            }
            let client_count = pool.lock_state().clients.iter().flatten().count();
            assert!(
                client_count <= max_count,
                "the pool exceeds max_count = {max_count} with {client_count} clients"
            );
        }
    }

    #[tokio::test]
    async fn reads_and_writes_of_each_principal_keep_their_own_client() {
        let (pool, _listener) = create_pool();
        let max_count = &pool.max_count;
        let get_index = |name: &str, can_write, feed: &str| {
            let principal = create_principal(name, feed);
            if can_write {
                pool.assign_writer_index(principal, 3);
            }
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
