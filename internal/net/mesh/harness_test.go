package mesh

import (
	"bytes"
	"context"
	"testing"

	"lockstep/internal/net/rendezvous"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

const testJob wire.Job = 7

// job is some ranks in this process, and their services.
type job struct {
	t testing.TB
	it.Deployment
	rendezvous []string
	grid       bool
	shortcuts  bool
	ranks      []*rank
}

type rank struct {
	*Mesh
	wire.Peer
	stop   func()
	frames chan wire.Frame
	lost   chan wire.Rank
}

func newJob(t testing.TB, ranks int) *job {
	return &job{t: t, Deployment: it.New().WithRanks(ranks), ranks: make([]*rank, ranks)}
}

func (j *job) addRendezvous(address string) (stop func()) {
	address, stop = it.Serve(j.t, it.Must(rendezvous.New(j.Authority, rendezvous.Options{})).Serve, address, it.AnyPort)
	j.rendezvous = append(j.rendezvous, address)
	return stop
}

func (j *job) tryStart(r wire.Rank, incarnation wire.Incarnation) (*rank, error) {
	ctx, cancel := context.WithCancel(context.Background())
	j.t.Cleanup(cancel)
	credential := j.Worker(testJob, r, incarnation)
	k := &rank{Peer: credential.Name.Peer, frames: make(chan wire.Frame, 4096), lost: make(chan wire.Rank, 4096)}
	var err error
	k.Mesh, err = Start(ctx, Config{
		Credential: credential, Ranks: len(j.ranks), Grid: j.grid, Shortcuts: j.shortcuts, Rendezvous: j.rendezvous,
		Deliver: func(f wire.Frame) { k.frames <- f },
		Lost:    func(r wire.Rank) { k.lost <- r },
	})
	if err != nil {
		return nil, err
	}
	k.stop = func() { cancel(); _ = k.Wait() }
	j.t.Cleanup(k.stop)
	j.ranks[r] = k
	return k, nil
}

func (j *job) start(r wire.Rank, incarnation wire.Incarnation) *rank {
	return it.Must(j.tryStart(r, incarnation))
}

func (j *job) startAll() {
	if j.rendezvous == nil {
		j.addRendezvous(it.AnyPort)
	}
	for r := range j.ranks {
		j.start(wire.Rank(r), 1)
	}
	ctx, cancel := context.WithTimeout(context.Background(), it.Timeout)
	defer cancel()
	for _, k := range j.ranks {
		if err := k.Ready(ctx); err != nil {
			j.t.Fatalf("%v is not ready: %v", k.Peer, err)
		}
	}
}

func data(from, to wire.Peer, seq, size int) wire.Frame {
	payload := bytes.Repeat([]byte{byte(from.Rank), byte(to.Rank), byte(seq)}, size/3+1)[:size]
	return wire.DataFrame{Seq: uint32(seq), Batch: payload}.Frame().Addressed(testJob, from, to)
}

// allToAll has every rank send every other frames of these sizes, and checks
// that each arrives whole, once and in order.
func (j *job) allToAll(sizes ...int) {
	j.t.Helper()
	for _, from := range j.ranks {
		var frames []wire.Frame
		for seq, size := range sizes {
			for _, to := range j.ranks {
				if to != from {
					frames = append(frames, data(from.Peer, to.Peer, seq, size))
				}
			}
		}
		from.Send(frames)
	}
	for _, to := range j.ranks {
		next := make([]int, len(j.ranks))
		for range len(sizes) * (len(j.ranks) - 1) {
			f := it.Await(j.t, to.frames)
			seq := next[f.From.Rank]
			next[f.From.Rank]++
			want := data(j.ranks[f.From.Rank].Peer, to.Peer, seq, sizes[seq])
			if f.From != want.From || f.To != want.To || f.Data().Seq != want.Data().Seq || !bytes.Equal(f.Payload, want.Payload) {
				j.t.Fatalf("%v got frame %d of %d bytes from %v, not frame %d", to.Peer, f.Data().Seq, len(f.Payload), f.From, seq)
			}
		}
	}
}

func (j *job) total() (sum Stats) {
	for _, k := range j.ranks {
		s := k.Stats()
		sum.Links += s.Links
		sum.Direct += s.Direct
		sum.Forwarded += s.Forwarded
		sum.Relayed += s.Relayed
		sum.RendezvousMessages = max(sum.RendezvousMessages, s.RendezvousMessages)
	}
	return sum
}
