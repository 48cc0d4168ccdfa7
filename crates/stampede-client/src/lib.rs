//! The Stampede client.
//!
//! ```no_run
//! use stampede_client::{Client, ClientOptions, Comparison, Failure, Row, Transaction};
//!
//! # async fn run() -> Result<(), Failure> {
//! let client = Client::connect(ClientOptions::new(["5e1f09c3@127.0.0.1:7400"])).await?;
//!
//! // One-shot: operations and their conditions in one request.
//! let mut checkout = Transaction::new();
//! checkout.update(("stock", "sku-7")).add("available", -1).if_field("available", Comparison::Gte, 1);
//! checkout.insert(("orders", "shopper-42", "8812"), &Row::new().with("sku", "sku-7"));
//! client.execute(&checkout).await?;
//!
//! // Interactive: the closure runs again if a row that it read has changed.
//! client
//!     .transact(async |transaction| {
//!         let price = transaction.get(("stock", "sku-7")).await?.and_then(|row| row.get_integer("price"));
//!         transaction.write(|writes| {
//!             writes.update(("accounts", "shopper-42")).add("credit", -price.unwrap_or(0));
//!         })
//!     })
//!     .await?;
//! # Ok(())
//! # }
//! ```
//!
//! All routing and retry logic is in [`machine::ClientMachine`], which performs no I/O.
//! [`PollClient`] runs it on sockets in the caller's thread, and [`Client`] runs a [`PollClient`] in
//! a tokio task. Its [`Call`]s, scans and feeds perform no I/O either: see [`embedding`]. [`Connection`] talks
//! to a single server.

pub mod admin;
mod asynchronous;
mod checksum_stream;
mod connection;
mod credentials;
mod feed;
mod handshake;
mod host_lookup;
mod key;
mod loader;
pub mod machine;
mod options;
mod outcome;
mod poll;
mod runtime;
pub mod socket;
mod table_scan;

/// Runs a [`Client`] on another clock and network, as the simulator does: see [`Client::with_runtime`].
pub mod embedding {
    pub use crate::asynchronous::{Command, ReplySender};
    pub use crate::runtime::Runtime;
}

pub use asynchronous::{
    Attempt, AttemptEnd, Call, CallStep, Cancellation, Client, FunctionError, InteractiveCommit,
    PreparedTransaction, ResendPolicy, TransactionHandle,
};
pub use connection::Connection;
pub use feed::{Change, FeedConsumer, FeedPage, find_history_id};
pub use key::IdempotencyKey;
pub use loader::{BATCH_TIMEOUT, Loader};
pub use options::{ClientOptions, CredentialFiles, Settings, TransactionOptions};
pub use outcome::{CallResponse, Commit, Failure, Status, StatusQuery, Target};
pub use poll::{PollClient, Stream};
pub use stampede_protocol::connection_string::{ClusterName, ConnectionString, validate_address};
pub use stampede_protocol::error::{Error, ErrorCode};
pub use stampede_protocol::feed::{ChangeKind, ChangePosition, FeedDefinition, FeedStatus};
pub use stampede_protocol::id::{LogIndex, PartitionId, ServerId, TransactionId};
pub use stampede_protocol::operation::{OnExpire, OperationBuilder, TransactionSummary};
pub use stampede_protocol::result::MalformedResults;
pub use stampede_protocol::routing::{Route, RoutingTable, ServerInfo};
pub use stampede_protocol::value::ListRef;
pub use stampede_protocol::{
    self as protocol, Comparison, Condition, Consistency, EncodeValue, Operation, OperationKind,
    OperationResult, Placeholder, Row, RowKey, RowRef, Scan, ScanPage, ScannedRow, Transaction,
    Value, ValueRef,
};
pub use table_scan::{ScanPace, Segment, TablePage, TableQuery, TableRow, TableScan};
