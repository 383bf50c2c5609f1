package shuffle

import (
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// A load is an outbox that is full, or has the last of a morsel's rows.
type load struct {
	*outbox
	morsel split.Span
	stay   int // the morsel's
	last   bool
	// These are of the whole morsel, if it is the last.
	count    Count
	bareSums bareSums
}

// bareSums has, by bucket, the sum of the hashes of a morsel's bare keys. It is nil if there are none. A Reflagging is
// for only some buckets, so each is given its own part of the KeyBalance.
type bareSums []uint64

func (b bareSums) of(partition int, buckets mask) (sum uint64) {
	for i := 0; b != nil && i < place.Cut; i++ {
		if buckets>>i&1 != 0 {
			sum += b[partition*place.Cut+i]
		}
	}
	return sum
}

// A sorter routes each row of a morsel to the partitions that need it. One goroutine does
// that, in order, since the pieces must be the same whoever makes them and whatever the timing.
type sorter struct {
	*Set
	fill *Fill

	load
	full  chan<- load
	empty <-chan *outbox
	// told has the bare keys that have been sent, or some of them.
	told *index.Set
	// toldRoom bounds those, and forgot says that it has had to.
	toldRoom int
	forgot   bool
	// toldSum is the key.Keys.Sum of all that have been sent, with KeysOnly.
	toldSum uint64

	keys             key.Keys
	bare             []byte
	owners, doubtful []int32
	rows, to         []int32 // on their way to the outbox
	copied           int     // bytes of those that are copies
	routed           columnar.Batch
	packer           Packer
}

// sortMorsels reads some morsels in order. Meanwhile unload must empty each load, which takes as long if it compresses.
func (f *Fill) sortMorsels(ctx context.Context, morsels []Morsel, unasked bool, unload func(context.Context, load) error) error {
	full, empty := make(chan load), make(chan *outbox, 2)
	s := &sorter{Set: f.Set, fill: f, full: full, empty: empty}
	s.outbox = newOutbox(s.Partitions, f.Sizes.Piece)
	empty <- newOutbox(s.Partitions, f.Sizes.Piece)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(full)
		for _, m := range morsels {
			s.load, s.told, s.toldSum = load{outbox: s.outbox, morsel: m.Span, stay: m.Stay}, nil, 0
			if err := s.read(ctx, m, unasked); err != nil {
				return err
			}
		}
		return nil
	})
	stages.Go(func() error {
		for l := range full {
			if err := unload(ctx, l); err != nil {
				return err
			}
			empty <- l.outbox
		}
		return nil
	})
	return stages.Wait()
}

func (s *sorter) read(ctx context.Context, m Morsel, unasked bool) error {
	if s.toldRoom, s.forgot = toldBytes, false; m.Asked != 0 { // To compare that, it must remember what the lookup did.
		s.toldRoom = max(toldBytes, int(s.fill.Sizes.Wave))
	}
	// Whoever reads the morsel must make the same pieces, which they do only if they forget nothing.
	if s.fill.KeysOnly && m.Keys != nil && index.SizeOf(m.Keys) <= s.toldRoom {
		return s.tellKept(ctx, m)
	}
	reading, release := context.WithCancel(ctx)
	defer release()
	rows, err := m.Open(reading, unasked)
	if err != nil {
		return err
	}
	next := m.From
	want, take := op.Want{Last: true}, func(b op.Batch) error { return s.sort(ctx, b, next) }
	combined, sortCombined := combiner{}, func(b *columnar.Batch) error { return s.sort(ctx, op.Batch{Batch: b}, s.count.Sent) }
	switch {
	case s.fill.KeysOnly:
		format := s.Format.KeysOnly()
		want, take = op.Want{Fields: s.Format.Fields}, func(b op.Batch) error {
			b.Keys(format, &s.keys)
			return s.tellAll(ctx)
		}
	case s.Combines:
		combined.seen, take = index.NewSet(0), func(b op.Batch) error {
			b.Keys(s.Format, &s.keys)
			if combined.add(b.Batch, &s.keys, &s.count); combined.size() < s.fill.Sizes.Combiner {
				return nil
			}
			return combined.drain(sortCombined)
		}
	}
	if unasked {
		want.Progress = s.fill.Progress
	}
	err = rows.Read(reading, want, op.Consumer{
		Take: func(b op.Batch) error {
			defer func() { next += int64(b.Rows()) }()
			return take(b)
		},
		Done: func() error { return combined.drain(sortCombined) },
	})
	if err != nil {
		return err
	}
	return s.finish(ctx, m)
}

