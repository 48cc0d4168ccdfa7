//! Sends only the messages of `flash-sale`, with no rows, locks or disk, under the send policy. Its
//! checkout latency is a lower bound for a cluster on the same machines.
//!
//! Run it on every machine with the same flags, apart from `--index`. Each client prints one line.
//!
//! ```sh
//! message_pattern --servers db1:7600,db2:7600,db3:7600 --client-count 1 --index $INDEX \
//!   --hops 5 --rate 20000 --start-at $UNIX_TIME
//! ```

mod load;
mod mesh;
mod protocol;

use std::io;
use std::time::{Duration, SystemTime};

use clap::{Parser, value_parser};
use stampede_pacing::{
    LoadEstimator, LoadSample, LoadState, RoundTrips, SendConditions, SendPolicy, SendQueues,
    SendSettings, Urgency,
};
use stampede_protocol::time::Timestamp;

use self::load::Load;
use self::mesh::Mesh;
use self::protocol::{Envelope, Hops, Message, NodeIndex, Protocol};

const WARM_UP: Duration = Duration::from_secs(2);
/// The time for the last transactions to finish.
const DRAIN_TIME: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Parser)]
struct Arguments {
    /// The addresses of at least 3 servers
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    servers: Vec<String>,
    /// The number of clients
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    client_count: u16,
    /// This machine's position in --servers; the clients have the indexes after those
    #[arg(long)]
    index: NodeIndex,
    /// The number of messages in sequence that a checkout takes
    #[arg(long, value_enum, default_value_t = Hops::Five)]
    hops: Hops,
    /// Transactions per second, over all clients
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The Zipf exponent of item popularity
    #[arg(long, default_value_t = 0.99)]
    zipf: f64,
    /// The measured seconds, after two of warm-up
    #[arg(long, default_value_t = 4)]
    duration: u32,
    /// The Unix time at which the warm-up starts
    #[arg(long, value_name = "SECONDS")]
    start_at: u32,
}

/// One server or client.
struct Node {
    index: NodeIndex,
    protocol: Protocol,
    /// `None` on a server.
    load: Option<Load>,
    mesh: Mesh,
    queues: SendQueues<NodeIndex>,
    policy: SendPolicy,
    load_estimator: LoadEstimator,
    load_state: LoadState,
    round_trips: RoundTrips,
    next_ping: Timestamp,
}

impl Node {
    /// Waits for input until `deadline`, and handles it. Returns the next deadline.
    fn run_turn(&mut self, deadline: Timestamp) -> io::Result<Timestamp> {
        let received = self.mesh.receive_messages(deadline - read_clock())?;
        let now = read_clock();
        received.into_iter().for_each(|envelope| self.handle_message(envelope, now));
        let mut deadline = self.start_due_work(now);
        while let Some(envelope) = self.protocol.output.pop_front() {
            self.queue_message(envelope, now);
        }
        let queueing_delay = (self.load.as_ref()).map_or_else(
            || self.round_trips.compute_queueing_delay(),
            Load::compute_queueing_delay,
        );
        // Its turns take no time.
        let sample = LoadSample { idle_time: now - Timestamp(0), ..LoadSample::default() };
        self.load_state =
            self.load_estimator.begin_turn(now, sample, Duration::ZERO, queueing_delay);
        let conditions = SendConditions::from_load(&self.load_state, 0);
        self.policy.record_turn(now, &SendSettings::default(), conditions);
        let send_frames = |peer, frames: &mut Vec<u8>| self.mesh.send_frames(peer, frames);
        deadline = deadline.min(self.queues.write_due_output(&mut self.policy, now, send_frames));
        Ok(deadline)
    }

    /// Starts a client's transactions, or a server's ping. Returns when more are due.
    fn start_due_work(&mut self, now: Timestamp) -> Timestamp {
        if let Some(load) = &mut self.load {
            while let Some(transaction) = load.poll_arrival(now) {
                self.protocol.start_transaction(transaction);
            }
            return load.get_next_arrival();
        }
        if now >= self.next_ping {
            self.next_ping = now + PING_INTERVAL;
            let peer = self.protocol.list_followers()[0];
            self.queue_message(Envelope { peer, message: Message::Ping(now) }, now);
        }
        self.next_ping
    }

    fn handle_message(&mut self, envelope: Envelope, now: Timestamp) {
        if let Message::Pong(sent_at) = envelope.message {
            self.round_trips.record_sample(now - sent_at);
        } else if let Some(finished) = self.protocol.handle_message(envelope)
            && let Some(load) = &mut self.load
        {
            load.record_response(finished, now);
        }
    }

    fn queue_message(&mut self, envelope: Envelope, now: Timestamp) {
        if envelope.peer == self.index {
            return self.handle_message(envelope, now);
        }
        let queue = self.queues.get_queue(envelope.peer);
        mesh::encode_message(&envelope.message, &mut queue.frames);
        if matches!(envelope.message, Message::Ping(_) | Message::Pong(_)) {
            queue.urgency.merge_urgency(Urgency::IMMEDIATE);
        } else if !self.protocol.is_awaited(&envelope.message) {
            let deferral = SendSettings::default().compute_deferral(&self.load_state);
            let urgency = Urgency { deferred_bytes: mesh::MESSAGE_BYTES, deadline: now + deferral };
            queue.urgency.merge_urgency(urgency);
        }
    }
}

fn read_clock() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    let Arguments { index, hops, ref servers, .. } = arguments;
    let node_count = servers.len() + usize::from(arguments.client_count);
    if servers.len() < 3 || index >= node_count {
        let message = format!("expected 3 or more --servers, and an --index below {node_count}");
        return Err(io::Error::other(message));
    }
    let start = Timestamp(0) + Duration::from_secs(arguments.start_at.into());
    let end = start + WARM_UP + Duration::from_secs(arguments.duration.into());
    let mut node = Node {
        index,
        protocol: Protocol::new(index, servers.len(), hops),
        load: (index >= servers.len()).then(|| Load::new(&arguments, start..end)).transpose()?,
        mesh: Mesh::connect_nodes(index, servers, node_count, start)?,
        queues: SendQueues::default(),
        policy: SendPolicy::default(),
        load_estimator: LoadEstimator::default(),
        load_state: LoadState::default(),
        round_trips: RoundTrips::default(),
        next_ping: Timestamp(0),
    };
    let mut deadline = Timestamp(0);
    while read_clock() < end + DRAIN_TIME {
        deadline = node.run_turn(deadline)?.min(end + DRAIN_TIME);
    }
    if let Some(load) = node.load {
        println!("{}", load.create_report());
    }
    Ok(())
}
