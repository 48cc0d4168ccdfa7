package stampede

import "time"

// Result is that of one operation. It is empty for all but a Get, a Scan and an Update with FirstOf.
type Result struct {
	// Row and Version are those that a Get found. An absent row is nil and has version 0.
	Row     Row
	Version uint64
	// Rows is the page of a Scan. Cursor continues it, and is empty if no rows remain.
	Rows   []ScannedRow
	Cursor string
	// SortKey is the one that FirstOf chose.
	SortKey string
}

// ScannedRow is one row of a Scan.
type ScannedRow struct {
	SortKey string
	Row     Row
	Version uint64
}

// TableRow is one row of a table scan.
type TableRow struct {
	Key string
	ScannedRow
	// TTL is the remaining lifetime, or nil if the row does not expire.
	TTL *time.Duration
}

// Commit describes a committed transaction.
type Commit struct {
	// Results has one result for each operation. A replay has none, unless RetainResults has stored them.
	Results []Result
	// IsReplay reports whether an earlier request committed under the idempotency key.
	IsReplay     bool
	AttemptCount int
	// TransactionID is empty for a read-only transaction and for a replay.
	TransactionID string
}

// ChangeKind is what happened to a row.
type ChangeKind string

// The kinds of a Change.
const (
	ChangeWrite  ChangeKind = "write"
	ChangeDelete ChangeKind = "delete"
	ChangeExpire ChangeKind = "expire"
)

// Change is one committed change of a row.
type Change struct {
	Kind                ChangeKind
	Table, Key, SortKey string
	// Row and Version are those after a write, and else nil and 0.
	Row     Row
	Version uint64
	// TransactionID is empty for an expiry, or if the transaction began before the feed existed.
	TransactionID string
	Partition     int
	// Position has a fixed length, and increases within Partition. A change without a higher one is a repeat.
	Position string
	// CommitTimeUs is in microseconds since 1970.
	CommitTimeUs int64
}

// FeedPage holds the next changes of a feed.
type FeedPage struct {
	// Changes is empty if the consumer has caught up.
	Changes []Change
	// LostCount is the number of earlier changes that were dropped as the consumer fell behind.
	LostCount uint64
	// Cursor acknowledges this page when it is passed to the next ReadFeed.
	Cursor string
	// ResolvedTimeUs is a CommitTimeUs up to which every change of the segment was returned or counted as lost.
	ResolvedTimeUs int64
}

// Outcome is how a transaction has ended.
type Outcome string

// The outcomes of a Status. Expired means that the outcome is no longer retained.
const (
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	Expired   Outcome = "expired"
)

// Status is the definite outcome of a transaction.
type Status struct {
	Outcome Outcome
	// Cause is why the transaction was aborted.
	Cause *Error
	// CoveredPeriod is the time within which no request has committed under an undated key.
	CoveredPeriod time.Duration
}
