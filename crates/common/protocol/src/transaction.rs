//! The transaction requests of a client and their responses.

use serde::{Deserialize, Serialize};

use crate::client_secret::ClientSecret;
use crate::commit::AttemptId;
use crate::consistency::Consistency;
use crate::encoding::{
    append_bytes, count_varint_bytes, read_byte, read_slice, read_varint, write_slice,
    write_slice_with, write_varint,
};
use crate::error::Error;
use crate::frame::{FrameError, Removed, read_trailing_field};
use crate::id::{LogIndex, PartitionId, TransactionId};
use crate::idempotency::SettleKey;
use crate::operation::write_bound_on_expire;
use crate::placeholder::{Bindings, write_bound_row};
use crate::row::RowRef;
use crate::table_scan::TableScanRequest;
use crate::time::{CommitTimestamp, Timestamp};

/// The [`Execute::reservation`] of a read whose transaction holds a reservation and keeps it. The read gets
/// the precedence of a holder, and releases nothing.
pub const KEPT_RESERVATION: u64 = 0;

/// Orders conflicting transactions: the lower value wins. A retry keeps its priority.
///
/// The value is the client's wall clock at the first attempt, in microseconds. A wrong clock
/// affects fairness only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority(#[serde(with = "postcard::fixint::le")] pub u64);

