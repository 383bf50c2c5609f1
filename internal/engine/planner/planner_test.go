package planner

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/sample"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/internal/limits"
	"lockstep/store"
)

// front needs no Query, since a rehearsal makes its own first plan.
var front Front

var inner, anti = flow.Join{Pairs: true}, flow.Join{Alone: [2]plan.Unpaired{skew.Probe: {Unmatched: true}}}

// A rehearsal drives the planner with made-up results and no workers.
type rehearsal struct {
	saved lockstep.Saved
	plan  *lockstep.Plan // the last, with its notes
	alter func(rank int, r *answer)
	// fixed is the seconds that any round takes, and loading those that a probe round takes as well.
	fixed, loading, slowdown float64
	// seeking is the seconds that each wave of a lookup takes to reach its first row.
	seeking float64
	// overruns counts the rounds that outlasted a life.
	overruns int
}

// An answer is what a rank has to say of a round. Its seals are by Work, and one that has no Units is not sent.
type answer struct {
	plan.Result
	seals []plan.Seal
	flags plan.Seal
}

// rehearse begins at the end of the sampling round of an inner join of two tables with files of 2M rows. The smaller one fits any memory.
func rehearse(t testing.TB, ranks int, memory int64, files [2]int) *rehearsal {
	h := rehearseJoin(t, inner, ranks, memory, files, flow.Room{Ranks: ranks, Bytes: math.MaxInt64})
	h.change(t, func(p *step) { p.Held = 0 })
	estimates := lockstep.Encode(plan.Result{Sample: &plan.Sample{Output: 2e6 * float64(files[skew.Probe])}})
	h.saved.Reports, h.saved.Took = slices.Repeat([][]byte{estimates}, ranks), make([]time.Duration, ranks)
	return h
}

// rehearseJoin plans the first round of a join whose steps are cut for some room.
func rehearseJoin(t testing.TB, how flow.Join, ranks int, memory int64, files [2]int, room flow.Room) *rehearsal {
	h := &rehearsal{saved: lockstep.Saved{
		Ranks: ranks, ReplayBuffer: limits.BudgetOf(memory).ReplayBuffer, Limits: lockstep.Limits{Memory: memory, Lifetime: 15 * time.Minute},
	}}
	j, root := madeUpJoin(&h.saved, how, files)
	var err error
	j.flow, err = flow.New(root, len(j.Tables), room)
	must(t, err)
	must(t, j.beginStep(t.Context()))
	j.Step.NeedsSampling = j.Step.joins()
	must(t, h.take(j.next(t.Context())))
	return h
}

// madeUpJoin joins table 0 with table 1, which it holds. files is by skew.Side.
func madeUpJoin(s *lockstep.Saved, how flow.Join, files [2]int) (*job, *flow.Node) {
	j, schema := newJob(s), columnar.Flat(columnar.Spec{Name: "k", Kind: columnar.Int, Width: 8})
	j.Setting.Plan, j.Setting.Output.Schema = PlanShuffle, schema.Marshal()
	root := &flow.Node{Schema: schema.Marshal(), Join: &how, Inputs: make([]*flow.Node, len(files))}
	for side, n := range files {
		which := 1 - side
		var c catalog
		for i := range int64(n) {
			file := listing.File{URL: fmt.Sprintf("s3://bucket/tables/variants/part-%05d.parquet", i), Size: 1e8 + i, Version: store.Hash(fmt.Append(nil, i))}
			c.Files = append(c.Files, plan.Piece{File: file, Span: split.Span{From: 2e6 * i, To: 2e6 * (i + 1)}, Base: 2e6 * i})
			for g := range int64(8) {
				c.Groups, c.Starts = append(c.Groups, split.Group{Rows: 250e3, Bytes: 15e6 + (i*i*31+g*g*977)%50e3}), append(c.Starts, g*125e5)
				c.Ends = append(c.Ends, (g+1)*125e5)
			}
			c.Ends[len(c.Ends)-1] = file.Size
		}
		key := []int{0}
		j.Tables[which] = &Table{
			Table: plan.Table{Rows: 2e6 * int64(n), RowBytes: 70, Schema: schema.Marshal()}, Catalog: c, Stored: 50, Columns: 7,
			Fields: []field{{}, {Nested: 4}, {Stored: 1.4}}, sampled: pilotSample{Rows: 100, Distinct: 40, Singles: 38, KeyBytes: 8, Name: pilotName(key, schema.Marshal())},
		}
		size := flow.Size{Rows: float64(j.Tables[which].Rows), RowBytes: j.Tables[which].RowBytes}
		root.Inputs[side] = &flow.Node{Schema: schema.Marshal(), Size: size, Scan: &flow.Scan{Scan: plan.Scan{Table: which, Fields: key}, Read: size.Rows}}
		how.Keys[side] = key
	}
	how.Counted, how.Fields, root.Size = true, [2][]int{skew.Build: {plan.Null}, skew.Probe: {0}}, root.Inputs[skew.Probe].Size
	if how.Pairs {
		root.RowBytes += root.Inputs[skew.Build].RowBytes
	}
	return j, root
}

