package coordinator

import (
	"errors"
	"os"
	"testing"

	it "lockstep/internal/proto/identity/identitytest"
)

func TestAStandbyWhoseMountIsAwayStaysWhileItsLeaderAnswers(t *testing.T) {
	t.Parallel()
	g, seen, mount := newLiveJob(t), make(chan struct{}), t.TempDir()+"/mount"
	g.adjust = func(c *Coordinator) { c.Listener, c.Address = seenListener{c.Listener, seen}, g.address }
	g.startCoordinator()
	ended := make(chan error, 1)
	go func() {
		_, err := Standby(t.Context(), mount, 0, g.Authority)
		ended <- err
	}()
	keepsCalling := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
		for range 3 {
			select {
			case <-seen:
			case err := <-ended:
				t.Fatal("it has ended:", err)
			}
		}
	}
	keepsCalling(os.Symlink(g.out, mount))
	keepsCalling(os.Remove(mount))
	g.interrupt()
	if err := it.Await(t, ended); !errors.Is(err, ErrOver) {
		t.Errorf("with neither a location nor a leader, it ends with %v", err)
	}
}
