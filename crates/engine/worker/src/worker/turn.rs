//! One turn of a worker's loop, which the server and the simulator share.
//!
//! | Stage | Work |
//! |---|---|
//! | Receive | Disk completions, other workers and peers: everything that finishes transactions |
//! | Admit | A bounded share of the requests that start transactions |
//! | Execute | The admitted requests and the commit messages, in prefetched windows |
//! | Expire | The timers |
//! | Replicate | One round for each partition that the turn has touched |
//! | Maintain | Load reports, checkpoints and image streams |
//! | Persist | One disk batch, besides the one that ends the first stage |
//! | Transmit | At most one write for each connection |

use std::time::Duration;

use stampede_base::output_budget::count_output_bytes;
use stampede_base::{DiskBatch, Pressure, select_panel};
use stampede_mutation::is_mutated;
use stampede_pacing::LoadSample;
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;

use super::test_version::append_test_frame;
use super::{LocalBatch, LocalEvent, Worker};
use crate::Environment;

/// The output of one turn for one destination. The driver may take, swap or copy a buffer.
pub enum Output<'a> {
    /// Whole frames for another server.
    Server(ServerId, &'a mut Vec<u8>),
    /// Whole frames for the client connection with this id.
    Client(u32, &'a mut Vec<u8>),
    /// A batch for the worker with this index. It must arrive, in order.
    Worker(u16, LocalBatch),
}

/// Moves the bytes of a turn. [`Worker::run_turn`] decides the order and the amounts.
///
/// Between receiving frames or a batch and passing them on, it calls [`Worker::advance_time`].
pub trait TurnIo {
    /// Passes disk completions, the batches of other workers and changes of connections to `worker`.
    fn receive_local_input(&mut self, worker: &mut Worker);

    /// Passes what each peer has sent to [`Worker::handle_frames`].
    fn receive_from_peers(&mut self, worker: &mut Worker);

    /// Returns the number of client connections that have input.
    fn count_readable_clients(&self) -> usize;

    /// Passes the input of the next client, in round-robin order, to [`Worker::handle_frames`].
    /// Returns its size.
    fn receive_from_client(&mut self, worker: &mut Worker) -> usize;

    /// Returns how near the server is to the limits of its memory and its disk.
    fn measure_pressure(&self) -> Pressure;

    /// Returns the use of the worker's core. The worker measures the delays itself.
    fn measure_load(&self) -> LoadSample;

    /// Passes the `batch` of `worker` to the write-ahead log.
    fn persist_batch(&mut self, worker: &Worker, batch: DiskBatch);

    /// Replaces the saved `record` of the sequencer, and then calls [`Worker::handle_sequencer_record_saved`].
    /// The server has one such save at a time.
    fn persist_sequencer_record(&mut self, record: Vec<u8>);

    /// Sends `output`.
    fn transmit_output(&mut self, output: Output<'_>);
}

impl Worker {
    /// Runs one turn that starts at `now`. Returns when the next one is due if no input arrives.
    pub fn run_turn(&mut self, now: Timestamp, io: &mut impl TurnIo) -> Timestamp {
        self.begin_turn(now, io.measure_pressure(), io.measure_load());
        io.receive_local_input(self);
        io.receive_from_peers(self);
        // The sync of what the followers have accepted overlaps the rest of the turn.
        self.persist_records(io);
        self.transmit_local_frames(io);
        self.admit_client_requests(io);
        self.transmit_local_frames(io);
        self.execute_received_frames();
        self.transmit_local_frames(io);
        // Other workers have run meanwhile, and their output would otherwise wait for a whole turn.
        io.receive_local_input(self);
        self.admit_forwarded_requests();
        self.handle_inbox();
        let timer_deadline = self.expire_timers();
        self.replicate_writes();
        let maintenance_deadline = self.run_maintenance().min(self.run_sequencer(io));
        let Environment { turn, peers, outbox, replication, .. } = &mut self.environment;
        let receipt_deadline = replication.finish_turn(turn, peers, outbox);
        self.persist_records(io);
        let output_deadline = self.transmit_output(io).min(receipt_deadline);
        self.count_held_results();
        self.get_work_deadline().min(timer_deadline).min(maintenance_deadline).min(output_deadline)
    }

    /// Reports the host's wall clock as the time since 1970. The driver calls it before each turn, and before
    /// each [`Self::advance_time`].
    #[inline]
    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.environment.turn.agreed_clock.set_host_time(unix_time);
    }

    /// Records that the next turn starts late by `duration`, in which the worker's thread did not run.
    #[inline]
    pub fn record_stall(&mut self, duration: Duration) {
        self.agent.record_stall(duration);
    }

    /// Dates the input that follows. The driver must read `now` after it has received that input.
    ///
    /// The start of the turn does not suffice: after a stall, it is earlier than the sending of the
    /// input, and a lifetime, a clock estimate or a commit time that counted from it would be wrong by the stall.
    #[inline]
    pub fn advance_time(&mut self, now: Timestamp) {
        self.environment.turn.advance_time(now);
    }

    fn begin_turn(&mut self, now: Timestamp, pressure: Pressure, sample: LoadSample) {
        let queue_delay = self.get_queue_delay();
        self.ingress.queue_delay.advance_period(now);
        let pause = now - self.environment.turn.start_time;
        let turn = &mut self.environment.turn;
        turn.advance_time(now);
        turn.start_time = now;
        let Environment { turn, peers, replication, .. } = &mut self.environment;
        turn.pressure = Pressure { unstable_bytes: replication.get_unstable_bytes(), ..pressure };
        turn.load =
            self.load_estimator.begin_turn(now, sample, queue_delay, peers.get_queueing_delay());
        self.admission.begin_turn(now);
        self.engine.begin_turn(now);
        if self.replay.take().is_some() {
            self.finish_replay();
        } else {
            self.partitions.handle_pause(pause, &mut self.environment);
        }
    }

    /// Returns how long requests currently wait to be read, or else to be admitted.
    fn get_queue_delay(&self) -> Duration {
        self.ingress.queue_delay.get_standing_delay().max(self.admission.get_queue_delay())
    }

    fn admit_client_requests(&mut self, io: &mut impl TurnIo) {
        let budgets = self.environment.turn.settings.turn;
        let mut byte_count = 0;
        for _ in 0..io.count_readable_clients().min(budgets.client_count) {
            byte_count += io.receive_from_client(self);
            if byte_count >= budgets.client_bytes {
                break;
            }
        }
    }

    fn execute_received_frames(&mut self) {
        self.handle_inbox();
        self.partitions.flush_unsent_partitions(&mut self.environment, &mut self.engine);
    }

    /// Returns the next deadline of the timers that belong to no partition.
    ///
    /// A timer that became due during this turn expires in the next, which first reads what has
    /// arrived meanwhile. The failure detector discounts a stall itself.
    fn expire_timers(&mut self) -> Timestamp {
        let Environment { turn, view, peers, outbox, events, .. } = &mut self.environment;
        peers.check_peers(turn.now, &turn.settings, outbox);
        let has_peers = || peers.iterate_responsive(turn.now).next().is_some();
        if turn.agreed_clock.take_first_request(has_peers)
            || turn.lifetime_clock.take_sample_request(turn.now, &turn.settings)
        {
            for server in peers.iterate_responsive(turn.now) {
                peers.send_ping(server, turn.now, outbox);
            }
        } else if turn.agreed_clock.take_sample_request(turn.now, &turn.settings) {
            for server in select_panel(view.routing.servers.keys().copied(), turn.member.server) {
                if !peers.is_unreachable(server) {
                    peers.send_ping(server, turn.now, outbox);
                }
            }
        }
        if peers.take_change() {
            for server in peers.iterate_suspected(turn.now) {
                events.broadcast_event(|| LocalEvent::Suspected(server));
            }
            self.partitions.handle_peer_change(&mut self.environment);
            self.agent.handle_peer_change(&mut self.environment);
            // An election may follow, and its fetch takes one round less if the sessions are known (R84).
            self.environment.turn.request_fetch();
        }
        self.partitions.handle_timeouts(&mut self.environment, &mut self.engine);
        self.discard_unused_clock_agreement();
        self.engine.check_timeouts(self.environment.turn.start_time);
        let shutdown_deadline = self.advance_shutdown();
        let Environment { turn, view, outbox, .. } = &mut self.environment;
        view.limits.expire_notices(turn.now);
        let notice_deadline = self.limit_notifier.send_due_notices(&self.partitions, turn, outbox);
        self.partitions.inject_move(&mut self.environment, &mut self.engine);
        notice_deadline
            .min(shutdown_deadline)
            .min(self.environment.turn.lifetime_clock.get_deadline())
    }

    /// A worker without copies pings nobody, so its agreed time would diverge (R70).
    /// This follows the partitions' timeouts, which watch their peers again after a pause.
    fn discard_unused_clock_agreement(&mut self) {
        let Environment { turn, peers, .. } = &mut self.environment;
        if turn.agreed_clock.is_agreement_stale(turn.now)
            && !peers.has_watched_peer(turn.start_time)
            && self
                .partitions
                .iterate()
                .all(|partition| partition.service.get_transactions().is_none())
        {
            turn.agreed_clock.discard_agreement();
        }
    }

    /// Flushes the partitions. That releases messages between this worker's own partitions and
    /// makes room for queued requests, so it repeats.
    fn replicate_writes(&mut self) {
        for _ in 0..self.environment.turn.settings.turn.loopback_pass_count {
            if let Some(batch) = self.take_batch(self.environment.turn.worker_index) {
                self.receive_batch(batch);
            }
            self.handle_inbox();
            self.partitions.flush(&mut self.environment, &mut self.engine);
            self.admit_queued_requests();
            if !self.has_loopback() {
                break;
            }
        }
    }

    fn run_maintenance(&mut self) -> Timestamp {
        self.environment.turn.load.queue_delay = self.get_queue_delay();
        let (agent, mut context) = self.split_agent();
        let agent_deadline = agent.finish_turn(&mut context);
        let engine_deadline = self.engine.finish_turn(self.environment.turn.now);
        agent_deadline
            .min(engine_deadline)
            .min(self.background.run_turn(&mut self.partitions, &mut self.environment))
    }

    fn persist_records(&mut self, io: &mut impl TurnIo) {
        self.cluster_record.write_if_changed(&mut self.environment);
        if let Some(batch) = self.take_disk_batch() {
            io.persist_batch(self, batch);
        }
    }

    /// Sends the batches for other workers that need not wait for the end of the turn.
    fn transmit_local_frames(&mut self, io: &mut impl TurnIo) {
        self.broadcast_routes();
        for worker_index in self.iterate_other_workers() {
            // A partition that moves must not reach its new worker before the turn's disk batch is
            // submitted.
            if !self.environment.events.has_events(worker_index) {
                self.transmit_batch(worker_index, io);
            }
        }
    }

    /// Sends the turn's output, the cheapest first. Returns when the output that it keeps is due.
    fn transmit_output(&mut self, io: &mut impl TurnIo) -> Timestamp {
        let Environment { turn, view, peers, outbox, .. } = &mut self.environment;
        outbox.relay_to_link_owners(|server| view.find_link_owner(server, peers, turn));
        self.broadcast_routes();
        for worker_index in self.iterate_other_workers() {
            self.transmit_batch(worker_index, io);
        }
        let written_version = self.environment.get_written_version();
        let Environment { turn, peers, outbox, version_frame, .. } = &mut self.environment;
        outbox.record_turn(turn);
        let server_deadline = outbox.drain_servers(turn.now, |id, frames| {
            if !version_frame.is_empty() && !is_mutated("version-not-sent-to-peers") {
                frames.splice(..0, version_frame.iter().copied());
            }
            append_test_frame(written_version, frames);
            peers.record_write(id, turn.now);
            io.transmit_output(Output::Server(id, frames));
        });
        let client_deadline = outbox
            .drain_clients(turn.now, |id, frames| io.transmit_output(Output::Client(id, frames)));
        if turn.pressure.is_memory_scarce {
            outbox.release_memory();
            self.engine.release_memory();
        }
        server_deadline.min(client_deadline)
    }

    /// Limits this worker's share of the server's output to what its primaries still hold.
    #[inline]
    fn count_held_results(&mut self) {
        let share = &mut self.environment.turn.output_share;
        if share.get_own_bytes() > 0 {
            let sizes =
                self.partitions.iterate().map(|partition| partition.replica.count_held_bytes());
            share.set_bytes(sizes.map(count_output_bytes).sum());
        }
    }

    fn iterate_other_workers(&self) -> impl Iterator<Item = u16> + use<> {
        let own_index = self.environment.turn.worker_index;
        (0..self.environment.view.info.worker_count).filter(move |&index| index != own_index)
    }

    fn transmit_batch(&mut self, worker_index: u16, io: &mut impl TurnIo) {
        if let Some(mut batch) = self.take_batch(worker_index) {
            let turn = &self.environment.turn;
            if turn.pressure.is_memory_scarce
                && let Some(frames) = &batch.frames
                && let byte_count @ 1.. = count_output_bytes(frames.get_frames().get_byte_count())
            {
                batch.output_share = Some(turn.output_share.create_sibling(byte_count));
            }
            io.transmit_output(Output::Worker(worker_index, batch));
        }
    }

    fn get_work_deadline(&self) -> Timestamp {
        let now = self.environment.turn.now;
        if self.has_loopback() || self.get_forwarded_bytes() > 0 {
            return now;
        }
        let peer_deadline = self.environment.peers.get_deadline();
        self.admission.get_deadline(now).min(self.partitions.get_deadline(now)).min(peer_deadline)
    }

    /// Passes newly learned routes to the other workers, ahead of the frames that depend on them.
    fn broadcast_routes(&mut self) {
        let Environment { view, events, .. } = &mut self.environment;
        for (partition, route) in view.drain_published_routes() {
            events.broadcast_event(|| LocalEvent::Route(partition, route.clone()));
        }
    }

    /// Takes what this worker sent to the worker `worker_index`, if anything.
    fn take_batch(&mut self, worker_index: u16) -> Option<LocalBatch> {
        let frames = self.environment.outbox.take_batch(worker_index);
        self.environment.events.take_batch(worker_index, frames)
    }

    /// Returns whether this worker has sent itself something that it has not handled.
    fn has_loopback(&self) -> bool {
        let Environment { turn, outbox, events, .. } = &self.environment;
        outbox.has_loopback() || events.has_events(turn.worker_index)
    }
}