// take makes a plan the last one.
func (h *rehearsal) take(plan *lockstep.Plan, err error) error {
	if err == nil {
		h.plan, h.saved.Plan = plan, plan.Last()
	}
	return err
}

// change alters the step's state.
func (h *rehearsal) change(t testing.TB, alter func(*step)) {
	j, err := resume(&h.saved, 0)
	must(t, err)
	alter(j.Step)
	var changed lockstep.Plan
	must(t, j.encode(&changed))
	h.saved.Plan.State = changed.State
}

func resumeStep(s *lockstep.Saved) (*step, error) {
	j, err := resume(s, 0)
	if err != nil {
		return nil, err
	}
	return j.Step, nil
}

// next plans a round and answers as ranks would that read a million rows a
// second. It returns the rows of each, or nil at the end.
func (h *rehearsal) next(t testing.TB) (rows []int64, err error) {
	s := &h.saved
	err = h.take(front.Plan(t.Context(), s))
	if err != nil || h.plan.Commit {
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
		err = h.take(front.Replan(t.Context(), s))
		if err != nil {
			return nil, err
		}
	}
}

func (h *rehearsal) task() (task plan.Task) {
	if err := json.Unmarshal(h.saved.Plan.Common, &task); err != nil {
		panic(err)
	}
	return task
}

func (h *rehearsal) answer() (rows []int64, err error) {
	s, task := &h.saved, h.task()
	s.Reports, s.Took, s.Seals = nil, nil, nil
	servers, scanned := place.Servers{Buckets: task.Query.Sets[flow.Own].Buckets, Ranks: s.Ranks, Away: slices.Collect(task.Away.All)}, plan.Ranges{{To: math.MaxInt}}
	owned := make([]plan.Ranges, s.Ranks)
	for bucket := range servers.Buckets {
		owned[servers.Owner(bucket)].Add(bucket)
	}
	for rank, data := range s.Plan.Shares {
		var mine plan.Share
		if err := mine.Decode(data); err != nil {
			return nil, err
		}
		heard := plan.Heard{Scanned: scanned, Loaded: true, Told: true}
		r, read, seconds := answer{flags: plan.Seal{Says: plan.Flagged, Share: rank, Units: owned[rank], Heard: heard}}, int64(0), h.fixed
		for at, work := range task.Work {
			var n int64
			var spans []split.Span
			for i, m := range mine.Morsels[at] {
				ends := seconds + h.loading + h.seeking*float64(i+1) + float64(read+n+m.Rows())/1e6*max(h.slowdown, 1)
				if work.Action == plan.Scanning && i > 0 && ends >= s.Lifetime.Seconds() { // The clock ends the round.
					mine.Morsels[at] = mine.Morsels[at][:i]
					break
				}
				n, spans = n+m.Rows(), append(spans, m.Span)
			}
			seal := plan.Seal{Work: at, Share: rank, Units: owned[rank].Within(work.Buckets), Heard: heard}
			seal.Done = plan.Done{Where: []byte{1}, Count: plan.Count{Read: n, Passed: n, Sent: n, Received: n, Outcomes: plan.Outcomes{Matched: n}}}
			switch read += n; work.Action {
			case plan.Loading:
				seal.Done, r.seals[at-1].Units = r.seals[at-1].Done, nil
				seal.Made, seal.Written = 1, 1
			case plan.Scanning:
				seal.Units, seal.Morsels = plan.RangesOf(spans...), mine.Morsels[at]
				seal.Made, seal.Written, seconds = 1, 1, seconds+h.seeking*float64(len(mine.Morsels[at]))
			case plan.Sampling:
				r.Sample = &plan.Sample{Output: float64(work.Rows)}
			}
			r.seals = append(r.seals, seal)
		}
		rows = append(rows, read)
		if h.alter != nil {
			h.alter(rank, &r)
		}
		seconds += float64(read) / 1e6 * max(h.slowdown, 1)
		if s.Plan.Label == probing.String() {
			seconds, r.Loading = seconds+h.loading, duration(h.loading)
		}
		for _, seal := range append(r.seals, r.flags) {
			if note, _ := json.Marshal(seal); len(seal.Units) > 0 {
				s.Seals = append(s.Seals, lockstep.Seal{Rank: lockstep.Rank(rank), Note: note})
			}
		}
		s.Reports, s.Took = append(s.Reports, lockstep.Encode(r.Result)), append(s.Took, duration(seconds))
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
		h := rehearse(t, ranks, 1536*plan.MiB, [2]int{450, 3000})
		h.alter = func(rank int, _ *answer) {
			p := h.saved.Plan
			if len(p.State) > 400*plan.KiB || len(p.Common) > 3*plan.KiB || len(p.Shares[rank]) > plan.KiB {
				t.Fatalf("a plan has %d bytes of state, %d for all and %d for one", len(p.State), len(p.Common), len(p.Shares[rank]))
			}
		}
		if rounds, err := h.finish(t); err != nil || len(rounds) > 4 {
			t.Errorf("%d ranks: %d rounds: %v", ranks, len(rounds), err)
		}
	}
}

