package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockstep/internal/net/socket"
	"lockstep/internal/net/tunnel"
	"lockstep/internal/proto/identity"
)

const (
	dialTimeout = 2 * time.Second
	// headStart is how long a new worker tries its coordinator's own address alone. A connection within a region takes a few milliseconds.
	headStart = 30 * time.Millisecond
	// handshakeHold is how long no relay is dialled after some way has led to a coordinator, so that this has one handshake for each worker.
	handshakeHold = 2 * time.Second
	// maxRefusals is how often a new worker may find nobody on a way to the
	// coordinator that launched it. No other would honour its ticket.
	maxRefusals = 3
	// While there is no coordinator, all of a job's workers together dial one address so often a second. A relay
	// needs a handshake to say that it has none, and may share its machine with the coordinator that is coming.
	dialsPerSecond, relayDialsPerSecond = 4000, 1000
)

var errLauncherGone = errors.New("the coordinator that launched it has gone")

// A way is an address at which a coordinator may be found.
type way struct {
	address string
	relayed bool // the address is a relay's
}

// retryAfter returns how long one of so many ranks waits after it has found nobody that way.
func (w way) retryAfter(ranks int) time.Duration {
	mean := time.Duration(ranks) * time.Second / dialsPerSecond
	if w.relayed {
		mean = time.Duration(ranks) * time.Second / relayDialsPerSecond
	}
	return max(pollInterval, mean/2+rand.N(mean+1))
}

// dialers try all ways at once, for one search.
type dialers struct {
	client *coordinatorClient
	dialed chan *controlConn
	// reachedAt is when a way last led to a coordinator, before the handshake with it.
	reachedAt atomic.Pointer[time.Time]
	// refusing counts the ways to the worker's launcher that have had maxRefusals.
	refusing atomic.Int64
	sync.WaitGroup
}

// start dials until ctx ends, or giveUp is called.
func (d *dialers) start(ctx context.Context, giveUp context.CancelCauseFunc) {
	dial := func(w way, wait time.Duration) { d.Go(func() { giveUp(d.keepDialing(ctx, w, wait)) }) }
	for i, address := range d.client.invocation.Coordinators {
		dial(way{address: address}, time.Duration(min(i, 1))*pollInterval)
	}
	relays, wait := d.client.relays(), headStart
	if _, pathWorks := d.client.current().state(); pathWorks {
		wait = redialAfter // The coordinator may only be busy.
	}
	for i := range relays { // Workers begin with different ones.
		dial(way{relays[(i+int(d.client.invocation.Rank))%len(relays)], true}, wait+time.Duration(i)*pollInterval)
	}
}

func (c *coordinatorClient) relays() []string {
	if c.invocation.Pass == nil {
		return nil
	}
	return c.invocation.Pass.Relays
}

// keepDialing dials one way again and again, and returns why it stopped. It does
// not dial a coordinator whose kernel still acknowledges the existing connection:
// that one is frozen, or busy, and a thousand more handshakes would not help.
// A relay's kernel says as much only of the way through that relay.
func (d *dialers) keepDialing(ctx context.Context, w way, wait time.Duration) error {
	for refusals := 0; ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(wait):
			wait = pollInterval
		}
		old, except := d.client.current(), ""
		_, pathWorks := old.state()
		if pathWorks && (old.way == w || !old.way.relayed) {
			except = old.coordinator
		}
		if at := d.reachedAt.Load(); w == (way{address: except}) || w.relayed && at != nil && time.Since(*at) < handshakeHold {
			continue
		}
		conn, err := d.client.connectBy(ctx, w, except)
		if old == nil && d.isRefusal(w, err) {
			if refusals++; refusals == maxRefusals && d.refusing.Add(1) > int64(len(d.client.relays())) {
				return errLauncherGone
			}
		}
		if err != nil {
			wait = w.retryAfter(d.client.credential.Name.Ranks)
			continue
		}
		if !pathWorks || conn.coordinator != old.coordinator { // That one may be frozen, and its successor must not wait.
			d.reachedAt.Store(new(time.Now()))
		}
		if conn.shakeHands(ctx) == nil {
			select {
			case d.dialed <- conn:
			case <-ctx.Done():
				socket.Reset(conn.tcp)
			}
		}
	}
}

// isRefusal reports whether an error says that the worker's launcher is not to be found on a way where it would be.
// A launcher that uses relays may be behind a gateway that answers nothing.
func (d *dialers) isRefusal(w way, err error) bool {
	if w.relayed {
		return errors.Is(err, tunnel.ErrNobody)
	}
	isLaunchers := slices.Index(d.client.invocation.Coordinators, w.address) == 0
	return isLaunchers && (errors.Is(err, syscall.ECONNREFUSED) || err != nil && len(d.client.relays()) > 0)
}

// connectBy returns a connection that is ready for shakeHands.
func (c *coordinatorClient) connectBy(ctx context.Context, w way, except string) (*controlConn, error) {
	conn := &controlConn{way: w, coordinator: w.address, broken: make(chan struct{})}
	wrap := func(tcp net.Conn) net.Conn {
		return socket.PatientWriter{Conn: timedReader{tcp, &conn.readAt}, Timeout: stallTimeout}
	}
	var beneath net.Conn
	if w.relayed {
		call, err := tunnel.Dial(ctx, w.address, c.forRelays(), except, wrap)
		if err != nil {
			return nil, err
		}
		beneath, conn.tcp, conn.coordinator = call, call.TCP, call.Coordinator
	} else {
		tcp, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", w.address)
		if err != nil {
			return nil, err
		}
		beneath, conn.tcp = wrap(tcp), tcp.(*net.TCPConn)
		socket.ResendSteadily(conn.tcp)
	}
	conn.tls = tls.Client(beneath, c.credential.TLS(identity.Only(identity.Coordinator)))
	return conn, nil
}

// forRelays returns the worker's own credential once it has one. Whoever else has seen its pass then cannot keep it out.
func (c *coordinatorClient) forRelays() *identity.Credential {
	if c.credential.Name.Role == identity.Worker {
		return &c.credential
	}
	return &identity.Credential{Root: c.credential.Root, Key: c.invocation.Pass.Key, Certificate: c.invocation.Pass.Certificate}
}

// shakeHands closes conn if it fails. A coordinator that is frozen accepts connections and completes no handshake.
func (conn *controlConn) shakeHands(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.Reset(conn.tcp) })()
	err := conn.tls.Handshake()
	if err != nil {
		socket.Reset(conn.tcp)
	}
	return err
}
