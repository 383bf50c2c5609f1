package store

import (
	"context"
	"slices"
	"sync"
)

// pending is a set of requests that nobody is waiting for, and that the store
// may still carry out. A later request that one of them could undo waits for it.
type pending struct {
	// requests has the names of what each changes, by a channel that is closed when it ends.
	requests sync.Map
}

// add runs f in the background. The request is pending until f returns.
func (p *pending) add(names []string, f func()) {
	ended := make(chan struct{})
	p.requests.Store(ended, names)
	go func() {
		f()
		p.requests.Delete(ended)
		close(ended)
	}()
}

// matching returns the channels of the requests that are pending now, and have a name that matches.
func (p *pending) matching(matches func(name string) bool) (requests []chan struct{}) {
	for ended, names := range p.requests.Range {
		if slices.ContainsFunc(names.([]string), matches) {
			requests = append(requests, ended.(chan struct{}))
		}
	}
	return requests
}

// await returns when the matching requests have ended.
func (p *pending) await(ctx context.Context, matches func(name string) bool) error {
	return awaitAll(ctx, p.matching(matches))
}

func awaitAll(ctx context.Context, requests []chan struct{}) error {
	for _, ended := range requests {
		select {
		case <-ended:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func oneOf(names ...string) func(string) bool {
	return func(name string) bool { return slices.Contains(names, name) }
}

func anyName(string) bool { return true }
