package tunnel

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"lockstep/internal/net/socket"
	"lockstep/internal/proto/wire"
)

const (
	// pingInterval is under a second, since a gateway may drop a mapping after one.
	pingInterval = 500 * time.Millisecond
	// A tunnel is given up when the other end has not been heard for lostAfter. That is long, since no worker is judged meanwhile.
	lostAfter = 5 * time.Second
	// ringTime is how long a caller waits for a coordinator to dial in.
	ringTime = time.Second
	// Once a caller has been silent for reportAfter, a heartbeat and a half, that is reported at each reportInterval.
	reportAfter, reportInterval = 600 * time.Millisecond, 100 * time.Millisecond
)

// Hub is a relay's end of any number of jobs' tunnels. The zero value is ready for use.
type Hub struct {
	mu      sync.Mutex
	tunnels map[wire.Job][]*hubTunnel // oldest first
	opened  chan struct{}             // closed when the next one opens
}

type hubTunnel struct {
	*session
	opening
	tcp *net.TCPConn
}

// Hold keeps a coordinator's tunnel until it fails. conn runs over tcp, and has shown a coordinator's certificate for job.
func (h *Hub) Hold(conn net.Conn, tcp *net.TCPConn, job wire.Job) {
	var first opening
	if wire.ReadMessage(socket.PatientReader{Conn: conn, Timeout: setupTimeout}, maxMessage, &first) != nil || first.Address == "" {
		return
	}
	socket.ResendSteadily(tcp)
	t := &hubTunnel{newSession(conn, nil), first, tcp}
	h.add(job, t)
	defer h.remove(job, t)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { t.run(conn, func() { socket.Reset(tcp) }) })
	defer socket.Reset(tcp)
	for ticks := time.Tick(pingInterval); ; <-ticks {
		// A frozen coordinator's kernel still answers, and its tunnel stays.
		if _, unanswered, err := socket.Silence(tcp); err != nil || unanswered > lostAfter {
			return
		}
		t.ping()
	}
}

func (h *Hub) add(job wire.Job, t *hubTunnel) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, old := range h.tunnels[job] {
		if old.Address == t.Address { // The coordinator has given it up, so its callers must call again.
			socket.Reset(old.tcp)
		}
	}
	if h.tunnels == nil {
		h.tunnels = map[wire.Job][]*hubTunnel{}
	}
	h.tunnels[job] = append(h.tunnels[job], t)
	slices.SortStableFunc(h.tunnels[job], func(a, b *hubTunnel) int { return cmp.Compare(a.Epoch, b.Epoch) })
	if h.opened != nil {
		close(h.opened)
		h.opened = nil
	}
}

func (h *Hub) remove(job wire.Job, t *hubTunnel) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tunnels[job] = slices.DeleteFunc(h.tunnels[job], func(other *hubTunnel) bool { return other == t }); len(h.tunnels[job]) == 0 {
		delete(h.tunnels, job)
	}
}

// open begins a stream to the newest of a job's coordinators. If that is not wanted or there is none, it returns what to wait for.
func (h *Hub) open(job wire.Job, except string, caller net.Addr) (_ *Stream, address string, opened <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, t := range slices.Backward(h.tunnels[job]) {
		if t.Address == except {
			break
		}
		if stream := t.open(caller); stream != nil {
			return stream, t.Address, nil
		}
	}
	if h.opened == nil {
		h.opened = make(chan struct{})
	}
	return nil, "", h.opened
}

// Connect joins a caller to its job's coordinator, until either hangs up. conn runs over tcp, and has shown a certificate for job.
func (h *Hub) Connect(conn net.Conn, tcp *net.TCPConn, job wire.Job) {
	var first call
	if wire.ReadMessage(socket.PatientReader{Conn: conn, Timeout: setupTimeout}, maxMessage, &first) != nil {
		return
	}
	socket.ResendSteadily(tcp)
	for rung := time.After(ringTime); ; {
		stream, address, opened := h.open(job, first.Except, tcp.RemoteAddr())
		if stream != nil {
			_ = wire.WriteMessage(conn, answer{address}) // If it fails, so does the next read.
			splice(conn, tcp, stream)
			return
		}
		select {
		case <-opened:
		case <-rung:
			_ = wire.WriteMessage(conn, answer{})
			return
		}
	}
}

// splice copies both ways, and reports the caller's silences.
func splice(conn net.Conn, tcp *net.TCPConn, stream *Stream) {
	var down sync.WaitGroup
	defer down.Wait()
	down.Go(func() {
		_, _ = io.CopyBuffer(conn, stream, make([]byte, maxData))
		_, _ = stream.Close(), tcp.Close()
	})
	buffer := make([]byte, maxData)
	for wait := reportAfter; ; {
		_ = conn.SetReadDeadline(time.Now().Add(wait))
		n, err := conn.Read(buffer)
		_, _ = stream.Write(buffer[:n]) // If the stream is over, tcp is about to be closed.
		switch {
		case err == nil:
			wait = reportAfter
		case errors.Is(err, os.ErrDeadlineExceeded):
			if data, unanswered, err := socket.Silence(tcp); err == nil {
				stream.report(data, unanswered)
			}
			wait = reportInterval
		case errors.Is(err, io.EOF):
			stream.closeAs(ended)
			return
		case errors.Is(err, net.ErrClosed): // If the stream is still open, the relay has done that.
			stream.closeAs(dropped)
			return
		default:
			stream.closeAs(reset)
			return
		}
	}
}
