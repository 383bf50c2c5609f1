package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"lockstep"
	"lockstep/store"
)

// filesPerRound is each rank's, and bounds what a death costs.
const filesPerRound = 4

// Program is Generate on many workers. Its argument is a Spec as JSON.
//
// The tables are not the job's output: workers publish the files themselves,
// which is safe here because every attempt at a file writes the same rows.
var Program = lockstep.Program{Name: "gen", Inputs: lockstep.NoInputs, Plan: plan, Step: step}

// filesOfRound returns the files of a round.
func filesOfRound(files []file, round, ranks int) (before, during []file) {
	size := ranks * filesPerRound
	from := min((round-1)*size, len(files))
	return files[:from], files[from:min(from+size, len(files))]
}

func open(ctx context.Context, args []byte) (Spec, store.Store, error) {
	var s Spec
	if err := json.Unmarshal(args, &s); err != nil {
		return s, nil, lockstep.Refuse(err)
	}
	out, err := store.Open(ctx, s.Out)
	return s, out, err
}

func plan(ctx context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	s, out, err := open(ctx, saved.Args)
	if err != nil {
		return nil, err
	}
	if saved.Round == 0 {
		if err := s.begin(ctx, out); errors.As(err, &Taken{}) {
			return nil, lockstep.Refuse(err)
		} else if err != nil {
			return nil, err
		}
	}
	done, next := filesOfRound(s.files(), saved.Round+1, saved.Ranks)
	if len(next) == 0 {
		return &lockstep.Plan{Commit: true}, errors.Join(s.discardStaged(ctx, out), s.finish(ctx, out))
	}
	p := &lockstep.Plan{Label: fmt.Sprint("generate ", saved.Round+1), Total: s.Variants + s.Samples}
	for _, f := range done {
		p.Done += f.to - f.from
	}
	return p, nil
}

func step(ctx context.Context, r *lockstep.Round) error {
	if r.Replaying() {
		return nil
	}
	s, out, err := open(ctx, r.Args())
	if err != nil {
		return err
	}
	_, files := filesOfRound(s.files(), r.Number(), r.Ranks())
	var mine []file
	for dealt := range slices.Chunk(files, r.Ranks()) {
		if int(r.Rank()) < len(dealt) {
			mine = append(mine, dealt[r.Rank()])
		}
	}
	return s.write(ctx, out, mine, r.Advance)
}
