package run

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/table"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/lookup"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A batch is morsels of the Scanning that go through its stage one behind the other: the rank's own, which make one
// output, or some that it was dealt, which make one each. It is the stage's sink, and seals what that has been given.
type batch struct {
	*rankRound
	at    int // the Scanning's place
	tasks []plan.Deal
	own   bool
	// outer is the context of all the rank's work. ctx ends sooner, once the batch has nothing more to write.
	outer, ctx context.Context
	end        context.CancelFunc
	source     *scan.Source
	// sealed waits until each output's last seal is sent, or will not be.
	sealed errgroup.Group

	// next is the first task that it is not through with. That one is being written, if writing is set. The orders' lock guards both.
	next    int
	writing bool
	// out is the output that is open, if any, and note is what its next seal says.
	out  *output
	note plan.Seal
	// prepared, if not nil, is the output for the first morsel.
	prepared *output

	wavesMu sync.Mutex
	waves   map[split.Span]lookup.Wave // of the lookup in the step's own set
}

// ownBatch returns that of the rank's share, whose rows are fetched with those of its fills.
func (s *rankRound) ownBatch(ctx context.Context, at int) *batch {
	var tasks []plan.Deal
	for _, m := range s.share.Morsels[at] {
		tasks = append(tasks, plan.Deal{Share: s.rank, Morsel: m})
	}
	b := s.newBatch(ctx, at, tasks, true, s.fetcher)
	b.source.Keeps = b.leaves
	return b
}

// leaves reports whether one of the rank's own morsels is left to the next round, since this one has been wound up before it was begun.
func (b *batch) leaves(morsel split.Span) bool {
	left, _ := b.orders.hold(func(o *plan.Orders) bool {
		return o.WindUp && b.next < len(b.tasks) && (morsel.From > b.tasks[b.next].Morsel.From || morsel == b.tasks[b.next].Morsel.Span && !b.writing)
	})
	return left
}

// unused returns what has been fetched for the morsels that it leaves. The next round is likely to give the rank those rows again.
func (b *batch) unused() (downloads []table.Download) {
	for _, t := range b.tasks {
		if b.leaves(t.Morsel.Span) {
			downloads = append(downloads, b.source.Fetched(t.Morsel.Span)...)
		}
	}
	return downloads
}

// takeMorsels does those that the rank is dealt. While the last are uploaded, the next are read.
func (s *rankRound) takeMorsels(ctx context.Context, running *errgroup.Group, at int) error {
	return s.orders.eachDeals(ctx, true, func(deals []plan.Deal) error {
		fetcher := s.newFetcher()
		for _, d := range deals { // It may fetch row groups of which the planned morsels read only pages.
			fetcher.Room = max(fetcher.Room, d.Morsel.Fetched())
		}
		b := s.newBatch(ctx, at, deals, false, fetcher)
		defer fetcher.Start()()
		err := b.run()
		running.Go(b.sealed.Wait)
		return err
	})
}

func (s *rankRound) newBatch(ctx context.Context, at int, tasks []plan.Deal, own bool, fetcher *scan.Fetcher) *batch {
	stage := s.stages[s.Work[at].Stage]
	b := &batch{rankRound: s, at: at, tasks: tasks, own: own, outer: ctx, waves: map[split.Span]lookup.Wave{}}
	b.source = &scan.Source{Table: stage.table, Limits: s.limits(stage, &s.Sizes, false)}
	b.ctx, b.end = s.orders.until(ctx, func(o *plan.Orders) bool { return !b.writing && !b.wantsAny(o, b.next) })
	for _, t := range tasks {
		b.source.Add(b.ctx, fetcher, t.Morsel)
	}
	return b
}

// wants reports whether a task may still be begun.
func (b *batch) wants(o *plan.Orders, task int) bool {
	if b.own {
		return task < o.Keep && !o.Quit
	}
	return !o.WindUp && !lacks(b.tasks[task].ID)(o)
}

func (b *batch) wantsAny(o *plan.Orders, from int) bool {
	for task := from; task < len(b.tasks); task++ {
		if b.wants(o, task) {
			return true
		}
	}
	return false
}

// run returns when all is encoded, and not yet durable.
func (b *batch) run() error {
	defer b.end()
	b.sink.Lock()
	defer b.sink.Unlock()
	for _, l := range b.chain {
		l.Begin(func(m split.Span, w lookup.Wave) { b.answered(l, m, w) })
		defer l.End()
	}
	if err := b.prepare(); err != nil {
		return b.unlessLeft(b.ctx, err)
	}
	stage := Stage{Source: entirely{b.source}, Legs: b.legs(b.stages[b.Work[b.at].Stage], b.own), Sink: b}
	err := b.unlessLeft(b.ctx, stage.Run(b.ctx, b.morsels))
	if b.out != nil && err == nil { // It was cut short between two morsels.
		b.endOutput()
	} else if b.out != nil {
		b.out.close()
	}
	if b.prepared != nil {
		b.prepared.close()
	}
	for _, t := range b.tasks[b.next:] {
		if !b.own {
			b.say(plan.Seal{Says: plan.Dropped, Deal: t.ID})
		}
	}
	if b.next > 0 && err == nil {
		b.say(plan.Seal{Says: plan.Encoded, Deal: b.tasks[b.next-1].ID})
	}
	return err
}

