//! Runs the capture of `backup` against a simulated cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stampede_backup::capture::{
    Capture, CaptureAction, CaptureEvent, CaptureOptions, Cut, ResumePosition,
};
use stampede_client::Target;
use stampede_client::machine::Reply;
use stampede_partition::snapshot::Snapshot;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::id::{ClientGeneration, ClusterId, LogIndex, PartitionId, ServerId};
use stampede_protocol::mutation::{Space, VersionedMutation};
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::TransactionRequest;

use super::CLIENT_INDEX;
use crate::{LIVENESS_TIMEOUT, Simulation, Ticket};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often [`CaptureDriver::run_for`] passes the replies on.
const STEP_DURATION: Duration = Duration::from_millis(1);
/// The timeout of each request, and the default of [`CaptureDriver::source_timeout`].
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

/// The settled state of one partition.
pub struct PartitionImage {
    /// The partition.
    pub partition: PartitionId,
    /// Its records.
    pub snapshot: Snapshot,
    /// Exceeds the index of every captured entry.
    pub cut_index: LogIndex,
}

/// The state of a cluster at one cut.
pub struct Backup {
    /// The image of each partition.
    pub images: Vec<PartitionImage>,
    /// The number of intents in the cut, before they were settled.
    pub intent_count: usize,
    /// The client generation of the source at the cut.
    pub client_generation: ClientGeneration,
}

/// A [`Capture`] that keeps its events in memory. It advances only during calls of its methods.
pub struct CaptureDriver {
    /// The events so far.
    pub events: Vec<CaptureEvent>,
    /// The silence after which a source of images counts as failed.
    pub source_timeout: Duration,
    capture: Capture,
    poll_interval: Duration,
    cluster_id: ClusterId,
    /// The last saved position, and the number of events before it.
    saved: (ResumePosition, usize),
    /// The requests under way, each with its partition unless it fetches the routing table.
    tickets: Vec<(Ticket, Option<PartitionId>)>,
    /// When each source of images counts as failed.
    source_deadlines: BTreeMap<ServerId, Timestamp>,
}

impl CaptureDriver {
    /// Starts a capture of all partitions.
    pub fn start(simulation: &mut Simulation) -> Self {
        let position =
            ResumePosition::new(simulation.get_digest(), simulation.get_options().partition_count);
        Self::resume(simulation, position)
    }

    /// Starts a capture at `position`.
    pub fn resume(simulation: &mut Simulation, position: ResumePosition) -> Self {
        let cluster_id = simulation.start_image_receiver();
        Self {
            events: Vec::new(),
            source_timeout: REQUEST_TIMEOUT,
            capture: create_capture(simulation, cluster_id, &position, POLL_INTERVAL),
            poll_interval: POLL_INTERVAL,
            cluster_id,
            saved: (position, 0),
            tickets: Vec::new(),
            source_deadlines: BTreeMap::new(),
        }
    }

    /// Restarts the command with the `poll_interval` of a real one.
    pub fn set_poll_interval(&mut self, simulation: &mut Simulation, poll_interval: Duration) {
        self.poll_interval = poll_interval;
        self.restart_command(simulation);
    }

    /// Returns the state machine, for its position.
    pub fn get_capture_mut(&mut self) -> &mut Capture {
        &mut self.capture
    }

    /// Makes the events so far durable.
    pub fn save_position(&mut self) {
        self.saved = (self.capture.get_position(), self.events.len());
        self.capture.confirm_position(&self.saved.0);
    }

    /// Kills the command, and starts it again at the last saved position.
    pub fn restart_command(&mut self, simulation: &mut Simulation) {
        simulation.restart_client(CLIENT_INDEX, 0);
        self.capture =
            create_capture(simulation, self.cluster_id, &self.saved.0, self.poll_interval);
        self.events.truncate(self.saved.1);
        self.tickets.clear();
        self.source_deadlines.clear();
    }

    /// Passes the replies to the capture, and sends its requests. No time passes.
    pub fn exchange_messages(&mut self, simulation: &mut Simulation) {
        let (now, capture) = (simulation.get_time(), &mut self.capture);
        capture.handle_time(now);
        for (server, partition, bytes) in simulation.take_image_messages() {
            self.source_deadlines.insert(server, now + self.source_timeout);
            capture.handle_image_message(partition, &decode(&bytes).expect("the message is valid"));
        }
        for (server, _) in self.source_deadlines.extract_if(.., |_, deadline| *deadline <= now) {
            capture.handle_source_failure(
                server,
                &Error::new(ErrorCode::Unavailable, "the source is silent"),
            );
        }
        let answered = self.tickets.extract_if(.., |(ticket, _)| simulation.has_reply(*ticket));
        for (ticket, partition) in Vec::from_iter(answered) {
            let Reply::Call(result) = simulation.wait_for_reply(ticket) else {
                unreachable!("each ticket is that of a call")
            };
            match (partition, result.as_ref().map(|response| response.decode())) {
                (Some(partition), body) => {
                    capture.handle_log_reply(partition, body.map_err(Error::clone))
                }
                (None, Ok(ResponseBody::Routing(routing, ..))) => capture.handle_routing(routing),
                (None, _) => {}
            }
        }
        while let Some(action) = capture.poll_action() {
            let mut start_call = |target, body: RequestBody| {
                simulation.start_request(CLIENT_INDEX, |machine, token| {
                    machine.call(target, &body, Some(REQUEST_TIMEOUT), token);
                })
            };
            match action {
                CaptureAction::ReadLog(partition, request) => {
                    let body = RequestBody::Transaction(TransactionRequest::ReadLog(&request));
                    self.tickets
                        .push((start_call(Target::Primary(partition), body), Some(partition)));
                }
                CaptureAction::FetchRouting => {
                    self.tickets
                        .push((start_call(Target::AnyServer, RequestBody::GetRouting), None));
                }
                CaptureAction::SendToReplica(server, partition, body) => {
                    self.source_deadlines.entry(server).or_insert(now + self.source_timeout);
                    start_call(Target::Replica(server, partition), body);
                }
            }
        }
        while let Some(failure) = capture.poll_failure() {
            assert!(failure.error.code.is_retryable(), "{failure:?}");
        }
        self.events.extend(std::iter::from_fn(|| capture.poll_event()));
    }

