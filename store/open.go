package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"
)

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
	root, err := absolutePath(rest)
	if err != nil {
		return nil, err
	}
	return directory{ClientOf(ctx), root}, nil
}

// Absolute returns a URL that names the same store in every process, whatever
// its working directory, and is spelt the same on every run.
func Absolute(url string) string {
	switch scheme, rest, found := strings.Cut(url, "://"); {
	case url == "":
		return url
	case found && (scheme == "s3" || scheme == "s3a"):
		name, key, _ := strings.Cut(rest, "/")
		return strings.TrimRight("s3://"+name+"/"+strings.TrimLeft(key, "/"), "/")
	case found && scheme == "file":
		url = rest
	case found:
		return strings.TrimRight(url, "/")
	}
	name, err := absolutePath(url)
	if err != nil {
		return url
	}
	return name
}

// absolutePath is filepath.Abs, but takes ".." as the operating system does: after a
// symbolic link it is the directory above the link's target.
func absolutePath(name string) (string, error) {
	if !filepath.IsAbs(name) {
		dir, err := syscall.Getwd() // os.Getwd would give PWD, as a shell has spelt it.
		if err != nil {
			return "", err
		}
		name = dir + "/" + name
	}
	at := "/"
	for step := range strings.SplitSeq(name, "/") {
		if step == ".." {
			if info, err := os.Lstat(at); err == nil && info.Mode()&fs.ModeSymlink != 0 {
				at = Canonical(at)
			}
		}
		at = filepath.Join(at, step)
	}
	return at, nil
}

// Canonical spells a location the same however it was reached, for comparing it with another.
// It follows the symbolic links in as much of a path as exists. It also cleans a bucket's key,
// as those S3 services do that keep their objects in a directory.
func Canonical(url string) string {
	url = Absolute(url)
	if scheme, rest, found := strings.Cut(url, "://"); found {
		return scheme + "://" + path.Clean(rest)
	}
	if target, err := filepath.EvalSymlinks(url); err == nil && url != "" {
		return target
	}
	if filepath.IsAbs(url) && url != "/" {
		return filepath.Join(Canonical(filepath.Dir(url)), filepath.Base(url))
	}
	return url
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
	if err == nil && !bytes.Equal(found, data) || errors.Is(err, ErrHeldBack) {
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
