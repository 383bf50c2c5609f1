// Package scantest serves local files as a bucket, so that a test can watch and hold up reads. It also cuts morsels, so that few rows make several waves.
package scantest

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// Bucket followed by a file's absolute path is that file's URL.
const Bucket = "s3://files"

// Serve serves Bucket until the test ends. It calls before with each read, which waits for that.
func Serve(t *testing.T, before func(path string, r *http.Request)) {
	files := http.StripPrefix("/files", http.FileServer(http.Dir("/")))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); query.Has("list-type") {
			list(w, query.Get("prefix"))
			return
		}
		before(strings.TrimPrefix(r.URL.Path, "/files"), r)
		w.Header().Set("ETag", cmp.Or(r.Header.Get("If-Match"), version)) // Any version will do.
		w.Header().Set("X-Amz-Request-Id", "1")                           // By this, a 404 is the store's own.
		r.Header.Del("If-Match")
		files.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"ENDPOINT_URL": server.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
}

const version = `"1"`

// list answers with the files that have a prefix, and are in no further directory.
func list(w io.Writer, prefix string) {
	paths, _ := filepath.Glob("/" + prefix + "*")
	fmt.Fprint(w, "<ListBucketResult>")
	for _, path := range paths {
		if file, err := os.Stat(path); err == nil && !file.IsDir() {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>", path[1:], file.Size(), version)
		}
	}
	fmt.Fprint(w, "<IsTruncated>false</IsTruncated></ListBucketResult>")
}

// Halves returns some morsels of files that are not fetched ahead, each cut in two if it has the rows for that.
func Halves(morsels []plan.Morsel) (halves []plan.Morsel) {
	for _, m := range morsels {
		middle := (m.From + m.To) / 2
		for _, span := range []split.Span{{From: m.From, To: middle}, {From: middle, To: m.To}} {
			half := plan.Morsel{Span: span, Stay: m.Stay}
			for _, p := range m.Pieces {
				if p.From, p.To = max(p.From, span.From), min(p.To, span.To); p.From < p.To {
					half.Pieces = append(half.Pieces, p)
				}
			}
			if span.Rows() > 0 {
				halves = append(halves, half)
			}
		}
	}
	return halves
}
