package run

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"lockstep"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/front/join"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/exactjson"
)

// joinPastADeafOwner runs a join by the real planner. One rank hears no keys from the others, and they are away in the
// next round, so it tells itself their morsels. It returns the outcomes of the smaller table's rows.
func (w *world) joinPastADeafOwner(args join.Args, deaf lockstep.Rank) (decided plan.Outcomes) {
	args.Plan, w.Memory = planner.PlanLookup, 2*plan.GiB
	w.Args = must(json.Marshal(args))
	w.calling = func(ctx context.Context, r *lockstep.Round, to lockstep.Rank, request []byte) {
		if to == deaf && r.Rank() != deaf && request[0] == ask.Lookup {
			<-ctx.Done()
		}
	}
	var told []plan.Morsel
	w.runAs(lockstep.Program{Elastic: true, Plan: func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		var task plan.Task
		if s.Round > 0 {
			must(0, exactjson.Unmarshal(s.Plan.Common, &task))
		}
		for at, work := range task.Work {
			for _, data := range s.Plan.Shares {
				var share plan.Share
				switch must(0, share.Decode(data)); work.Action {
				case plan.Scanning:
					s.Absent = slices.Delete([]lockstep.Rank{0, 1, 2, 3}, int(deaf), int(deaf)+1)
				case plan.Reflagging:
					told = append(told, share.Morsels[at]...)
				}
			}
		}
		p, err := join.Plan(ctx, s)
		for i := 0; err == nil && i < len(p.Keep); i++ {
			if seal := must(planner.DecodeSeals(s.Seals))[p.Keep[i]]; task.Work[seal.Work].Action == plan.Deciding {
				decided.Add(seal.Outcomes)
			}
		}
		return p, err
	}})
	if len(told) < 2 {
		w.Fatalf("only %d morsels were told, so none could be taken for another", len(told))
	}
	return decided
}

func TestLostFlagsAreToldTheKeysOfTheirOwnMorsels(t *testing.T) {
	// The larger table has partners from a first row on. So another morsel's keys would set other flags.
	// Where half of it has none, the lookup has a filter. Only without one does a rank keep the keys that it has asked for.
	const rows, unasked = 1 << 17, 100
	for _, c := range []struct {
		how   join.Kind
		first int64
		deaf  lockstep.Rank
	}{{join.Right, rows/2 + 1024, 3}, {join.Semi, rows/2 + 1024, 0}, {join.Anti, rows / 2, 1}, {join.Right, 1024, 2}} {
		how, first, paired := c.how, c.first, (rows-c.first)/4
		t.Run(fmt.Sprint(how, " from ", first), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, lockstep.ExchangeDirect)
			large := w.scan(rows, func(i int64) row { return row{i / 4} })
			small := w.scan(paired+unasked, func(i int64) row { return row{first/4 + i} })
			args := join.Args{Left: w.tables[0].URL, Right: w.tables[1].URL, On: []string{"n0"}, How: how}
			if how != join.Right {
				args.Left, args.Right = args.Right, args.Left
			}
			if got := w.joinPastADeafOwner(args, c.deaf); got != (plan.Outcomes{Matched: paired, Unmatched: unasked}) {
				t.Errorf("the report and the guards are given %+v", got)
			}
			w.expect(map[join.Kind][]row{
				join.Right: slices.Concat(large.rows[first:], small.rows[paired:]), join.Semi: small.rows[:paired], join.Anti: small.rows[paired:],
			}[how], 0)
		})
	}
}
