// Package sample is a worker's part in a sampling round, which finds the heavy keys of two tables.
//
// Each rank draws keys from its splits. A few aggregators each count a part of everybody's, and the root
// gives the heavy keys their grids. Each asks for what it needs, and does without the draws of a rank that is late:
// any grids give the right answer, so a sample decides only the speed.
package sample

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// mostAggregators is how many ranks count a part of the sample each. One alone would receive more in the
// sampling round than others do in the whole join, and all would need an all-to-all.
const mostAggregators = 32

// A request is for one part of a rank's draws, or for the count of that part of everybody's.
type request struct {
	Part    int
	Counted bool
}

// A sampler is one rank in one round.
type sampler struct {
	round *lockstep.Round
	task  *plan.Task
	asker *ask.Asker
	rates skew.Sampling
	// ranks are those that take part. The first is the root.
	ranks []int

	drawn chan struct{}  // closed once parts is set
	parts [2][]drawnKeys // by skew.Side
}

// Run does a round whose Work is Sampling. Only the root gets the sample. All go on answering until the round is saved.
func Run(ctx context.Context, r *lockstep.Round, task *plan.Task, share *plan.Share) (*plan.Sample, error) {
	s := &sampler{round: r, task: task, asker: ask.New(r), ranks: slices.Collect(task.Work[0].Makers[0].All), drawn: make(chan struct{})}
	if !slices.Contains(s.ranks, int(r.Rank())) {
		return nil, nil
	}
	tables, err := s.open()
	if err != nil {
		return nil, lockstep.Fatal(fmt.Errorf("reading the round's plan: %w", err))
	}
	s.asker.Handle(ask.Sample, s.serve)
	r.ServeConfined(s.asker.Serve)

	// A rank that is still drawing when the root has finished is of no more use.
	var sample *plan.Sample
	both, ctx := errgroup.WithContext(ctx)
	drawing, stop := context.WithCancel(ctx)
	both.Go(func() error {
		if err := s.drawAll(drawing, tables, share); drawing.Err() == nil {
			return err
		}
		return nil
	})
	both.Go(func() (err error) {
		defer stop()
		if int(r.Rank()) == s.ranks[0] && !r.Replaying() {
			sample, err = s.estimate(ctx)
			return err
		}
		select {
		case <-r.Rest():
		case <-s.drawn:
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	err = both.Wait()
	return sample, err
}

// open returns the table that fills the set and the one that is looked up in it, and sets the rates.
func (s *sampler) open() (tables [2]*keyedTable, err error) {
	q := &s.task.Query
	set := &q.Sets[s.task.Work[0].Set]
	probing := q.Stages[s.task.Work[skew.Probe].Stage].Operators
	lookup := probing[slices.IndexFunc(probing, func(o plan.Operator) bool { return o.Lookup != nil })].Lookup
	keys := [2][]int{skew.Build: set.Key, skew.Probe: lookup.Key}
	var rows [2]int64
	var rowBytes [2]float64
	for side := range tables {
		stage := &q.Stages[s.task.Work[side].Stage]
		table := &q.Tables[stage.Source.Scan.Table]
		opened, err := scan.Open(table, stage.Source.Scan)
		if err == nil {
			tables[side], err = keyed(opened, stage.Operators, keys[side], s.round.Memory())
		}
		if err != nil {
			return tables, err
		}
		rows[side], rowBytes[side] = table.Rows, table.RowBytes
	}
	for side, t := range tables {
		all := t.keySchema.LeavesOf(nil)
		t.keyFormat = key.Of(t.keySchema, all, tables[1-side].keySchema, all, q.Seed)
	}
	s.rates = samplingRates(rows, rowBytes, s.round.Ranks(), s.round.Memory())
	return tables, nil
}

func (s *sampler) aggregators() int { return min(mostAggregators, len(s.ranks)) }

func (s *sampler) drawAll(ctx context.Context, tables [2]*keyedTable, share *plan.Share) error {
	defer close(s.drawn)
	draws, ctx := errgroup.WithContext(ctx)
	for side, table := range tables {
		draws.Go(func() error {
			counts, err := s.draw(ctx, table, share.Morsels[side][0].Pieces, s.rates.Weight[side])
			s.parts[side] = counts.parts(s.aggregators())
			return err
		})
	}
	return draws.Wait()
}

func call[T any](ctx context.Context, s *sampler, rank int, q request) (none T, _ error) {
	reply, err := s.asker.Call(ctx, rank, append([]byte{ask.Sample}, lockstep.Encode(q)...))
	if err != nil {
		return none, err
	}
	return lockstep.Decode[T](reply)
}

func (s *sampler) serve(ctx context.Context, _ int, data []byte) ([]byte, error) {
	q, err := lockstep.Decode[request](data)
	if err != nil {
		return nil, err
	}
	if q.Counted {
		return s.count(ctx, q.Part)
	}
	select {
	case <-s.drawn:
		return lockstep.Encode([2]drawnKeys{s.parts[0][q.Part], s.parts[1][q.Part]}), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// count is an aggregator's work.
func (s *sampler) count(ctx context.Context, part int) ([]byte, error) {
	byRank, group := make([][2]drawnKeys, s.round.Ranks()), s.asker.Group("sample", len(s.ranks))
	asking, ctx := errgroup.WithContext(ctx)
	for _, rank := range s.ranks {
		asking.Go(func() (err error) {
			byRank[rank], err = ask.First(ctx, group, slices.Values([]ask.Try[[2]drawnKeys]{
				{Rank: rank, Do: func(ctx context.Context) ([2]drawnKeys, error) {
					return call[[2]drawnKeys](ctx, s, rank, request{Part: part})
				}},
				{Rank: ask.Several, Do: func(context.Context) (nothing [2]drawnKeys, _ error) { return nothing, nil }},
			}))
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return lockstep.Encode(aggregateDraws(s.rates, byRank)), nil
}

// estimate is the root's work.
func (s *sampler) estimate(ctx context.Context) (*plan.Sample, error) {
	counts := make([]aggregate, s.aggregators())
	group := s.asker.Group("sample", len(counts))
	asking, ctx := errgroup.WithContext(ctx)
	for part := range counts {
		asking.Go(func() (err error) {
			counts[part], err = ask.First(ctx, group, ask.Each(s.aggregatorsOf(part), func(ctx context.Context, rank int) (aggregate, error) {
				return call[aggregate](ctx, s, rank, request{part, true})
			}))
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return estimate(s.rates, counts, s.round.Memory()), nil
}

// aggregatorsOf yields all ranks, in the order in which they are asked to count a part. The first ones
// avoid the root, and on the grid they lie on a diagonal, to spread their traffic over rows and columns.
func (s *sampler) aggregatorsOf(part int) iter.Seq[int] {
	ranks, n := len(s.ranks), s.aggregators()
	first := ranks - 1 - part*ranks/n - part%(ranks/n)
	return slices.Values(slices.Concat(s.ranks[first:], s.ranks[:first]))
}
