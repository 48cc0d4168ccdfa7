//! Divides the file descriptors and the memory for buffers among their users.

use crate::error::ServerError;
use crate::options::ServerOptions;

// The descriptors that these shares leave are for peers, storage and the process itself. If
// those need more, the shares shrink in proportion.
const CLIENT_DESCRIPTOR_PERCENT: u64 = 50;
const HTTP_DESCRIPTOR_PERCENT: u64 = 20;
const HANDSHAKE_DESCRIPTOR_PERCENT: u64 = 5;
const SHARED_DESCRIPTOR_PERCENT: u64 =
    CLIENT_DESCRIPTOR_PERCENT + HTTP_DESCRIPTOR_PERCENT + HANDSHAKE_DESCRIPTOR_PERCENT;
/// A server does not start with fewer descriptors for the three shares.
const MIN_SHARED_DESCRIPTOR_COUNT: u64 = 30;
/// The listeners, the runtimes, the files of the log, probes, and HTTP connections that are closing.
const PROCESS_DESCRIPTOR_COUNT: u64 = 56;
/// The poll, ring and event loop of a worker, and its connections to its own peers and gateway.
const WORKER_DESCRIPTOR_COUNT: u64 = 17;
/// A gateway loop gets at most one cluster client for this many descriptors of its worker.
const DESCRIPTORS_PER_GATEWAY_CLIENT: u64 = 512;
const MAX_GATEWAY_CLIENT_COUNT: u64 = 16;
/// The client limit divided by this bounds the connections of the gateways' additional clients.
const GATEWAY_CONNECTION_DIVISOR: u64 = 4;
const MIN_SERVER_COUNT: usize = 3;
const MAX_HANDSHAKE_COUNT: u64 = 4096;
/// The memory limit divided by this is the budget of large HTTP requests and responses.
const HTTP_BUFFER_DIVISOR: u64 = 8;
const MIN_HTTP_BUFFER_BYTES: u64 = 32 << 20;
const MAX_HTTP_BUFFER_BYTES: u64 = 1 << 30;
/// The part of the memory limit that permits one HTTP connection.
const MEMORY_BYTES_PER_HTTP_CONNECTION: u64 = 512 << 10;

/// What clients can make a server hold.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budgets {
    /// The connections of the binary port that have completed a client's handshake.
    max_client_count: usize,
    /// The descriptors for those connections and for the server's own use.
    available_descriptor_count: u64,
    worker_count: u16,
    /// The connections of the binary port whose handshake is in progress.
    pub max_handshake_count: usize,
    pub max_http_connection_count: usize,
    pub max_http_buffered_bytes: usize,
    /// The most cluster clients of each gateway loop, at any cluster size.
    max_gateway_client_count: u64,
}

/// Returns the descriptors that a server needs without clients. Each gateway loop of each server
/// connects to every server, and each peer may have a connection for heartbeats.
fn count_own_descriptors(worker_count: u16, server_count: usize) -> u64 {
    let (worker_count, server_count) = (u64::from(worker_count), server_count as u64);
    PROCESS_DESCRIPTOR_COUNT
        + worker_count * WORKER_DESCRIPTOR_COUNT
        + server_count * (2 * (worker_count + 1) + 1)
}

impl Budgets {
    pub fn new(options: &ServerOptions, descriptor_limit: u64) -> Result<Self, ServerError> {
        let ServerOptions { worker_count, memory_limit_bytes, max_client_count, .. } = *options;
        Self::from_limits(
            worker_count,
            memory_limit_bytes,
            max_client_count as u64,
            descriptor_limit,
        )
    }

