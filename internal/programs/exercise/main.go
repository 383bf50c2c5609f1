// Exercise is the program of the collectives' tests and fault runs. It has a round for each
// collective, which it calls with little data and with as many bytes as its argument says.
// A rank that gets a wrong result fails the job. One that does not writes the collective's name.
// If the argument goes on with a comma and a path, the job waits for that file before it commits.
package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep"
)

var exercise = lockstep.Program{Name: "exercise", Inputs: lockstep.NoInputs, Plan: plan, Step: step}

// One rank is late for each call, so that a fault finds the others in the middle of it.
const lateness = 20 * time.Millisecond

func main() { lockstep.Main(exercise) }

func plan(ctx context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	if saved.Round == len(collectives) {
		if _, path, found := strings.Cut(string(saved.Args), ","); found {
			awaitFile(ctx, path)
		}
		return &lockstep.Plan{Commit: true}, nil
	}
	return &lockstep.Plan{Label: collectives[saved.Round].name}, nil
}

// awaitFile gives up after half a minute, and leaves it to the test to say what is missing.
func awaitFile(ctx context.Context, path string) {
	for end := time.Now().Add(30 * time.Second); ctx.Err() == nil && time.Now().Before(end); time.Sleep(lateness) {
		if _, err := os.Stat(path); err == nil {
			return
		}
	}
}

func step(ctx context.Context, r *lockstep.Round) error {
	size, _, _ := strings.Cut(string(r.Args()), ",")
	large, err := strconv.Atoi(size)
	if err != nil {
		return lockstep.Refuse(err)
	}
	collective := collectives[r.Number()-1]
	for i, size := range []int{0, large, 40, large + 8} {
		c := call{Round: r, size: size, root: lockstep.Rank((r.Number() + 3*i) % r.Ranks())}
		if r.Rank() == c.root {
			time.Sleep(lateness)
		}
		got, want, err := collective.run(ctx, c)
		if err != nil {
			return err
		}
		if !reflect.DeepEqual(got, want) {
			return lockstep.Fatal(fmt.Errorf("%s of %d bytes gave rank %d %.200s, not %.200s", collective.name, size, r.Rank(), fmt.Sprint(got), fmt.Sprint(want)))
		}
	}
	file, err := r.Output(ctx, ".txt")
	if err != nil {
		return err
	}
	fmt.Fprintln(file, collective.name) // Commit reports a failure.
	return file.Commit(1)
}

// A call makes the data of one call of a collective, so every rank can work out any other's.
type call struct {
	*lockstep.Round
	size int
	root lockstep.Rank
}

// A value shows by its Origin where it came from, and in which order values were combined.
type value struct {
	Origin string
	Data   []byte
}

func combine(a, b value) value {
	for i := range a.Data {
		a.Data[i] += b.Data[i]
	}
	return value{a.Origin + b.Origin, a.Data}
}

func (c call) value(from, to lockstep.Rank, size int) value {
	origin := fmt.Sprintf("%d>%d ", from, to)
	return value{origin, bytes.Repeat([]byte(origin), size/len(origin)+1)[:size]}
}

// whole is a value of the call's size, and part one of which each rank has or gets one.
func (c call) whole(from lockstep.Rank) value    { return c.value(from, c.root, c.size) }
func (c call) part(from, to lockstep.Rank) value { return c.value(from, to, c.size/c.Ranks()) }

func (c call) partsFrom(from lockstep.Rank) (parts []value) {
	for to := range lockstep.Rank(c.Ranks()) {
		parts = append(parts, c.part(from, to))
	}
	return parts
}

func (c call) partsFor(to lockstep.Rank) (parts []value) {
	for from := range lockstep.Rank(c.Ranks()) {
		parts = append(parts, c.part(from, to))
	}
	return parts
}

// combined returns the parts for the root of so many ranks from first on, combined.
func (c call) combined(first lockstep.Rank, ranks int) value {
	total := c.part(first, c.root)
	for i := 1; i < ranks; i++ {
		total = combine(total, c.part(lockstep.Rank((int(first)+i)%c.Ranks()), c.root))
	}
	return total
}

