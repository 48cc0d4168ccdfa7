//! A network, disks and a planner for [`Node`]s with one worker each.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::id::{Incarnation, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::routing::ServerInfo;
use stampede_protocol::sequencer::{SequencerConfiguration, SequencerMessage, Tick};
use stampede_protocol::time::Timestamp;

use crate::{
    Clocks, Node, NodeOutput, PlannerInput, PlannerStep, SavedState, SequencerPlanner,
    ServerCondition, ServerState, Topology, create_first_configuration,
};

const ZONES: [&str; 3] = ["a", "b", "c"];
const LATENCY: Duration = Duration::from_micros(40);
const PLANNER_PERIOD: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Default)]
pub struct Faults {
    /// Whether all wall clocks show 0, so that only the protocol orders the ticks.
    pub has_stopped_clocks: bool,
    pub is_network_unreliable: bool,
}

#[derive(Default)]
pub struct Server {
    process: Option<(Member, Node)>,
    pub disk: SavedState,
    pub clock_offset: Duration,
    /// The tick of the highest timestamp in its logs.
    pub logged_tick: Tick,
    pub is_draining: bool,
    /// Whether an unreliable network delays most of its messages and saves.
    pub is_slow: bool,
    /// For each token of a fetch in progress, the tick that its result must exceed.
    fetches: BTreeMap<u64, Tick>,
    carried: Tick,
    deadline: Timestamp,
}

enum Event {
    Message(Member, usize, SequencerMessage),
    Saved(Member, SavedState),
    Timer(usize),
    Planner,
}

pub struct Cluster {
    pub rng: SmallRng,
    pub faults: Faults,
    pub servers: Vec<Server>,
    /// The pairs of servers between which all messages are lost.
    pub blocked_links: Vec<(usize, usize)>,
    pub is_network_slow: bool,
    pub sent: Vec<SequencerMessage>,
    pub highest_result: Tick,
    /// Whether `planner` runs, on server 0.
    pub has_planner: bool,
    pub planner: SequencerPlanner,
    planner_token: Option<u64>,
    infos: BTreeMap<ServerId, ServerInfo>,
    now: Timestamp,
    /// By time, and then by insertion.
    events: BTreeMap<(Timestamp, u64), Event>,
    /// Numbers the events, the tokens and the planner's entries.
    counter: u64,
}

impl Cluster {
    pub fn new(seed: u64, server_count: usize, faults: Faults) -> Self {
        let create_info = |index: usize| {
            let (id, zone) = (ServerId(index as u32), ZONES[index % ZONES.len()].to_owned());
            (id, ServerInfo { id, zone, worker_count: 1, ..ServerInfo::default() })
        };
        let mut cluster = Self {
            rng: SmallRng::seed_from_u64(seed),
            faults,
            servers: (0..server_count).map(|_| Server::default()).collect(),
            blocked_links: Vec::new(),
            is_network_slow: false,
            sent: Vec::new(),
            highest_result: Tick(0),
            has_planner: false,
            planner: SequencerPlanner::default(),
            planner_token: None,
            infos: (0..server_count).map(create_info).collect(),
            now: Timestamp(1_000_000),
            events: BTreeMap::new(),
            counter: 1,
        };
        (0..server_count).for_each(|index| cluster.start_process(index));
        let configuration = create_first_configuration(&cluster.describe_servers());
        for index in 0..server_count {
            cluster.call_node(index, |node, clocks| {
                node.adopt_configuration(configuration.clone(), clocks)
            });
        }
        cluster.schedule_event(PLANNER_PERIOD, Event::Planner);
        cluster
    }

    pub fn get_true_time(&self) -> Tick {
        Tick::from_unix_time(self.now - Timestamp(0))
    }

    pub fn get_configuration(&self, index: usize) -> &SequencerConfiguration {
        self.servers[index].process.as_ref().expect("the server runs").1.get_configuration()
    }

    fn iterate_nodes(&self) -> impl Iterator<Item = &Node> {
        self.servers.iter().filter_map(|server| Some(&server.process.as_ref()?.1))
    }

