package stampede

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
)

// Transaction is one attempt of an interactive transaction, which goroutines can share.
//
// Writes are buffered, and each read sees those that precede its start. The attempt continues without a read
// whose context has ended. Once the function has returned, reads and writes fail with ErrInvalidRequest.
type Transaction struct {
	// AttemptCount is the number of this attempt, from 1.
	AttemptCount int

	client       *Client
	id           uint64
	keepsKeyOpen atomic.Bool
}

// Transact runs logic as an interactive transaction.
//
// It runs again whenever a row that it read has changed, so it should have no other side effects. Its error or
// panic reaches the caller only if its reads were consistent. If the Commit is a replay, discard what its last run
// computed.
func (c *Client) Transact(ctx context.Context, options *Options, logic func(*Transaction) error) (Commit, error) {
	request := startCall(ctx, "begin", options)
	if options != nil && (options.RetainResults || options.Consistency != "") {
		request.recordError("RetainResults and Consistency apply only to Execute")
	}
	call := interactiveCall{client: c, logic: logic}
	call.step, call.err = c.sendRequest(ctx, request)
	// This ends the next attempt if logic calls runtime.Goexit.
	defer func() {
		if call.hasAttempt() {
			c.session.releaseRequest(call.step.requestID)
		}
	}()
	for call.hasAttempt() {
		call.runAttempt(ctx)
	}
	if call.err != nil {
		return Commit{}, call.err
	}
	if call.step.Commit == nil {
		return Commit{}, call.logicError
	}
	return call.step.decodeCommit(), nil
}

// interactiveCall holds the state of Transact.
type interactiveCall struct {
	client *Client
	logic  func(*Transaction) error
	// step and err are the result of the last request.
	step            *response
	err, logicError error
}

func (c *interactiveCall) hasAttempt() bool { return c.err == nil && c.step.AttemptCount > 0 }

// runAttempt runs logic and ends its attempt. A panic continues only where an error would be returned.
func (c *interactiveCall) runAttempt(ctx context.Context) {
	attempt := &Transaction{AttemptCount: c.step.AttemptCount, client: c.client, id: c.step.requestID}
	var request *encoder
	defer func() {
		isPanicking := request == nil
		if isPanicking {
			attempt.KeepKeyOpen()
			request = attempt.encodeEnd(errors.New("the function panicked"))
		}
		if ctx.Err() != nil {
			c.client.session.cancelRequest(attempt.id)
		}
		request.writeFlag("is_cancellable", ctx.Done() != nil)
		c.step, c.err = c.client.session.sendRequest(ctx, request)
		if isPanicking && (c.err != nil || c.hasAttempt() || c.step.Commit != nil) {
			_ = recover()
		}
	}()
	if c.logicError = c.logic(attempt); c.logicError == nil {
		c.logicError = checkContext(ctx)
	}
	request = attempt.encodeEnd(c.logicError)
}

// Read runs any number of Get and Scan operations in one request.
func (t *Transaction) Read(ctx context.Context, reads ...Operation) ([]Result, error) {
	request := startChildMessage("read", t.id)
	request.writeTransaction(reads)
	response, err := t.client.sendRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	return convertItems(response.Results, decodeResult), nil
}

// Get reads a row, or nil if it is absent.
func (t *Transaction) Get(ctx context.Context, table, key, sortKey string) (Row, error) {
	results, err := t.Read(ctx, Get{table, key, sortKey})
	if err != nil {
		return nil, err
	}
	return results[0].Row, nil
}

// Write buffers writes and checks. After an invalid one, the attempt cannot commit.
func (t *Transaction) Write(writes ...Operation) error {
	for _, write := range writes {
		request := startChildMessage("write", t.id)
		request.startBody()
		write.writeMembers(request)
		if err := request.err; err != nil {
			request = startChildMessage("write", t.id)
			request.writeText("error_message", err.Message)
		}
		if _, err := parseResponse(t.client.session.submitMessage(0, request.finishMessage()), nil); err != nil {
			return err
		}
	}
	return nil
}

// KeepKeyOpen declares the error with which this attempt is about to fail transient, so that the transaction
// can run again under the same key. That is the default for an error that wraps ErrRetryable,
// ErrOutcomeUnknown, context.Canceled, a timeout or a *net.OpError.
func (t *Transaction) KeepKeyOpen() { t.keepsKeyOpen.Store(true) }

// encodeEnd returns the request that follows a function that has returned logicError.
func (t *Transaction) encodeEnd(logicError error) *encoder {
	if logicError == nil {
		return startChildMessage("commit", t.id)
	}
	request := startChildMessage("abort", t.id)
	request.writeFlag("is_transient", t.keepsKeyOpen.Load() || wrapsTransientError(logicError))
	request.writeText("error_message", strings.ToValidUTF8(logicError.Error(), "?"))
	var failure *Error
	if errors.As(logicError, &failure) {
		request.writeText("error_code", strings.ToValidUTF8(failure.Code, "?"))
	}
	return request
}
