// Chores is a program whose work any rank can do. A chore takes a tenth of a second, and
// writes its number. The arguments are "chores,perRound,least". With a least of 0 it needs every rank.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"lockstep"
)

func encode(chores []int) []byte {
	data, _ := json.Marshal(chores)
	return data
}

func decode(data []byte) (chores []int) {
	_ = json.Unmarshal(data, &chores) // A closed rank has reported nothing.
	return chores
}

func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	var total, perRound, least int
	if _, err := fmt.Sscanf(string(saved.Args), "%d,%d,%d", &total, &perRound, &least); err != nil {
		return nil, lockstep.Refuse(err)
	}
	var left, present []int
	for chore := range total {
		left = append(left, chore)
	}
	if saved.Plan != nil {
		left = decode(saved.Plan.State)
	}
	for _, report := range saved.Reports {
		done := decode(report)
		left = slices.DeleteFunc(left, func(chore int) bool { return slices.Contains(done, chore) })
	}
	for rank := range saved.Ranks {
		if !slices.Contains(saved.Absent, lockstep.Rank(rank)) {
			present = append(present, rank)
		}
	}
	next := &lockstep.Plan{State: encode(left), Shares: make([][]byte, saved.Ranks), Least: least, Done: int64(total - len(left)), Commit: len(left) == 0}
	n := min(perRound, len(left))
	for i, rank := range present {
		next.Shares[rank] = encode(left[n*i/len(present) : n*(i+1)/len(present)])
	}
	return next, nil
}

func step(ctx context.Context, r *lockstep.Round) error {
	if r.Elapsed() > time.Second {
		return nil
	}
	f, err := r.Output(ctx, ".txt")
	if err != nil {
		return err
	}
	chores := decode(r.Share())
	for _, chore := range chores {
		time.Sleep(100 * time.Millisecond)
		fmt.Fprintln(f, chore)
	}
	r.Report(r.Share())
	select {
	case <-r.Rest():
	case <-ctx.Done():
	}
	return f.Commit(int64(len(chores)))
}

func main() {
	lockstep.Main(lockstep.Program{Name: "chores", Elastic: true, Inputs: lockstep.NoInputs, Plan: plan, Replan: plan, Step: step})
}
