package request

import (
	"context"
	"slices"
	"sync"
)

// Pending is a set of requests that nobody is waiting for, and that the store
// may still carry out. A later request that one of them could undo waits for it.
type Pending struct {
	// requests has the names of what each changes, by a channel that is closed when it ends.
	requests sync.Map
}

// Add runs f in the background. The request is pending until f returns.
func (p *Pending) Add(names []string, f func()) {
	ended := make(chan struct{})
	p.requests.Store(ended, names)
	go func() {
		f()
		p.requests.Delete(ended)
		close(ended)
	}()
}

// Matching returns the channels of the requests that are pending now, and have one of some names. No names match all.
func (p *Pending) Matching(names ...string) (requests []chan struct{}) {
	for ended, changes := range p.requests.Range {
		if len(names) == 0 || slices.ContainsFunc(changes.([]string), func(name string) bool { return slices.Contains(names, name) }) {
			requests = append(requests, ended.(chan struct{}))
		}
	}
	return requests
}

// Await returns when some requests have ended.
func Await(ctx context.Context, requests []chan struct{}) error {
	for _, ended := range requests {
		select {
		case <-ended:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