    pub fn count_active_servers(&self) -> usize {
        self.iterate_nodes().filter(|node| node.get_status().is_active).count()
    }

    /// Counts the servers that some running server takes for a member, and that cannot answer.
    pub fn count_activating_servers(&self) -> usize {
        let is_named =
            |server| self.iterate_nodes().any(|node| node.get_configuration().has_server(server));
        self.describe_servers()
            .iter()
            .filter(|server| is_named(server.id) && !server.status.is_active)
            .count()
    }

    pub fn start_process(&mut self, index: usize) {
        let member =
            Member { server: ServerId(index as u32), incarnation: Incarnation(self.rng.random()) };
        let server = &mut self.servers[index];
        server.process = Some((member, Node::new(member, 1, server.disk.clone(), false)));
        self.call_node(index, |_, _| ());
    }

    pub fn stop_process(&mut self, index: usize) {
        let server = &mut self.servers[index];
        (server.process, server.fetches, server.carried) = Default::default();
        if index == 0 {
            self.replace_planner();
        }
    }

    pub fn replace_planner(&mut self) {
        (self.planner, self.planner_token) = Default::default();
    }

    /// Like a worker, it carries `carried` in all later fetches too.
    pub fn request_fetch(&mut self, index: usize, carried: Tick) {
        self.counter += 1;
        let (server, token) = (&mut self.servers[index], self.counter);
        server.carried = server.carried.max(carried);
        let carried = server.carried;
        server.fetches.insert(token, self.highest_result.max(carried));
        self.call_node(index, |node, clocks| node.request_fetch((0, token), carried, clocks));
    }

    /// Runs a fetch of the server `index` to its end, and returns the highest result so far.
    #[track_caller]
    pub fn complete_fetch(&mut self, index: usize) -> Tick {
        self.request_fetch(index, Tick(0));
        let deadline = self.now + Duration::from_secs(10);
        while !self.servers[index].fetches.is_empty() {
            assert!(self.run_event(deadline), "the fetch of server {index} does not end");
        }
        self.highest_result
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.run_event(deadline) {}
        self.now = deadline;
    }

