// Package dirstore is a store in a directory.
package dirstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// Directory is a Store in a file system. A file gets its name only once its
// bytes are synced, and a write returns only once that name is synced, with
// every directory above it.
type Directory struct {
	client *request.Client
	root   string
}

// Open returns the store at a path. It creates nothing.
func Open(ctx context.Context, name string) (contract.Store, error) {
	root, err := contract.AbsolutePath(name)
	if err != nil {
		return nil, err
	}
	return Directory{request.ClientOf(ctx), root}, nil
}

// IsDirectory implements store.IsDirectory, which documents it.
func IsDirectory(s contract.Store) bool {
	_, is := s.(Directory)
	return is
}

func (d Directory) URL(key string) string {
	// Cleaned as if from the top, no key can lead out of the root.
	return filepath.Join(d.root, path.Clean("/"+key))
}

func (d Directory) List(ctx context.Context, prefix string) (objects []contract.Object, err error) {
	err = d.client.RetryFile(ctx, &d.client.Lists, func() error {
		objects = nil
		stat := d.followNeeded(ctx, func(key string) {
			if strings.HasPrefix(key, prefix) {
				objects = append(objects, contract.Object{Key: key})
			}
		})
		return d.walk("", prefix, stat, func(key string, info fs.FileInfo) error {
			isFile := info.Mode().IsRegular() || info.Mode()&fs.ModeSymlink != 0
			if isFile && !strings.HasPrefix(key, backend.StagedDir+"/") && !strings.HasPrefix(path.Base(key), backend.TempPrefix) {
				objects = append(objects, contract.Object{Key: key, Size: info.Size(), Version: version(info)})
			}
			return nil
		})
	})
	slices.SortFunc(objects, backend.ByKey)
	return objects, err
}

// follow describes what a name leads to. A link that leads nowhere is listed as
// itself, so that reading it fails, where leaving it out would lose a file's rows.
func follow(name string) (fs.FileInfo, error) {
	info, err := os.Stat(name)
	if missing(err) {
		return os.Lstat(name)
	}
	return info, err
}

// walk visits what is at or under key and begins with prefix, a directory after
// its contents. stat decides whether symbolic links below the root are followed.
func (d Directory) walk(key, prefix string, stat func(string) (fs.FileInfo, error), visit func(string, fs.FileInfo) error) error {
	name := d.URL(key)
	info, err := stat(name)
	if key == "" {
		info, err = os.Stat(name)
	}
	if err != nil {
		return unlessMissing(err)
	}
	if info.IsDir() {
		entries, err := os.ReadDir(name)
		if err != nil {
			return unlessMissing(err)
		}
		for _, entry := range entries {
			child := path.Join(key, entry.Name())
			if strings.HasPrefix(child, prefix) || strings.HasPrefix(prefix, child+"/") {
				if err := d.walk(child, prefix, stat, visit); err != nil {
					return err
				}
			}
		}
		key += "/"
	}
	if !strings.HasPrefix(key, prefix) {
		return nil
	}
	return visit(key, info)
}

// version ends in the inode's change time, since cp -p can rewrite a file and keep all the rest.
func version(info fs.FileInfo) string {
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%x-%x-%x/%x", stat.Ino, info.Size(), info.ModTime().UnixNano(), changeTime(stat))
}

// sameFile compares versions without their change times. That is enough for a file that only we
// write, which is never in place, and whose change time moves whenever it gains or loses a name.
func sameFile(a, b string) bool { return path.Dir(a) == path.Dir(b) }

func isCopy(a, b string) bool {
	inodeA, restA, _ := strings.Cut(path.Dir(a), "-")
	inodeB, restB, _ := strings.Cut(path.Dir(b), "-")
	return inodeA != inodeB && restA == restB
}

func missing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func unlessMissing(err error) error {
	if missing(err) {
		return nil
	}
	return err
}

func (d Directory) Get(ctx context.Context, key string) (data []byte, err error) {
	err = d.client.RetryFile(ctx, &d.client.Reads, func() (err error) {
		data, err = os.ReadFile(d.URL(key))
		return err
	})
	if missing(err) || errors.Is(err, syscall.EISDIR) {
		return nil, fmt.Errorf("%s: %w", d.URL(key), contract.ErrNotFound)
	}
	d.client.BytesRead.Add(int64(len(data)))
	return data, err
}

