//! Reports the servers' cluster versions, and activates a version that all of them support.

use stampede_protocol::admin::upgrade::{ServerUpgradeStatus, UpgradeStatus};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::time::Timestamp;

use crate::cluster::{Cluster, Server};
use crate::record::ServerMode;

fn iterate_listed_servers(cluster: &Cluster) -> impl Iterator<Item = &Server> {
    cluster.servers.values().filter(|server| server.mode != ServerMode::Absent)
}

/// Returns the status once each server is down or has reported after `request_time`. An earlier report
/// may be from a process that the operator has replaced.
pub(crate) fn poll_status(cluster: &Cluster, request_time: Timestamp) -> Option<UpgradeStatus> {
    let describe_server = |server: &Server| {
        let is_down = server.is_down(cluster.now);
        (is_down || server.reported_at > request_time).then(|| ServerUpgradeStatus {
            id: server.info.id,
            address: server.info.address.clone(),
            is_down,
            release: server.release.clone(),
            versions: server.versions,
        })
    };
    let servers: Vec<_> =
        iterate_listed_servers(cluster).map(describe_server).collect::<Option<_>>()?;
    let get_max_version = |server: &ServerUpgradeStatus| Some(server.versions?.supported.max);
    let active_version = cluster.record.cluster_version;
    let target_version = servers.iter().filter_map(get_max_version).fold(active_version, Ord::max);
    let is_blocking = |server: &&ServerUpgradeStatus| {
        target_version > active_version
            && (server.is_down || get_max_version(server) < Some(target_version))
    };
    let blocking_servers = servers.iter().filter(is_blocking).map(|server| server.id).collect();
    Some(UpgradeStatus { active_version, target_version, blocking_servers, servers })
}

/// Activates the target version, unless a server blocks it. Returns the status once every running
/// server writes that version.
pub(crate) fn poll_finalization(
    cluster: &mut Cluster,
    request_time: Timestamp,
) -> Result<Option<UpgradeStatus>, Error> {
    let Some(status) = poll_status(cluster, request_time) else { return Ok(None) };
    check_blocking_servers(&status)?;
    // The sequencer's steps lead from version 3 to version 4 (R81).
    let has_sequencer = status.active_version >= ClusterVersion::FOURTH;
    cluster.raise_cluster_version(match has_sequencer {
        true => status.target_version,
        false => status.target_version.min(ClusterVersion::THIRD),
    });
    let has_switched = |server: &ServerUpgradeStatus| {
        server.is_down || server.versions.is_some_and(|own| own.active == status.target_version)
    };
    let is_complete =
        status.active_version == status.target_version && status.servers.iter().all(has_switched);
    Ok(is_complete.then_some(status))
}

fn check_blocking_servers(status: &UpgradeStatus) -> Result<(), Error> {
    let UpgradeStatus { target_version, blocking_servers, servers, .. } = status;
    let Some(server) = servers.iter().find(|server| blocking_servers.first() == Some(&server.id))
    else {
        return Ok(());
    };
    let (code, cause) = if server.is_down {
        (ErrorCode::Unavailable, "is down; start, replace or remove it")
    } else {
        (ErrorCode::InvalidRequest, "does not support it; upgrade that server")
    };
    let message = format!(
        "cluster version {target_version} is blocked by {} of {} servers: server {} at {} {cause}",
        blocking_servers.len(),
        servers.len(),
        server.id,
        server.address,
    );
    Err(Error::new(code, message))
}
