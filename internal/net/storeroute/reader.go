package storeroute

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

const (
	// downloads at once are enough to fill a link, although each waits for its first byte.
	downloads = 16
	// A store is given up that has lost objects mostLosses times, at least lossGap apart, and kept none in between.
	mostLosses, lossGap = 5, 200 * time.Millisecond
)

// A LossError ends a route whose store keeps losing what is written to it.
type LossError struct{ URL, Fate string }

func (e *LossError) Error() string {
	return fmt.Sprintf("the store lost what workers sent through it %d times in a row: %s is %s", mostLosses, e.URL, e.Fate)
}

// reader follows pointers, many at a time, and takes each sender's frames in order. Ranges wait in the store, not here,
// while the frames that this rank passes on fill its memory. Those always leave, since writing waits for no reader.
type reader struct {
	*Route
	woken       chan struct{}
	memory      *semaphore.Weighted
	delivered   atomic.Int64
	deliveredAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	waiting []route.Pointer
	losses  int
	lostAt  time.Time
}

// sender is where one worker's pointers stand.
type sender struct {
	incarnation wire.Incarnation
	number      uint64        // of the last
	taken       chan struct{} // closed once that one's frames are
}

func newReader(r *Route) *reader {
	return &reader{Route: r, woken: make(chan struct{}, 1), memory: semaphore.NewWeighted(r.config.Memory)}
}

func (r *reader) add(p route.Pointer) {
	r.mu.Lock()
	r.waiting = append(r.waiting, p)
	r.mu.Unlock()
	wake(r.woken)
}

// roomFor returns the memory that a range is counted with. Two always fit, however large.
func (r *reader) roomFor(p route.Pointer) int64 { return min(p.Size, r.config.Memory/2) }

func (r *reader) run(ctx context.Context, g *errgroup.Group, s store.Store) error {
	senders, places := map[wire.Rank]sender{}, semaphore.NewWeighted(downloads)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-r.woken:
		}
		r.mu.Lock()
		pointers := r.waiting
		r.waiting = nil
		r.mu.Unlock()
		for _, p := range pointers {
			last := senders[p.Peer.Rank]
			if last.incarnation != p.Peer.Incarnation {
				last = sender{}
			}
			if p.Number != last.number+1 {
				r.miss(p)
			}
			this := sender{p.Peer.Incarnation, p.Number, make(chan struct{})}
			senders[p.Peer.Rank] = this
			// Room is taken in the order of the pointers, so no range waits for an earlier one that has none.
			room := r.roomFor(p)
			if err := errors.Join(r.memory.Acquire(ctx, room), places.Acquire(ctx, 1)); err != nil {
				return context.Cause(ctx)
			}
			g.Go(func() error {
				defer close(this.taken)
				data, err := r.fetch(ctx, s, p)
				places.Release(1)
				if last.taken != nil {
					<-last.taken
				}
				if err != nil || ctx.Err() != nil {
					return err
				}
				return r.unpack(data, func(*wire.Frame) bool { return true }, func() { r.memory.Release(room) })
			})
		}
	}
}

// miss tells a pointer's sender that frames of its have not arrived.
func (r *reader) miss(p route.Pointer) { r.config.Tell([]route.Pointer{{Peer: p.Peer, Missed: true}}) }

// fetch returns a pointer's frames, or none if the store has lost them. They are then sent again, as after a broken link.
func (r *reader) fetch(ctx context.Context, s store.Store, p route.Pointer) ([]byte, error) {
	if p.Key == "" {
		return p.Frames, nil
	}
	data, fate, err := read(ctx, s, p)
	switch {
	case err != nil:
		return nil, err
	case r.countLosses(fate != "") >= mostLosses:
		return nil, &LossError{s.URL(p.Key), fate}
	case fate != "":
		r.miss(p)
	}
	return data, nil
}

// read returns a pointer's range, or else what has become of it.
func read(ctx context.Context, s store.Store, p route.Pointer) (data []byte, fate string, _ error) {
	data = make([]byte, p.Size)
	switch err := store.ReadOwn(ctx, s, p.Key, data, p.Offset); {
	case errors.Is(err, store.ErrNotFound):
		return nil, "gone", nil
	case errors.Is(err, store.ErrShort), errors.Is(err, store.ErrUnreadable), err == nil && xxh3.Hash(data) != p.Sum:
		return nil, "corrupt", nil
	case err != nil:
		return nil, "", fmt.Errorf("exchanging through the store: %w", err)
	}
	return data, "", nil
}

// countLosses notes how a read has ended, and returns how often in a row objects have been lost.
func (r *reader) countLosses(lost bool) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !lost {
		r.losses = 0
	} else if time.Since(r.lostAt) >= lossGap {
		r.losses, r.lostAt = r.losses+1, time.Now()
	}
	return r.losses
}

// unpack delivers the wanted frames that are for this rank, and passes the others on. It has release called once data is no longer needed.
func (r *reader) unpack(data []byte, wanted func(*wire.Frame) bool, release func()) error {
	var users atomic.Int64
	users.Store(1)
	leave := func() {
		if users.Add(-1) == 0 {
			release()
		}
	}
	defer leave()
	for len(data) > 0 {
		f, rest, err := r.parse(data)
		switch data = rest; {
		case err != nil:
			return err
		case !wanted(&f):
		case f.To.Rank != r.config.Self.Rank:
			users.Add(1)
			r.Send(f, leave)
		case f.Kind == wire.Loss:
			r.receiveLoss(f.From.Rank, f.About().Rank)
		default:
			if f.Kind.HasData() {
				r.delivered.Add(int64(len(f.Payload)))
			}
			r.deliveredAt.Store(new(time.Now()))
			f.Payload = append(wire.Buffer(len(f.Payload))[:0], f.Payload...)
			r.config.Deliver(f)
		}
	}
	return nil
}

var errMalformed = errors.New("a worker has left something in the store that is not a frame of this job")

// parse returns the frame that data begins with, and the rest.
func (r *reader) parse(data []byte) (f wire.Frame, rest []byte, err error) {
	if len(data) < wire.EnvelopeSize {
		return f, nil, errMalformed
	}
	f, _, size, err := wire.ParseEnvelope((*[wire.EnvelopeSize]byte)(data))
	data = data[wire.EnvelopeSize:]
	highest := max(uint32(f.From.Rank), uint32(f.To.Rank), uint32(f.About().Rank))
	if err != nil || size > len(data) || f.Job != r.config.Job || highest >= uint32(r.config.Ranks) || f.Kind >= wire.FirstLinkKind && f.Kind != wire.Loss {
		return f, nil, errMalformed
	}
	f.Payload = data[:size:size]
	return f, data[size:], nil
}
