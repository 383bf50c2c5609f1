// Package identitytest gives tests a deployment: its credentials, and its
// services on loopback.
package identitytest

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// Timeout is far more than any step of a test needs on a loaded machine.
const Timeout = time.Minute

// AnyPort is an address to listen on.
const AnyPort = "127.0.0.1:0"

// Must returns v, for steps that only a broken machine could fail.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Await returns the next value of c.
func Await[T any](t testing.TB, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(Timeout):
		t.Fatal("nothing came")
	}
	return v
}

// Deployment is an authority with a new secret.
type Deployment struct {
	*identity.Authority
	ranks int
}

// New returns a deployment that trusts no other.
func New() Deployment {
	return Deployment{Must(identity.NewAuthority(identity.NewSecret())), wire.MaxRanks}
}

// WithRanks returns d for jobs of that size.
func (d Deployment) WithRanks(ranks int) Deployment { return Deployment{d.Authority, ranks} }

// Worker returns a worker's credential, which is good for an hour.
func (d Deployment) Worker(job wire.Job, rank wire.Rank, incarnation wire.Incarnation) *identity.Credential {
	return Must(d.Issue(identity.Name{
		Role: identity.Worker, Job: job, Peer: wire.Peer{Rank: rank, Incarnation: incarnation},
		Ranks: d.ranks, Expires: time.Now().Add(time.Hour),
	}))
}

// Unauthorized returns credentials that trust d, and that must not pass for a
// worker of job.
func (d Deployment) Unauthorized(job wire.Job) map[string]*identity.Credential {
	foreign, thief := New().Worker(job, 1, 1), d.Worker(job, 1, 1)
	foreign.Root, thief.Key = d.Root(), identity.NewKey()
	return map[string]*identity.Credential{
		"no certificate":              {Root: d.Root()},
		"another deployment":          foreign,
		"a certificate without a key": thief,
		"a relay":                     Must(d.Issue(identity.Name{Role: identity.Relay, Job: job, Peer: thief.Name.Peer})),
	}
}

// Serve runs a service on addresses until stop is called or the test ends, and
// returns the first of them.
func Serve(t testing.TB, service func(context.Context, ...net.Listener) error, addresses ...string) (first string, stop func()) {
	var listeners []net.Listener
	for _, address := range addresses {
		listeners = append(listeners, Must(net.Listen("tcp4", address)))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := service(ctx, listeners...); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return listeners[0].Addr().String(), stop
}

// Dial connects with a credential, to anyone of its deployment.
func Dial(t testing.TB, address string, credential *identity.Credential) *tls.Conn {
	return dial(t, address, credential.TLS(anyone))
}

// DialWithLongChain is like Dial, but repeats the certificate to a length of 200 kB, which TLS allows.
func DialWithLongChain(t testing.TB, address string, credential *identity.Credential) *tls.Conn {
	config := credential.TLS(anyone)
	config.Certificates[0].Certificate = slices.Repeat([][]byte{credential.Certificate}, 200_000/len(credential.Certificate))
	return dial(t, address, config)
}

func anyone(identity.Name) error { return nil }

func dial(t testing.TB, address string, config *tls.Config) *tls.Conn {
	raw := Must(net.Dial("tcp4", address))
	t.Cleanup(func() { _ = raw.Close() })
	_ = raw.SetDeadline(time.Now().Add(Timeout))
	return tls.Client(raw, config)
}
