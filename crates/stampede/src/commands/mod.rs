//! The subcommands. Each module has an `Arguments` type and a `run` function.

mod backup;
mod balance;
mod bench;
mod check;
mod credentials;
mod data;
mod demo;
mod drain;
mod feed;
mod init;
mod local;
mod migrate;
mod proxy;
mod server;
mod standby;
mod status;
mod upgrade;
mod verify;

use clap::Subcommand;

/// A subcommand with its arguments.
#[derive(Subcommand)]
pub enum Command {
    /// Runs a sale on a temporary cluster through a hot spot, a migration and a crash.
    Demo,
    /// Runs a cluster of server processes on this machine until interrupted.
    Local(local::Arguments),
    /// Runs one server.
    Server(Box<server::Arguments>),
    /// Joins the connections of this host's client processes, which saves the servers CPU time.
    Proxy(proxy::Arguments),
    /// Runs a benchmark scenario and audits the result.
    Bench(Box<bench::Arguments>),
    /// Checks that a recorded history is strictly serializable.
    Check(check::Arguments),
    /// Creates a cluster, once, from the running servers that --cluster lists.
    Init(init::Arguments),
    /// Shows the servers, what is degraded and why, the moves in progress and the hot spots.
    Status(status::Arguments),
    /// Moves the primary of a partition to another server while it serves.
    Migrate(migrate::Arguments),
    /// Moves every copy off a server, so that it can be stopped for good.
    Drain(drain::Arguments),
    /// Pauses automatic balancing, or pins partitions.
    Balance(balance::Arguments),
    /// Shows or finalizes a rolling upgrade.
    #[command(subcommand)]
    Upgrade(upgrade::Action),
    /// Compares the three copies of each partition; one that differs from the other two is rebuilt.
    Verify(verify::Arguments),
    /// Generates the TLS certificates and access tokens of a cluster.
    Credentials(credentials::Arguments),
    /// Shows the partition of a key and its servers.
    Locate(data::locate::Arguments),
    /// Prints a row, or null if it is absent; with --json, its version too.
    Get(data::get::Arguments),
    /// Creates or replaces a row.
    Put(data::put::Arguments),
    /// Lists the rows with one table and partition key, in the order of their sort keys.
    Scan(data::scan::Arguments),
    /// Prints the rows of a whole table as JSON Lines, without locking any.
    ScanTable(data::scan_table::Arguments),
    /// Runs a transaction, given like the body of POST /v1/transactions.
    Transact(data::transact::Arguments),
    /// Settles a transaction whose answer was lost; one that has not committed is cancelled.
    TransactionStatus(data::transaction_status::Arguments),
    /// Writes the rows of a JSON Lines or CSV file.
    ///
    /// A regular file is checked completely before the first write. The import is not one transaction,
    /// and may be repeated after a failure.
    Import(data::import::Arguments),
    /// Writes the rows of one consistent cut as JSON Lines.
    Export(backup::export::Arguments),
    /// Creates, reads, lists or deletes the feeds of committed changes.
    #[command(subcommand)]
    Feed(feed::Action),
    /// Moves chosen rows of a table to files of JSON Lines.
    ///
    /// A row is deleted once a durable file holds it, unless it has changed. The command may be killed
    /// and repeated.
    Archive(backup::archive::Arguments),
    /// Saves one consistent cut of the whole cluster to a file while it serves.
    Backup(backup::create::Arguments),
    /// Loads a backup into an empty cluster with the same partition count.
    Restore(backup::restore::Arguments),
    /// Keeps the empty cluster in --cluster a copy of the one in --source, until it is promoted.
    ///
    /// The process stores nothing, so it may be killed and started again anywhere.
    Standby(Box<standby::Arguments>),
    /// States that the source of a restore or a promotion will never commit again.
    ///
    /// Run it on the new cluster, once the source is destroyed or fenced for good. Until then the source could
    /// commit any UUID or undated idempotency key, so a status query reports an absent one as `expired`, not `aborted`.
    RetireSource(backup::retire_source::Arguments),
    /// Shows the partitions that have lost their quorum, and with a flag forces them to continue.
    Recover(backup::recover::Arguments),
}

impl Command {
    /// Runs the subcommand to its end.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo => block_on(demo::run()),
            Self::Local(arguments) => block_on(local::run(arguments)),
            Self::Server(arguments) => server::run(*arguments),
            Self::Proxy(arguments) => block_on_one_thread(proxy::run(arguments)),
            Self::Bench(arguments) => block_on(bench::run(*arguments)),
            Self::Check(arguments) => check::run(arguments),
            Self::Init(arguments) => block_on(init::run(arguments)),
            Self::Status(arguments) => block_on(status::run(arguments)),
            Self::Migrate(arguments) => block_on(migrate::run(arguments)),
            Self::Drain(arguments) => block_on(drain::run(arguments)),
            Self::Balance(arguments) => block_on(balance::run(arguments)),
            Self::Upgrade(action) => block_on(upgrade::run(action)),
            Self::Verify(arguments) => block_on(verify::run(arguments)),
            Self::Credentials(arguments) => credentials::run(arguments),
            Self::Locate(arguments) => block_on_one_thread(data::locate::run(arguments)),
            Self::Get(arguments) => block_on_one_thread(data::get::run(arguments)),
            Self::Put(arguments) => block_on_one_thread(data::put::run(arguments)),
            Self::Scan(arguments) => block_on_one_thread(data::scan::run(arguments)),
            Self::Transact(arguments) => block_on_one_thread(data::transact::run(arguments)),
            Self::TransactionStatus(arguments) => {
                block_on_one_thread(data::transaction_status::run(arguments))
            }
            Self::ScanTable(arguments) => block_on(data::scan_table::run(arguments)),
            Self::Feed(action) => block_on(feed::run(action)),
            Self::Archive(arguments) => block_on(backup::archive::run(arguments)),
            Self::Export(arguments) => block_on(backup::export::run(arguments)),
            Self::Backup(arguments) => block_on(backup::create::run(arguments)),
            Self::Restore(arguments) => block_on(backup::restore::run(arguments)),
            Self::Standby(arguments) => block_on(standby::run(*arguments)),
            Self::RetireSource(arguments) => block_on(backup::retire_source::run(arguments)),
            Self::Recover(arguments) => block_on(backup::recover::run(arguments)),
            Self::Import(arguments) => block_on(data::import::run(arguments)),
        }
    }
}

/// Runs an asynchronous subcommand on a new runtime.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // A task that is blocked on standard input must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Runs a subcommand that needs only one thread. Starting a thread per core would take longer than
/// a request.
fn block_on_one_thread(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