    fn from_limits(
        worker_count: u16,
        memory_bytes: u64,
        client_count: u64,
        descriptor_limit: u64,
    ) -> Result<Self, ServerError> {
        let affordable_count =
            descriptor_limit / (u64::from(worker_count.max(1)) * DESCRIPTORS_PER_GATEWAY_CLIENT);
        let own_count = count_own_descriptors(worker_count, MIN_SERVER_COUNT);
        let min_limit = own_count + MIN_SHARED_DESCRIPTOR_COUNT;
        if descriptor_limit < min_limit {
            return Err(ServerError::InvalidOptions(format!(
                "--workers {worker_count} needs a limit of at least {min_limit} open files, but the \
                 limit is {descriptor_limit}; raise it or lower --workers"
            )));
        }
        let compute_share = |percent, max_count: u64| {
            let share = descriptor_limit.saturating_mul(percent) / 100;
            let remainder = (descriptor_limit - own_count).saturating_mul(percent);
            share.min(remainder / SHARED_DESCRIPTOR_PERCENT).min(max_count) as usize
        };
        let buffered_bytes = (memory_bytes / HTTP_BUFFER_DIVISOR)
            .clamp(MIN_HTTP_BUFFER_BYTES, MAX_HTTP_BUFFER_BYTES);
        let http_connection_count = memory_bytes.div_ceil(MEMORY_BYTES_PER_HTTP_CONNECTION);
        let max_handshake_count = compute_share(HANDSHAKE_DESCRIPTOR_PERCENT, MAX_HANDSHAKE_COUNT);
        let max_http_connection_count =
            compute_share(HTTP_DESCRIPTOR_PERCENT, http_connection_count);
        Ok(Self {
            max_client_count: compute_share(CLIENT_DESCRIPTOR_PERCENT, client_count),
            available_descriptor_count: descriptor_limit
                - (max_handshake_count + max_http_connection_count) as u64,
            worker_count,
            max_handshake_count,
            max_http_connection_count,
            max_http_buffered_bytes: buffered_bytes as usize,
            max_gateway_client_count: affordable_count.clamp(1, MAX_GATEWAY_CLIENT_COUNT),
        })
    }

    /// Returns the number of client connections that fit in a cluster of `server_count` servers.
    pub fn compute_client_limit(&self, server_count: usize) -> usize {
        let own_count = count_own_descriptors(self.worker_count, server_count);
        self.max_client_count
            .min(self.available_descriptor_count.saturating_sub(own_count) as usize)
    }

    /// Returns the number of cluster clients of each gateway loop among `server_count` servers, a power of two.
    /// Nothing is reserved for those beyond the first. Their outgoing connections use descriptors that no
    /// budget claims, and their incoming ones count as clients.
    pub fn compute_gateway_client_count(&self, server_count: usize) -> usize {
        let server_count = server_count.max(MIN_SERVER_COUNT);
        let max_client_count = self.max_client_count as u64;
        let claimed_count =
            count_own_descriptors(self.worker_count, server_count) + max_client_count;
        let connection_count = (self.available_descriptor_count.saturating_sub(claimed_count))
            .min(max_client_count / GATEWAY_CONNECTION_DIVISOR);
        let loop_count = u64::from(self.worker_count.max(1)) * server_count as u64;
        1 << (1 + connection_count / loop_count).min(self.max_gateway_client_count).ilog2()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_budgets(worker_count: u16, max_client_count: u64, descriptor_limit: u64) -> Budgets {
        Budgets::from_limits(worker_count, 64 << 30, max_client_count, descriptor_limit).unwrap()
    }

    #[test]
    fn largest_clusters_of_version_0_2_0_accept_clients() {
        for (worker_count, descriptor_limit, server_count) in
            [(1, 1024, 138), (1, 4096, 599), (1, 8192, 1214), (8, 65_536, 2500)]
        {
            let budgets = create_budgets(worker_count, 65_536, descriptor_limit);
            assert!(budgets.compute_client_limit(server_count) > 0, "{budgets:?}");
            assert_eq!(budgets.compute_gateway_client_count(server_count), 1);
        }
        assert_eq!(create_budgets(1, 65_536, 8192).compute_gateway_client_count(3), 16);
    }

    #[test]
    fn additional_gateway_clients_leave_half_of_the_client_limit() {
        for (worker_count, max_client_count, descriptor_limit) in
            [(1, 65_536, 4096), (2, 65_536, 20_000), (8, 65_536, 262_144), (8, 100, 262_144)]
        {
            let budgets = create_budgets(worker_count, max_client_count, descriptor_limit);
            for server_count in 1..3000 {
                let client_count = budgets.compute_gateway_client_count(server_count);
                let connection_count = client_count * usize::from(worker_count) * server_count;
                let max_count = budgets.compute_client_limit(server_count) / 2;
                assert!(
                    client_count == 1 || connection_count <= max_count,
                    "{server_count} servers, {budgets:?}"
                );
            }
        }
    }
}
