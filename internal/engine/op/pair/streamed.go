package pair

import (
	"context"
	"slices"
	"sync/atomic"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// Hits are the rows of a batch whose keys some partners have, in order, and the numbers of those keys.
type Hits struct {
	Partners   *Partners
	Rows, Keys []int32
	// copies are the rows of the batch, in order, that other buckets decide for. See Local.hasCopy.
	copies []int32
}

// Keep makes them those of some rows that have a key's number, and not a negative one. Both may be in their own memory.
func (h *Hits) Keep(rows, numbers []int32) {
	kept, keys, n := mem.Resize(&h.Rows, len(rows)), mem.Resize(&h.Keys, len(rows)), 0
	for i, number := range numbers[:len(rows)] {
		kept[n], keys[n] = rows[i], number
		n += mem.Bit(number >= 0)
	}
	h.Rows, h.Keys = kept[:n], keys[:n]
}

// pick is Keep where there is a number for each row of the batch.
func (h *Hits) pick(rows, byRow []int32) {
	numbers := mem.Resize(&h.Keys, len(rows))
	for i, row := range rows {
		numbers[i] = byRow[row]
	}
	h.Keep(rows, numbers)
}

// A Finder fills in the hits among some rows of a batch, which has only the key's columns. One goroutine owns it.
type Finder func(keys op.Batch, rows []int32, hits *Hits) error

// Streamed returns rows with the partners that finders find for them batch by batch, one for each consumer. They can be read in every way.
// all is the partners, if they are the same for every batch, or else nil.
func (m *Matcher) Streamed(in op.Rows, all *Partners, finder func() Finder) op.Rows {
	return &streamed{matcher: m, in: in, finder: finder, once: all != nil && all.Groups.AreSingle() && m.lookup.Pairs && m.lookup.Alone.Unmatched}
}

type streamed struct {
	matcher *Matcher
	in      op.Rows
	finder  func() Finder
	reader  stream.Reader
	// once says that each row that is not rejected is given exactly once.
	once bool
	// counted says that a reading has counted the outcomes. It is the first that looks: with Want.Again the rows that gave nothing are left out.
	counted atomic.Bool
}

func (s *streamed) Schema() *columnar.Schema { return s.matcher.schema }

func (s *streamed) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	m, in := s.matcher, s.in.Schema()
	want.Regroup = want.Regroup && want.Last
	columns, ours := m.columnsFor(want), want
	ours.Regroup, ours.Added = false, 0
	var read stream.Inputs
	looks, needed := !s.once || want.Last || len(columns.picked) > 0, columns.fields
	if looks {
		needed = slices.Concat(needed, m.lookup.Key)
	}
	if looks && m.condition != nil {
		needed = append(needed, m.condition.fields...)
	}
	counts := looks && !s.counted.Swap(true)
	for _, field := range needed {
		read.Add(field)
	}
	return s.reader.Read(ctx, s.in, ours, stream.Reading{Fields: read.Fields, Start: func(out *stream.Out) (_ stream.Worker, err error) {
		w := &walker{ctx: ctx, lookup: &m.lookup, in: in, leaves: in.LeavesOf(read.Fields), keyLeaves: in.LeavesOf(m.lookup.Key)}
		if looks {
			w.find = s.finder()
		}
		if looks && m.condition != nil {
			if w.tester, err = m.condition.tester(ctx, m.batchBytes); err != nil {
				return stream.Worker{}, err
			}
		}
		w.joiner = m.joiner(columns, want, out.To)
		w.joiner.out = out
		return stream.Worker{Take: w.take, Close: func() {
			if m.retire(w.joiner); counts {
				m.add(w.count, &w.outcomes)
			}
		}}, nil
	}}, to...)
}

// A walker takes one consumer's batches from their keys to a joiner.
type walker struct {
	ctx               context.Context
	lookup            *plan.Lookup
	find              Finder  // nil if the partners make no difference
	tester            *tester // nil without a condition
	joiner            *joiner
	in                *columnar.Schema
	leaves, keyLeaves []int // of in: those that are read, and the key's
	count             Count
	outcomes          decider

	wide, keys, own columnar.Batch
	batch           op.Batch // has only the columns that are given
	// left are the batch's rows after the last that has been paired or padded.
	left []int32
}

