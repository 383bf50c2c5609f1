package location_test

import (
	"context"
	"slices"
	"testing"

	"lockstep/internal/location"
	"lockstep/store"
)

// fragile is a store that does some harm to the first uploads of _SUCCESS.
type fragile struct {
	store.Store
	harm  string
	times int
}

func (f *fragile) harms(key, harm string) bool {
	if key != location.SuccessKey || harm != f.harm || f.times == 0 {
		return false
	}
	f.times--
	return true
}

func (f *fragile) Stage(ctx context.Context, key string) (store.Upload, error) {
	u, err := f.Store.Stage(ctx, key)
	if f.harms(key, "lost while it is written") {
		store.DiscardUnder(ctx, f.Store, key)
	}
	return u, err
}

func (f *fragile) Publish(ctx context.Context, s store.Staged) error {
	switch {
	case f.harms(s.Key, "lost when it is staged"):
		f.Discard(ctx, []store.Staged{s})
	case f.harms(s.Key, "damaged, and refused"):
		return store.ErrDamaged
	case f.harms(s.Key, "damaged, and visible"):
		f.Put(ctx, s.Key, []byte("z"))
		return store.ErrDamaged
	}
	return f.Store.Publish(ctx, s)
}

func TestASuccessThatIsLostOrDamagedIsStagedAgain(t *testing.T) {
	for name, b := range map[string]backend{"S3": modelOfS3, "directory": realDirectory} {
		for _, harm := range []string{"lost while it is written", "lost when it is staged", "damaged, and refused", "damaged, and visible"} {
			t.Run(name+"/"+harm, func(t *testing.T) {
				simulate(t, b, 0, func(w *world) {
					w.store = &fragile{w.store, harm, 2}
					w.finish("job", false)
				})
			})
		}
	}
}

// stalling is a store that is slow to complete the first file, and meanwhile does not list its upload.
type stalling struct {
	store.Store
	busy store.Staged
}

func (s *stalling) Publish(ctx context.Context, staged store.Staged) error {
	if s.busy.Key == "" && staged.Key != location.SuccessKey {
		s.busy = staged
		return store.ErrSilent
	}
	return s.Store.Publish(ctx, staged)
}

func (s *stalling) ListStaged(ctx context.Context, prefix string) ([]store.Staged, error) {
	uploads, err := s.Store.ListStaged(ctx, prefix)
	return slices.DeleteFunc(uploads, func(u store.Staged) bool { return u.Key == s.busy.Key }), err
}

func (s *stalling) Discard(ctx context.Context, uploads []store.Staged) error {
	if slices.Contains(uploads, s.busy) {
		s.Store.Publish(ctx, s.busy)
	}
	return s.Store.Discard(ctx, uploads)
}

func TestAnEarlierJobsSlowCompletionDoesNotLandUnderTheNextSuccess(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		s := &stalling{Store: w.store}
		w.store = s
		w.submit("earlier", false, forever)
		w.run()
		w.finish("next", true)
		s.Store.Publish(w.Context(), s.busy)
	})
}
