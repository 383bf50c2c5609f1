package location_test

import (
	"context"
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
