//! The connections that an operation opens beside those of its client.

use stampede_client::{ClientOptions, Connection};
use stampede_protocol::error::Error;
use stampede_protocol::id::ClusterId;
use stampede_protocol::routing::ServerInfo;

use crate::error::create_unavailable_error;

/// Connects to `server` of the cluster `cluster_id`. Another cluster may have taken over its address.
pub(super) async fn connect_to_member(
    server: &ServerInfo,
    cluster_id: ClusterId,
    options: &ClientOptions,
) -> Result<Connection, Error> {
    let ServerInfo { id, address, .. } = server;
    let create_error = |cause: &str| {
        create_unavailable_error(format!(
            "server {id} of cluster {cluster_id} does not answer at {address}: {cause}"
        ))
    };
    // A foreign server may also refuse the credentials, which says nothing about the other copies.
    let connection = Connection::connect(address, options)
        .await
        .map_err(|error| create_error(&error.message))?;
    if connection.get_identity().cluster.is_none_or(|cluster| cluster.id != cluster_id) {
        return Err(create_error("the server there is not in that cluster"));
    }
    Ok(connection)
}