// prepare begins the file of a large share while its rows wait for the build. Once they flow, the store's writes are scarce.
func (b *batch) prepare() error {
	if !b.own || !b.WritesMuch || len(b.tasks) == 0 || b.stages[b.Work[b.at].Stage].Sink.Write == nil {
		return nil
	}
	out, err := b.open(&b.tasks[0])
	if err != nil {
		return err
	}
	if err = out.files.(*write.Sink).Prepare(b.tasks[0].Morsel.Position()); err != nil {
		out.close()
		return err
	}
	b.prepared = out
	return nil
}

// open returns an output for the rows from a task on.
func (b *batch) open(t *plan.Deal) (out *output, _ error) {
	if out, b.prepared = b.prepared, nil; out != nil {
		return out, nil
	}
	ends := lacks(t.ID)
	if b.own {
		ends = func(o *plan.Orders) bool { return o.Quit }
	}
	return b.newOutput(b.outer, b.at, !b.own, ends)
}

// awaitOwn returns once the rank's own rows are sealed as far as they will be, and tells the dealer so.
func (b *batch) awaitOwn() error {
	defer b.say(plan.Seal{Says: plan.Dropped})
	return b.sealed.Wait()
}

// morsels yields those that are still wanted.
func (b *batch) morsels(yield func(plan.Morsel) bool) {
	for task, t := range b.tasks {
		if wanted, _ := b.orders.hold(func(o *plan.Orders) bool { return b.wants(o, task) }); !wanted {
			unread, release := context.WithCancel(b.ctx)
			_, _ = b.source.Open(unread, op.Morsel{Span: t.Morsel.Span}) // Later downloads wait for its room.
			release()
		} else if !yield(t.Morsel) {
			return
		}
	}
}

// answered takes what a lookup has found of a morsel.
func (b *batch) answered(l *lookup.Lookup, morsel split.Span, w lookup.Wave) {
	if w.Weights != nil && b.own {
		b.say(plan.Seal{Says: plan.Weighed, Work: b.at, Share: b.rank, Units: plan.RangesOf(morsel), Weights: w.Weights})
	}
	if l != b.lookup {
		return
	}
	if len(b.undecided()) > 0 && w.Keys != nil {
		b.asked.keep(morsel, w.Keys)
	}
	b.wavesMu.Lock()
	defer b.wavesMu.Unlock()
	w.Keys = nil
	b.waves[morsel] = w
}

// Take writes a morsel, if that is still wanted, and seals it if it can.
func (b *batch) Take(ctx context.Context, at split.PositionSpan, in op.Rows) (err error) {
	task := b.next + slices.IndexFunc(b.tasks[b.next:], func(t plan.Deal) bool { return t.Morsel.Position() == at })
	wanted, skipped := false, b.tasks[b.next:task]
	if b.out != nil {
		b.out.awaitLink(ctx)
	}
	b.orders.change(func(o *plan.Orders) {
		if wanted = b.wants(o, task); wanted {
			b.next, b.writing = task, true
		}
	})
	if !wanted {
		return nil
	}
	for _, t := range skipped {
		b.say(plan.Seal{Says: plan.Dropped, Deal: t.ID})
	}
	if err := b.write(ctx, &b.tasks[task], in); err != nil {
		return err
	}
	more, _ := b.orders.hold(func(o *plan.Orders) bool { return b.own && b.wantsAny(o, task+1) })
	switch {
	case b.out == nil:
	case !more:
		b.endOutput()
	default:
		haste, _ := b.orders.hold(func(o *plan.Orders) bool { return o.Hasty })
		b.out.sealIfCheap(b.note, haste)
	}
	b.orders.change(func(*plan.Orders) { b.next, b.writing = task+1, false })
	return nil
}

// write adds a morsel to the output, and its counts to the note. If it was called off or has failed, no output is left.
func (b *batch) write(ctx context.Context, t *plan.Deal, in op.Rows) (err error) {
	m := &t.Morsel
	if b.out == nil {
		if b.out, err = b.open(t); err != nil {
			return err
		}
		b.note = plan.Seal{Work: b.at, Share: t.Share, Units: plan.Ranges{{From: int(m.From), To: int(m.From)}}}
	}
	out, note := b.out, &b.note
	if int64(note.Units[0].To) != m.From {
		return fmt.Errorf("a file that has the rows up to %d was to go on at %d", note.Units[0].To, m.From)
	}
	taking, cancel := context.WithCancel(out.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if err := out.Take(taking, m.Position(), in); err != nil {
		calledOff := out.ctx.Err() != nil
		out.close()
		if b.out = nil; calledOff && !b.own {
			return ctx.Err()
		} else if calledOff {
			b.end()
		}
		return err
	}
	note.Units[0].To, note.Read = int(m.To), out.units
	b.wavesMu.Lock()
	defer b.wavesMu.Unlock()
	if w, ok := b.waves[m.Span]; ok {
		note.Outcomes.Add(outcomes(w.Matcher))
		if note.Matched.Merge(w.Found); len(b.undecided()) > 0 {
			note.Morsels = append(note.Morsels, plan.Morsel{Span: m.Span, Stay: m.Stay, Asked: w.Asked})
		}
	}
	return nil
}

// endOutput seals all of the open one, and does not wait for the store.
func (b *batch) endOutput() {
	out := b.out
	b.out = nil
	sent := out.end(b.note)
	b.sealed.Go(func() error {
		defer out.close()
		return b.unlessLeft(out.ctx, out.await(sent))
	})
}
