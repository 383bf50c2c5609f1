package store

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobWaitsForRoomInADirectory(t *testing.T) {
	for fullFor, want := range map[time.Duration]error{roomTimeout / 2: nil, 2 * roomTimeout: syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			ctx, d := WithPatience(t.Context(), jobsPatience), directory{client: NewClient(Limits{}), root: t.TempDir()}
			u, err := d.Stage(ctx, "k")
			if err != nil {
				t.Fatal(err)
			}
			name := u.(*upload).sink.(stagedFile).name
			if err := errors.Join(os.Rename(name, name+".aside"), os.Symlink("/dev/full", name)); err != nil {
				t.Fatal(err)
			}
			defer time.AfterFunc(fullFor, func() {
				if c := d.client.Contact(); c.Failure == "" || c.Unreached {
					t.Errorf("meanwhile it tells %+v", c)
				}
				os.Rename(name+".aside", name)
			}).Stop()
			u.Write([]byte("rows"))
			staged, err := u.Finish()
			if err == nil {
				err = d.Publish(ctx, staged)
			}
			if !errors.Is(err, want) || d.client.Contact().Failure != "" {
				t.Errorf("full for %v: it ends with %v, and tells %+v", fullFor, err, d.client.Contact())
			}
		})
	}
}

// This known issue is expected to fail.
func TestGapADirectorysPassingIOErrorIsNotTriedAgain(t *testing.T) {
	var next error = syscall.EIO
	if NewClient(Limits{}).whenRoom(WithPatience(t.Context(), jobsPatience), func() (err error) { err, next = next, nil; return err }) == nil {
		t.Error("this gap has closed, so take it off the known issues")
	}
}
