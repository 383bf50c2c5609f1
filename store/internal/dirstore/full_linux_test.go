package dirstore

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

func TestAJobWaitsForRoomInADirectory(t *testing.T) {
	for fullFor, want := range map[time.Duration]error{request.RoomTimeout / 2: nil, 2 * request.RoomTimeout: syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			ctx, d := request.WithPatience(t.Context(), 20*time.Minute), Directory{client: request.NewClient(contract.Limits{}), root: t.TempDir()}
			u, err := d.Stage(ctx, "k")
			if err != nil {
				t.Fatal(err)
			}
			name := u.(*backend.Upload).Sink.(stagedFile).name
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

func TestAJobWaitsOutADirectorysIOError(t *testing.T) {
	for failsFor, want := range map[time.Duration]error{request.RoomTimeout / 2: nil, 2 * request.RoomTimeout: syscall.EIO} {
		for name, use := range map[string]func(context.Context, Directory) error{
			"write": func(ctx context.Context, d Directory) error {
				return stagedFile{d, d.URL("k")}.Write(ctx, backend.Part{Data: [][]byte{{1}}})
			},
			"Get": func(ctx context.Context, d Directory) error { _, err := d.Get(ctx, "k"); return err },
			"ReadAt": func(ctx context.Context, d Directory) error {
				return d.ReadAt(ctx, contract.Object{Key: "k"}, []byte{0}, 0)
			},
		} {
			synctest.Test(t, func(t *testing.T) {
				d := Directory{client: request.NewClient(contract.Limits{}), root: t.TempDir()}
				// Nothing is mapped at address 0, so this file's first bytes give EIO.
				if err := errors.Join(os.WriteFile(d.URL("sound"), []byte("rows"), 0o600), os.Symlink("/proc/self/mem", d.URL("k"))); err != nil {
					t.Fatal(err)
				}
				defer time.AfterFunc(failsFor, func() { os.Rename(d.URL("sound"), d.URL("k")) }).Stop()
				if err := use(request.WithPatience(t.Context(), 20*time.Minute), d); !errors.Is(err, want) {
					t.Errorf("failing for %v: %s ends with %v", failsFor, name, err)
				}
			})
		}
	}
}
