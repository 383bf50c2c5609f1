package run

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/front/join"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/exactjson"
	"lockstep/locksteptest"
)

// A sabotage stands in for a bug that leaves all counts right. Any of its fields may be zero.
type sabotage struct {
	by planner.PlanKind
	// garbled is the work whose Filling's replies have a key changed.
	garbled plan.Action
	// losesReport says that the first joined rows of rank 1 are lost, with its flags.
	losesReport bool
	alter       func(task *plan.Task, share *plan.Share)
	noticedAs   string
}

// loseJoinedRows voids what was sealed of rank 1's share in a round that has files, but for its fill. It reports whether the round was such.
func loseJoinedRows(s *lockstep.Saved) bool {
	if !slices.ContainsFunc(s.Seals, func(seal lockstep.Seal) bool { return len(seal.Files) > 0 }) {
		return false
	}
	for i, seal := range must(planner.DecodeSeals(s.Seals)) {
		if seal.Share == 1 && (seal.Says != plan.Did || taskOf(s.Plan.Common).Work[seal.Work].Action != plan.Filling) {
			s.Seals[i].Note, s.Seals[i].Rows = encode(plan.Seal{Says: plan.Dropped}), 0
		}
	}
	return true
}

// firstKey is so large that no other bytes of a reply look like a key.
const firstKey = 0x1234_5678_0000

// garbling is a round in whose replies some keys turn into the next.
type garbling struct {
	*lockstep.Round
	fill uint64
}

func (r garbling) Call(ctx context.Context, to lockstep.Rank, request []byte) ([]byte, error) {
	word := func(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }
	reply, err := r.Round.Call(ctx, to, request)
	if !bytes.HasPrefix(request, append([]byte{ask.Fill}, word(r.fill)...)) {
		return reply, err
	}
	for key := uint64(firstKey); key < firstKey+100; key += 2 {
		reply = bytes.ReplaceAll(reply, word(key), word(key+1))
	}
	if bytes.HasSuffix(reply, []byte{0, 0, 1}) { // Bare keys end with 4 bytes of their length, and a 1.
		reply[len(reply)-6]++
	}
	return reply, err
}

// program is a join that is sabotaged in its first so many epochs.
func (b sabotage) program(epochs int) lockstep.Program {
	next := func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		b.losesReport = b.losesReport && !loseJoinedRows(s)
		p, err := join.Plan(ctx, s)
		if err != nil || p.Commit {
			return p, err
		}
		var task plan.Task
		must(0, exactjson.Unmarshal(p.Common, &task))
		for rank := 0; rank < ranks && task.Epoch < epochs && b.alter != nil; rank++ {
			var share plan.Share
			must(0, share.Decode(p.Shares[rank]))
			b.alter(&task, &share)
			p.Shares[rank] = must(share.Encode())
		}
		p.Common = must(exactjson.Marshal(task))
		return p, nil
	}
	return lockstep.Program{Name: "join", Elastic: true, Plan: next, Deal: planner.Deal, Step: func(ctx context.Context, r *lockstep.Round) error {
		var task plan.Task
		must(0, exactjson.Unmarshal(r.Common(), &task))
		network := garbling{Round: r}
		if at := slices.IndexFunc(task.Work, func(w plan.Work) bool { return w.Action == b.garbled }); at >= 0 && task.Epoch < epochs {
			if b.garbled != plan.Reflagging {
				at = (&rankRound{Task: task}).filling(task.Work[at].Set)
			}
			network.fill = task.Work[at].ID
		}
		lockstep.Cached[worker](r).lastServers = nil // Flags must come from the store.
		return stepWith(ctx, r, ask.New(network))
	}}
}

func (w *world) rightJoin(b sabotage, epochs int) (want []row, _ lockstep.Result, _ error) {
	large := w.scan(20_000, func(i int64) row { return row{firstKey + i/10} })
	small := w.scan(2500, func(i int64) row { return row{firstKey + i} })
	w.Out, w.Args = w.TempDir(), must(json.Marshal(join.Args{
		Left: w.tables[0].URL, Right: w.tables[1].URL, On: []string{"n0"}, How: join.Right, Plan: b.by, MinRounds: 2, Compress: planner.CompressOff,
	}))
	result, err := locksteptest.Run(w, b.program(epochs), w.Options).Wait()
	return slices.Concat(large.rows, small.rows[2000:]), result, err
}

func loseFlags(_ *plan.Task, share *plan.Share) { share.Flags = nil }

func TestAStepWhoseCountsAddUpButNotItsContentsBeginsAgain(t *testing.T) {
	remakeOtherwise := func(task *plan.Task, _ *plan.Share) {
		if w := &task.Work[0]; w.Again != nil {
			w.ID, w.Again.BatchRows = 1000, 100
		}
	}
	for name, b := range map[string]sabotage{
		"build rows change":          {by: planner.PlanLookup, garbled: plan.Filling, noticedAs: "other keys"},
		"probe rows change":          {by: planner.PlanShuffle, garbled: plan.Loading, noticedAs: "other keys"},
		"a morsel is made otherwise": {by: planner.PlanShuffle, losesReport: true, alter: remakeOtherwise, noticedAs: "other pieces"},
		"a lookup loses flags":       {by: planner.PlanLookup, alter: loseFlags, noticedAs: "match flags"},
		"a shuffle loses flags":      {by: planner.PlanShuffle, alter: loseFlags, noticedAs: "match flags"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, lockstep.ExchangeDirect)
			want, result, err := w.rightJoin(b, 1)
			if noted := fmt.Sprint(result.Notes["mismatches"]); err != nil || !strings.Contains(noted, b.noticedAs) {
				t.Errorf("it noted %s, and ended with %v", noted, err)
			}
			w.expect(want, 0)
		})
	}
}

func TestAJobFailsIfTheContentsOfAStepDoNotAddUpTwice(t *testing.T) {
	t.Parallel()
	_, _, err := newWorld(t, lockstep.ExchangeDirect).rightJoin(sabotage{by: planner.PlanLookup, alter: loseFlags}, 2)
	if !strings.Contains(fmt.Sprint(err), "match flags") {
		t.Errorf("it ended with %v", err)
	}
}

func TestAReflaggingFailsIfItsKeysAreNotHeardAsTheyWereTold(t *testing.T) {
	t.Parallel()
	_, _, err := newWorld(t, lockstep.ExchangeDirect).rightJoin(sabotage{by: planner.PlanLookup, losesReport: true, garbled: plan.Reflagging}, 1)
	if !strings.Contains(fmt.Sprint(err), "not those that were told") {
		t.Errorf("it ended with %v", err)
	}
}
