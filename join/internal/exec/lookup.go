package exec

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/abandon"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// A lookup is the plan that leaves probe rows where they are read. For each wave of
// its share, a rank
//
//  1. numbers the distinct keys;
//  2. sends each of those to its owner, in one all-to-all;
//  3. gets the build rows that match, in another;
//  4. matches each row by its key's number, and writes it.
//
// While one wave is written the next is fetched and asked for, so the link is busy both ways.
//
// No rank depends on another's probe rows. So at any time a rank may leave all of its
// own to a later round. It then abandons its remaining requests, and goes on only as an owner.
type lookup struct {
	*step
	waves []*wave
	owner owner
	// mine ends when the rank leaves its rows, with a leaving as its cause.
	mine     context.Context
	end      context.CancelCauseFunc
	matched  atomic.Int64 // rows
	answered atomic.Bool  // its last wave
}

// leaving is a spec.Reason as an error.
type leaving spec.Reason

func (l leaving) Error() string { return "the rank has left its rows: " + string(l) }

func (s *step) newLookup(ctx context.Context, fetcher *scan.Fetcher) *lookup {
	l := &lookup{step: s, owner: owner{step: s}}
	l.mine, l.end = context.WithCancelCause(ctx)
	pool := memory.NewPool(s.Sizes.Lookup)
	for _, pieces := range s.share.Probe {
		w := &wave{step: s, inputs: s.tables[skew.Probe].Inputs(pieces), rows: scan.Rows(pieces), memory: pool.Reserve()}
		fetcher.Add(l.mine, w.inputs)
		l.waves = append(l.waves, w)
	}
	if s.LostLimit > 0 && abandon.Lost(ctx) > s.LostLimit {
		l.end(leaving(spec.Replaced))
	}
	return l
}

// unlessLeft returns the error of work on the rank's own rows, or nil if the rank has left
// those, or should for that error.
func (l *lookup) unlessLeft(err error) error {
	if reason, ok := errors.AsType[leaving](err); ok {
		l.end(reason)
	}
	if l.left() != "" {
		return nil
	}
	return err
}

// wroteOrLeft is unlessLeft for the error of write. One look decides both that the error
// is dropped and that the result says why, since the rank may be found late at any moment.
func (l *lookup) wroteOrLeft(err error) error {
	if err == nil {
		return nil
	}
	if err = l.unlessLeft(err); err == nil {
		l.result.Left = l.left()
	}
	return err
}

// left returns why the rank has left its rows, if it has.
func (l *lookup) left() spec.Reason {
	reason, _ := errors.AsType[leaving](context.Cause(l.mine))
	return spec.Reason(reason)
}

// run calls build while it reads the first keys.
func (l *lookup) run(ctx context.Context, build func(context.Context) error) error {
	running, runCtx := errgroup.WithContext(ctx)
	context.AfterFunc(runCtx, func() { l.end(context.Cause(runCtx)) })
	answered, firstKeys := make(chan *wave, len(l.waves)), make(chan error, 1)
	running.Go(func() error {
		firstKeys <- l.waves[0].readKeys(l.mine)
		return nil
	})
	running.Go(func() error {
		if err := build(runCtx); err != nil {
			return err
		}
		for i, w := range l.waves {
			readKeys := w.readKeys
			if i == 0 {
				readKeys = func(context.Context) error { return <-firstKeys }
			}
			if err := l.unlessLeft(readKeys(l.mine)); err != nil {
				return err
			}
			if err := l.exchange(runCtx, w); err != nil {
				return err
			}
			answered <- w
		}
		l.answered.Store(true)
		return nil
	})
	running.Go(func() error { return l.wroteOrLeft(l.write(answered)) })
	if err := running.Wait(); err != nil || l.result.Overflow.Any() {
		return err
	}
	return l.endProbe(ctx, len(l.result.Unheard) == 0)
}

// exchange is steps 2 and 3.
func (l *lookup) exchange(ctx context.Context, w *wave) error {
	l.mark(spec.KeysRead)
	if l.result.Overflow.Any() {
		l.end(leaving(spec.NoRoom))
	}
	request, collect := w.request, func(ctx context.Context, in *lockstep.Receiver) error {
		if err := l.unlessLeft(w.collect(ctx, l.mine, in)); err != nil {
			return err
		}
		return lockstep.EachBatch(func(lockstep.Rank, []byte) error { return nil })(ctx, in)
	}
	if l.left() != "" {
		request, collect = abandon.Sends[*lockstep.Sender], nil
	} else if l.round.Replaying() {
		collect = nil
	}
	// No owner answers before it has everybody's requests, so a replacement
	// sends its own first, and loads its partition meanwhile.
	both, bothCtx := errgroup.WithContext(ctx)
	if !l.result.Overflow.Any() {
		both.Go(func() error { return l.readyPartition(bothCtx) })
	}
	both.Go(func() error { return l.round.ManyToMany(bothCtx, l.Askers, nil, request, l.owner.receive) })
	if err := both.Wait(); err != nil {
		return err
	}
	l.mark(spec.Requested)
	defer l.mark(spec.Answered)
	return l.round.ManyToMany(ctx, nil, l.Askers, l.owner.answer, collect)
}

// write is step 4 for all waves. The rank's result has either all of its rows or none.
func (l *lookup) write(answered <-chan *wave) (err error) {
	var firstRow int64
	if pieces := slices.Concat(l.share.Probe...); len(pieces) > 0 {
		firstRow = pieces[0].From
	}
	out := l.newOutput(l.mine, firstRow)
	defer l.watchForLateness(out)()
	defer func() {
		if err != nil {
			out.files.Discard()
		}
	}()
	var count spec.RowCount
	for range l.waves {
		if len(answered) == 0 {
			out.files.Flush()
		}
		var w *wave
		select {
		case w = <-answered:
		case <-l.mine.Done():
		}
		if err := l.mine.Err(); err != nil {
			return err
		}
		if err := w.write(l.mine, out, &l.matched); err != nil {
			return err
		}
		count.Add(&w.count)
		w.release()
	}
	if err := l.commit(out); err != nil {
		return err
	}
	l.result.Tables[skew.Probe].Add(&count)
	return nil
}
