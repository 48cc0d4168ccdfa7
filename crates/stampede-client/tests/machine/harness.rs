//! Three scripted servers with one partition. They answer pings and routing requests, and hand every
//! other request to the test.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stampede_client::machine::{ClientMachine, ConnectionId, MachineOptions, Output, Reply};
use stampede_client::{Commit, Error, ErrorCode, Failure, Settings, Transaction, TransactionId};
use stampede_protocol::client::{NOTIFICATION_ID, Request, RequestBody, Response, ResponseBody};
use stampede_protocol::frame::{Frame, write_frame};
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::{
    ClientGeneration, ClusterId, Epoch, Incarnation, LogPosition, PartitionId, ServerId,
};
use stampede_protocol::routing::{ClusterInfo, Route, RoutingTable, ServerInfo};
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{Execute, TransactionRequest, TransactionResponse};

const PARTITION: PartitionId = PartitionId(0);
const TICK: Duration = Duration::from_millis(1);

/// A transaction request that a server has received.
pub struct Received {
    pub server: u32,
    pub connection: ConnectionId,
    frame: Vec<u8>,
}

impl Received {
    fn decode(&self) -> Request<'_> {
        Frame { partition: PARTITION, bytes: &self.frame }.decode().unwrap()
    }

    pub fn get_body(&self) -> TransactionRequest<'_> {
        match self.decode().body {
            RequestBody::Transaction(request) => request,
            other => panic!("expected a transaction request, got {other:?}"),
        }
    }

    pub fn get_execute(&self) -> Execute<'_> {
        match self.get_body() {
            TransactionRequest::Execute(execute) => execute,
            other => panic!("expected Execute, got {other:?}"),
        }
    }

    pub fn get_id(&self) -> TransactionId {
        self.get_execute().id.unwrap()
    }

    /// Returns the names of the operations, separated by spaces.
    pub fn list_operations(&self) -> String {
        let operations =
            stampede_protocol::operation::iterate_operations(self.get_execute().operations);
        operations.map(|operation| operation.kind.get_name()).collect::<Vec<_>>().join(" ")
    }
}

pub struct Harness {
    pub partition_count: usize,
    pub machine: ClientMachine<()>,
    pub now: Timestamp,
    /// What every server reports as the route.
    pub route: Route,
    /// Servers that receive and send nothing.
    pub silent_servers: BTreeSet<u32>,
    dead_servers: BTreeSet<u32>,
    /// The servers that refuse handshakes, also as proxies, each with its error code.
    pub handshake_errors: BTreeMap<u32, ErrorCode>,
    /// The addresses that the routing table has in place of the original ones.
    pub new_addresses: BTreeMap<ServerId, String>,
    /// The addresses at which the servers report each other. Their advertised ones are then silent.
    pub socket_addresses: BTreeMap<ServerId, String>,
    /// The cluster that each server reports in its handshake.
    pub clusters: BTreeMap<u32, ClusterId>,
    pub connections: BTreeMap<ConnectionId, u32>,
    pub requests: VecDeque<Received>,
}

fn create_server_info(server: u32) -> ServerInfo {
    let (address, http_address, zone) = (server.to_string(), String::new(), String::new());
    ServerInfo { id: ServerId(server), address, http_address, zone, worker_count: 1 }
}

pub fn create_write() -> Transaction {
    let mut transaction = Transaction::new();
    transaction.update(("stock", "sku")).add("available", -1);
    transaction
}

pub fn create_error(code: ErrorCode) -> Error {
    Error::new(code, "scripted")
}

impl Harness {
    /// Server 1 is the primary and the only seed.
    pub fn new() -> Self {
        Self::with_settings(Settings::default())
    }

    pub fn with_settings(settings: Settings) -> Self {
        Self::with_seeds(&[1], settings)
    }

