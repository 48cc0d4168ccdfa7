//! A Valkey Cluster on loopback: each shard has a primary and two replicas.

use std::fmt;
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::str::FromStr;
use std::time::{Duration, Instant};

use stampede_credentials::{
    CA_FILE, CERTIFICATE_FILE, Credentials, KEY_FILE, generate_credentials,
};
use stampede_protocol::handshake::Durability;
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_workload::bench::options::BenchOptions;
use stampede_workload::load::cpu::read_process_cpu_time;
use stampede_workload::sale::Feature;
use tempfile::TempDir;

use crate::resp::{Endpoint, Pipeline};

const SLOT_COUNT: usize = 16_384;
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A busy replica is never disconnected, and a stock row keeps the compact hash encoding.
const SERVER_ARGUMENTS: &str = "--bind 127.0.0.1 --cluster-enabled yes \
    --cluster-node-timeout 60000 --cluster-ping-interval 500 \
    --repl-diskless-sync-delay 0 --repl-backlog-size 64mb \
    --client-output-buffer-limit replica 0 0 0 --hash-max-listpack-value 128 \
    --latency-tracking no";

/// Every copy syncs before it acknowledges. No rewrite of the log interrupts a run.
const DISK_ARGUMENTS: &str =
    "--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0";
/// At the default of 10, one cycle of expiry can block a shard for 25 ms.
const EXPIRY_ARGUMENTS: &str = "--hz 100";

/// The guarded decrements, which return 1 if they took their units. That of the production mix also
/// tests the price and appends to the shard's stream, unless those arguments are empty.
const FUNCTION_LIBRARY: &str = "#!lua name=shop
server.register_function('take', function(keys)
  if tonumber(server.call('HGET', keys[1], 'available')) < 1 then return 0 end
  server.call('HINCRBY', keys[1], 'available', '-1')
  return 1
end)
server.register_function{function_name='buy', flags={'allow-cross-slot-keys'}, callback=function(keys, arguments)
  local quantity, price, stream, order = unpack(arguments)
  local row = server.call('HMGET', keys[1], 'available', 'cents')
  if tonumber(row[1]) < tonumber(quantity) or (price ~= '' and price ~= row[2]) then return 0 end
  local count = server.call('HINCRBY', keys[1], 'available', '-' .. quantity)
  if stream ~= '' then server.call('XADD', stream, '*', 'order', order, 'key', keys[1], 'value', count) end
  return 1
end}";

/// The settings that trade Valkey's throughput against its latency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    pub shard_count: usize,
    /// The threads of each primary, the main thread included.
    pub io_thread_count: usize,
    /// The write batches that one client has in flight to one shard.
    pub batch_count: usize,
}

impl FromStr for Tuning {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let counts = text
            .split('x')
            .map(|count| count.parse().ok().filter(|count| (1..=128).contains(count)));
        match counts.collect::<Option<Vec<_>>>().as_deref() {
            Some(&[shard_count, io_thread_count, batch_count]) => {
                Ok(Self { shard_count, io_thread_count, batch_count })
            }
            _ => Err("expected three numbers from 1 to 128, such as 8x1x2"),
        }
    }
}

impl fmt::Display for Tuning {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}x{}x{}", self.shard_count, self.io_thread_count, self.batch_count)
    }
}

/// Returns the shard of `key`, which has no hash tag. Shards own equal ranges of slots.
#[inline]
pub fn locate_shard(key: &[u8], shard_count: usize) -> usize {
    let slot = usize::from(crc16::State::<crc16::XMODEM>::calculate(key)) % SLOT_COUNT;
    slot * shard_count / SLOT_COUNT
}

struct Node {
    process: Child,
    endpoint: Endpoint,
    bus_port: u16,
}

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Server processes that end when this value is dropped.
pub struct ValkeyCluster {
    /// Each shard's primary, followed by its replicas.
    nodes: Vec<Node>,
    directory: TempDir,
    credentials: Option<Credentials>,
}

