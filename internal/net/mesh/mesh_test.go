package mesh

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

func TestEveryRankReachesEveryOther(t *testing.T) {
	for _, grid := range []bool{false, true} {
		for _, ranks := range []int{1, 2, 3, 7, 13} {
			t.Run(fmt.Sprintf("grid=%v/%d", grid, ranks), func(t *testing.T) {
				j := newJob(t, ranks)
				j.grid = grid
				j.startAll()
				j.allToAll(0, 1, 16<<10-wire.EnvelopeSize, 70_000, 5)
				s := j.total()
				if want := int64(ranks * (ranks - 1) * (70_006 + 16<<10 - wire.EnvelopeSize)); s.Direct+s.Forwarded != want || s.Relayed != 0 {
					t.Errorf("the routes carried %+v, not %d bytes", s, want)
				}
				if grid && ranks > 2 && s.Forwarded == 0 || s.RendezvousMessages > 50 {
					t.Errorf("the figures are %+v", s)
				}
			})
		}
	}
}

func TestFramesLargerThanTheWindowAreForwarded(t *testing.T) {
	j := newJob(t, 4)
	j.grid = true
	j.startAll()
	sizes := []int{maxWindow + 1, 10, maxWindow / 2, 10}
	for i, size := range sizes {
		j.ranks[0].Send([]wire.Frame{data(j.ranks[0].Peer, j.ranks[3].Peer, i, size)})
	}
	for i, size := range sizes {
		if f := it.Await(t, j.ranks[3].frames); !bytes.Equal(f.Payload, data(f.From, f.To, i, size).Payload) {
			t.Errorf("frame %d, of %d bytes, came in place %d", f.Data().Seq, len(f.Payload), i)
		}
	}
}

func TestAReplacementTakesOverItsRank(t *testing.T) {
	for _, grid := range []bool{false, true} {
		j := newJob(t, 7)
		j.grid = grid
		j.startAll()
		j.allToAll(100)
		old, sender := j.ranks[4], j.ranks[0]

		early := data(sender.Peer, wire.Peer{Rank: 4, Incarnation: 2}, 9, 100)
		sender.Send([]wire.Frame{early, data(sender.Peer, old.Peer, 8, 100)})
		if f := it.Await(t, j.start(4, 2).frames); f.Data().Seq != early.Data().Seq {
			t.Fatalf("the replacement got frame %d", f.Data().Seq)
		}
		if err := old.Wait(); !errors.Is(err, ErrSuperseded) {
			t.Fatalf("the old incarnation ended with %v", err)
		}
		if len(old.frames) > 0 {
			t.Fatal("a frame went to an incarnation that was known to be replaced")
		}
		if _, err := j.tryStart(4, 1); !errors.Is(err, ErrSuperseded) {
			t.Fatalf("an old incarnation started with %v", err)
		}
	}
}

func TestADeadForwarderIsReportedToBothEnds(t *testing.T) {
	j := newJob(t, 4)
	j.grid = true
	j.startAll()
	j.ranks[0].Send([]wire.Frame{data(j.ranks[0].Peer, j.ranks[3].Peer, 0, 10)})
	it.Await(t, j.ranks[3].frames)
	j.ranks[1].stop()
	j.start(1, 2)
	for it.Await(t, j.ranks[0].lost) != 3 {
	}
	for it.Await(t, j.ranks[3].lost) != 0 {
	}
}

func TestLinksOutliveTheRendezvousAndANewOneStartsEmpty(t *testing.T) {
	j := newJob(t, 5)
	stop := j.addRendezvous(it.AnyPort)
	j.startAll()
	stop()
	j.allToAll(100)

	j.ranks[2].stop()
	address := j.rendezvous[0]
	j.rendezvous = nil
	j.addRendezvous(address)
	j.start(2, 2)
	j.allToAll(100)
}

func TestASecondRendezvousTakesOver(t *testing.T) {
	j := newJob(t, 5)
	stop := j.addRendezvous(it.AnyPort)
	j.addRendezvous(it.AnyPort)
	j.startAll()
	stop()
	j.ranks[2].stop()
	j.start(2, 2)
	j.allToAll(100)
}

func TestFramesGoRoundADeadCorner(t *testing.T) {
	j := newJob(t, 4)
	j.grid = true
	j.startAll()
	from, corner, to := j.ranks[0], j.ranks[1], j.ranks[3]
	from.Send([]wire.Frame{data(from.Peer, to.Peer, 0, 10)})
	it.Await(t, to.frames)
	corner.stop()
	for it.Await(t, from.lost) != to.Rank {
	}
	from.Send([]wire.Frame{data(from.Peer, to.Peer, 1, 10)})
	it.Await(t, to.frames)
}

func TestOneRankOfEachPairLeads(t *testing.T) {
	for a := range wire.Rank(130) {
		for b := range a {
			if leads(a, b) == leads(b, a) {
				t.Fatalf("neither or both of %d and %d lead", a, b)
			}
		}
	}
}

// BenchmarkLink times both ends of one link over loopback.
func BenchmarkLink(b *testing.B) {
	for _, size := range []int{0, 1 << 10, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			j := newJob(b, 2)
			j.startAll()
			burst := slices.Repeat([]wire.Frame{data(j.ranks[0].Peer, j.ranks[1].Peer, 0, size)}, 32)
			b.SetBytes(int64(len(burst) * size))
			for b.Loop() {
				j.ranks[0].Send(burst)
				for range burst {
					wire.Recycle((<-j.ranks[1].frames).Payload)
				}
			}
			b.ReportMetric(float64(b.N*len(burst))/b.Elapsed().Seconds(), "frames/s")
		})
	}
}

func TestOnlyTheLargestFullMeshesDoWithoutSomeRendezvous(t *testing.T) {
	for _, c := range []struct {
		Config
		want int
	}{{Config{Ranks: 1000}, 3}, {Config{Ranks: 990}, 9}, {Config{Ranks: 4000, Grid: true}, 9}} {
		c.Rendezvous = make([]string, 9)
		if got := len(c.affordableRendezvous()); got != c.want {
			t.Errorf("%d ranks use %d of nine", c.Ranks, got)
		}
	}
}
