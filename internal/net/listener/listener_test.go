package listener

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// serve runs a service that says "welcome", and hangs up once it has heard a byte.
func serve(t *testing.T, deployment it.Deployment, room int) (address string) {
	l := it.Must(New(deployment.Authority, identity.Relay))
	l.acceptor.queue.capacity = room
	address, _ = it.Serve(t, func(ctx context.Context, listeners ...net.Listener) error {
		return l.Serve(ctx, listeners, func(_ context.Context, conn *tls.Conn, _ identity.Name) {
			io.WriteString(conn, "welcome")
			conn.Read(make([]byte, 1))
		})
	}, it.AnyPort)
	return address
}

func welcomed(conn *tls.Conn) bool {
	_, err := io.ReadFull(conn, make([]byte, len("welcome")))
	return err == nil
}

func closed(conn net.Conn) bool {
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// altered returns the credential of a worker whose name has been changed.
func altered(d it.Deployment, change func(*identity.Name)) *identity.Credential {
	name := d.Worker(1, 0, 1).Name
	change(&name)
	return it.Must(d.Issue(name))
}

func TestUnauthorizedClientsAreToldNothing(t *testing.T) {
	deployment := it.New()
	address, unauthorized := serve(t, deployment, maxUnauthenticated), deployment.Unauthorized(1)
	unauthorized["a rank that cannot be"] = deployment.Worker(1, wire.MaxRanks, 1)
	unauthorized["a rank beyond its job"] = deployment.WithRanks(2).Worker(1, 2, 1)
	unauthorized["an expired certificate"] = altered(deployment, func(n *identity.Name) { n.Expires = time.Now().Add(-time.Minute) })
	unauthorized["no expiry"] = altered(deployment, func(n *identity.Name) { n.Expires = time.Time{} })
	unauthorized["another version"] = altered(deployment, func(n *identity.Name) { n.Version = wire.Version + 1 })
	for name, credential := range unauthorized {
		if heard, _ := io.ReadAll(it.Dial(t, address, credential)); len(heard) > 0 {
			t.Errorf("with %s, an unauthorized client heard %q", name, heard)
		}
	}
}

func TestAStrangerCannotMakeAServiceHoldALargeCertificate(t *testing.T) {
	deployment := it.New()
	if welcomed(it.DialWithLongChain(t, serve(t, deployment, maxUnauthenticated), deployment.Worker(1, 0, 1))) {
		t.Error("it was read to its end")
	}
}

func TestIdleUnauthenticatedConnectionsCannotKeepAWorkerOut(t *testing.T) {
	deployment := it.New()
	address := serve(t, deployment, 4)
	oldest := it.Dial(t, address, deployment.Worker(1, 0, 1))
	for range 20 {
		it.Dial(t, address, deployment.Worker(1, 0, 1))
	}
	if !welcomed(it.Dial(t, address, deployment.Worker(1, 0, 1))) {
		t.Error("the worker was kept out")
	}
	if oldest.Handshake() == nil {
		t.Error("the oldest unauthenticated connection was kept")
	}
}

func TestAFloodFromOneAddressPushesOutOnlyItself(t *testing.T) {
	const room = 16
	deployment := it.New()
	address := serve(t, deployment, room)
	var workers []*tls.Conn // behind one NAT, and slow to shake hands
	for rank := range wire.Rank(room/2 - 1) {
		workers = append(workers, it.Dial(t, address, deployment.Worker(1, rank, 1)))
	}
	elsewhere := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	for range 5 * room {
		defer it.Must(elsewhere.Dial("tcp4", address)).Close()
	}
	// Connections are accepted in order, so after this one the flood is in the queue.
	welcomed(it.Dial(t, address, deployment.Worker(2, 0, 1)))
	for rank, conn := range workers {
		if !welcomed(conn) {
			t.Errorf("rank %d was pushed out", rank)
		}
	}
}

// from is a connection of which only the address and the closing matter.
type from struct {
	net.Conn
	host   byte
	closed bool
}

func (f *from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, f.host)} }
func (f *from) Close() error         { f.closed = true; return nil }

func TestOneNATMayFillTheQueueThoughManyAddressesIdleInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 100
		q := newQueue(room)
		for host := range byte(room) {
			q.add(&from{host: 1 + host})
		}
		time.Sleep(2 * stalledAfter)
		workers := make([]from, room)
		for i := range workers {
			defer q.add(&workers[i])()
		}
		for i, w := range workers {
			if w.closed {
				t.Errorf("worker %d was pushed out", i)
			}
		}
	})
}

func TestOneCertificateKeepsOnlyItsNewestConnections(t *testing.T) {
	deployment := it.New()
	address := serve(t, deployment, maxUnauthenticated)
	neighbour := it.Dial(t, address, deployment.Worker(1, 1, 1))
	welcomed(neighbour)
	var conns []*tls.Conn
	for i := range 3 * maxPerCertificate {
		conns = append(conns, it.Dial(t, address, deployment.Worker(1, 0, 1)))
		if !welcomed(conns[i]) {
			t.Fatalf("connection %d was refused", i)
		}
	}
	for i, conn := range conns[:2*maxPerCertificate] {
		if !closed(conn) {
			t.Fatalf("connection %d is still open", i)
		}
	}
	_ = neighbour.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if closed(neighbour) {
		t.Error("another worker's connection was closed")
	}
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	deployment := it.New()
	brief := altered(deployment, func(n *identity.Name) { n.Expires = time.Now().Add(2 * time.Second) })
	if !closed(it.Dial(t, serve(t, deployment, maxUnauthenticated), brief)) {
		t.Error("it is still open")
	}
}