var errOtherKeys = errors.New("a morsel has told other keys than it had asked for")

// finish hands over a morsel's last load. No fetch of the morsel ends without that.
func (s *sorter) finish(ctx context.Context, m Morsel) error {
	if m.Asked != 0 && !s.forgot && s.toldSum != m.Asked {
		return errOtherKeys
	}
	s.count.Read, s.last = m.Rows(), true
	return s.handOver(ctx)
}

// sort routes a batch whose first row has some number. The numbers only spread rows that may go to several partitions.
func (s *sorter) sort(ctx context.Context, b op.Batch, first int64) error {
	b.Keys(s.Format, &s.keys)
	s.countDue()
	n := len(s.keys.Hashes)
	s.owners, s.doubtful = slices.Grow(s.owners[:0], n)[:n], slices.Grow(s.doubtful[:0], n)[:n]
	for _, row := range s.Routes.Owners(s.keys.Hashes, s.owners, s.doubtful) {
		if s.keys.Null[row] {
			continue
		}
		targets := s.Routes.Of(s.Side, s.keys.Hashes[row], first+int64(row), s.stay)
		s.owners[row] = int32(targets.First)
		if targets.Count > 1 {
			if err := s.copyOut(ctx, b.Batch, row, targets); err != nil {
				return err
			}
		}
		if deciders := s.Routes.Deciders(s.Side, s.keys.Hashes[row]); deciders.Count > 0 && s.remember(row) {
			if err := s.tell(ctx, &s.keys, row, deciders); err != nil {
				return err
			}
		}
	}
	if !slices.Contains(s.keys.Null, true) {
		s.rows, s.to, s.count.Keyed = append(s.rows, expr.All(n)...), append(s.to, s.owners...), s.count.Keyed+int64(n)
		return s.flush(ctx, b.Batch)
	}
	rejected := s.keys.Rejected
	for row, null := range s.keys.Null {
		if len(rejected) > 0 && int(rejected[0]) == row {
			rejected, s.count.Null, s.count.Rejected = rejected[1:], s.count.Null+1, s.count.Rejected+1
		} else if null {
			s.routeKeyless(int32(row), first+int64(row))
		} else {
			s.count.Keyed++
			s.rows, s.to = append(s.rows, int32(row)), append(s.to, s.owners[row])
		}
	}
	return s.flush(ctx, b.Batch)
}

// countDue counts the rows of a batch that must arrive. It goes by what has come, and not by what is routed, since
// behind a filter no other count would miss a row.
func (s *sorter) countDue() {
	due := len(s.keys.Hashes) - len(s.keys.Rejected)
	if !s.KeepsNull {
		due = 0
		for _, null := range s.keys.Null {
			due += mem.Bit(!null)
		}
	}
	s.count.Sent, s.count.KeyBalance = s.count.Sent+int64(due), s.count.KeyBalance+s.keys.Sum()
}

// routeKeyless drops a row that can match nothing, unless the set has such rows.
// A probe row then stays where it is. A build row has to be held, so those are spread.
func (s *sorter) routeKeyless(row int32, number int64) {
	s.count.Null++
	switch {
	case !s.KeepsNull:
		s.count.Unmatched++
	case s.Side == skew.Probe:
		s.rows, s.to = append(s.rows, row), append(s.to, int32(s.stay))
	default:
		s.rows, s.to = append(s.rows, row), append(s.to, int32(s.Routes.Anywhere(number)))
	}
}

