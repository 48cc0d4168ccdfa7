//! The connections that an operation opens beside those of its client.

use futures_util::future::select_ok;
use stampede_client::{ClientOptions, Connection};
use stampede_protocol::error::Error;
use stampede_protocol::id::ClusterId;
use stampede_protocol::routing::ServerInfo;

use crate::error::create_unavailable_error;

/// Connects to `server` directly and through each of `proxy_addresses`, and keeps the first connection.
pub(super) async fn connect_by_any_path(
    server: &ServerInfo,
    proxy_addresses: &[String],
    cluster_id: ClusterId,
    options: &ClientOptions,
) -> Result<Connection, Error> {
    let paths =
        std::iter::once(None).chain(proxy_addresses.iter().map(|address| Some(address.as_str())));
    let attempts = Vec::from_iter(
        paths.map(|proxy| Box::pin(connect_to_member(server, proxy, cluster_id, options))),
    );
    select_ok(attempts).await.map(|(connection, _)| connection)
}

/// Connects to `server` of the cluster `cluster_id`. Another cluster may have taken over its address.
pub(crate) async fn connect_to_member(
    server: &ServerInfo,
    proxy_address: Option<&str>,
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
    let connection = Connection::connect_with_target(
        proxy_address.unwrap_or(address),
        proxy_address.and(Some(*id)),
        options,
    )
    .await
    .map_err(|error| create_error(&error.message))?;
    if connection.get_identity().cluster.is_none_or(|cluster| cluster.id != cluster_id) {
        return Err(create_error("the server there is not in that cluster"));
    }
    Ok(connection)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use stampede_protocol::frame::write_frame;
    use stampede_protocol::handshake::{Caller, Hello, HelloReply, ServerIdentity};
    use stampede_protocol::id::{Incarnation, PartitionId, ServerId};
    use stampede_protocol::routing::ClusterInfo;

    use super::*;

    #[tokio::test]
    async fn member_without_a_direct_path_is_reached_through_a_proxy() {
        let [silent, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, proxy_address] =
            [&silent, &proxy].map(|listener| listener.local_addr().unwrap().to_string());
        let (id, cluster_id, (http_address, zone)) =
            (ServerId(1), ClusterId(7), Default::default());
        let server = ServerInfo { id, address, http_address, zone, worker_count: 1 };
        let reply: HelloReply = Ok(ServerIdentity {
            versions: Default::default(),
            info: server.clone(),
            incarnation: Incarnation(1),
            cluster: Some(ClusterInfo { id: cluster_id, partition_count: 1 }),
            durability: Default::default(),
            clock: None,
        });
        std::thread::spawn(move || {
            let (mut socket, mut expected, mut output) =
                (proxy.accept().unwrap().0, Vec::new(), Vec::new());
            let hello = Hello::new(Caller::ProxyClient { token: String::new(), target: id });
            write_frame(&mut expected, PartitionId::NONE, &hello);
            stampede_protocol::checksum::append_trailer(&mut expected);
            let mut input = vec![0; expected.len()];
            socket.read_exact(&mut input).unwrap();
            assert_eq!(input, expected);
            write_frame(&mut output, PartitionId::NONE, &reply);
            socket.write_all(&output).unwrap();
        });
        let proxy_addresses = [proxy_address];
        let options = ClientOptions::new(&proxy_addresses);
        connect_by_any_path(&server, &proxy_addresses, cluster_id, &options).await.unwrap();
    }
}
