package exec

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// A shuffle sends each row of a rank's share to the ranks that need it.
//
// The frames that a rank sends another must be the same on every attempt,
// whatever the timing. So one goroutine sorts the rows, in order, into an
// outbox, and a second compresses and sends each outbox that is full.
type shuffle struct {
	*step
	side skew.Side
	scan *scan.Scan
	// seeks is the first row, or -1 if that is fetched with all that follow it.
	seeks int64

	outbox      *outbox
	full, empty chan *outbox
	// told has the bare keys that have been sent, or some of them.
	told *index.Set

	keys             key.Keys
	owners, doubtful []int32
	rows, to         []int32 // on their way to the outbox
	copied           int     // bytes of those that are copies
	count            spec.RowCount
}

// An outbox holds the rows and the bare keys that wait to be sent to each rank. Its size grows
// with the ranks, and a hot key can fill it for one of them, so that may take many messages.
type outbox struct {
	rows     *columnar.Scatter
	keys     [][][]byte // by rank and message
	keyBytes int
	last     bool
}

// newOutbox returns one whose messages have about so many bytes of rows at most, and as many of keys.
func newOutbox(ranks, messageBytes int) *outbox {
	o := &outbox{rows: columnar.NewScatter(ranks), keys: make([][][]byte, ranks)}
	o.rows.FrameBytes = messageBytes
	return o
}

func (o *outbox) size() int { return o.rows.Size() + o.keyBytes }

func (o *outbox) waits(to int) bool { return o.rows.Waits(to) || len(o.keys[to]) > 0 }

func (o *outbox) addKey(to int, bare []byte) {
	keys := o.keys[to]
	if len(keys) == 0 || len(keys[len(keys)-1]) >= o.rows.FrameBytes {
		keys = append(keys, nil)
	}
	keys[len(keys)-1] = append(keys[len(keys)-1], bare...)
	o.keys[to], o.keyBytes = keys, o.keyBytes+len(bare)
}

// take returns the next message that waits for a rank.
func (o *outbox) take(to int, compress bool) []byte {
	var keys []byte
	if len(o.keys[to]) > 0 {
		keys = o.keys[to][0]
		o.keys[to], o.keyBytes = slices.Delete(o.keys[to], 0, 1), o.keyBytes-len(keys)
	}
	if !o.rows.Waits(to) {
		return keyTrailer(keys)
	}
	return o.rows.Take(to, compress, keyTrailer(keys)...)
}

// newShuffle begins to scan some inputs. The caller must close its scan.
func (s *step) newShuffle(ctx context.Context, side skew.Side, inputs []*scan.Input) *shuffle {
	sh := &shuffle{
		step: s, side: side, seeks: -1, scan: scan.Start(ctx, inputs, s.rowOptions(s.Sizes.BatchRows, s.Sizes.BatchBytes, 1, true)),
		outbox: newOutbox(s.round.Ranks(), s.Sizes.BatchBytes), full: make(chan *outbox), empty: make(chan *outbox, 2),
	}
	if len(inputs) > 0 && inputs[0].Bytes == 0 && s.Phase != spec.Joining {
		sh.seeks = inputs[0].From
	}
	sh.empty <- newOutbox(s.round.Ranks(), s.Sizes.BatchBytes)
	return sh
}

// exchange runs the all-to-all. receive may be nil while replaying.
func (s *shuffle) exchange(ctx context.Context, receive receiveFunc) error {
	err := s.round.AllToAll(ctx, func(ctx context.Context, out *lockstep.Sender) error {
		stages, ctx := errgroup.WithContext(ctx)
		defer context.AfterFunc(ctx, s.scan.Cancel)()
		stages.Go(func() error { return s.read(ctx) })
		stages.Go(func() error { return s.send(ctx, out) })
		return stages.Wait()
	}, receive)
	s.result.Tables[s.side].Add(&s.count)
	return err
}

func (s *shuffle) read(ctx context.Context) (err error) {
	defer close(s.full)
	batch := columnar.NewBatch(s.tables[s.side].Schema)
	combined, sortCombined := combiner{seen: index.NewSet(0)}, func(b *columnar.Batch) error { return s.sort(ctx, b, s.count.Sent) }
	s.count.Read, err = s.scan.EachBatch(ctx, batch, func(first int64) error {
		if first == s.seeks {
			s.result.Seeking = time.Since(s.began)
		}
		s.round.Advance(int64(batch.Rows()))
		if s.side != skew.Build || !s.Job.Combines {
			return s.sort(ctx, batch, first)
		}
		s.tables[s.side].Format.Read(batch, &s.keys)
		if combined.add(batch, &s.keys, &s.count); combined.size() < max(s.Sizes.Lookup/2, s.Sizes.Combiner) {
			return nil
		}
		return combined.drain(sortCombined)
	})
	if err == nil {
		err = combined.drain(sortCombined)
	}
	if err != nil {
		return err
	}
	return s.handOver(ctx, true)
}

