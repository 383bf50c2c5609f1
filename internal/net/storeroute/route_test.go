package storeroute

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/limits"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// bucket is a store in memory, whose requests take as long as S3's.
type bucket struct {
	store.Store
	objects          sync.Map
	reads, writes    atomic.Int64
	reading, writing gauge
	stall            atomic.Int64  // how much longer the next read takes
	slowWrites       time.Duration // how much longer each takes
	// spoil, if set, changes each object as it is written. Nil loses it.
	spoil atomic.Pointer[func([]byte) []byte]
}

// gauge counts requests that are under way.
type gauge struct {
	mu        sync.Mutex
	now, most int
}

func (g *gauge) add(n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.now += n
	g.most = max(g.most, g.now)
}

func (b *bucket) URL(key string) string { return "memory://" + key }

func (b *bucket) Put(_ context.Context, key string, parts ...[]byte) error {
	b.writes.Add(1)
	b.writing.add(1)
	defer b.writing.add(-1)
	time.Sleep(40*time.Millisecond + b.slowWrites)
	data := bytes.Join(parts, nil)
	if spoil := b.spoil.Load(); spoil != nil {
		data = (*spoil)(data)
	}
	if data != nil {
		b.objects.Store(key, data)
	}
	return nil
}

// ReadOwn is how a store that holds back damaged bytes, as MinIO does, tells that from an outage.
func (b *bucket) ReadOwn(_ context.Context, key string, p []byte, offset int64) error {
	b.reading.add(1)
	defer b.reading.add(-1)
	time.Sleep(time.Duration(10+b.reads.Add(1)%50) * time.Millisecond) // so that reads overtake each other
	time.Sleep(time.Duration(b.stall.Swap(0)))
	data, ok := b.objects.Load(key)
	if !ok {
		return store.ErrNotFound
	}
	if len(data.([]byte)) == 0 {
		return store.ErrUnreadable
	}
	copy(p, data.([]byte)[offset:])
	return nil
}

// job is some workers, and the part of their coordinator that passes pointers on.
type job struct {
	t *testing.T
	bucket
	mu      sync.Mutex
	workers []*worker
	deaf    bool // it drops all pointers
	inline  int  // bytes
	attempt wire.Attempt
}

type worker struct {
	*Route
	wire.Peer
	stop   context.CancelFunc
	ended  chan error
	frames []wire.Frame
	lost   []wire.Rank
}

