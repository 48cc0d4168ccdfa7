//! The options of a local cluster, its files, and the command line of each server.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stampede_protocol::handshake::Durability;
use stampede_protocol::id::ServerId;
use stampede_protocol::limits::{DEFAULT_PARTITION_COUNT, MAX_PARTITION_COUNT, REPLICA_COUNT};

use crate::error::{LocalError, attribute_to};
use crate::ports::PortReservations;
use crate::relay::{Relay, get_server_address};

/// Exists once the cluster is created, and holds a [`Layout`].
const LAYOUT_FILE: &str = "layout.json";
const MAX_SEED_COUNT: usize = 5;

/// The shape of a local cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalOptions {
    /// The `stampede` binary.
    #[serde(skip)]
    pub executable: PathBuf,
    /// Holds the data directories, the logs and `cluster.json`.
    #[serde(skip)]
    pub directory: PathBuf,
    /// The number of server processes. Their ids count from 1.
    pub server_count: usize,
    /// The number of data partitions.
    pub partition_count: u16,
    /// The number of worker threads of each server.
    pub worker_count: u16,
    /// The number of zones, which are assigned round-robin.
    pub zone_count: usize,
    /// The durability of every server.
    pub durability: Durability,
    /// Whether the servers require TLS and tokens.
    pub has_tls: bool,
    /// The CPUs of each server, by server index. A server without a list is not pinned.
    #[serde(skip)]
    pub cpu_lists: Vec<Vec<usize>>,
    /// Further arguments of every `stampede server` command.
    #[serde(skip)]
    pub server_arguments: Vec<String>,
    /// Carries every connection to a server.
    #[serde(skip)]
    pub relay: Option<Arc<Relay>>,
}

impl LocalOptions {
    /// Returns the options of three one-worker servers with default settings.
    pub fn new(executable: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            directory: directory.into(),
            server_count: REPLICA_COUNT,
            partition_count: DEFAULT_PARTITION_COUNT,
            worker_count: 1,
            zone_count: 1,
            durability: Durability::Disk,
            has_tls: false,
            cpu_lists: Vec::new(),
            server_arguments: Vec::new(),
            relay: None,
        }
    }

    /// Returns the options of the cluster in `directory`, or `None` if it holds no cluster.
    pub fn load(executable: &Path, directory: &Path) -> Result<Option<Self>, LocalError> {
        let (executable, directory) = (executable.to_owned(), directory.to_owned());
        let layout = Layout::load(&directory)?;
        Ok(layout.map(|layout| Self { executable, directory, ..layout.options }))
    }

    /// Returns the directory of the certificates and tokens, which exists with `has_tls`.
    pub fn get_credentials_directory(&self) -> PathBuf {
        self.directory.join("credentials")
    }

    /// Checks the options by themselves, and against those of an existing cluster.
    pub(crate) fn validate(&self, saved: Option<&Self>) -> Result<(), LocalError> {
        let Self { server_count, partition_count, .. } = *self;
        let message = if server_count < REPLICA_COUNT {
            format!("server count {server_count} is below the minimum of {REPLICA_COUNT}")
        } else if !(1..=MAX_PARTITION_COUNT).contains(&partition_count) {
            format!("partition count {partition_count} is not in 1..={MAX_PARTITION_COUNT}")
        } else if self.worker_count == 0 || self.zone_count == 0 {
            "worker count and zone count must be at least 1".to_owned()
        } else if let Some(saved) = saved.filter(|saved| !self.can_reopen(saved)) {
            format!(
                "{} holds a cluster with {} servers, {} partitions, {} zones and {} durability; \
                 reopen it with these values (the server count may grow)",
                self.directory.display(),
                saved.server_count,
                saved.partition_count,
                saved.zone_count,
                saved.durability,
            )
        } else {
            return Ok(());
        };
        Err(LocalError::InvalidOptions(message))
    }

    fn can_reopen(&self, saved: &Self) -> bool {
        self.server_count >= saved.server_count
            && self.partition_count == saved.partition_count
            && self.zone_count == saved.zone_count
            && self.durability == saved.durability
    }
}

