package rendezvous

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/net/punch"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

const (
	// resolveTimeout bounds looking up the relays, which must leave most of answerTimeout.
	resolveTimeout = 3 * time.Second
	// kernelTimeout is how long the server's kernel may fail to answer. The connection
	// is probed every second, so it also keeps the gateway's mapping of the
	// punching port alive, and is the first to show that the mapping has gone.
	// It doubles after each false alarm, as on a path that loses packets.
	kernelTimeout  = 2500 * time.Millisecond
	maxFalseAlarms = 3
	// answerTimeout is how long the server's process may take, on a crowded machine.
	answerTimeout = 20 * time.Second

	firstRetry   = 50 * time.Millisecond
	longestRetry = time.Second
	spareDelay   = time.Second
	callGap      = 50 * time.Millisecond
)

// News is something that a server has said.
type News struct {
	Entries []Entry
	Callers []Entry // they have no link to this worker, and want one
	Relays  []netip.AddrPort
	// CutOff: the connection broke though the server did not, so the worker's
	// other connections may be broken too.
	CutOff bool
}

// Client keeps one worker registered with all of its servers, so that losing
// one of them costs nothing. Set the exported fields and call Run.
type Client struct {
	Credential *identity.Credential
	Servers    []string
	Port       uint16 // the one that the worker punches from, until Move
	// Columns, if not zero, makes the entries brief that are outside the worker's row and column, on a grid of so many.
	Columns wire.Rank
	Tell    func(News) // from any goroutine; must not block

	messages atomic.Int64
	version  atomic.Uint32
	heardAt  atomic.Pointer[time.Time]

	mu       sync.Mutex
	sessions map[string]*session // by server id, as two addresses may be one server
	seen     map[wire.Rank]struct{}
	running  bool
	failure  error
}

type session struct {
	wake  chan struct{}
	calls map[wire.Rank]struct{} // guarded by the client's lock
	end   func()
}

// Messages counts those sent and received.
func (c *Client) Messages() int64 { return c.messages.Load() }

// HearsServer reports whether any server has lately shown that it is running.
func (c *Client) HearsServer() bool {
	at := c.heardAt.Load()
	return at != nil && time.Since(*at) < silentAfter
}

// Failure returns why a connection last failed.
func (c *Client) Failure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failure
}

// Call has the servers tell a rank that this worker has no link to it. Delivery is best effort.
func (c *Client) Call(rank wire.Rank) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.sessions {
		s.calls[rank] = struct{}{}
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// Move registers the worker again, from another port.
func (c *Client) Move(port uint16) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Port = port
	for _, s := range c.sessions {
		s.end()
	}
}

// Run returns nil when ctx ends. It returns an identity.Refusal sooner if every
// server has refused the worker before any has registered it.
func (c *Client) Run(ctx context.Context) error {
	c.mu.Lock()
	c.sessions, c.seen = map[string]*session{}, map[wire.Rank]struct{}{}
	c.mu.Unlock()
	var group sync.WaitGroup
	for i, address := range c.Servers {
		group.Go(func() {
			pause(ctx, time.Duration(min(i, 1))*spareDelay)
			server := connector{Client: c, address: address}
			server.stayRegistered(ctx)
		})
	}
	group.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return c.Failure()
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// stayRegistered connects to its address again and again, until ctx ends or the
// server refuses a worker that has never registered.
func (c *connector) stayRegistered(ctx context.Context) {
	for ctx.Err() == nil {
		c.retry = min(max(2*c.retry, firstRetry), longestRetry)
		if !c.connectedTo(c.met) {
			err := c.connect(ctx)
			c.mu.Lock()
			c.failure = fmt.Errorf("the rendezvous at %s: %w", c.address, err)
			c.mu.Unlock()
			// A worker that has registered keeps running, even if a server now refuses it.
			if _, refused := errors.AsType[identity.Refusal](err); refused && c.version.Load() == 0 {
				return
			}
		}
		pause(ctx, c.retry/2+rand.N(c.retry))
	}
}

func (c *Client) connectedTo(server string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sessions[server] != nil
}

// connector is the client's state for one of its servers' addresses.
type connector struct {
	*Client
	address        string
	met, joined    string // the servers that last greeted it and registered it
	retry          time.Duration
	port, lastPort uint16
	lastSeen       netip.AddrPort
	falseAlarms    int
}

func (c *connector) connect(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mu.Lock()
	c.port = c.Port
	c.mu.Unlock()
	conn, hello, err := c.greet(ctx, c.address)
	if err != nil {
		return err
	}
	defer conn.NetConn().Close()
	c.met = hello.Server
	relays := hello.resolveRelays(ctx)

	s := &session{wake: make(chan struct{}, 1), calls: map[wire.Rank]struct{}{}, end: cancel}
	if err := c.claim(s); err != nil {
		return err
	}
	defer c.release()
	if err := c.register(ctx, conn, hello); err != nil {
		return err
	}

	var caller sync.WaitGroup
	defer caller.Wait()
	defer cancel()
	caller.Go(func() { defer cancel(); c.sendCalls(ctx, conn, s) })
	cutOff := c.joined == hello.Server && c.port == c.lastPort
	if cutOff && c.lastSeen == hello.Seen {
		c.falseAlarms = min(c.falseAlarms+1, maxFalseAlarms)
	}
	for news := (News{Relays: relays, CutOff: cutOff}); ; news = (News{}) {
		if err := c.read(conn, &news); err != nil {
			return err
		}
		_ = conn.SetDeadline(time.Time{})
		c.joined, c.lastPort, c.lastSeen, c.retry = hello.Server, c.port, hello.Seen, firstRetry
		c.Tell(news)
	}
}

// resolveRelays returns the relays' addresses as this machine knows them, or else as the server does.
func (g greeting) resolveRelays(ctx context.Context) []netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	relays := slices.Clone(g.Relays)
	for i, name := range g.RelayNames[:min(len(g.RelayNames), len(relays))] {
		host, _, _ := net.SplitHostPort(name)
		found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		relays[i] = chooseRelay(relays[i], found)
	}
	return relays
}

