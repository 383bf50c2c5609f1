package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/load"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// given returns the rank's ranges among the buckets of some work. All sets of a query have equally many buckets.
func (s *step) given(w *plan.Work) []split.Span { return s.buckets.Layout.Given(s.rank, w.Buckets) }

// keepBuckets gets the rank's buckets, and saves what the round fills them with.
func (s *shift) keepBuckets(ctx context.Context) error {
	var saving errgroup.Group
	if at := s.filling(s.buckets.ID); at >= 0 && !s.round.Replaying() {
		saving.Go(func() (err error) {
			s.result.Done[at], err = s.buckets.Save(ctx)
			return err
		})
	}
	err := s.buckets.Complete(ctx)
	if s.whole = err == nil; s.whole || errors.Is(err, bucket.ErrOverflow) {
		s.result.Overflow, s.result.Loading = s.buckets.Overflow(), s.buckets.Loading()
	}
	if s.whole && s.buckets.Filling != nil {
		s.mark(plan.MarkBuilt)
	}
	return cmp.Or(err, saving.Wait())
}

// An output is the files of some work.
type output struct {
	*write.Sink
	stage *planned
	// expected is about how many rows of the source it will take.
	expected float64
}

// Take applies the stage's projections.
func (o *output) Take(ctx context.Context, morsel split.Span, in op.Rows) error {
	return o.Sink.Take(ctx, morsel, o.stage.project(in))
}

func (o *output) bytes() int64 {
	if o == nil {
		return 0
	}
	return o.Bytes()
}

// write does some work whose rows fill gives to an output. The rank's result has all of its files and counts, or none.
// If the order of the source is kept, position is where the files belong in it.
func (s *shift) write(ctx context.Context, at int, position int64, expected float64, fill func(*output) (plan.Count, error)) error {
	stage := s.stages[s.Work[at].Stage]
	options := write.Options{
		Position: position, Streams: s.matchers(), GroupBytes: s.Sizes.GroupBytes, Room: s.Sizes.DirectoriesRoom(s.round.Memory()), SlowLink: plan.IsSlowLink(s.round.LinkRate()),
	}
	if stage.table != nil {
		options.Progress = s.round.Advance
	}
	sink, err := write.New(ctx, s.round, stage.Sink.Write, stage.schemas[len(stage.schemas)-1], options)
	if err != nil {
		return err
	}
	out := &output{sink, stage, expected}
	s.output.Store(out)
	count, err := fill(out)
	if err == nil {
		s.mark(plan.MarkMatched)
		count.Written, err = out.Commit()
	}
	if err != nil {
		out.Discard()
		return err
	}
	s.mark(plan.MarkWritten)
	s.result.Done[at] = plan.Done{OK: true, Count: count}
	return nil
}

func paired(c pair.Count) plan.Count {
	return plan.Count{Made: c.Given, Outcomes: plan.Outcomes{Matched: c.Matched, Unmatched: c.Unmatched, Rejected: c.Rejected}}
}

// prepareRows has the rank's rows fetched, and returns the function that takes them to the output.
func (s *shift) prepareRows(ctx context.Context) func() error {
	at := s.find(plan.Scanning)
	if at < 0 {
		return func() error { return s.load(ctx) }
	}
	source := &scan.Source{Table: s.stages[s.Work[at].Stage].table, Limits: s.limits(&s.Sizes, false)}
	var morsels []split.Span
	for _, m := range s.share.Morsels[at] {
		morsels = append(morsels, source.Add(ctx, &s.fetcher, m.Pieces))
	}
	return func() (err error) {
		if len(morsels) == 0 {
			s.result.Done[at].OK = true
		} else if err := s.unlessLeft(ctx, s.scan(ctx, at, source, morsels)); err != nil {
			return err
		}
		s.result.Swamped, err = s.lookup.Finish()
		return err
	}
}

// scan is a Scanning.
func (s *shift) scan(ctx context.Context, at int, source *scan.Source, morsels []split.Span) error {
	own, stage := s.share.Morsels[at], Stage{Source: source, Operators: []op.Operator{s.lookup}, Sink: nowhere{}, Memory: memory.NewPool(s.Sizes.Lookup)}
	if s.round.Replaying() {
		return stage.Run(ctx, slices.Values(morsels))
	}
	var given int64
	for _, m := range own {
		given += m.Rows()
	}
	return s.write(ctx, at, 0, float64(given), func(out *output) (count plan.Count, err error) {
		stage.Sink, stage.Idle = out, out.Flush
		err = stage.Run(ctx, slices.Values(morsels))
		matched := s.lookup.Matcher.Count()
		count = paired(matched)
		// The planner checks this too, but by then the round is saved, and every resume would fail in the same way.
		if count.Read = matched.Taken; err == nil && count.Read != given {
			err = fmt.Errorf("the rank was given %d rows of %s, but has read %d", given, s.Query.Tables[out.stage.Source.Scan.Table].URL, count.Read)
		}
		return count, err
	})
}