func BenchmarkPlanOneRoundOfTheMainJob(b *testing.B) {
	h := rehearse(b, 1000, 8*plan.GiB, [2]int{450, 3000})
	h.next(b)
	for b.Loop() {
		front.Plan(b.Context(), &h.saved)
	}
	b.ReportMetric(float64(len(h.saved.Plan.State)), "state-bytes")
}

func TestRoundsFitWithinAShortLifetime(t *testing.T) {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{10, 100})
	h.saved.Lifetime = 5 * time.Second
	rounds, err := h.finish(t)
	must(t, err)
	if longest := slices.Max(slices.Concat(rounds...)); longest > lifeUsed*5e6 || len(rounds) > 20 || h.overruns > 0 {
		t.Errorf("%d rounds, the longest of %v s, and %d overruns", len(rounds), float64(longest)/1e6, h.overruns)
	}
}

// withFixedCosts has 20 s of rows to probe, for workers that live 15 s.
func withFixedCosts(t *testing.T, loading, fixed float64) *rehearsal {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 40})
	h.saved.Lifetime, h.fixed, h.loading = 15*time.Second, fixed, loading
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

func TestOneOverrunShrinksOnlyTheRoundThatItHit(t *testing.T) {
	h := withFixedCosts(t, 9, 0)
	var sizes []int64
	for rows, _ := h.next(t); rows != nil; rows, _ = h.next(t) {
		sizes = append(sizes, rows[0])
		if len(sizes) == 4 {
			err := h.take(front.Replan(t.Context(), &h.saved))
			must(t, err)
			_, err = h.answer()
			must(t, err)
		}
	}
	if len(sizes) < 5 || sizes[4] < sizes[3]*3/4 {
		t.Errorf("the rounds had %v rows", sizes)
	}
}

func TestAJobWhoseFixedCostsFillALifeFailsSoon(t *testing.T) {
	h := withFixedCosts(t, 6, 7)
	rounds, err := h.finish(t)
	if err == nil || !strings.Contains(err.Error(), "give them a lifetime of 45s") || len(rounds) > 12 {
		t.Errorf("after %d rounds: %v", len(rounds), err)
	}
}

func TestRoundsThatShrinkByOverrunsDoNotShrinkToNothing(t *testing.T) {
	h := withFixedCosts(t, 14, 0)
	var err error
	for round := 1; round <= 20 && err == nil; round++ {
		if _, err = h.next(t); err == nil && round%2 == 0 {
			if err = h.take(front.Replan(t.Context(), &h.saved)); err == nil {
				_, err = h.answer()
			}
		}
	}
	if !strings.Contains(fmt.Sprint(err), "give them a lifetime of 45s") {
		t.Errorf("after 20 rounds: %v", err)
	}
}

func TestALongJobOutlivesManyOverrunsIfItsRoundsGrowAgain(t *testing.T) {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 600})
	h.saved.Lifetime, h.loading = 15*time.Second, 6
	for round := 1; ; round++ {
		rows, err := h.next(t)
		must(t, err)
		if rows == nil {
			break
		}
		if round%3 == 0 {
			err = h.take(front.Replan(t.Context(), &h.saved))
			must(t, err)
			_, err = h.answer()
			must(t, err)
		}
	}
}

