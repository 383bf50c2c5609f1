package table

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/location"
	"lockstep/store"
)

func TestEveryReadOfAFileWithoutAnETagGivesTheBytesThatWereListed(t *testing.T) {
	const size = 10_001
	first, written := make([]byte, size), time.Unix(1700000000, 0).UTC()
	for i := range first {
		first[i] = byte(i % 251)
	}
	var served atomic.Value
	served.Store(first)
	serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/bucket/t/a.parquet":
			http.ServeContent(w, r, "", written, bytes.NewReader(served.Load().([]byte)))
		case strings.HasPrefix("t/a.parquet", r.URL.Query().Get("prefix")):
			fmt.Fprintf(w, "<Page><IsTruncated>false</IsTruncated><Contents><Key>t/a.parquet</Key><Size>%d</Size><LastModified>%s</LastModified></Contents></Page>",
				size, written.Format(time.RFC3339))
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
	holder, object, err := new(stores).object(ctx, l.Files[0])
	if err != nil {
		t.Fatal(err)
	}
	edges := []int64{0, 1, blockOf(size) - 1, blockOf(size), 2*blockOf(size) + 1, size - 1, size}
	for i, from := range edges {
		for _, to := range edges[i+1:] {
			got := make([]byte, to-from)
			served.Store(first)
			if err := holder.ReadAt(ctx, object, got, from); err != nil || !bytes.Equal(got, first[from:to]) {
				t.Errorf("%d to %d are misread: %v", from, to, err)
			}
			for _, changed := range []int64{from, to - 1} {
				second := bytes.Clone(first)
				second[changed]++
				served.Store(second)
				if err := holder.ReadAt(ctx, object, got, from); !errors.Is(err, store.ErrChanged) {
					t.Errorf("%d to %d, with another byte at %d, give %v", from, to, changed, err)
				}
			}
		}
	}
}
