package relay

import (
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"lockstep/internal/net/listener"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

const (
	// Heartbeat is the longest that a relay leaves a connection silent.
	Heartbeat = time.Second
	// heartbeatInterval is shorter, since a gateway may drop a mapping after one second.
	heartbeatInterval = Heartbeat / 2
	// Timeout is how long either end may go unheard before the other gives the connection up.
	Timeout = 8 * Heartbeat

	// maxQueue is the bytes waiting for one worker at which its senders wait.
	maxQueue = 256 << 10
	// writeTimeout bounds how long a frozen worker can hold its senders up.
	writeTimeout = 5 * time.Second
)

// worker is one connection, and the queue of what is to be written to it.
type worker struct {
	conn *tls.Conn
	name identity.Name
	wake chan struct{}

	mu     sync.Mutex
	room   sync.Cond
	queue  []byte
	met    map[wire.Rank]struct{} // the ranks that it has talked with, either way
	closed bool
}

func newWorker(conn *tls.Conn, name identity.Name) *worker {
	w := &worker{conn: conn, name: name, wake: make(chan struct{}, 1), met: map[wire.Rank]struct{}{}}
	w.room.L = &w.mu
	return w
}

func (w *worker) meet(rank wire.Rank) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.met[rank] = struct{}{}
}

func (w *worker) partners() []wire.Rank {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Keys(w.met))
}

// put waits for room and queues a copy of f. It fails if the worker has gone.
func (w *worker) put(f *wire.Frame) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queue) >= maxQueue && !w.closed {
		w.room.Wait()
	}
	if w.closed {
		return false
	}
	w.met[f.From.Rank] = struct{}{}
	w.queue = append(f.AppendEnvelope(w.queue, 0), f.Payload...)
	w.signal()
	return true
}

func (w *worker) tellGone(peer wire.Peer) {
	w.put(&wire.Frame{Kind: wire.Hangup, Flags: wire.Fin, Job: w.name.Job, From: peer, To: w.name.Peer})
}

func (w *worker) signal() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *worker) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closed = true
	w.room.Broadcast()
	w.signal()
	_ = w.conn.NetConn().Close()
}

// write empties the queue onto the connection until that fails.
func (w *worker) write() {
	defer w.close()
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	var batch []byte
	for {
		select {
		case <-w.wake:
		case <-heartbeat.C:
			batch = nil // an idle connection keeps no buffers
			// The worker cannot say that it has lost its way here, and its partners would send into the void.
			if _, unanswered, _ := socket.Silence(listener.TCP(w.conn)); unanswered > Timeout {
				return
			}
		}
		w.mu.Lock()
		batch, w.queue = w.queue, batch[:0]
		w.room.Broadcast()
		w.mu.Unlock()
		if len(batch) == 0 {
			batch = (&wire.Frame{Kind: wire.Ping, Job: w.name.Job, To: w.name.Peer}).AppendEnvelope(batch, 0)
		}
		if _, err := w.conn.Write(batch); err != nil {
			return
		}
	}
}