func TestALookupKeepsTheOrderIfItsSmallWavesOutlastALife(t *testing.T) {
	for _, seeking := range []float64{0.01, 0.21, 1} {
		h := withFixedCosts(t, 0, 0)
		h.change(t, func(p *step) { p.job.Plan = PlanLookup })
		_, err := h.next(t)
		must(t, err)
		h.change(t, func(p *step) { p.WaveRows = 100e3 })
		h.seeking = seeking
		var last any
		for rows := []int64{}; rows != nil; rows, err = h.next(t) {
			last = h.plan.Notes["plan"]
		}
		if err != nil || last != PlanLookup {
			t.Errorf("with %v s for each wave the last plan was a %v, after %d overruns: %v", seeking, last, h.overruns, err)
		}
	}
}

func TestWavesShrinkUntilTheyAreTooManyAndThenTheRowsAreShuffled(t *testing.T) {
	h := rehearse(t, 2, 8*plan.GiB, [2]int{1, 2})
	h.change(t, func(p *step) { p.job.Plan = PlanLookup })
	var waves []int
	h.alter = func(rank int, r *answer) {
		work := h.task().Work
		if at := slices.IndexFunc(work, func(w plan.Work) bool { return w.Action == plan.Scanning }); at >= 0 {
			if r.seals, r.Left = r.seals[:at], plan.NoRoom; rank == 0 {
				waves = append(waves, len(work[at].Makers))
			}
		}
	}
	if _, err := h.finish(t); err != nil || len(waves) > 3 || !slices.IsSorted(waves) || slices.Max(waves) != mostWaves || h.plan.Notes["order_kept"] != false {
		t.Errorf("the rounds had %v waves, and the last notes are %v: %v", waves, h.plan.Notes, err)
	}
}

func TestTheMainJobIsForecastOnTenSmallWorkers(t *testing.T) {
	s := &lockstep.Saved{Ranks: 10, ReplayBuffer: limits.BudgetOf(3 * plan.GiB).ReplayBuffer, Limits: lockstep.Lambda{}.Limits(lockstep.Job{Memory: 3 * plan.GiB})}
	j, root := madeUpJoin(s, inner, [2]int{450, 3000})
	work, err := j.forecast(root)
	must(t, err)
	steps, spills := work.Notes["steps"].([]stepNote), work.Notes["spilled"].(spilled)
	if len(steps) != 3 || steps[2].Times < 10 || spills.Rows != 3450*2e6 || math.Abs(float64(spills.Bytes)/float64(spills.Rows)-50) > 1 || work.Notes["order_kept"] != false {
		t.Errorf("it has the steps %+v, and spills %+v", steps, spills)
	}
}

func TestTheLifetimeThatAJobAsksForLetsItResume(t *testing.T) {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 600})
	h.saved.Lifetime, h.fixed, h.loading = 15*time.Second, 7, 6
	var logged *lockstep.LastPlan
	var err error
	for rows := []int64{}; rows != nil; rows, err = h.next(t) {
		logged = h.saved.Plan
	}
	if !strings.Contains(fmt.Sprint(err), "give them a lifetime of 45s") {
		t.Fatal(err)
	}
	h.saved.Plan, h.saved.Lifetime = logged, 45*time.Second // The round that failed the job was not saved.
	_, err = h.answer()
	must(t, err)
	_, err = h.finish(t)
	must(t, err)
}

func TestARoundThatIsPlannedAgainCountsNoBuildThatWasGivenUp(t *testing.T) {
	h := rehearseJoin(t, anti, 1, 8*plan.GiB, [2]int{0, 1}, flow.Room{Ranks: 1, Bytes: plan.GiB})
	_, err := h.answer()
	must(t, err)
	_, err = h.next(t)
	must(t, err)
	for _, want := range []phase{joining, probing} {
		p, err := resumeStep(&h.saved)
		must(t, err)
		if p.Phase != want || p.Progress.Begun() || p.Progress.Set.Passes > 0 {
			t.Fatalf("a %s round begins with %+v", p.Phase, p.Progress)
		}
		err = h.take(front.Replan(t.Context(), &h.saved))
		must(t, err)
	}
}

func TestARoundThatIsTooLongIsPlannedAgainWithNoRowLost(t *testing.T) {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 4})
	h.saved.Lifetime = time.Minute
	h.slowdown = 400
	if rounds, err := h.finish(t); err != nil || h.overruns == 0 || len(rounds) > 40 {
		t.Errorf("%d rounds and %d overruns: %v", len(rounds), h.overruns, err)
	}
}

