package run

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/lookup"
)

// addChain makes the rank an asker and a server for the lookups of a Scanning.
func (s *rankRound) addChain(ctx context.Context, at int) {
	const answerers = 2 // fill a link, and leave cores for the answers that come in
	links := s.stages[s.Work[at].Stage].links
	configs := make([]lookup.Config, len(links))
	for i, l := range links {
		configs[i] = lookup.Config{
			Plan: l.Lookup, Work: &s.Work[at], Sizes: &s.Sizes, Format: l.keyed.Format, Matcher: l.matcher, Buckets: s.servers[l.Set],
			Asker: s.asker, Answerers: min(s.matchers(), answerers), Newcomer: s.newcomer, Mark: s.mark,
		}
		if l.Set == flow.Own {
			configs[i].FilterBlocks = s.Sizes.FilterBlocks
		}
	}
	own := slices.IndexFunc(links, func(l link) bool { return l.Set == flow.Own })
	s.asked = newAskedKeys(s.round.Memory())
	if s.chain = lookup.NewChain(ctx, configs); own >= 0 {
		s.lookup = s.chain[own]
	}
	s.asker.Handle(ask.Lookup, s.chain.Serve)
}

// legs gives each lookup of the chain a leg, with the local operators around it. Those are kept from one morsel to the next only if these count together.
func (s *rankRound) legs(st *planned, together bool) []Leg {
	legs, from := []Leg{{Memory: memory.NewPool(s.Sizes.Lookup)}}, 0
	add := func(o op.Operator) { legs[len(legs)-1].Operators = append(legs[len(legs)-1].Operators, o) }
	for i, l := range st.links {
		legs = append(legs[:i], Leg{Memory: memory.NewPool(s.chain[i].Sizes.Lookup)})
		add(&lazyPipe{rankRound: s, stage: st, from: from, to: l.at, kept: together})
		add(s.chain[i])
		from = l.at + 1
	}
	add(&lazyPipe{rankRound: s, stage: st, from: from, to: len(st.Operators), kept: together})
	return legs
}

// A lazyPipe is a pipe as an op.Operator. It is made for its first morsel, so that the lookups before it need not wait for its sets.
type lazyPipe struct {
	rankRound *rankRound
	stage     *planned
	from, to  int
	kept      bool
	pipe      pipe
}

func (s *lazyPipe) Apply(ctx context.Context, _ op.Morsel, in op.Rows) (_ op.Rows, err error) {
	if s.pipe == nil || !s.kept {
		s.pipe, err = s.rankRound.pipe(ctx, s.stage, s.from, s.to, &s.rankRound.Sizes)
	}
	return s.pipe.Of(in), err
}

// entirely opens morsels as entire rows.
type entirely struct{ op.Source }

func (s entirely) Open(ctx context.Context, m op.Morsel) (op.Rows, error) {
	rows, err := s.Source.Open(ctx, m)
	return entire{rows, m.Rows()}, err
}

// entire are the rows of a scan. A reading fails unless it has gone through as many as it should: later operators drop and add rows, so no later count can tell.
type entire struct {
	op.Rows
	should int64
}

func (r entire) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	var read atomic.Int64
	counting := want
	counting.Progress = func(rows int64) {
		read.Add(rows)
		want.Advance(int(rows))
	}
	err := r.Rows.Read(ctx, counting, to...)
	if err == nil && read.Load() != r.should {
		err = fmt.Errorf("a morsel has %d rows, but %d were read", r.should, read.Load())
	}
	return err
}
