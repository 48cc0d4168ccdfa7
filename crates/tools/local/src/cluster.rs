//! Starts, probes, faults and stops the processes of a local cluster.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use stampede_client::admin::{ClusterOptions, create_cluster};
use stampede_client::{ClientOptions, Connection, ConnectionString};
use stampede_credentials::{Credentials, generate_credentials};
use stampede_protocol::handshake::AccessLevel;
use tokio::task::JoinSet;

use crate::error::{LocalError, attribute_to};
use crate::layout::{Layout, LocalOptions, LocalServer, write_json};
use crate::probe::fetch_path;
use crate::process::ServerProcess;

const CLUSTER_FILE: &str = "cluster.json";
const LOCK_FILE: &str = "local.lock";
const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// Server processes on loopback ports. They are killed when this value is dropped, and on Linux
/// also when the parent process is killed.
///
/// Methods address a server by its index in [`Self::get_servers`].
pub struct LocalCluster {
    layout: Layout,
    processes: Vec<ServerProcess>,
    /// The processes of [`Self::prepare_restart`], by server index.
    prepared_processes: BTreeMap<usize, ServerProcess>,
    credentials: Option<Credentials>,
    /// The listeners of the relay, which stop when this set is dropped.
    relay_tasks: JoinSet<io::Result<()>>,
    _lock: File,
}

impl LocalCluster {
    /// Creates or reopens the cluster in `options.directory`, waits until every server is ready,
    /// and writes `cluster.json`.
    pub async fn start(options: LocalOptions) -> Result<Self, LocalError> {
        let mut cluster = Self::launch(options).await?;
        let result = cluster.wait_until_ready(START_TIMEOUT).await;
        let result = async {
            result?;
            cluster.write_cluster_file().await
        }
        .await;
        cluster.shut_down_on_error(result).await
    }

    /// Starts the processes and, in a directory without a cluster, creates one.
    pub async fn launch(mut options: LocalOptions) -> Result<Self, LocalError> {
        let saved = Layout::load(&options.directory)?;
        options.validate(saved.as_ref().map(|saved| &saved.options))?;
        let directory = &options.directory;
        let absolute = fs::create_dir_all(directory).and_then(|()| fs::canonicalize(directory));
        options.directory = absolute.map_err(attribute_to(directory))?;
        let lock = lock_directory(&options.directory)?;
        fs::remove_file(options.directory.join(CLUSTER_FILE)).ok();
        let credentials = prepare_credentials(&options)?;

        let is_new = saved.is_none();
        let servers = saved.map(|saved| saved.servers).unwrap_or_default();
        let mut layout = Layout { options, servers, ports: Default::default() };
        layout.reserve_saved_addresses()?;
        let mut cluster = Self {
            layout,
            processes: Vec::new(),
            prepared_processes: BTreeMap::new(),
            credentials,
            relay_tasks: JoinSet::new(),
            _lock: lock,
        };
        let result = cluster.start_servers(is_new).await;
        cluster.shut_down_on_error(result).await
    }

    async fn start_servers(&mut self, is_new: bool) -> Result<(), LocalError> {
        self.spawn_missing_servers()?;
        if is_new {
            for index in 0..self.processes.len() {
                self.wait_for_probe(index, "/healthz", START_TIMEOUT).await?;
            }
            self.create_cluster().await?;
        }
        self.layout.save()
    }

    /// Stops the servers gracefully if `result` is an error. With memory durability a started server has
    /// consumed its checkpoint, so dropping the cluster would lose its rows.
    async fn shut_down_on_error(
        mut self,
        result: Result<(), LocalError>,
    ) -> Result<Self, LocalError> {
        if result.is_err() {
            self.shut_down().await;
        }
        result.map(|()| self)
    }

    async fn create_cluster(&self) -> Result<(), LocalError> {
        let partition_count = self.layout.options.partition_count;
        let mut client_options = self.create_client_options(AccessLevel::Admin);
        client_options.settings.timeout = START_TIMEOUT;
        let options = ClusterOptions { partition_count, ..ClusterOptions::default() };
        create_cluster(&client_options, &options).await.map(drop).map_err(LocalError::Creation)
    }

