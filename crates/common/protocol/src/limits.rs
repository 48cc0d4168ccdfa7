//! Every limit that a client can observe.

/// The number of data partitions that `init` creates by default.
pub const DEFAULT_PARTITION_COUNT: u16 = 4096;
/// The largest number of data partitions.
pub const MAX_PARTITION_COUNT: u16 = 32_768;
/// The number of copies of each partition.
pub const REPLICA_COUNT: usize = 3;
/// A server this far above its memory limit accepts no growth at all. It is half of the documented allowance.
pub const MAX_MEMORY_EXCESS_BYTES: u64 = 256 << 20;
/// The longest table name, in bytes.
pub const MAX_TABLE_NAME_BYTES: usize = 255;
/// The longest partition key or sort key, in bytes.
pub const MAX_KEY_BYTES: usize = 1 << 10;
/// The largest encoded row, in bytes.
pub const MAX_ROW_BYTES: usize = 1 << 20;
/// The largest row that release 0.2.0 could store by binding placeholders, and so the largest that an import takes.
pub const MAX_OVERSIZED_ROW_BYTES: usize =
    MAX_ROW_BYTES + MAX_PLACEHOLDER_COUNT * PLACEHOLDER_BYTES;
/// The largest number of operations in one transaction.
pub const MAX_OPERATION_COUNT: usize = 4096;
/// The largest encoded size of a transaction's operations, and of its results, in bytes.
pub const MAX_TRANSACTION_BYTES: usize = 8 << 20;
/// The bytes of rows that one transaction may examine in one partition. An update and each condition
/// on a field examine their whole row. It keeps an execution well below the failure timeout.
pub const MAX_EXAMINED_BYTES: usize = 32 << 20;
/// The deepest nesting of lists and maps in a value.
pub const MAX_NESTING_DEPTH: usize = 32;
/// The largest body of a frame from a client, in bytes.
pub const MAX_REQUEST_FRAME_BYTES: usize = MAX_TRANSACTION_BYTES + (64 << 10);
/// The largest body of a frame from a server, in bytes. One log entry must fit: the keys (8 MiB),
/// after-images (16) and results (8) of a transaction; for the feeds, the keys and after-images again, the
/// rows that additions have changed (16), and the keys and rows that earlier changes referred to (16).
pub const MAX_FRAME_BYTES: usize = 96 << 20;
/// The largest number of conditions of one operation.
pub const MAX_CONDITION_COUNT: usize = 1024;
/// The largest number of rows in one page of a scan. A larger `limit` yields a cursor.
pub const MAX_SCAN_ROW_COUNT: u32 = 10_000;
/// The encoded size after which a page of a scan ends with a cursor, in bytes.
pub const MAX_SCAN_PAGE_BYTES: usize = 4 << 20;
/// The longest lifetime of a row: 100 years.
pub const MAX_TTL_MS: u64 = 100 * 365 * 24 * 3600 * 1000;
/// The largest sum of the magnitudes that one transaction adds to tables that its principal may not read. An overflow
/// would reveal a field's value, and reaching one takes two billion such transactions.
pub const MAX_UNREADABLE_ADDITION_SUM: u64 = 1 << 32;
/// The largest number of sort keys in a `first_of`.
pub const MAX_ALTERNATIVE_COUNT: usize = 64;
/// The longest sort key in a `first_of`, in bytes.
pub const MAX_ALTERNATIVE_BYTES: usize = 255;
/// The largest number of sort keys in all `first_of`s of one transaction.
pub const MAX_TOTAL_ALTERNATIVE_COUNT: usize = 16_384;
/// The largest number of placeholders in one transaction.
pub const MAX_PLACEHOLDER_COUNT: usize = 8192;
/// What a placeholder counts toward the size of its row, in bytes: the longest value that it can stand for,
/// and the growth of the lengths of all lists and maps around it.
pub const PLACEHOLDER_BYTES: usize = MAX_ALTERNATIVE_BYTES + 1 + 2 * MAX_NESTING_DEPTH;
/// The largest number of updates in an `on_expire`.
pub const MAX_EXPIRY_UPDATE_COUNT: usize = 16;
/// The largest encoded `on_expire`, in bytes, with each `$chosen` as long as it can be.
pub const MAX_ON_EXPIRE_BYTES: usize = 16 << 10;
/// The largest encoded results that `retain_results` keeps, in bytes.
pub const MAX_RETAINED_RESULT_BYTES: usize = 64 << 10;
/// The largest encoded size of the rows that `return_on_failure` returns, in bytes.
pub const MAX_RETURNED_ROW_BYTES: usize = 64 << 10;
