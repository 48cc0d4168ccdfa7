//! One server's part in the sequencer: its callers, and its counter if it is a member.
//!
//! The workers of the server share one [`Node`], so whichever worker receives a message handles it, without a
//! further hop. Every call is followed by [`Node::poll_output`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::sequencer::{
    ConfigurationNumber, FetchRequest, RoundId, SequencerBody, SequencerConfiguration,
    SequencerMessage, SequencerStatus, Tick,
};
use stampede_protocol::time::Timestamp;

use crate::activation::Activation;
use crate::caller::{Caller, FetchResult, Waiter};
use crate::member::Counter;
use crate::policy::{Policy, Topology};
use crate::sessions::Sessions;
use crate::storage::{SavedState, Storage};

const POLICY_LIFETIME: Duration = Duration::from_millis(250);

/// The clocks of the worker that calls a [`Node`].
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// The monotonic time.
    pub now: Timestamp,
    /// The wall-clock time.
    pub time: Tick,
    /// Whether other servers have confirmed `time` (R70).
    pub is_time_agreed: bool,
}

/// What the caller of a [`Node`] must do.
#[derive(Debug)]
pub enum NodeOutput {
    /// Send this message to another server.
    Message(ServerId, SequencerMessage),
    /// Tell the worker with this index that the fetch with this token has ended, and all of its earlier ones.
    Result(u16, u64, FetchResult),
    /// Replace the saved state, and then call [`Node::handle_saved`].
    Save(SavedState),
}

/// The state of the sequencer on one server.
pub struct Node {
    process: Member,
    configuration: SequencerConfiguration,
    policy: Policy,
    policy_expiry: Timestamp,
    storage: Storage,
    counter: Counter,
    activation: Activation,
    /// The newest request of each caller that waits for a save or for the activation.
    deferred_requests: BTreeMap<(ServerId, u16), FetchRequest>,
    /// One for each worker, and then the shared one.
    callers: Vec<Caller>,
    sessions: Sessions,
    /// For each worker, the tick of its highest timestamp, if the configuration collects them.
    highest_ticks: Vec<Option<Tick>>,
    /// The messages to send, including those for this server.
    outputs: VecDeque<NodeOutput>,
}

impl Node {
    /// Creates the node of the new `process`, whose disk holds `saved`. If `is_saving_optional`, as with memory
    /// durability, a stalled disk does not stop its member.
    pub fn new(
        process: Member,
        worker_count: u16,
        saved: SavedState,
        is_saving_optional: bool,
    ) -> Self {
        let incarnation = process.incarnation;
        let create_caller =
            |caller_index| Caller::new(RoundId { incarnation, caller_index, round: 0 });
        Self {
            process,
            policy: Policy::default(),
            policy_expiry: Timestamp::default(),
            storage: Storage::new(&saved, is_saving_optional),
            configuration: saved.configuration,
            counter: Counter::new(incarnation),
            activation: Activation::default(),
            deferred_requests: BTreeMap::new(),
            callers: (0..=worker_count).map(create_caller).collect(),
            sessions: Sessions::default(),
            highest_ticks: vec![None; worker_count.into()],
            outputs: VecDeque::new(),
        }
    }

    /// Returns the newest configuration that the server knows.
    pub fn get_configuration(&self) -> &SequencerConfiguration {
        &self.configuration
    }

    /// Returns what the planner needs to know.
    pub fn get_status(&self) -> SequencerStatus {
        let mut highest_ticks = self.highest_ticks.iter();
        // A forced recovery replaces the members, so the next ones must exceed their ceilings too.
        let ceiling =
            self.storage.get_saved_ceiling().filter(|_| self.configuration.members.is_empty());
        let fetched =
            self.callers.iter().map(Caller::get_carried).chain(ceiling).max().unwrap_or_default();
        SequencerStatus {
            number: self.configuration.number,
            is_active: self.counter.is_active() && !self.storage.is_blocking(),
            highest_tick: highest_ticks
                .try_fold(fetched, |highest, &tick| Some(highest.max(tick?))),
        }
    }

    /// Returns whether the configuration names this server, but its process cannot answer yet.
    fn is_activating(&self) -> bool {
        !self.counter.is_active() && self.configuration.has_server(self.process.server)
    }

    /// Returns whether to call [`Self::record_highest_tick`] for the worker `worker_index`.
    pub fn lacks_highest_tick(&self, worker_index: u16) -> bool {
        self.configuration.collects_timestamps
            && self.highest_ticks[usize::from(worker_index)].is_none()
    }

    /// Records the tick of the highest timestamp in the clock, the logs and the ceilings of a worker (R81, R85).
    pub fn record_highest_tick(&mut self, worker_index: u16, tick: Tick) {
        self.highest_ticks[usize::from(worker_index)] = Some(tick);
    }

    /// Returns whether messages leave at once, because the interval alone bounds their packets.
    pub fn bypasses_send_policy(&self) -> bool {
        self.policy.bypasses_send_policy
    }

