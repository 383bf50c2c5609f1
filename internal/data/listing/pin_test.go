package listing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"lockstep/internal/location"
	"lockstep/store"
)

func fileOfKeys(t *testing.T, a, b int64) []byte {
	var file bytes.Buffer
	if err := parquet.Write(&file, []struct{ K int64 }{{a}, {b}}); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func fileWithLongFooter(t *testing.T, first, last int64) []byte {
	var file bytes.Buffer
	rows := make([]struct{ K int64 }, 3000)
	rows[0].K, rows[len(rows)-1].K = first, last
	if err := parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(1)); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// pinWithoutETag lists a file whose size and time stay the same, whatever is served in its place.
func pinWithoutETag(t *testing.T, first []byte) (_ store.Store, _ store.Object, served *atomic.Value) {
	served, written := new(atomic.Value), time.Unix(1700000000, 0).UTC()
	served.Store(first)
	serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/bucket/t/a.parquet":
			http.ServeContent(w, r, "", written, bytes.NewReader(served.Load().([]byte)))
		case strings.HasPrefix("t/a.parquet", r.URL.Query().Get("prefix")):
			fmt.Fprintf(w, "<Page><IsTruncated>false</IsTruncated><Contents><Key>t/a.parquet</Key><Size>%d</Size><LastModified>%s</LastModified></Contents></Page>",
				len(first), written.Format(time.RFC3339))
		default:
			fmt.Fprint(w, "<Page><IsTruncated>false</IsTruncated></Page>")
		}
	})
	ctx := location.WithOwn(t.Context(), "s3://bucket/out")
	l, err := List(ctx, Source{URL: "s3://bucket/t"})
	if err == nil {
		err = l.Settle(ctx)
	}
	if err != nil {
		t.Fatal(err)
	}
	holder, object, err := new(Stores).Object(ctx, l.Files[0])
	if err != nil {
		t.Fatal(err)
	}
	return holder, object, served
}

func TestEveryReadOfAFileWithoutAnETagNoticesAnotherFooter(t *testing.T) {
	first, second := fileOfKeys(t, 1, 2), fileOfKeys(t, 1, 3)
	holder, object, served := pinWithoutETag(t, first)
	ctx, size := t.Context(), object.Size
	edges := []int64{0, 4, size / 2, size - 9, size}
	for i, from := range edges {
		for _, to := range edges[i+1:] {
			got := make([]byte, to-from)
			served.Store(first)
			if err := holder.ReadAt(ctx, object, got, from); err != nil || !bytes.Equal(got, first[from:to]) {
				t.Errorf("%d to %d are misread: %v", from, to, err)
			}
			served.Store(second)
			if err := holder.ReadAt(ctx, object, got, from); !errors.Is(err, store.ErrChanged) {
				t.Errorf("%d to %d of another version give %v", from, to, err)
			}
		}
	}
}

// countedReads adds up the bytes that are asked of a store.
type countedReads struct {
	store.Store
	bytes int
}

func (s *countedReads) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	s.bytes += len(p)
	return s.Store.ReadAt(ctx, o, p, offset)
}

func TestAReadOfAFileWithoutAnETagFetchesLittleOfALongFooter(t *testing.T) {
	holder, object, served := pinWithoutETag(t, fileWithLongFooter(t, 1, 1))
	file := holder.(pinned)
	reads := &countedReads{Store: file.Store}
	file.Store = reads
	if err := file.ReadAt(t.Context(), object, make([]byte, 4), 0); err != nil || reads.bytes > 4+64<<10 {
		t.Errorf("4 bytes have cost %d: %v", reads.bytes, err)
	}
	served.Store(fileWithLongFooter(t, 1, 2))
	if err := file.ReadAt(t.Context(), object, make([]byte, 4), 0); !errors.Is(err, store.ErrChanged) {
		t.Errorf("another version gives %v", err)
	}
}

// This known issue is expected to fail.
func TestGapAFileWithoutAnETagCanChangeBehindItsFooter(t *testing.T) {
	first := fileOfKeys(t, 1, 2)
	second := bytes.Clone(first)
	second[len("PAR1")]++
	holder, object, served := pinWithoutETag(t, first)
	served.Store(second)
	if err := holder.ReadAt(t.Context(), object, make([]byte, len(first)), 0); err != nil {
		t.Errorf("this gap has closed, so take it off the known issues: %v", err)
	}
}

// This known issue is expected to fail.
func TestGapAFileWithoutAnETagCanChangeEarlyInALongFooterDuringAJob(t *testing.T) {
	holder, object, served := pinWithoutETag(t, fileWithLongFooter(t, 1, 1))
	served.Store(fileWithLongFooter(t, 2, 1))
	if err := holder.ReadAt(t.Context(), object, make([]byte, 4), 0); err != nil {
		t.Errorf("this gap has closed, so take it off the known issues: %v", err)
	}
}
