package join

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/columnar"
	"lockstep/internal/limits"
	"lockstep/join/internal/skew"
	"lockstep/join/internal/split"
	"lockstep/join/internal/table"
	"lockstep/store"
)

// A rehearsal drives the planner with made-up receipts and no workers.
type rehearsal struct {
	saved lockstep.Saved
	alter func(rank int, r *receipt)
	// fixed is the seconds that any round takes, and overruns counts the rounds that outlasted a life.
	fixed    float64
	overruns int
}

// rehearse begins at the end of the sampling round of two tables with files of 2M rows.
func rehearse(t testing.TB, ranks int, memory int64, files [2]int) *rehearsal {
	p := planner{Orders: orders{Job: job{Args: Args{Plan: PlanShuffle}, RowBytes: [2]float64{70, 70}}}, Pace: newPace(0), NeedsSampling: true}
	for side, n := range files {
		var c catalog
		for i := range int64(n) {
			c.Files = append(c.Files, table.File{URL: fmt.Sprintf("s3://bucket/tables/variants/part-%05d.parquet", i), Size: 1e8 + i, Version: store.Hash(fmt.Append(nil, i))})
			c.Ends = append(c.Ends, 2e6*(i+1))
			for g := range int64(8) {
				c.Groups = append(c.Groups, split.Group{Rows: 250e3, Bytes: 15e6 + (i*i*31+g*g*977)%50e3})
			}
		}
		p.Tables[side] = tableState{Catalog: c, StoredBytes: 50, Splits: cutSplits(split.NewOffsets(c.Groups), ranks)}
		p.Orders.Job.Rows[side] = 2e6 * int64(n)
	}
	h := &rehearsal{saved: lockstep.Saved{Ranks: ranks, Memory: memory, ReplayBuffer: limits.BudgetOf(memory).ReplayBuffer, Lifetime: 15 * time.Minute}}
	var err error
	h.saved.Plan, err = p.planSampling(&h.saved)
	if err != nil {
		t.Fatal(err)
	}
	estimates, _ := json.Marshal(receipt{Estimates: &estimates{Output: 2e6 * float64(files[skew.Probe])}})
	h.saved.Reports, h.saved.Took = slices.Repeat([][]byte{estimates}, ranks), make([]time.Duration, ranks)
	return h
}

// next plans a round and answers as ranks would that read a million rows a
// second. It returns the rows of each, or nil at the end.
func (h *rehearsal) next(t testing.TB) (rows []int64, err error) {
	s := &h.saved
	s.Plan, err = plan(t.Context(), s)
	if err != nil || s.Plan.Commit {
		return nil, err
	}
	s.Round++
	for {
		rows, err = h.answer()
		if err != nil || slices.Max(s.Took) < s.Lifetime {
			return rows, err
		}
		h.overruns++
		if h.overruns > 3 {
			return nil, errors.New("too many rounds were too long")
		}
		s.Plan, err = replan(t.Context(), s)
		if err != nil {
			return nil, err
		}
	}
}

func (h *rehearsal) answer() (rows []int64, err error) {
	s := &h.saved
	s.Reports, s.Took = nil, nil
	for rank, data := range s.Plan.Shares {
		var mine share
		if err := json.Unmarshal(data, &mine); err != nil {
			return nil, err
		}
		var r receipt
		var read int64
		for side, pieces := range mine {
			c := &r.Tables[side]
			for _, p := range pieces {
				c.Read, c.Keyed = append(c.Read, p.Span), c.Keyed+p.Rows()
			}
			c.transfer, c.Outcomes.Matched, read = transfer{c.Keyed, c.Keyed}, c.Keyed, read+c.Keyed
		}
		r.Joined, r.Written, r.Seconds, r.Loading = 1, 1, float64(read)/1e6, 1e-3
		rows = append(rows, read)
		if h.alter != nil {
			h.alter(rank, &r)
		}
		report, _ := json.Marshal(r)
		s.Reports, s.Took = append(s.Reports, report), append(s.Took, duration(h.fixed+r.Seconds+r.Loading))
	}
	return rows, nil
}