// chooseRelay picks one of a name's addresses, whatever their order: two workers can meet only at the same relay.
func chooseRelay(servers netip.AddrPort, found []netip.Addr) netip.AddrPort {
	if len(found) == 0 || slices.ContainsFunc(found, func(a netip.Addr) bool { return a.Unmap() == servers.Addr() }) {
		return servers
	}
	return netip.AddrPortFrom(slices.MinFunc(found, netip.Addr.Compare).Unmap(), servers.Port())
}

// claim records s as the client's one session with the server that last greeted it.
func (c *connector) claim(s *session) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sessions[c.met] != nil || c.port != c.Port {
		return errors.New("the connection is no longer needed")
	}
	c.sessions[c.met] = s
	return nil
}

func (c *connector) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.sessions, c.met)
}

// greet connects and reads the greeting. The connection ends with ctx.
func (c *connector) greet(ctx context.Context, address string) (*tls.Conn, greeting, error) {
	var hello greeting
	raw, err := socket.Dialer(c.port, kernelTimeout<<c.falseAlarms).DialContext(ctx, "tcp4", address)
	if err != nil {
		return nil, hello, err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	_ = raw.SetDeadline(time.Now().Add(answerTimeout))
	conn := tls.Client(raw, c.Credential.TLS(identity.Compatible(identity.Rendezvous)))
	if err := wire.ReadMessage(conn, maxGreeting, &hello); err != nil {
		return nil, hello, err
	}
	c.messages.Add(1)
	if hello.Refusal != "" {
		return nil, hello, identity.Refusal(hello.Refusal)
	}
	if hello.RetryIn > 0 {
		c.retry = min(hello.RetryIn, answerTimeout)
		return nil, hello, errors.New("it is full")
	}
	return conn, hello, nil
}

func (c *connector) register(ctx context.Context, conn net.Conn, hello greeting) error {
	again := hello
	if other := hello.Other; other.IsValid() {
		if other.Addr().IsUnspecified() {
			other = netip.AddrPortFrom(addrPort(conn.RemoteAddr()).Addr(), other.Port())
		}
		second, answer, err := c.greet(ctx, other.String())
		if err != nil {
			return fmt.Errorf("its second address, %s: %w", other, err)
		}
		_ = second.NetConn().Close()
		again = answer
	}
	private := addrPort(conn.LocalAddr())
	c.mu.Lock()
	running := c.running
	c.mu.Unlock()
	c.messages.Add(1)
	return wire.WriteMessage(conn, request{Register: &registration{
		Version: c.version.Add(1),
		Private: private,
		Mapping: punch.Classify(private, hello.Seen, again.Seen),
		Running: running,
		Columns: c.Columns,
	}})
}

func (c *Client) read(conn net.Conn, news *News) (err error) {
	var u update
	ranks := c.Credential.Name.Ranks
	for u.isEmpty() {
		if err := wire.ReadMessage(conn, maxUpdate, &u); err != nil {
			return err
		}
		c.heardAt.Store(new(time.Now()))
	}
	c.messages.Add(1)
	news.Entries, err = u.roster(ranks)
	if err == nil {
		news.Callers, err = u.Callers.parse(ranks)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.running {
		for _, e := range news.Entries {
			c.seen[e.Peer.Rank] = struct{}{}
		}
		c.running = len(c.seen) == ranks
		if c.running {
			c.seen = nil
		}
	}
	return err
}

func (c *Client) sendCalls(ctx context.Context, conn net.Conn, s *session) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		c.mu.Lock()
		ranks := slices.Collect(maps.Keys(s.calls))
		clear(s.calls)
		c.mu.Unlock()
		if len(ranks) == 0 {
			continue
		}
		c.messages.Add(1)
		if wire.WriteMessage(conn, request{Call: ranks}) != nil {
			return
		}
		pause(ctx, callGap)
	}
}
