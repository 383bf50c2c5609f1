package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/huge"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// A wave is a part of a rank's probe rows whose keys are looked up together.
type wave struct {
	*step
	inputs []*scan.Input
	rows   int64
	memory *memory.Reservation
	count  spec.RowCount

	keys     *index.Set // nil once the requests are sent
	distinct int
	keyOf    []int32 // by row
	// asked has, by owner, the numbers of the keys that it was asked for, in order.
	asked [][]int32
	// checksums are those of the requests, by owner.
	checksums []uint32
	answers   partners
	// answered flags the keys that have a partner.
	answered index.Bitset
}

// rejected stands for the key of a row that does not pass the filter.
const rejected = index.None - 1

// hold raises the wave's reservation to some bytes, and waits for earlier waves to free those.
// The largest wave may exceed the pool, and then holds all of it.
func (w *wave) hold(ctx context.Context, bytes int) error {
	if int64(bytes) > w.Sizes.LargestWave() {
		return leaving(spec.NoRoom)
	}
	return w.memory.Hold(ctx, min(int64(bytes), w.Sizes.Lookup))
}

// release frees all that the wave holds.
func (w *wave) release() {
	scan.Release(w.inputs...)
	w.memory.Release()
	*w = wave{}
}

func (w *wave) readKeys(ctx context.Context) (err error) {
	if err := w.hold(ctx, 4*int(w.rows)); err != nil {
		return err
	}
	t := w.tables[skew.Probe]
	reading := t.Keys(ctx, w.inputs, w.keyOptions(1))
	defer reading.Close()
	w.keys, w.keyOf = index.NewSet(min(int(w.rows), w.Distinct+w.Distinct/8)), huge.Make[int32](0, int(w.rows))
	batch, format := t.KeyBatch()
	var keys key.Keys
	w.count.Read, err = reading.EachBatch(ctx, batch, func(int64) error {
		format.Read(batch, &keys)
		w.keyOf = w.keys.Add(w.keyOf, &keys)
		for _, row := range keys.Rejected {
			w.keyOf[len(w.keyOf)-batch.Rows()+int(row)] = rejected
		}
		w.count.Outcomes.Rejected += int64(len(keys.Rejected))
		return w.hold(ctx, 4*int(w.rows)+w.keys.Size())
	})
	for _, number := range w.keyOf {
		w.count.Null += int64(uint32(number) >> 31) // index.None, or rejected
	}
	w.count.Keyed, w.distinct = int64(len(w.keyOf))-w.count.Null, w.keys.Len()
	return err
}

// request sends each key to its owner. A key with a grid goes where a probe row
// would: to one column, which has each of the key's build rows once.
func (w *wave) request(ctx context.Context, out *lockstep.Sender) error {
	keys, self, ranks := &w.keys.Keys, int(w.round.Rank()), w.round.Ranks()
	w.keys, w.asked, w.checksums = nil, make([][]int32, ranks), make([]uint32, ranks)
	bare := make([][]int32, ranks)
	for owner := range w.asked {
		w.asked[owner] = make([]int32, 0, len(keys.Hashes)/ranks*9/8+16)
	}
	for number, hash := range keys.Hashes {
		targets := w.routes.Of(skew.Probe, hash, int64(self), self)
		for i := range targets.Count {
			owner := w.routes.Nth(targets, i)
			w.asked[owner] = append(w.asked[owner], int32(number))
		}
		deciders := w.routes.Deciders(skew.Probe, hash)
		for i := range deciders.Count {
			to := w.routes.Nth(deciders, i)
			bare[to] = append(bare[to], int32(number))
		}
	}
	var body, trailer []byte
	for i := range ranks {
		owner := rotation(w.round, i)
		for asked, told, last := w.asked[owner], bare[owner], false; !last; {
			body, asked = keys.Marshal(body[:0], asked, w.Sizes.Message)
			trailer, told = keys.Marshal(trailer[:0], told, w.Sizes.Message-len(body))
			last = len(asked)+len(told) == 0
			message := slices.Concat(body, appendNumber(keyTrailer(trailer), len(w.asked[owner]), last))
			w.checksums[owner] = addToChecksum(w.checksums[owner], message)
			if err := send(ctx, out, owner, message, last); err != nil {
				return err
			}
		}
	}
	return nil
}

// collect receives the answers, unless mine ends first. It may leave some unread.
func (w *wave) collect(ctx, mine context.Context, in *lockstep.Receiver) error {
	if w.asked == nil {
		return nil // This rank is no asker.
	}
	const margin = 1.1
	schema, limit := w.answerSchema(), int(w.Sizes.LargestWave())
	columns := upTo[int](len(schema.Leaves) - 1)
	room := huge.Make[byte](0, min(int(margin*float64(w.distinct)*w.Job.RowBytes[skew.Build]), limit))
	w.answers, w.answered = partners{rows: columnar.NewRowStore(schema, columns, room), padding: int32(w.distinct)}, index.NewBitset(w.distinct)
	w.answers.rows.Limit(limit)

	c := collector{wave: w, batch: columnar.NewBatch(schema), keyOf: make([]int32, 0, w.distinct+1), got: make([]int, len(w.asked))}
	add := func(owner lockstep.Rank, message []byte) error { return c.add(mine, owner, message) }
	if err := lockstep.EachBatch(add)(ctx, in); err != nil {
		return err
	}
	return c.finish()
}

