package launch

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"lockstep/internal/net/listener"
	"lockstep/internal/proto/identity"
	"lockstep/internal/python/library"
)

// A launcher's command may pass on no output. So its node answers a question in the one way that a worker must
// have too: over TLS, to the coordinator's port. The coordinator asks before it serves workers there.

const (
	// nodeRole is good for nothing but such an answer.
	nodeRole identity.Role = "node"
	// answerTimeout is how long the connection for an answer may last.
	answerTimeout = time.Minute
	// mostCallers is how many connections may await authentication meanwhile. An earlier run's workers may call too.
	mostCallers = 256
)

// An Inquiry is a question, and for a node, the way to answer it.
type Inquiry struct {
	library.Question
	Coordinator string               `json:",omitempty"`
	Credential  *identity.Credential `json:",omitempty"`
}

// AskNode is Versions for a platform that is Scheduled. The node dials address, which leads to port.
func (l *Launcher) AskNode(ctx context.Context, q library.Question, authority *identity.Authority, port *net.TCPListener, address string) []library.Versions {
	own, ownErr := authority.Issue(identity.Name{Role: nodeRole}) // A standby or a worker must not take this for its leader.
	node, nodeErr := authority.Issue(identity.Name{Role: nodeRole})
	if ownErr != nil || nodeErr != nil {
		return nil
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	asking.Go(func() {
		defer end() // The host has given up.
		l.Versions(ctx, Inquiry{q, address, node})
	})
	var first sync.Once
	var answers []library.Versions
	lent, takeBack := listener.Lend(port)
	defer takeBack()
	_ = listener.NewAcceptor(mostCallers).Serve(ctx, []net.Listener{lent}, func(_ context.Context, raw *listener.Conn) {
		if answer := readAnswer(raw, own, node.Key); answer != nil {
			first.Do(func() { answers = []library.Versions{answer} })
			end()
		}
	})
	return answers
}

// readAnswer returns nil unless the caller has a key. One that an earlier command has queued may answer another question.
func readAnswer(raw *listener.Conn, own *identity.Credential, key ed25519.PrivateKey) (answer library.Versions) {
	conn := tls.Server(raw, own.TLS(identity.Only(nodeRole)))
	_ = raw.SetDeadline(time.Now().Add(answerTimeout))
	if conn.Handshake() != nil || !key.Public().(ed25519.PublicKey).Equal(conn.ConnectionState().PeerCertificates[0].PublicKey) {
		return nil
	}
	raw.Authenticated()
	if json.NewDecoder(conn).Decode(&answer) != nil {
		return nil
	}
	return answer
}

// Reply sends this machine's answer to the coordinator.
func (i Inquiry) Reply(ctx context.Context) error {
	answer, err := i.Answer(ctx)
	if err != nil {
		return err
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: answerTimeout}, Config: i.Credential.TLS(identity.Only(nodeRole))}
	conn, err := dialer.DialContext(ctx, "tcp", i.Coordinator)
	if err != nil {
		return fmt.Errorf("a node must reach the submitter's machine (see --advertise): %w", err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(answerTimeout))
	if err := json.NewEncoder(conn).Encode(answer); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, conn) // A container's network may end with this process, so it waits until the answer has been read.
	return nil
}
