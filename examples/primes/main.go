// Primes counts the primes below a million: each rank tries its share of the
// numbers, and rank 0 writes the total.
//
//	lockstep run ./examples/primes --out count --workers 8
package main

import (
	"context"
	"fmt"

	"lockstep"
)

// A program without a Plan has one round.
var primes = lockstep.Program{Name: "primes", Inputs: lockstep.NoInputs, Step: step}

func main() { lockstep.Main(primes) }

func step(ctx context.Context, r *lockstep.Round) error {
	found := 0
	for n := int(r.Rank()); n < 1_000_000; n += r.Ranks() {
		if isPrime(n) {
			found++
		}
	}
	total, err := lockstep.Reduce(ctx, r, 0, found, lockstep.Sum)
	if err != nil || r.Rank() != 0 {
		return err
	}
	file, err := r.Output(ctx, ".txt")
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintln(file, total); err != nil {
		return err
	}
	return file.Commit(1)
}

func isPrime(n int) bool {
	for d := 2; d*d <= n; d++ {
		if n%d == 0 {
			return false
		}
	}
	return n > 1
}
