package tunnel

import (
	"context"
	"net"
	"sync"
	"time"

	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

const (
	redialPause = 200 * time.Millisecond
	// maxBacklog is how many streams may wait to be accepted. As in a kernel, more are refused.
	maxBacklog = wire.MaxRanks
	// certificateLife is any long time: its holder has the secret.
	certificateLife = 365 * 24 * time.Hour

	// returnTime is how long callers get to find a tunnel that works.
	returnTime = 3 * time.Second
	// longestOutage bounds the wait for such a tunnel. It may be the coordinator that is cut off, and
	// another must then take over before the workers give up.
	longestOutage = 15 * time.Second
)

// Listener is a coordinator's end of its tunnels, one to each relay. It dials them again whenever they fail.
type Listener struct {
	job     wire.Job
	backlog chan *Stream
	stop    context.CancelFunc
	dialers sync.WaitGroup

	mu      sync.Mutex
	heardAt time.Time // when a relay last sent something
}

// Listen begins to dial the relays, for the coordinator with some epoch and address. job is as workers' certificates name it.
func Listen(authority *identity.Authority, job wire.Job, epoch wire.Epoch, address string, relays []string) (*Listener, error) {
	credential, err := CoordinatorCredential(authority, job)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &Listener{job: job, backlog: make(chan *Stream, maxBacklog), stop: stop}
	for _, relay := range relays {
		l.dialers.Go(func() {
			for ctx.Err() == nil {
				l.hold(ctx, relay, credential, opening{address, epoch})
				pause(ctx, redialPause)
			}
		})
	}
	return l, nil
}

// CoordinatorCredential returns one with which to open a job's tunnel, or to call through it.
func CoordinatorCredential(authority *identity.Authority, job wire.Job) (*identity.Credential, error) {
	return authority.Issue(identity.Name{Role: identity.Coordinator, Job: job, Expires: time.Now().Add(certificateLife)})
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// Job is the one that Listen was given.
func (l *Listener) Job() wire.Job { return l.job }

// hold keeps one tunnel until it fails.
func (l *Listener) hold(ctx context.Context, relay string, credential *identity.Credential, first opening) {
	conn, tcp, err := dialRelay(ctx, relay, credential, OpenProtocol, nil)
	if err != nil {
		return
	}
	s := newSession(conn, l.enqueue)
	hangUp := func() { _ = tcp.Close() }
	defer context.AfterFunc(ctx, func() { s.flush(); hangUp() })()
	_ = wire.WriteMessage(conn, first) // If it fails, so does the first read.
	s.run(relayReader{socket.PatientReader{Conn: conn, Timeout: lostAfter}, l}, hangUp)
}

// enqueue is called with the session's lock held.
func (l *Listener) enqueue(s *Stream) {
	select {
	case l.backlog <- s:
	default:
		s.session.send(s.id, reset, nil)
		s.end(errReset)
	}
}

// relayReader notes when a relay is heard.
type relayReader struct {
	net.Conn
	listener *Listener
}

func (r relayReader) Read(b []byte) (int, error) {
	n, err := r.Conn.Read(b)
	if n > 0 {
		r.listener.mu.Lock()
		defer r.listener.mu.Unlock()
		r.listener.heardAt = time.Now()
	}
	return n, err
}

// AwaitCallers returns when the callers whose streams have just ended with ErrLost have had time to call again.
// Time in which no relay is heard does not count.
func (l *Listener) AwaitCallers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestOutage)
	defer cancel()
	for reachable := time.Duration(0); reachable < returnTime && ctx.Err() == nil; {
		pause(ctx, pingInterval)
		l.mu.Lock()
		if time.Since(l.heardAt) < 2*pingInterval {
			reachable += pingInterval
		}
		l.mu.Unlock()
	}
}

// Lend returns a listener for the streams. Closing it leaves the tunnels open, and their streams waiting for the next.
func (l *Listener) Lend() net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return lent{l.backlog, ctx.Done(), cancel}
}

// Close ends the tunnels.
func (l *Listener) Close() {
	l.stop()
	l.dialers.Wait()
}

type lent struct {
	backlog <-chan *Stream
	closed  <-chan struct{}
	close   func()
}

func (l lent) Accept() (net.Conn, error) {
	select {
	case s := <-l.backlog:
		return s, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l lent) Close() error {
	l.close()
	return nil
}

func (lent) Addr() net.Addr { return &net.TCPAddr{} }
