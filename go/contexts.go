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

// maxWrapperDepth bounds the search through contexts that embed each other, which can form a cycle.
const maxWrapperDepth = 64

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
	indexes := map[<-chan struct{}]int{}
	for ; ctx != nil && ctx.Done() != nil; ctx = findParentContext(ctx) {
		if index, isCycle := indexes[ctx.Done()]; isCycle {
			// A parent now delegates to one of its descendants, as gin.Context can. The end of that
			// descendant must not cancel the write.
			if index == 0 || isCancelContext(chain[index]) {
				index++
			}
			return chain[:index]
		}
		indexes[ctx.Done()] = len(chain)
		chain = append(chain, ctx)
	}
	return chain
}

// isCancelContext returns whether ctx is the result of context.WithCancel or context.WithDeadline itself.
func isCancelContext(ctx context.Context) bool {
	name := reflect.TypeOf(ctx).String()
	return name == "*context.cancelCtx" || name == "*context.timerCtx"
}

// findParentContext returns nil if it finds no context of the package context that owns the channel of ctx.
func findParentContext(ctx context.Context) context.Context {
	done := ctx.Done()
	for depth := 0; depth <= maxWrapperDepth && ctx != nil && ctx.Done() == done; depth++ {
		if owner, _ := ctx.Value(cancelContextKey).(context.Context); owner != nil && owner.Done() == done {
			return getEmbeddedContext(owner)
		}
		ctx = getEmbeddedContext(ctx)
	}
	return nil
}

// getEmbeddedContext returns nil unless ctx is a struct that embeds context.Context, or a pointer to one.
func getEmbeddedContext(ctx context.Context) context.Context {
	value := reflect.Indirect(reflect.ValueOf(ctx))
	if value.Kind() != reflect.Struct {
		return nil
	}
	field, _ := value.Type().FieldByName("Context")
	if !field.Anonymous || field.Type.Kind() != reflect.Interface {
		return nil
	}
	fieldValue, err := value.FieldByIndexErr(field.Index)
	if err != nil {
		return nil
	}
	embedded, _ := fieldValue.Interface().(context.Context)
	return embedded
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
