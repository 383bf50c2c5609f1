package dirstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
)

// CheckRemovable implements store.CheckRemovable, which documents it.
func CheckRemovable(ctx context.Context, s contract.Store, keys []string) error {
	d, ok := s.(Directory)
	if !ok {
		return nil
	}
	return d.client.RetryFile(ctx, &d.client.Writes, func() error {
		tried := map[string]bool{}
		for _, key := range keys {
			watchdog.Feed(ctx)
			name := d.URL(d.removedAs(key))
			dir, err := filepath.Dir(name), checkUnprotected(name)
			if err == nil && !tried[dir] {
				tried[dir], err = true, d.tryMovingFrom(dir)
			}
			if unlessMissing(err) != nil {
				return fmt.Errorf("%s cannot be removed: %w", name, err)
			}
		}
		return nil
	})
}

// CheckWritable implements store.CheckWritable, which documents it.
func CheckWritable(s contract.Store) error {
	if !IsDirectory(s) {
		return nil
	}
	for dir := s.URL(""); ; dir = filepath.Dir(dir) {
		if err := unix.Faccessat(unix.AT_FDCWD, dir, unix.W_OK|unix.X_OK, unix.AT_EACCESS); err == nil {
			return nil
		} else if !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
			return fmt.Errorf("%s cannot be written to: %w", dir, err)
		}
	}
}

// removedAs returns the name whose removal takes key out of the store.
func (d Directory) removedAs(key string) string {
	if link := d.linkAbove(key); isPartition(link) {
		return link
	}
	return path.Clean("/" + key)[1:]
}

// tryMovingFrom fails unless a file can be made in dir and moved to the root. A
// directory's mode does not show that: it may have an ACL, or be a mount point.
func (d Directory) tryMovingFrom(dir string) error {
	temp := backend.TempPrefix + rand.Text()
	from, to := filepath.Join(dir, temp), d.URL(temp)
	if err := os.WriteFile(from, nil, 0o666); err != nil {
		return fmt.Errorf("its folder cannot be written to: %w", errors.Unwrap(err))
	}
	if err := syscall.Rename(from, to); err != nil {
		_ = os.Remove(from)
		return fmt.Errorf("files cannot be moved between its folder and %s: %w", d.root, err)
	}
	return os.Remove(to)
}

// checkUnprotected fails for a file that stays even if its directory may be written to.
func checkUnprotected(name string) error {
	file, err := os.Lstat(name)
	if err == nil && !file.IsDir() && isProtected(name) {
		return fmt.Errorf("it is immutable, append-only, or another user's in a folder with the sticky bit: %w", fs.ErrPermission)
	}
	return err
}
