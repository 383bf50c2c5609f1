package engine_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/join"
	"lockstep/locksteptest"
)

func labels(result lockstep.Result) string {
	var labels []string
	for _, round := range result.Rounds {
		labels = append(labels, round.Label)
	}
	return strings.Join(labels, " ")
}

func TestALookupOnUniqueKeysTakesOneRoundAndKeepsTheOrder(t *testing.T) {
	for _, how := range []join.Kind{join.Inner, join.Left, join.Semi, join.Anti} {
		c := trial{left: rowsOf(40_000, below(3000)), right: rowsOf(2500, unique), args: join.Args{How: how}, options: locksteptest.Options{Ranks: 3}}
		job := c.start(t, around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error { return step(ctx, r) }))
		if result := c.check(t, job); labels(result) != "join" || !strings.Contains(result.Notes["plan_reason"].(string), "order by id") {
			t.Errorf("the rounds of the %s join were %q, and the notes %v", how, labels(result), result.Notes)
		}
		if !slices.IsSorted(outputRows(t, job.Out, how, c.left, c.right)) {
			t.Errorf("the rows of the %s join are out of order", how)
		}
	}
}

func TestRowsWhoseAnswersNeverFitAreShuffled(t *testing.T) {
	c := trial{
		left: rowsOf(9000, sometimes(3000, 5, below(100))), right: rowsOf(6000, sometimes(2, 5, unique)),
		args: join.Args{Plan: join.PlanLookup}, options: locksteptest.Options{Ranks: 3},
	}
	for _, c.args.How = range []join.Kind{join.Inner, join.Full} {
		result := c.check(t, c.start(t, altered(func(o *plan.Task) { o.Sizes.Lookup, o.Sizes.Message = 64*kib, kib })))
		if labels(result) != "sample join probe probe probe" || result.Notes["plan"] != string(join.PlanShuffle) {
			t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
		}
	}
}

func TestALookupKeepsTheOrderIfSmallerWavesFit(t *testing.T) {
	c := trial{left: rowsOf(60_000, unique), right: rowsOf(900, func(row int) int { return 66 * row }), args: join.Args{Plan: join.PlanLookup}, options: locksteptest.Options{Ranks: 2}}
	job := c.start(t, altered(func(o *plan.Task) { o.Sizes.Lookup = 128 * kib }))
	if result := c.check(t, job); labels(result) != "join probe" || result.Notes["plan"] != string(join.PlanLookup) {
		t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
	}
	c.checkOrder(t, job)
}

func TestAKeyThatNoRankCouldHoldIsShuffledAtOnce(t *testing.T) {
	c := trial{
		left: rowsOf(9000, sometimes(3000, 5, below(100))), right: rowsOf(6000, sometimes(100, 5, unique)),
		args: join.Args{Plan: join.PlanLookup, How: join.Full}, options: locksteptest.Options{Ranks: 1},
	}
	c.left.padBytes, c.right.padBytes = func(int) int { return 1000 }, sometimes(100, 20*kib, func(int) int { return 0 })
	result := c.check(t, c.start(t, altered(func(o *plan.Task) { o.Sizes.Lookup = mib })))
	if labels(result) != "join probe" || result.Notes["plan"] != string(join.PlanShuffle) {
		t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
	}
}

// The request has many messages, and the first has the key that is refused.
func TestAnOwnerThatRefusesARequestStillKnowsWhichRowsHaveAPartner(t *testing.T) {
	for _, how := range []join.Kind{join.Right, join.Full} {
		c := trial{
			left: rowsOf(9000, sometimes(3000, 5, unique)), right: rowsOf(6000, sometimes(100, 5, unique)),
			args: join.Args{Plan: join.PlanLookup, How: how}, options: locksteptest.Options{Ranks: 1},
		}
		c.left.padBytes, c.right.padBytes = func(int) int { return 1000 }, sometimes(100, 40*kib, func(int) int { return 0 })
		result := c.check(t, c.start(t, altered(func(o *plan.Task) { o.Sizes.Lookup, o.Sizes.Message = 2*mib, kib })))
		if labels(result) != "join probe" || result.Notes["plan"] != string(join.PlanShuffle) {
			t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
		}
	}
}

func TestRowsWhoseKeysDoNotFitAreLeftToALaterRound(t *testing.T) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		c := trial{left: rowsOf(60_000, unique), right: rowsOf(900, unique), args: join.Args{Plan: join.PlanLookup}}
		c.options = locksteptest.Options{Ranks: 2, Exchange: exchange}
		result := c.check(t, c.start(t, altered(func(o *plan.Task) {
			if workOf(o, plan.Filling) >= 0 {
				o.Sizes.Lookup = kib
			}
		})))
		if labels(result) != "join probe" {
			t.Errorf("with the %s exchange, the rounds were %q", exchange, labels(result))
		}
	}
}

func TestAHeavyKeyThatThePlannersSampleMissedGetsASamplingRound(t *testing.T) {
	// The sample is from the beginnings of 16 equal parts of the table.
	const ranks, rows = 6, 32_000
	right := rowsOf(rows, func(row int) int {
		if row%(rows/16) >= rows/32 {
			return 5
		}
		return rows + row
	})
	right.padBytes, right.fileRows = func(int) int { return 1000 }, 200
	left := rowsOf(60_000, unique)
	left.padBytes = right.padBytes
	c := trial{left: left, right: right, args: join.Args{Plan: join.PlanLookup}, options: locksteptest.Options{Ranks: ranks, Memory: 70 * mib}}
	if result := c.check(t, c.start(t, join.Program)); !strings.HasPrefix(labels(result), "join sample ") || fmt.Sprint(result.Notes["builds_given_up"]) != "1" {
		t.Errorf("the rounds were %q", labels(result))
	}
}

func TestAutoShufflesWhereALookupWouldBringOneRankMostOfATable(t *testing.T) {
	c := trial{left: rowsOf(30_000, sometimes(10_000, 5, unique)), right: rowsOf(25_000, sometimes(2, 5, unique)), options: locksteptest.Options{Ranks: 8}}
	c.left.shuffled, c.right.shuffled = true, true
	if result := c.check(t, c.start(t, join.Program)); result.Notes["plan"] != string(join.PlanShuffle) {
		t.Errorf("the notes are %v", result.Notes)
	}
}

// A rank cannot account for the rows of a morsel that has no pieces.
func TestARoundIsNotSavedWithRowsThatARankDidNotAccountFor(t *testing.T) {
	p := join.Program
	p.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		next, err := join.Program.Plan(ctx, s)
		if err != nil || next.Label != "probe" {
			return next, err
		}
		return next, alterProbeRows(next, 0, func(m *plan.Morsel) { m.Pieces = nil })
	}
	p.Step = func(ctx context.Context, r *lockstep.Round) error {
		if err := join.Program.Step(ctx, r); err != nil {
			return lockstep.Fatal(err) // so that the test does not wait for ten replacements
		}
		return nil
	}
	const want = "a morsel has 4500 rows, but 0 were read"
	for _, by := range []join.PlanKind{join.PlanLookup, join.PlanShuffle} {
		c := trial{left: rowsOf(9000, below(100)), right: rowsOf(100, unique), args: join.Args{Plan: by, MinRounds: 2}, options: locksteptest.Options{Ranks: 1}}
		if result, err := c.start(t, p).Wait(); !strings.Contains(fmt.Sprint(err), want) || strings.Contains(labels(result), "probe") {
			t.Errorf("by %s, it saved the rounds %q, and ended with %v", by, labels(result), err)
		}
	}
}
