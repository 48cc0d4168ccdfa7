use super::*;

fn create_info(id: u32) -> ServerInfo {
    ServerInfo { id: ServerId(id), address: "host:7400".to_owned(), ..ServerInfo::default() }
}

fn load_cluster(records: Vec<Record>) -> Cluster {
    let repair_delay = Duration::from_secs(300);
    Cluster::new(records.into_iter(), &RoutingTable::default(), 0, repair_delay, Timestamp(1))
}

#[test]
fn next_planner_knows_that_a_server_was_replaced() {
    let mut cluster = load_cluster(Vec::new());
    cluster.set_server(create_info(1), ServerMode::Active);
    assert!(cluster.record_takeover(&create_info(2)));
    let mut records = Vec::new();
    cluster.take_changed_records(|_, record| records.push(record));

    let mut cluster = load_cluster(records);
    assert!(cluster.servers[&ServerId(1)].is_lost(cluster.now, cluster.repair_delay));
    cluster.remove_replaced_servers();
    assert_eq!(cluster.servers[&ServerId(1)].mode, ServerMode::Absent);
}
