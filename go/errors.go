package stampede

import (
	"context"
	"errors"
	"net"
)

// ErrorKind says what the caller should do next. Test for one with errors.Is.
type ErrorKind string

func (k ErrorKind) Error() string { return string(k) }

const (
	// ErrOutcomeUnknown means that the transaction may have committed. Query its status, or resend it under
	// the same key.
	ErrOutcomeUnknown ErrorKind = "outcome_unknown"
	// ErrAlreadyCommitted means that other operations have committed under the key.
	ErrAlreadyCommitted ErrorKind = "already_committed"
	// ErrKeyExpired means that the request was not executed, but an earlier one under its key may have committed.
	ErrKeyExpired ErrorKind = "key_expired"
)

// After any of these, the request did not and cannot commit.
const (
	// ErrConditionFailed means that a condition was false, or an inserted row existed.
	ErrConditionFailed ErrorKind = "condition_failed"
	// ErrRetryable means that the request met a conflict, an outage or an overload, and is safe to run again.
	ErrRetryable ErrorKind = "retryable"
	// ErrInvalidRequest means that the request is malformed, exceeds a limit, or does not apply to a row's types.
	ErrInvalidRequest ErrorKind = "invalid_request"
	// ErrTransactionCancelled means that a status query settled the transaction id or the key first.
	ErrTransactionCancelled ErrorKind = "cancelled"
	// ErrFunctionFailed means that the function of an earlier transaction under the key failed. Use a new key.
	ErrFunctionFailed ErrorKind = "function_failed"
	// ErrAccessDenied means that the credentials are missing or wrong, or do not allow the request.
	ErrAccessDenied ErrorKind = "access_denied"
	// ErrClusterChanged means that the addresses lead to another cluster.
	ErrClusterChanged ErrorKind = "cluster_changed"
	// ErrFeedSuspended means that the cluster may have lost delivered changes: see Client.ResumeFeed.
	ErrFeedSuspended ErrorKind = "feed_suspended"
)

// Error is the failure of a request.
type Error struct {
	Kind ErrorKind
	// Code is the stable error code, such as "overloaded".
	Code    string
	Message string
	// OperationIndex is that of one operation that failed, if any did, and Label is its label.
	OperationIndex *int
	Label          string
	// Rows holds, with ReturnOnFailure, the committed row or nil for each sort key of that operation.
	Rows         []Row
	AttemptCount int
	// TransactionID is for a status query. It is empty if several requests may have committed.
	TransactionID string
	// IdempotencyKey is that of the request, a generated one too, for a status query or a resend.
	IdempotencyKey IdempotencyKey

	contextError error
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is reports whether target is the Kind of the error.
func (e *Error) Is(target error) bool { return target == e.Kind }

// Unwrap returns the error of the request's context, if that had ended.
func (e *Error) Unwrap() error { return e.contextError }

// checkContext returns an error if ctx has ended before a request was sent.
func checkContext(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		message := "the request was not sent: " + err.Error()
		return &Error{Kind: ErrRetryable, Code: "timeout", Message: message, contextError: err}
	}
	return nil
}

func wrapsTransientError(err error) bool {
	var connectionError *net.OpError
	var timeoutError interface{ Timeout() bool }
	return errors.Is(err, ErrRetryable) || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, context.Canceled) ||
		errors.As(err, &connectionError) || errors.As(err, &timeoutError) && timeoutError.Timeout()
}