func newJob(t *testing.T, ranks int) *job {
	j := &job{t: t, workers: make([]*worker, ranks)}
	for r := range wire.Rank(ranks) {
		j.start(wire.Peer{Rank: r, Incarnation: 1})
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Requests that are under way take their time.
	return j
}

func (j *job) locked(f func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	f()
}

func (j *job) start(self wire.Peer) {
	ctx, stop := context.WithCancel(j.t.Context())
	w := &worker{Peer: self, stop: stop, ended: make(chan error, 1)}
	w.Route = New(Config{
		Job: 7, Self: self, Ranks: len(j.workers), Memory: 1 << 20,
		Key:     func(n int64) string { return fmt.Sprint(self, n) },
		Tell:    func(pointers []route.Pointer) { j.passOn(self, pointers) },
		Attempt: func() (a wire.Attempt) { j.locked(func() { a = j.attempt }); return a },
		Deliver: func(f wire.Frame) { j.locked(func() { w.frames = append(w.frames, f) }) },
		Lost:    func(r wire.Rank) { j.locked(func() { w.lost = append(w.lost, r) }) },
	})
	j.locked(func() { j.workers[self.Rank] = w })
	for _, other := range j.workers {
		if other != nil {
			w.Meet(other.Peer)
			other.Meet(self)
		}
	}
	go func() { w.ended <- w.Run(ctx, &j.bucket) }()
}

func (j *job) passOn(from wire.Peer, pointers []route.Pointer) {
	for _, p := range pointers {
		var to *worker
		j.locked(func() {
			if j.inline += len(p.Frames); !j.deaf {
				to = j.workers[p.Peer.Rank]
			}
		})
		if to != nil && to.Peer == p.Peer {
			p.Peer = from
			to.Hear([]route.Pointer{p})
		}
	}
}

func payload(from, to wire.Rank, seq, size int) []byte {
	return bytes.Repeat([]byte{byte(from), byte(to), byte(seq)}, size/3+1)[:size]
}

func (j *job) send(from, to wire.Rank, seq, size int) {
	f := wire.DataFrame{Seq: uint32(seq), Batch: payload(from, to, seq, size)}.Frame().Addressed(7, j.workers[from].Peer, j.workers[to].Peer)
	j.workers[from].Send(f, nil)
}

// settle returns once all that can arrive has.
func (j *job) settle() {
	time.Sleep(10 * time.Minute)
	synctest.Wait()
}

// expectLoss checks that both ends have been told of one, and that the route works afterwards.
func (j *job) expectLoss(from, to wire.Rank) {
	j.t.Helper()
	j.settle()
	if a, b := j.workers[from], j.workers[to]; !slices.Contains(a.lost, to) || !slices.Contains(b.lost, from) || len(b.frames) > 0 {
		j.t.Errorf("the sender has heard of losses with %v and the receiver with %v, which has %d frames", a.lost, b.lost, len(b.frames))
	}
	j.send(from, to, 0, 100)
	if j.settle(); len(j.workers[to].frames) != 1 {
		j.t.Errorf("%d frames have come since", len(j.workers[to].frames))
	}
}

func TestEveryWayIsShortAndEveryRankWritesForFew(t *testing.T) {
	for _, ranks := range []int{1, 2, 3, 16, 49, 64, 97, 256, 1000, 1399} {
		g, passing := newGraph(ranks), make([]int, ranks)
		for from := range wire.Rank(ranks) {
			receivers := map[wire.Rank]bool{}
			for to := range wire.Rank(ranks) {
				for at, hops := from, 0; at != to; hops++ {
					if hops == g.hops {
						t.Fatalf("%+v: %d is not reached from %d", g, to, from)
					}
					if at = g.next(at, to); hops == 0 {
						receivers[at] = true
					}
					passing[at]++
				}
			}
			if len(receivers) > g.degree {
				t.Fatalf("%+v: %d writes for %d ranks", g, from, len(receivers))
			}
		}
		if slices.Max(passing) > g.hops*ranks*3/2 {
			t.Errorf("%+v: %d ways lead through one rank", g, slices.Max(passing))
		}
	}
}

func TestFramesArriveWholeOnceAndInOrder(t *testing.T) {
	for ranks, sizes := range map[int][]int{5: {0, 3 << 20, 1, 300_000, 300_000, 0, 2000}, 70: {0, 9000, 1, 700}} {
		synctest.Test(t, func(t *testing.T) {
			j := newJob(t, ranks)
			for seq, size := range sizes {
				for from := range wire.Rank(ranks) {
					for step := range wire.Rank(ranks - 1) {
						f := wire.DataFrame{Seq: uint32(seq), Batch: payload(from, (from+1+step)%wire.Rank(ranks), seq, size)}.Frame()
						j.workers[from].Send(f.Addressed(7, j.workers[from].Peer, j.workers[(from+1+step)%wire.Rank(ranks)].Peer), nil)
					}
				}
				time.Sleep(30 * time.Millisecond)
			}
			j.settle()
			for _, w := range j.workers {
				next := make([]int, ranks)
				for _, f := range w.frames {
					seq := next[f.From.Rank]
					if next[f.From.Rank]++; f.To != w.Peer || int(f.Data().Seq) != seq || !bytes.Equal(f.Payload, payload(f.From.Rank, w.Rank, seq, sizes[seq])) {
						t.Fatalf("%v got frame %d of %d bytes from %v, not frame %d", w.Peer, f.Data().Seq, len(f.Payload), f.From, seq)
					}
				}
				if len(w.frames) != len(sizes)*(ranks-1) || len(w.lost) > 0 {
					t.Fatalf("%v got %d frames, and heard of losses with %v", w.Peer, len(w.frames), w.lost)
				}
			}
		})
	}
}

// Only a tenth of the pairs send, to spare the test's memory. They still use every lane.
func TestAThousandRanksStayWithinAPrefixsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranks, each, seconds = 1000, 100, 10
		j := newJob(t, ranks)
		for from := range wire.Rank(ranks) {
			go func() {
				time.Sleep(time.Duration(from) * time.Millisecond)
				for n := range wire.Rank(each) {
					j.send(from, (from+1+n*37%(ranks-1))%ranks, 0, 10)
					time.Sleep(seconds * time.Second / each)
				}
			}()
		}
		for began := time.Now(); time.Since(began) < seconds*time.Second+RoundTrip(ranks); {
			time.Sleep(time.Second)
			if reads, writes := j.reads.Swap(0), j.writes.Swap(0); reads > limits.PrefixReads || writes > limits.PrefixWrites/2 {
				t.Errorf("%d reads and %d writes in a second", reads, writes)
			}
		}
		j.locked(func() {
			total := 0
			for _, w := range j.workers {
				total += len(w.frames)
			}
			if total != ranks*each {
				t.Errorf("%d frames have come", total)
			}
		})
	})
}

func TestOnlyFramesWithoutDataPassTheCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJob(t, 2)
		j.send(0, 1, 0, 1)
		if j.settle(); j.inline > 0 {
			t.Errorf("%d bytes were in a pointer", j.inline)
		}
		j.send(0, 1, 1, 0)
		if j.settle(); j.writes.Load() != 1 || len(j.workers[1].frames) != 2 {
			t.Errorf("%d writes brought %d frames", j.writes.Load(), len(j.workers[1].frames))
		}
	})
}

func TestBothEndsAreToldOfEveryLoss(t *testing.T) {
	const ranks, from, to = 70, 3, 5
	between := newGraph(ranks).next(from, to)
	spoiled := func(spoil func([]byte) []byte) func(*job) {
		return func(j *job) {
			j.spoil.Store(&spoil)
			j.send(from, to, 0, 100)
			j.settle()
			j.spoil.Store(nil)
		}
	}
	unheard := func(then func(*job)) func(*job) {
		return func(j *job) {
			j.locked(func() { j.deaf = true })
			j.send(from, to, 0, 100)
			j.settle()
			j.locked(func() { j.deaf = false })
			then(j)
		}
	}
	dead := func(then func(*job)) func(*job) {
		return func(j *job) {
			j.workers[between].stop()
			j.send(from, to, 0, 100)
			j.settle()
			then(j)
		}
	}
	for name, lose := range map[string]func(*job){
		"an object is gone":       spoiled(func([]byte) []byte { return nil }),
		"an object is unreadable": spoiled(func(b []byte) []byte { return b[:0] }),
		"an object is damaged":    spoiled(func(b []byte) []byte { b[len(b)-1]++; return b }),
		"the writer reconnects":   unheard(func(j *job) { j.workers[from].Reconnected() }),
		"a later pointer comes":   unheard(func(j *job) { j.send(from, between, 0, 1) }),
		"the reader reconnects":   unheard(func(j *job) { j.send(between, from, 0, 1); j.workers[between].Reconnected() }),
		"a forwarder is replaced": dead(func(j *job) { j.start(wire.Peer{Rank: between, Incarnation: 2}) }),
		"a forwarder is absent": dead(func(j *job) {
			for _, w := range j.workers {
				w.Avoid([]wire.Rank{between})
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				j := newJob(t, ranks)
				lose(j)
				j.expectLoss(from, to)
			})
		})
	}
}

func TestAStoreThatLosesEverythingEndsTheRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJob(t, 2)
		j.spoil.Store(new(func([]byte) []byte { return nil }))
		for range mostLosses {
			j.send(0, 1, 0, 100)
			j.settle()
		}
		j.workers[1].stop()
		if _, ok := errors.AsType[*LossError](<-j.workers[1].ended); !ok {
			t.Error("it went on")
		}
	})
}

func TestFewLargeFramesAreHeldOnTheirWayToAndFromTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frames, size = 20, 4 << 20
		j := newJob(t, 2)
		for seq := range frames {
			j.send(0, 1, seq, size)
		}
		if j.settle(); len(j.workers[1].frames) != frames || j.writing.most > 2 || j.reading.most > 2 {
			t.Errorf("%d frames came, by %d writes and %d reads at once", len(j.workers[1].frames), j.writing.most, j.reading.most)
		}
	})
}

func TestOnlyRanksThatAnswerMakeTheRouteSlowAndAFewHardly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranks = 70
		j := newJob(t, ranks)
		latency := func(far int) time.Duration { return j.workers[0].Latency(func() int { return far }) }
		j.workers[1].stop()
		j.send(0, 1, 0, 100)
		if j.settle(); latency(1) != 0 {
			t.Errorf("a dead rank makes it %v", latency(1))
		}
		j.send(5, 0, 0, 100)
		time.Sleep(RoundTrip(ranks))
		if latency(0) != 0 || latency(1) == 0 || latency(1) > RoundTrip(ranks)*2/3 || latency(ranks-1) != RoundTrip(ranks) {
			t.Errorf("no rank makes it %v, one %v, and all %v", latency(0), latency(1), latency(ranks-1))
		}
	})
}

