package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// target is rank 0 of three, alone, with the test playing the others.
type target struct {
	*job
	*rank
}

func newTarget(t *testing.T) target {
	j := newJob(t, 3)
	j.addRendezvous(it.AnyPort)
	return target{j, j.start(0, 1)}
}

func encode(f wire.Frame, trail wire.Trail) []byte {
	return append(f.AppendEnvelope(nil, trail), f.Payload...)
}

func (g target) dial(credential *identity.Credential) *tls.Conn {
	return it.Dial(g.t, fmt.Sprintf("127.0.0.1:%d", g.client.Port), credential)
}

// refuses sends bytes, and expects the link to be closed with nothing delivered.
func (g target) refuses(what string, credential *identity.Credential, b []byte) {
	g.t.Helper()
	conn := g.dial(credential)
	conn.Write(b)
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) || len(g.frames) > 0 {
		g.t.Errorf("%s was not refused", what)
	}
}

func TestOnlyTheJobsCurrentWorkersGetALink(t *testing.T) {
	g := newTarget(t)
	g.Fence(wire.Peer{Rank: 2, Incarnation: 5})
	// The loop takes its inbox in order, so when this arrives it has the fence.
	g.Send([]wire.Frame{data(g.Peer, g.Peer, 0, 1)})
	it.Await(t, g.frames)

	unauthorized := g.Unauthorized(testJob)
	unauthorized["another job"] = g.Worker(testJob+1, 1, 1)
	unauthorized["an old incarnation"] = g.Worker(testJob, 2, 4)
	unauthorized["a rank beyond the job"] = g.Worker(testJob, 3, 1)
	newer := g.Worker(testJob, 1, 1).Name
	newer.Version = wire.Version + 1
	unauthorized["another version"] = it.Must(g.Issue(newer))
	unauthorized["its own rank"] = g.Worker(testJob, 0, 1)
	for name, credential := range unauthorized {
		g.refuses(name, credential, encode(data(credential.Name.Peer, g.Peer, 0, 10), 0))
	}

	friend := g.Worker(testJob, 2, 5)
	g.dial(friend).Write(encode(data(friend.Name.Peer, g.Peer, 0, 10), 0))
	it.Await(t, g.frames)
}

func TestANameInTheRosterDoesNotVouchForAnotherCertificate(t *testing.T) {
	j := newJob(t, 2)
	j.startAll()
	g := target{j, j.ranks[0]}
	for name, credential := range g.Unauthorized(testJob) {
		g.refuses(name, credential, encode(data(credential.Name.Peer, g.Peer, 0, 10), 0))
	}
}

func TestAStolenCertificateFencesNobody(t *testing.T) {
	g := newTarget(t)
	thief, friend := g.Worker(testJob, 1, 9), g.Worker(testJob, 1, 1)
	thief.Key = identity.NewKey()
	g.refuses("a thief", thief, []byte{0})
	g.dial(friend).Write(encode(data(friend.Name.Peer, g.Peer, 0, 10), 0))
	it.Await(t, g.frames)
}

func TestAPeerThatBreaksTheRulesLosesItsLink(t *testing.T) {
	g := newTarget(t)
	credential := g.Worker(testJob, 1, 1)
	self, absent := credential.Name.Peer, wire.Peer{Rank: 2, Incarnation: 1}
	foreign := data(self, g.Peer, 0, 10)
	foreign.Job++
	for name, b := range map[string][]byte{
		"a frame in another's name":  encode(data(absent, g.Peer, 0, 10), 0),
		"a frame of another job":     encode(foreign, 0),
		"a frame for no rank":        encode(data(self, wire.Peer{Rank: 3}, 0, 10), 0),
		"a frame with too many hops": encode(data(self, absent, 0, 10), maxHops),
		"credit from nowhere":        encode(wire.CreditFrame{Bytes: 1}.Frame().Addressed(testJob, self, g.Peer), 0),
		"more than its credit":       slices.Concat(encode(data(self, absent, 0, maxWindow), 0), encode(data(self, absent, 1, 1), 0)),
	} {
		g.refuses(name, credential, b)
	}
}

func TestARelayOfAnotherVersionIsRefusedByName(t *testing.T) {
	deployment := it.New()
	newer := it.Must(deployment.Issue(identity.Name{Role: identity.Relay, Version: wire.Version + 1}))
	listener := it.Must(tls.Listen("tcp4", it.AnyPort, newer.TLS(identity.Only(identity.Worker))))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	l, _ := dialRelay(deployment, listener.Addr().String())
	ctx, cancel := context.WithTimeout(t.Context(), it.Timeout)
	defer cancel()
	if err := l.run(ctx); !strings.Contains(err.Error(), "the relay speaks version") {
		t.Errorf("the mesh ended with %q", err)
	}
}

// FuzzFrames gives a node whatever an authenticated peer or a relay might say.
func FuzzFrames(f *testing.F) {
	const ranks = 4
	deployment := it.New()
	credential, first := deployment.Worker(testJob, 0, 1), func(r wire.Rank) wire.Peer { return wire.Peer{Rank: r, Incarnation: 1} }
	var all []byte
	for _, kind := range []wire.Kind{wire.Data, wire.Ping, wire.Ask, wire.Distance, wire.Loss, wire.Credit, wire.Invite, wire.Carry, wire.Hangup} {
		for to := range wire.Rank(3) {
			seed := wire.DataFrame{Seq: 3, Marker: 1, Digest: 1, Batch: []byte("abc")}.Frame() // Data fills every slot.
			seed.Kind = kind
			frame := encode(seed.Addressed(testJob, first(1), first(to)), 0)
			f.Add(frame, kind >= wire.Invite, to == 1)
			all = append(all, frame...)
		}
	}
	f.Add(all, false, false)
	f.Fuzz(func(t *testing.T, plain []byte, relayed, grid bool) {
		config := Config{Credential: credential, Ranks: ranks, Grid: grid, Deliver: func(wire.Frame) {}, Lost: func(wire.Rank) {}}
		n := it.Must(newNode(config, new(rendezvous.Client)))
		defer n.shutDown()
		open := func() *link {
			s, _, err := socket.Listen() // any socket will do, as nothing is flushed
			l := n.links.adopt(it.Must(s, err), connected)
			return l
		}
		for _, rank := range []wire.Rank{1, 2} {
			l := open()
			l.claimed = first(rank)
			n.onHandshake(l)
		}
		l := n.routes.direct(n.roster.peers[1])
		if relayed {
			l = open()
			l.relay = &relayConn{link: l, links: n.links}
			n.onHandshake(l)
		}
		// A length in a header is an allocation, which a peer is trusted with.
		if len(plain) >= wire.EnvelopeSize && plain[5]|plain[6] == 0 {
			for in := bytes.NewReader(plain); ; {
				frame, err := readFrame(in, new([wire.EnvelopeSize]byte), new(arrivals))
				if err != nil {
					break
				}
				n.links.receive(l, frame)
			}
		}
		routed := slices.DeleteFunc(slices.Clone(n.roster.neighbours), func(p *peer) bool { return n.routes.best(p) == nil })
		if len(n.roster.neighbours)-n.routes.Missing() != len(routed) {
			t.Fatalf("%d neighbours have routes, and %d are counted as missing", len(routed), n.routes.Missing())
		}
	})
}
