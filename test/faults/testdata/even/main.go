// Even is a program of 16 rounds in which every rank sends 8 MB. Its plans
// set ReplaceSlow. With the argument "uneven" they do not, and rank 2 computes for 20 s more in round 2.
package main

import (
	"context"
	"crypto/rand"
	"slices"
	"syscall"
	"time"

	"lockstep"
)

const rounds, size = 16, 8e6

// A round takes a worker at least leastCPU, so that a faster machine does not make a throttled one less slow.
const leastCPU = 55 * time.Millisecond

// cpuAtLastExchange is what the process had used by then.
var cpuAtLastExchange time.Duration

func cpu() time.Duration {
	var used syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &used); err != nil {
		panic(err)
	}
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	return &lockstep.Plan{Common: saved.Args, ReplaceSlow: string(saved.Args) != "uneven", Commit: saved.Round == rounds}, nil
}

func step(ctx context.Context, r *lockstep.Round) error {
	data := make([]byte, size)
	perCall := 4096
	if string(r.Common()) == "long-calls" { // They can silence a throttled worker, as if it were frozen.
		perCall = size
	}
	for piece := range slices.Chunk(data, perCall) {
		rand.Read(piece)
	}
	for began := time.Now(); string(r.Common()) == "uneven" && r.Number() == 2 && r.Rank() == 2 && time.Since(began) < 20*time.Second; {
		rand.Read(data)
	}
	for cpu() < cpuAtLastExchange+leastCPU {
		rand.Read(data[:4096])
	}
	cpuAtLastExchange = cpu()
	_, err := lockstep.AllToAll(ctx, r, slices.Repeat([][]byte{data[:size/r.Ranks()]}, r.Ranks()))
	return err
}

func main() {
	lockstep.Main(lockstep.Program{Name: "even", Inputs: lockstep.NoInputs, Plan: plan, Step: step})
}
