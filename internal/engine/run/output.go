package run

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"lockstep/internal/data/hive"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/spool"
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// files are a plan.Write or a plan.Spool. See write.Sink.
type files interface {
	op.Sink
	Taken() int64
	Bytes() int64
	Flush()
	Commit() (rows int64, _ error)
	Discard()
}

// An output is the files of some work.
type output struct {
	files
	stage *planned
	// expected is about how many rows of the source it will take.
	expected float64
	// units counts those of the morsels that it has taken, and made the rows that they have given.
	units int64
	made  atomic.Int64
	// bulky is set by a row of over portable bytes, unless that is zero.
	portable int
	bulky    atomic.Bool
}

func (o *output) Take(ctx context.Context, at split.PositionSpan, in op.Rows) error {
	o.units += at.Rows()
	return o.files.Take(ctx, at, observed{in, o.count})
}

func (o *output) count(b op.Batch) {
	o.made.Add(int64(b.Rows() - len(b.Rejected)))
	if o.portable > 0 && b.Widest() > o.portable {
		o.bulky.Store(true)
	}
}

func (o *output) bytes() int64 {
	if o == nil {
		return 0
	}
	return o.Bytes()
}

// observed rows are shown to a function as they are read.
type observed struct {
	op.Rows
	see func(op.Batch)
}

func (r observed) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	counters := slices.Clone(to)
	for i, c := range to {
		counters[i].Take = func(b op.Batch) error {
			r.see(b)
			return c.Take(b)
		}
	}
	return r.Rows.Read(ctx, want, counters...)
}

// write does some work whose rows fill gives to an output. The rank's result has all of its files and counts, or none.
func (s *ownWork) write(ctx context.Context, at int, expected float64, fill func(*output) (plan.Done, error)) (err error) {
	out := &output{stage: s.stages[s.Work[at].Stage], expected: expected}
	if out.files, err = s.begin(ctx, out.stage); err != nil {
		return err
	}
	if has := s.round.Memory(); out.stage.Sink.Spool != nil {
		out.portable = plan.Budget{Estimated: plan.PartitionRoom(has)}.LargestRow(has, plan.MostMatchers(has), true) // in the fullest step
	}
	s.output.Store(out)
	done, err := fill(out)
	if err == nil {
		s.mark(plan.MarkMatched)
		done.OK, done.Made = true, out.made.Load()
		done.Written, err = out.Commit()
	}
	if errors.Is(err, hive.ErrScattered) {
		s.result.Scattered, err = true, memory.ErrTooLarge
	}
	if err != nil {
		out.Discard()
		return err
	}
	if spooled, ok := out.files.(*spool.Sink); ok {
		done.Where, s.result.Bulky = spooled.Where(), s.result.Bulky || out.bulky.Load()
	}
	s.mark(plan.MarkWritten)
	s.result.Done[at] = done
	return nil
}

func (s *rankRound) begin(ctx context.Context, st *planned) (files, error) {
	schema, options := st.schemas[len(st.Operators)], write.Options{
		Position: s.Position, Streams: s.matchers(), GroupBytes: s.Sizes.GroupBytes, Room: s.Sizes.DirectoriesRoom(s.round.Memory()),
	}
	if st.table != nil {
		options.Progress = s.round.Advance
	}
	if st.Sink.Spool != nil {
		return spool.New(ctx, s.round, st.Sink.Spool, s.Query.Seed, schema, options)
	}
	return write.New(ctx, s.round, st.Sink.Write, schema, options)
}
