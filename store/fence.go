package store

import (
	"context"
	"errors"
	"fmt"
)

// A process that has looked at a store, and has found that it may remove something, can be paused before
// it does. No store removes a name only if it is still the object that was looked at: a restored copy has
// the same ETag. A lock would stop everybody for as long as its holder is frozen. So the remover sets up
// a fence before it looks, its removals pass only while that is open, and anybody can close it.

var errFenceClosed = errors.New("the time for the removal has run out")

// fenceKey finds the fence in the context that WithFence passes on.
type fenceKey struct{}

// mostFences is how often a removal is begun.
const mostFences = 5

// untilFenceHolds calls try again if its fence has closed too soon.
func untilFenceHolds(s Store, try func(n int) error) (err error) {
	for n := range mostFences {
		if err = try(n); !errors.Is(err, errFenceClosed) {
			return err
		}
	}
	return fmt.Errorf("removing from %s, %d times over: %w", s.URL(""), mostFences, err)
}

func withinFence(ctx context.Context, fence any) context.Context {
	return context.WithValue(ctx, fenceKey{}, fence)
}
