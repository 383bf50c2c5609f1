package run

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/load"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

func outcomes(m *pair.Matcher) plan.Outcomes {
	c := m.Count()
	return plan.Outcomes{Matched: c.Matched, Unmatched: c.Unmatched, Rejected: c.Rejected}
}

// receive fetches a fill's pieces for the holder's buckets among some work's, and sets the flags of their bare keys. It
// calls each with their frames of rows, and the place of their buckets among those.
func (h *holder) receive(ctx context.Context, at int, each func(table int, frame []byte) error) (count plan.Count, err error) {
	f, ranges := h.fills[at], h.among(h.Work[at].Buckets)
	if err = h.held(ctx); errors.Is(err, bucket.ErrOverflow) {
		f.from.Refuse() // Others should not go on in vain.
		_, failed := f.fetch(ctx, nil, nil)
		return count, cmp.Or(failed, err)
	} else if err != nil {
		return count, err
	}
	tables := h.buckets.Tables(ranges)
	keys, numbers, heard := make([]key.Keys, len(ranges)), make([][]int32, len(ranges)), make([]uint64, len(ranges))
	counts, err := f.fetch(ctx, ranges, func(i int, _ int64, piece []byte) error {
		frame, err := f.from.Set.Split(piece, &keys[i])
		if err != nil {
			return err
		}
		t := tables[i]
		numbers[i] = t.Keys.Find(numbers[i][:0], &keys[i])
		t.Matched.Set(numbers[i]...)
		heard[i] += keys[i].Sum()
		return each(i, frame)
	})
	for i, c := range counts {
		c.KeyBalance -= heard[i]
		count.Add(c)
	}
	return count, err
}

// tell is a Reflagging.
func (h *holder) tell(ctx context.Context, at int) error {
	count, err := h.receive(ctx, at, func(int, []byte) error { return nil })
	if err == nil && count.KeyBalance != 0 { // This worker's flags may be wrong now, and are lost with it.
		err = errors.New("the keys that were heard are not those that were told")
	}
	return err
}

// load is a Loading: it looks rows up in the buckets as they arrive.
func (h *holder) load(ctx context.Context, at int) error {
	w := &h.Work[at]
	stage, fill := h.stages[w.Stage], h.filling(w.Set)
	tables := h.buckets.Tables(h.among(w.Buckets))
	type arrival struct {
		table int
		frame []byte
	}
	arrivals, matcher := make(chan arrival), stage.links[0].matcher.Anew()
	arriving := &load.Arriving{Of: stage.schemas[0], BatchRows: h.Sizes.MatchRows, BatchBytes: h.Sizes.MatchBytes}
	arriving.Receive = func(ctx context.Context, add func(int, []byte) error) error {
		for a := range arrivals {
			if err := cmp.Or(ctx.Err(), add(a.table, a.frame)); err != nil {
				return err
			}
		}
		return nil
	}
	var got arrivedKeys
	rows := matcher.Found(arriving, stage.links[0].keyed.Format, func(table int) *pair.Local {
		local := tables[table].Local()
		local.Record = got.record
		return local
	})
	return h.write(ctx, h.sealOf(at), func(out *output, done *plan.Done) error {
		both, ctx := errgroup.WithContext(ctx)
		both.Go(func() error { return h.give(ctx, out, 1, split.PositionSpan{}, rows) })
		both.Go(func() (err error) {
			defer close(arrivals)
			done.Count, err = h.receive(ctx, fill, func(table int, frame []byte) error {
				select {
				case arrivals <- arrival{table, frame}:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
			return err
		})
		err := both.Wait()
		done.Outcomes.Add(outcomes(matcher))
		done.Received, done.KeyBalance, done.Matched = matcher.Count().Taken, done.KeyBalance-got.sum, got.matched
		return err
	})
}

// arrivedKeys are those of the rows that a Loading has looked up.
type arrivedKeys struct {
	mu      sync.Mutex
	sum     uint64
	matched plan.Sketch
}

func (a *arrivedKeys) record(keys *key.Keys, numbers []int32) {
	var matched plan.Sketch
	for row, number := range numbers {
		if number != index.None {
			matched.Add(keys.Hashes[row])
		}
	}
	sum := keys.Sum()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sum += sum
	a.matched.Merge(matched)
}

// decide is a Deciding. Its files come after those of the rows that were looked up.
func (h *holder) decide(ctx context.Context, at int) error {
	w, only, seal := &h.Work[at], plan.Unpaired{}, h.sealOf(at)
	if seal.Heard = h.heard; len(seal.Units) == 0 {
		return nil
	} else if h.buckets.Set.Placed {
		return h.gather(ctx, seal)
	}
	if w.Stage != plan.NoStage {
		only = cmp.Or(h.stages[w.Stage].Source.Load.Only, plan.Unpaired{Matched: true, Unmatched: true})
	}
	var chosen []pair.Choice
	rows := 0
	for _, t := range h.buckets.Tables(h.among(w.Buckets)) {
		choice := t.Decide(only, &seal.Done)
		for _, number := range choice.Keys {
			rows += len(t.Groups.Rows(number))
		}
		chosen = append(chosen, choice)
	}
	if rows == 0 {
		h.say(seal)
		return nil
	}
	var after int64
	for _, st := range h.stages {
		if st.table != nil && st.Sink.Fill == nil {
			after = h.Query.Tables[st.Source.Scan.Table].Rows
		}
	}
	return h.write(ctx, seal, func(out *output, _ *plan.Done) error {
		return h.give(ctx, out, 0, split.PositionSpan{From: after, To: after + 1}, pair.Chosen(out.stage.schemas[0], h.Sizes.BatchBytes, chosen...))
	})
}

// gather is the Deciding of a set that has places. It merges or sorts each run of adjacent buckets.
func (h *holder) gather(ctx context.Context, seal plan.Seal) error {
	var buckets []op.Rows
	for _, t := range h.buckets.Tables(h.among(seal.Units)) {
		placed, _ := t.Placed(h.Sizes.BatchBytes)
		buckets = append(buckets, placed...)
	}
	return h.write(ctx, seal, func(out *output, _ *plan.Done) error {
		first, err := out.stage.gatherer(&h.Sizes)
		if err != nil {
			return lockstep.Fatal(err)
		}
		for _, r := range seal.Units {
			if err := h.give(ctx, out, 1, split.PositionSpan{From: int64(r.From), To: int64(r.To)}, first.Of(buckets[:r.To-r.From], r.From)); err != nil {
				return err
			}
			buckets = buckets[r.To-r.From:]
		}
		return nil
	})
}

// give takes some rows through a stage's operators from one on, to its output.
func (h *holder) give(ctx context.Context, out *output, from int, at split.PositionSpan, rows op.Rows) error {
	operators, err := h.pipe(ctx, out.stage, from, len(out.stage.Operators), &h.Sizes)
	if err != nil {
		return err
	}
	return out.Take(ctx, at, operators.Of(rows))
}
