package rendezvous

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/net/punch"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

type fixture struct {
	it.Deployment
	*Server
	t       *testing.T
	address string
	before  []string // other servers, which workers try first
}

func start(t *testing.T, options Options) *fixture {
	f := &fixture{Deployment: it.New(), t: t}
	f.Server = it.Must(New(f.Authority, options))
	f.address, _ = it.Serve(t, f.Serve, it.AnyPort, it.AnyPort)
	return f
}

type worker struct {
	*Client
	news chan News
	stop func()
}

func (f *fixture) join(job wire.Job, rank wire.Rank, ranks int) *worker {
	listener, port, err := socket.Listen()
	if err != nil {
		f.t.Fatal(err)
	}
	w := &worker{news: make(chan News, 1024)}
	w.Client = &Client{Credential: f.WithRanks(ranks).Worker(job, rank, 1), Servers: append(f.before, f.address), Port: port, Tell: func(n News) { w.news <- n }}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { w.Run(ctx); listener.Close() })
	w.stop = func() { cancel(); running.Wait() }
	f.t.Cleanup(w.stop)
	return w
}

func (w *worker) roster(t *testing.T) map[wire.Rank]Entry {
	roster := map[wire.Rank]Entry{}
	for len(roster) < w.Credential.Name.Ranks {
		for _, e := range it.Await(t, w.news).Entries {
			roster[e.Peer.Rank] = e
		}
	}
	return roster
}

func TestEachJobGetsItsOwnRosterAndItsOwnCalls(t *testing.T) {
	const ranks = 20
	f := start(t, Options{})
	var jobs [2][ranks]*worker
	for rank := range wire.Rank(ranks) {
		for job := range jobs {
			jobs[job][rank] = f.join(wire.Job(job), rank, ranks)
		}
	}
	for _, workers := range jobs {
		for _, w := range workers {
			for rank, e := range w.roster(t) {
				if e.Address.Public.Port() != workers[rank].Port || e.Address.NAT != (punch.NAT{}) {
					t.Fatalf("rank %d is at %v", rank, e.Address)
				}
			}
		}
		workers[3].Call(5)
		var news News
		for len(news.Callers) == 0 {
			news = it.Await(t, workers[5].news)
		}
		if news.Callers[0].Address.Public.Port() != workers[3].Port {
			t.Fatalf("the call came from %v", news.Callers)
		}
	}
}

func TestAWorkerCannotRegisterSomebodyElsesAddress(t *testing.T) {
	f := start(t, Options{})
	conn, victim := it.Dial(t, f.address, f.WithRanks(2).Worker(1, 0, 1)), netip.MustParseAddrPort("192.0.2.1:80")
	wire.WriteMessage(conn, map[string]any{"register": map[string]any{"version": 1, "private": victim, "public": victim}})
	if got := f.join(1, 1, 2).roster(t)[0].Address.Public; got != addrPort(conn.LocalAddr()) {
		t.Errorf("peers were sent to %v", got)
	}
}

func TestAFullServerSaysWhenToComeBack(t *testing.T) {
	f := start(t, Options{MaxWorkers: 2})
	var hello greeting
	var held []interface{ Close() error }
	for rank := range wire.Rank(3) {
		conn := it.Dial(t, f.address, f.Worker(1, rank, 1))
		hello, held = greeting{}, append(held, conn)
		if err := wire.ReadMessage(conn, maxGreeting, &hello); err != nil {
			t.Fatal(err)
		}
	}
	if hello.RetryIn == 0 || hello.Seen.IsValid() {
		t.Fatalf("the third worker was told %+v", hello)
	}
	late := f.join(2, 0, 1)
	for _, conn := range held {
		conn.Close()
	}
	late.roster(t)
}

func TestAServerTakesAsManyWorkersAsItIsAllowedAndTheirReplacements(t *testing.T) {
	f := start(t, Options{MaxWorkers: 2})
	first, second := f.join(1, 0, 2), f.join(1, 1, 2)
	first.roster(t)
	second.roster(t)
	var hello greeting
	err := wire.ReadMessage(it.Dial(t, f.address, f.WithRanks(2).Worker(1, 0, 2)), maxGreeting, &hello)
	if err != nil || hello.RetryIn != 0 {
		t.Errorf("a replacement was told %+v, error %v", hello, err)
	}
}