    /// Returns whether [`Self::update_policy`] must precede the next [`Self::send_due_requests`].
    pub fn is_policy_stale(&self, now: Timestamp) -> bool {
        self.policy_expiry <= now
    }

    /// Chooses the interval and the relays.
    pub fn update_policy(&mut self, topology: &Topology<'_>, now: Timestamp) {
        let is_network_slow = topology.is_network_slow.unwrap_or(self.policy.is_network_slow);
        self.policy =
            Policy::new(self.process.server, &self.configuration, topology, is_network_slow);
        self.policy_expiry = now + POLICY_LIFETIME;
    }

    /// Requests a fetch that begins after this call, and whose result exceeds `carried`. The `token` of each request
    /// of a worker must be higher than that of its previous one.
    pub fn request_fetch(
        &mut self,
        (worker_index, token): (u16, u64),
        carried: Tick,
        clocks: Clocks,
    ) {
        let index =
            if self.policy.shares_caller { self.callers.len() - 1 } else { worker_index.into() };
        let time = if clocks.is_time_agreed { clocks.time } else { Tick(0) };
        self.callers[index].request_fetch(Waiter::Worker(worker_index, token), carried, time);
    }

    /// Sends the requests that are due for the worker `worker_index` and for the whole server.
    pub fn send_due_requests(&mut self, worker_index: u16, clocks: Clocks) {
        let Self { configuration, policy, callers, sessions, outputs, .. } = self;
        for index in [worker_index.into(), callers.len() - 1] {
            if callers[index].get_deadline(policy) <= clocks.now {
                callers[index].send_round(
                    configuration,
                    (policy, sessions),
                    clocks.now,
                    |server, body| {
                        outputs.push_back(create_message(server, configuration.number, body));
                    },
                );
            }
        }
        if self.is_activating() && self.activation.poll_query(clocks.now) {
            let (configuration, body) = (&self.configuration, SequencerBody::QueryReport);
            let create_query = |server| create_message(server, configuration.number, body.clone());
            self.outputs.extend(configuration.iterate_voters().map(create_query));
        }
        self.advance_activation(clocks);
    }

    /// Returns when the worker `worker_index` should next call [`Self::send_due_requests`].
    pub fn get_deadline(&self, worker_index: u16, now: Timestamp) -> Timestamp {
        let [own, shared] = [worker_index.into(), self.callers.len() - 1]
            .map(|index| self.callers[index].get_deadline(&self.policy));
        let start_time =
            self.activation.get_start().map(|(_, time)| time).filter(|&time| time > now);
        let query_time = self.is_activating().then(|| self.activation.get_next_query_time());
        start_time.into_iter().chain(query_time).fold(own.min(shared), Ord::min)
    }

    /// Adopts `configuration`, which the planner or `init` has chosen, unless a newer one is known.
    pub fn adopt_configuration(&mut self, configuration: SequencerConfiguration, clocks: Clocks) {
        if configuration.number <= self.configuration.number {
            return;
        }
        self.callers.iter_mut().for_each(|caller| caller.handle_new_configuration(&configuration));
        self.activation.handle_new_configuration();
        if configuration.founders.contains(&self.process.incarnation) {
            self.activation.start_as_founder(configuration.first_tick, clocks.now);
        }
        self.highest_ticks.fill(None);
        self.policy_expiry = Timestamp::default();
        self.configuration = configuration;
        self.advance_activation(clocks);
    }

    /// Sends the newest configuration to `server`, which answers with its own if that is newer.
    pub fn send_configuration(&mut self, server: ServerId) {
        self.send_message(
            server,
            SequencerBody::Configuration(Box::new(self.configuration.clone())),
        );
    }

    /// Records that the last [`NodeOutput::Save`] is durable.
    pub fn handle_saved(&mut self, clocks: Clocks) {
        self.storage.handle_saved();
        self.resume_counter(clocks);
    }

    /// Continues what has waited for the disk.
    fn resume_counter(&mut self, clocks: Clocks) {
        self.advance_activation(clocks);
        self.answer_deferred_requests(clocks);
    }