func (w *walker) take(b op.Batch, rows []int32) (err error) {
	hits := &w.joiner.hits
	stream.Widen(&w.wide, b.Batch, w.in, w.leaves)
	w.own.Columns = b.Columns[:w.joiner.own]
	w.batch, w.left = op.Batch{Batch: &w.own, Blank: b.Rows()}, rows
	if w.find == nil {
		return unlessEnough(w.give(rows))
	}
	b.Batch = op.Choose(&w.keys, &w.wide, w.keyLeaves)
	if err := w.find(b, rows, hits); err != nil {
		return err
	}
	if w.tester != nil {
		w.tester.begin(&w.wide, hits)
	}
	var matched []int32
	switch {
	case w.joiner.want.HasEnough(): // The rows count as unmatched. No query with a limit reports that number.
	case w.lookup.Pairs:
		matched, err = w.givePairs(hits)
	default:
		matched, err = w.giveAlone(hits.Rows)
	}
	w.count.Taken += int64(b.Rows())
	w.count.Rejected += int64(b.Rows() - len(rows))
	w.outcomes.countAll(rows, matched, hits.copies)
	return unlessEnough(err)
}

// giveAlone is for a lookup that gives no pairs. It returns the rows that have a partner.
func (w *walker) giveAlone(matched []int32) (_ []int32, err error) {
	if w.tester != nil {
		if matched, err = w.tester.some(); err != nil {
			return nil, err
		}
	}
	var rows []int32
	switch alone := w.lookup.Alone; {
	case alone.Matched && alone.Unmatched:
		rows = w.left
	case alone.Matched:
		rows = matched
	case alone.Unmatched:
		rows = without(&w.joiner.pending, w.left, matched, w.batch.Rows())
	}
	return matched, w.give(rows)
}

// give gives some rows by themselves.
func (w *walker) give(rows []int32) error {
	w.joiner.use(onlyPadding)
	return w.joiner.giveAll(w.ctx, w.batch, index.Pairs{Places: rows, Rows: rows}) // No partner is read.
}

// without returns some rows of a batch of n, less some others, in the memory of room.
func without(room *index.Pairs, rows, others []int32, n int) []int32 {
	isOther, kept, at := mem.Resize(&room.Rows, n), mem.Resize(&room.Places, len(rows)), int32(0)
	clear(isOther)
	for _, row := range others {
		isOther[row] = 1
	}
	for _, row := range rows {
		kept[at] = row
		at += 1 - isOther[row]
	}
	return kept[:at]
}

// givePairs returns the rows that have a partner. It holds pairs back until they fill a chunk, since a condition may leave few at a time.
func (w *walker) givePairs(hits *Hits) (matched []int32, err error) {
	j, most := w.joiner, max(len(w.left)+len(w.left)/2, plan.ChunkRows)
	j.use(hits.Partners)
	j.pending = j.pending.Slice(0, 0)
	add := func(p index.Pairs) error {
		for i, place := range p.Places {
			p.Places[i] = hits.Rows[place]
		}
		if w.lookup.Alone.Unmatched {
			w.pad(p)
		} else {
			j.pending = index.Pairs{Places: append(j.pending.Places, p.Places...), Rows: append(j.pending.Rows, p.Rows...)}
		}
		if all := j.pending; all.Len() >= most {
			j.pending = all.Slice(0, 0)
			return j.giveAll(w.ctx, w.batch, all)
		}
		return nil
	}
	if w.tester != nil {
		matched, err = w.tester.all(add)
	} else {
		matched, err = hits.Rows, hits.Partners.Groups.Match(hits.Keys, plan.ChunkRows, &j.pairs, add)
	}
	if err != nil {
		return nil, err
	}
	if w.lookup.Alone.Unmatched {
		padding := j.partners.paddingRow()
		for _, row := range w.left {
			j.pending.Places, j.pending.Rows = append(j.pending.Places, row), append(j.pending.Rows, padding)
		}
	}
	return matched, j.giveAll(w.ctx, w.batch, j.pending)
}

// pad adds pairs to the pending ones, and among them the rows that they pass over, each with the padding. It has no branch to mispredict.
func (w *walker) pad(p index.Pairs) {
	if p.Len() == 0 {
		return
	}
	pending, padding := &w.joiner.pending, w.joiner.partners.paddingRow()
	passed, _ := slices.BinarySearch(w.left, p.Places[p.Len()-1]+1)
	left, before := w.left[:passed], pending.Len()
	places, partners := mem.Extend(&pending.Places, passed+p.Len()), mem.Extend(&pending.Rows, passed+p.Len())
	n, pair := 0, 0
	for i := 0; i < len(left); n++ {
		row, place := left[i], p.Places[pair]
		isPair := mem.Bit(place <= row)
		places[n], partners[n] = row+(place-row)&-int32(isPair), padding+(p.Rows[pair]-padding)&-int32(isPair)
		i, pair = i+mem.Bit(row <= place), pair+isPair
	}
	copy(places[n:], p.Places[pair:])
	n += copy(partners[n:], p.Rows[pair:])
	*pending, w.left = pending.Slice(0, before+n), w.left[passed:]
}
