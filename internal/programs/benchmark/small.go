package benchmark

import (
	"context"
	"fmt"
	"slices"

	"lockstep"
)

// A small collective is timed call by call. Call n has its own data, and its
// own root so that no tree is favoured.
type small func(ctx context.Context, r *lockstep.Round, n, size int) error

func repeated(call small) test {
	return func(ctx context.Context, r *lockstep.Round, args Args) (Result, error) {
		return timed(ctx, r, args.Repeats, func(n int) error { return call(ctx, r, n, int(args.Size)) })
	}
}

func rootOf(r *lockstep.Round, n int) lockstep.Rank { return lockstep.Rank(n % r.Ranks()) }

func contribution(r *lockstep.Round, n, size int) []byte {
	return patternOf(r, r.Rank(), everyone, n).bytes(size)
}

func barrier(ctx context.Context, r *lockstep.Round, _, _ int) error { return r.Barrier(ctx) }

func broadcast(ctx context.Context, r *lockstep.Round, n, size int) error {
	root := rootOf(r, n)
	data, err := r.Broadcast(ctx, root, contribution(r, n, size))
	if err != nil {
		return err
	}
	return patternOf(r, root, everyone, n).check(data, size, root)
}

func gather(ctx context.Context, r *lockstep.Round, n, size int) error {
	parts, err := r.Gather(ctx, rootOf(r, n), contribution(r, n, size))
	if err != nil || r.Rank() != rootOf(r, n) {
		return err
	}
	return checkParts(r, parts, n, size)
}

func allGather(ctx context.Context, r *lockstep.Round, n, size int) error {
	parts, err := r.AllGather(ctx, contribution(r, n, size))
	if err != nil {
		return err
	}
	return checkParts(r, parts, n, size)
}

func checkParts(r *lockstep.Round, parts [][]byte, n, size int) error {
	if len(parts) != r.Ranks() {
		return lockstep.Fatal(fmt.Errorf("a gather returned %d parts for %d ranks", len(parts), r.Ranks()))
	}
	for i, part := range parts {
		from := lockstep.Rank(i)
		if err := patternOf(r, from, everyone, n).check(part, size, from); err != nil {
			return err
		}
	}
	return nil
}

// deliver sends a message to one other rank, a different one each time.
func deliver(ctx context.Context, r *lockstep.Round, n, size int) error {
	ranks := lockstep.Rank(r.Ranks())
	to, from := (r.Rank()+rootOf(r, n))%ranks, (r.Rank()+ranks-rootOf(r, n))%ranks
	inbox, err := lockstep.Deliver(ctx, r, []lockstep.Message[[]byte]{{To: to, Value: contribution(r, n, size)}})
	if err != nil {
		return err
	}
	if len(inbox) != 1 {
		return lockstep.Fatal(fmt.Errorf("rank %d got %d messages, not one", r.Rank(), len(inbox)))
	}
	return patternOf(r, from, everyone, n).check(inbox[0].Value, size, from)
}

var sum = wordwise(func(a, b uint64) uint64 { return a + b })

func reduce(ctx context.Context, r *lockstep.Round, n, size int) error {
	total, err := r.Reduce(ctx, rootOf(r, n), contribution(r, n, size), sum)
	if err != nil || r.Rank() != rootOf(r, n) {
		return err
	}
	return checkSum(r, total, n, size)
}

func allReduce(ctx context.Context, r *lockstep.Round, n, size int) error {
	total, err := r.AllReduce(ctx, contribution(r, n, size), sum)
	if err != nil {
		return err
	}
	return checkSum(r, total, n, size)
}

func checkSum(r *lockstep.Round, total []byte, n, size int) error {
	var first uint64
	for from := range lockstep.Rank(r.Ranks()) {
		first += uint64(patternOf(r, from, everyone, n))
	}
	want := make([]uint64, size/wordSize)
	for i := range want {
		want[i] = first + uint64(i)*uint64(r.Ranks())*stride
	}
	if !slices.Equal(unpack(total), want) {
		return lockstep.Fatal(fmt.Errorf("reduction %d gave rank %d a wrong sum", n, r.Rank()))
	}
	return nil
}