func TestOneCertificateOpensOneRoster(t *testing.T) {
	f := start(t, Options{})
	credential := f.WithRanks(2).Worker(1, 0, 1)
	for ranks := range 5 {
		conn := it.Dial(t, f.address, credential)
		wire.WriteMessage(conn, map[string]any{"register": map[string]any{"ranks": wire.MaxRanks - ranks, "version": 1, "private": "192.0.2.1:80"}})
		if wire.ReadMessage(conn, maxGreeting, new(greeting)) != nil || wire.ReadMessage(conn, maxUpdate, new(update)) != nil {
			t.Fatal("it was not registered")
		}
	}
	if jobs := f.Stats().Jobs; jobs != 1 {
		t.Errorf("it has opened %d", jobs)
	}
}

// otherVersion runs a rendezvous of the next release, as far as its handshake.
func (f *fixture) otherVersion() (address string) {
	credential := it.Must(f.Issue(identity.Name{Role: identity.Rendezvous, Version: wire.Version + 1}))
	listener := it.Must(tls.Listen("tcp4", it.AnyPort, credential.TLS(identity.Only(identity.Worker))))
	f.t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.(*tls.Conn).Handshake()
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestAWorkerThatNoServerWillHaveIsToldWhy(t *testing.T) {
	f := start(t, Options{})
	current := f.Worker(1, 0, 1)
	expired, newer := current.Name, current.Name
	expired.Expires, newer.Version = time.Now().Add(-time.Hour), wire.Version+1
	for want, c := range map[string]*Client{
		"certificate expired at":        {Credential: it.Must(f.Issue(expired)), Servers: []string{f.address}},
		"the worker speaks version":     {Credential: it.Must(f.Issue(newer)), Servers: []string{f.address}},
		"the rendezvous speaks version": {Credential: current, Servers: []string{f.otherVersion()}},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), it.Timeout)
		refusal, _ := errors.AsType[identity.Refusal](c.Run(ctx))
		cancel()
		if !strings.Contains(string(refusal), want) {
			t.Errorf("it was told %q, and not %q", refusal, want)
		}
	}
}

func TestOneServerOfTheRightVersionIsEnough(t *testing.T) {
	f := start(t, Options{})
	f.before = []string{f.otherVersion()}
	f.join(1, 0, 1).roster(t)
}

func memberAt(rank wire.Rank, incarnation wire.Incarnation) *member {
	here := netip.MustParseAddrPort("192.0.2.1:9")
	entry := Entry{Peer: wire.Peer{Rank: rank, Incarnation: incarnation}, Version: 1, Address: punch.Address{Public: here, Private: here}}
	return &member{entry: entry, wake: make(chan struct{}, 1), hangUp: func() {}}
}

func TestUpdatesAreFewHoweverSlowlyWorkersCome(t *testing.T) {
	for _, span := range []time.Duration{time.Second, 10 * time.Second, 2 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			const ranks = 1000
			r, first := newRoster(ranks), memberAt(0, 1)
			r.join(first, false)
			updates, entries := 0, 0
			for rank := range wire.Rank(ranks - 1) {
				time.Sleep(span / ranks)
				r.join(memberAt(rank+1, 1), false)
				if n := len(r.news(first).Entries); n > 0 {
					updates, entries = updates+1, entries+n/entrySize
				}
			}
			if updates > 35 || entries != ranks {
				t.Errorf("over %v, %d updates brought %d entries", span, updates, entries)
			}
		})
	}
}

func TestTheRosterKeepsTheLatestAndHidesTheDeparted(t *testing.T) {
	r, old, later, watcher := newRoster(2), memberAt(0, 1), memberAt(0, 2), memberAt(1, 1)
	r.join(later, false)
	if r.join(old, false) != later.entry {
		t.Error("an old incarnation took its rank back")
	}
	r.leave(later)
	r.join(watcher, false)
	if got := it.Must(r.news(watcher).Entries.parse(2)); len(got) != 1 || got[0] != watcher.entry {
		t.Errorf("the roster is %v", got)
	}
}

func TestComingBackIsNewsOnlyIfSomebodyMissedTheRank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, first, watcher := newRoster(3), memberAt(0, 1), memberAt(1, 1)
		told := func(m *member) int {
			time.Sleep(longestGap)
			return len(r.news(m).Entries) / entrySize
		}
		r.join(first, true)
		r.join(watcher, true)
		told(watcher)
		again := memberAt(0, 1)
		r.join(again, true)
		if told(watcher) != 0 || told(again) != 2 {
			t.Error("a broken connection was announced, or its worker got no roster")
		}

		late := memberAt(2, 1)
		r.leave(again)
		r.join(late, true)
		told(late)
		r.join(memberAt(0, 1), true)
		if told(late) != 1 {
			t.Error("a rank that was away is still unknown")
		}
	})
}

