package mesh

import (
	"slices"
	"testing"
	"time"

	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// In these tests nine ranks stand in three rows, so the corners of ranks 0 and 8 are 2 and 6.

func request(from, to *rank) wire.Frame {
	return wire.Frame{Kind: wire.Echo + 1}.Addressed(testJob, from.Peer, to.Peer)
}

func TestFramesGoAroundTwoAbsentCorners(t *testing.T) {
	t.Parallel()
	j := newJob(t, 9)
	j.grid = true
	j.addRendezvous(it.AnyPort)
	for _, r := range []wire.Rank{0, 1, 3, 4, 5, 7, 8} {
		j.start(r, 1)
	}
	j.ranks[0].Send([]wire.Frame{request(j.ranks[0], j.ranks[8])})
	j.ranks[0].Avoid([]wire.Rank{2, 6})
	if f := it.Await(t, j.ranks[8].frames); f.From != j.ranks[0].Peer {
		t.Errorf("a frame came from %v", f.From)
	}
}

func TestFramesThatTookAnAvoidedCornerAreReportedLostOnceTheOtherHasARoute(t *testing.T) {
	t.Parallel()
	j := newJob(t, 9)
	j.grid = true
	j.addRendezvous(it.AnyPort)
	from, to := j.start(0, 1), j.start(8, 1)
	from.Avoid([]wire.Rank{2})
	j.start(2, 1)
	from.Send([]wire.Frame{request(from, to)})
	it.Await(t, to.frames)
	j.start(6, 1)
	if lost := it.Await(t, from.lost); lost != 8 {
		t.Fatalf("frames for rank %d were reported lost", lost)
	}
}

// Rank 0's detour leads by rank 1, whose own corners are 2 and 7.
func TestADetourIntoAnAbsentCornerIsReportedToItsSender(t *testing.T) {
	t.Parallel()
	for _, wasOnlySlow := range []bool{false, true} {
		j := newJob(t, 9)
		j.grid = true
		j.startAll()
		from, by, to, corners := j.ranks[0], j.ranks[1], j.ranks[8], []wire.Rank{2, 7}
		from.Avoid([]wire.Rank{2, 6})
		if wasOnlySlow {
			by.inbox.postItem(inboxItem{call: func() {
				for _, r := range corners {
					by.forwarder.routes.Avoid(r, true)
				}
			}})
		} else {
			by.Avoid(corners)
		}
		from.Send([]wire.Frame{request(from, to)})
		it.Await(t, to.frames)
		by.Avoid(corners)
		if lost := it.Await(t, from.lost); lost != 8 {
			t.Fatalf("frames for rank %d were reported lost", lost)
		}
	}
}

func TestAFrozenCornerIsLeftAndItsFramesAreReportedLost(t *testing.T) {
	t.Parallel()
	j := newJob(t, 9)
	j.grid = true
	j.startAll()
	frozen, thaw := make(chan struct{}), make(chan struct{})
	defer close(thaw)
	go j.ranks[2].inbox.postItem(inboxItem{call: func() { close(frozen); <-thaw }})
	<-frozen
	from, to := j.ranks[0], j.ranks[8]
	from.Send([]wire.Frame{request(from, to), request(from, j.ranks[7])})
	if lost := it.Await(t, from.lost); lost != 8 {
		t.Fatalf("frames for rank %d were reported lost", lost)
	}
	from.Send([]wire.Frame{request(from, to)})
	if f := it.Await(t, to.frames); f.From != from.Peer {
		t.Errorf("a frame came from %v", f.From)
	}
}

func TestCornersAreSlowOnlyIfFewAre(t *testing.T) {
	for _, test := range []struct{ corners, late, slow int }{{4, 2, 2}, {6, 3, 3}, {62, 7, 7}, {62, 20, 0}} {
		m := newDelayMeter(&clock{now: 2 * time.Second}, &roster{neighbours: make([]*peer, test.corners)}, nil, func() {})
		for i := range m.corners {
			if m.corners[i].pingedAt = time.Second; i < test.late {
				m.corners[i].awaited = new(link)
			}
		}
		m.judge()
		if slow := slices.DeleteFunc(m.corners, func(d delay) bool { return !d.slow }); len(slow) != test.slow {
			t.Errorf("%+v: %d are slow", test, len(slow))
		}
	}
}