// array returns factor times the numbers from 1. That of rank r has the factor r+1.
func (c call) array(factor int) (array []float64) {
	array = slices.Grow(array, c.size/8)[:c.size/8] // nil if it is empty, as a result is
	for i := range array {
		array[i] = float64(factor * (i + 1))
	}
	return array
}

func (c call) arraySum() []float64 { return c.array(c.Ranks() * (c.Ranks() + 1) / 2) }

// outbox gives some ranks no message, the root many, and some pairs two.
func (c call) outbox(from lockstep.Rank) (messages []lockstep.Message[value]) {
	square := from * from % lockstep.Rank(c.Ranks())
	for i, to := range []lockstep.Rank{square, c.root, square}[:from%4] {
		messages = append(messages, lockstep.Message[value]{From: from, To: to, Value: c.value(from, to, c.size/c.Ranks()+i)})
	}
	return messages
}

func atRoot[T any](c call, want T) (zero T) {
	if c.Rank() == c.root {
		return want
	}
	return zero
}

var collectives = []struct {
	name string
	run  func(context.Context, call) (got, want any, err error)
}{
	{"Barrier", func(ctx context.Context, c call) (_, _ any, _ error) { return nil, nil, c.Barrier(ctx) }},
	{"Broadcast", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.Broadcast(ctx, c.Round, c.root, c.whole(c.Rank()))
		return got, c.whole(c.root), err
	}},
	{"Gather", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.Gather(ctx, c.Round, c.root, c.part(c.Rank(), c.root))
		return got, atRoot(c, c.partsFor(c.root)), err
	}},
	{"AllGather", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.AllGather(ctx, c.Round, c.part(c.Rank(), c.root))
		return got, c.partsFor(c.root), err
	}},
	{"Scatter", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.Scatter(ctx, c.Round, c.root, atRoot(c, c.partsFrom(c.Rank())))
		return got, c.part(c.root, c.Rank()), err
	}},
	{"Reduce", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.Reduce(ctx, c.Round, c.root, c.part(c.Rank(), c.root), combine)
		return got, atRoot(c, c.combined(c.root, c.Ranks())), err
	}},
	{"AllReduce", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.AllReduce(ctx, c.Round, c.part(c.Rank(), c.root), combine)
		return got, c.combined(0, c.Ranks()), err
	}},
	{"Scan", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.Scan(ctx, c.Round, c.part(c.Rank(), c.root), combine)
		return got, c.combined(0, int(c.Rank())+1), err
	}},
	{"AllToAll", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.AllToAll(ctx, c.Round, c.partsFrom(c.Rank()))
		return got, c.partsFor(c.Rank()), err
	}},
	{"Deliver", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.Deliver(ctx, c.Round, c.outbox(c.Rank()))
		var want []lockstep.Message[value]
		for from := range lockstep.Rank(c.Ranks()) {
			want = append(want, slices.DeleteFunc(c.outbox(from), func(m lockstep.Message[value]) bool { return m.To != c.Rank() })...)
		}
		return got, want, err
	}},
	{"BroadcastArray", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.BroadcastArray(ctx, c.Round, c.root, c.array(int(c.Rank())+1))
		return got, c.array(int(c.root) + 1), err
	}},
	{"AllReduceArray", func(ctx context.Context, c call) (_, _ any, _ error) {
		own := c.array(int(c.Rank()) + 1)
		got, err := lockstep.AllReduceArray(ctx, c.Round, own, lockstep.Sum)
		return [][]float64{got, own}, [][]float64{c.arraySum(), c.array(int(c.Rank()) + 1)}, err
	}},
	{"ReduceScatter", func(ctx context.Context, c call) (_, _ any, _ error) {
		got, err := lockstep.ReduceScatter(ctx, c.Round, c.array(int(c.Rank())+1), lockstep.Sum)
		sum, i := c.arraySum(), int(c.Rank())
		return got, append([]float64(nil), sum[i*len(sum)/c.Ranks():(i+1)*len(sum)/c.Ranks()]...), err
	}},
}