    pub fn with_seeds(seeds: &[u32], settings: Settings) -> Self {
        let addresses = seeds.iter().map(u32::to_string).collect();
        let now = Timestamp(1_000_000);
        let options = MachineOptions {
            addresses,
            seed: 7,
            secret: Default::default(),
            wall_clock_us: 0,
            settings,
        };
        let mut harness = Self {
            machine: ClientMachine::new(options, now),
            now,
            route: Route {
                replicas: [1, 2, 3].map(ServerId).into_iter().collect(),
                ..Route::default()
            },
            partition_count: 1,
            silent_servers: BTreeSet::new(),
            dead_servers: BTreeSet::new(),
            handshake_errors: BTreeMap::new(),
            new_addresses: BTreeMap::new(),
            socket_addresses: BTreeMap::new(),
            clusters: BTreeMap::new(),
            connections: BTreeMap::new(),
            requests: VecDeque::new(),
        };
        harness.elect_primary(1);
        harness
    }

    pub fn elect_primary(&mut self, server: u32) {
        self.route.version = LogPosition { epoch: Epoch(self.route.version.epoch.0 + 1), index: 0 };
        self.route.primary = Some(ServerId(server));
    }

    pub fn reset_connections(&mut self, server: u32) {
        for (connection, _) in self.connections.extract_if(.., |_, other| *other == server) {
            self.machine.handle_disconnected(connection, create_error(ErrorCode::Unavailable));
        }
    }

    pub fn kill_server(&mut self, server: u32) {
        self.dead_servers.insert(server);
        self.reset_connections(server);
    }

    /// Runs turns until the machine has no output, then advances the clock by one tick.
    fn run_tick(&mut self) {
        loop {
            self.machine.finish_turn();
            let (mut connects, mut sends) = (Vec::new(), Vec::new());
            self.machine.drain_output(|output| match output {
                Output::Connect(_, address)
                    if self.socket_addresses.keys().any(|server| server.to_string() == address) => {
                }
                Output::Connect(id, address) => connects.push((id, address.parse().unwrap())),
                // A proxy answers only to refuse the handshake.
                Output::ConnectProxy(id, address, _) => {
                    let proxy = address.parse().unwrap();
                    connects
                        .extend(self.handshake_errors.contains_key(&proxy).then_some((id, proxy)));
                }
                Output::Send(id, bytes) => sends.push((id, std::mem::take(bytes))),
                Output::Close(id) => drop(self.connections.remove(&id)),
            });
            if connects.is_empty() && sends.is_empty() {
                break;
            }
            connects.into_iter().for_each(|(id, server)| self.accept_connection(id, server));
            sends.into_iter().for_each(|(id, bytes)| self.deliver_frames(id, &bytes));
        }
        self.now = self.now + TICK;
        self.machine.begin_turn(self.now);
    }

    fn accept_connection(&mut self, connection: ConnectionId, server: u32) {
        if self.dead_servers.contains(&server) {
            self.machine.handle_disconnected(connection, create_error(ErrorCode::Unavailable));
        } else if let Some(&code) = self.handshake_errors.get(&server) {
            self.machine.handle_disconnected(connection, create_error(code));
        } else if !self.silent_servers.contains(&server) {
            self.connections.insert(connection, server);
            let info = create_server_info(server);
            let identity = ServerIdentity {
                versions: Default::default(),
                info,
                incarnation: Incarnation(1),
                cluster: self
                    .clusters
                    .get(&server)
                    .map(|&id| ClusterInfo { id, partition_count: 1 }),
                durability: Default::default(),
                clock: Some(self.now),
            };
            self.machine.handle_connected(connection, &identity);
        }
    }

