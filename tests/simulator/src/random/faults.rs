//! Random faults, within the limits under which the cluster must lose nothing and recover.
//!
//! Any number of processes may crash and any link may fail. But only one server at a time loses
//! state that it had acknowledged: by damage to its disk, or by a crash with memory durability.
//! If another process ends before it has caught up, the operator runs `recover --trust-disks`.
//! And while partitions have a member that is lost for good, no other process ends, because only an
//! operator can recover a partition with one member (R6).

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{Execute, TransactionRequest};
use stampede_worker::Durability;

use super::clock_steps::ClockSteps;
use crate::options::choose_value;
use crate::{Body, Direction, DiskCondition, DiskDamage, DiskSnapshot, Node, Simulation, Verdict};

const MAX_SERVER_COUNT: usize = 7;
/// Enough time for a healthy disk to sync what a recovered server has logged.
const SYNC_MARGIN: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    CutPower,
    CutAllPower,
    Stop,
    StopAll,
    Pause,
    DamageDisk,
    DegradeDisk,
    ExhaustMemory,
    BlockLink,
    Isolate,
    /// A server loses its links to some of the other nodes.
    IsolatePartially,
    Split,
    /// The peers of a server see resets and replace it, while it and its clients notice nothing.
    Depose,
    DelayLink,
    ResetConnections,
    FilterMessages,
    RestartClient,
    /// Clients freeze between the sends of their direct attempts, and then go on or die.
    InterruptSends,
    Migrate,
    Drain,
    AddServer,
    /// A server is lost for good, and one with a new id joins.
    ReplaceServer,
}

impl Fault {
    fn ends_process(self) -> bool {
        use Fault::*;
        matches!(self, Kill | CutPower | CutAllPower | Stop | StopAll | DamageDisk)
    }
}

/// Each fault with its weight when it is enabled.
const FAULT_WEIGHTS: [(Fault, u32); 23] = [
    (Fault::Kill, 6),
    (Fault::CutPower, 4),
    (Fault::CutAllPower, 2),
    (Fault::Stop, 3),
    (Fault::StopAll, 1),
    (Fault::Pause, 4),
    (Fault::DamageDisk, 6),
    (Fault::DegradeDisk, 3),
    (Fault::ExhaustMemory, 1),
    (Fault::BlockLink, 4),
    (Fault::Isolate, 4),
    (Fault::IsolatePartially, 2),
    (Fault::Split, 2),
    (Fault::Depose, 4),
    (Fault::DelayLink, 4),
    (Fault::ResetConnections, 4),
    (Fault::FilterMessages, 3),
    (Fault::RestartClient, 1),
    (Fault::InterruptSends, 5),
    (Fault::Migrate, 12),
    (Fault::Drain, 1),
    (Fault::AddServer, 1),
    (Fault::ReplaceServer, 3),
];

type Repair = Box<dyn FnOnce(&mut Simulation)>;

/// Injects a random subset of the kinds of fault, and repairs each fault after a random time.
pub struct FaultInjector {
    rng: SmallRng,
    faults: Vec<(Fault, u32)>,
    max_interval: Duration,
    max_fault_duration: Duration,
    repairs: Vec<(Timestamp, Repair)>,
    /// The server that has lost state and may not have recovered it.
    damaged_server: Option<ServerId>,
    /// Whether `damaged_server` replaces a server that partitions may still have as a member.
    is_replacing: bool,
    snapshots: BTreeMap<ServerId, DiskSnapshot>,
    clock_steps: ClockSteps,
}

