package worker

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// dialFakeCoordinator returns a new worker's connection, and the coordinator's end of it.
func dialFakeCoordinator(t *testing.T) (*coordinatorClient, *controlConn, *tls.Conn) {
	deployment, listener := it.New(), it.Must(net.Listen("tcp4", it.AnyPort))
	defer listener.Close()
	config := it.Must(deployment.Issue(identity.Name{Role: identity.Coordinator})).TLS(identity.Only(identity.Worker))
	accepted := make(chan *tls.Conn)
	go func() {
		conn := tls.Server(it.Must(listener.Accept()), config)
		conn.SetDeadline(time.Now().Add(it.Timeout))
		conn.Handshake()
		accepted <- conn
	}()
	c := &coordinatorClient{credential: *deployment.Worker(1, 0, 1), inbox: make(chan control.Down, 1), revocations: control.Revocations{}}
	conn := it.Must(c.connectBy(t.Context(), way{address: listener.Addr().String()}, "", make(chan *controlConn, 1)))
	if err := conn.shakeHands(t.Context()); err != nil {
		t.Fatal(err)
	}
	coordinator := <-accepted
	t.Cleanup(func() { coordinator.Close(); c.close() })
	return c, conn, coordinator
}

// welcomeSlowly sends one byte of a Welcome for each sign of life from the worker, for
// so long, and then the rest.
func welcomeSlowly(t *testing.T, conn *tls.Conn, lasting time.Duration) {
	message := it.Must(wire.EncodeMessage(control.Down{Welcome: &control.Welcome{Certificate: make([]byte, 1000)}}))
	for began := time.Now(); time.Since(began) < lasting; message = message[1:] {
		conn.Write(message[:1])
		var up control.Up
		if err := wire.ReadMessage(conn, control.MaxMessage, &up); err != nil || !up.Receiving {
			t.Errorf("the worker said %+v, error %v", up, err)
			break
		}
	}
	conn.Write(message)
}

func TestAWorkerShowsLifeForAsLongAsItsWelcomeArrives(t *testing.T) {
	t.Parallel()
	c, conn, coordinator := dialFakeCoordinator(t)
	welcomed := make(chan error)
	go func() {
		_, err := c.sendHello(context.Background(), conn)
		welcomed <- err
	}()
	wire.ReadMessage(coordinator, control.MaxMessage, new(control.Hello))
	welcomeSlowly(t, coordinator, stallTimeout+time.Second)
	if err := it.Await(t, welcomed); err != nil {
		t.Error(err)
	}
}

func TestASpareWaitsForAWelcomeThatIsArriving(t *testing.T) {
	t.Parallel()
	c, conn, coordinator := dialFakeCoordinator(t)
	c.use(t.Context(), conn)
	welcomed := make(chan error)
	go func() {
		_, err := c.awaitRank(context.Background())
		welcomed <- err
	}()
	welcomeSlowly(t, coordinator, spareTimeout+time.Second)
	if err := it.Await(t, welcomed); err != nil {
		t.Error(err)
	}
}

func TestAMessageIsSentForAsLongAsItIsTaken(t *testing.T) {
	t.Parallel()
	c, conn, coordinator := dialFakeCoordinator(t)
	conn.tcp.SetWriteBuffer(64 << 10)
	c.use(t.Context(), conn)
	go c.send(control.Up{Failure: &control.Failure{Reason: string(bytes.Repeat([]byte{'x'}, 32<<20))}})
	var read bytes.Buffer
	for began := time.Now(); time.Since(began) < stallTimeout+2*time.Second; time.Sleep(200 * time.Millisecond) {
		io.CopyN(&read, coordinator, 128<<10)
	}
	if err := wire.ReadMessage(io.MultiReader(&read, coordinator), control.MaxMessage, new(control.Up)); err != nil {
		t.Error(err)
	}
}