    fn run_event(&mut self, deadline: Timestamp) -> bool {
        let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= deadline)
        else {
            return false;
        };
        self.now = entry.key().0;
        match entry.remove() {
            Event::Message(sender, index, message) => {
                self.call_node(index, |node, clocks| node.handle_message(sender, message, clocks));
            }
            Event::Saved(member, state) => {
                let index = member.server.0 as usize;
                if self.servers[index]
                    .process
                    .as_ref()
                    .is_some_and(|(current, _)| *current == member)
                {
                    self.servers[index].disk = state;
                    self.call_node(index, Node::handle_saved);
                }
            }
            Event::Timer(index) if self.servers[index].deadline == self.now => {
                self.call_node(index, |_, _| ())
            }
            Event::Timer(_) => {}
            Event::Planner => {
                self.schedule_event(PLANNER_PERIOD, Event::Planner);
                if self.has_planner {
                    self.run_planner();
                }
            }
        }
        true
    }

    fn describe_servers(&self) -> Vec<ServerState<'static>> {
        let describe_server = |(index, server): (usize, &Server)| ServerState {
            id: ServerId(index as u32),
            zone: ZONES[index % ZONES.len()],
            condition: match server.process {
                None => ServerCondition::Lost,
                Some(_) if server.is_draining => ServerCondition::Draining,
                Some(_) => ServerCondition::Healthy,
            },
            incarnation: server.process.as_ref().map(|(member, _)| member.incarnation),
            version: ClusterVersion::FOURTH,
            status: server.process.as_ref().map(|(_, node)| node.get_status()).unwrap_or_default(),
        };
        self.servers.iter().enumerate().map(describe_server).collect()
    }

    fn run_planner(&mut self) {
        let (configuration, servers) = (self.get_configuration(0).clone(), self.describe_servers());
        let input = PlannerInput {
            configuration: &configuration,
            servers: &servers,
            version: ClusterVersion::FOURTH,
            now: self.now,
        };
        match self.planner.plan_step(&input) {
            Some(PlannerStep::Fetch(carried)) => {
                self.planner_token = Some(self.counter + 1);
                self.request_fetch(0, carried);
            }
            Some(PlannerStep::Commit(next)) => {
                let next = SequencerConfiguration {
                    number: configuration.number.compute_successor(self.counter),
                    ..next
                };
                self.call_node(0, |node, clocks| node.adopt_configuration(next, clocks));
            }
            _ => {}
        }
        // A server's report makes the planner send its configuration. Most learn it from the members first.
        let server = servers[self.rng.random_range(0..servers.len())];
        if server.status.number != configuration.number {
            self.call_node(0, |node, _| node.send_configuration(server.id));
        }
    }

    fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.counter += 1;
        self.events.insert((self.now + delay, self.counter), event);
    }

    fn draw_delay(&mut self, indexes: [usize; 2]) -> Duration {
        let is_slow = indexes.iter().any(|&index| self.servers[index].is_slow);
        let max_us = match () {
            _ if !self.faults.is_network_unreliable => 0,
            _ if self.rng.random_bool(if is_slow { 0.7 } else { 0.05 }) => 150_000,
            _ => 200,
        };
        LATENCY + Duration::from_micros(self.rng.random_range(0..=max_us))
    }

    /// Runs one turn of the server `index`, which begins with `call`.
    fn call_node(&mut self, index: usize, call: impl FnOnce(&mut Node, Clocks)) {
        let Some((member, mut node)) = self.servers[index].process.take() else { return };
        let (now, server) = (self.now, &self.servers[index]);
        let unix_time = if self.faults.has_stopped_clocks {
            Duration::ZERO
        } else {
            now - Timestamp(0) + server.clock_offset
        };
        let clocks = Clocks { now, time: Tick::from_unix_time(unix_time), is_time_agreed: true };
        let topology = Topology {
            servers: &self.infos,
            responsive_peers: &[],
            is_network_slow: Some(self.is_network_slow),
            network_delay: Duration::ZERO,
        };
        call(&mut node, clocks);
        if node.is_policy_stale(now) {
            node.update_policy(&topology, now);
        }
        if node.lacks_highest_tick(0) {
            node.record_highest_tick(0, server.logged_tick);
        }
        node.send_due_requests(0, clocks);
        while let Some(output) = node.poll_output(clocks) {
            self.handle_output(member, output);
        }
        let deadline = node.get_deadline(0, now).max(now + Duration::from_micros(1));
        if std::mem::replace(&mut self.servers[index].deadline, deadline) != deadline
            && deadline != Timestamp::NEVER
        {
            self.schedule_event(deadline - now, Event::Timer(index));
        }
        self.servers[index].process = Some((member, node));
    }

    fn handle_output(&mut self, member: Member, output: NodeOutput) {
        let index = member.server.0 as usize;
        match output {
            NodeOutput::Message(server, message) => {
                let target = server.0 as usize;
                let copy_count = match () {
                    _ if self.blocked_links.contains(&(index.min(target), index.max(target))) => 0,
                    _ if self.faults.is_network_unreliable => {
                        [0, 1, 1, 1, 1, 1, 1, 2][self.rng.random_range(0..8)]
                    }
                    _ => 1,
                };
                for _ in 0..copy_count {
                    let delay = self.draw_delay([index, target]);
                    self.schedule_event(delay, Event::Message(member, target, message.clone()));
                }
                self.sent.push(message);
            }
            NodeOutput::Result(_, token, result) => {
                for (_, bound) in self.servers[index].fetches.extract_if(..=token, |_, _| true) {
                    assert!(result.tick > bound, "{result:?} does not exceed {bound:?}");
                }
                self.highest_result = self.highest_result.max(result.tick);
                if index == 0 && self.planner_token.take_if(|own| *own <= token).is_some() {
                    self.planner.handle_fetch(result);
                }
            }
            NodeOutput::Save(state) => {
                let delay = self.draw_delay([index; 2]);
                self.schedule_event(delay, Event::Saved(member, state));
            }
        }
    }
}