    /// Runs the cluster and the capture.
    pub fn run_for(&mut self, simulation: &mut Simulation, duration: Duration) {
        let end = simulation.get_time() + duration;
        while simulation.get_time() < end {
            simulation.run_for(STEP_DURATION);
            self.exchange_messages(simulation);
        }
    }

    /// Runs until a cut has reached `timestamp`, and returns it.
    #[track_caller]
    pub fn wait_for_cut(&mut self, simulation: &mut Simulation, timestamp: CommitTimestamp) -> Cut {
        let deadline = simulation.get_time() + LIVENESS_TIMEOUT;
        loop {
            if let Some(cut) =
                self.iterate_cuts().next_back().filter(|cut| cut.timestamp >= timestamp)
            {
                return cut;
            }
            assert!(
                simulation.get_time() < deadline,
                "timeout waiting for a cut of partition {}\n{}",
                self.capture.find_slowest_partition(),
                simulation.describe_cluster()
            );
            self.run_for(simulation, STEP_DURATION);
        }
    }

    /// Runs until there is a cut, and loads the last one.
    #[track_caller]
    pub fn finish_backup(mut self, simulation: &mut Simulation) -> Backup {
        let cut = self.wait_for_cut(simulation, CommitTimestamp::ZERO);
        self.load_backup(cut.timestamp)
    }

    /// Iterates over the cuts so far.
    pub fn iterate_cuts(&self) -> impl DoubleEndedIterator<Item = Cut> {
        self.events.iter().filter_map(|event| match event {
            CaptureEvent::Cut(cut) => Some(*cut),
            _ => None,
        })
    }

    /// Returns whether the primary of each partition has continued its image.
    pub fn has_all_positions(&self) -> bool {
        self.capture.get_position().partitions.iter().all(Option::is_some)
    }

    /// Returns the number of images that have begun.
    pub fn count_images(&self) -> usize {
        self.events.iter().filter(|event| matches!(event, CaptureEvent::ImageStarted(_))).count()
    }

    /// Returns the state at `timestamp`, from the events up to the first cut that includes it.
    #[track_caller]
    pub fn load_backup(&self, timestamp: CommitTimestamp) -> Backup {
        let is_last = |event: &CaptureEvent| matches!(event, CaptureEvent::Cut(cut) if (cut.min_timestamp..=cut.timestamp).contains(&timestamp));
        let event_count = self.events.iter().position(is_last).expect("a cut includes timestamp");
        let mut records = BTreeMap::<PartitionId, [Vec<u8>; 2]>::new();
        for event in &self.events[..event_count] {
            match event {
                CaptureEvent::ImageStarted(id) => _ = records.insert(*id, Default::default()),
                CaptureEvent::Image(id, bytes) => records.entry(*id).or_default()[0].extend(bytes),
                CaptureEvent::Log(id, bytes) => records.entry(*id).or_default()[1].extend(bytes),
                CaptureEvent::Cut(_) | CaptureEvent::Entries(..) => {}
            }
        }
        let CaptureEvent::Cut(cut) = &self.events[event_count] else { unreachable!() };
        let client_generation = cut.client_generation;
        let mut backup = Backup { images: Vec::new(), intent_count: 0, client_generation };
        for (partition, [image, log]) in records {
            let all_records =
                VersionedMutation::iterate(&image).chain(VersionedMutation::iterate(&log));
            let cut_index =
                all_records.flatten().map(|record| record.version).fold(0, u64::max) + 1;
            let mut snapshot = Snapshot::new(partition, cut_index, 0);
            snapshot.apply_records(&image).expect("the image is valid");
            snapshot.apply_log(&log, timestamp).expect("the log is valid");
            let is_intent = |record: &VersionedMutation| record.mutation.space == Space::Intents;
            backup.intent_count += snapshot.iterate_records().filter(is_intent).count();
            snapshot.settle_intents(&BTreeSet::new(), &[]).expect("late commits apply");
            backup.images.push(PartitionImage { partition, snapshot, cut_index });
        }
        backup
    }
}

fn create_capture(
    simulation: &Simulation,
    cluster_id: ClusterId,
    position: &ResumePosition,
    poll_interval: Duration,
) -> Capture {
    // The driver also fills standbys.
    let options =
        CaptureOptions { poll_interval, tables: Vec::new(), is_resumable: true, is_standby: true };
    Capture::new(cluster_id, options, position, simulation.get_digest())
}
