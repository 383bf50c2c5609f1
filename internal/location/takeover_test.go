package location_test

import (
	"context"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/store"
)

// watchedLists tells of the prefix of each listing.
type watchedLists struct {
	store.Store
	seen func(prefix string)
}

func (s watchedLists) List(ctx context.Context, prefix string) ([]store.Object, error) {
	s.seen(prefix)
	return s.Store.List(ctx, prefix)
}

func TestATakeoverListsNothingThatWorkersWrite(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		defer w.empty()
		w.untilLog("job", false)
		job := w.processes[0].job
		s := watchedLists{w.store, func(prefix string) {
			if strings.HasPrefix(joblog.StatePrefix(job), prefix) || strings.HasPrefix(prefix, joblog.StatePrefix(job)) {
				w.violate("it lists %q", prefix)
			}
		}}
		if _, err := location.Continue(w.Context(), s, job); err != nil {
			w.Error(err)
		}
	})
}