    fn spawn_missing_servers(&mut self) -> Result<(), LocalError> {
        self.layout.complete_servers()?;
        for server in &mut self.layout.servers[self.processes.len()..] {
            let process = ServerProcess::spawn(server)?;
            server.pid = process.get_pid();
            self.processes.push(process);
            if let Some(relay) = &self.layout.options.relay {
                for address in [&server.address, &server.http_address] {
                    self.relay_tasks.spawn(relay.clone().serve_address(address.clone()));
                }
            }
        }
        Ok(())
    }

    /// Writes `cluster.json`, which describes the servers to other programs.
    pub async fn write_cluster_file(&self) -> Result<(), LocalError> {
        let path = self.layout.options.directory.join(CLUSTER_FILE);
        let (servers, connection_string) =
            (&self.layout.servers, self.fetch_connection_string().await.to_string());
        write_json(
            &path,
            &serde_json::json!({ "connection_string": connection_string, "servers": servers }),
        )
    }

    /// Returns the addresses of all servers, with the cluster name if a server reports it.
    pub async fn fetch_connection_string(&self) -> ConnectionString {
        let (options, mut cluster_name) = (self.create_client_options(AccessLevel::ReadOnly), None);
        for address in &options.addresses {
            if let Ok(connection) = Connection::connect(address, &options).await
                && let Some(cluster) = connection.get_identity().cluster
            {
                cluster_name = Some(cluster.id.get_name());
                break;
            }
        }
        ConnectionString { cluster_name, addresses: options.addresses, proxy_socket: None }
    }

    /// Returns the options, with an absolute `directory`.
    pub fn get_options(&self) -> &LocalOptions {
        &self.layout.options
    }

    /// Returns every server, running or not.
    pub fn get_servers(&self) -> &[LocalServer] {
        &self.layout.servers
    }

    /// Returns the binary protocol address of every server.
    pub fn get_addresses(&self) -> Vec<String> {
        self.layout.servers.iter().map(|server| server.address.clone()).collect()
    }

    /// Returns the authority and the tokens of a cluster with TLS.
    pub fn get_credentials(&self) -> Option<&Credentials> {
        self.credentials.as_ref()
    }

    /// Returns the options of a client of this cluster, with the token of `access` if it has TLS.
    pub fn create_client_options(&self, access: AccessLevel) -> ClientOptions {
        let mut options = ClientOptions::new(self.get_addresses());
        if let Some(credentials) = &self.credentials {
            options.tls = Some(credentials.get_client_tls_config());
            options.token = credentials.get_token(access);
        }
        options
    }

    /// Returns the exit status of a server, or `None` while it runs.
    pub fn get_exit_status(&mut self, index: usize) -> Option<ExitStatus> {
        self.processes[index].get_exit_status()
    }

