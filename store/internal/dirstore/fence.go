package dirstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
)

// binsDir holds the fences of a directory.
const binsDir = "_lockstep/bins"

// A bin is a directory that files are moved into, to remove them. Once somebody has
// destroyed it, a remover that wakes late has nowhere to move a file, and none to put back.
type bin struct {
	key string

	mu      sync.Mutex
	taken   []string // the keys that its files had
	refused bool     // a file could not be moved
}

// place returns where its nth file lies, under a name that List passes over.
func (b *bin) place(n int) string { return b.key + "/" + backend.TempPrefix + strconv.Itoa(n) }

func (d Directory) WithFence(ctx context.Context, lookAndRemove func(context.Context) error) error {
	return backend.UntilFenceHolds(d, func(int) error {
		b := &bin{key: path.Join(binsDir, rand.Text())}
		anchor := b.key + "/" + backend.TempPrefix // An empty folder could be tidied away.
		if link := d.linkAbove(anchor); link != "" {
			return errThroughLink(d.URL(binsDir), d.URL(link))
		}
		if err := d.client.WithFile(ctx, &d.client.Writes, func() error { return createEmpty(d.URL(anchor)) }); err != nil {
			return err
		}
		defer func() {
			// NFS and FUSE keep a removed file in its directory while a reader has it open. That must not fail CloseFences.
			if d.destroyBins(context.WithoutCancel(ctx), b.key) != nil {
				_ = os.Rename(d.URL(b.key), d.URL(binsDir+"-"+path.Base(b.key)))
			}
		}()
		err := lookAndRemove(backend.WithinFence(ctx, b))
		if err != nil && b.refused && d.putBack(context.WithoutCancel(ctx), b) == nil {
			return fmt.Errorf("%w: nothing was removed, so put that right and run the same command again", err)
		}
		return err
	})
}

// putBack undoes a bin's removals from the last to the first, so that none comes back without all that went after it.
func (d Directory) putBack(ctx context.Context, b *bin) error {
	return d.removing(ctx, func(root *os.Root) error {
		for n, key := range slices.Backward(b.taken) {
			watchdog.Feed(ctx)
			if _, err := root.Lstat(key); !missing(err) { // It has been restored.
				return cmp.Or(err, contract.ErrExists)
			}
			if err := cmp.Or(root.Rename(b.place(n), key), syncDir(d.URL(path.Dir(key)))); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d Directory) CloseFences(ctx context.Context) error {
	if _, err := os.Lstat(d.URL(binsDir)); err != nil {
		return unlessMissing(err)
	}
	return d.destroyBins(ctx, binsDir)
}

func (d Directory) destroyBins(ctx context.Context, key string) error {
	return d.removing(ctx, func(root *os.Root) (err error) {
		// A remover that is awake keeps filling its bin, but more slowly than it is emptied.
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
	b, fenced := ctx.Value(backend.FenceKey{}).(*bin)
	if info, err := root.Lstat(key); !fenced || err == nil && info.IsDir() { // A directory would be moved with all that it holds.
		return unlessMissing(root.Remove(key))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	err := rename(key, b.place(len(b.taken)))
	if err == nil {
		b.taken = append(b.taken, key)
		return nil
	}
	if _, gone := root.Lstat(b.key); missing(gone) {
		return backend.ErrFenceClosed
	}
	b.refused = b.refused || !missing(err)
	return unlessMissing(err)
}
