package dirstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// sealed returns an open seal of three steps and a bit, with some zeros in it, whose writer has gone on.
func sealed(t *testing.T) (Directory, contract.Staged, []byte) {
	d, data := Directory{request.NewClient(contract.Limits{}), t.TempDir()}, make([]byte, 3*moveStep+5000)
	_, _ = rand.Read(data)
	clear(data[1000 : 3*blockSize])
	u, err := d.Stage(t.Context(), "file")
	if err != nil {
		t.Fatal(err)
	}
	_, _ = u.Write(data)
	s, err := u.Seal(false)()
	_, _ = u.Write([]byte("later"))
	if _, later := u.Finish(); err != nil || later != nil {
		t.Fatal(err, later)
	}
	return d, s, data
}

func TestAnOpenSealIsCopiedBeforehandAndNeedsItsRoomOnce(t *testing.T) {
	d, s, data := sealed(t)
	if err := CheckPublishable(t.Context(), d, []contract.Staged{s}, nil); err != nil {
		t.Fatal(err)
	}
	var upload syscall.Stat_t
	if err := syscall.Stat(d.URL(waitsAt(s)), &upload); err != nil || upload.Blocks*512 > moveStep || !d.hasCopy(s) {
		t.Errorf("the upload still takes %d bytes, and has a copy: %t: %v", upload.Blocks*512, d.hasCopy(s), err)
	}
	err := errors.Join(d.CheckStaged(t.Context(), s), d.Publish(t.Context(), s))
	if got, _ := os.ReadFile(d.URL(s.Key)); err != nil || !bytes.Equal(got, data) || d.hasCopy(s) {
		t.Errorf("%d other bytes are published, or the copy stays: %v", len(got), err)
	}
}

func TestPublishersThatMoveASealAtOnceAllSucceed(t *testing.T) {
	d, s, data := sealed(t)
	var publishers errgroup.Group
	for range 4 {
		publishers.Go(func() error { return errors.Join(d.CheckStaged(t.Context(), s), d.Publish(t.Context(), s)) })
	}
	err := publishers.Wait()
	if got, _ := os.ReadFile(d.URL(s.Key)); err != nil || !bytes.Equal(got, data) {
		t.Errorf("%d other bytes are published: %v", len(got), err)
	}
}

func TestASealWhoseCopyIsLostIsDamagedEvenWithoutARecheck(t *testing.T) {
	d, s, _ := sealed(t)
	if err := errors.Join(d.makeCopies(t.Context(), []contract.Staged{s}), os.Remove(d.URL(copyOf(s)))); err != nil {
		t.Fatal(err)
	}
	if err := d.Publish(backend.WithRecheck(t.Context(), backend.RecheckNever), s); !errors.Is(err, contract.ErrDamaged) {
		t.Errorf("it ends with %v", err)
	}
}

func TestABackupByHardLinksKeepsASealsBytes(t *testing.T) {
	d, s, data := sealed(t)
	err := errors.Join(os.Link(d.URL(waitsAt(s)), d.URL("backup")), d.Publish(t.Context(), s))
	if got, _ := os.ReadFile(d.URL("backup")); err != nil || !bytes.HasPrefix(got, data) {
		t.Errorf("the backup has changed: %v", err)
	}
}