// A collector adds answers to a wave.
type collector struct {
	*wave
	batch    *columnar.Batch
	keyOf    []int32 // by answer
	got      []int   // answers, by owner
	complete int     // owners that have sent all of theirs
}

func (c *collector) add(ctx context.Context, owner lockstep.Rank, message []byte) error {
	c.batch.Reset()
	rest, count, countErr := cutNumber(message)
	frame, checksum, err := cutNumber(rest)
	if err = cmp.Or(countErr, err); err == nil {
		err = c.batch.AppendFrame(frame)
	}
	if err != nil {
		return fmt.Errorf("reading rank %d's answers: %w", owner, err)
	}
	c.got[owner] += c.batch.Rows()
	if count != noNumber {
		if count != c.got[owner] {
			return lockstep.Fatal(fmt.Errorf("%d answers were sent by rank %d, but %d were received", count, owner, c.got[owner]))
		}
		if uint32(checksum) != c.checksums[owner] {
			return lockstep.Fatal(fmt.Errorf("rank %d has answered other keys than it was asked for", owner))
		}
		c.complete++
	}
	before := len(c.keyOf)
	for _, position := range columnar.Values[int32](&c.batch.Columns[len(c.batch.Columns)-1]) {
		c.keyOf = append(c.keyOf, c.asked[owner][position])
	}
	c.answered.Set(c.keyOf[before:]...)
	if !c.Job.How.Pairs() {
		c.keyOf = c.keyOf[:before]
		return nil
	}
	const perAnswer = 16 // for its key and its place in a group
	if err := c.hold(ctx, 4*int(c.rows)+c.answers.rows.Size()+c.batch.Size()+perAnswer*len(c.keyOf)); err != nil {
		return err
	}
	return lockstep.Fatal(c.answers.append(c.batch))
}

func (c *collector) finish() error {
	if c.complete < len(c.asked) {
		return leaving(spec.Unanswered)
	}
	p := &c.answers
	if c.Job.Unpaired(skew.Probe).Any() {
		c.keyOf = append(c.keyOf, p.padding)
		if err := p.append(nullRow(c.answerSchema())); err != nil {
			return lockstep.Fatal(err)
		}
	}
	p.groups, c.asked = index.NewGroups(c.keyOf, int(p.padding)+1, []index.Range{{To: int32(len(c.keyOf))}}), nil
	return nil
}

// write reads the wave in full, and writes its matches. It does so even if there are
// none, so that a damaged file fails the job whatever its keys.
func (w *wave) write(ctx context.Context, out *output, matched *atomic.Int64) error {
	switch {
	case w.round.Replaying() || w.rows == 0:
		return nil
	case !w.Job.Writes(skew.Probe):
		for _, number := range w.keyOf {
			if number != rejected {
				w.count.Outcomes.Count(w.answered.Has(number), 1)
			}
		}
		w.round.Advance(w.rows)
		matched.Add(w.rows)
		return nil
	}
	rows := scan.Start(ctx, w.inputs, w.scanOptions(out))
	defer rows.Close()
	return out.match(ctx, &w.answers, func(ctx context.Context, m *matcher) error {
		defer context.AfterFunc(ctx, rows.Cancel)()
		return rows.EachSegment(func(s *scan.Segment) error { return w.matchSegment(ctx, m, s, matched) })
	})
}

// matchSegment writes the matches of one segment. If its rows are written, the segment gets
// row groups of its own, which are written only after those of the segment before.
func (w *wave) matchSegment(ctx context.Context, m *matcher, s *scan.Segment, matched *atomic.Int64) error {
	if w.Job.KeepsOrder(w.Plan) {
		m.stream.Wait = func() error {
			select {
			case <-s.Previous:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	stored := s.Stored()
	err := s.Read(ctx, m.batch, func(first int64) error {
		if first == s.From {
			if err := w.copyChunks(m, stored); err != nil {
				return err
			}
		}
		numbers := w.keyOf[s.Offset+first-s.From:][:m.batch.Rows()]
		for row, number := range numbers {
			numbers[row] = index.None
			if number != rejected {
				numbers[row] = m.decide(number, w.answered.Has(number))
			}
		}
		w.round.Advance(int64(len(numbers)))
		defer matched.Add(int64(len(numbers)))
		return m.match(ctx, numbers)
	})
	if err != nil || !w.Job.KeepsOrder(w.Plan) {
		return err
	}
	defer close(s.Done)
	return errors.Join(m.stream.Flush(), m.stream.Wait())
}