impl FaultInjector {
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let enabled_fraction = choose_value(&mut rng, [0.2, 0.5, 1.0]);
        let mut faults = FAULT_WEIGHTS.to_vec();
        faults.retain(|_| rng.random_bool(enabled_fraction));
        faults.push(choose_value(&mut rng, FAULT_WEIGHTS));
        Self {
            max_interval: Duration::from_millis(choose_value(&mut rng, [200, 600, 1500])),
            max_fault_duration: Duration::from_millis(choose_value(&mut rng, [100, 800, 4000])),
            rng,
            faults,
            repairs: Vec::new(),
            damaged_server: None,
            is_replacing: false,
            snapshots: BTreeMap::new(),
            clock_steps: ClockSteps::new(seed),
        }
    }

    /// Injects faults for `duration`, and then runs the repairs that are not due yet.
    pub fn run(mut self, simulation: &mut Simulation, duration: Duration) {
        let deadline = simulation.get_time() + duration;
        while simulation.get_time() < deadline {
            let server = self.wait_for_opportunity(simulation);
            self.confirm_recovery(simulation);
            if let Some(damaged_server) = self.damaged_server {
                simulation.trust_remaining_disks(damaged_server);
            }
            if !self.snapshots.contains_key(&server) || self.rng.random_bool(0.3) {
                self.snapshots.insert(server, simulation.snapshot_disk(server));
            }
            let faults = self.faults.choose_weighted(&mut self.rng, |(_, weight)| *weight);
            let (fault, _) = *faults.expect("a fault is enabled");
            self.clock_steps.step_clock(simulation);
            self.inject_fault(fault, server, simulation);
        }
        self.clock_steps.correct_clock(simulation);
        self.repairs.into_iter().for_each(|(_, repair)| repair(simulation));
        if let Some(damaged_server) = self.damaged_server {
            simulation.recover_from_lost_disk(damaged_server);
        }
    }

    /// Runs for a random time, or until just after a rare branch. Returns the next fault's target.
    fn wait_for_opportunity(&mut self, simulation: &mut Simulation) -> ServerId {
        let deadline = simulation.get_time() + self.draw_duration(self.max_interval);
        let marks: Vec<_> = simulation.collect_marks().into_iter().collect();
        let awaited_mark = marks.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.5));
        let (name, count) = awaited_mark.copied().unwrap_or(("", u64::MAX));
        while simulation.get_time() < deadline {
            let next_time =
                self.repairs.iter().map(|(time, _)| *time).fold(deadline, Timestamp::min);
            if simulation.run_until_marked(next_time - simulation.get_time(), name, count) {
                let server = simulation.get_last_active_server();
                simulation.run_for(self.draw_duration(Duration::from_millis(10)));
                return if self.rng.random() { server } else { self.draw_server(simulation) };
            }
            for (_, repair) in self.repairs.extract_if(.., |(time, _)| *time <= next_time) {
                repair(simulation);
            }
        }
        self.draw_server(simulation)
    }

    /// Allows further damage once the damaged server has durably recovered.
    fn confirm_recovery(&mut self, simulation: &mut Simulation) {
        if let Some(server) = self.damaged_server
            && simulation.is_healthy()
            && simulation.has_recovered(server)
            && simulation.is_sequencer_healthy()
        {
            simulation.resume_server(server);
            simulation.set_disk_condition(server, DiskCondition::Healthy);
            simulation.run_for(SYNC_MARGIN);
            self.damaged_server = None;
            self.is_replacing = false;
        }
    }

    /// Returns whether `server` may lose its state, and records that it does.
    fn claim_damage(&mut self, server: ServerId) -> bool {
        *self.damaged_server.get_or_insert(server) == server
    }

    fn inject_fault(&mut self, fault: Fault, server: ServerId, simulation: &mut Simulation) {
        let is_durable = simulation.get_options().settings.durability == Durability::Disk;
        match fault {
            _ if self.is_replacing && fault.ends_process() => {}
            // The request that ends a drain may be lost, and no other server may have room.
            Fault::Drain if self.is_replacing && self.damaged_server == Some(server) => {}
            Fault::Kill | Fault::CutPower if !is_durable && !self.claim_damage(server) => {}
            Fault::DamageDisk if !self.claim_damage(server) => {}
            Fault::CutAllPower if !is_durable => {}
            Fault::Kill | Fault::CutPower | Fault::Stop | Fault::DamageDisk => {
                self.end_process(fault, server, simulation);
            }
            Fault::CutAllPower | Fault::StopAll => {
                let fault =
                    if matches!(fault, Fault::StopAll) { Fault::Stop } else { Fault::CutPower };
                for server in simulation.list_servers() {
                    self.end_process(fault, server, simulation);
                }
            }
            Fault::Pause => {
                let pauses = [Simulation::pause_server, Simulation::pause_server_inside_turn];
                choose_value(&mut self.rng, pauses)(simulation, server);
                self.schedule_repair(simulation, move |simulation| {
                    simulation.resume_server(server)
                });
            }
            Fault::DegradeDisk => {
                let condition =
                    choose_value(&mut self.rng, [DiskCondition::Stalled, DiskCondition::Full]);
                simulation.set_disk_condition(server, condition);
                self.schedule_repair(simulation, move |simulation| {
                    simulation.set_disk_condition(server, DiskCondition::Healthy);
                });
            }
            Fault::ExhaustMemory => {
                simulation.set_out_of_memory(server, true);
                self.schedule_repair(simulation, move |simulation| {
                    simulation.set_out_of_memory(server, false)
                });
            }
            Fault::BlockLink
            | Fault::Isolate
            | Fault::IsolatePartially
            | Fault::Split
            | Fault::DelayLink => {
                self.degrade_links(fault, server, simulation);
            }
            Fault::Depose => self.depose_primaries(server, simulation),
            Fault::ResetConnections => {
                simulation.reset_connections(server, choose_value(&mut self.rng, [0.3, 1.0]))
            }
            Fault::FilterMessages => self.filter_messages(simulation),
            Fault::RestartClient => {
                let client_index = self.rng.random_range(0..simulation.get_options().client_count);
                let offset_s = choose_value(&mut self.rng, [0, -2, 2, -8 * 3600, 8 * 3600]);
                simulation.restart_client(client_index, offset_s * 1_000_000);
            }
            Fault::InterruptSends => self.interrupt_sends(simulation),
            Fault::Migrate => self.migrate_partition(server, simulation),
            Fault::Drain => {
                simulation.start_planner_request(0, PlannerRequest::SetDraining(server, true));
                self.schedule_repair(simulation, move |simulation| {
                    simulation.start_planner_request(0, PlannerRequest::SetDraining(server, false));
                });
            }
            Fault::ReplaceServer => self.replace_server(server, simulation),
            // Until it has asked every partition, a new server is like one with an empty disk.
            Fault::AddServer => {
                if simulation.list_servers().len() < MAX_SERVER_COUNT
                    && self.damaged_server.is_none()
                {
                    self.damaged_server = Some(simulation.add_server(self.rng.random_range(1..=2)));
                }
            }
        }
    }

    fn replace_server(&mut self, server: ServerId, simulation: &mut Simulation) {
        let servers = simulation.list_servers();
        let has_stopping_server = servers.iter().any(|&other| simulation.is_stopping(other));
        // An idle client finds the cluster only through the addresses that it started with.
        let initial_count = simulation.get_options().worker_counts.len() as u32;
        let keeps_seed = servers.iter().any(|&other| other != server && other.0 <= initial_count);
        if self.damaged_server.is_none()
            && keeps_seed
            && servers.contains(&server)
            && !has_stopping_server
            && simulation.is_healthy()
        {
            if self.rng.random() {
                simulation.cut_power(server);
            }
            self.damaged_server = Some(simulation.replace_server(server));
            self.is_replacing = true;
        }
    }

    fn end_process(&mut self, fault: Fault, server: ServerId, simulation: &mut Simulation) {
        match fault {
            Fault::Kill => simulation.kill_server(server),
            Fault::CutPower => simulation.cut_power(server),
            Fault::Stop => simulation.stop_server(server),
            _ => {
                let damage = match self.rng.random_range(0..6) {
                    0..2 => DiskDamage::Erase,
                    2..4 => DiskDamage::RollBack(self.snapshots[&server].clone()),
                    4 => DiskDamage::Truncate,
                    _ => DiskDamage::Corrupt,
                };
                simulation.damage_disk(server, damage);
            }
        }
        self.schedule_repair(simulation, move |simulation| simulation.start_server(server));
    }

    fn degrade_links(&mut self, fault: Fault, server: ServerId, simulation: &mut Simulation) {
        let clients = (0..simulation.get_options().client_count).map(Node::Client);
        let mut others: Vec<_> = simulation.list_servers().into_iter().map(Node::Server).collect();
        others.extend(clients.filter(|_| self.rng.random()));
        others.retain(|&node| node != server.into());
        let mut side = vec![Node::Server(server)];
        match fault {
            Fault::Isolate => {}
            Fault::IsolatePartially => others.retain(|_| self.rng.random()),
            Fault::Split => side.extend(others.extract_if(.., |_| self.rng.random())),
            _ => others = others.choose(&mut self.rng).copied().into_iter().collect(),
        }
        let direction = draw_direction(&mut self.rng);
        let pairs = side.iter().flat_map(|&node| others.iter().map(move |&other| (node, other)));
        let links: Vec<_> =
            pairs.flat_map(|(node, other)| direction.iterate_links(node, other)).collect();
        let latency = matches!(fault, Fault::DelayLink)
            .then(|| self.draw_duration(Duration::from_millis(800)));
        let set_links = move |simulation: &mut Simulation, is_faulty: bool| {
            for &(source, destination) in &links {
                match latency {
                    Some(latency) => {
                        simulation.delay_link(source, destination, latency * u32::from(is_faulty))
                    }
                    None => simulation.set_link_blocked(source, destination, is_faulty),
                }
            }
        };
        set_links(simulation, true);
        self.schedule_repair(simulation, move |simulation| set_links(simulation, false));
    }

    fn depose_primaries(&mut self, server: ServerId, simulation: &mut Simulation) {
        let set_links = move |simulation: &mut Simulation, is_blocked| {
            for peer in simulation.list_servers().into_iter().filter(|&peer| peer != server) {
                simulation.set_link_blocked(peer, server, is_blocked);
            }
        };
        set_links(simulation, true);
        simulation.reset_connections(server, 0.8);
        self.schedule_repair(simulation, move |simulation| set_links(simulation, false));
    }

    /// Drops messages between servers, as full queues do, and delays or repeats commit messages, as
    /// relays and retransmissions do.
    fn filter_messages(&mut self, simulation: &mut Simulation) {
        let mut rng = SmallRng::from_rng(&mut self.rng);
        let probability = choose_value(&mut rng, [0.02, 0.3]);
        simulation.set_filter(move |message| match message.body {
            _ if !rng.random_bool(probability) => Verdict::Deliver,
            Body::Peer(PeerMessage::Commit(..)) | Body::Forwarding(_) => {
                choose_value(&mut rng, [Verdict::Drop, Verdict::Hold, Verdict::Duplicate])
            }
            Body::Append(_) | Body::Acknowledge(_) | Body::Peer(_) => Verdict::Drop,
            Body::Request(_) | Body::Response(_) => Verdict::Deliver,
        });
        self.schedule_repair(simulation, |simulation| {
            simulation.clear_filter();
            simulation.release_held_messages();
        });
    }

    fn interrupt_sends(&mut self, simulation: &mut Simulation) {
        let mut rng = SmallRng::from_rng(&mut self.rng);
        let probability = choose_value(&mut rng, [0.05, 0.5]);
        let client_index = rng.random_range(0..simulation.get_options().client_count);
        let is_fatal = rng.random_bool(0.2);
        simulation.set_filter(move |message| {
            let Body::Request(Request { body: RequestBody::Transaction(request), .. }) =
                message.body
            else {
                return Verdict::Deliver;
            };
            match request {
                _ if !rng.random_bool(probability) => Verdict::Deliver,
                TransactionRequest::Execute(Execute { attempt: Some(_), .. }) => Verdict::Hold,
                TransactionRequest::Prepare(_) => {
                    choose_value(&mut rng, [Verdict::Drop, Verdict::Hold, Verdict::Duplicate])
                }
                _ => Verdict::Deliver,
            }
        });
        self.schedule_repair(simulation, move |simulation| {
            simulation.clear_filter();
            if is_fatal {
                simulation.restart_client(client_index, 0);
            }
            simulation.release_held_messages();
        });
    }

    fn migrate_partition(&mut self, target: ServerId, simulation: &mut Simulation) {
        let partition_count = usize::from(simulation.get_options().partition_count);
        let partition = PartitionId::from_index(self.rng.random_range(0..=partition_count));
        tracing::info!(
            time_us = simulation.get_time().0,
            "migrate partition {partition} to server {target}"
        );
        simulation.start_planner_request(0, PlannerRequest::Migrate { partition, target });
        if self.rng.random_bool(0.2) {
            self.schedule_repair(simulation, move |simulation| {
                simulation.start_planner_request(0, PlannerRequest::CancelMigration(partition));
            });
        }
    }

    fn schedule_repair(
        &mut self,
        simulation: &Simulation,
        repair: impl FnOnce(&mut Simulation) + 'static,
    ) {
        let time = simulation.get_time() + self.draw_duration(self.max_fault_duration);
        self.repairs.push((time, Box::new(repair)));
    }

    fn draw_server(&mut self, simulation: &Simulation) -> ServerId {
        *simulation.list_servers().choose(&mut self.rng).expect("the cluster has servers")
    }

    /// Draws up to `maximum`, with a bias toward short durations.
    fn draw_duration(&mut self, maximum: Duration) -> Duration {
        maximum.mul_f64(self.rng.random::<f64>().powi(2)) + Duration::from_micros(1)
    }
}

/// Draws the direction of a link fault, which is `Both` half of the time.
pub fn draw_direction(rng: &mut impl Rng) -> Direction {
    choose_value(rng, [Direction::Both, Direction::Both, Direction::Outbound, Direction::Inbound])
}