/// A request to the primary of a data partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TransactionRequest<'a> {
    /// Runs a transaction. The addressed partition is its home.
    Execute(#[serde(borrow)] Execute<'a>),
    /// Settles the outcome of a transaction: an id without an outcome is logged as aborted.
    QueryStatus(QueriedId),
    /// Queues for short, expiring reservations on rows of the addressed partition.
    Reserve(#[serde(borrow)] Reserve<'a>),
    /// Reserves the number of a removed request.
    Removed3(Removed),
    /// Waits until no other scheduled transaction holds any of these rows, which may lie in any
    /// partitions. Answered by [`TransactionResponse::Committed`] without results, or by `conflict`
    /// after half of `timeout_ms`. No operations release the rows.
    Schedule(#[serde(borrow)] Reserve<'a>),
    /// Answered by [`TransactionResponse::Committed`] after a round, like a read. It counts as no transaction.
    ConfirmPrimary,
    /// Answered by [`TransactionResponse::Committed`], whose results are an encoded
    /// [`PartitionPage`](crate::table_scan::PartitionPage).
    ScanTable(#[serde(borrow)] TableScanRequest<'a>),
    /// An encoded [`FeedRequest`](crate::feed::FeedRequest).
    Feed(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Makes an empty partition refuse all other requests until it is restored, or ends that.
    SetAwaitingRestore {
        /// The only restore that may then load the partition: see
        /// [`RestoreRequest::get_restore_id`](crate::recovery::RestoreRequest::get_restore_id).
        restore_id: Option<u64>,
        /// The request is refused unless this stream was the last to restore the partition.
        last_stream_id: Option<u64>,
        /// If present, the request changes nothing unless the partition awaits this restore, or none. The results
        /// are an encoded `bool`: whether it awaits `restore_id` afterward. The message may end before this field.
        #[serde(deserialize_with = "read_trailing_field")]
        expected_id: Option<Option<u64>>,
    },
    /// Prepares the addressed partition's share of a direct attempt. Its vote goes to the home (R16).
    Prepare(#[serde(borrow)] DirectPrepare<'a>),
    /// Reserves the number of a removed request.
    Removed10(Removed),
    /// Like [`Self::Reserve`], but its results may be outdated, so the client must validate them.
    /// They are committed, and leave without a replication round if possible (R21).
    ReserveUnconfirmed(#[serde(borrow)] Reserve<'a>),
    /// An encoded `get` of an idempotency key's row. Answered by [`TransactionResponse::Committed`],
    /// whose results are an encoded [`KeyReport`](crate::idempotency::KeyReport).
    InspectKey(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Answered by [`TransactionResponse::Committed`], whose results are an encoded
    /// [`RestoreReadiness`](crate::recovery::RestoreReadiness). They start with a `bool`.
    IsAwaitingRestore,
    /// Reserves the number of a removed request.
    Removed14(Removed),
    /// Reserves the number of a removed request.
    Removed15(Removed),
    /// Reserves the number of a removed request.
    Removed16(Removed),
    /// Answered by [`TransactionResponse::Committed`], whose results are an encoded
    /// [`KeyStatus`](crate::idempotency::KeyStatus).
    SettleKey(#[serde(borrow)] SettleKey<'a>),
    /// Expires the absent UUIDs from before this Unix time in ms, and the undated keys so far (R33). Answered by
    /// [`TransactionResponse::Committed`], whose results are an encoded `bool`: whether the partition has rows.
    RaiseKeyFloor(u64),
    /// Answered by [`TransactionResponse::Committed`], whose results are the primary's encoded wall clock.
    GetUnixTime,
    /// An encoded [`LogRead`](crate::log_read::LogRead). Answered by [`TransactionResponse::Committed`], whose
    /// results are an encoded [`LogPage`](crate::log_read::LogPage).
    ReadLog(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Ends the lease of the log reader with this id. Answered by [`TransactionResponse::Committed`].
    ReleaseLog(u64),
    /// An encoded [`StandbyRequest`](crate::standby::StandbyRequest). Answered by
    /// [`TransactionResponse::Committed`], whose results are an encoded [`RoleReport`](crate::standby::RoleReport).
    Standby(#[serde(with = "serde_bytes")] &'a [u8]),
    /// States that no source of the cluster commits after this Unix time in ms (R67). Answered by
    /// [`TransactionResponse::Committed`], whose results are an encoded `bool`: whether that is new.
    RetireSource(u64),
    /// States that an import is about to fill the partition from a cluster that may still commit (R67). Answered by
    /// [`TransactionResponse::Committed`], whose results are an encoded `bool`: whether it ignores this, as only
    /// release 0.3.0 does.
    RecordSource,
}

/// The subject of a status query.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct QueriedId {
    /// The id, whose home is the addressed partition.
    pub id: TransactionId,
    /// Whether the sender has issued the id. The message may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub is_own: bool,
}

/// A transaction to run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Execute<'a> {
    /// The id, or `None` for a transaction that cannot write and so has no outcome.
    pub id: Option<TransactionId>,
    /// The priority in conflicts.
    pub priority: Priority,
    /// The time after which the home aborts the transaction, from its arrival.
    pub timeout_ms: u32,
    /// The client has the reply of every lower sequence number of this generation and home.
    pub confirmed_sequence: u64,
    /// Whether an earlier copy of the request may have executed. After a forced recovery such a
    /// copy is answered with [`TransactionResponse::Expired`] if its outcome may have been lost.
    pub is_resend: bool,
    /// The reservation whose rows the transaction may use, and which it releases.
    pub reservation: Option<u64>,
    /// The encoded operations.
    #[serde(with = "serde_bytes")]
    pub operations: &'a [u8],
    /// The direct attempt whose `Prepare`s the client has sent. The message may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub attempt: Option<AttemptId>,
    /// The time from which this copy of the request must not commit, on the
    /// [clock](crate::client::RequestBody::GetClock) of the server that receives it (R35). The message may
    /// end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub deadline: Option<Timestamp>,
    /// The highest timestamp that the client has received. A write or a snapshot read is ordered after it
    /// (R29). The message may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub min_timestamp: CommitTimestamp,
    /// The read level, if the transaction cannot write. The message may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub consistency: Consistency,
    /// The time since the client drew `priority`, by which a server tells an old transaction from a slow
    /// clock. The message may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub age_ms: u32,
    /// Whether the operations follow [`validate_oversized_puts`](crate::operation::validate_oversized_puts). That needs
    /// the capability `admin`. The message may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub allows_oversized_rows: bool,
    /// The secret of the client of `id`, if that [needs one](TransactionId::needs_secret). The message may end
    /// before this field.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "read_trailing_field")]
    pub secret: Option<ClientSecret>,
}

impl Execute<'_> {
    /// Returns the same request with other `operations`.
    pub fn replace_operations(self, operations: &[u8]) -> Execute<'_> {
        let Self { id, priority, timeout_ms, confirmed_sequence, is_resend, reservation, .. } =
            self;
        let Self { attempt, deadline, consistency, min_timestamp, age_ms, .. } = self;
        Execute {
            id,
            priority,
            timeout_ms,
            confirmed_sequence,
            is_resend,
            reservation,
            operations,
            attempt,
            deadline,
            consistency,
            min_timestamp,
            age_ms,
            allows_oversized_rows: self.allows_oversized_rows,
            secret: self.secret,
        }
    }
}

/// One participant's share of the [`Execute`] that has the same `attempt`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DirectPrepare<'a> {
    /// The partition that gets the `Execute`.
    pub home: PartitionId,
    /// A direct attempt.
    pub attempt: AttemptId,
    /// Repeats [`Execute::id`].
    pub id: Option<TransactionId>,
    /// Repeats [`Execute::priority`].
    pub priority: Priority,
    /// The encoded operations of the addressed partition, in the order of the transaction.
    #[serde(with = "serde_bytes")]
    pub operations: &'a [u8],
}

impl DirectPrepare<'_> {
    /// The largest size of `operations`. Larger ones cost more to send twice than a hop saves.
    pub const MAX_OPERATION_BYTES: usize = 8 << 10;
}

/// Why a client should leave the `Prepare`s of its next transactions to their homes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeclineReason {
    /// The partition has another token now.
    StaleToken,
    /// The partition's transactions fail or wait, so their intents would be wasted.
    Contention,
    /// The server has a backlog, which the homes should meter.
    Overload,
}

/// Rows to reserve for one attempt of an interactive transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reserve<'a> {
    /// A random number that identifies the reservation, the same in every partition.
    pub reservation: u64,
    /// The priority of the transaction.
    pub priority: Priority,
    /// The longest time to queue.
    pub timeout_ms: u32,
    /// Encoded `get`s and `scan`s. The response holds their results, read once the rows are
    /// reserved. No operations release the reservation.
    #[serde(with = "serde_bytes")]
    pub operations: &'a [u8],
    /// As [`Execute::age_ms`].
    #[serde(skip_serializing_if = "is_zero", deserialize_with = "read_trailing_field")]
    pub age_ms: u32,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

/// The definite answer to a [`TransactionRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransactionResponse<'a> {
    /// The transaction committed.
    Committed {
        /// The encoded results of its `get` and `scan` operations, in operation order. Empty in the
        /// answer to a status query.
        #[serde(with = "serde_bytes")]
        results: &'a [u8],
    },
    /// The transaction did not and cannot commit.
    Aborted(Error),
    /// The id is older than the retained outcomes, or its outcome may have been lost.
    Expired,
}

/// The value of a record in [`Space::Rows`](crate::mutation::Space::Rows).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoredRow<'a> {
    /// The time of expiry on the partition's clock, in milliseconds.
    pub expiry_ms: Option<u64>,
    /// The version of the row, if it is not that of its record. A participant reports the version
    /// of a write with its vote, before it knows the index of the entry that will apply it.
    pub version: Option<LogIndex>,
    /// The encoded [updates](crate::operation::ExpiryUpdate) that the expiry of the row applies.
    pub on_expire: &'a [u8],
    /// The encoded row.
    pub row: &'a [u8],
}

impl<'a> StoredRow<'a> {
    /// The first byte of the value says which of the optional fields follow.
    const EXPIRY_FLAG: u8 = 1;
    const VERSION_FLAG: u8 = 2;
    const ON_EXPIRE_FLAG: u8 = 4;

    /// Decodes the value of a record.
    #[inline(always)]
    pub fn decode(value: &'a [u8]) -> Result<Self, FrameError> {
        match value {
            [0, row @ ..] => Ok(Self { row, ..Self::default() }),
            _ => Self::decode_fields(value)
                .ok_or(FrameError::Malformed(postcard::Error::DeserializeBadEncoding)),
        }
    }

    /// Returns the expiry time in the value of a record, if it has one.
    #[inline(always)]
    pub fn decode_expiry(value: &[u8]) -> Option<u64> {
        let (flags, mut fields) = value.split_first()?;
        if flags & Self::EXPIRY_FLAG == 0 { None } else { read_varint(&mut fields) }
    }

    /// Returns whether the value of a record has a non-empty `on_expire`.
    #[inline(always)]
    pub fn has_on_expire(value: &[u8]) -> bool {
        value.first().is_some_and(|flags| flags & Self::ON_EXPIRE_FLAG != 0)
    }

    fn decode_fields(mut value: &'a [u8]) -> Option<Self> {
        let flags = read_byte(&mut value)?;
        let mut read_field =
            |flag| if flags & flag == 0 { Some(None) } else { read_varint(&mut value).map(Some) };
        let expiry_ms = read_field(Self::EXPIRY_FLAG)?;
        let version = read_field(Self::VERSION_FLAG)?;
        let on_expire =
            if flags & Self::ON_EXPIRE_FLAG == 0 { &[] } else { read_slice(&mut value)? };
        Some(Self { expiry_ms, version, on_expire, row: value })
    }

    /// Returns the length of the value of the record.
    #[inline(always)]
    pub fn get_encoded_length(self) -> usize {
        let count_bytes = |field: Option<u64>| field.map_or(0, count_varint_bytes);
        let mut on_expire_length = self.on_expire.len();
        if on_expire_length > 0 {
            std::hint::cold_path();
            on_expire_length += count_varint_bytes(on_expire_length as u64);
        }
        1 + count_bytes(self.expiry_ms)
            + count_bytes(self.version)
            + on_expire_length
            + self.row.len()
    }

    /// Appends the value of the record to `output`.
    #[inline(always)]
    pub fn encode(self, output: &mut Vec<u8>) {
        self.encode_numbers(output);
        if !self.on_expire.is_empty() {
            write_slice(output, self.on_expire);
        }
        append_bytes(output, self.row);
    }

    /// Like [`Self::encode`], with the values of `bindings` in place of the placeholders.
    pub fn encode_bound(self, output: &mut Vec<u8>, bindings: &Bindings) {
        let resolve = &|placeholder| bindings.get_value(placeholder);
        self.encode_numbers(output);
        if !self.on_expire.is_empty() {
            write_slice_with(output, |output| {
                write_bound_on_expire(output, self.on_expire, resolve)
            });
        }
        write_bound_row(output, RowRef::from_trusted_bytes(self.row), resolve);
    }

    /// Appends the flags, the expiry time and the version.
    #[inline(always)]
    fn encode_numbers(self, output: &mut Vec<u8>) {
        let expiry_flag = self.expiry_ms.map_or(0, |_| Self::EXPIRY_FLAG);
        let on_expire_flag = if self.on_expire.is_empty() { 0 } else { Self::ON_EXPIRE_FLAG };
        output.push(expiry_flag | on_expire_flag | self.version.map_or(0, |_| Self::VERSION_FLAG));
        self.expiry_ms.inspect(|&expiry_ms| write_varint(output, expiry_ms));
        self.version.inspect(|&version| write_varint(output, version));
    }
}