// sort routes a batch whose first row has that number in its table.
func (s *shuffle) sort(ctx context.Context, b *columnar.Batch, first int64) error {
	s.tables[s.side].Format.Read(b, &s.keys)
	n := len(s.keys.Hashes)
	s.owners, s.doubtful = slices.Grow(s.owners[:0], n)[:n], slices.Grow(s.doubtful[:0], n)[:n]
	self := int(s.round.Rank())
	for _, row := range s.routes.Owners(s.keys.Hashes, s.owners, s.doubtful) {
		if s.keys.Null[row] {
			continue
		}
		targets := s.routes.Of(s.side, s.keys.Hashes[row], first+int64(row), self)
		s.owners[row] = int32(targets.First)
		if targets.Count > 1 {
			if err := s.copyOut(ctx, b, row, targets); err != nil {
				return err
			}
		}
		if deciders := s.routes.Deciders(s.side, s.keys.Hashes[row]); deciders.Count > 0 {
			if err := s.tell(ctx, row, deciders); err != nil {
				return err
			}
		}
	}
	rejected := s.keys.Rejected
	for row, null := range s.keys.Null {
		if len(rejected) > 0 && int(rejected[0]) == row {
			rejected, s.count.Null, s.count.Outcomes.Rejected = rejected[1:], s.count.Null+1, s.count.Outcomes.Rejected+1
		} else if null {
			s.routeKeyless(int32(row), first+int64(row))
		} else {
			s.count.Keyed++
			s.rows, s.to = append(s.rows, int32(row)), append(s.to, s.owners[row])
		}
	}
	return s.flush(ctx, b)
}

// routeKeyless drops a row that can match nothing, unless the output has such rows.
// A probe row then stays where it is. A build row has to be held, so those are spread.
func (s *shuffle) routeKeyless(row int32, number int64) {
	s.count.Null++
	switch {
	case !s.Job.Unpaired(s.side).Unmatched:
		s.count.Outcomes.Unmatched++
	case s.side == skew.Probe:
		s.rows, s.to = append(s.rows, row), append(s.to, int32(s.round.Rank()))
	default:
		s.rows, s.to = append(s.rows, row), append(s.to, int32(s.routes.Anywhere(number)))
	}
}

// toldBytes bounds the bare keys that a shuffle remembers. If it forgets them, it only sends some twice.
const toldBytes = 4 * spec.MiB

// tell sends some ranks a row's bare key, unless they have had it.
func (s *shuffle) tell(ctx context.Context, row int32, deciders skew.Targets) error {
	if s.told == nil || s.told.Size() > toldBytes {
		s.told = index.NewSet(0)
	}
	if !s.told.AddRow(&s.keys, int(row)) {
		return nil
	}
	bare, _ := s.keys.Marshal(nil, []int32{row}, math.MaxInt)
	for i := range deciders.Count {
		s.outbox.addKey(s.routes.Nth(deciders, i), bare)
		if err := s.handOverIfFull(ctx); err != nil {
			return err
		}
	}
	return nil
}

// copyOut routes a row to all targets but the first. A row of megabytes may go
// to a thousand ranks, so copies are let out as they add up.
func (s *shuffle) copyOut(ctx context.Context, b *columnar.Batch, row int32, targets skew.Targets) error {
	size := b.RowSize(int(row))
	for i := 1; i < targets.Count; i++ {
		s.rows, s.to = append(s.rows, row), append(s.to, int32(s.routes.Nth(targets, i)))
		s.copied += size
		if s.copied >= s.Sizes.BatchBytes {
			if err := s.flush(ctx, b); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *shuffle) flush(ctx context.Context, b *columnar.Batch) error {
	s.outbox.rows.Add(b, s.rows, s.to)
	s.count.Sent += int64(len(s.rows))
	s.rows, s.to, s.copied = s.rows[:0], s.to[:0], 0
	return s.handOverIfFull(ctx)
}

func (s *shuffle) handOverIfFull(ctx context.Context) error {
	if s.outbox.size() < s.Sizes.Pending {
		return nil
	}
	return s.handOver(ctx, false)
}

// handOver swaps the outbox for the one that was sent last.
func (s *shuffle) handOver(ctx context.Context, last bool) error {
	s.outbox.last = last
	select {
	case s.full <- s.outbox:
		s.outbox = <-s.empty // send put it there before it took ours
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *shuffle) send(ctx context.Context, out *lockstep.Sender) error {
	for o := range s.full {
		for i := range s.round.Ranks() {
			for to := rotation(s.round, i); o.waits(int(to)); {
				message := o.take(int(to), s.Sizes.Compress && to != s.round.Rank())
				if err := send(ctx, out, to, message, o.last && !o.waits(int(to))); err != nil {
					return err
				}
			}
		}
		s.empty <- o
	}
	return nil
}
