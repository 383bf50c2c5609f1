package workload

import (
	"context"
	"errors"
	"testing"

	"lockstep/store"
)

// discardingOnce destroys the first upload as soon as it is begun, as another gen does when it ends.
type discardingOnce struct {
	store.Store
	done bool
}

func (d *discardingOnce) Stage(ctx context.Context, key string) (store.Upload, error) {
	upload, err := d.Store.Stage(ctx, key)
	if !d.done {
		d.done, err = true, errors.Join(err, store.DiscardUnder(ctx, d.Store, key))
	}
	return upload, err
}

func TestAFileWhoseUploadIsDiscardedIsMadeAgain(t *testing.T) {
	s := Spec{Out: t.TempDir(), Variants: 20, Samples: 3}
	out, err := store.Open(t.Context(), s.Out)
	if err == nil {
		err = s.begin(t.Context(), out)
	}
	if err != nil {
		t.Fatal(err)
	}
	files := s.files()[:1]
	err = s.write(t.Context(), &discardingOnce{Store: out}, files, func(int64) {})
	if _, missing := out.Get(t.Context(), files[0].key); err != nil || missing != nil {
		t.Error(err, missing)
	}
}
