// Package relay carries bytes between workers that nothing else can join.
//
// A worker keeps one connection to each relay, and runs a TLS session of its
// own inside it with each peer, so a relay sees who talks to whom and nothing
// more. Relays do not know of each other: pairs spread themselves over them.
//
// A relay loses nothing silently. When a receiver is slow its senders wait, and
// when it is gone they are told.
//
// On connections of their own, it also joins workers to a coordinator that has dialled it: see package tunnel.
package relay

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/net/descriptors"
	"lockstep/internal/net/listener"
	"lockstep/internal/net/socket"
	"lockstep/internal/net/tunnel"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// Server is a relay for any number of jobs.
type Server struct {
	// Log is told why workers of this deployment are turned away. It is standard error, unless it is changed before Serve.
	Log io.Writer

	listener   *listener.Listener
	maxWorkers int
	bytes      atomic.Int64
	hub        tunnel.Hub
	calls      atomic.Int64 // to coordinators. Each takes a descriptor, as a worker does

	mu      sync.RWMutex
	workers map[jobRank]*worker
	logged  time.Time
}

type jobRank struct {
	job  wire.Job
	rank wire.Rank
}

// New returns a relay for the workers of authority's deployment.
func New(authority *identity.Authority) (*Server, error) {
	l, err := listener.New(authority, identity.Relay)
	if err != nil {
		return nil, err
	}
	s := &Server{Log: os.Stderr, listener: l, maxWorkers: descriptors.ForWorkers(socket.Limit()), workers: map[jobRank]*worker{}}
	l.WriteTimeout, l.Explain = writeTimeout, s.explain
	l.Route(tunnel.OpenProtocol, s.hold, identity.Coordinator)
	l.Route(tunnel.CallProtocol, s.connect, identity.Pass, identity.Worker, identity.Coordinator)
	return s, nil
}

func (s *Server) hold(_ context.Context, conn *tls.Conn, name identity.Name) {
	s.hub.Hold(conn, listener.TCP(conn), name.Job)
}

func (s *Server) connect(_ context.Context, conn *tls.Conn, name identity.Name) {
	defer s.calls.Add(-1)
	if s.calls.Add(1)+s.Stats().Workers <= int64(s.maxWorkers) {
		s.hub.Connect(conn, listener.TCP(conn), name.Job)
	}
}

// explain logs a refusal once a minute at most, since every worker meets it, and keeps trying.
func (s *Server) explain(_ *tls.Conn, refusal error) {
	s.mu.Lock()
	due := time.Since(s.logged) > time.Minute
	if due {
		s.logged = time.Now()
	}
	s.mu.Unlock()
	if due {
		fmt.Fprintln(s.Log, "relay: turned a worker away:", refusal)
	}
}

// Stats are a relay's figures. The first is current, the rest totals.
type Stats struct{ Workers, Bytes, Refused int64 }

// Stats returns the figures so far.
func (s *Server) Stats() Stats {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return Stats{int64(len(s.workers)), s.bytes.Load(), s.listener.Refused()}
}

// Serve answers on the listeners until ctx ends, and closes them.
func (s *Server) Serve(ctx context.Context, listeners ...net.Listener) error {
	return s.listener.Serve(ctx, listeners, func(_ context.Context, conn *tls.Conn, name identity.Name) {
		w := newWorker(conn, name)
		if !s.attach(w) {
			return
		}
		var writer sync.WaitGroup
		writer.Go(w.write)
		_ = s.read(w) // whatever the error, the worker will connect again
		s.detach(w)
		writer.Wait()
	})
}

func (s *Server) attach(w *worker) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := jobRank{w.name.Job, w.name.Peer.Rank}
	switch old := s.workers[key]; {
	case old == nil && len(s.workers)+int(s.calls.Load()) >= s.maxWorkers:
		return false
	case old != nil && old.name.Peer.Incarnation > w.name.Peer.Incarnation:
		return false
	case old != nil:
		old.close()
	}
	s.workers[key] = w
	return true
}

func (s *Server) detach(w *worker) {
	s.mu.Lock()
	key := jobRank{w.name.Job, w.name.Peer.Rank}
	if s.workers[key] == w {
		delete(s.workers, key)
	}
	s.mu.Unlock()
	w.close()
	for _, rank := range w.partners() {
		if other := s.find(w.name.Job, rank); other != nil {
			other.tellGone(w.name.Peer)
		}
	}
}

func (s *Server) find(job wire.Job, rank wire.Rank) *worker {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.workers[jobRank{job, rank}]
}

func (s *Server) read(w *worker) error {
	in := bufio.NewReader(w.conn)
	for {
		f, err := readFrame(in, w.name)
		if err != nil {
			return err
		}
		if f.Kind == wire.Ping {
			wire.Recycle(f.Payload)
			continue
		}
		w.meet(f.To.Rank)
		if to := s.find(w.name.Job, f.To.Rank); to != nil && to.name.Peer == f.To && to.put(&f) {
			s.bytes.Add(int64(len(f.Payload)))
		} else if f.Kind == wire.Carry {
			w.tellGone(f.To)
		}
		wire.Recycle(f.Payload)
	}
}

// readFrame returns the next frame, if it is one that sender may have relayed.
func readFrame(in io.Reader, sender identity.Name) (wire.Frame, error) {
	var envelope [wire.EnvelopeSize]byte
	if _, err := io.ReadFull(in, envelope[:]); err != nil {
		return wire.Frame{}, err
	}
	f, _, size, err := wire.ParseEnvelope(&envelope)
	switch {
	case err != nil:
		return f, err
	case f.Job != sender.Job || f.From != sender.Peer:
		return f, fmt.Errorf("%v sent a frame in the name of %v", sender.Peer, f.From)
	case f.Kind != wire.Ping && (f.Kind < wire.Invite || f.Kind > wire.Hangup) || size > wire.MaxCarry:
		return f, fmt.Errorf("a frame of kind %d and %d bytes is not for a relay", f.Kind, size)
	}
	f.Payload = wire.Buffer(size)
	_, err = io.ReadFull(in, f.Payload)
	return f, err
}
