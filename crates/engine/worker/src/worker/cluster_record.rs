//! The cluster record: what a restarted server needs to find its cluster again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_mutation::is_mutated;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::frame::{decode, encode, read_trailing_field};
use stampede_protocol::id::{ClientGeneration, PartitionId};
use stampede_protocol::routing::{ClusterInfo, Route, ServerInfo};
use stampede_protocol::time::Timestamp;

use super::{PartitionTable, ReplayError, Worker};
use crate::Environment;

/// How often worker 0 compares the record with what it has saved.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The content of the record. Its encoding is part of the on-disk format.
#[derive(Serialize, Deserialize)]
struct ClusterRecord {
    cluster: ClusterInfo,
    servers: Vec<ServerInfo>,
    system_route: Route,
    /// Lets clients write after a restart, even while the system partition is unavailable.
    client_generation: Option<ClientGeneration>,
    /// At least the version of each record in the log. Format 5 ends before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    version: ClusterVersion,
}

/// Joins the cluster that `bytes` describes.
pub fn load_record(
    bytes: &[u8],
    partitions: &mut PartitionTable,
    environment: &mut Environment,
) -> Result<(), ReplayError> {
    let record: ClusterRecord = decode(bytes)?;
    // The data of the earlier versions is valid at version 2. No server joins a peer that still runs one of them.
    environment.view.cluster_version = record.version.max(ClusterVersion::SECOND);
    environment.turn.settings.supported_versions.check_version(environment.view.cluster_version)?;
    partitions.join_cluster(record.cluster, environment);
    for server in record.servers {
        environment.view.routing.servers.entry(server.id).or_insert(server);
    }
    environment.view.routing.update_route(PartitionId::SYSTEM, &record.system_route);
    environment.view.client_generation = record.client_generation;
    Ok(())
}

impl Worker {
    /// Returns the servers in `cluster_record`, including this one at its previous address.
    pub fn decode_saved_servers(cluster_record: &[u8]) -> Result<Vec<ServerInfo>, ReplayError> {
        Ok(decode::<ClusterRecord>(cluster_record)?.servers)
    }

    /// Returns the cluster that `cluster_record` names.
    pub fn decode_saved_cluster(cluster_record: &[u8]) -> Result<ClusterInfo, ReplayError> {
        Ok(decode::<ClusterRecord>(cluster_record)?.cluster)
    }
}

/// Keeps the saved record current.
#[derive(Default)]
pub struct ClusterRecordWriter {
    saved_bytes: Vec<u8>,
    saved_version: ClusterVersion,
    check_count: u64,
    next_check: Timestamp,
}

impl ClusterRecordWriter {
    /// Every worker saves the record ahead of its first log records of each cluster version (R37). Worker 0
    /// saves it again after them, and then whenever it changes.
    pub fn write_if_changed(&mut self, environment: &mut Environment) {
        let version = environment.view.cluster_version;
        if version > self.saved_version && !is_mutated("version-saved-late") {
            *self = Self { saved_version: version, ..Self::default() };
        }
        let Some(cluster) =
            environment.view.cluster.filter(|_| environment.turn.now >= self.next_check)
        else {
            return;
        };
        self.check_count += 1;
        self.next_check = match environment.turn.worker_index {
            0 => environment.turn.now + CHECK_INTERVAL,
            _ => Timestamp::NEVER,
        };
        let routing = &environment.view.routing;
        let system_route = routing.get_route(PartitionId::SYSTEM).cloned().unwrap_or_default();
        let servers = routing.servers.values().cloned().collect();
        let client_generation = environment.view.client_generation;
        let mut bytes = Vec::new();
        encode(
            &mut bytes,
            &ClusterRecord { cluster, servers, system_route, client_generation, version },
        );
        if bytes != self.saved_bytes || self.check_count == 2 {
            self.saved_bytes.clone_from(&bytes);
            environment.replication.disk.batch.cluster_record = Some(bytes);
            environment.replication.disk.batch.cluster_version = version;
        }
    }
}
