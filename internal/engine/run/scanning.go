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
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// addChain makes the rank an asker and a server for the lookups of a Scanning.
func (s *rankRound) addChain(ctx context.Context, at int) {
	const answerers = 2 // fill a link, and leave cores for the answers that come in
	links := s.stages[s.Work[at].Stage].links
	configs := make([]lookup.Config, len(links))
	for i, l := range links {
		configs[i] = lookup.Config{
			Plan: l.Lookup, Work: &s.Work[at], Sizes: &s.Sizes, Morsels: s.share.Morsels[at], Format: l.keyed.Format, Matcher: l.matcher, Buckets: s.servers[l.Set],
			Asker: s.asker, Answerers: min(s.matchers(), answerers), Newcomer: s.newcomer, ThroughStore: s.ThroughStore, Filled: s.buckets.Filled, Held: s.held, Mark: s.mark,
		}
	}
	own := slices.IndexFunc(links, func(l link) bool { return l.Set == flow.Own })
	if s.asked = newAskedKeys(s.round.Memory()); own >= 0 && len(s.undecided()) > 0 {
		configs[own].Keep = s.asked.keep
	}
	if s.chain = lookup.NewChain(ctx, configs); own >= 0 {
		s.lookup = s.chain[own]
	}
	s.asker.Handle(ask.Lookup, s.chain.Serve)
}

// prepareRows has the rank's rows fetched, and returns the function that takes them to the output.
func (s *ownWork) prepareRows(ctx context.Context) func() error {
	at := s.find(plan.Scanning)
	if at < 0 {
		return func() error { return s.load(ctx) }
	}
	source := &scan.Source{Table: s.stages[s.Work[at].Stage].table, Limits: s.limits(s.stages[s.Work[at].Stage], &s.Sizes, false)}
	morsels := s.share.Morsels[at]
	for _, m := range morsels {
		source.Add(ctx, &s.fetcher, m)
	}
	return func() (err error) {
		if len(morsels) == 0 {
			s.result.Done[at].OK = true
		} else if err := s.unlessLeft(ctx, s.scan(ctx, at, entirely{source}, morsels)); err != nil {
			return err
		}
		s.result.Swamped, err = s.chain.Finish()
		return err
	}
}

// scan is a Scanning.
func (s *ownWork) scan(ctx context.Context, at int, source op.Source, morsels []plan.Morsel) error {
	stage := Stage{Source: source, Legs: s.legs(s.stages[s.Work[at].Stage]), Sink: nowhere{}}
	if s.round.Replaying() {
		return stage.Run(ctx, slices.Values(morsels))
	}
	var given int64
	for _, m := range morsels {
		given += m.Rows()
	}
	return s.write(ctx, at, float64(given), func(out *output) (done plan.Done, err error) {
		stage.Sink, stage.Between = out, out.Flush // A wave's row groups end together, so a part that is not full would wait for all of the next.
		if err = stage.Run(ctx, slices.Values(morsels)); s.lookup != nil {
			done.Outcomes, done.Matched, done.Asked = outcomes(s.lookup.Matcher), s.lookup.Found, s.lookup.Asked
		}
		// The planner checks this too, but by then the round is saved, and every resume would fail in the same way.
		if done.Read = out.units; err == nil && done.Read != given {
			err = fmt.Errorf("the rank was given %d rows of %s, but has read %d", given, s.Query.Tables[out.stage.Source.Scan.Table].URL, done.Read)
		}
		return done, err
	})
}

// legs gives each lookup of the chain a leg, with the local operators around it.
// Through the store all have one, since every rank must call the collectives in the same order.
func (s *rankRound) legs(st *planned) []Leg {
	legs, from := []Leg{{Memory: memory.NewPool(s.Sizes.Lookup)}}, 0
	add := func(o op.Operator) { legs[len(legs)-1].Operators = append(legs[len(legs)-1].Operators, o) }
	for i, l := range st.links {
		if !s.ThroughStore {
			legs = append(legs[:i], Leg{Memory: memory.NewPool(s.chain[i].Sizes.Lookup)})
		}
		add(&lazyPipe{rankRound: s, stage: st, from: from, to: l.at})
		add(s.chain[i])
		from = l.at + 1
	}
	add(&lazyPipe{rankRound: s, stage: st, from: from, to: len(st.Operators)})
	return legs
}

// A lazyPipe is a pipe as an op.Operator. It is made for its first morsel, so that the lookups before it need not wait for its sets.
type lazyPipe struct {
	rankRound *rankRound
	stage     *planned
	from, to  int
	pipe      pipe
}

func (s *lazyPipe) Apply(ctx context.Context, _ op.Morsel, in op.Rows) (_ op.Rows, err error) {
	if s.pipe == nil {
		s.pipe, err = s.rankRound.pipe(ctx, s.stage, s.from, s.to, &s.rankRound.Sizes)
	}
	return s.pipe.Of(in), err
}

// nowhere is the sink of a replay, which only has to ask.
type nowhere struct{}

func (nowhere) Take(context.Context, split.PositionSpan, op.Rows) error { return nil }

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
