package dirstore

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
)

// An open seal is published as a copy of the upload's first bytes. To cut the file itself would not do: its
// writer may have it open, and go on writing at any time.
//
// Discard must stop a publisher that is copying. So an upload's copies lie in a folder of their own. A publisher
// makes that folder and then opens the upload, and Discard removes the upload and then that folder.

const copiesDir = "_lockstep/prefixes"

// copyStep is how much is copied between two signs of life.
const copyStep = 16 << 20

func copiesOf(s contract.Staged) string {
	return fmt.Sprintf("%s/%.16x", copiesDir, sha256.Sum256([]byte(waitsAt(s))))
}

// withWholeFile calls use with the key of a file that has just the bytes of s, and that nobody adds to.
func (d Directory) withWholeFile(ctx context.Context, s contract.Staged, use func(key string, whole contract.Staged) error) error {
	if !s.Open {
		return use(waitsAt(s), s)
	}
	key := copiesOf(s) + "/" + backend.TempPrefix + rand.Text()
	if link := d.linkAbove(key); link != "" {
		return errThroughLink(d.URL(copiesDir), d.URL(link))
	}
	if err := createEmpty(d.URL(key)); err != nil {
		return err
	}
	defer func() {
		_ = os.Remove(d.URL(key))
		_ = syscall.Rmdir(d.URL(path.Dir(key))) // These go only if they are empty.
		_ = syscall.Rmdir(d.URL(copiesDir))
	}()
	if err := copyPrefix(ctx, d.URL(key), d.URL(waitsAt(s)), s.Size); err != nil {
		return err
	}
	s.Open = false
	return use(key, s)
}

// copyPrefix lets the kernel do the work, which on some file systems only shares the blocks.
func copyPrefix(ctx context.Context, to, from string, size int64) error {
	in, err := os.OpenFile(from, os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, syscall.ELOOP) {
		return fmt.Errorf("%w: it is a symbolic link", contract.ErrDamaged)
	} else if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer out.Close()
	for ; size > 0; size -= copyStep {
		if _, err := io.CopyN(out, in, min(size, copyStep)); errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: it is cut short", contract.ErrDamaged)
		} else if err != nil {
			return err
		}
		watchdog.Feed(ctx)
	}
	return out.Sync()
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
