package coordinator

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"lockstep/internal/joblog"
	it "lockstep/internal/proto/identity/identitytest"
)

func TestAStandbyLeavesTheJobToACoordinatorThatCameBeforeIt(t *testing.T) {
	t.Parallel()
	g := newLiveJob(t)
	g.adjust = func(c *Coordinator) { c.Address = "127.0.0.1:1" } // where nobody answers
	g.startCoordinator().admit()
	config := it.Must(Standby(t.Context(), g.out, 0, g.Authority))

	g.adjust = nil
	g.startCoordinator()
	it.Await(t, g.launched)
	g.adjust = func(c *Coordinator) { c.Config = config }
	if r := it.Await(t, g.startCoordinator().reports); r != nil {
		t.Errorf("it has ended the job: %s", r.Reason)
	}
}

// seenListener says when it has accepted a connection.
type seenListener struct {
	net.Listener
	seen chan struct{}
}

func (l seenListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	select {
	case l.seen <- struct{}{}:
	default:
	}
	return conn, err
}

func TestAStandbyLeavesAStoppedJobAloneThoughTheStoreTookNoReport(t *testing.T) {
	t.Parallel()
	g, seen := newLiveJob(t), make(chan struct{})
	g.adjust = func(c *Coordinator) { c.Listener, c.Address = seenListener{c.Listener, seen}, g.address }
	g.startCoordinator()
	ended := make(chan error, 1)
	go func() {
		_, err := Standby(t.Context(), g.out, 0, g.Authority)
		ended <- err
	}()
	for range 3 {
		it.Await(t, seen)
	}
	if err := os.MkdirAll(filepath.Join(g.out, joblog.ReportKey(g.applicant().hello.Job), "in-the-way"), 0o777); err != nil {
		t.Fatal(err)
	}
	g.interrupt()
	if err := it.Await(t, ended); !errors.Is(err, ErrOver) {
		t.Errorf("it takes the job over, or fails: %v", err)
	}
}
