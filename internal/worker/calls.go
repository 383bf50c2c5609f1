package worker

import (
	"sync"

	"lockstep/internal/exchange"
	"lockstep/internal/proto/control"
)

// callsPerHeartbeat keeps a heartbeat small when a new connection needs all of a
// long round's calls. It is more than a network allows between two heartbeats.
const callsPerHeartbeat = 1 << 15

// callLog is a step's calls in one attempt, for the coordinator to compare with the other ranks'.
type callLog struct {
	mu    sync.Mutex
	calls []control.Call
	// skipped is how many came before those, in an earlier worker.
	skipped int
	// The first so many calls were reported on conn.
	reported int
	conn     *controlConn
}

func (l *callLog) add(c control.Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls = append(l.calls, c)
}

func (l *callLog) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.skipped + len(l.calls)
}

func (l *callLog) skip(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.skipped = n
}

// take returns the next calls to report on conn. A new connection gets them all
// again, since the last one may have lost some, or led to another coordinator.
func (l *callLog) take(conn *controlConn) control.Calls {
	l.mu.Lock()
	defer l.mu.Unlock()
	if conn != l.conn {
		l.conn, l.reported = conn, 0
	}
	first := l.reported
	l.reported = min(len(l.calls), first+callsPerHeartbeat)
	if l.reported == first {
		return control.Calls{}
	}
	return control.Calls{First: l.skipped + first, List: l.calls[first:l.reported]}
}

// Enter notes that the step calls a collective, and returns the exchange to run it on.
func (r *Round) Enter(c control.Call) *exchange.Exchange {
	_ = r.await(r.w.registered) // If the round is cancelled, so is the collective.
	r.noteCall(c)
	_ = r.Exchange.AwaitRoom(r.ctx) // The collective meets the same error.
	r.Exchange.SetTag(uint64(c))
	return r.Exchange
}

// noteCall leaves out what a step does once it is cancelled, since it may then stop anywhere.
func (r *Round) noteCall(c control.Call) {
	if r.ctx.Err() == nil {
		r.calls.add(c)
	}
}