func TestARoundThatIsPlannedAgainForLessMemoryIsNotTakenForTooLong(t *testing.T) {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 4})
	for range 2 { // The sampling round, and the one after it.
		var err error
		h.saved.Memory /= 2
		err = h.take(front.Replan(t.Context(), &h.saved))
		must(t, err)
		p, err := resumeStep(&h.saved)
		must(t, err)
		if p.SmallSample || p.Pace.Overruns > 0 || h.saved.Plan.Memory != h.saved.Memory {
			t.Errorf("a %s round for %d bytes has the pace %+v, and a small sample: %v", p.Phase, h.saved.Plan.Memory, p.Pace, p.SmallSample)
		}
		_, err = h.next(t)
		must(t, err)
	}
}

func TestASampleThatIsTooLongShrinksAndIsThenLeftOut(t *testing.T) {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 4})
	s := &h.saved
	for _, small := range []bool{false, true} {
		if task := h.task(); task.Work[0].Action != plan.Sampling || task.Work[0].Small != small {
			t.Fatalf("the task is %+v", task)
		}
		err := h.take(front.Replan(t.Context(), s))
		must(t, err)
	}
	rows, err := h.answer()
	must(t, err)
	if s.Plan.Label != building.String() || slices.Max(rows) > sample.WindowRows {
		t.Errorf("then a %s round reads %v rows", s.Plan.Label, rows)
	}
	if rounds, err := h.finish(t); err != nil || len(rounds) > 5 {
		t.Errorf("%d more rounds: %v", len(rounds), err)
	}
}

func TestTheTimeLeftIsNotGivenUntilItIsKnown(t *testing.T) {
	h := withFixedCosts(t, 3, 1)
	var promised, took []time.Duration
	unknown := 1 // the first probe round, and those before it
	for rows, _ := h.next(t); rows != nil; rows, _ = h.next(t) {
		if h.saved.Plan.Label == building.String() {
			unknown++
		}
		promised, took = append(promised, h.saved.Plan.Left), append(took, slices.Max(h.saved.Took))
	}
	var left time.Duration
	for i := range slices.Backward(took) {
		left += took[i]
		if off := promised[i].Seconds() / left.Seconds(); (off == 0) != (i < unknown) || off != 0 && (off < 0.7 || off > 1.5) {
			t.Errorf("round %d says that %v are left, and %v are", i+1, promised[i], left)
		}
	}
}

func TestTheFirstRoundFitsALifetimeOnASlowLink(t *testing.T) {
	h := rehearse(t, 8, 8*plan.GiB, [2]int{2, 10})
	h.saved.Lifetime = 9 * time.Second
	h.saved.LinkRate = 500e3
	rows, err := h.next(t)
	must(t, err)
	if seconds := 2 * 70 * float64(slices.Max(rows)) / 500e3; seconds > 4.5 {
		t.Errorf("it would take %.1f s", seconds)
	}
}

func TestRowsThatNoSealCoversAreSpreadOverTheRanks(t *testing.T) {
	const late = 3
	h := rehearse(t, 8, 8*plan.GiB, [2]int{2, 16})
	h.change(t, func(p *step) { p.job.Plan = PlanLookup })
	h.alter = func(rank int, r *answer) {
		if rank == late && h.saved.Round == 1 {
			r.seals[1].Units = nil
		}
	}
	rounds, err := h.finish(t)
	must(t, err)
	if last := rounds[len(rounds)-1]; len(rounds) != 2 || slices.Max(last) > rounds[0][late]/5 {
		t.Errorf("the ranks read %v", rounds)
	}
}

