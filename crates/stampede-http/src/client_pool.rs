//! The cluster clients of one thread.
//!
//! A server paces large results for each connection, and answers the requests behind them later. So the reads
//! and the writes of each principal have a client of their own, as long as there are enough.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};

use stampede_client::{Client, ClientOptions, Error};
use stampede_protocol::principal::Principal;

/// Clients that are created at their first use. Those with even indexes write.
pub(crate) struct ClientPool {
    options: ClientOptions,
    clients: Box<[OnceLock<Client>]>,
    /// The names of the principals that have written, and of those that have read, each with its index
    /// in `clients`. It never changes, because a client settles its unknown writes before later ones.
    indexes: Mutex<[BTreeMap<String, usize>; 2]>,
}

impl ClientPool {
    /// `first_client` has `options`, and is one of the `max_count` clients.
    pub fn new(first_client: Client, options: ClientOptions, max_count: usize) -> Self {
        let other_clients = (1..max_count).map(|_| OnceLock::new());
        let clients = [OnceLock::from(first_client)].into_iter().chain(other_clients).collect();
        Self { options, clients, indexes: Mutex::default() }
    }

    /// Returns the client for the writes of `principal`, or else for its reads.
    pub fn get_client(&self, principal: Principal, can_write: bool) -> Result<&Client, Error> {
        let kind_index = usize::from(!can_write);
        let index = {
            let indexes = &mut self.indexes.lock().expect("a panic aborts the process")[kind_index];
            indexes.get(&principal.name).copied().unwrap_or_else(|| {
                let index = (2 * indexes.len() + kind_index) % self.clients.len();
                indexes.insert(principal.name.clone(), index);
                index
            })
        };
        if let Some(client) = self.clients[index].get() {
            return Ok(client);
        }
        // This fails while the process has no free descriptor, and the next request tries again.
        let client = Client::new(self.options.clone())?;
        Ok(self.clients[index].get_or_init(|| client))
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
        let pool = ClientPool::new(Client::new(options.clone()).unwrap(), options, 4);
        let get_index = |name: &str, can_write, feed: &str| {
            let (name, feeds) = (name.to_owned(), [feed.to_owned()].into());
            let definition = PrincipalDefinition { name, feeds, ..Default::default() };
            let principal = Principal::intern_definition(definition).unwrap();
            let client = pool.get_client(principal, can_write).unwrap();
            let is_client = |cell: &OnceLock<_>| matches!(cell.get(), Some(other) if std::ptr::eq(client, other));
            pool.clients.iter().position(is_client).unwrap()
        };
        // The second feed stands for an edit of the permissions.
        for feed in ["first", "second"] {
            assert_eq!(["a", "b", "c"].map(|name| get_index(name, false, feed)), [1, 3, 1]);
            assert_eq!(["c", "a", "b"].map(|name| get_index(name, true, feed)), [0, 2, 0]);
        }
    }
}
