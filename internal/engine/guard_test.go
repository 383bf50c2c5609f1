package engine_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/join"
	"lockstep/locksteptest"
)

// failsWith runs a join that must fail with some words, and commit nothing.
func (c trial) failsWith(t *testing.T, phrase string) {
	t.Helper()
	job := c.start(t, join.Program)
	if _, err := job.Wait(); !strings.Contains(fmt.Sprint(err), phrase) {
		t.Errorf("got %v, want %q", err, phrase)
	}
	files, _ := filepath.Glob(job.Out + "/*.parquet")
	if _, err := os.Stat(job.Out + "/_SUCCESS"); err == nil || files != nil {
		t.Error("there is an output")
	}
}

// checkGuards takes a join that is many-to-one, and in which the last left row has a partner. It passes guards that it just meets, and fails by one row.
func (c trial) checkGuards(t *testing.T) (labelled string) {
	_, unmatched := expected(c.args.How, c.left, c.right)
	rows := float64(len(c.left.keys))
	c.args.Expect, c.args.MinMatched = join.ManyToOne, math.Nextafter((rows-float64(unmatched[0]))/rows, 0)
	labelled = labels(c.check(t, c.start(t, join.Program)))
	stricter := c
	stricter.args.Expect, stricter.args.MinMatched = "", c.args.MinMatched+0.5/rows
	stricter.failsWith(t, "MinMatched")
	c.right.keys = append(slices.Clone(c.right.keys), c.left.keys[len(c.left.keys)-1])
	c.failsWith(t, "more than one partner")
	return labelled
}

// guarded returns tables in which only NULL and a key that no left row has are repeated on the right.
func guarded(leftRows, rightRows int) trial {
	c := trial{left: rowsOf(leftRows, sometimes(7, null, below(2*rightRows))), right: rowsOf(rightRows, sometimes(9, null, sometimes(100, 3*rightRows, unique)))}
	c.left.keys[leftRows-1] = 1
	c.options = locksteptest.Options{Ranks: 3, Kills: []locksteptest.Kill{{Rank: 1, Round: 1}, {Rank: 0, Round: 3}}}
	return c
}

func TestGuardsAreExactToTheRow(t *testing.T) {
	for _, how := range []join.Kind{join.Inner, join.Left, join.Right, join.Full, join.Semi, join.Anti} {
		for _, by := range plans {
			for _, rows := range [][2]int{{6000, 500}, {100, 6000}} {
				t.Run(fmt.Sprint(how, " by ", by, rows), func(t *testing.T) {
					t.Parallel()
					c := guarded(rows[0], rows[1])
					c.args = join.Args{How: how, Plan: by, MinRounds: 2}
					c.checkGuards(t)
				})
			}
		}
	}
}

func TestGuardsAreExactWhenATableIsSpilled(t *testing.T) {
	for how, c := range map[join.Kind]trial{join.Full: guarded(30_000, 20_000), join.Anti: guarded(900_000, 800_000), join.Left: guarded(40_000, 150_000)} {
		t.Run(string(how), func(t *testing.T) {
			t.Parallel()
			c.args.How, c.options.Ranks, c.options.Memory = how, 2, 64*mib
			if heavy := heavyInBytes(); how == join.Left { // The left table has a key that must be cut by rows.
				c.left, c.right.padBytes, c.options, c.args.Plan = heavy.right, heavy.left.padBytes, heavy.options, join.PlanShuffle
			} else if how == join.Full {
				c.left.padBytes, c.right.padBytes = tooLarge().left.padBytes, tooLarge().right.padBytes
			}
			if rounds := c.checkGuards(t); !strings.Contains(rounds, "spill") {
				t.Errorf("the rounds were %q", rounds)
			}
		})
	}
}

func TestGuardsAreExactWhenALookupBuildsAgain(t *testing.T) {
	t.Parallel()
	c, heavy := guarded(40_000, 150_000), heavyInBytes()
	c.left, c.right.padBytes, c.options, c.args.How = heavy.right, heavy.left.padBytes, heavy.options, join.Left
	if rounds := c.checkGuards(t); !strings.Contains(rounds, "join join") {
		t.Errorf("the rounds were %q", rounds)
	}
}

func TestMinMatchedAtItsEdges(t *testing.T) {
	c := trial{left: rowsOf(100, unique), right: rowsOf(7, unique), args: join.Args{MinMatched: 0.07}, options: locksteptest.Options{Ranks: 2}}
	c.check(t, c.start(t, join.Program))
	c.right = testTable{}
	c.failsWith(t, "0 of the 100 left rows")
	c.left, c.right = c.right, c.left
	c.check(t, c.start(t, join.Program))
	c.args.MinMatched = 7
	c.failsWith(t, "not from 0 to 1")
	c.args = join.Args{Expect: "one-to-one"}
	c.failsWith(t, "use many-to-one")
}
