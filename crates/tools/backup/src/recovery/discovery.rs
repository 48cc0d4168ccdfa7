//! Finds and inspects every server of a cluster that answers.
//!
//! Without a planner, the routing table of one server may lack the server with the newest copy. So the
//! search starts from every given address, and follows the table of each server that it finds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use stampede_client::{ClientOptions, Connection};
use stampede_protocol::admin::ServerRequest;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{ClusterId, PartitionId, ServerId};
use stampede_protocol::recovery::{ReplicaRequest, ReplicaStatus};
use stampede_protocol::routing::{Route, RoutingTable, ServerInfo};
use tokio::time::{Instant, sleep, timeout};

use crate::capture::connection::connect_to_member;
use crate::error::{create_response_error, create_unavailable_error};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a server that has answered once may take for one batch of inspections.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The status of one partition's replica on each inspected server.
pub(super) type Replicas = BTreeMap<ServerId, ReplicaStatus>;

/// The servers that answer, and what they know together.
#[derive(Default)]
pub(super) struct ReachableServers {
    pub connections: BTreeMap<ServerId, Connection>,
    /// The union of their routing tables.
    pub routing: RoutingTable,
    /// The given addresses at which no server of the cluster answers.
    pub unreachable_addresses: BTreeSet<String>,
}

impl ReachableServers {
    /// Connects to the addresses of `options`, and to all that any server's table names.
    pub async fn discover_servers(options: &ClientOptions) -> Result<Self, Error> {
        let contact_address =
            async |address: String| (fetch_table(&address, options).await, address);
        let mut addresses = BTreeSet::from_iter(options.addresses.iter().cloned());
        let mut contacts: FuturesUnordered<_> =
            addresses.iter().cloned().map(contact_address).collect();
        let mut servers = Self::default();
        let mut first_error = None;
        while let Some((result, address)) = contacts.next().await {
            let is_given = options.addresses.contains(&address);
            let (connection, table) = match result {
                Ok(answer) => answer,
                Err(error) => {
                    servers.unreachable_addresses.extend(is_given.then_some(address));
                    first_error.get_or_insert(error);
                    continue;
                }
            };
            let mut identities = servers.connections.values().map(Connection::get_identity);
            match identities.find(|known| known.cluster != connection.get_identity().cluster) {
                Some(known) if is_given => {
                    let message = format!(
                        "{} and {address} belong to different clusters",
                        known.info.address
                    );
                    return Err(Error::new(ErrorCode::InvalidRequest, message));
                }
                Some(_) => continue,
                None => {}
            }
            let listed = table.servers.values().map(|info| info.address.clone());
            contacts.extend(
                listed.filter(|listed| addresses.insert(listed.clone())).map(contact_address),
            );
            servers.add_server(connection, table);
        }
        match first_error {
            Some(error) if servers.connections.is_empty() => Err(error),
            _ => Ok(servers),
        }
    }

    fn add_server(&mut self, connection: Connection, table: RoutingTable) {
        self.routing.routes.resize(table.routes.len(), Route::default());
        for (index, route) in table.routes.iter().enumerate() {
            self.routing.update_route(PartitionId::from_index(index), route);
        }
        self.routing.servers.extend(table.servers);
        self.connections.insert(connection.get_identity().info.id, connection);
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        let cluster =
            self.connections.values().find_map(|connection| connection.get_identity().cluster);
        cluster.expect("discovery finds a server of a cluster").id
    }

    /// Returns what each server says of itself.
    pub fn list_servers(&self) -> Vec<ServerInfo> {
        self.connections.values().map(|connection| connection.get_identity().info.clone()).collect()
    }

    /// Inspects each of `partitions` on the servers that `is_selected` accepts. It fails if one stops
    /// answering, because a plan without that server could discard its copy.
    pub async fn inspect_partitions(
        &mut self,
        partitions: &[PartitionId],
        is_selected: impl Fn(&Route, ServerId) -> bool,
    ) -> Result<BTreeMap<PartitionId, Replicas>, Error> {
        let inspections = self.connections.iter_mut().map(|(&server, connection)| {
            let mut selected = partitions.to_vec();
            selected.retain(|id| is_selected(&self.routing.routes[id.to_index()], server));
            async move {
                let result =
                    timeout(INSPECTION_TIMEOUT, inspect_server(connection, selected)).await;
                let result =
                    result.unwrap_or_else(|_| Err(create_unavailable_error("it timed out")));
                result.map_err(|error| Error {
                    message: format!("cannot inspect server {server}: {}", error.message),
                    ..error
                })
            }
        });
        let mut replicas: BTreeMap<_, _> =
            partitions.iter().map(|&id| (id, Replicas::new())).collect();
        for (partition, status) in try_join_all(inspections).await?.into_iter().flatten() {
            replicas.entry(partition).or_default().insert(status.member.server, status);
        }
        Ok(replicas)
    }
}

/// Repeats its attempt until the timeout of `options`, because the server may be starting or joining.
async fn fetch_table(
    address: &str,
    options: &ClientOptions,
) -> Result<(Connection, RoutingTable), Error> {
    let try_fetch = async || {
        let mut connection = Connection::connect(address, options).await?;
        match connection.call(PartitionId::NONE, RequestBody::GetRouting).await?.decode() {
            _ if connection.get_identity().cluster.is_none() => {
                Err(create_unavailable_error(format!("{address} has not joined a cluster")))
            }
            ResponseBody::Routing(table, ..) if !table.routes.is_empty() => Ok((connection, table)),
            body => Err(create_response_error(&body)),
        }
    };
    let deadline = Instant::now() + options.settings.timeout;
    loop {
        match try_fetch().await {
            Err(error) if error.code.is_retryable() && Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Pipelines the inspections of `partitions`, and repeats those that are shed.
async fn inspect_server(
    connection: &mut Connection,
    mut partitions: Vec<PartitionId>,
) -> Result<Vec<(PartitionId, ReplicaStatus)>, Error> {
    let mut statuses = Vec::new();
    loop {
        for &partition in &partitions {
            connection.send(partition, RequestBody::Replica(ReplicaRequest::Inspect)).await?;
        }
        for _ in std::mem::take(&mut partitions) {
            let (partition, response) = connection.receive().await?;
            match response.body {
                ResponseBody::Replica(status) => statuses.push((partition, status)),
                ResponseBody::Refused(error) if error.code.is_retryable() => {
                    partitions.push(partition)
                }
                ResponseBody::Refused(error) => return Err(error),
                body => return Err(create_response_error(&body)),
            }
        }
        if partitions.is_empty() {
            return Ok(statuses);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Gives each of `servers` the addresses of all, so that any of them can hold an election together.
pub(super) async fn share_addresses(
    options: &ClientOptions,
    cluster_id: ClusterId,
    servers: &[ServerInfo],
) -> Result<(), Error> {
    let send_addresses = async |server: &ServerInfo| {
        let mut connection = connect_to_member(server, None, cluster_id, options).await?;
        let request = RequestBody::Server(ServerRequest::SetAddresses(servers.to_vec()));
        connection.call(PartitionId::NONE, request).await
    };
    try_join_all(servers.iter().map(send_addresses)).await.map(drop)
}
