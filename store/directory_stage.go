package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"lockstep/internal/watchdog"
)

// stagedFile is the sink of an upload to a directory. It is open only while a
// part is being written, so an idle upload holds no descriptor.
type stagedFile struct {
	directory directory
	name      string
}

// stagedName returns a new name for an upload of key, and stagedKey that key.
// A name that is too long for a file system is cut into directories.
func stagedName(key string) string {
	return string(bytes.Join(slices.Collect(slices.Chunk([]byte(url.PathEscape(key)), 200)), []byte("/"))) + "." + rand.Text()
}

func stagedKey(name string) string {
	key, _ := url.PathUnescape(strings.ReplaceAll(strings.TrimSuffix(name, path.Ext(name)), "/", "")) // empty if Stage did not name it
	return key
}

func (d directory) Stage(ctx context.Context, key string) (Upload, error) {
	name := d.URL(path.Join(stagedDir, stagedName(key)))
	err := d.client.retryFile(ctx, &d.client.writes, func() error {
		// A name that the file system cannot hold would fail only in Publish, when it is too late to choose another.
		for part := range strings.SplitSeq(key, "/") {
			if _, err := os.Lstat(d.URL(part)); errors.Is(err, syscall.ENAMETOOLONG) || errors.Is(err, syscall.EINVAL) {
				return err
			}
		}
		if err := createEmpty(name); err != nil && !errors.Is(err, fs.ErrExist) { // An earlier try may have made it.
			return err
		}
		return d.syncNames(name)
	})
	if err != nil {
		return nil, fmt.Errorf("staging %s: %w", d.URL(key), err)
	}
	return newUpload(ctx, d.client, key, stagedFile{d, name}), nil
}

func (f stagedFile) write(ctx context.Context, p part) error {
	d := f.directory
	return d.client.retryFile(ctx, &d.client.writes, func() error {
		err := d.writeSynced(f.name, p.offset, p.data)
		if missing(err) {
			return fmt.Errorf("writing %s: %w", f.name, errStagedGone)
		}
		return err
	})
}

func (f stagedFile) handle() string {
	return strings.TrimPrefix(f.name, f.directory.URL(stagedDir)+"/")
}

func (f stagedFile) remove() { _ = os.Remove(f.name) }

// Publish renames in two steps, link and remove, since a link never replaces
// a file.
func (d directory) Publish(ctx context.Context, s Staged) error {
	staged, name := d.URL(waitsAt(s)), d.URL(s.Key)
	if link := d.linkAbove(s.Key); link != "" {
		return errThroughLink(name, d.URL(link))
	}
	err := d.client.retryFile(ctx, &d.client.writes, func() error {
		err := d.checkFile(ctx, waitsAt(s), s, ErrDamaged)
		if err == nil {
			err = os.MkdirAll(filepath.Dir(name), 0o777)
		}
		if err == nil {
			err = os.Link(staged, name)
		}
		if missing(err) || errors.Is(err, fs.ErrExist) {
			err = d.checkFile(ctx, s.Key, s, ErrExists) // published before, perhaps
		}
		if missing(err) {
			return errStagedGone
		}
		if err == nil {
			err = d.syncNames(name)
		}
		if err != nil {
			return err
		}
		return unlessMissing(os.Remove(staged))
	})
	if err != nil {
		return fmt.Errorf("publishing %s: %w", name, err)
	}
	return nil
}

// waitsAt returns the key of an upload's file.
func waitsAt(s Staged) string {
	// Stage puts no space in a name, so this upload is a bucket's, and its handle may be too long for a file.
	if s.Hash != "" && strings.Contains(s.Handle, " ") {
		return stagedDir + "/nowhere"
	}
	return stagedDir + path.Clean("/"+s.Handle)
}

func (d directory) CheckStaged(ctx context.Context, s Staged) error {
	err := d.client.retryFile(ctx, &d.client.reads, func() error {
		err := d.checkFile(ctx, waitsAt(s), s, ErrDamaged)
		if missing(err) {
			err = d.checkFile(ctx, s.Key, s, ErrExists)
		}
		if missing(err) {
			return errStagedGone
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("checking %s: %w", d.URL(s.Key), err)
	}
	return nil
}

var errStagedGone = fmt.Errorf("its staged upload is gone: %w", ErrNotFound)

// checkFile returns mismatch unless the file holds what s describes. A listed upload describes nothing.
func (d directory) checkFile(ctx context.Context, key string, s Staged, mismatch error) error {
	f, err := os.OpenFile(d.URL(key), os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, syscall.ELOOP) { // What it leads to is another location's, and may go at any time.
		return fmt.Errorf("%w: it is a symbolic link", mismatch)
	} else if err != nil {
		return err
	}
	defer f.Close()
	if info, err := f.Stat(); err == nil && info.Size() == s.Size {
		// Only its bytes show whose a visible file is.
		if key != s.Key && !rechecks(ctx, false) {
			return nil
		}
		// Another machine may not see a new file yet, so the reader's word is not taken that it is gone.
		switch known, err := askReader(ctx, d, Staged{Key: key, Size: s.Size, Hash: s.Hash}); {
		case known && err == nil:
			return nil
		case errors.Is(err, ErrDamaged):
			return mismatch
		}
	}
	chunk := chunks.Get().(*[chunkSize]byte)
	defer chunks.Put(chunk)
	h := xxh3.New()
	size, err := io.CopyBuffer(h, feedingReader{ctx, f}, chunk[:])
	if err == nil && s.Hash != "" && (size != s.Size || hashText(h) != s.Hash) {
		return mismatch
	}
	return err
}

// feedingReader shows a watchdog each read. Hundreds of large files share the disk as they are hashed, so none may end for long.
type feedingReader struct {
	ctx  context.Context
	file *os.File
}

func (r feedingReader) Read(p []byte) (int, error) {
	watchdog.Feed(r.ctx)
	return r.file.Read(p)
}

func (d directory) ListStaged(ctx context.Context, prefix string) (uploads []Staged, err error) {
	err = d.client.retryFile(ctx, &d.client.lists, func() error {
		uploads = nil
		return d.walk(stagedDir, "", os.Lstat, func(name string, info fs.FileInfo) error {
			if handle := strings.TrimPrefix(name, stagedDir+"/"); !info.IsDir() && strings.HasPrefix(stagedKey(handle), prefix) {
				uploads = append(uploads, Staged{Key: stagedKey(handle), Handle: handle})
			}
			return nil
		})
	})
	return uploads, err
}

func (d directory) Discard(ctx context.Context, uploads []Staged) error {
	var keys []string
	for _, s := range uploads {
		keys = append(keys, waitsAt(s))
	}
	err := d.Remove(ctx, keys)
	// These go only if they are empty.
	_ = syscall.Rmdir(d.URL(stagedDir))
	_ = syscall.Rmdir(d.URL(path.Dir(stagedDir)))
	return err
}
