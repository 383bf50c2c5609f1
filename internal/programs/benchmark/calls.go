package benchmark

import (
	"context"
	"encoding/binary"

	"golang.org/x/sync/errgroup"

	"lockstep"
)

// openCalls is how many calls a rank has open to each other, so that one is served while the last one's reply travels.
const openCalls = 2

// fetch moves the all-to-all's bytes as replies to small requests.
func fetch(ctx context.Context, r *lockstep.Round, args Args) (Result, error) {
	return trafficOf(r, r.Ranks(), args.AllToAll, args.Batch).measureCalls(ctx, r, 0)
}

// lookUp moves half of them as requests, and half as replies.
func lookUp(ctx context.Context, r *lockstep.Round, args Args) (Result, error) {
	t := trafficOf(r, r.Ranks(), args.AllToAll/2, args.Batch)
	return t.measureCalls(ctx, r, t.size)
}

// measureCalls times a call for each batch, which is its reply. A request is so many bytes, and then the batch's number.
func (t traffic) measureCalls(ctx context.Context, r *lockstep.Round, asked int) (Result, error) {
	r.ServeConfined(func(_ context.Context, from lockstep.Rank, request []byte) ([]byte, error) {
		n := int(binary.LittleEndian.Uint64(request[asked:]))
		return patternOf(r, r.Rank(), from, n).bytes(t.size), patternOf(r, from, r.Rank(), ^n).check(request[:asked], asked, from)
	})
	call := func(ctx context.Context, to lockstep.Rank, n int) error {
		request := patternOf(r, r.Rank(), to, ^n).bytes(asked + wordSize)
		binary.LittleEndian.PutUint64(request[asked:], uint64(n))
		reply, err := r.Call(ctx, to, request)
		if err != nil {
			return err
		}
		return patternOf(r, to, r.Rank(), n).check(reply, t.size, to)
	}
	result, err := timed(ctx, r, 1, func(int) error {
		g, ctx := errgroup.WithContext(ctx)
		for first := range min(openCalls, t.batches) {
			for offset := 1; offset < r.Ranks(); offset++ {
				g.Go(func() (err error) {
					for n := first; n < t.batches && err == nil; n += openCalls {
						err = call(ctx, lockstep.Rank((int(r.Rank())+offset)%r.Ranks()), n)
					}
					return err
				})
			}
		}
		return g.Wait()
	})
	return result.moving(r, int64(r.Ranks()-1)*int64(t.batches)*int64(asked+t.size), t.receivers), err
}
