// Milestone is a program of one round with two exchanges, and a milestone between them.
// In the second, each rank sends back what it got in the first. It writes a file if all that it sent has returned.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockstep"
)

type arguments struct {
	// All and Rank1 are files. The ranks do not finish until theirs exists.
	All, Rank1 string
	// Damage is what rank 1's successor does to its predecessor's state, which is under Out.
	Damage, Out string
}

func (a *arguments) damage() error {
	paths, _ := filepath.Glob(filepath.Join(a.Out, "_lockstep/*/state/1/1.0-*"))
	if a.Damage == "" || paths == nil {
		return nil
	}
	if a.Damage == "gone" {
		return os.Remove(paths[0])
	}
	data, err := os.ReadFile(paths[0])
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 1
	return os.WriteFile(paths[0], data, 0o666)
}

func step(ctx context.Context, r *lockstep.Round) error {
	var args arguments
	if err := json.Unmarshal(r.Common(), &args); err != nil {
		return lockstep.Fatal(err)
	}
	gate := args.All
	if r.Rank() == 1 {
		if gate = args.Rank1; args.damage() != nil {
			return lockstep.Fatal(errors.New("the state could not be damaged"))
		}
	}
	if err := exchange(ctx, r); err != nil {
		return err
	}
	for _, err := os.Stat(gate); err != nil && ctx.Err() == nil; _, err = os.Stat(gate) {
		time.Sleep(10 * time.Millisecond)
	}
	f, err := r.Output(ctx, ".txt")
	if err != nil {
		return err
	}
	if _, err := f.Write([]byte("right\n")); err != nil {
		return err
	}
	return f.Commit(1)
}

func exchange(ctx context.Context, r *lockstep.Round) error {
	const partBytes = 40_000
	var ranks []lockstep.Rank
	var parts [][]byte
	for to := range lockstep.Rank(r.Ranks()) {
		ranks, parts = append(ranks, to), append(parts, bytes.Repeat([]byte{byte(r.Rank()), byte(to)}, partBytes/2))
	}
	state, resumed, err := r.Resume(ctx, "got")
	if err != nil {
		return err
	}
	got := slices.Collect(slices.Chunk(state, partBytes))
	if !resumed {
		if got, err = r.GatherEach(ctx, ranks, parts); err != nil {
			return err
		}
		r.Milestone("got", got...)
	}
	back, err := r.GatherEach(ctx, ranks, got)
	if err == nil && !slices.EqualFunc(back, parts, bytes.Equal) {
		return lockstep.Fatal(errors.New("what came back is not what was sent"))
	}
	return err
}

func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	return &lockstep.Plan{Common: saved.Args, Commit: saved.Plan != nil}, nil
}

func main() {
	lockstep.Main(lockstep.Program{Name: "milestone", Inputs: lockstep.NoInputs, Plan: plan, Step: step})
}
