package dirstore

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
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// stagedFile is the sink of an upload to a directory. It is open only while a
// part is being written, so an idle upload holds no descriptor.
type stagedFile struct {
	directory Directory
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

func (d Directory) Stage(ctx context.Context, key string) (contract.Upload, error) {
	name := d.URL(path.Join(backend.StagedDir, stagedName(key)))
	err := d.client.RetryFile(ctx, &d.client.Writes, func() error {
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
	return backend.NewUpload(ctx, d.client, key, stagedFile{d, name}, nil), nil
}

func (f stagedFile) Write(ctx context.Context, p backend.Part) error {
	d := f.directory
	return d.client.RetryFile(ctx, &d.client.Writes, func() error {
		err := d.writeSynced(f.name, p.Offset, p.Data)
		if missing(err) {
			return fmt.Errorf("writing %s: %w", f.name, backend.ErrStagedGone)
		}
		return err
	})
}

func (f stagedFile) Handle(int) string {
	return strings.TrimPrefix(f.name, f.directory.URL(backend.StagedDir)+"/")
}

func (stagedFile) LeastPart() int64 { return 0 }

func (f stagedFile) Remove() { _ = os.Remove(f.name) }

// Publish renames in two steps, link and remove, since a link never replaces
// a file.
func (d Directory) Publish(ctx context.Context, s contract.Staged) error {
	staged, name := d.URL(waitsAt(s)), d.URL(s.Key)
	if link := d.linkAbove(s.Key); link != "" {
		return errThroughLink(name, d.URL(link))
	}
	err := d.client.RetryFile(ctx, &d.client.Writes, func() error {
		err := d.withWholeFile(ctx, s, func(key string, whole contract.Staged) error {
			checking := ctx
			if s.Open { // If an earlier copy was lost, only the hash shows the upload's holes.
				checking = backend.WithRecheck(ctx, backend.RecheckAlways)
			}
			if err := d.checkFile(checking, key, whole, contract.ErrDamaged); err != nil {
				return err
			}
			if err := os.MkdirAll(filepath.Dir(name), 0o777); err != nil {
				return err
			}
			return os.Link(d.URL(key), name)
		})
		if missing(err) || errors.Is(err, fs.ErrExist) {
			err = d.checkFile(ctx, s.Key, s, contract.ErrExists) // published before, perhaps
		}
		if missing(err) {
			return backend.ErrStagedGone
		}
		if err == nil {
			err = d.syncNames(name)
		}
		if err != nil {
			return err
		}
		return unlessMissing(os.Remove(staged))
	})
	if err == nil && s.Open {
		err = d.removeCopies(ctx, []contract.Staged{s})
	}
	if err != nil {
		return fmt.Errorf("publishing %s: %w", name, err)
	}
	return nil
}

// waitsAt returns the key of an upload's file.
func waitsAt(s contract.Staged) string {
	// Stage puts no space in a name, so this upload is a bucket's, and its handle may be too long for a file.
	if s.Hash != "" && strings.Contains(s.Handle, " ") {
		return backend.StagedDir + "/nowhere"
	}
	return backend.StagedDir + path.Clean("/"+s.Handle)
}

func (d Directory) CheckStaged(ctx context.Context, s contract.Staged) error {
	err := d.client.RetryFile(ctx, &d.client.Reads, func() error {
		check := func(key string, s contract.Staged) error { return d.checkFile(ctx, key, s, contract.ErrDamaged) }
		var err error
		if d.hasCopy(s) {
			err = d.withWholeFile(ctx, s, check)
		} else if err = check(waitsAt(s), s); errors.Is(err, contract.ErrDamaged) && s.Open { // A publisher may have made holes in it meanwhile.
			err = d.withWholeFile(ctx, s, check)
		}
		if missing(err) {
			err = d.checkFile(ctx, s.Key, s, contract.ErrExists)
		}
		if missing(err) {
			return backend.ErrStagedGone
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("checking %s: %w", d.URL(s.Key), err)
	}
	return nil
}

// checkFile returns mismatch unless the file holds what s describes. A listed upload describes nothing.
func (d Directory) checkFile(ctx context.Context, key string, s contract.Staged, mismatch error) error {
	f, err := os.OpenFile(d.URL(key), os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, syscall.ELOOP) { // What it leads to is another location's, and may go at any time.
		return fmt.Errorf("%w: it is a symbolic link", mismatch)
	} else if err != nil {
		return err
	}
	defer f.Close()
	var content io.Reader = feedingReader{ctx, f}
	mayGoOn := s.Open && key != s.Key
	if mayGoOn {
		content = io.LimitReader(content, s.Size)
	}
	if info, err := f.Stat(); err == nil && (info.Size() == s.Size || mayGoOn && info.Size() > s.Size) {
		// Only its bytes show whose a visible file is.
		if key != s.Key && !backend.Rechecks(ctx, false) {
			return nil
		}
		// Another machine may not see a new file yet, so the reader's word is not taken that it is gone.
		switch known, err := backend.AskReader(ctx, d, contract.Staged{Key: key, Size: s.Size, Hash: s.Hash}); {
		case known && err == nil:
			return nil
		case errors.Is(err, contract.ErrDamaged):
			return mismatch
		}
	}
	chunk := backend.Chunks.Get().(*[request.ChunkSize]byte)
	defer backend.Chunks.Put(chunk)
	h := xxh3.New()
	size, err := io.CopyBuffer(h, content, chunk[:])
	if err == nil && s.Hash != "" && (size != s.Size || contract.HashText(h) != s.Hash) {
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

func (d Directory) ListStaged(ctx context.Context, prefix string) (uploads []contract.Staged, err error) {
	err = d.client.RetryFile(ctx, &d.client.Lists, func() error {
		uploads = nil
		return d.walk(backend.StagedDir, "", os.Lstat, func(name string, info fs.FileInfo) error {
			if handle := strings.TrimPrefix(name, backend.StagedDir+"/"); !info.IsDir() && strings.HasPrefix(stagedKey(handle), prefix) {
				uploads = append(uploads, contract.Staged{Key: stagedKey(handle), Handle: handle})
			}
			return nil
		})
	})
	return uploads, err
}

func (d Directory) Discard(ctx context.Context, uploads []contract.Staged) error {
	var keys []string
	for _, s := range uploads {
		keys = append(keys, waitsAt(s))
	}
	err := d.Remove(ctx, keys)
	if err == nil {
		err = d.removeCopies(ctx, uploads)
	}
	// These go only if they are empty.
	_ = syscall.Rmdir(d.URL(backend.StagedDir))
	_ = syscall.Rmdir(d.URL(path.Dir(backend.StagedDir)))
	return err
}
