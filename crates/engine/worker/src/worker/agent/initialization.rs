//! A server's part in creating a cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use stampede_protocol::admin::ClusterPlan;
use stampede_protocol::connection_string::ClusterName;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{
    ClientGeneration, Epoch, Incarnation, LogPosition, PartitionId, ServerId,
};
use stampede_protocol::limits::MAX_PARTITION_COUNT;
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::routing::Route;
use stampede_transaction::encode_closed_image;

use super::{AgentContext, AgentEvent, broadcast_event};
use crate::{Environment, Worker};

impl Worker {
    /// Makes the worker refuse to create a cluster with another name than `name`.
    pub fn set_expected_cluster_name(&mut self, name: Option<ClusterName>) {
        self.environment.view.expected_cluster_name = name;
    }

    /// Tells the worker whether its directory was converted from format 3.
    pub fn set_directory_origin(&mut self, is_from_format_3: bool) {
        self.environment.view.is_from_format_3 = is_from_format_3;
    }
}

/// Applies `plan` on every worker, unless it is invalid or is not meant for this process.
pub(super) fn accept_plan(context: &mut AgentContext<'_>, plan: ClusterPlan) -> Result<(), Error> {
    validate_plan(&plan, context.environment)
        .map_err(|message| Error::new(ErrorCode::InvalidRequest, message))?;
    let plan = Arc::new(plan);
    apply_plan(context, &plan);
    broadcast_event(context.environment, &AgentEvent::Initialize(plan));
    Ok(())
}

/// Creates this worker's empty replicas. A replica that has any history is left as it is.
pub(super) fn apply_plan(
    AgentContext { environment, partitions, .. }: &mut AgentContext<'_>,
    plan: &ClusterPlan,
) {
    partitions.join_cluster(plan.cluster, environment);
    if environment.view.cluster != Some(plan.cluster) {
        return;
    }
    environment.raise_cluster_version(plan.cluster_version);
    crate::worker::sequencer::create_sequencer(plan, environment);
    environment
        .view
        .client_generation
        .get_or_insert(ClientGeneration::from_cluster(plan.cluster.id));
    for (info, _) in &plan.servers {
        environment.view.routing.servers.entry(info.id).or_insert_with(|| info.clone());
    }
    let incarnations = collect_incarnations(plan);
    let data_records = if plan.is_awaiting_restore { encode_closed_image() } else { Vec::new() };
    for (index, servers) in plan.replicas.iter().enumerate() {
        let id = PartitionId::from_index(index);
        let version = LogPosition { epoch: Epoch(1), index: 1 };
        let route = Route { version, primary: Some(servers[0]), replicas: servers[..].into() };
        environment.view.routing.update_route(id, &route);
        if let Some(partition) = partitions.get_and_mark_dirty(id) {
            let voters =
                servers.map(|server| Member { server, incarnation: incarnations[&server] });
            let records = if id == PartitionId::SYSTEM { &[][..] } else { &data_records };
            partition.replica.initialize(
                Configuration::new(voters),
                records,
                &mut environment.borrow_context(),
            );
        }
    }
}

fn collect_incarnations(plan: &ClusterPlan) -> BTreeMap<ServerId, Incarnation> {
    plan.servers.iter().map(|(info, incarnation)| (info.id, *incarnation)).collect()
}

fn validate_plan(plan: &ClusterPlan, environment: &Environment) -> Result<(), String> {
    let Member { server, incarnation } = environment.turn.member;
    if let Some(existing) = environment.view.cluster.filter(|existing| *existing != plan.cluster) {
        return Err(format!("server {server} already belongs to cluster {}", existing.id));
    }
    let name = plan.cluster.id.get_name();
    if let Some(expected) = environment.view.expected_cluster_name.filter(|&own| own != name) {
        return Err(format!("the --seeds of server {server} name cluster {expected}, not {name}"));
    }
    // Only the named process may start empty: any other may have held data, and must rejoin (R5).
    let incarnations = collect_incarnations(plan);
    if incarnations.get(&server) != Some(&incarnation) {
        return Err(format!("the plan does not name incarnation {incarnation} of server {server}"));
    }
    let (version, supported) = (plan.cluster_version, environment.get_versions().supported);
    if supported.check_version(version).is_err() {
        return Err(format!("server {server} supports cluster version {supported}, not {version}"));
    }
    let partition_count = plan.cluster.partition_count;
    if !(1..=MAX_PARTITION_COUNT).contains(&partition_count) {
        return Err(format!(
            "partition count {partition_count} is outside the range 1 to {MAX_PARTITION_COUNT}"
        ));
    }
    let (count, expected_count) = (plan.replicas.len(), usize::from(partition_count) + 1);
    if count != expected_count {
        return Err(format!("the plan places {count} partitions instead of {expected_count}"));
    }
    let is_invalid = |servers: &&[ServerId; 3]| {
        let &[first, second, third] = *servers;
        let is_repeated = first == second || second == third || first == third;
        is_repeated || servers.iter().any(|server| !incarnations.contains_key(server))
    };
    match plan.replicas.iter().find(is_invalid) {
        Some(servers) => Err(format!("{servers:?} are not three distinct servers of the plan")),
        None => Ok(()),
    }
}
