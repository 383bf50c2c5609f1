package tunnel_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"lockstep/internal/net/relay"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/socket"
	"lockstep/internal/net/tunnel"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

const job wire.Job = 7

// scene is a deployment with one relay.
type scene struct {
	*testing.T
	it.Deployment
	relay     string
	stopRelay func()
}

func newScene(t *testing.T) *scene {
	t.Parallel()
	s := &scene{T: t, Deployment: it.New()}
	s.relay, s.stopRelay = it.Serve(t, it.Must(relay.New(s.Authority)).Serve, it.AnyPort)
	return s
}

func (s *scene) coordinator(epoch wire.Epoch, address string) (*tunnel.Listener, net.Listener) {
	l := it.Must(tunnel.Listen(s.Authority, job, epoch, address, []string{s.relay}))
	s.Cleanup(l.Close)
	return l, l.Lend()
}

func (s *scene) pass(job wire.Job) *identity.Credential {
	return it.Must(s.Issue(identity.Name{Role: identity.Pass, Job: job, Peer: wire.Peer{Rank: 1, Incarnation: 1}, Expires: time.Now().Add(time.Hour)}))
}

// call dials until it reaches the coordinator with some address.
func (s *scene) call(credential *identity.Credential, address string) *tunnel.Call {
	s.Helper()
	for deadline := time.Now().Add(it.Timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		call, err := tunnel.Dial(s.Context(), s.relay, credential, "", nil)
		if err == nil && call.Coordinator == address {
			s.Cleanup(func() { socket.Reset(call.TCP) })
			_ = call.SetReadDeadline(deadline)
			return call
		} else if err == nil {
			socket.Reset(call.TCP)
		}
	}
	s.Fatal("no call reached", address)
	return nil
}

func (s *scene) connect(l net.Listener) (*tunnel.Call, *tunnel.Stream) {
	call := s.call(s.pass(job), "a")
	stream := it.Must(l.Accept()).(*tunnel.Stream)
	_ = stream.SetDeadline(time.Now().Add(it.Timeout))
	return call, stream
}

func TestAStreamThatIsNotReadHoldsUpNoOther(t *testing.T) {
	s := newScene(t)
	_, l := s.coordinator(1, "a")
	stuckCall, stuckStream := s.connect(l)
	large := make([]byte, 16<<20)
	rand.Read(large)
	go stuckCall.Write(large)
	go stuckStream.Write(large[:1<<20])

	call, stream := s.connect(l)
	go io.Copy(stream, stream)
	go call.Write(large[:4<<20])
	expectBytes(t, call, large[:4<<20])
	expectBytes(t, stuckCall, large[:1<<20])
	expectBytes(t, stuckStream, large)
}

func expectBytes(t *testing.T, from io.Reader, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(from, got); err != nil || !bytes.Equal(got, want) {
		t.Fatal("other bytes came:", err)
	}
}

func TestACoordinatorTellsAWorkersEndFromAResetAndFromTheRelaysLoss(t *testing.T) {
	s := newScene(t)
	_, l := s.coordinator(1, "a")
	endOf := func(end func(*tunnel.Call)) error {
		call, stream := s.connect(l)
		end(call)
		_, err := stream.Read(make([]byte, 1))
		return err
	}
	if err := endOf(func(c *tunnel.Call) { _ = c.TCP.Close() }); !errors.Is(err, io.EOF) {
		t.Error("a worker's end:", err)
	}
	if err := endOf(func(c *tunnel.Call) { socket.Reset(c.TCP) }); err == nil || errors.Is(err, io.EOF) || errors.Is(err, tunnel.ErrLost) {
		t.Error("a reset:", err)
	}
	if err := endOf(func(*tunnel.Call) { s.stopRelay() }); !errors.Is(err, tunnel.ErrLost) {
		t.Error("the relay's loss:", err)
	}
}

