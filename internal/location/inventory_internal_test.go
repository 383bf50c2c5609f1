package location

import (
	"bytes"
	"context"
	"slices"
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

var someUploads = []store.Staged{{Key: "first", Size: 1, Hash: "xxh128:01", Handle: "id mark 00ff crc"}, {Key: SuccessKey, Size: 20}}

func TestNoFlippedBitChangesWhatAListNames(t *testing.T) {
	var whole bytes.Buffer
	if err := encode(&whole, listOf(someUploads)); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * whole.Len() {
		data := bytes.Clone(whole.Bytes())
		data[bit/8] ^= 1 << (bit % 8)
		if uploads, err := parseList(data); err == nil && !slices.Equal(uploads, someUploads) {
			t.Fatalf("%s is read as %v", data, uploads)
		}
	}
}

func TestAListIsReadWithItsHash(t *testing.T) {
	var data bytes.Buffer
	if err := encode(&data, listOf(someUploads)); err != nil {
		t.Fatal(err)
	}
	if uploads, err := parseList(data.Bytes()); err != nil || !slices.Equal(uploads, someUploads) {
		t.Errorf("%s is read as %v, %v", &data, uploads, err)
	}
}