    /// Returns the last lines of a server's log.
    pub fn read_log_tail(&self, index: usize) -> String {
        let log = fs::read(self.layout.servers[index].get_log_path()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Sends `GET path` to a server's HTTP port. Returns the status code and the body.
    pub async fn fetch_path(&self, index: usize, path: &str) -> io::Result<(u16, String)> {
        fetch_path(&self.layout.servers[index].http_address, path, self.get_credentials()).await
    }

    /// Waits until `/readyz` succeeds on every server. Fails if one has exited.
    pub async fn wait_until_ready(&mut self, timeout: Duration) -> Result<(), LocalError> {
        for index in 0..self.processes.len() {
            self.wait_until_server_ready(index, timeout).await?;
        }
        Ok(())
    }

    /// Waits until `/readyz` succeeds on one server, which takes three current copies of every
    /// partition. Fails if the server has exited.
    pub async fn wait_until_server_ready(
        &mut self,
        index: usize,
        timeout: Duration,
    ) -> Result<(), LocalError> {
        self.wait_for_probe(index, "/readyz", timeout).await
    }

    async fn wait_for_probe(
        &mut self,
        index: usize,
        path: &str,
        timeout: Duration,
    ) -> Result<(), LocalError> {
        let (start, server) = (Instant::now(), self.layout.servers[index].id);
        loop {
            let result = self.fetch_path(index, path).await;
            if let Some(status) = self.get_exit_status(index) {
                let log_tail = self.read_log_tail(index);
                return Err(LocalError::Exited { server, status, log_tail });
            }
            let reason = match result {
                Ok((200, _)) => return Ok(()),
                Ok((_, body)) => body.trim().to_owned(),
                Err(error) => error.to_string(),
            };
            if start.elapsed() >= timeout {
                return Err(LocalError::NotReady { server, timeout, reason });
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Kills a server with `SIGKILL` and waits until its process is gone.
    pub fn kill_server(&mut self, index: usize) {
        self.processes[index].kill();
    }

    /// Kills all servers at the same instant.
    pub fn kill_all(&mut self) {
        self.processes.iter_mut().for_each(|process| process.send_signal(Signal::KILL));
        self.processes.iter_mut().for_each(ServerProcess::kill);
    }

    /// Suspends a server with `SIGSTOP` and waits until it has stopped.
    pub fn pause_server(&mut self, index: usize) {
        self.processes[index].pause();
    }

    /// Sends `signal` to a server, unless it has exited.
    pub fn send_signal(&mut self, index: usize, signal: Signal) {
        self.processes[index].send_signal(signal);
    }

    /// Continues a paused server.
    pub fn resume_server(&mut self, index: usize) {
        self.processes[index].send_signal(Signal::CONT);
    }

    /// Starts a server again, after killing it if it runs. Does not wait until it is ready.
    pub fn restart_server(&mut self, index: usize) -> Result<(), LocalError> {
        self.kill_server(index);
        self.processes[index] = match self.prepared_processes.remove(&index) {
            Some(process) => process,
            None => ServerProcess::spawn(&self.layout.servers[index])?,
        };
        self.processes[index].run_command();
        self.layout.servers[index].pid = self.processes[index].get_pid();
        Ok(())
    }

    /// Creates the process for the next [`Self::restart_server`], with the current command. A fork stalls all
    /// threads of a large parent, so a load generator calls this before it measures.
    pub fn prepare_restart(&mut self, index: usize) -> Result<(), LocalError> {
        self.prepared_processes
            .insert(index, ServerProcess::spawn_waiting(&self.layout.servers[index])?);
        Ok(())
    }

    /// Returns the program and the arguments for the next start of a server.
    pub fn get_command_mut(&mut self, index: usize) -> &mut Vec<String> {
        &mut self.layout.servers[index].command
    }

    /// Starts one more server, which joins through the seeds. Returns its index.
    pub fn add_server(&mut self) -> Result<usize, LocalError> {
        self.layout.options.server_count += 1;
        self.spawn_missing_servers()?;
        self.layout.save()?;
        Ok(self.processes.len() - 1)
    }

    /// Stops a server gracefully and waits for its exit.
    pub async fn stop_server(&mut self, index: usize) -> ExitStatus {
        self.request_stop(index);
        self.wait_for_exit(index).await
    }

    /// Stops all servers gracefully at the same time. Returns their exit statuses.
    pub async fn shut_down(&mut self) -> Vec<ExitStatus> {
        (0..self.processes.len()).for_each(|index| self.request_stop(index));
        let mut statuses = Vec::new();
        for index in 0..self.processes.len() {
            statuses.push(self.wait_for_exit(index).await);
        }
        statuses
    }

    fn request_stop(&mut self, index: usize) {
        self.processes[index].send_signal(Signal::TERM);
        self.resume_server(index);
    }

    /// Waits until a server has exited.
    pub async fn wait_for_exit(&mut self, index: usize) -> ExitStatus {
        loop {
            match self.get_exit_status(index) {
                Some(status) => return status,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_all();
    }
}

fn lock_directory(directory: &Path) -> Result<File, LocalError> {
    let path = directory.join(LOCK_FILE);
    let file = File::create(&path).map_err(attribute_to(&path))?;
    file.try_lock().map_err(|_| LocalError::AlreadyRunning(directory.to_owned()))?;
    Ok(file)
}

fn prepare_credentials(options: &LocalOptions) -> Result<Option<Credentials>, LocalError> {
    if !options.has_tls {
        return Ok(None);
    }
    let directory = options.get_credentials_directory();
    if !directory.exists() {
        generate_credentials(&directory, &[])?;
    }
    Ok(Some(Credentials::load(&directory)?))
}