/// One server of a local cluster, as `cluster.json` describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalServer {
    /// The id of the server: its index plus 1.
    pub id: ServerId,
    /// The id of its most recent process.
    pub pid: u32,
    /// The `host:port` of the binary protocol.
    pub address: String,
    /// The `host:port` of the HTTP API.
    pub http_address: String,
    /// The data directory.
    pub data_dir: PathBuf,
    /// The program and arguments that start the server.
    pub command: Vec<String>,
}

impl LocalServer {
    /// Returns the file that receives the server's standard error.
    pub fn get_log_path(&self) -> PathBuf {
        self.data_dir.with_extension("log")
    }
}

/// What a directory records in order to be reopened.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub options: LocalOptions,
    pub servers: Vec<LocalServer>,
    #[serde(skip)]
    pub ports: PortReservations,
}

impl Layout {
    pub fn load(directory: &Path) -> Result<Option<Self>, LocalError> {
        let path = directory.join(LAYOUT_FILE);
        match fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(attribute_to(&path)),
        }
    }

    pub fn save(&self) -> Result<(), LocalError> {
        write_json(&self.options.directory.join(LAYOUT_FILE), self)
    }

    /// Appends servers up to `options.server_count`, and rebuilds every command.
    pub fn complete_servers(&mut self) -> Result<(), LocalError> {
        for index in self.servers.len()..self.options.server_count {
            let id = ServerId(index as u32 + 1);
            let address = self.ports.reserve_free_address()?;
            let http_address = self.ports.reserve_free_address()?;
            let (data_dir, command) = (PathBuf::new(), Vec::new());
            self.servers.push(LocalServer { id, pid: 0, address, http_address, data_dir, command });
        }
        for index in 0..self.servers.len() {
            let name = format!("server-{}", self.servers[index].id);
            self.servers[index].data_dir = self.options.directory.join(name);
            self.servers[index].command = self.build_command(index);
        }
        Ok(())
    }

    /// Reserves the saved addresses, and replaces each that another program has taken meanwhile.
    pub fn reserve_saved_addresses(&mut self) -> Result<(), LocalError> {
        for server in &mut self.servers {
            for address in [&mut server.address, &mut server.http_address] {
                if !self.ports.try_reserve(address) {
                    *address = self.ports.reserve_free_address()?;
                }
            }
        }
        Ok(())
    }

    fn build_command(&self, index: usize) -> Vec<String> {
        let (options, server) = (&self.options, &self.servers[index]);
        let seeds: Vec<_> =
            self.servers.iter().take(MAX_SEED_COUNT).map(|seed| seed.address.as_str()).collect();
        let get_listen_address = |address: &str| match options.relay {
            Some(_) => get_server_address(address).to_string(),
            None => address.to_owned(),
        };
        let mut flags = vec![
            ("--id", server.id.to_string()),
            ("--listen", get_listen_address(&server.address)),
            ("--http-listen", get_listen_address(&server.http_address)),
            ("--data-dir", server.data_dir.display().to_string()),
            ("--seeds", seeds.join(",")),
            ("--workers", options.worker_count.to_string()),
            ("--zone", format!("zone-{}", index % options.zone_count + 1)),
            ("--durability", options.durability.to_string()),
        ];
        if let Some(cpus) = options.cpu_lists.get(index).filter(|cpus| !cpus.is_empty()) {
            flags.push(("--cpus", cpus.iter().map(usize::to_string).collect::<Vec<_>>().join(",")));
        }
        if options.relay.is_some() {
            flags.push(("--advertise-host", std::net::Ipv4Addr::LOCALHOST.to_string()));
        }
        if options.has_tls {
            flags
                .push(("--credentials", options.get_credentials_directory().display().to_string()));
        }
        let mut command = vec![options.executable.display().to_string(), "server".to_owned()];
        command.extend(flags.into_iter().flat_map(|(name, value)| [name.to_owned(), value]));
        command.extend_from_slice(&options.server_arguments);
        command
    }
}

/// Replaces `path` atomically, so that a reader never sees a partial file.
pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<(), LocalError> {
    let temporary_path = path.with_extension("tmp");
    let write_file = || {
        let file = fs::File::create(&temporary_path)?;
        serde_json::to_writer_pretty(&file, value)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)
    };
    write_file().map_err(attribute_to(path))
}
