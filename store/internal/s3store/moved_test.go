package s3store

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"lockstep/store/contract"
	"lockstep/store/internal/dirstore"
)

// expectGone makes the calls of a job whose location was copied from another kind of store.
func expectGone(t *testing.T, s contract.Store, staged contract.Staged) {
	t.Helper()
	if err := s.CheckStaged(t.Context(), staged); !errors.Is(err, contract.ErrNotFound) {
		t.Errorf("checking it gives %v", err)
	}
	if err := s.Publish(t.Context(), staged); !errors.Is(err, contract.ErrNotFound) {
		t.Errorf("publishing it gives %v", err)
	}
	if err := s.Discard(t.Context(), []contract.Staged{staged}); err != nil {
		t.Errorf("discarding it gives %v", err)
	}
}

func TestADirectorysUploadIsGoneInABucket(t *testing.T) {
	dir, err := dirstore.Open(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	staged := stagedRows
	staged.Handle = stageWhole(t.Context(), t, dir, nil).Handle
	malformed := func(*http.Request) (*http.Response, error) { return errorOf(400, "InvalidArgument") }
	scripted(t, malformed, func(t *testing.T, b *Bucket) { expectGone(t, b, staged) })
}

func TestABucketsUploadIsGoneInADirectory(t *testing.T) {
	s, err := dirstore.Open(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, handle := range []string{uuid + " mark" + strings.Repeat(" 00ff crc", 50), strings.Repeat("id", 200) + " mark 00ff crc"} {
		// Another upload makes the directory in which a name can be too long.
		upload, err := s.Stage(t.Context(), "other")
		if err != nil {
			t.Fatal(err)
		}
		staged := stagedRows
		staged.Handle = handle
		expectGone(t, s, staged)
		upload.Abort()
	}
}