    /// Handles a `message` of `sender`.
    pub fn handle_message(&mut self, sender: Member, message: SequencerMessage, clocks: Clocks) {
        let SequencerMessage { number, body } = message;
        let (server, own_number) = (sender.server, self.configuration.number);
        if number < own_number
            || number > own_number && !matches!(body, SequencerBody::Configuration(_))
        {
            self.send_configuration(server);
        }
        match body {
            SequencerBody::Configuration(configuration) => {
                if number < own_number {
                    // The sender has not answered the requests that preceded this exchange.
                    self.callers.iter_mut().for_each(Caller::repeat_round);
                }
                self.adopt_configuration(*configuration, clocks);
            }
            SequencerBody::RelayRequest(FetchRequest { id, carried, time }) => {
                let time = if clocks.is_time_agreed { clocks.time } else { time };
                let shared = self.callers.last_mut().expect("a node has a shared caller");
                shared.request_fetch(Waiter::Remote(server, id), carried, time);
            }
            SequencerBody::RelayAnswer(id, tick) if number >= own_number => {
                if let Some(index) = self.find_caller(id) {
                    let deliver =
                        |waiter, result| self.outputs.push_back(create_delivery(waiter, result));
                    self.callers[index].handle_relay_answer(
                        (server, id.round),
                        FetchResult { tick, number },
                        deliver,
                    );
                }
            }
            SequencerBody::Request(request) if number == own_number => {
                self.answer_request(server, request, clocks)
            }
            SequencerBody::Answer { id, tick, session }
                if number == own_number || is_mutated("fetch-mixes-configurations") =>
            {
                self.handle_answer(server, id, (tick, session));
            }
            SequencerBody::QueryReport
                if number == own_number && self.has_saved_configuration() =>
            {
                if let Some(report) = self.counter.create_report(sender, &self.storage) {
                    self.send_message(
                        server,
                        SequencerBody::Report(sender.incarnation, report, clocks.time),
                    );
                }
            }
            SequencerBody::Report(receiver, report, time)
                if number == own_number
                    && receiver == self.process.incarnation
                    && self.is_activating() =>
            {
                self.activation.record_report(
                    (server, report),
                    &self.configuration,
                    time,
                    clocks.now,
                );
                self.advance_activation(clocks);
            }
            _ => {}
        }
    }

    /// Returns the next output. It handles the messages for this server itself.
    pub fn poll_output(&mut self, clocks: Clocks) -> Option<NodeOutput> {
        loop {
            match self.outputs.pop_front() {
                Some(NodeOutput::Message(server, message)) if server == self.process.server => {
                    self.handle_message(self.process, message, clocks);
                }
                Some(output) => return Some(output),
                None if self.storage.poll_overdue(clocks.now) => {
                    tracing::warn!("the save of the sequencer's ceiling is overdue");
                    self.resume_counter(clocks);
                }
                None => {
                    return self
                        .storage
                        .poll_save(&self.configuration, clocks.now)
                        .map(NodeOutput::Save);
                }
            }
        }
    }

    fn send_message(&mut self, server: ServerId, body: SequencerBody) {
        self.outputs.push_back(create_message(server, self.configuration.number, body));
    }

    /// A member that answered under a configuration must not return to an earlier one (R73).
    fn has_saved_configuration(&self) -> bool {
        self.storage.has_saved_configuration(self.configuration.number)
            || is_mutated("member-answers-before-saving-configuration")
    }

    /// Returns the index of the caller that has sent the round `id`, unless that was an earlier process.
    fn find_caller(&self, id: RoundId) -> Option<usize> {
        let index = usize::from(id.caller_index);
        (id.incarnation == self.process.incarnation && index < self.callers.len()).then_some(index)
    }

    fn answer_request(&mut self, sender: ServerId, request: FetchRequest, clocks: Clocks) {
        if self.has_saved_configuration()
            && let Some(tick) =
                self.counter.answer_request(&request, clocks.time, &mut self.storage)
        {
            let session = self.counter.get_session();
            self.send_message(sender, SequencerBody::Answer { id: request.id, tick, session });
        } else {
            self.deferred_requests.insert((sender, request.id.caller_index), request);
        }
    }

    fn answer_deferred_requests(&mut self, clocks: Clocks) {
        for ((sender, _), request) in std::mem::take(&mut self.deferred_requests) {
            self.answer_request(sender, request, clocks);
        }
    }

    fn handle_answer(&mut self, member: ServerId, id: RoundId, (tick, session): (Tick, u64)) {
        let Some(index) = self.find_caller(id) else { return };
        let answer = (tick, self.sessions.record_answer(member, session));
        let Self { configuration, callers, outputs, process, .. } = self;
        let deliver = |waiter, result| outputs.push_back(create_delivery(waiter, result));
        callers[index].handle_answer((member, id.round), answer, configuration, deliver);
        if let Some(request) = callers[index].create_local_request(process.server) {
            self.send_message(self.process.server, SequencerBody::Request(request));
        }
    }

    /// Makes the process active once its start is due and below a saved ceiling.
    fn advance_activation(&mut self, clocks: Clocks) {
        let Some((tick, start_time)) = self.activation.get_start() else { return };
        let is_saved = self.storage.raise_ceiling(tick);
        if is_saved && start_time <= clocks.now {
            tracing::info!(members = ?self.configuration.members, "the sequencer's member is active");
            self.activation = Activation::default();
            self.counter.activate_at(tick);
            self.answer_deferred_requests(clocks);
        }
    }
}

fn create_message(
    server: ServerId,
    number: ConfigurationNumber,
    body: SequencerBody,
) -> NodeOutput {
    NodeOutput::Message(server, SequencerMessage { number, body })
}

fn create_delivery(waiter: Waiter, result: FetchResult) -> NodeOutput {
    match waiter {
        Waiter::Worker(index, token) => NodeOutput::Result(index, token, result),
        Waiter::Remote(server, id) => {
            create_message(server, result.number, SequencerBody::RelayAnswer(id, result.tick))
        }
    }
}
