package role

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/store"
)

// orphan returns the location of a job whose coordinator has gone, and has left a plan.
func orphan(t *testing.T, next joblog.Plan) string {
	dir := t.TempDir()
	out := it.Must(store.Open(t.Context(), dir))
	found := it.Must(location.Submit(t.Context(), out, location.Submission{Inputs: func() ([]joblog.Input, error) { return nil, nil }}))
	first := found.Log.AsNext(joblog.Entry{Next: &next, Takeover: &joblog.Takeover{
		Spec: joblog.Spec{Ranks: 1}, Address: "127.0.0.1:1",
		Config: fmt.Appendf(nil, `{"command":"ours","out":%q,"ranks":1,"platform":{"endpoints":["127.0.0.1:1"]}}`, dir),
	}})
	if err := errors.Join(found.Begin(t.Context(), func(context.Context) error { return nil }), joblog.Write(t.Context(), out, first)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAStandbyThatFinishesAJobTellsItsCommand(t *testing.T) {
	t.Setenv(identity.SecretVariable, identity.NewSecret())
	free := it.Must(net.Listen("tcp4", "127.83.41.7:0")) // Nobody else takes a port at that address.
	free.Close()
	flags := coordinatorFlags{standby: true, out: orphan(t, joblog.Plan{Commit: true}), listen: free.Addr().String(), events: event.NewRecorder(io.Discard, "")}
	patience, giveUp := context.WithTimeout(t.Context(), time.Minute)
	defer giveUp()
	var heard atomic.Pointer[report.Report]
	defer coordinator.WatchStandbys(patience, it.Must(identity.FromEnvironment()), "ours", []string{flags.listen}, func(wire.Job) {}, func(r *report.Report) {
		heard.Store(r)
		giveUp()
	})()
	over := patience.Done()
	// This clock stands still while the standby listens, so its notice lasts until the command has heard it.
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		flags.events = event.NewRecorder(firstWrite{sync.OnceFunc(func() {
			go func() {
				select {
				case <-over:
					cancel()
				case <-ctx.Done():
				}
			}()
		})}, "")
		r, err := flags.run(ctx, []Program{{}})
		if err != nil || r.Status != report.Succeeded {
			t.Fatalf("it has ended with %+v, %v", r, err)
		}
		if told := heard.Load(); told == nil || told.Job != r.Job || told.Status != r.Status {
			t.Errorf("the command has heard %+v", told)
		}
	})
}

// firstWrite tells when a standby has begun to lead. Until then its clock must run, which a wait for the outside would prevent.
type firstWrite struct{ f func() }

func (w firstWrite) Write(p []byte) (int, error) {
	w.f()
	return len(p), nil
}

func TestAStandbyWaitsForItsPort(t *testing.T) {
	t.Setenv(identity.SecretVariable, identity.NewSecret())
	dir, taken := orphan(t, joblog.Plan{}), it.Must(net.Listen("tcp4", it.AnyPort))
	defer taken.Close()
	ctx, cancel := context.WithTimeoutCause(t.Context(), 6*time.Second, coordinator.ErrOver)
	defer cancel()
	flags := coordinatorFlags{standby: true, out: dir, listen: taken.Addr().String(), events: event.NewRecorder(io.Discard, "")}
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
