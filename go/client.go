// Package stampede is the Go client of Stampede, a sharded in-memory transaction system.
//
// A failed request returns an *Error. If its context ends first, a transaction that was sent fails with
// ErrOutcomeUnknown, because it may still commit.
package stampede

import (
	"context"
	"time"
)

// Config says how to reach a cluster. A zero value stands for the default.
type Config struct {
	// Cluster is the connection string, NAME@HOST:PORT,HOST:PORT. It defaults to $STAMPEDE_CLUSTER.
	Cluster string
	// Token defaults to the content of $STAMPEDE_TOKEN_FILE, or else to $STAMPEDE_TOKEN.
	Token string
	// TokenFile replaces Token. The client reads it again if a server refuses its content.
	TokenFile string
	// CAFile enables TLS with this certificate authority. It defaults to $STAMPEDE_CA_FILE.
	CAFile string
	// Timeout is the default timeout of a request, retries included. It defaults to 5 seconds.
	Timeout time.Duration
	// KeyRetention is how long undated idempotency keys are kept. It defaults to 24 hours.
	KeyRetention time.Duration
}

// IdempotencyKey lets at most one transaction commit, and any process query its outcome.
type IdempotencyKey struct {
	Name string
	// Scope stores the key with the rows of this partition key. Every resend and status query must repeat it.
	Scope string
	// HasNoScope states in a status query that the request had no Scope. A generated key needs neither.
	HasNoScope bool
	Retention  time.Duration
}

// Consistency is a read level.
type Consistency string

const (
	// Strict is one serial order with all writes, which respects real time. It is the default.
	Strict Consistency = "strict"
	// Snapshot is a prefix of timestamp order, with every acknowledged write of its rows and its client.
	Snapshot Consistency = "snapshot"
	// Stale is such a prefix from any copy, which may lack recent writes.
	Stale Consistency = "stale"
)

// Options are those of a transaction. A nil *Options stands for the defaults.
type Options struct {
	IdempotencyKey IdempotencyKey
	// Timeout overrides that of the client. An earlier deadline of the context overrides both.
	Timeout time.Duration
	// UntilSettled also resends after overloads, outages and lost responses, under IdempotencyKey or a new
	// key, for up to Timeout or else half of the key's retention.
	UntilSettled bool
	// RetainResults stores the results of Execute with the key, so that a replay returns them too.
	RetainResults bool
	// Consistency applies to an Execute that only reads.
	Consistency Consistency
}

// Client is a connection to a cluster. Goroutines share it, and their requests are pipelined.
type Client struct{ session *session }

// NewClient creates a client, which connects at its first request.
func NewClient(config Config) (*Client, error) {
	e := &encoder{output: []byte("{")}
	e.writeText("cluster", config.Cluster)
	e.writeText("token", config.Token)
	e.writeText("token_file", config.TokenFile)
	e.writeText("ca_file", config.CAFile)
	e.writeDuration("timeout_ms", config.Timeout)
	e.writeDuration("key_retention_ms", config.KeyRetention)
	if e.err != nil {
		return nil, e.err
	}
	session, err := openSession(e.finishMessage())
	if err != nil {
		return nil, err
	}
	return &Client{session}, nil
}

// Close closes the connections. Running requests fail with ErrOutcomeUnknown.
func (c *Client) Close() { c.session.close() }

// Connect waits until the client has reached the cluster. Other methods do so when they need to.
func (c *Client) Connect(ctx context.Context) error {
	_, err := c.sendRequest(ctx, startMessage("connect"))
	return err
}

// Execute runs a one-shot transaction. It is retried until its timeout, and applies at most once.
func (c *Client) Execute(ctx context.Context, options *Options, operations ...Operation) (Commit, error) {
	request := startCall(ctx, "execute", options)
	request.writeFlag("is_cancellable", ctx.Done() != nil)
	request.writeTransaction(operations)
	if options != nil {
		request.writeFlag("retain_results", options.RetainResults)
		request.writeText("consistency", string(options.Consistency))
	}
	response, err := c.sendRequest(ctx, request)
	if err != nil {
		return Commit{}, err
	}
	return response.decodeCommit(), nil
}

// Get reads a row, or nil if it is absent.
func (c *Client) Get(ctx context.Context, table, key, sortKey string) (Row, error) {
	commit, err := c.Execute(ctx, nil, Get{table, key, sortKey})
	if err != nil {
		return nil, err
	}
	return commit.Results[0].Row, nil
}

// GenerateKey returns a new idempotency key, whose Name is all that another process needs. It is stored with
// the rows whose partition key is scope, such as the shopper, so it adds no partition to their transactions.
func (c *Client) GenerateKey(ctx context.Context, scope string) (IdempotencyKey, error) {
	request := startMessage("generate_key")
	request.writeText("scope", scope)
	response, err := c.sendRequest(ctx, request)
	if err != nil {
		return IdempotencyKey{}, err
	}
	return IdempotencyKey{Name: response.Key}, nil
}

