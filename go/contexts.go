package stampede

import (
	"context"
	"reflect"
)

// contextChain is a context, with the ancestors whose end can end it.
//
// A parent closes its channel before it cancels its children. So a goroutine can wake and start a write
// while the Err of a child is still nil.
type contextChain struct {
	ctx context.Context
	// synchronousLinks belong to the package context, and cancel their children themselves.
	synchronousLinks []synchronousLink
	// customLinks are the other contexts, whose channels the goroutines of their children follow.
	customLinks []context.Context
	// isIncomplete is true if a custom type hides an ancestor. The end of ctx can then be on its way at any
	// time, so later writes of the call's rows wait until the call has ended.
	isIncomplete bool
}

type synchronousLink struct {
	ctx  context.Context
	done <-chan struct{}
}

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

// buildContextChain returns a chain without links if ctx cannot end.
func buildContextChain(ctx context.Context) contextChain {
	chain := contextChain{ctx: ctx}
	// A parent can delegate to one of its descendants, as gin.Context does.
	isVisited := map[<-chan struct{}]bool{}
	for ctx != nil && ctx.Done() != nil && !isVisited[ctx.Done()] {
		owner, depth := findChannelOwner(ctx)
		if owner != nil && depth == 0 {
			chain.synchronousLinks = append(chain.synchronousLinks, synchronousLink{owner, ctx.Done()})
		} else if len(isVisited) == 0 || reflect.TypeOf(ctx).Kind() != reflect.Pointer {
			chain.customLinks = append(chain.customLinks, ctx)
		} else {
			// It may have been changed since its child was created, so its error proves nothing.
			break
		}
		isVisited[ctx.Done()] = true
		ctx = getEmbeddedContext(owner)
	}
	chain.isIncomplete = ctx == nil || ctx.Done() != nil
	return chain
}

// findChannelOwner returns the context of the package context that owns the channel of ctx, or nil, and the
// number of wrappers that hide it from Value.
func findChannelOwner(ctx context.Context) (context.Context, int) {
	done := ctx.Done()
	for depth := 0; depth <= maxWrapperDepth && ctx != nil && ctx.Done() == done; depth++ {
		if owner, _ := ctx.Value(cancelContextKey).(context.Context); owner != nil && owner.Done() == done {
			return owner, depth
		}
		ctx = getEmbeddedContext(ctx)
	}
	return nil, 0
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

// getError returns the error of a context that has ended c.ctx or will end it, or nil.
//
// The error of a synchronous ancestor proves nothing, because a parent can delegate to another context since its
// child was created. So the chain waits until that ancestor has cancelled its real children.
func (c *contextChain) getError() error {
	hasEndedLink := false
	for _, link := range c.synchronousLinks {
		// Unlike Err, this takes no mutex.
		select {
		case <-link.done:
			waitForChildren(link.ctx)
			hasEndedLink = true
		default:
		}
	}
	for _, link := range c.customLinks {
		if err := link.Err(); err != nil {
			return err
		}
	}
	if hasEndedLink {
		return c.ctx.Err()
	}
	return nil
}

// waitForChildren returns once ctx, which has ended, has cancelled its children. It holds its mutex until then,
// and a new child takes that mutex.
func waitForChildren(ctx context.Context) {
	_, cancel := context.WithCancel(ctx)
	cancel()
}
