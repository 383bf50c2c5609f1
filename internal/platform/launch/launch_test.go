package launch_test

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

var secret = identity.NewSecret()

// host is a lab host that throttles its first calls and then gives one answer.
type host struct {
	*httptest.Server
	calls atomic.Int32
}

func newHost(t *testing.T, secret string, throttles int32, status int) *host {
	t.Helper()
	h := &host{}
	h.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if h.calls.Add(1) <= throttles {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		w.WriteHeader(status)
	}))
	credential, err := authority(t, secret).Issue(identity.Name{Role: launch.HostRole})
	if err != nil {
		t.Fatal(err)
	}
	h.Listener = tls.NewListener(h.Listener, credential.TLS(identity.Only(identity.Coordinator)))
	h.Config.ErrorLog = log.New(io.Discard, "", 0)
	h.Start()
	t.Cleanup(h.Close)
	return h
}

func authority(t *testing.T, secret string) *identity.Authority {
	t.Helper()
	a, err := identity.NewAuthority(secret)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func launchOn(t *testing.T, ranks wire.Rank, hosts ...*host) error {
	t.Helper()
	c := launch.Config{Function: "f"}
	for _, h := range hosts {
		c.Endpoints = append(c.Endpoints, h.Listener.Addr().String())
	}
	l, err := launch.New(t.Context(), c, authority(t, secret))
	for rank := wire.Rank(0); rank < ranks && err == nil; rank++ {
		err = l.Launch(t.Context(), rank, []byte("{}"))
	}
	return err
}

func TestThrottlingIsRiddenOut(t *testing.T) {
	h := newHost(t, secret, 4, http.StatusAccepted)
	if err := launchOn(t, 1, h); err != nil || h.calls.Load() != 5 {
		t.Errorf("after %d calls: %v", h.calls.Load(), err)
	}
}

func TestARefusalIsNotRetried(t *testing.T) {
	h := newHost(t, secret, 0, http.StatusNotFound)
	if err := launchOn(t, 1, h); err == nil || h.calls.Load() != 1 {
		t.Errorf("after %d calls: %v", h.calls.Load(), err)
	}
}

func TestAHostWithAnotherSecretIsNamed(t *testing.T) {
	h := newHost(t, identity.NewSecret(), 0, http.StatusAccepted)
	if err := launchOn(t, 1, h); err == nil || !strings.Contains(err.Error(), identity.SecretVariable) || h.calls.Load() != 0 {
		t.Errorf("after %d calls: %v", h.calls.Load(), err)
	}
}

func TestADeadHostsRanksAreSpread(t *testing.T) {
	var hosts []*host
	for range 4 {
		hosts = append(hosts, newHost(t, secret, 0, http.StatusAccepted))
	}
	hosts[1].Close()
	if err := launchOn(t, 48, hosts...); err != nil {
		t.Fatal(err)
	}
	for i, h := range hosts {
		if got := h.calls.Load(); i != 1 && (got < 15 || got > 17) {
			t.Errorf("host %d of the three left got %d of 48 ranks", i, got)
		}
	}
}

func TestLastingThrottlingIsNamed(t *testing.T) {
	if err := launchOn(t, 1, newHost(t, secret, 1000, http.StatusAccepted)); !errors.Is(err, launch.ErrThrottled) {
		t.Error(err)
	}
}

func TestAPlaceOnAnyHostIsRoomInTheQuota(t *testing.T) {
	for name, c := range map[string]struct {
		throttles int32
		full      bool
	}{"free": {0, false}, "full": {1000, true}} {
		home, dead, other := newHost(t, secret, 1000, http.StatusAccepted), newHost(t, secret, 0, 0), newHost(t, secret, c.throttles, http.StatusAccepted)
		dead.Close()
		config := launch.Config{Function: "f"}
		for _, h := range []*host{home, dead, other} {
			config.Endpoints = append(config.Endpoints, h.Listener.Addr().String())
		}
		l, err := launch.New(t.Context(), config, authority(t, secret))
		if err != nil {
			t.Fatal(err)
		}
		if got := l.AtQuota(t.Context(), 0); got != c.full {
			t.Errorf("with the other host %s, the quota is used up: %v", name, got)
		}
		if asked := home.calls.Load(); !c.full && (l.Launch(t.Context(), 0, []byte("{}")) != nil || home.calls.Load() != asked) {
			t.Error("the launch did not go to the host with room")
		}
	}
}
