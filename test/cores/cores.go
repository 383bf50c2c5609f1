// Package cores shares out the cores of this process, which taskset or a container may have narrowed.
//
// It is the only limit on how many tests run at once. The program in test/ci gives each test process
// cores that no other has, and a test process that runs several jobs shares those out in the same way.
package cores

import (
	"context"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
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

// Count is how many cores this process has.
func Count() int { return len(cpus) }

// cpus has the system's number for each of them.
var cpus = func() (all []string) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		panic(err)
	}
	for cpu := 0; len(all) < min(allowed.Count(), runtime.GOMAXPROCS(0)); cpu++ {
		if allowed.IsSet(cpu) {
			all = append(all, strconv.Itoa(cpu))
		}
	}
	return all
}()

// Pinned returns a command line that runs another on some of this process's cores, and on no others.
func Pinned(taken []int, command ...string) []string {
	var list []string
	for _, core := range taken {
		list = append(list, cpus[core])
	}
	return append([]string{"taskset", "-c", strings.Join(list, ",")}, command...)
}

var ofProcess = NewBudget(Count())

// Own is Take for a caller that pins its job to the cores.
func Own(n int) (taken []int, release func()) { return ofProcess.Take(n) }

// Take waits for n of this process's cores.
func Take(n int) (release func()) {
	_, release = ofProcess.Take(n)
	return release
}
