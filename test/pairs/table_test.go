package pairs_test

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/rare"
)

// A kind is what a step of a job does: one kind of join, or grouping, or sorting.
type kind string

const (
	inner  kind = "inner"
	left   kind = "left"
	right  kind = "right"
	full   kind = "full"
	semi   kind = "semi"
	anti   kind = "anti"
	groups kind = "groups"
	sorts  kind = "sorts"
	// A window's step has a sort too.
	windows kind = "windows"
)

// A path is one that the engine takes only for tables of some size and shape.
type path string

const (
	earlyGrouping path = "early grouping"
	sifting       path = "sifting"
	mirroring     path = "mirroring"
	slabs              = path(rare.Slabs)
	heavyKeys     path = "heavy keys"
	broadcast     path = "broadcast"
	spill         path = "spill"
	fallBack      path = "fall back to a shuffle"
	segments      path = "segments"
	unnesting     path = "unnest"
)

// A recovery is a way in which the engine gets over a fault.
type recovery string

const (
	secondCopy   recovery = "second copy"
	dealtMorsel  recovery = "dealt morsel"
	dealtBuckets recovery = "dealt buckets"
	deadSeal     recovery = "a dead worker's seal"
	timeUp       recovery = "time is up"
	newDealer    recovery = "new dealer"
	slowLinks    recovery = "slow links"
	leftover     recovery = "a round for what was left"
	reflagging   recovery = "reflagging"
	remadeMorsel          = recovery(rare.RemadeMorsel)
	rollback     recovery = "rollback"
	newPlan      recovery = "new plan"
	resized      recovery = "resume on other sizes"
)

var (
	joins      = []kind{inner, left, right, full, semi, anti}
	kinds      = append(slices.Clone(joins), groups, sorts)
	paths      = []path{earlyGrouping, sifting, mirroring, slabs, heavyKeys, broadcast, spill, fallBack}
	recoveries = []recovery{secondCopy, dealtMorsel, dealtBuckets, deadSeal, timeUp, newDealer, slowLinks, leftover, reflagging, remadeMorsel, rollback, newPlan, resized}
)

// A route is a path in a step of some kind.
type route struct {
	kind kind
	path path
}

// A pair is a route and a recovery in one step.
type pair struct {
	route
	recovery recovery
}

// The reasons for what is impossible are in journal/rare-paths-meet.md. A job that does such a thing fails the test.

func (r route) isPossible() bool {
	if r.kind == windows {
		return r.path == slabs || r.path == spill || r.path == segments
	}
	switch r.path {
	case segments:
		return false
	case slabs, broadcast, spill, unnesting:
		return true
	case sifting:
		return slices.Contains([]kind{inner, left, right, semi, anti}, r.kind)
	case earlyGrouping:
		return slices.Contains([]kind{inner, left, right, groups}, r.kind)
	}
	return slices.Contains(joins, r.kind)
}

func (p pair) isPossible() bool {
	mayHaveFlags := slices.Contains(joins, p.kind) && p.route != route{inner, sifting} && p.route != route{inner, earlyGrouping}
	return p.route.isPossible() && (p.recovery != reflagging || mayHaveFlags) && (p.recovery != dealtMorsel || slices.Contains(joins, p.kind))
}

// isDemanded leaves out an inner join's reflagging, which only a part that one key fills can need, and slow links, which a short round outruns.
func (p pair) isDemanded() bool {
	return p.isPossible() && p.recovery != slowLinks && (p.kind != inner || p.recovery != reflagging)
}

// routes returns those that are possible.
func routes() (all []route) {
	for _, p := range paths {
		for _, k := range kinds {
			if r := (route{k, p}); r.isPossible() {
				all = append(all, r)
			}
		}
	}
	// These come last, so that the others keep their seeds.
	for _, k := range kinds {
		all = append(all, route{k, unnesting})
	}
	return append(all, route{windows, slabs}, route{windows, spill}, route{windows, segments})
}

// A tally counts the exact jobs in which each pair ran.
type tally map[pair]int

// missing returns the possible pairs that never ran.
func (t tally) missing() (pairs []pair) {
	for _, r := range routes() {
		for _, how := range recoveries {
			if p := (pair{r, how}); p.isDemanded() && t[p] == 0 {
				pairs = append(pairs, p)
			}
		}
	}
	return pairs
}

// String returns a table in Markdown.
func (t tally) String() string {
	var out strings.Builder
	out.WriteString("| Path | Step |")
	for _, how := range recoveries {
		fmt.Fprintf(&out, " %s |", how)
	}
	out.WriteString("\n|---|---|" + strings.Repeat("--:|", len(recoveries)))
	for _, r := range routes() {
		fmt.Fprintf(&out, "\n| %s | %s |", r.path, r.kind)
		for _, how := range recoveries {
			if p := (pair{r, how}); p.isPossible() {
				fmt.Fprintf(&out, " %d |", t[p])
			} else {
				out.WriteString(" - |")
			}
		}
	}
	return out.String()
}
