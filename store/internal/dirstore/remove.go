package dirstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"lockstep/store/contract"
)

// removing calls f with the root, unless there is none. Whoever can write to the
// directory can plant a symbolic link in it, and a root follows none that leads out.
func (d Directory) removing(ctx context.Context, f func(*os.Root) error) error {
	return d.client.WithFile(ctx, &d.client.Writes, func() error {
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
func (d Directory) linkAbove(key string) (link string) {
	for dir := path.Dir(path.Clean("/" + key)); dir != "/"; dir = path.Dir(dir) {
		if info, err := os.Lstat(d.URL(dir)); err == nil && info.Mode()&fs.ModeSymlink != 0 {
			link = dir[1:]
		}
	}
	return link
}

func isPartition(dir string) bool { return strings.Contains(path.Base(dir), "=") }

// Remove takes the files of a partition that is a symbolic link out of the store by removing the link.
func (d Directory) Remove(ctx context.Context, keys []string) error {
	return d.removing(ctx, func(root *os.Root) error {
		dirs := map[string]bool{}
		for _, key := range keys {
			key = d.removedAs(key)
			if err := unlink(ctx, root, key, root.Rename); err != nil {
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

func (d Directory) Delete(ctx context.Context, prefix string) error {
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

// mostRaces is how often a step is tried while other processes undo it.
const mostRaces = 5

func (d Directory) RemoveVersion(ctx context.Context, o contract.Object) error {
	name := d.URL(o.Key)
	if link := d.linkAbove(o.Key); link != "" {
		return errThroughLink(name, d.URL(link))
	}
	return d.removing(ctx, func(root *os.Root) error {
		if err := checkVersion(name, o.Version); err != nil {
			return unlessMissing(err)
		}
		if err := unlink(ctx, root, path.Clean("/" + o.Key)[1:], func(from, to string) error { return os.Rename(d.URL(from), d.URL(to)) }); err != nil {
			return err
		}
		return unlessMissing(syncDir(filepath.Dir(name)))
	})
}

func checkVersion(name, want string) error {
	info, err := follow(name)
	if err == nil && !sameFile(version(info), want) {
		return fmt.Errorf("%s: %w", name, contract.ErrChanged)
	}
	return err
}

func errThroughLink(name, link string) error {
	return fmt.Errorf("%s is reached through the symbolic link %s, which may lead anywhere: remove the link", name, link)
}
