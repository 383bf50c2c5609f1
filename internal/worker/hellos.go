package worker

import (
	"sync"
	"time"

	"lockstep/internal/net/socket"
)

// hellos are the connections on which a worker awaits an answer. There is one for each coordinator at most,
// since a coordinator keeps only the connection of a worker's last hello.
type hellos struct {
	mu   sync.Mutex
	sent map[string]*controlConn // by coordinator
}

// takeTurn reports whether a hello may be sent on conn. If so, it closes the connection of the one before.
func (h *hellos) takeTurn(conn *controlConn, patience time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.sent[conn.coordinator]
	if before.isWorthWaitingFor(patience) {
		return false
	}
	if before != nil {
		socket.Reset(before.tcp)
	}
	if h.sent == nil {
		h.sent = map[string]*controlConn{}
	}
	h.sent[conn.coordinator] = conn
	return true
}

func (h *hellos) forget(conn *controlConn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.sent[conn.coordinator] == conn {
		delete(h.sent, conn.coordinator)
	}
}

// expectAnswer reports whether some hello is still worth waiting for.
func (h *hellos) expectAnswer() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, conn := range h.sent {
		if conn.isWorthWaitingFor(stallTimeout) {
			return true
		}
	}
	return false
}
