package launch_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"lockstep/internal/lab/function"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// machine is a lab host that counts its workers.
type machine struct {
	function.Platform
	address string
	workers atomic.Int32
}

func (m *machine) Invoke(function.Invocation) error {
	m.workers.Add(1)
	return nil
}

// newMachine returns one that looks for every folder below root.
func newMachine(t *testing.T, root string) *machine {
	m := &machine{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if folder := r.Header["X-Lockstep-Folder"]; folder != nil {
			folder[0] = root + folder[0]
		}
		function.Invoker("f", m).ServeHTTP(w, r)
	}))
	credential, err := authority(t, secret).Issue(identity.Name{Role: launch.HostRole})
	if err != nil {
		t.Fatal(err)
	}
	server.Listener = tls.NewListener(server.Listener, credential.TLS(identity.Only(identity.Coordinator)))
	server.Start()
	t.Cleanup(server.Close)
	m.address = server.Listener.Addr().String()
	return m
}

func TestAHostWithoutTheFolderGetsWorkersOnlyIfNoneHasIt(t *testing.T) {
	for _, otherRoot := range []string{"", t.TempDir()} {
		lacking, other := newMachine(t, t.TempDir()), newMachine(t, otherRoot)
		ctx := launch.WithFolder(t.Context(), t.TempDir())
		l, err := launch.New(ctx, launch.Config{Function: "f", Endpoints: []string{lacking.address, other.address}}, authority(t, secret))
		for rank := wire.Rank(0); rank < 4 && err == nil; rank++ {
			err = l.Launch(ctx, rank, []byte("{}"))
		}
		if got := lacking.workers.Load(); err != nil || (got == 0) != (otherRoot == "") {
			t.Errorf("beside a host with the root %q, it has %d workers: %v", otherRoot, got, err)
		}
	}
}