// finish returns the rows of each rank in each remaining round.
func (h *rehearsal) finish(t testing.TB) (rounds [][]int64, err error) {
	for {
		rows, err := h.next(t)
		if rows == nil {
			return rounds, err
		}
		rounds = append(rounds, rows)
	}
}

func TestTheMainJobTakesFewRoundsWithSmallPlans(t *testing.T) {
	for _, ranks := range []int{1000, 4000} {
		h := rehearse(t, ranks, 1536*mib, [2]int{450, 3000})
		h.alter = func(rank int, _ *receipt) {
			p := h.saved.Plan
			if len(p.State) > 400*kib || len(p.Common) > kib || len(p.Shares[rank]) > kib {
				t.Fatalf("a plan has %d bytes of state, %d for all and %d for one", len(p.State), len(p.Common), len(p.Shares[rank]))
			}
		}
		if rounds, err := h.finish(t); err != nil || len(rounds) > 4 {
			t.Errorf("%d ranks: %d rounds: %v", ranks, len(rounds), err)
		}
	}
}

func BenchmarkPlanOneRoundOfTheMainJob(b *testing.B) {
	h := rehearse(b, 1000, 8*gib, [2]int{450, 3000})
	h.next(b)
	for b.Loop() {
		plan(b.Context(), &h.saved)
	}
	b.ReportMetric(float64(len(h.saved.Plan.State)), "state-bytes")
}

func TestRoundsFitWithinAShortLifetime(t *testing.T) {
	h := rehearse(t, 4, 8*gib, [2]int{10, 100})
	h.saved.Lifetime = 5 * time.Second
	rounds, err := h.finish(t)
	must(t, err)
	if longest := slices.Max(slices.Concat(rounds...)); longest > lifeUsed*5e6 || len(rounds) > 20 || h.overruns > 0 {
		t.Errorf("%d rounds, the longest of %v s, and %d overruns", len(rounds), float64(longest)/1e6, h.overruns)
	}
}

// withFixedCosts has 20 s of rows to probe, for workers that live 15 s.
func withFixedCosts(t *testing.T, loading, fixed float64) *rehearsal {
	h := rehearse(t, 4, 8*gib, [2]int{2, 40})
	h.saved.Lifetime, h.fixed = 15*time.Second, fixed
	h.alter = func(_ int, r *receipt) {
		if h.saved.Plan.Label == "probe" {
			r.Loading = loading
		}
	}
	return h
}

func TestFixedCostsDoNotShrinkRoundsToNothing(t *testing.T) {
	for _, c := range []struct{ loading, fixed float64 }{{6, 0}, {0, 6}, {3, 3}, {4, 5}} {
		h := withFixedCosts(t, c.loading, c.fixed)
		rounds, err := h.finish(t)
		const buildRounds = 2
		if fewest := buildRounds + 20/(lifeUsed*15-c.loading-c.fixed); err != nil || float64(len(rounds)) > 1.75*fewest {
			t.Errorf("%+v: %d rounds, where %.1f could do: %v", c, len(rounds), fewest, err)
		}
	}
}

func TestAJobWhoseFixedCostsFillALifeFailsSoon(t *testing.T) {
	h := withFixedCosts(t, 6, 7)
	rounds, err := h.finish(t)
	if err == nil || !strings.Contains(err.Error(), "give them a lifetime of 45s") || len(rounds) > 12 {
		t.Errorf("after %d rounds: %v", len(rounds), err)
	}
}

func TestARoundThatIsTooLongIsPlannedAgainWithNoRowLost(t *testing.T) {
	h := rehearse(t, 4, 8*gib, [2]int{2, 4})
	h.saved.Lifetime = time.Minute
	h.alter = func(_ int, r *receipt) { r.Seconds *= 400 }
	if rounds, err := h.finish(t); err != nil || h.overruns == 0 || len(rounds) > 40 {
		t.Errorf("%d rounds and %d overruns: %v", len(rounds), h.overruns, err)
	}
}

