package listener

import (
	"net"
	"slices"
	"sync"

	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// maxPerCertificate is how many connections one worker may have to a service.
// It needs two for each address under which it knows a rendezvous.
const maxPerCertificate = 8

// quota bounds each worker's connections. The zero value is ready for use.
type quota struct {
	mu   sync.Mutex
	open map[workerID][]net.Conn // oldest first
}

// workerID is the same for all the certificates that one incarnation is given.
type workerID struct {
	role     identity.Role
	job      wire.Job
	peer     wire.Peer
	protocol string
}

// take counts conn until release is called. It makes room by closing the
// worker's oldest connection, which its NAT may long have forgotten. But anyone who has
// seen an invocation has its pass, and must not close the connection of the worker that got the rank.
func (q *quota) take(name identity.Name, protocol string, conn net.Conn) (release func(), admitted bool) {
	if name.Role == identity.Coordinator {
		return func() {}, true // It has the secret, and could make any certificate.
	}
	key := workerID{name.Role, name.Job, name.Peer, protocol}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.open == nil {
		q.open = map[workerID][]net.Conn{}
	}
	conns := q.open[key]
	if len(conns) == maxPerCertificate {
		if name.Role == identity.Pass {
			return nil, false
		}
		_ = conns[0].Close()
		conns = slices.Delete(conns, 0, 1)
	}
	q.open[key] = append(conns, conn)
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.open[key] = slices.DeleteFunc(q.open[key], func(c net.Conn) bool { return c == conn })
		if len(q.open[key]) == 0 {
			delete(q.open, key)
		}
	}, true
}