impl ValkeyCluster {
    /// Starts the servers, which inherit the CPUs of the calling thread, and waits until they serve.
    pub fn start(executable: &Path, tuning: Tuning, options: &BenchOptions) -> io::Result<Self> {
        let parent = options.local.dir.clone().unwrap_or_else(std::env::temp_dir);
        let directory = TempDir::with_prefix_in("valkey-", parent)?;
        let create_credentials = || {
            generate_credentials(directory.path(), &[])?;
            Credentials::load(directory.path())
        };
        let credentials =
            options.local.tls.then(create_credentials).transpose().map_err(io::Error::other)?;
        let mut cluster = Self { nodes: Vec::new(), directory, credentials };
        let node_count = tuning.shard_count * REPLICA_COUNT;
        let ports = find_free_ports(3 * node_count)?;
        for (index, &ports) in ports.as_chunks().0.iter().enumerate() {
            let io_thread_count =
                if index % REPLICA_COUNT == 0 { tuning.io_thread_count } else { 1 };
            cluster.spawn_node(executable, options, ports, io_thread_count)?;
        }
        let connect = |node: &Node| retry_until_success(|| Pipeline::connect(&node.endpoint));
        let mut connections = cluster.nodes.iter().map(connect).collect::<io::Result<Vec<_>>>()?;
        // Each node takes its slots, then meets all earlier ones, because gossip alone takes many seconds.
        for (index, connection) in connections.iter_mut().enumerate() {
            connection.call(&format!("CLUSTER SET-CONFIG-EPOCH {}", index + 1))?;
            if index % REPLICA_COUNT == 0 {
                let compute_slot =
                    |node_index: usize| (node_index * SLOT_COUNT).div_ceil(node_count);
                let (first, last) = (compute_slot(index), compute_slot(index + REPLICA_COUNT) - 1);
                connection.call(&format!("CLUSTER ADDSLOTSRANGE {first} {last}"))?;
            }
            for Node { endpoint: Endpoint { address, .. }, bus_port, .. } in &cluster.nodes[..index]
            {
                connection.call(&format!(
                    "CLUSTER MEET {} {} {bus_port}",
                    address.ip(),
                    address.port()
                ))?;
            }
        }
        for shard in connections.chunks_mut(REPLICA_COUNT) {
            shard[0].push(&[b"FUNCTION", b"LOAD", FUNCTION_LIBRARY.as_bytes()]);
            let primary_id = shard[0].call("CLUSTER MYID")?;
            for replica in &mut shard[1..] {
                wait_for_text(replica, "CLUSTER NODES", &primary_id)?;
                replica.call(&format!("CLUSTER REPLICATE {primary_id}"))?;
            }
        }
        for shard in connections.chunks_mut(REPLICA_COUNT) {
            wait_for_text(&mut shard[0], "CLUSTER INFO", "cluster_state:ok")?;
            for replica in &mut shard[1..] {
                wait_for_text(replica, "INFO replication", "master_link_status:up")?;
            }
        }
        Ok(cluster)
    }

    fn spawn_node(
        &mut self,
        executable: &Path,
        options: &BenchOptions,
        [port, bus_port, replication_port]: [u16; 3],
        io_thread_count: usize,
    ) -> io::Result<()> {
        let mut arguments = format!(
            "{SERVER_ARGUMENTS} --cluster-port {bus_port} --io-threads {io_thread_count} \
             --cluster-config-file {port}.conf --dbfilename {port}.rdb"
        );
        // Replication stays unencrypted. With TLS, a replica syncs after each record that it reads.
        arguments += &match self.credentials {
            Some(_) => format!(
                " --port {replication_port} --tls-port {port} --tls-cluster yes --tls-auth-clients no \
                 --tls-cert-file {CERTIFICATE_FILE} --tls-key-file {KEY_FILE} --tls-ca-cert-file {CA_FILE}"
            ),
            None => format!(" --port {port}"),
        };
        if options.local.durability == Durability::Disk {
            arguments += &format!(" {DISK_ARGUMENTS} --appenddirname {port}");
        }
        if options.generator.features.has_feature(Feature::Expiry) {
            arguments += &format!(" {EXPIRY_ARGUMENTS}");
        }
        let mut command = Command::new(executable);
        command.args(arguments.split(' ')).args(["--save", "", "--dir"]).arg(self.directory.path());
        let process = command.stdout(Stdio::null()).spawn().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot run {}: {error}", executable.display()))
        })?;
        let tls = self.credentials.as_ref().map(Credentials::get_client_tls_config);
        let endpoint = Endpoint { address: (Ipv4Addr::LOCALHOST, port).into(), tls };
        self.nodes.push(Node { process, endpoint, bus_port });
        Ok(())
    }

    /// Returns each shard's primary.
    pub fn get_primaries(&self) -> Vec<Endpoint> {
        self.nodes.iter().step_by(REPLICA_COUNT).map(|node| node.endpoint.clone()).collect()
    }

    /// Returns the CPU time of all threads of all primaries and replicas.
    pub fn read_cpu_time(&self) -> Option<Duration> {
        self.nodes.iter().map(|node| read_process_cpu_time(node.process.id())).sum()
    }
}

/// Returns consecutive unused ports below the ephemeral range, which outgoing connections take.
fn find_free_ports(count: usize) -> io::Result<Vec<u16>> {
    let candidates = rand::random_range(10_000..25_000)..32_000;
    let free_ports =
        candidates.filter(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
    let ports: Vec<_> = free_ports.take(count).collect();
    if ports.len() == count { Ok(ports) } else { Err(io::ErrorKind::AddrInUse.into()) }
}

fn wait_for_text(connection: &mut Pipeline, command: &str, expected: &str) -> io::Result<()> {
    retry_until_success(|| match connection.call(command)? {
        text if text.contains(expected) => Ok(()),
        _ => Err(io::Error::other(format!("Valkey's {command} does not report {expected}"))),
    })
}

fn retry_until_success<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < START_TIMEOUT => {
                std::thread::sleep(Duration::from_millis(20))
            }
            result => return result,
        }
    }
}