func FuzzMessages(f *testing.F) {
	entry := memberAt(1, 2).entry
	f.Add(it.Must(wire.EncodeMessage(update{Entries: entries(nil).add(entry)})))
	f.Add(it.Must(wire.EncodeMessage(request{Register: &registration{Private: entry.Address.Private}, Call: []wire.Rank{-1, 1, 9}})))
	f.Add(it.Must(wire.EncodeMessage(greeting{Seen: entry.Address.Public})))
	f.Add([]byte(entries(nil).add(entry)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var (
			u update
			q request
		)
		wire.ReadMessage(bytes.NewReader(data), maxGreeting, new(greeting))
		wire.ReadMessage(bytes.NewReader(data), maxUpdate, &u)
		_, _ = briefs(data).appendTo(nil, 2)
		for _, b := range []entries{data, u.Entries, u.Callers} {
			list, _ := b.parse(2)
			for _, e := range list {
				if again := it.Must(entries(nil).add(e).parse(2)); again[0] != e || e.Address.NAT.String() == "" {
					t.Fatalf("%v came back as %v", e, again)
				}
			}
		}
		if wire.ReadMessage(bytes.NewReader(data), maxRequest, &q) == nil && q.Register.check() == nil {
			r, m := newRoster(2), memberAt(1, 1)
			m.entry.Address.Private, m.entry.Address.NAT.Mapping = q.Register.Private, q.Register.Mapping
			r.join(m, true)
			r.call(m, q.Call)
			it.Must(r.news(m).Entries.parse(2))
		}
	})
}

func TestMessagesThatNameEveryRankFitTheirLimitsInTheLargestJob(t *testing.T) {
	all := make(entries, entrySize*wire.MaxRanks)
	for limit, message := range map[int]any{
		maxUpdate:  update{Entries: all, Callers: all},
		maxRequest: request{Call: slices.Repeat([]wire.Rank{wire.MaxRanks}, wire.MaxRanks)},
	} {
		if b := it.Must(wire.EncodeMessage(message)); len(b) > limit {
			t.Errorf("a %T has %d bytes, and may have %d", message, len(b), limit)
		}
	}
}

func TestAWorkerResolvesARelaysNameForItself(t *testing.T) {
	private := netip.MustParseAddrPort("10.0.0.5:7402")
	w := start(t, Options{Relays: []netip.AddrPort{private, private}, RelayNames: []string{"localhost:7402", "no name:7402"}}).join(1, 0, 1)
	if got := (<-w.news).Relays; !slices.Equal(got, []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7402"), private}) {
		t.Errorf("the relays are at %v", got)
	}
}

func TestWorkersChooseTheSameRelayOfANameWithSeveralAddresses(t *testing.T) {
	a, b := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	for servers, want := range map[string]string{"192.0.2.2:7402": "192.0.2.2:7402", "10.0.0.5:7402": "192.0.2.1:7402"} {
		for _, found := range [][]netip.Addr{{a, b}, {b, a}} {
			if got := chooseRelay(netip.MustParseAddrPort(servers), found); got.String() != want {
				t.Errorf("of %v it chose %v, not %s", found, got, want)
			}
		}
	}
}

func TestAWorkerOnAGridGetsOnlyItsNeighboursAddresses(t *testing.T) {
	const ranks, columns, self = 4000, 64, 70
	r, watcher := newRoster(ranks), (*member)(nil)
	address := netip.MustParseAddrPort("192.0.2.1:5")
	for rank := range wire.Rank(ranks) {
		m := &member{wake: make(chan struct{}, 1), columns: columns, entry: Entry{
			Peer: wire.Peer{Rank: rank, Incarnation: wire.NewIncarnation(1+wire.Epoch(rank%100/99), uint32(rank)+1)}, Version: 1,
			Address: punch.Address{Public: address, Private: address, NAT: punch.NAT{Mapping: punch.Mapping(rank % 4)}},
		}}
		if r.join(m, false); rank == self {
			watcher = m
		}
	}
	u := r.news(watcher)
	if size := len(it.Must(wire.EncodeMessage(u))); size > 5*ranks {
		t.Errorf("the roster takes %d bytes", size)
	}
	got := it.Must(u.roster(ranks))
	slices.SortFunc(got, func(a, b Entry) int { return int(a.Peer.Rank - b.Peer.Rank) })
	for rank := range ranks {
		want := r.slots[rank].entry
		if rank/columns != self/columns && rank%columns != self%columns {
			want = Entry{Peer: want.Peer, Address: punch.Address{NAT: want.Address.NAT}}
		}
		if len(got) != ranks || got[rank] != want {
			t.Fatalf("of %d entries, that of rank %d is not %+v", len(got), rank, want)
		}
	}
}
