package run

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/exactjson"
)

// errCalledOff is the cause with which the dealer's orders end some work.
var errCalledOff = errors.New("the work is no longer wanted")

// orders are the last that the worker has had. They are goroutine-safe.
type orders struct {
	mu      sync.Mutex
	last    plan.Orders
	changed chan struct{} // closed and replaced at each change
	deals   atomic.Int64  // that have been taken
}

func newOrders() *orders {
	return &orders{last: plan.Orders{Keep: math.MaxInt}, changed: make(chan struct{})}
}

// follow takes new ones until ctx ends or they say to stop.
func (o *orders) follow(ctx context.Context, from <-chan []byte) error {
	for !o.now().Stop {
		select {
		case <-ctx.Done():
			return nil
		case data, ok := <-from:
			if !ok {
				return lockstep.Fatal(errors.New("a program that has the Step of a join or a query needs its Deal too"))
			}
			if err := o.take(data); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeWaiting takes those that have come already, as a successor's mostly have when it begins.
func (o *orders) takeWaiting(from <-chan []byte) error {
	select {
	case data, ok := <-from:
		if ok {
			return o.take(data)
		}
	default:
	}
	return nil
}

func (o *orders) take(data []byte) error {
	var next plan.Orders
	if err := exactjson.Unmarshal(data, &next); err != nil {
		return lockstep.Fatal(err)
	}
	o.change(func(last *plan.Orders) {
		// A new coordinator may allow more again, but a file cannot leave a morsel out.
		next.Keep, next.Quit = min(next.Keep, last.Keep), next.Quit || last.Quit
		if next.WindUp {
			next.Keep = 0
		}
		*last = next
	})
	return nil
}

// now returns the last, which the caller must not change.
func (o *orders) now() plan.Orders {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last
}

// change runs something under the lock, and has all conditions looked at again. So those may read whatever else it sets.
func (o *orders) change(do func(*plan.Orders)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	do(&o.last)
	close(o.changed)
	o.changed = make(chan struct{})
}

// hold reports whether a condition is true now, and returns a channel that is closed when that may have changed.
func (o *orders) hold(condition func(*plan.Orders) bool) (bool, <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return condition(&o.last), o.changed
}

func (o *orders) isSuccessor() bool { return o.now().Successor }

// await reports false if ctx ends before a condition is true.
func (o *orders) await(ctx context.Context, condition func(*plan.Orders) bool) bool {
	for {
		holds, changed := o.hold(condition)
		if holds {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// when returns a channel that is closed once a condition is true, unless ctx ends before.
func (o *orders) when(ctx context.Context, condition func(*plan.Orders) bool) <-chan struct{} {
	holds := make(chan struct{})
	go func() {
		if o.await(ctx, condition) {
			close(holds)
		}
	}()
	return holds
}

// until returns a context that is called off once a condition is true.
func (o *orders) until(ctx context.Context, condition func(*plan.Orders) bool) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancelCause(ctx)
	go func() {
		if o.await(ctx, condition) {
			end(errCalledOff)
		}
	}()
	return ctx, func() { end(errCalledOff) }
}

// eachDeals calls do with the deals of some kind that are new, again and again until ctx ends.
func (o *orders) eachDeals(ctx context.Context, morsels bool, do func([]plan.Deal) error) error {
	for taken := map[uint64]bool{}; ; {
		var deals []plan.Deal
		if !o.await(ctx, func(last *plan.Orders) bool {
			deals = slices.DeleteFunc(slices.Clone(last.Deals), func(d plan.Deal) bool { return taken[d.ID] || morsels != (d.Morsel.Rows() > 0) })
			return len(deals) > 0
		}) || ctx.Err() != nil {
			return nil
		}
		o.deals.Add(int64(len(deals)))
		for _, d := range deals {
			taken[d.ID] = true
		}
		if err := do(deals); err != nil {
			return err
		}
	}
}

// lacks returns the condition that a deal is taken back.
func lacks(deal uint64) func(*plan.Orders) bool {
	return func(o *plan.Orders) bool {
		return !slices.ContainsFunc(o.Deals, func(d plan.Deal) bool { return d.ID == deal })
	}
}
