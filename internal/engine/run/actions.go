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
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// given returns the rank's ranges among the buckets of some work. Rows that pass have as many buckets as the step's own set.
func (s *rankRound) given(w *plan.Work) []split.BucketSpan {
	return s.buckets.Layout.Given(s.rank, w.Buckets)
}

// keepSets gets the rank's sets, and saves what the round fills its buckets with.
func (s *ownWork) keepSets(ctx context.Context) error {
	var saving errgroup.Group
	if at := s.filling(s.buckets.ID); at >= 0 && !s.round.Replaying() {
		saving.Go(func() (err error) {
			s.result.Done[at], err = s.buckets.Save(ctx)
			return err
		})
	}
	err := s.held(ctx)
	if s.complete = err == nil; s.complete || errors.Is(err, bucket.ErrOverflow) {
		s.result.Overflow, s.result.Loading = s.overflow(), s.loading()
	}
	if s.complete && s.buckets.Filling != nil {
		s.mark(plan.MarkBuilt)
	}
	return cmp.Or(err, saving.Wait())
}

func outcomes(m *pair.Matcher) plan.Outcomes {
	c := m.Count()
	return plan.Outcomes{Matched: c.Matched, Unmatched: c.Unmatched, Rejected: c.Rejected}
}

// receive fetches a fill's pieces for the rank's buckets among some work's, and sets the flags of their bare keys. It
// calls each with their frames of rows, and the place of their buckets among those that the rank was given.
func (s *ownWork) receive(ctx context.Context, at int, each func(table int, frame []byte) error) (count plan.Count, err error) {
	f, ranges := s.fills[at], s.given(&s.Work[at])
	if err = s.held(ctx); errors.Is(err, bucket.ErrOverflow) {
		f.from.Refuse() // Others should not go on in vain.
		_, failed := f.fetch(ctx, nil, nil)
		return count, cmp.Or(failed, err)
	} else if err != nil {
		return count, err
	}
	tables := s.buckets.Own(ranges)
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
func (s *ownWork) tell(ctx context.Context) error {
	at := s.find(plan.Reflagging)
	if at < 0 {
		return nil
	}
	count, err := s.receive(ctx, at, func(int, []byte) error { return nil })
	if err == nil && count.KeyBalance != 0 { // This worker's flags may be wrong now, and are lost with it.
		err = errors.New("the keys that were heard are not those that were told")
	}
	s.result.Done[at].OK = err == nil
	return err
}

// load is a Loading: it looks rows up in the rank's own buckets as they arrive.
func (s *ownWork) load(ctx context.Context) error {
	at := s.find(plan.Loading)
	if at < 0 {
		return nil
	}
	w := &s.Work[at]
	stage, fill := s.stages[w.Stage], s.filling(w.Set)
	tables := s.buckets.Own(s.given(w))
	if s.round.Replaying() {
		_, err := s.receive(ctx, fill, func(int, []byte) error { return nil })
		return err
	}
	type arrival struct {
		table int
		frame []byte
	}
	arrivals, matcher := make(chan arrival), stage.links[0].matcher
	arriving := &load.Arriving{Of: stage.schemas[0], BatchRows: s.Sizes.MatchRows, BatchBytes: s.Sizes.MatchBytes}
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
	return s.write(ctx, at, s.expected(&s.Work[fill]), func(out *output) (done plan.Done, _ error) {
		both, ctx := errgroup.WithContext(ctx)
		both.Go(func() error { return s.give(ctx, out, 1, split.PositionSpan{}, rows) })
		both.Go(func() (err error) {
			defer close(arrivals)
			done.Count, err = s.receive(ctx, fill, func(table int, frame []byte) error {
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
		return done, err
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
func (s *ownWork) decide(ctx context.Context, at int) error {
	if s.buckets.Set.Placed {
		return s.gather(ctx, at)
	}
	w, only := &s.Work[at], plan.Unpaired{}
	if w.Stage != plan.NoStage {
		only = cmp.Or(s.stages[w.Stage].Source.Load.Only, plan.Unpaired{Matched: true, Unmatched: true})
	}
	done := plan.Done{OK: true}
	var chosen []pair.Choice
	rows := 0
	for _, t := range s.buckets.Own(s.given(w)) {
		choice := t.Decide(only, &done)
		for _, number := range choice.Keys {
			rows += len(t.Groups.Rows(number))
		}
		chosen = append(chosen, choice)
	}
	if rows == 0 {
		s.result.Done[at] = done
		return nil
	}
	var after int64
	for _, st := range s.stages {
		if st.table != nil && st.Sink.Fill == nil {
			after = s.Query.Tables[st.Source.Scan.Table].Rows
		}
	}
	return s.write(ctx, at, float64(rows), func(out *output) (plan.Done, error) {
		return done, s.give(ctx, out, 0, split.PositionSpan{From: after, To: after + 1}, pair.Chosen(out.stage.schemas[0], s.Sizes.BatchBytes, chosen...))
	})
}

// gather is the Deciding of a set that has places. It merges or sorts each run of adjacent buckets.
func (s *ownWork) gather(ctx context.Context, at int) error {
	var runs plan.Ranges
	var buckets []op.Rows
	var rows int64
	ranges := s.given(&s.Work[at])
	for i, t := range s.buckets.Own(ranges) {
		runs = runs.Union(plan.Ranges{{From: int(ranges[i].From), To: int(ranges[i].To)}})
		placed, n := t.Placed(s.Sizes.BatchBytes)
		buckets, rows = append(buckets, placed...), rows+n
	}
	return s.write(ctx, at, float64(rows), func(out *output) (none plan.Done, _ error) {
		first, err := out.stage.gatherer(&s.Sizes)
		if err != nil {
			return none, lockstep.Fatal(err)
		}
		for _, r := range runs {
			if err := s.give(ctx, out, 1, split.PositionSpan{From: int64(r.From), To: int64(r.To)}, first.Of(buckets[:r.To-r.From], r.From)); err != nil {
				return none, err
			}
			buckets = buckets[r.To-r.From:]
		}
		return none, nil
	})
}

// give takes some rows through a stage's operators from one on, to its output.
func (s *ownWork) give(ctx context.Context, out *output, from int, at split.PositionSpan, rows op.Rows) error {
	operators, err := s.pipe(ctx, out.stage, from, len(out.stage.Operators), &s.Sizes)
	if err != nil {
		return err
	}
	return out.Take(ctx, at, operators.Of(rows))
}

// writeEmpty is a Finishing.
func (s *rankRound) writeEmpty(ctx context.Context, at int) error {
	if len(s.share.Morsels[at]) == 0 {
		return nil
	}
	return (&ownWork{rankRound: s}).write(ctx, at, 0, func(out *output) (plan.Done, error) { return plan.Done{}, out.files.(*write.Sink).WriteEmpty() })
}
