package fault

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// retryInterval is how often a fault that has found no victim looks for one.
const retryInterval = 10 * time.Millisecond

// Victim is a process that a fault can be injected into.
type Victim interface {
	Rank() wire.Rank
	// Alive is false once it has been killed.
	Alive() bool
}

// Lab is what a Runner injects faults into.
type Lab[V Victim] interface {
	// Live returns the processes of a role, newest first.
	Live(identity.Role) []V
	// Inject applies f to the victims, or to the whole lab if f.Everywhere.
	Inject(f Fault, victims []V)
}

// Runner injects the faults of a schedule.
type Runner[V Victim] struct {
	lab Lab[V]

	mu    sync.Mutex
	armed []*armed[V]
}

type armed[V Victim] struct {
	trigger Trigger
	moment  event.Moment
	self    bool
	seen    int
	fire    func(writer V)
}

// Run starts on a schedule, and goes on until ctx ends. Faults that affect the whole
// lab and have no trigger or delay are injected before it returns.
func Run[V Victim](ctx context.Context, s Schedule, lab Lab[V]) *Runner[V] {
	r := &Runner[V]{lab: lab}
	for i, f := range s.All() {
		rng := rand.New(rand.NewPCG(s.Seed, uint64(i)+1))
		fire := func(writer V) { r.fire(ctx, f, writer, rng) }
		switch {
		case f.On != nil:
			r.armed = append(r.armed, &armed[V]{trigger: *f.On, moment: s.moment(f.On), self: f.Self, fire: fire})
		case f.At == 0 && f.Every == 0 && f.Everywhere():
			lab.Inject(f, nil)
		default:
			fire(*new(V))
		}
	}
	return r
}

// Observe tells r of an event and of who wrote it. The faults that it triggers with no
// delay are injected before it returns, in the order of the schedule, if they find a victim.
func (r *Runner[V]) Observe(e *event.Event, writer V) {
	for _, a := range r.takeTriggered(e, writer) {
		a.fire(writer)
	}
}

func (r *Runner[V]) takeTriggered(e *event.Event, writer V) (triggered []*armed[V]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.armed = slices.DeleteFunc(r.armed, func(a *armed[V]) bool {
		if a.moment != e.Pause || !a.trigger.matches(e) {
			return false
		}
		// A process may write more events before a kill reaches it. Those must not use up a fault that is meant for their writer.
		if a.seen++; a.seen < a.trigger.Nth || a.self && !writer.Alive() {
			return false
		}
		triggered = append(triggered, a)
		return true
	})
	return triggered
}

func (t Trigger) matches(e *event.Event) bool {
	return t.Event == e.Kind && strings.Contains(e.Reason, t.Reason) &&
		(t.Round == nil || *t.Round == e.Round) && (t.Rank == nil || *t.Rank == e.Rank)
}

// fire injects f now if it is due, and leaves any waiting to a goroutine.
func (r *Runner[V]) fire(ctx context.Context, f Fault, writer V, rng *rand.Rand) {
	injected := 0
	try := func() (wait time.Duration, again bool) {
		began, victims := time.Now(), []V{writer}
		if !f.Self {
			victims = Choose(f, r.lab, rng)
		}
		if len(victims) == 0 && !f.Everywhere() {
			return retryInterval, true
		}
		r.lab.Inject(f, victims)
		injected++
		return time.Duration(f.Every) - time.Since(began), f.Every != 0 && injected != f.Times
	}
	wait, again := time.Duration(f.At), true
	if wait == 0 && ctx.Err() == nil {
		wait, again = try()
	}
	go func() {
		for ; again; wait, again = try() {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return
			}
		}
	}()
}

// Everywhere reports whether f affects the lab as a whole.
func (f Fault) Everywhere() bool {
	return f.Do == Blackhole || f.Do == Flush && !f.Self && f.Ranks == nil && f.Count == 0 && f.Share == 0
}

// Choose returns the victims of f among those that are alive now.
func Choose[V Victim](f Fault, lab Lab[V], rng *rand.Rand) []V {
	if f.Everywhere() {
		return nil
	}
	live := lab.Live(cmp.Or(f.Role, identity.Worker))
	if f.Ranks != nil {
		var named []V
		for _, rank := range f.Ranks {
			if i := slices.IndexFunc(live, func(v V) bool { return v.Rank() == rank }); i >= 0 {
				named = append(named, live[i])
			}
		}
		return named
	}
	count := cmp.Or(f.Count, int(math.Ceil(f.Share*float64(len(live))-1e-9)))
	if count == 0 && f.Do == ReuseAddress {
		count = 2 // with one, the next worker is of the same rank
	}
	if f.Role != identity.Coordinator {
		// Sorted first, so that a seed picks the same ranks whichever started first.
		slices.SortStableFunc(live, func(a, b V) int { return cmp.Compare(a.Rank(), b.Rank()) })
		rng.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	}
	return live[:min(max(count, 1), len(live))]
}
