package dirstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// An open seal is published as a copy of the upload's first bytes. To cut the file itself would not do: its
// writer may have it open, and go on writing at any time.
//
// The bytes are moved, so that they need their room only once: what is durable in the copy becomes a hole in the upload.
// All publishers share that copy, and none writes a block of zeros to it. So whatever one of them writes is right, however
// late, and whoever has gone through the whole upload has a whole copy.
//
// Discard must stop a publisher that is copying. So an upload's copy lies in a folder of its own. A publisher
// gives it a name of its own there and then opens the upload, and Discard removes the upload and then that folder.

const copiesDir = "_lockstep/prefixes"

const (
	// moveStep is how much is moved at a time, and so has its room twice.
	moveStep = 8 << 20
	// movedAtOnce files keep a disk busy.
	movedAtOnce = 4
	// blockSize is the least that a file system makes a hole of.
	blockSize = 4 << 10
)

func copiesOf(s contract.Staged) string {
	return fmt.Sprintf("%s/%.16x", copiesDir, sha256.Sum256([]byte(waitsAt(s))))
}

func copyOf(s contract.Staged) string {
	return fmt.Sprintf("%s/%s%d", copiesOf(s), backend.TempPrefix, s.Size)
}

// hasCopy reports whether some bytes of an open seal may have left its upload.
func (d Directory) hasCopy(s contract.Staged) bool {
	_, err := os.Lstat(d.URL(copyOf(s)))
	return s.Open && err == nil
}

// withWholeFile calls use with the key of a file that has just the bytes of s, and that nobody adds to.
func (d Directory) withWholeFile(ctx context.Context, s contract.Staged, use func(key string, whole contract.Staged) error) error {
	if !s.Open {
		return use(waitsAt(s), s)
	}
	key, shared := copiesOf(s)+"/"+backend.TempPrefix+rand.Text(), d.URL(copyOf(s))
	if link := d.linkAbove(key); link != "" {
		return errThroughLink(d.URL(copiesDir), d.URL(link))
	}
	if err := createEmpty(shared); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	defer func() {
		_ = os.Remove(d.URL(key))
		if _, err := os.Lstat(d.URL(waitsAt(s))); missing(err) {
			_ = os.Remove(shared)
		}
		_ = syscall.Rmdir(d.URL(path.Dir(key))) // These go only if they are empty.
		_ = syscall.Rmdir(d.URL(copiesDir))
	}()
	if err := os.Link(shared, d.URL(key)); err != nil {
		return err
	}
	if err := d.movePrefix(ctx, key, s); err != nil {
		return err
	}
	s.Open = false
	return use(key, s)
}

// makeCopies leaves Publish nothing to do that takes room. It passes over an upload that is gone or damaged.
func (d Directory) makeCopies(ctx context.Context, uploads []contract.Staged) error {
	moving, ctx := errgroup.WithContext(ctx)
	moving.SetLimit(movedAtOnce)
	for _, s := range uploads {
		moving.Go(func() error {
			err := d.withWholeFile(ctx, s, func(string, contract.Staged) error { return nil })
			if err == nil || missing(err) || errors.Is(err, contract.ErrDamaged) {
				return nil
			}
			return fmt.Errorf("copying the sealed part of %s: %w", d.URL(s.Key), err)
		})
	}
	return moving.Wait()
}

func (d Directory) movePrefix(ctx context.Context, to string, s contract.Staged) error {
	in, err := os.OpenFile(d.URL(waitsAt(s)), os.O_RDWR|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrPermission) { // It then gets no holes.
		in, err = os.OpenFile(d.URL(waitsAt(s)), os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	}
	if errors.Is(err, syscall.ELOOP) {
		return fmt.Errorf("%w: it is a symbolic link", contract.ErrDamaged)
	} else if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(d.URL(to), os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer out.Close()
	if err := errors.Join(out.Truncate(s.Size), d.syncNames(d.URL(copyOf(s)))); err != nil {
		return err
	}
	for offset := int64(0); offset < s.Size; offset += moveStep {
		size := min(moveStep, s.Size-offset)
		if err := copyData(out, in, offset, size); err != nil {
			return err
		}
		if err := cmp.Or(out.Sync(), context.Cause(ctx)); err != nil {
			return err
		}
		// A backup by hard links keeps its bytes. Without the hole, they only take their room twice.
		if info, err := in.Stat(); err == nil && size == moveStep && info.Sys().(*syscall.Stat_t).Nlink == 1 {
			_ = punchHole(in, offset, size)
		}
		watchdog.Feed(ctx)
	}
	return nil
}

var zeroBlock [blockSize]byte

// copyData copies a range but for its blocks of zeros.
func copyData(out, in *os.File, offset, size int64) error {
	chunk := backend.Chunks.Get().(*[request.ChunkSize]byte)
	defer backend.Chunks.Put(chunk)
	for end := offset + size; offset < end; offset += request.ChunkSize {
		data := chunk[:min(request.ChunkSize, end-offset)]
		if _, err := in.ReadAt(data, offset); errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: it is cut short", contract.ErrDamaged)
		} else if err != nil {
			return err
		}
		from, to := 0, 0 // the blocks that have yet to be written
		for block := range slices.Chunk(data, blockSize) {
			if bytes.Equal(block, zeroBlock[:len(block)]) {
				if _, err := out.WriteAt(data[from:to], offset+int64(from)); err != nil {
					return err
				}
				from = to + len(block)
			}
			to += len(block)
		}
		if _, err := out.WriteAt(data[from:to], offset+int64(from)); err != nil {
			return err
		}
	}
	return nil
}

// removeCopies is for uploads that have been removed.
func (d Directory) removeCopies(ctx context.Context, uploads []contract.Staged) error {
	if _, err := os.Lstat(d.URL(copiesDir)); err != nil {
		return unlessMissing(err)
	}
	return d.removing(ctx, func(root *os.Root) error {
		for _, s := range uploads {
			// A copy that is begun meanwhile finds its upload gone.
			if err := root.RemoveAll(copiesOf(s)); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		_ = syscall.Rmdir(d.URL(copiesDir)) // It goes only if it is empty.
		return nil
	})
}