func TestFramesOfAnAttemptThatIsOverAreNotCarried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, now := newJob(t, 64), wire.Attempt{Round: 1, Number: 1}
		j.locked(func() { j.attempt = now })
		var left atomic.Int64
		for _, attempt := range []wire.Attempt{{Round: 1}, now, now.Next()} {
			f := wire.DataFrame{Batch: payload(0, 63, 0, 100)}.Frame().Addressed(7, j.workers[0].Peer, j.workers[63].Peer)
			f.Attempt = attempt
			j.workers[0].Send(f, func() { left.Add(1) })
		}
		j.settle()
		if got := j.workers[63].frames; len(got) != 2 || got[0].Attempt != now || left.Load() != 3 {
			t.Errorf("%d frames have come, and %d are let go", len(got), left.Load())
		}
	})
}

func TestAFrameWaitsForAnEarlierOneWhoseReadStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJob(t, 2)
		j.stall.Store(int64(5 * time.Second))
		for seq := range 2 {
			j.send(0, 1, seq, 100)
			time.Sleep(time.Second)
		}
		j.settle()
		if got := j.workers[1].frames; len(got) != 2 || got[0].Data().Seq != 0 {
			t.Errorf("%d frames have come, and the first is not the earliest", len(got))
		}
	})
}

func TestRanksThatAllBeginAtOnceStayWithinAPrefixsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranks = 1000
		j := newJob(t, ranks)
		for from, w := range j.workers {
			for n := range wire.Rank(w.graph.degree) {
				if to := (w.Rank*wire.Rank(w.graph.degree) + n) % ranks; to != w.Rank {
					j.send(wire.Rank(from), to, 0, 10)
				}
			}
		}
		if time.Sleep(time.Second / 2); j.reads.Load() == 0 || j.reads.Load() > limits.PrefixReads {
			t.Errorf("%d reads at once", j.reads.Load())
		}
	})
}

func TestCallsThatWereLeftForAFailedWorkerArriveWithoutBeingSentAgain(t *testing.T) {
	const ranks, from, to = 70, 3, 5
	between := newGraph(ranks).next(from, to)
	replace := func(j *job) { j.start(wire.Peer{Rank: between, Incarnation: 2}) }
	avoid := func(j *job) {
		for _, w := range j.workers {
			w.Avoid([]wire.Rank{between})
		}
	}
	for name, c := range map[string]struct {
		after time.Duration
		news  []func(*job)
		want  int
	}{
		"it is replaced":               {rescueTime / 2, []func(*job){replace}, 2},
		"it is absent, then replaced":  {rescueTime / 2, []func(*job){avoid, replace}, 2},
		"the object is being written":  {10 * time.Millisecond, []func(*job){replace}, 2},
		"it has long had time to pass": {2 * rescueTime, []func(*job){replace}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			j := newJob(t, ranks)
			j.workers[between].stop()
			sender := j.workers[from]
			for _, kind := range []wire.Kind{wire.Request, wire.Reply, wire.Query} {
				for _, receiver := range []wire.Rank{to, between} {
					sender.Send(wire.CallFrame{Kind: kind, Payload: []byte("four")}.Frame().Addressed(7, sender.Peer, j.workers[receiver].Peer), nil)
				}
			}
			time.Sleep(c.after)
			for _, tell := range c.news {
				tell(j)
			}
			time.Sleep(RoundTrip(ranks) - time.Millisecond)
			j.locked(func() {
				if slices.Contains(sender.lost, to) {
					t.Errorf("%s: a loss is reported before the calls can have ended", name)
				}
			})
			j.settle()
			if got := j.workers[to].frames; len(got) != c.want || len(j.workers[between].frames) > 0 || !slices.Contains(sender.lost, to) {
				t.Errorf("%s: %d frames have come, and the sender has heard of losses with %v", name, len(got), sender.lost)
			}
		})
	}
}

func TestASlowWriteHoldsUpTheNextSweepButNotTheRestOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranks = 40
		j := newJob(t, ranks)
		j.slowWrites = 10 * time.Second
		for seq := range 2 {
			for to := range wire.Rank(ranks - 1) {
				j.send(0, 1+to, seq, 10)
			}
			time.Sleep(time.Second)
		}
		j.locked(func() {
			if _, _, objects := Shape(ranks); objects <= 1 || float64(j.writes.Load()) != math.Ceil(objects) {
				t.Errorf("%d writes are under way, and a sweep takes %.1f", j.writes.Load(), objects)
			}
		})
	})
}
