package role

import (
	"context"
	"errors"
	"flag"
	"io"
	"net"
	"testing"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/store"
)

func TestAStandbyWaitsForItsPort(t *testing.T) {
	t.Setenv(identity.SecretVariable, identity.NewSecret())
	dir, taken := t.TempDir(), it.Must(net.Listen("tcp4", it.AnyPort))
	defer taken.Close()
	out := it.Must(store.Open(t.Context(), dir))
	found := it.Must(location.Submit(t.Context(), out, location.Submission{Inputs: func() ([]joblog.Input, error) { return nil, nil }}))
	first := found.Log.AsNext(joblog.Entry{Next: &joblog.Plan{}, Takeover: &joblog.Takeover{
		Address: "127.0.0.1:1", Config: []byte(`{"platform":{"endpoints":["127.0.0.1:1"]}}`),
	}})
	if err := errors.Join(found.Begin(t.Context(), func(context.Context) error { return nil }), joblog.Write(t.Context(), out, first)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeoutCause(t.Context(), 6*time.Second, coordinator.ErrOver)
	defer cancel()
	flags := coordinatorFlags{standby: true, out: dir, listen: taken.Addr().String(), events: io.Discard}
	if _, err := flags.run(ctx, []Program{{}}); !errors.Is(err, coordinator.ErrOver) {
		t.Errorf("it has given up: %v", err)
	}
}

func TestAnAdvertisedHostGetsTheListenersPort(t *testing.T) {
	for given, want := range map[string]string{"": "[::]:7", "b": "b:7", "b:8": "b:8", "::1": "[::1]:7"} {
		f := coordinatorFlags{advertise: given}
		if err := f.fillFromEnvironment(&flag.FlagSet{}); err != nil || f.advertised("[::]:7") != want {
			t.Errorf("%q gives %q: %v", given, f.advertised("[::]:7"), err)
		}
	}
}