// toldBytes bounds the bare keys that a sorter remembers. If it forgets them, it only sends some twice.
const toldBytes = 4 * mib

// remember notes a row's key, and reports whether it is new.
func (s *sorter) remember(row int32) bool {
	if s.told == nil || s.told.Size() > s.toldRoom {
		s.told, s.forgot = index.NewSet(0), s.told != nil
	}
	return s.told.AddRow(&s.keys, int(row))
}

// tell gives some partitions a row's bare key.
func (s *sorter) tell(ctx context.Context, keys *key.Keys, row int32, partitions ...skew.Targets) error {
	s.bare, _ = keys.Marshal(s.bare[:0], []int32{row}, math.MaxInt)
	if s.bareSums == nil {
		s.bareSums = make(bareSums, s.Partitions*place.Cut)
	}
	for _, targets := range partitions {
		for i := range targets.Count {
			to, hash := s.Routes.Nth(targets, i), keys.Hashes[row]
			s.bareSums[to*place.Cut+s.BucketOf(hash)] += hash
			s.outbox.addKey(to, s.bare)
			if err := s.handOverIfFull(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// tellAll sends the keys of a batch wherever its rows or their bare keys would go.
func (s *sorter) tellAll(ctx context.Context) error {
	for row, null := range s.keys.Null {
		if null || !s.remember(int32(row)) {
			continue
		}
		if err := s.tellAsAsked(ctx, &s.keys, row); err != nil {
			return err
		}
	}
	return nil
}

// tellKept is read for a morsel whose distinct keys are at hand.
func (s *sorter) tellKept(ctx context.Context, m Morsel) error {
	for row := range m.Keys.Hashes {
		if err := s.tellAsAsked(ctx, m.Keys, row); err != nil {
			return err
		}
	}
	return s.finish(ctx, m)
}

func (s *sorter) tellAsAsked(ctx context.Context, keys *key.Keys, row int) error {
	hash := keys.Hashes[row]
	s.toldSum += hash
	answering, deciding := s.Routes.Hearers(hash, s.stay)
	return s.tell(ctx, keys, int32(row), answering, deciding)
}

// copyOut routes a row to all targets but the first. A row of megabytes may go
// to a thousand partitions, so copies are let out as they add up.
func (s *sorter) copyOut(ctx context.Context, b *columnar.Batch, row int32, targets skew.Targets) error {
	size, copies := b.RowSize(int(row)), targets.Count-1
	s.count.Sent, s.count.KeyBalance = s.count.Sent+int64(copies), s.count.KeyBalance+uint64(copies)*s.keys.Hashes[row]
	for i := 1; i < targets.Count; i++ {
		s.rows, s.to = append(s.rows, row), append(s.to, int32(s.Routes.Nth(targets, i)))
		s.copied += size
		if s.copied >= s.fill.Sizes.Piece {
			if err := s.flush(ctx, b); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sorter) flush(ctx context.Context, b *columnar.Batch) error {
	rows := s.rows
	if s.Layout != nil && !slices.Equal(rows, expr.All(b.Rows())) { // A filter may have left few to pack.
		b, rows = op.Take(&s.routed, b, rows), expr.All(len(rows))
	}
	b, err := s.packer.Pack(s.Set, b)
	if err != nil {
		return err
	}
	s.outbox.rows.Add(b, rows, s.to)
	s.rows, s.to, s.copied = s.rows[:0], s.to[:0], 0
	return s.handOverIfFull(ctx)
}

func (s *sorter) handOverIfFull(ctx context.Context) error {
	if s.outbox.size() < s.fill.Sizes.Pending {
		return nil
	}
	return s.handOver(ctx)
}

// handOver swaps the outbox for the one that was emptied last.
func (s *sorter) handOver(ctx context.Context) error {
	select {
	case s.full <- s.load:
		s.outbox = <-s.empty // It was put there before ours was taken.
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