func TestTheRelayReportsACallersSilenceUntilItSpeaks(t *testing.T) {
	s := newScene(t)
	_, l := s.coordinator(1, "a")
	call, stream := s.connect(l)
	for deadline := time.Now().Add(it.Timeout); ; time.Sleep(10 * time.Millisecond) {
		if data, _, _ := stream.Silence(); data > time.Second {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("no silence was reported")
		}
	}
	spoke := time.Now()
	it.Must(call.Write([]byte("x")))
	expectBytes(t, stream, []byte("x"))
	if data, _, _ := stream.Silence(); data > time.Since(spoke)+10*time.Millisecond {
		t.Error("it still counts as silent for", data)
	}
}

func TestACallGoesToItsOwnJobsLatestCoordinator(t *testing.T) {
	s := newScene(t)
	worker := s.Worker(job, 0, 1)
	s.coordinator(1, "first")
	s.call(worker, "first")
	latest, _ := s.coordinator(5, "latest")
	s.call(worker, "latest")
	s.coordinator(3, "stale")
	// These two wait for a second each, in which the stale one dials in.
	if _, err := tunnel.Dial(t.Context(), s.relay, s.pass(job+1), "", nil); !errors.Is(err, tunnel.ErrNobody) {
		t.Error("another job's pass:", err)
	}
	if _, err := tunnel.Dial(t.Context(), s.relay, worker, "latest", nil); !errors.Is(err, tunnel.ErrNobody) {
		t.Error("a call for any but the latest:", err)
	}
	latest.Close()
	s.call(worker, "stale")
}

func TestAStolenPassCannotCloseOrKeepOutTheWorkerThatHasItsRank(t *testing.T) {
	s := newScene(t)
	_, l := s.coordinator(1, "a")
	call, stream := s.connect(l)
	admitted := 0
	for range 20 {
		if other, err := tunnel.Dial(t.Context(), s.relay, s.pass(job), "", nil); err == nil {
			defer other.Close()
			admitted++
		}
	}
	if admitted >= 8 {
		t.Errorf("one pass has %d more connections", admitted)
	}
	it.Must(call.Write([]byte("x")))
	expectBytes(t, stream, []byte("x"))
	s.call(s.Worker(job, 1, 1), "a")
}

// A service that accepts a certificate sends something within a second: a greeting, a heartbeat or an answer.
func TestEachCertificateOpensOnlyItsOwnDoors(t *testing.T) {
	s := newScene(t)
	meeting, _ := it.Serve(t, it.Must(rendezvous.New(s.Authority, rendezvous.Options{})).Serve, it.AnyPort)
	refused := func(what, address string, credential *identity.Credential, protocols ...string) {
		config := credential.TLS(func(identity.Name) error { return nil })
		config.NextProtos = protocols
		ctx, cancel := context.WithTimeout(t.Context(), it.Timeout)
		defer cancel()
		conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp4", address)
		if err == nil {
			defer conn.Close()
			_ = wire.WriteMessage(conn, map[string]string{"address": "impostor"})
			_, err = conn.Read(make([]byte, 1))
		}
		if err == nil {
			t.Errorf("%s was let in for %q", what, protocols)
		}
	}
	refused("a pass, for rows,", s.relay, s.pass(job))
	refused("a pass, to the rendezvous,", meeting, s.pass(job))
	refused("a pass", s.relay, s.pass(job), tunnel.OpenProtocol)
	refused("a worker", s.relay, s.Worker(job, 0, 1), tunnel.OpenProtocol)
	strangers := s.Unauthorized(job)
	strangers["an applicant"] = it.Must(identity.NewApplicant(s.Root()))
	strangers["an expired pass"] = it.Must(s.Issue(identity.Name{Role: identity.Pass, Job: job, Expires: time.Now().Add(-time.Minute)}))
	for what, credential := range strangers {
		refused(what, s.relay, credential, tunnel.CallProtocol)
		refused(what, s.relay, credential, tunnel.OpenProtocol)
	}
}
