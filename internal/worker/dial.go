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
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
)

const (
	dialTimeout = 2 * time.Second
	// headStart is how long a new worker tries its coordinator's own address alone. A connection within a region takes a few milliseconds.
	headStart = 30 * time.Millisecond
	// maxTries is how many connections a worker may have on one way at once. One whose path seems dead is kept, since it may only be slow.
	maxTries = 3
	// turnPerRank spreads the workers that dial a silent coordinator again, so that one which is only busy gets 400 calls a second at most.
	turnPerRank = 2500 * time.Microsecond
	// maxRefusals is how often a new worker may find nobody on a way to the
	// coordinator that launched it. No other would honour its ticket.
	maxRefusals = 3
	// While there is no coordinator, all of a job's workers together dial one address so often a second. A relay
	// needs a handshake to say that it has none, and may share its machine with the coordinator that is coming.
	dialsPerSecond, relayDialsPerSecond = 4000, 1000
)

var (
	errLauncherGone = errors.New("the coordinator that launched it has gone")
	errUnanswered   = errors.New("the connection is no longer worth waiting for")
	errSuperseded   = errors.New("a later coordinator is in charge")
)

// keepAlive tests the path of a connection on which the worker has nothing to send, as in the middle of a handshake.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: int(stallTimeout / time.Second)}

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

// dialers try all ways at once, for one search. Only the answer to a hello proves a way: whatever accepts
// a connection may be another program, and a gateway may forget the connection at any moment.
type dialers struct {
	client *coordinatorClient
	// patience is how long a process may be silent, although its kernel answers, before it is dialled again.
	patience time.Duration
	answers  chan answer
	hold     relayHold
	hellos   hellos
	// refusing counts the ways to the worker's launcher that have had maxRefusals.
	refusing atomic.Int64
	sync.WaitGroup
}

// answer is the first message of a coordinator that is in charge.
type answer struct {
	conn *controlConn
	down control.Down
}

func newDialers(c *coordinatorClient) *dialers {
	turn := rand.N(time.Duration(c.credential.Name.Ranks)*turnPerRank + 1)
	return &dialers{client: c, patience: stallTimeout + turn, answers: make(chan answer)}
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

// keepDialing dials one way again and again, and returns why it stopped.
func (d *dialers) keepDialing(ctx context.Context, w way, wait time.Duration) error {
	var tries atomic.Int64
	for refusals := 0; ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(wait):
			wait = pollInterval
		}
		except := d.unwanted(w)
		if w == (way{address: except}) || w.relayed && d.hold.lasts() || tries.Load() == maxTries {
			continue
		}
		opened, ended := make(chan *controlConn, 1), make(chan error, 1)
		tries.Add(1)
		d.Go(func() {
			defer tries.Add(-1)
			ended <- d.try(ctx, w, except, opened)
		})
		err := d.watch(opened, ended)
		if err == nil {
			continue
		}
		if d.client.current() == nil && d.isRefusal(w, err) {
			if refusals++; refusals == maxRefusals && d.refusing.Add(1) > int64(len(d.client.relays())) {
				return errLauncherGone
			}
		}
		wait = w.retryAfter(d.client.credential.Name.Ranks)
		if d.hold.end(w) { // It had led somewhere, and the coordinator may be counting the worker's silence.
			wait = 0
		}
	}
}

// unwanted returns the coordinator that is not to be dialled on a way, if there is one. While its kernel acknowledges the
// existing connection it is frozen or busy, and a thousand more handshakes would not help. A relay's kernel says as much only of the
// way through that relay. After patience it is dialled all the same: behind a full link, its kernel may wait half a minute to resend a packet.
func (d *dialers) unwanted(w way) string {
	if old := d.client.current(); old.isWorthWaitingFor(d.patience) && (old.way == w || !old.way.relayed) {
		return old.coordinator
	}
	return ""
}

// watch returns the result of a try, or errUnanswered when it is time for another.
func (d *dialers) watch(opened <-chan *controlConn, ended <-chan error) error {
	var conn *controlConn
	for polls := time.Tick(pollInterval / 2); ; {
		select {
		case err := <-ended:
			return err
		case conn = <-opened:
		case <-polls:
			if conn != nil && !conn.isWorthWaitingFor(d.patience) {
				return errUnanswered
			}
		}
	}
}

// try makes one connection, and returns nil once it has handed over the answer to its hello.
func (d *dialers) try(ctx context.Context, w way, except string, opened chan<- *controlConn) error {
	conn, err := d.client.connectBy(ctx, w, except, opened)
	if err != nil {
		return err
	}
	if d.mayHoldRelays(conn) {
		d.hold.begin(w, d.client.credential.Name.Ranks)
	}
	down, err := d.greet(ctx, conn)
	if err == nil {
		select {
		case d.answers <- answer{conn, down}:
			return nil
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	d.hellos.forget(conn)
	socket.Reset(conn.tcp)
	return err
}

// mayHoldRelays reports whether a new connection is likely enough to be answered.
func (d *dialers) mayHoldRelays(conn *controlConn) bool {
	old := d.client.current()
	if _, pathWorks := old.state(); pathWorks && conn.coordinator == old.coordinator {
		return false // That one may be frozen, and its successor must not wait.
	}
	return old == nil || conn.way.relayed || !old.way.relayed // One that has needed a relay probably still does.
}

func (d *dialers) greet(ctx context.Context, conn *controlConn) (down control.Down, err error) {
	if err := conn.shakeHands(ctx); err != nil {
		return down, err
	}
	for {
		if heard, _ := d.client.current().state(); !heard && d.hellos.takeTurn(conn, d.patience) {
			break
		}
		select {
		case <-ctx.Done():
			return down, context.Cause(ctx)
		case <-time.After(pollInterval / 2):
		}
	}
	if down, err = d.client.sendHello(ctx, conn); err == nil && down.Ahead == nil && down.Epoch < d.client.epoch {
		err = errSuperseded
	}
	return down, err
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

// connectBy returns a connection that is ready for shakeHands. opened gets it as soon as there is a TCP connection, and must have room.
func (c *coordinatorClient) connectBy(ctx context.Context, w way, except string, opened chan<- *controlConn) (*controlConn, error) {
	conn := &controlConn{way: w, coordinator: w.address, broken: make(chan struct{})}
	wrap := func(tcp net.Conn) net.Conn {
		conn.tcp = tcp.(*net.TCPConn)
		conn.readAt.Store(new(time.Now()))
		_ = conn.tcp.SetKeepAliveConfig(keepAlive)
		opened <- conn
		return socket.PatientWriter{Conn: timedReader{tcp, &conn.readAt}, Timeout: stallTimeout}
	}
	var beneath net.Conn
	if w.relayed {
		call, err := tunnel.Dial(ctx, w.address, c.forRelays(), except, wrap)
		if err != nil {
			return nil, err
		}
		beneath, conn.coordinator = call, call.Coordinator
	} else {
		tcp, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", w.address)
		if err != nil {
			return nil, err
		}
		beneath = wrap(tcp)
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

// shakeHands has a limit, since a coordinator that is frozen accepts connections and completes no handshake.
func (conn *controlConn) shakeHands(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.Reset(conn.tcp) })()
	return conn.tls.Handshake()
}