func TestAShareIsFetchedOnceAndInFewRequests(t *testing.T) {
	h := rehearse(t, 1000, 2*plan.GiB, [2]int{450, 3000})
	h.saved.LinkRate = limits.LambdaLinkRate
	h.change(t, func(p *step) { p.job.Plan = PlanLookup })
	_, err := h.next(t)
	must(t, err)
	for _, data := range h.saved.Plan.Shares {
		var share plan.Share
		must(t, json.Unmarshal(data, &share))
		pieces, bytes := []plan.Piece{}, int64(0)
		for _, m := range slices.Concat(share.Morsels...) {
			pieces = append(pieces, m.Pieces...)
		}
		// A scan.Fetcher gets neighbours in a file with one request, of up to 64 MiB.
		requests, run := 0, plan.Piece{}
		for _, p := range pieces {
			if bytes += p.Bytes; p.URL == run.URL && p.Offset == run.Offset+run.Bytes && run.Bytes+p.Bytes <= 64*plan.MiB {
				run.Bytes += p.Bytes
			} else {
				requests, run = requests+1, p
			}
		}
		if wanted := 50 * scan.Rows(pieces); requests > 8 || bytes < wanted || bytes > wanted*11/10 {
			t.Fatalf("%d requests fetch %d bytes for %d", requests, bytes, wanted)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoCommitUnlessEveryRowIsAccountedFor(t *testing.T) {
	for want, alter := range map[string]func(*plan.Done, *schedule.Table){
		"do not cover":    func(_ *plan.Done, t *schedule.Table) { t.Splits[1].To-- },
		"read twice":      func(_ *plan.Done, t *schedule.Table) { t.Covered.Add(int(t.Splits[1].To - 1)) },
		"were read":       func(d *plan.Done, _ *schedule.Table) { d.Read-- },
		"rows were sent":  func(d *plan.Done, _ *schedule.Table) { d.Received-- },
		"were written":    func(d *plan.Done, _ *schedule.Table) { d.Written++ },
		"partner or none": func(d *plan.Done, _ *schedule.Table) { d.Outcomes.Unmatched++ },
	} {
		h := rehearse(t, 3, plan.GiB, [2]int{1, 20})
		h.alter = func(rank int, r *answer) {
			if rank == 1 && h.saved.Round == 2 {
				h.change(t, func(p *step) { alter(&r.seals[1].Done, &p.Progress.Tables[skew.Probe]) })
			}
		}
		if _, err := h.finish(t); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTheFilesOfARoundThatWasGivenUpAreDiscarded(t *testing.T) {
	h := rehearse(t, 3, 8*plan.GiB, [2]int{1, 2})
	h.alter = func(rank int, r *answer) {
		if rank == 1 && h.saved.Round == 1 {
			r.Overflow = plan.Overflow{Footprint: 0.9 * plan.PartitionRoom(h.saved.Memory), Memory: h.saved.Memory}
		}
	}
	for epoch := range 2 {
		_, err := h.next(t)
		if must(t, err); len(h.plan.Keep) > 0 || h.task().Epoch != epoch || h.plan.Done > 0 {
			t.Errorf("round %d is of epoch %d, has %d rows done and keeps %v", h.saved.Round, h.task().Epoch, h.plan.Done, h.plan.Keep)
		}
	}
	if _, err := h.next(t); err != nil || !h.plan.Commit || len(h.plan.Keep) == 0 {
		t.Errorf("the last plan keeps %v: %v", h.plan.Keep, err)
	}
}

func TestARoundDoesWithoutRanksOnlyIfTheRestHoldTheBuildTable(t *testing.T) {
	h := rehearse(t, 20, plan.GiB, [2]int{10, 20})
	h.change(t, func(p *step) { p.Held = float64(p.Sides[skew.Build].Rows) })
	for rank := range lockstep.Rank(18) {
		h.saved.Absent = append(h.saved.Absent, rank)
	}
	must(t, h.take(front.Plan(t.Context(), &h.saved)))
	if task := h.task(); h.plan.Least > 14 || task.Away.Len() != 20-h.plan.Least || task.Sizes.Estimated > task.Sizes.Room(h.saved.Memory) {
		t.Errorf("it needs %d ranks, %d are away, and one holds %.0f bytes", h.plan.Least, task.Away.Len(), task.Sizes.Estimated)
	}
	h.saved.Ranks, h.saved.Absent = 4, nil
	must(t, h.take(front.Replan(t.Context(), &h.saved)))
	h.alter = func(_ int, r *answer) {
		r.Overflow = plan.Overflow{Footprint: h.task().Sizes.Estimated, Memory: h.saved.Memory}
	}
	_, err := h.answer()
	must(t, err)
	_, err = h.next(t) // The grids of the last sample were for more ranks.
	if must(t, errors.Join(err, h.take(front.Plan(t.Context(), &h.saved)))); h.plan.Label != "spill" {
		t.Errorf("too few ranks go on with a %s round", h.plan.Label)
	}
}

func TestPlansStaySmallWhenAThirdOfTheRanksAreClosed(t *testing.T) {
	perRank := func(ranks int) int {
		h := rehearse(t, ranks, 8*plan.GiB, [2]int{ranks / 2, 3 * ranks})
		h.change(t, func(p *step) { p.job.Plan = PlanLookup })
		h.alter = func(rank int, r *answer) {
			r.seals[2].Units, r.SecondCopies = nil, []plan.SecondCopy{{What: "answers", Of: rank, Asked: 1}}
			if rank%3 == 0 {
				*r, h.saved.Absent = answer{}, append(h.saved.Absent, lockstep.Rank(rank))
			}
		}
		_, err := h.next(t)
		must(t, errors.Join(err, h.take(front.Plan(t.Context(), &h.saved))))
		notes, err := json.Marshal(h.plan.Notes)
		if must(t, err); h.plan.Label != "probe" || len(notes) > 8*plan.KiB || len(h.plan.Common) > 3*plan.KiB+8*ranks {
			t.Errorf("a %s round of %d ranks has %d bytes for all, and %d of notes", h.plan.Label, ranks, len(h.plan.Common), len(notes))
		}
		return (len(h.plan.State) + len(slices.Concat(h.plan.Shares...))) / ranks
	}
	if few, many := perRank(500), perRank(4000); many > few*5/4 {
		t.Errorf("a plan has %d bytes for each of 500 ranks, and %d for each of 4,000", few, many)
	}
}

// The cost function expects the link to be the limit, and the ranks are far faster. Growing by leastShrink takes 13 rounds.
func TestRoundsThatAreMostlyLoadingGrowQuickly(t *testing.T) {
	h := withFixedCosts(t, 6.5, 0)
	h.saved.LinkRate = 10e6
	var probes int
	for {
		rows, err := h.next(t)
		must(t, err)
		if rows == nil {
			break
		}
		if h.saved.Plan.Label == probing.String() {
			probes++
		}
	}
	if probes > 9 || h.overruns > 0 {
		t.Errorf("%d probe rounds and %d overruns", probes, h.overruns)
	}
}

func TestAShuffleOfVeryManyColumnsSendsLessInARound(t *testing.T) {
	rounds := func(columns, hot float64) int {
		p, err := resumeStep(&rehearse(t, 2, 128*plan.MiB, [2]int{1, 4}).saved)
		must(t, err)
		p.Plan, p.Sides[skew.Probe].Columns, p.Sides[skew.Probe].Pilot.Hot = PlanShuffle, columns, hot
		p.saved.Lifetime = 0
		return p.rounds(p.rest(probing))
	}
	if narrow, wide, hopeful := rounds(7, 0), rounds(5000, 0), rounds(5000, 1); wide < 4*narrow || hopeful < wide {
		t.Errorf("7 columns take %d rounds, and 5,000 take %d, or %d if their keys seem hot", narrow, wide, hopeful)
	}
}

func TestARoundSendsLessIfThePartitionFillsASmallWorker(t *testing.T) {
	for memory, isSmall := range map[int64]bool{96 * plan.MiB: true, 512 * plan.MiB: false} {
		p, err := resumeStep(&rehearse(t, 2, memory, [2]int{1, 4}).saved)
		must(t, err)
		for _, p.Plan = range []PlanKind{PlanLookup, PlanShuffle} {
			p.Held = 0
			empty := p.replayRoom(p.rest(probing))
			p.Held = 0.8 * 2 * p.budget().Room(memory) / plan.Footprint(1, p.Sides[skew.Build].RowBytes)
			if full := p.replayRoom(p.rest(probing)); isSmall && full > empty/4 || !isSmall && full != empty {
				t.Errorf("with %d MiB, a round of a %v sends %.0f bytes, and %.0f beside a large partition", memory/plan.MiB, p.Plan, empty, full)
			}
		}
	}
}

func TestAShuffleThatBuildsAndProbesAtOnceSendsLessIfThePartitionFillsASmallWorker(t *testing.T) {
	for memory, isSmall := range map[int64]bool{64 * plan.MiB: true, 512 * plan.MiB: false} {
		p, err := resumeStep(&rehearse(t, 2, memory, [2]int{1, 4}).saved)
		must(t, err)
		p.Plan = PlanShuffle
		for _, filled := range []float64{0.2, 0.8} {
			p.Held = filled * 2 * p.budget().Room(memory) / plan.Footprint(1, p.Sides[skew.Build].RowBytes)
			room := p.replayRoom(p.rest(joining))
			if isLess := room < replayUsed*float64(p.saved.ReplayBuffer); isLess != (isSmall && filled > 0.5) {
				t.Errorf("with %d MiB and %v of the partition's room taken, the round sends %.0f bytes", memory/plan.MiB, filled, room)
			}
		}
	}
}

func TestAShuffleOfHundredsOfColumnsThatBuildsAndProbesAtOnceSendsNoMoreThanAProbeRound(t *testing.T) {
	p, err := resumeStep(&rehearse(t, 2, 64*plan.MiB, [2]int{1, 4}).saved)
	must(t, err)
	p.Plan, p.Held, p.Sides[skew.Probe].Columns = PlanShuffle, 0, 800
	if joining, probing := p.replayRoom(p.rest(joining)), p.replayRoom(p.rest(probing)); joining > probing {
		t.Errorf("it sends %.0f bytes, and a probe round %.0f", joining, probing)
	}
}

func TestNoMoreRoundsAreAskedForThanThereAreRows(t *testing.T) {
	for lifetime, asked := range map[time.Duration]int{time.Hour: math.MaxInt, time.Nanosecond: 0} {
		h := rehearse(t, 2, 8*plan.GiB, [2]int{1, 1})
		h.saved.Lifetime = lifetime
		h.change(t, func(p *step) {
			p.job.MinRounds = asked
			if n := p.rounds(p.rest(probing)); int64(n) != p.Sides[skew.Probe].Rows {
				t.Errorf("%d rounds for a lifetime of %v", n, lifetime)
			}
		})
	}
}

func TestAJobResumesWithTheLifetimeThatItAskedFor(t *testing.T) {
	begin := func(life time.Duration) *rehearsal {
		h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 600})
		h.saved.Lifetime, h.fixed, h.loading = life, 7, 6
		return h
	}
	h := begin(15 * time.Second)
	var logged *lockstep.LastPlan
	var err error
	for rows := []int64{}; rows != nil; {
		logged = h.saved.Plan
		rows, err = h.next(t)
	}
	if err == nil {
		return
	}
	advice := regexp.MustCompile(`a lifetime of (\S+)`).FindStringSubmatch(err.Error())
	if advice == nil {
		return // It promises nothing.
	}
	life, err := time.ParseDuration(advice[1])
	must(t, err)
	fresh, err := begin(life).finish(t)
	if err != nil {
		t.Fatalf("a new job fails with the %v that were asked for: %v", life, err)
	}

	// The round that failed the job was not saved, so it is run again.
	h.saved.Plan, h.saved.Lifetime = logged, life
	_, err = h.answer()
	must(t, err)
	if rounds, err := h.finish(t); err != nil {
		t.Fatalf("a new job with lives of %v takes %d rounds, but the resumed one fails after %d: %v", life, len(fresh), len(rounds), err)
	}
}

// Workers spend 14 s of a life of 15 on loading, as they do deep in a large row group, and every third try at a round
// outlasts them. The job should finish, which takes some dozens of rounds, or fail soon and say how long workers need to
// live.
func TestCaseRoundsDoNotShrinkToNothing(t *testing.T) {
	const mostRounds = 300
	h := withFixedCosts(t, 14, 0)
	var rows []int64
	for round := 1; round <= mostRounds; round++ {
		var err error
		h.overruns = 0
		if rows, err = h.next(t); rows == nil {
			t.Logf("the job ended after %d rounds: %v", round, err)
			return
		}
		if round%2 == 0 {
			if err = h.take(front.Replan(t.Context(), &h.saved)); err != nil {
				t.Logf("the job failed after %d rounds: %v", round, err)
				return
			}
			rows, err = h.answer()
			must(t, err)
		}
	}
	t.Errorf("after %d rounds the job has %d of %d rows done, and the last round gave its ranks %v", mostRounds, h.saved.Plan.Done, h.saved.Plan.Total, rows)
}

// Release 0.1.0 logged no source, and could number a table's rows in an order of its own.
func TestAJobThatAnotherSourcePlannedIsNotContinued(t *testing.T) {
	for _, source := range []string{"", "another"} {
		h := rehearse(t, 4, plan.GiB, [2]int{1, 4})
		j, err := resume(&h.saved, 0)
		must(t, err)
		var changed lockstep.Plan
		j.Source = source
		must(t, j.encode(&changed))
		h.saved.Plan.State = changed.State
		if _, err := h.next(t); !errors.Is(err, errOtherSource) {
			t.Errorf("with the source %q: %v", source, err)
		}
	}
}
