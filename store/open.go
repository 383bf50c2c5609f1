package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
)

// ErrNoCreateOnce is CheckCreateOnce's verdict on a store that cannot hold a log.
var ErrNoCreateOnce = errors.New("the store does not honour create-once writes (If-None-Match: *), so a job's log would not be safe in it")

// Open returns the store at url: a directory, one file, or s3://bucket/prefix
// with the usual AWS settings. It sends no request and creates nothing. The store
// belongs to [ClientOf] ctx.
func Open(ctx context.Context, url string) (Store, error) {
	scheme, rest, found := strings.Cut(url, "://")
	switch {
	case url == "":
		return nil, errors.New("an empty URL names no store: give a path or s3://bucket/prefix")
	case !found:
		rest = url
	case scheme == "s3":
		return openBucket(ctx, rest)
	case scheme != "file":
		return nil, fmt.Errorf("%s is of an unknown kind: give a path or s3://bucket/prefix", url)
	}
	root, err := filepath.Abs(rest)
	if err != nil {
		return nil, err
	}
	return directory{ClientOf(ctx), root}, nil
}

// Absolute returns a URL that names the same store in every process, whatever
// its working directory, and is spelt the same on every run.
func Absolute(url string) string {
	if rest, isHadoop := strings.CutPrefix(url, "s3a://"); isHadoop {
		url = "s3://" + rest
	}
	if url == "" || strings.Contains(url, "://") {
		return strings.TrimRight(url, "/")
	}
	path, err := filepath.Abs(url)
	if err != nil {
		return url
	}
	return path
}

// Hash returns the hash of the concatenation of parts, as "xxh128:" and 32
// hexadecimal digits. It detects damage, not forgery.
func Hash(parts ...[]byte) string {
	h := xxh3.New()
	for _, p := range parts {
		_, _ = h.Write(p) // never fails
	}
	return hashText(h)
}

func hashText(h *xxh3.Hasher) string {
	return fmt.Sprintf("xxh128:%x", h.Sum128().Bytes())
}

// CheckCreateOnce tries to overwrite key with Create, and returns
// ErrNoCreateOnce if the store lets it. The key stays, and any number of
// callers may use it again.
func CheckCreateOnce(ctx context.Context, s Store, key string) error {
	// Create succeeds if it finds the same bytes, so the second are ones that no earlier test has left.
	first, second := []byte("first\n"), []byte(rand.Text()+"\n")
	if err := s.Create(ctx, key, first); err != nil && !errors.Is(err, ErrExists) {
		return err
	}
	err := s.Create(ctx, key, second)
	if err == nil {
		return fmt.Errorf("%s: %w", s.URL(""), ErrNoCreateOnce)
	}
	if !errors.Is(err, ErrExists) {
		return err
	}
	return nil
}

// DiscardUnder destroys the uploads that ListStaged returns for prefix.
func DiscardUnder(ctx context.Context, s Store, prefix string) error {
	uploads, err := s.ListStaged(ctx, prefix)
	if err != nil {
		return err
	}
	return s.Discard(ctx, uploads)
}

// sameAs settles a Create that found key taken: the writer may have been an
// earlier try of the same call.
func sameAs(ctx context.Context, s Store, key string, data []byte) error {
	found, err := s.Get(ctx, key)
	if err == nil && !bytes.Equal(found, data) {
		return fmt.Errorf("%s: %w", s.URL(key), ErrExists)
	}
	return err
}

func totalSize(parts [][]byte) (n int64) {
	for _, p := range parts {
		n += int64(len(p))
	}
	return n
}
