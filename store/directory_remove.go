package store

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
)

// removing calls f with the root, unless there is none. Whoever can write to the
// directory can plant a symbolic link in it, and a root follows none that leads out.
func (d directory) removing(ctx context.Context, f func(*os.Root) error) error {
	return d.client.withFile(ctx, &d.client.writes, func() error {
		if info, err := os.Stat(d.root); err != nil || !info.IsDir() {
			return unlessMissing(err)
		}
		root, err := os.OpenRoot(d.root)
		if err != nil {
			return unlessMissing(err)
		}
		defer root.Close()
		if err := f(root); err != nil {
			return fmt.Errorf("in %s: %w", d.root, err)
		}
		return nil
	})
}

// linkAbove returns the first directory of key that is a symbolic link, or "".
func (d directory) linkAbove(key string) (link string) {
	for dir := path.Dir(path.Clean("/" + key)); dir != "/"; dir = path.Dir(dir) {
		if info, err := os.Lstat(d.URL(dir)); err == nil && info.Mode()&fs.ModeSymlink != 0 {
			link = dir[1:]
		}
	}
	return link
}

func isPartition(dir string) bool { return strings.Contains(path.Base(dir), "=") }

// Remove takes the files of a partition that is a symbolic link out of the store by removing the link.
func (d directory) Remove(ctx context.Context, keys []string) error {
	return d.removing(ctx, func(root *os.Root) error {
		dirs := map[string]bool{}
		for _, key := range keys {
			key = path.Clean("/" + key)[1:]
			if link := d.linkAbove(key); isPartition(link) {
				key = link
			}
			if err := unlessMissing(root.Remove(key)); err != nil {
				return err
			}
			dirs[path.Dir(key)] = true
		}
		for dir := range dirs {
			if err := unlessMissing(syncDir(d.URL(dir))); err != nil {
				return err
			}
			for isPartition(dir) && syscall.Rmdir(d.URL(dir)) == nil { // it was empty
				dir = path.Dir(dir)
			}
		}
		return nil
	})
}

func (d directory) Delete(ctx context.Context, prefix string) error {
	return d.removing(ctx, func(root *os.Root) error {
		return d.walk("", prefix, os.Lstat, func(key string, info fs.FileInfo) error {
			if key == "/" {
				return nil // the root is the user's
			}
			err := root.Remove(strings.TrimSuffix(key, "/"))
			if info.IsDir() && errors.Is(err, fs.ErrExist) {
				return nil // somebody has written to it since
			}
			return unlessMissing(err)
		})
	})
}

// A bin is a directory that a file is moved into, to remove it.
//
// No system call unlinks a name only if it is still the file that was looked at, and a
// lock would stop everybody for as long as its holder is frozen. So a remover makes a bin,
// then looks at the file, and then moves it. Publish destroys a name's bins before it
// gives the name to another file, so a remover that wakes late has nowhere to move that.
type bin string

// binsOf returns the directory that holds the bins for a file.
func binsOf(name string) string {
	return filepath.Join(filepath.Dir(name), fmt.Sprintf("%sbins-%.8x", tempPrefix, sha256.Sum256([]byte(filepath.Base(name)))))
}

func makeBin(name string) (bin, error) {
	b := bin(filepath.Join(binsOf(name), rand.Text()))
	return b, createEmpty(b.content())
}

// content has a name that List passes over.
func (b bin) content() string { return filepath.Join(string(b), tempPrefix+"removed") }

func (b bin) take(name string) error {
	if err := os.Rename(name, b.content()); err != nil {
		return err
	}
	return syncDir(filepath.Dir(name))
}

func (b bin) destroy() {
	_ = os.RemoveAll(string(b))
	_ = syscall.Rmdir(filepath.Dir(string(b))) // unless it holds another
}

func destroyBins(name string) (err error) {
	for range mostRaces {
		// A remover may be making a bin at this moment.
		if err = os.RemoveAll(binsOf(name)); !errors.Is(err, fs.ErrExist) {
			break
		}
	}
	return err
}

// mostRaces is how often a step is tried while other processes undo it.
const mostRaces = 5

func (d directory) RemoveVersion(ctx context.Context, o Object) error {
	name := d.URL(o.Key)
	if link := d.linkAbove(o.Key); link != "" {
		return errThroughLink(name, d.URL(link))
	}
	return d.client.withFile(ctx, &d.client.writes, func() error {
		for range mostRaces {
			if err := checkVersion(name, o.Version); err != nil {
				return unlessMissing(err)
			}
			if err := moveToBin(name, o.Version); !missing(err) {
				return err
			}
		}
		return fmt.Errorf("cannot remove %s: somebody keeps publishing it", name)
	})
}

func moveToBin(name, version string) error {
	bin, err := makeBin(name)
	defer bin.destroy()
	if err != nil {
		return err
	}
	if err := checkVersion(name, version); err != nil {
		return err
	}
	return bin.take(name)
}

func checkVersion(name, want string) error {
	info, err := follow(name)
	if err == nil && !sameFile(version(info), want) {
		return fmt.Errorf("%s: %w", name, ErrChanged)
	}
	return err
}

func errThroughLink(name, link string) error {
	return fmt.Errorf("%s is reached through the symbolic link %s, which may lead anywhere: remove the link", name, link)
}
