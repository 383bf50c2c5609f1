package location

import (
	"context"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/store"
)

type listsAnUpload struct{ store.Store }

func (listsAnUpload) ListStaged(context.Context, string) ([]store.Staged, error) {
	return []store.Staged{{}}, nil
}

func TestFilesThatMayHideNeedAnInventoryThoughTheFirstWasStagedInAnotherStore(t *testing.T) {
	o := &Owner{Store: listsAnUpload{}}
	listable, err := o.canList(t.Context(), []joblog.File{
		{Staged: store.Staged{Key: "first", Handle: "first.RANDOM"}},
		{Staged: store.Staged{Key: "last", Handle: "00000000-0000-4000-8000-000000000001 mark 00ff crc"}},
	})
	if listable || err != nil {
		t.Errorf("got %v, %v", listable, err)
	}
}