func (d Directory) ReadAt(ctx context.Context, o contract.Object, p []byte, offset int64) error {
	name := d.URL(o.Key)
	return d.client.RetryFile(ctx, &d.client.Reads, func() error {
		f, err := os.Open(name)
		if missing(err) {
			if link, err := os.Lstat(name); err == nil && o.Version == version(link) {
				return fmt.Errorf("%s is a symbolic link whose target is gone, so restore that or remove the link: %w", name, contract.ErrNotFound)
			}
			return &fs.PathError{Op: "read", Path: name, Err: backend.NotFound(o)}
		} else if err != nil {
			return err
		}
		defer f.Close()
		n, readErr := f.ReadAt(p, offset)
		d.client.BytesRead.Add(int64(n))
		// Looking after the read catches a file that was changed in place during it.
		info, err := f.Stat()
		switch {
		case err != nil:
			return err
		case isCopy(o.Version, version(info)):
			return fmt.Errorf("%s: %w", name, contract.ErrCopied)
		case o.Version != "" && o.Version != version(info) && sameFile(o.Version, version(info)):
			return fmt.Errorf("%s: %w: it was rewritten with its old size and time, or has had a chmod, a chown or a new hard link, which look the same", name, contract.ErrChanged)
		case o.Version != "" && o.Version != version(info):
			return fmt.Errorf("%s: %w", name, contract.ErrChanged)
		case errors.Is(readErr, io.EOF):
			return fmt.Errorf("%s: %w", name, contract.ErrShort)
		}
		return readErr
	})
}

func (d Directory) Put(ctx context.Context, key string, parts ...[]byte) error {
	return d.write(ctx, key, parts, os.Rename)
}

func (d Directory) Create(ctx context.Context, key string, data []byte) error {
	taken := false
	err := d.write(ctx, key, [][]byte{data}, func(temp, name string) error {
		// A link, unlike a rename, fails if the name is taken. The name is synced
		// even then, since the first writer may have died before it did that.
		err := os.Link(temp, name)
		taken = errors.Is(err, fs.ErrExist)
		if taken {
			return nil
		}
		return err
	})
	if err == nil && taken {
		return backend.SameAs(ctx, d, key, data)
	}
	return err
}

// write syncs parts to a temporary file beside key, and has place name it.
func (d Directory) write(ctx context.Context, key string, parts [][]byte, place func(temp, name string) error) error {
	name := d.URL(key)
	// Working files that are reached through a link are those of another location.
	if link := d.linkAbove(key); strings.HasPrefix(link+"/", path.Dir(backend.StagedDir)+"/") {
		return errThroughLink(name, d.URL(link))
	}
	var temps []string
	return d.client.RetryFile(ctx, &d.client.Writes, func() error {
		// An earlier try may have failed to remove its file, which may be linked to the key by now.
		temp := filepath.Join(filepath.Dir(name), backend.TempPrefix+rand.Text())
		temps = append(temps, temp)
		err := createEmpty(temp)
		if err == nil {
			err = d.writeSynced(temp, 0, parts)
		}
		if err == nil {
			err = place(temp, name)
		}
		for _, temp := range temps {
			_ = os.Remove(temp) // a rename has taken it already
		}
		if err != nil {
			return fmt.Errorf("writing %s: %w", name, err)
		}
		return d.syncNames(name)
	})
}

func (d Directory) Sync(ctx context.Context, key string) error {
	return d.client.RetryFile(ctx, &d.client.Writes, func() error {
		err := d.syncNames(d.URL(key))
		if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			return nil // Nothing can have been written here.
		}
		return err
	})
}

// createEmpty makes a new file, and the directories above it.
func createEmpty(name string) error {
	// A Delete may remove an empty directory between the two steps.
	for range mostRaces {
		f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err == nil {
			return f.Close()
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = makeDirs(filepath.Dir(name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("the directory of %s keeps disappearing", name)
}

// makeDirs is os.MkdirAll that syncs the name of each directory that it makes.
func makeDirs(dir string) error {
	err := os.Mkdir(dir, 0o777)
	if errors.Is(err, fs.ErrNotExist) {
		err = makeDirs(filepath.Dir(dir))
		if err == nil {
			err = os.Mkdir(dir, 0o777)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := syncDir(filepath.Dir(dir)); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	syscall.Sync() // A drop box may be written to, but not opened to be synced by itself.
	return nil
}

// writeSynced writes to a file that exists, so that a writer that wakes after
// its file was discarded does not bring it back.
func (d Directory) writeSynced(name string, offset int64, parts [][]byte) error {
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	for _, p := range parts {
		if _, err := f.WriteAt(p, offset); err != nil {
			return err
		}
		offset += int64(len(p))
	}
	d.client.BytesWritten.Add(request.TotalSize(parts))
	return f.Sync()
}

// syncNames syncs every directory from that of name up to the root. Another
// process may have made one of them a moment ago, and not have synced it yet.
func (d Directory) syncNames(name string) error {
	for {
		name = filepath.Dir(name)
		if err := syncDir(name); err != nil || len(name) <= len(d.root) {
			return err
		}
	}
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}
