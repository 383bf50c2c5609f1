package benchmark

import (
	"context"
	"fmt"
	"time"

	"lockstep"
)

// traffic is a stream from every rank to each other rank below receivers.
type traffic struct {
	receivers int
	batches   int // in each stream
	size      int // of each batch
}

// trafficOf brings each receiver about total bytes, in equal batches.
func trafficOf(r *lockstep.Round, receivers int, total, largest int64) traffic {
	each := max(int(total)/max(r.Ranks()-1, 1), wordSize)
	batches := (each-1)/int(largest) + 1
	return traffic{receivers: receivers, batches: batches, size: max(each/batches/wordSize, 1) * wordSize}
}

func allToAll(ctx context.Context, r *lockstep.Round, args Args) (Result, error) {
	return trafficOf(r, r.Ranks(), args.AllToAll, args.Batch).measure(ctx, r)
}

func incast(ctx context.Context, r *lockstep.Round, args Args) (Result, error) {
	return trafficOf(r, 1, args.Incast, args.Batch).measure(ctx, r)
}

// The link test ends after so long or so many bytes. Both are enough to use up the burst of
// Lambda's link. Its calls grow until one lasts long enough to be timed well.
const (
	linkTime, linkBytes        = 5 * time.Second, 1 << 30
	linkCallTime, linkCallMost = 250 * time.Millisecond, 128 << 20
)

// link repeats an incast. Its result is the last call's, and the rate of the fastest.
func link(ctx context.Context, r *lockstep.Round, args Args) (last Result, err error) {
	var seconds, fastest float64
	for size, moved := args.Batch, int64(0); seconds < linkTime.Seconds() && moved < linkBytes; {
		last, err = trafficOf(r, 1, size, args.Batch).measure(ctx, r)
		if err != nil {
			return last, err
		}
		seconds, moved, fastest = seconds+last.Median, moved+size, max(fastest, last.Rate)
		if last.Median < linkCallTime.Seconds() {
			size = min(2*size, linkCallMost)
		}
	}
	last.PeakRate = fastest
	return last, nil
}

// silence says nothing for a while, and then times a word between every pair,
// which shows whether the links outlived the NAT's timeout.
func silence(ctx context.Context, r *lockstep.Round, args Args) (Result, error) {
	select {
	case <-time.After(args.Silence):
	case <-ctx.Done():
		return Result{}, ctx.Err()
	}
	return timed(ctx, r, 1, func(int) error { return wordForEach(r).move(ctx, r) })
}

func wordForEach(r *lockstep.Round) traffic {
	return traffic{receivers: r.Ranks(), batches: 1, size: wordSize}
}

func (t traffic) measure(ctx context.Context, r *lockstep.Round) (Result, error) {
	result, err := timed(ctx, r, 1, func(int) error { return t.move(ctx, r) })
	if err != nil {
		return result, err
	}
	return result.moving(r, int64(r.Ranks()-1)*int64(t.batches)*int64(t.size), t.receivers), nil
}

// moving returns the result of a call that brings each of some receivers so many bytes.
func (result Result) moving(r *lockstep.Round, received int64, receivers int) Result {
	result.Bytes = received * int64(receivers)
	result.Rate = float64(received) / result.Median
	if r.LinkRate() > 0 {
		result.LinkUse = result.Rate / float64(r.LinkRate())
	}
	return result
}

func (t traffic) move(ctx context.Context, r *lockstep.Round) error {
	return r.AllToAll(ctx,
		func(ctx context.Context, out *lockstep.Sender) error { return t.send(ctx, r, out) },
		func(ctx context.Context, in *lockstep.Receiver) error { return t.receive(ctx, r, in) })
}

func (t traffic) send(ctx context.Context, r *lockstep.Round, out *lockstep.Sender) error {
	send := out.Send
	for n := range t.batches {
		if n == t.batches-1 {
			send = out.SendLast
		}
		for offset := 1; offset < r.Ranks(); offset++ {
			to := lockstep.Rank((int(r.Rank()) + offset) % r.Ranks())
			if int(to) >= t.receivers {
				continue
			}
			if err := send(ctx, to, patternOf(r, r.Rank(), to, n).bytes(t.size)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t traffic) receive(ctx context.Context, r *lockstep.Round, in *lockstep.Receiver) error {
	got := make([]int, r.Ranks())
	err := lockstep.EachBatch(func(from lockstep.Rank, data []byte) error {
		got[from]++
		return patternOf(r, from, r.Rank(), got[from]-1).check(data, t.size, from)
	})(ctx, in)
	if err != nil {
		return err
	}
	for from, n := range got {
		want := t.batches
		if from == int(r.Rank()) || int(r.Rank()) >= t.receivers {
			want = 0
		}
		if n != want && !r.Replaying() {
			return lockstep.Fatal(fmt.Errorf("rank %d got %d batches from rank %d, not %d", r.Rank(), n, from, want))
		}
	}
	return nil
}
