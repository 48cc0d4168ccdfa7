package stampede

/*
#cgo LDFLAGS: -L${SRCDIR} -lstampede_go -ldl -lm
#include <stddef.h>
#include <stdint.h>

typedef struct stampede_session stampede_session;
typedef struct { uint8_t *data; size_t length; } stampede_buffer;

void stampede_free_buffer(stampede_buffer buffer);
stampede_session *stampede_open_session(const uint8_t *options, size_t length, stampede_buffer *failure);
stampede_buffer stampede_submit_request(stampede_session *, uint64_t id, const uint8_t *message, size_t length);
stampede_buffer stampede_wait_for_responses(stampede_session *);
void stampede_release_request(stampede_session *, uint64_t id);
void stampede_close_session(stampede_session *);
void stampede_free_session(stampede_session *);
*/
import "C"

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"
)

// session sends messages to the native library. The crate stampede-binding defines them.
type session struct {
	// Calls hold the read lock, so that native is not freed meanwhile. It is nil afterwards.
	nativeMutex sync.RWMutex
	native      *C.stampede_session

	lastID           atomic.Uint64
	channelsMutex    sync.Mutex
	responseChannels map[uint64]chan []byte
	runningWrites    runningWrites
}

func takeBuffer(buffer C.stampede_buffer) []byte {
	if buffer.length == 0 {
		return nil
	}
	defer C.stampede_free_buffer(buffer)
	return append([]byte(nil), unsafe.Slice((*byte)(buffer.data), buffer.length)...)
}

func openSession(options []byte) (*session, error) {
	var failure C.stampede_buffer
	native := C.stampede_open_session((*C.uint8_t)(&options[0]), C.size_t(len(options)), &failure)
	if native == nil {
		_, err := parseResponse(takeBuffer(failure), nil)
		return nil, err
	}
	s := &session{native: native, responseChannels: map[uint64]chan []byte{}}
	go s.dispatchResponses()
	return s, nil
}

func (s *session) dispatchResponses() {
	for {
		batch := takeBuffer(C.stampede_wait_for_responses(s.native))
		if batch == nil {
			break
		}
		for len(batch) > 0 {
			end := 12 + binary.BigEndian.Uint32(batch[8:])
			s.takeChannel(binary.BigEndian.Uint64(batch)) <- batch[12:end]
			batch = batch[end:]
		}
	}
	s.nativeMutex.Lock()
	defer s.nativeMutex.Unlock()
	C.stampede_free_session(s.native)
	s.native = nil
}

func (s *session) takeChannel(id uint64) chan []byte {
	s.channelsMutex.Lock()
	defer s.channelsMutex.Unlock()
	channel := s.responseChannels[id]
	delete(s.responseChannels, id)
	return channel
}

// submitMessage returns the response if it is known at once, and else nil.
func (s *session) submitMessage(id uint64, message []byte) []byte {
	s.nativeMutex.RLock()
	defer s.nativeMutex.RUnlock()
	data, length := (*C.uint8_t)(&message[0]), C.size_t(len(message))
	return takeBuffer(C.stampede_submit_request(s.native, C.uint64_t(id), data, length))
}

// sendRequest waits for the response to request. The end of ctx cancels it, and its error then wraps ctx.Err().
func (s *session) sendRequest(ctx context.Context, request *encoder) (*response, error) {
	if request.err != nil {
		return nil, request.err
	}
	id, channel := s.lastID.Add(1), make(chan []byte, 1)
	s.channelsMutex.Lock()
	s.responseChannels[id] = channel
	s.channelsMutex.Unlock()
	text, getContextError := s.submitMessage(id, request.finishMessage()), ctx.Err
	if text != nil {
		result, err := parseResponse(text, ctx.Err())
		if err != nil || result.HasConflict == nil {
			s.takeChannel(id)
			return result, err
		}
		write := s.runningWrites.addWrite(ctx, id)
		defer s.runningWrites.removeWrite(write)
		getContextError = write.contexts.getError
		s.startWrite(write, *result.HasConflict)
	}
	select {
	case text = <-channel:
	case <-ctx.Done():
		s.cancelRequest(id)
		text = <-channel
	}
	result, err := parseResponse(text, getContextError())
	if err == nil {
		result.requestID = id
	}
	return result, err
}

// startWrite sends write after the cancellations that precede it, whose goroutines may not have woken yet.
// Its own context is tested too, because that may have ended before a later write could find it.
func (s *session) startWrite(write *runningWrite, hasConflict bool) {
	if hasConflict {
		s.runningWrites.forwardCancellations(s.cancelRequest)
	}
	if write.contexts.getError() != nil {
		s.cancelRequest(write.id)
	}
	start := startChildMessage("start", write.id)
	start.writeFlag("is_barrier", write.contexts.isIncomplete)
	s.submitMessage(0, start.finishMessage())
}

// cancelRequest makes the request id, or the call of its attempt, end as at its timeout.
func (s *session) cancelRequest(id uint64) {
	s.submitMessage(0, startChildMessage("cancel", id).finishMessage())
}

// releaseRequest discards the attempt or the scan of the request id.
func (s *session) releaseRequest(id uint64) {
	s.nativeMutex.RLock()
	defer s.nativeMutex.RUnlock()
	if s.native != nil {
		C.stampede_release_request(s.native, C.uint64_t(id))
	}
}

func (s *session) close() {
	s.nativeMutex.RLock()
	defer s.nativeMutex.RUnlock()
	if s.native != nil {
		C.stampede_close_session(s.native)
	}
}
