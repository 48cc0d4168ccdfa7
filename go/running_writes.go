package stampede

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// maxImmediateScanCount is the largest number of running writes that each new one scans for itself.
	maxImmediateScanCount = 1024
	// scanDelayPerWrite exceeds the time to test one write. So shared scans take a bounded fraction of the
	// elapsed time, however many writes run.
	scanDelayPerWrite = 200 * time.Nanosecond
)

type runningWrite struct {
	id       uint64
	contexts contextChain
	// element is nil if the context cannot end.
	element *list.Element
}

// runningWrites finds the writes whose contexts have ended. A context has no synchronous callback, so it polls them.
type runningWrites struct {
	mutex  sync.Mutex
	writes list.List
	// nextScan is closed at the end of a shared scan that has not begun yet, or is nil.
	nextScan chan struct{}
}

func (r *runningWrites) addWrite(ctx context.Context, id uint64) *runningWrite {
	write := &runningWrite{id: id, contexts: buildContextChain(ctx)}
	if ctx.Done() != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		write.element = r.writes.PushBack(write)
	}
	return write
}

func (r *runningWrites) removeWrite(write *runningWrite) {
	if write.element != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.writes.Remove(write.element)
	}
}

// forwardCancellations returns once cancelRequest has run for each write whose context had ended before the call.
func (r *runningWrites) forwardCancellations(cancelRequest func(id uint64)) {
	r.mutex.Lock()
	if scan := r.nextScan; scan != nil {
		r.mutex.Unlock()
		<-scan
		return
	}
	if writeCount := r.writes.Len(); writeCount > maxImmediateScanCount {
		r.nextScan = make(chan struct{})
		defer close(r.nextScan)
		r.mutex.Unlock()
		time.Sleep(time.Duration(writeCount) * scanDelayPerWrite)
		r.mutex.Lock()
		r.nextScan = nil
	}
	defer r.mutex.Unlock()
	for element := r.writes.Front(); element != nil; {
		write := element.Value.(*runningWrite)
		element = element.Next()
		if write.contexts.getError() != nil {
			cancelRequest(write.id)
			r.writes.Remove(write.element)
		}
	}
}
