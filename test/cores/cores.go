// Package cores shares out the cores of this process, which taskset or a container may have narrowed.
//
// It is the only limit on how many tests run at once. The program in test/ci gives each test process
// cores that no other has, and a test process that runs several jobs shares those out in the same way.
package cores

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// A Budget is a number of cores, of which each has at most one holder.
type Budget struct {
	turns *semaphore.Weighted
	free  chan int
}

// NewBudget returns a budget of the cores that are numbered from 0 to size-1.
func NewBudget(size int) *Budget {
	b := &Budget{semaphore.NewWeighted(int64(size)), make(chan int, size)}
	for core := range size {
		b.free <- core
	}
	return b
}

// Take waits for n cores, or for all of a smaller budget. Callers are served in the order in which
// they came, so small requests cannot starve a large one.
func (b *Budget) Take(n int) (taken []int, release func()) {
	taken = make([]int, min(n, cap(b.free)))
	_ = b.turns.Acquire(context.Background(), int64(len(taken))) // It fails only if the context ends.
	for i := range taken {
		taken[i] = <-b.free
	}
	return taken, func() {
		for _, core := range taken {
			b.free <- core
		}
		b.turns.Release(int64(len(taken)))
	}
}

var ofProcess = NewBudget(runtime.GOMAXPROCS(0))

// Take waits for n of this process's cores.
func Take(n int) (release func()) {
	_, release = ofProcess.Take(n)
	return release
}