func TestASampleThatIsTooLongShrinksAndIsThenLeftOut(t *testing.T) {
	h := rehearse(t, 4, 8*gib, [2]int{2, 4})
	s := &h.saved
	for _, want := range []int64{windows * windowRows, windowRows} {
		var o orders
		var mine share
		must(t, errors.Join(json.Unmarshal(s.Plan.Common, &o), json.Unmarshal(s.Plan.Shares[0], &mine)))
		parts, _ := o.sampledParts(mine[skew.Probe])
		var rows int64
		for _, p := range parts {
			rows += p.Rows()
		}
		if o.Phase != sampling || rows != want {
			t.Fatalf("a %v round reads %d rows of a rank's part, not %d", o.Phase, rows, want)
		}
		var err error
		s.Plan, err = replan(t.Context(), s)
		must(t, err)
	}
	rows, err := h.answer()
	must(t, err)
	if s.Plan.Label != building.String() || slices.Max(rows) > windowRows {
		t.Errorf("then a %s round reads %v rows", s.Plan.Label, rows)
	}
	if rounds, err := h.finish(t); err != nil || len(rounds) > 5 {
		t.Errorf("%d more rounds: %v", len(rounds), err)
	}
}

func TestTheTimeLeftIsNotGivenUntilItIsKnown(t *testing.T) {
	h := withFixedCosts(t, 3, 1)
	var promised, took []time.Duration
	for rows, _ := h.next(t); rows != nil; rows, _ = h.next(t) {
		promised, took = append(promised, h.saved.Plan.Left), append(took, slices.Max(h.saved.Took))
	}
	var left time.Duration
	for i := range slices.Backward(took) {
		left += took[i]
		if off := promised[i].Seconds() / left.Seconds(); (off == 0) != (i < 3) || off != 0 && (off < 0.7 || off > 1.5) {
			t.Errorf("round %d says that %v are left, and %v are", i+1, promised[i], left)
		}
	}
}

func TestTheFirstRoundFitsALifetimeOnASlowLink(t *testing.T) {
	h := rehearse(t, 8, 8*gib, [2]int{2, 10})
	h.saved.Lifetime = 9 * time.Second
	var p planner
	must(t, unpack(h.saved.Plan.State, &p))
	p.Pace = newPace(500e3)
	h.saved.Plan.State, _ = pack(p)
	rows, err := h.next(t)
	must(t, err)
	if seconds := 2 * 70 * float64(slices.Max(rows)) / 500e3; seconds > 4.5 {
		t.Errorf("it would take %.1f s", seconds)
	}
}

func TestASlowRankGetsLessUntilItRecovers(t *testing.T) {
	const slow = 3
	h := rehearse(t, 8, gib, [2]int{8, 100})
	h.alter = func(rank int, r *receipt) {
		if rank == slow && h.saved.Round <= 4 {
			r.Seconds *= 5
		}
	}
	rounds, err := h.finish(t)
	must(t, err)
	for i, rows := range rounds {
		part := float64(rows[slow]) / float64(median(rows))
		if relieved := i >= 1 && i <= 4; relieved && part > 0.3 || !relieved && part < 0.8 {
			t.Errorf("in round %d the slow rank has %.2f of the others' rows", i+1, part)
		}
	}
}

