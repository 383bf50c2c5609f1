package backend

import (
	"context"
	"errors"
	"fmt"

	"lockstep/store/contract"
)

// A process that has looked at a store, and has found that it may remove something, can be paused before
// it does. No store removes a name only if it is still the object that was looked at: a restored copy has
// the same ETag. A lock would stop everybody for as long as its holder is frozen. So the remover sets up
// a fence before it looks, its removals pass only while that is open, and anybody can close it.

// ErrFenceClosed is the error of a removal that came too late.
var ErrFenceClosed = errors.New("the time for the removal has run out")

// FenceKey finds the fence in the context that WithFence passes on.
type FenceKey struct{}

// MostFences is how often a removal is begun.
const MostFences = 5

// UntilFenceHolds calls try again if its fence has closed too soon.
func UntilFenceHolds(s contract.Store, try func(n int) error) (err error) {
	for n := range MostFences {
		if err = try(n); !errors.Is(err, ErrFenceClosed) {
			return err
		}
	}
	return fmt.Errorf("removing from %s, %d times over: %w", s.URL(""), MostFences, err)
}

// WithinFence returns a context that carries a back end's own kind of fence.
func WithinFence(ctx context.Context, fence any) context.Context {
	return context.WithValue(ctx, FenceKey{}, fence)
}
