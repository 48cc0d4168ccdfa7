//! The client connections of this server that have registered a response key.

use std::collections::HashMap;

use rustc_hash::FxHashMap;
use stampede_protocol::forwarding::ResponseKey;
use stampede_transport::ClientHandle;

/// Maps connections to their keys and back. Every worker of a server has a copy.
#[derive(Default)]
pub struct ClientDirectory {
    keys: FxHashMap<ClientHandle, ResponseKey>,
    /// The newest connection of each key. Clients choose the keys, so the hash function is keyed.
    connections: HashMap<ResponseKey, ClientHandle>,
}

impl ClientDirectory {
    /// Replaces the key of `client`. `None` forgets the connection.
    pub fn set_key(&mut self, client: ClientHandle, key: Option<ResponseKey>) {
        if let Some(previous) = self.keys.remove(&client)
            && self.find_connection(previous) == Some(client)
        {
            self.connections.remove(&previous);
        }
        if let Some(key) = key {
            self.keys.insert(client, key);
            self.connections.insert(key, client);
        }
    }

    /// Returns the key that `client` has registered.
    #[inline]
    pub fn get_key(&self, client: ClientHandle) -> Option<ResponseKey> {
        self.keys.get(&client).copied()
    }

    /// Returns the connection that has last registered `key`.
    #[inline]
    pub fn find_connection(&self, key: ResponseKey) -> Option<ClientHandle> {
        self.connections.get(&key).copied()
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::principal::Principal;

    use super::*;

    #[test]
    fn closing_an_older_connection_keeps_the_newer_and_nothing_remains() {
        let [older, newer] = [1, 2].map(|connection_id| ClientHandle {
            worker_index: 0,
            principal: Principal::ADMIN,
            connection_id,
        });
        let [first_key, second_key] = [1, 2].map(|byte| ResponseKey([byte; 8]));
        let mut directory = ClientDirectory::default();
        directory.set_key(older, Some(first_key));
        directory.set_key(newer, Some(first_key));
        directory.set_key(older, None);
        assert_eq!(directory.find_connection(first_key), Some(newer));
        directory.set_key(newer, Some(second_key));
        assert_eq!(directory.find_connection(first_key), None);
        directory.set_key(newer, None);
        assert!(directory.keys.is_empty() && directory.connections.is_empty());
    }
}
