//! Counts the background traffic and the planner's work in a large simulated cluster.
//!
//! `cargo run --release -p stampede-sim --example scale -- SERVER_COUNT [--scatter-width WIDTH]`

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use clap::Parser;
use stampede_protocol::admin::layout::DEFAULT_SCATTER_WIDTH;
use stampede_protocol::frame::write_frame;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::DEFAULT_PARTITION_COUNT;
use stampede_protocol::peer::PeerMessage;
use stampede_sim::{Body, Message, Node, Options, Simulation, Verdict};
use stampede_worker::Durability;

#[derive(Parser)]
struct Arguments {
    server_count: usize,
    #[arg(long, default_value_t = DEFAULT_SCATTER_WIDTH)]
    scatter_width: u16,
}

/// What one server has sent.
#[derive(Default)]
struct Traffic {
    peers: BTreeSet<Node>,
    heartbeat_count: usize,
    replication_count: usize,
    placement_count: usize,
    placement_bytes: usize,
}

impl Traffic {
    fn record_message(&mut self, message: &Message) {
        let Body::Peer(body) = &message.body else { return };
        self.peers.insert(message.destination);
        match body {
            PeerMessage::Ping(_) | PeerMessage::Pong(_) => self.heartbeat_count += 1,
            PeerMessage::Planner(..) | PeerMessage::Agent(_) => {
                let mut frame = Vec::new();
                write_frame(&mut frame, message.partition, body);
                self.placement_count += 1;
                self.placement_bytes += frame.len();
            }
            _ => self.replication_count += 1,
        }
    }
}

fn main() {
    let Arguments { server_count, scatter_width } = Arguments::parse();
    let mut simulation = Simulation::new(Options {
        worker_counts: vec![1; server_count],
        zone_count: 3,
        partition_count: DEFAULT_PARTITION_COUNT,
        client_count: 0,
        scatter_width,
        ..Options::new(1, server_count).with_durability(Durability::Memory)
    });
    println!(
        "{server_count} servers, scatter width {scatter_width}: healthy after {} ms",
        simulation.get_time().0 / 1000
    );
    print_traffic(&mut simulation, "start", Duration::from_secs(2));
    print_traffic(&mut simulation, "idle", Duration::from_secs(3));
    print_planner_work(&mut simulation, Duration::from_secs(3));

    let planner = simulation.find_primary(PartitionId::SYSTEM).expect("the cluster is healthy");
    simulation.cut_power(planner);
    print_traffic(&mut simulation, "planner's server lost", Duration::from_secs(3));
    let repair_delay = simulation.get_options().settings.repair_delay;
    print_planner_work(&mut simulation, repair_delay - Duration::from_secs(3));
    print_traffic(&mut simulation, "repair", Duration::from_secs(3));
    println!("healthy again: {}", simulation.is_healthy());
    println!("elections: {}", simulation.count_marks("primary elected"));
}

/// Runs for `duration`, and prints what the median server, the worst other one and the planner's sent.
fn print_traffic(simulation: &mut Simulation, phase: &str, duration: Duration) {
    let traffic = Rc::new(RefCell::new(BTreeMap::<Node, Traffic>::new()));
    let recorded = Rc::clone(&traffic);
    simulation.set_filter(move |message| {
        recorded.borrow_mut().entry(message.source).or_default().record_message(message);
        Verdict::Deliver
    });
    simulation.run_for(duration);
    simulation.clear_filter();
    let mut traffic = traffic.take();
    let planner =
        simulation.find_primary(PartitionId::SYSTEM).and_then(|id| traffic.remove(&id.into()));
    println!("{phase}: median / largest / planner's server");
    let seconds = duration.as_secs() as usize;
    let print_row = |name: &str, get_value: &dyn Fn(&Traffic) -> usize| {
        let mut values: Vec<_> = traffic.values().map(get_value).collect();
        values.sort_unstable();
        let (median, max) = (values[values.len() / 2], values[values.len() - 1]);
        println!("  {name}: {median} / {max} / {}", planner.as_ref().map_or(0, get_value));
    };
    print_row("peers", &|traffic| traffic.peers.len());
    print_row("heartbeats/s", &|traffic| traffic.heartbeat_count / seconds);
    print_row("replication messages/s", &|traffic| traffic.replication_count / seconds);
    print_row("placement messages/s", &|traffic| traffic.placement_count / seconds);
    print_row("placement bytes/s", &|traffic| traffic.placement_bytes / seconds);
}

/// Runs for `duration`, and prints the real time that the turns of the planner's worker took.
fn print_planner_work(simulation: &mut Simulation, duration: Duration) {
    let planner = simulation.find_primary(PartitionId::SYSTEM).expect("a planner is elected");
    let get_turn_time = |simulation: &Simulation, server: ServerId| {
        simulation.iterate_workers(server).next().map(|worker| worker.get_environment().turn.now)
    };
    let (deadline, mut turns) = (simulation.get_time() + duration, Vec::new());
    loop {
        let (previous_turn, start) = (get_turn_time(simulation, planner), Instant::now());
        if !simulation.run_next_event(deadline) {
            break;
        }
        if get_turn_time(simulation, planner) != previous_turn {
            turns.push(start.elapsed());
        }
    }
    let share = turns.iter().sum::<Duration>().div_duration_f64(duration);
    let longest = turns.iter().max().copied().unwrap_or_default();
    println!("planner's worker: {:.2}% of a core, longest turn {longest:?}", share * 100.0);
}
