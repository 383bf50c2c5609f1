package store

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"
)

// binsDir holds the fences of a directory.
const binsDir = "_lockstep/bins"

// A bin is the key of a directory that files are moved into, to remove them. Once somebody
// has destroyed it, a remover that wakes late has nowhere to move a file.
type bin string

// content has a name that List passes over.
func (b bin) content() string { return string(b) + "/" + tempPrefix + "removed" }

func (d directory) WithFence(ctx context.Context, lookAndRemove func(context.Context) error) error {
	return untilFenceHolds(d, func(int) error {
		b := bin(path.Join(binsDir, rand.Text()))
		if link := d.linkAbove(b.content()); link != "" {
			return errThroughLink(d.URL(binsDir), d.URL(link))
		}
		if err := d.client.withFile(ctx, &d.client.writes, func() error { return createEmpty(d.URL(b.content())) }); err != nil {
			return err
		}
		defer func() {
			// NFS and FUSE keep a removed file in its directory while a reader has it open. That must not fail CloseFences.
			if d.destroyBins(context.WithoutCancel(ctx), string(b)) != nil {
				_ = os.Rename(d.URL(string(b)), d.URL(binsDir+"-"+path.Base(string(b))))
			}
		}()
		return lookAndRemove(withinFence(ctx, b))
	})
}

func (d directory) CloseFences(ctx context.Context) error {
	if _, err := os.Lstat(d.URL(binsDir)); err != nil {
		return unlessMissing(err)
	}
	return d.destroyBins(ctx, binsDir)
}

func (d directory) destroyBins(ctx context.Context, key string) error {
	return d.removing(ctx, func(root *os.Root) (err error) {
		// A remover that is awake keeps filling its bin, but leaves it empty for about half of the time.
		const mostTries = 100
		for range mostTries {
			if err = root.RemoveAll(key); !errors.Is(err, fs.ErrExist) {
				break
			}
		}
		// These go only if they are empty.
		_ = syscall.Rmdir(d.URL(binsDir))
		_ = syscall.Rmdir(d.URL(path.Dir(binsDir)))
		return unlessMissing(err)
	})
}

// unlink removes a name if it exists, through the fence of ctx if there is one. It leaves the sync to its caller.
func unlink(ctx context.Context, root *os.Root, key string, rename func(from, to string) error) error {
	b, fenced := ctx.Value(fenceKey{}).(bin)
	if info, err := root.Lstat(key); !fenced || err == nil && info.IsDir() { // A directory would be moved with all that it holds.
		return unlessMissing(root.Remove(key))
	}
	err := rename(key, b.content())
	if err == nil {
		// Or a second link to the same file would stay: renaming one onto the other does nothing.
		return unlessMissing(root.Remove(b.content()))
	}
	if _, gone := root.Lstat(string(b)); missing(gone) {
		return errFenceClosed
	}
	return unlessMissing(err)
}
