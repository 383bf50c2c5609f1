// Package scantest serves local files as a bucket, so that a test can watch and hold up reads.
package scantest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Bucket followed by a file's absolute path is that file's URL.
const Bucket = "s3://files"

// Serve serves Bucket until the test ends. It calls before with each read, which waits for that.
func Serve(t *testing.T, before func(path string, r *http.Request)) {
	files := http.StripPrefix("/files", http.FileServer(http.Dir("/")))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		before(strings.TrimPrefix(r.URL.Path, "/files"), r)
		w.Header().Set("ETag", r.Header.Get("If-Match")) // Any version will do.
		w.Header().Set("X-Amz-Request-Id", "1")          // By this, a 404 is the store's own.
		r.Header.Del("If-Match")
		files.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"ENDPOINT_URL": server.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
}