// StatusQuery names a transaction by its id or by its key.
type StatusQuery struct {
	TransactionID  string
	IdempotencyKey IdempotencyKey
	// Age is at least the time since an undated key was first sent.
	Age time.Duration
}

// GetStatus returns the definite outcome of a transaction. One that has none yet is cancelled.
func (c *Client) GetStatus(ctx context.Context, query StatusQuery) (Status, error) {
	request := startMessage("get_status")
	request.writeText("transaction_id", query.TransactionID)
	request.writeIdempotencyKey(query.IdempotencyKey)
	request.writeDuration("age_ms", query.Age)
	// The retryable error of checkContext would be read as the outcome of the transaction.
	response, err := c.session.sendRequest(ctx, request)
	if err != nil {
		return Status{}, err
	}
	status := response.Status
	return Status{status.Outcome, decodeFailure(status.Error, nil), decodeDuration(status.CoveredPeriodMs)}, nil
}

// TableScan selects the rows of Table for which all conditions hold.
type TableScan struct {
	Table string
	If    []Condition
	// Concurrency is the number of requests in flight. It defaults to 8.
	Concurrency      int
	MaxRowsPerSecond int
}

// ScanTable passes each selected row to handleRow, in no particular order, until that returns an error. Each
// row that exists throughout the scan is passed once. The scan takes no locks and is no snapshot.
func (c *Client) ScanTable(ctx context.Context, scan TableScan, handleRow func(TableRow) error) error {
	request := startMessage("scan_table")
	request.writeInteger("concurrency", int64(scan.Concurrency))
	request.writeInteger("max_rows_per_s", int64(scan.MaxRowsPerSecond))
	request.startBody()
	request.writeName("table").writeString(scan.Table)
	writeArray(request, "if", scan.If, request.writeCondition)
	var scanID uint64
	defer func() { c.session.releaseRequest(scanID) }()
	for {
		response, err := c.sendRequest(ctx, request)
		if err != nil || len(response.Rows) == 0 {
			return err
		}
		scanID = response.requestID
		for _, item := range response.Rows {
			if err := handleRow(decodeTableRow(item)); err != nil {
				return err
			}
		}
		request = startChildMessage("read_rows", scanID)
	}
}

// Feed names a change feed. SegmentCount processes can share it, each with its own Segment.
type Feed struct {
	Name                  string
	Segment, SegmentCount int
}

// ReadFeed acknowledges the page that returned cursor, unless that is empty, and reads the next one.
func (c *Client) ReadFeed(ctx context.Context, feed Feed, cursor string) (FeedPage, error) {
	request := startFeedMessage("read_feed", feed)
	request.writeText("cursor", cursor)
	page, err := c.sendRequest(ctx, request)
	if err != nil {
		return FeedPage{}, err
	}
	return FeedPage{convertItems(page.Changes, decodeChange), page.LostCount, page.Cursor, page.ResolvedTimeUs}, nil
}

// ResumeFeed makes a feed readable again after a restore or a lossy recovery. Until then ReadFeed fails with
// ErrFeedSuspended. Correct the consumer's data from ScanTable first.
func (c *Client) ResumeFeed(ctx context.Context, feed Feed) error {
	_, err := c.sendRequest(ctx, startFeedMessage("resume_feed", feed))
	return err
}

func (c *Client) sendRequest(ctx context.Context, request *encoder) (*response, error) {
	if err := checkContext(ctx); err != nil {
		return nil, err
	}
	return c.session.sendRequest(ctx, request)
}

func startCall(ctx context.Context, method string, options *Options) *encoder {
	e := startMessage(method)
	if options != nil {
		e.writeIdempotencyKey(options.IdempotencyKey)
		e.writeDuration("timeout_ms", options.Timeout)
		e.writeFlag("until_settled", options.UntilSettled)
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The wall clock may have been set since the context was created.
		now := time.Now()
		e.writeName("deadline_unix_us").writeValue(now.Add(deadline.Sub(now)).UnixMicro())
	}
	return e
}

func startChildMessage(method string, parentID uint64) *encoder {
	e := startMessage(method)
	e.writeInteger("parent_id", int64(parentID))
	return e
}

func startFeedMessage(method string, feed Feed) *encoder {
	e := startMessage(method)
	e.writeText("feed", feed.Name)
	e.writeInteger("segment", int64(feed.Segment))
	e.writeInteger("segment_count", int64(feed.SegmentCount))
	return e
}

func (e *encoder) writeIdempotencyKey(key IdempotencyKey) {
	if key == (IdempotencyKey{}) {
		return
	}
	e.writeName("idempotency_key").writeRaw("{")
	e.writeName("name").writeString(key.Name)
	if key.Scope != "" || key.HasNoScope {
		e.writeName("scope").writeString(key.Scope)
	}
	e.writeDuration("retention_ms", key.Retention)
	e.writeRaw("}")
}