func TestNoCommitUnlessEveryRowIsAccountedFor(t *testing.T) {
	for want, alter := range map[string]func(*receipt, *rowCount){
		"do not cover":      func(_ *receipt, c *rowCount) { c.Read[0].To, c.Keyed = c.Read[0].To-1, c.Keyed-1 },
		"read twice":        func(_ *receipt, c *rowCount) { c.Read[0].From, c.Null = c.Read[0].From-1, 1 },
		"were routed":       func(_ *receipt, c *rowCount) { c.Keyed-- },
		"rows were sent":    func(_ *receipt, c *rowCount) { c.Received-- },
		"keys were sent":    func(r *receipt, _ *rowCount) { r.Requests.Sent++ },
		"answers were sent": func(r *receipt, _ *rowCount) { r.Answers.Received++ },
		"were written":      func(r *receipt, _ *rowCount) { r.Written++ },
		"partner or none":   func(_ *receipt, c *rowCount) { c.Outcomes.Unmatched++ },
		"given up":          func(r *receipt, _ *rowCount) { r.Overflow.Keys = true },
	} {
		h := rehearse(t, 3, gib, [2]int{1, 20})
		h.alter = func(rank int, r *receipt) {
			if rank == 1 && h.saved.Round == 2 {
				alter(r, &r.Tables[skew.Probe])
			}
		}
		if _, err := h.finish(t); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestBadInputIsRefusedByName(t *testing.T) {
	good := rowsOf(100, func(row int) int { return row })
	strs := testTable{keys: good.keys, kind: columnar.String}
	// with returns a good table with one more file.
	with := func(name string, other testTable, cut int) string {
		dir := good.write(t)
		data, err := os.ReadFile(filepath.Join(other.write(t), "000000000.parquet"))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, name), data[:len(data)-cut], 0o600))
		return dir
	}
	// Its strings are few, so the file and its footer show little of its size.
	large := rowsOf(40_000, func(row int) int { return row })
	large.padBytes = func(int) int { return 2000 }
	dir, largeDir, dangling, links := good.write(t), large.write(t), good.write(t), t.TempDir()
	must(t, os.Symlink("/nowhere", filepath.Join(dangling, "moved.parquet")))
	must(t, os.Symlink("/", filepath.Join(links, "top")))
	for _, c := range []struct {
		Args
		want string
	}{
		{Args{Left: filepath.Join(dir, "nowhere"), Right: dir}, "nowhere does not exist"},
		{Args{Left: dir, Right: dir, On: []string{"nothing"}}, `no column "nothing"; it has id, key, pad`},
		{Args{Left: dir, Right: dir, On: []string{"key = other"}}, `the right table has no column "other"`},
		{Args{Left: dir, Right: dir, LeftColumns: []string{"other"}}, `the left table has no column "other"`},
		{Args{Left: dir, Right: dir, RightColumns: []string{"id", "ID"}}, "chosen twice"},
		{Args{Left: dir, Right: dir, LeftColumns: []string{}, RightColumns: []string{}}, "no column is chosen"},
		{Args{Left: dir, Right: dir, How: Semi, RightColumns: []string{"id"}}, "no right columns"},
		{Args{Left: dir, Right: dir, How: "cross"}, `"cross"`},
		{Args{Left: dir, Right: strs.write(t)}, `"key" cannot be compared`},
		{Args{Left: dir, Right: with("odd.parquet", strs, 0)}, "odd.parquet differ"},
		{Args{Left: with("cut.parquet", good, 9), Right: dir}, "cut.parquet is not a readable"},
		{Args{Left: dir, Right: "/elsewhere/"}, "is inside the input"},
		{Args{Left: dir, Right: "file:///elsewhere"}, "is inside the input"},
		{Args{Left: dir, Right: links + "/top/elsewhere"}, "is inside the input"},
		{Args{Left: dangling, Right: dir}, "moved.parquet"},
		{Args{Left: dir, Right: dir, Codec: "zip"}, `"zip"`},
		{Args{Left: dir, Right: dir, Compress: "maybe"}, `"maybe"`},
		{Args{Left: largeDir, Right: largeDir}, "use at least 4 workers"},
		{Args{Left: with("_cut.parquet", good, 9), Right: with(".cut.parquet", good, 9)}, "<nil>"},
		{Args{Left: with("cut", good, 9), Right: dir}, "cut is not a readable"},
		{Args{Left: with("whole", good, 0), Right: filepath.Join(dir, "000000000.parquet")}, "<nil>"},
	} {
		if c.On == nil {
			c.On = []string{"key"}
		}
		args, _ := json.Marshal(c.Args)
		_, err := plan(t.Context(), &lockstep.Saved{Args: args, Out: "/elsewhere/out", Ranks: 2, Memory: 128 * mib})
		if got := fmt.Sprint(err); !strings.Contains(got, c.want) || strings.Contains(got, "\n") {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