    fn deliver_frames(&mut self, connection: ConnectionId, mut bytes: &[u8]) {
        let server = self.connections[&connection];
        while let Some(frame) = Frame::split(&mut bytes, usize::MAX).unwrap() {
            let Request { request_id, body } = frame.decode().unwrap();
            let generation = Some(ClientGeneration(1));
            let body = match body {
                _ if self.silent_servers.contains(&server) => continue,
                RequestBody::Ping => ResponseBody::Pong(generation),
                RequestBody::GetClock => ResponseBody::Clock(self.now),
                RequestBody::GetRoute if self.route.primary.is_none() => {
                    ResponseBody::Refused(create_error(ErrorCode::Unavailable))
                }
                RequestBody::GetRoute => ResponseBody::Redirect(self.route.clone()),
                RequestBody::CheckRoute(version)
                    if version < self.route.version && !self.new_addresses.is_empty() =>
                {
                    ResponseBody::Redirect(self.route.clone())
                }
                RequestBody::QueryForwarding | RequestBody::CheckRoute(_) => continue,
                RequestBody::GetTokens => ResponseBody::Tokens(Vec::new()),
                RequestBody::GetRouting => {
                    let ids = if server <= 3 { 1..=3 } else { server..=server };
                    let mut servers: BTreeMap<_, _> =
                        ids.map(|id| (ServerId(id), create_server_info(id))).collect();
                    for (id, address) in &self.new_addresses {
                        servers.get_mut(id).unwrap().address.clone_from(address);
                    }
                    let routes = vec![self.route.clone(); self.partition_count + 1];
                    ResponseBody::Routing(
                        RoutingTable { servers, routes },
                        generation,
                        self.socket_addresses.clone(),
                    )
                }
                _ => {
                    self.requests.push_back(Received {
                        server,
                        connection,
                        frame: frame.bytes.to_vec(),
                    });
                    continue;
                }
            };
            self.send_response(connection, request_id, body);
        }
    }

    fn send_response(&mut self, connection: ConnectionId, request_id: u64, body: ResponseBody) {
        let mut frame = Vec::new();
        write_frame(&mut frame, PARTITION, &Response { request_id, body });
        assert_eq!(self.machine.handle_frames(connection, &frame), Ok(frame.len()));
    }

    /// Answers a ping that followed `request` while its server was silent.
    pub fn send_pong(&mut self, request: &Received) {
        self.send_response(request.connection, NOTIFICATION_ID, ResponseBody::Pong(None));
    }

    pub fn respond(&mut self, request: &Received, body: ResponseBody) {
        self.send_response(request.connection, request.decode().request_id, body);
    }

    pub fn commit(&mut self, request: &Received, results: &[u8]) {
        self.respond(
            request,
            ResponseBody::Transaction(TransactionResponse::Committed { results }),
        );
    }

    pub fn abort(&mut self, request: &Received, error: Error) {
        self.respond(request, ResponseBody::Transaction(TransactionResponse::Aborted(error)));
    }

    pub fn fail_condition(&mut self, request: &Received, operation_index: u32) {
        self.abort(
            request,
            create_error(ErrorCode::ConditionFailed).with_operation_index(operation_index),
        );
    }

    pub fn refuse(&mut self, request: &Received, code: ErrorCode) {
        self.respond(request, ResponseBody::Refused(create_error(code)));
    }

    pub fn notify_role_loss(&mut self, request: &Received) {
        let body = ResponseBody::PrimaryChanged(self.route.clone());
        self.send_response(request.connection, NOTIFICATION_ID, body);
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_tick();
        }
    }

    fn run_until<V>(&mut self, mut poll: impl FnMut(&mut Self) -> Option<V>) -> V {
        let end = self.now + Duration::from_secs(10);
        loop {
            if let Some(value) = poll(self) {
                return value;
            }
            assert!(self.now < end, "nothing happened for 10 s");
            self.run_tick();
        }
    }

    /// Runs until a server receives a transaction request. No request may finish meanwhile.
    pub fn take_request(&mut self) -> Received {
        self.run_until(|harness| {
            let completion = harness.machine.poll_completion();
            assert!(completion.is_none(), "expected a request, got {completion:?}");
            harness.requests.pop_front()
        })
    }

    pub fn take_reply(&mut self) -> Reply {
        self.run_until(|harness| harness.machine.poll_completion()).1
    }

    pub fn take_outcome(&mut self) -> Result<Commit, Failure> {
        match self.take_reply() {
            Reply::Transaction(result) => result,
            other => panic!("expected the outcome of a transaction, got {other:?}"),
        }
    }

    pub fn take_error_code(&mut self) -> ErrorCode {
        self.take_outcome().unwrap_err().error.code
    }

    /// Submits `transaction` and returns its first copy.
    pub fn execute(&mut self, transaction: &Transaction) -> Received {
        self.machine.execute(transaction, &Default::default(), ());
        self.take_request()
    }
}