// nowhere is the sink of a replay, which only has to ask.
type nowhere struct{}

func (nowhere) Take(context.Context, split.Span, op.Rows) error { return nil }

// receive fetches a fill's pieces for the rank's buckets among some work's, and sets the flags of their bare keys. It
// calls each with their frames of rows, and the place of their buckets among those that the rank was given.
func (s *shift) receive(ctx context.Context, at int, each func(table int, frame []byte) error) (count plan.Count, err error) {
	f, ranges := feed{s.step, s.fills[at]}, s.given(&s.Work[at])
	if err = s.buckets.Complete(ctx); errors.Is(err, bucket.ErrOverflow) {
		f.from.Refuse() // Others should not go on in vain.
		_, failed := f.fetch(ctx, nil, nil)
		return count, cmp.Or(failed, err)
	} else if err != nil {
		return count, err
	}
	tables := s.buckets.Own(ranges)
	keys, numbers := make([]key.Keys, len(ranges)), make([][]int32, len(ranges))
	counts, err := f.fetch(ctx, ranges, func(i int, _ int64, piece []byte) error {
		frame, err := f.from.Set.Split(piece, &keys[i])
		if err != nil {
			return err
		}
		t := tables[i]
		numbers[i] = t.Keys.Find(numbers[i][:0], &keys[i])
		t.Matched.Set(numbers[i]...)
		return each(i, frame)
	})
	for _, c := range counts {
		count.Add(c)
	}
	return count, err
}

// tell is a Telling.
func (s *shift) tell(ctx context.Context) error {
	at := s.find(plan.Telling)
	if at < 0 {
		return nil
	}
	_, err := s.receive(ctx, at, func(int, []byte) error { return nil })
	s.result.Done[at].OK = err == nil
	return err
}

// load is a Loading: it looks rows up in the rank's own buckets as they arrive.
func (s *shift) load(ctx context.Context) error {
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
	arrivals, matcher := make(chan arrival), s.matcher(stage)
	arriving := &load.Arriving{Of: stage.schemas[0], BatchRows: s.Sizes.MatchRows, BatchBytes: s.Sizes.MatchBytes}
	arriving.Receive = func(ctx context.Context, add func(int, []byte) error) error {
		for a := range arrivals {
			if err := cmp.Or(ctx.Err(), add(a.table, a.frame)); err != nil {
				return err
			}
		}
		return nil
	}
	rows := matcher.Found(arriving, stage.keyed.Format, func(table int) *pair.Local { return tables[table].Local() })
	return s.write(ctx, at, 0, s.expected(&s.Work[fill]), func(out *output) (count plan.Count, _ error) {
		both, ctx := errgroup.WithContext(ctx)
		both.Go(func() error { return out.Take(ctx, split.Span{}, rows) })
		both.Go(func() (err error) {
			defer close(arrivals)
			count, err = s.receive(ctx, fill, func(table int, frame []byte) error {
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
		count.Add(paired(matcher.Count()))
		count.Received = matcher.Count().Taken
		return count, err
	})
}

// decide is a Deciding. Its file comes after those of the rows that were looked up.
func (s *shift) decide(ctx context.Context, at int) error {
	w, only := &s.Work[at], plan.Unpaired{}
	if w.Stage != plan.NoStage {
		only = s.stages[w.Stage].Source.Load.Only
	}
	var count plan.Count
	var chosen []pair.Choice
	for _, t := range s.buckets.Own(s.given(w)) {
		choice := t.Decide(only, &count.Outcomes)
		for _, number := range choice.Keys {
			count.Made += int64(len(t.Groups.Rows(number)))
		}
		chosen = append(chosen, choice)
	}
	if count.Made == 0 {
		s.result.Done[at] = plan.Done{OK: true, Count: count}
		return nil
	}
	asking := s.stages[slices.IndexFunc(s.stages, func(st *planned) bool { return st.table != nil && st.lookup != nil })]
	return s.write(ctx, at, s.Query.Tables[asking.Source.Scan.Table].Rows, float64(count.Made), func(out *output) (plan.Count, error) {
		return count, out.Take(ctx, split.Span{}, pair.Chosen(out.stage.schemas[0], s.Sizes.BatchBytes, chosen...))
	})
}

// writeEmpty is a Finishing.
func (s *step) writeEmpty(ctx context.Context, at int) error {
	if len(s.share.Morsels[at]) == 0 {
		return nil
	}
	return (&shift{step: s}).write(ctx, at, 0, 0, func(out *output) (plan.Count, error) { return plan.Count{}, out.WriteEmpty() })
}
