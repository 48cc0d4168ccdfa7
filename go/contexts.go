package stampede

import (
	"context"
	"reflect"
)

// contextChain is a context, followed by the ancestors whose end will end it.
//
// A parent closes its channel before it cancels its children. So a goroutine can wake and start a write
// while the Err of a child is still nil.
type contextChain []context.Context

// cancelContextKey makes Value return the innermost context of context.WithCancel or context.WithDeadline.
var cancelContextKey = findCancelContextKey()

// keyRecorder records the last key that its Value was called with.
type keyRecorder struct {
	context.Context
	key any
}

func (r *keyRecorder) Value(key any) any {
	r.key = key
	return r.Context.Value(key)
}

// findCancelContextKey returns the unexported key with which context.WithCancel finds the parent of a new context.
func findCancelContextKey() any {
	parent, cancelParent := context.WithCancel(context.Background())
	defer cancelParent()
	recorder := &keyRecorder{Context: parent}
	_, cancel := context.WithCancel(recorder)
	cancel()
	return recorder.key
}

// buildContextChain returns an empty chain if ctx cannot end.
func buildContextChain(ctx context.Context) contextChain {
	var chain contextChain
	for ; ctx != nil && ctx.Done() != nil; ctx = findParentContext(ctx) {
		chain = append(chain, ctx)
	}
	return chain
}

// findParentContext returns nil if the channel of ctx does not belong to the package context.
func findParentContext(ctx context.Context) context.Context {
	owner, _ := ctx.Value(cancelContextKey).(context.Context)
	if owner == nil || owner.Done() != ctx.Done() {
		return nil
	}
	field := reflect.Indirect(reflect.ValueOf(owner)).FieldByName("Context")
	if !field.IsValid() {
		return nil
	}
	parent, _ := field.Interface().(context.Context)
	return parent
}

// getError returns the error of the innermost context that has ended, or nil.
func (c contextChain) getError() error {
	for _, ctx := range c {
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}
