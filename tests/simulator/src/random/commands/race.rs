//! What happens between two steps of a command.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::mutation::Space;
use stampede_worker::{Durability, Replica};

use super::orders::{OrderRows, Orders, parse_order_number};
use crate::options::choose_value;
use crate::random::faults::draw_direction;
use crate::{DiskCondition, Simulation, operator};

/// A cluster under orders and faults. No fault loses state that a server has acknowledged.
pub struct Race<'a> {
    pub simulation: &'a mut Simulation,
    pub rng: SmallRng,
    pub orders: Orders,
    /// A restore needs a cluster without clients.
    pub has_clients: bool,
    /// The probability of a fault or a repair in each step.
    fault_probability: f64,
}

impl<'a> Race<'a> {
    pub fn new(simulation: &'a mut Simulation, mut rng: SmallRng) -> Self {
        let fault_probability = choose_value(&mut rng, [0.05, 0.2, 0.5]);
        Self { simulation, rng, orders: Orders::default(), has_clients: true, fault_probability }
    }

    pub fn is_durable(&self) -> bool {
        self.simulation.get_options().settings.durability == Durability::Disk
    }

    /// Iterates over the system partition and the data partitions.
    pub fn iterate_partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        PartitionId::iterate_all(self.simulation.get_options().partition_count)
    }

    /// Starts an order, runs for 0.1 to 200 ms, and then perhaps injects or repairs a fault.
    pub fn run_step(&mut self) {
        // Only concurrent additions pass each other.
        let order_count = if self.orders.has_totals { 4 } else { 1 };
        for _ in 0..order_count * usize::from(self.has_clients) {
            self.orders.start_order(self.simulation, &mut self.rng);
        }
        self.simulation.run_for(Duration::from_micros(100 << self.rng.random_range(0..12)));
        self.orders.collect_replies(self.simulation);
        if self.draw_fault() {
            let server = self.draw_server();
            self.inject_fault(server);
        }
    }

    /// Runs up to `max_count` steps.
    pub fn run_steps(&mut self, max_count: usize) {
        (0..self.rng.random_range(0..=max_count)).for_each(|_| self.run_step());
    }

    /// Runs steps until `condition` holds, at most `max_count`. Returns whether it holds.
    pub fn run_steps_until(
        &mut self,
        max_count: usize,
        mut condition: impl FnMut(&mut Simulation) -> bool,
    ) -> bool {
        (0..max_count).any(|_| {
            self.run_step();
            condition(self.simulation)
        })
    }

    /// Perhaps waits for the next server that reaches the rare branch `name`, and injects a fault there.
    pub fn inject_fault_at_mark(&mut self, name: &str) {
        let count = self.simulation.count_marks(name);
        if self.rng.random_bool(self.fault_probability.sqrt())
            && self.simulation.run_until_marked(Duration::from_millis(100), name, count)
        {
            self.inject_fault(self.simulation.get_last_active_server());
        }
    }

    /// Ends the operator's process, and with it the retries of its requests.
    pub fn interrupt_command(&mut self) {
        self.simulation.restart_client(operator::CLIENT_INDEX, 0);
    }

    /// Repairs every fault, and injects no further one.
    pub fn end_faults(&mut self) {
        self.fault_probability = 0.0;
        self.simulation.repair_all_faults();
    }

    /// Audits the cluster, and asserts that it holds every acknowledged order. Returns their rows.
    #[track_caller]
    pub fn audit_orders(&mut self) -> OrderRows {
        self.simulation.audit();
        self.orders.wait_for_replies(self.simulation);
        self.simulation.audit();
        let mut rows = OrderRows::new();
        for partition in self.simulation.list_partitions() {
            let store = self.wait_for_primary(partition).get_store(Space::Rows);
            let keys = store.iterate().map(|record| record.key);
            let numbers = keys.filter_map(|key| parse_order_number(key.group, key.sort_key));
            rows.extend(numbers.map(|number| (partition, number)));
        }
        self.orders.check_rows(&rows, &self.orders.list_committed());
        rows
    }

    /// Returns the primary of `partition`, once it has one.
    pub fn wait_for_primary(&mut self, partition: PartitionId) -> &Replica {
        let [primary, ..] = self.wait_for_members(partition);
        self.simulation.get_replica(primary, partition).expect("the primary runs").0
    }

    /// Returns the primary and the followers of `partition`, once it has a primary.
    pub fn wait_for_members(&mut self, partition: PartitionId) -> [ServerId; REPLICA_COUNT] {
        let has_primary = |simulation: &Simulation| simulation.find_primary(partition).is_some();
        self.simulation.wait_until("a primary is elected", has_primary);
        self.simulation.get_members(partition)
    }

    /// Returns the servers that answer an inspection, if they run. Under faults it may miss some.
    pub fn list_reachable_servers(&mut self) -> Vec<ServerId> {
        let mut servers = self.simulation.list_servers();
        servers.retain(|_| !self.rng.random_bool(self.fault_probability / 4.0));
        servers
    }

    /// Draws whether a fault happens now.
    pub fn draw_fault(&mut self) -> bool {
        self.rng.random_bool(self.fault_probability)
    }

    pub fn draw_server(&mut self) -> ServerId {
        *self.simulation.list_servers().choose(&mut self.rng).expect("the cluster has servers")
    }

    fn inject_fault(&mut self, server: ServerId) {
        let (peer, is_durable) = (self.draw_server(), self.is_durable());
        let partition =
            self.iterate_partitions().choose(&mut self.rng).expect("the cluster has partitions");
        let simulation = &mut *self.simulation;
        match self.rng.random_range(0..12) {
            0 if is_durable => simulation.restart_server(server),
            1 | 2 if is_durable => simulation.cut_power(server),
            3 => simulation.pause_server(server),
            4 => simulation.isolate_from_servers(server),
            5 if peer != server => {
                simulation.block_links(server, peer, draw_direction(&mut self.rng))
            }
            6 => simulation.reset_connections(server, 1.0),
            7 => simulation.set_disk_condition(server, DiskCondition::Stalled),
            8 => {
                let request = PlannerRequest::Migrate { partition, target: peer };
                simulation.start_planner_request(operator::CLIENT_INDEX, request);
            }
            _ => {
                simulation.heal_network();
                for server in simulation.list_servers() {
                    simulation.set_disk_condition(server, DiskCondition::Healthy);
                    simulation.resume_server(server);
                }
                [server, peer].into_iter().for_each(|server| simulation.start_server(server));
            }
        }
    }
}
