package run

import (
	"context"
	"slices"
	"sync/atomic"

	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/spool"
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// files are a plan.Write or a plan.Spool.
type files interface {
	op.Sink
	Discard()
}

// An output is the files of some work. They count as far as a seal goes.
type output struct {
	files
	rankRound *rankRound
	stage     *planned
	// ctx is that of the files, which ends when they are no longer wanted.
	ctx    context.Context
	cancel context.CancelFunc
	// isCopy says that it is of another rank's share, whose worker may make the same rows.
	isCopy bool
	// units counts those of the morsels that it has taken, and made the rows that they have given.
	units int64
	made  atomic.Int64
	// bulky is set by a row of over portable bytes, unless that is zero.
	portable int
	bulky    atomic.Bool
	// sealing has the seals between morsels that may not be durable yet.
	sealing []<-chan error
	// ended counts the files that haste has ended.
	ended int
}

// newOutput begins that of the work at some place. It must be closed.
func (s *rankRound) newOutput(ctx context.Context, at int, isCopy bool, ends func(*plan.Orders) bool) (_ *output, err error) {
	st := s.stages[s.Work[at].Stage]
	out := &output{rankRound: s, stage: st, isCopy: isCopy}
	out.ctx, out.cancel = s.orders.until(ctx, ends)
	schema, options := st.schemas[len(st.Operators)], write.Options{
		Position: s.Position, Streams: s.matchers(), GroupBytes: s.Sizes.GroupBytes, Room: s.Sizes.DirectoriesRoom(s.round.Memory()),
		Seals: s.Work[at].Action != plan.Finishing, Copy: isCopy,
	}
	if st.table != nil {
		options.Progress = s.round.Advance
	}
	if has := s.round.Memory(); st.Sink.Spool != nil {
		out.portable = plan.Budget{Estimated: plan.PartitionRoom(has)}.LargestRow(has, plan.MostMatchers(has), true) // in the fullest step
		out.files, err = spool.New(out.ctx, s.round, st.Sink.Spool, s.Query.Seed, schema, options)
	} else {
		out.files, err = write.New(out.ctx, s.round, st.Sink.Write, schema, options)
	}
	if err != nil {
		out.cancel()
		return nil, err
	}
	return out, nil
}

func (o *output) Take(ctx context.Context, at split.PositionSpan, in op.Rows) error {
	o.units += at.Rows()
	return o.files.Take(ctx, at, observed{in, o.count})
}

func (o *output) count(b op.Batch) {
	rows, most := int64(b.Rows()-len(b.Rejected)), o.rankRound.MaxRows
	// A copy's rows count towards the job's limit only if they pass it by themselves.
	if made := o.made.Add(rows); o.isCopy && most > 0 && made > most && made-rows <= most && o.stage.Sink.Write != nil {
		o.rankRound.round.Produce(made)
	}
	if o.portable > 0 && b.Widest() > o.portable {
		o.bulky.Store(true)
	}
}

// mostEnded bounds the small files of one output, which each of its seals names.
const mostEnded = 8

// sealIfCheap is for the time between two morsels. With haste it may end a file for that, a few times. An error comes again with the last seal.
func (o *output) sealIfCheap(note plan.Seal, haste bool) {
	switch sink := o.files.(type) {
	case *spool.Sink:
		if sink.CanSeal() {
			sink.Seal(o.saying(note))
		} else {
			sink.Flush() // A wave's row groups end together, so a part that is not full would wait for all of the next.
		}
	case *write.Sink:
		if note.Made, note.Written = o.made.Load(), sink.Rows(); sink.CanSeal() {
			o.sealing = append(o.sealing, sink.Seal(encode(note)))
		} else if haste && o.ended < mostEnded && len(o.stage.Sink.Write.PartitionBy) == 0 {
			o.ended++
			o.sealing = append(o.sealing, sink.Seal(encode(note)))
		}
	}
}

// awaitLink returns once the link has few enough parts to send. More would keep it no busier, and be lost if the worker's life ends.
func (o *output) awaitLink(ctx context.Context) {
	const leastPart, seconds = 5 * plan.MiB, 2
	rate := o.rankRound.round.LinkRate()
	for rate > 0 && len(o.sealing) >= max(int(seconds*rate/leastPart), 2) {
		select {
		case err := <-o.sealing[0]:
			if o.sealing = o.sealing[1:]; err != nil { // The last seal has it too.
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// saying returns what sends a spool's seal as it is now, whatever later morsels add to the note.
func (o *output) saying(note plan.Seal) func(spool.Prefix) {
	note.Units, note.Matched = slices.Clone(note.Units), slices.Clone(note.Matched)
	note.Made, note.Bulky = o.made.Load(), o.bulky.Load()
	return func(p spool.Prefix) {
		note.Written, note.Where = p.Rows, p.Where
		o.rankRound.say(note)
	}
}

// end seals all rows. The channel is for await.
func (o *output) end(note plan.Seal) <-chan error {
	o.rankRound.mark(plan.MarkMatched)
	if sink, ok := o.files.(*write.Sink); ok {
		note.Made, note.Written = o.made.Load(), sink.Rows()
		return sink.End(encode(note))
	}
	sent := make(chan error, 1)
	sent <- o.files.(*spool.Sink).End(o.saying(note))
	return sent
}

// await returns once the coordinator has the last seal, or will not get it. The caller must then close the output.
func (o *output) await(sent <-chan error) (err error) {
	select {
	case err = <-sent:
	case <-o.ctx.Done():
		err = o.ctx.Err()
	}
	if err == nil {
		o.rankRound.mark(plan.MarkWritten)
	}
	return err
}

// close gives up all that is not sealed.
func (o *output) close() {
	o.cancel()
	o.Discard()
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

// writeEmpty is a Finishing.
func (s *rankRound) writeEmpty(ctx context.Context, at int) error {
	if len(s.share.Morsels[at]) == 0 {
		return nil
	}
	out, err := s.newOutput(ctx, at, false, func(*plan.Orders) bool { return false })
	if err != nil {
		return err
	}
	defer out.close()
	sink := out.files.(*write.Sink)
	if err = sink.WriteEmpty(); err == nil {
		_, err = sink.Commit()
	}
	s.result.Finished = err == nil
	return err
}
