package dirstore

import (
	"cmp"
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

func TestADirectoryIsRecheckedByTheReaderOrElseByThePublisher(t *testing.T) {
	for _, readerFails := range []bool{false, true} {
		for _, want := range []error{nil, contract.ErrDamaged} {
			d, data := Directory{request.NewClient(contract.Limits{}), t.TempDir()}, make([]byte, backend.ReadBackRange+1)
			u, err := d.Stage(t.Context(), "file")
			if err != nil {
				t.Fatal(err)
			}
			_, _ = u.Write(data) // Finish has the error.
			staged, err := u.Finish()
			if err != nil {
				t.Fatal(err)
			}
			if want != nil {
				data[len(data)-1] ^= 1
			}
			if err := os.WriteFile(d.URL(waitsAt(staged)), data, 0o666); err != nil {
				t.Fatal(err)
			}
			var found []backend.Finding
			err = d.Publish(backend.WithReader(t.Context(), func(ctx context.Context, s contract.Staged) backend.Finding {
				if found = append(found, backend.ReadBack(ctx, d, s)); readerFails {
					return ""
				}
				return found[0]
			}), staged)
			_, hidden := os.Stat(d.URL(staged.Key))
			if !errors.Is(err, want) || len(found) != 1 || (found[0] == backend.Sound) != (want == nil) || (hidden == nil) != (want == nil) {
				t.Errorf("it should end with %v: the reader found %q, it ended with %v, and the file gives %v", want, found, err, hidden)
			}
		}
	}
}

func TestEachWriteKeepsAWatchdogQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := Directory{request.NewClient(contract.Limits{}), t.TempDir()}
		_, err := watchdog.Run(t.Context(), "it", 3*time.Second, func(ctx context.Context) (_ any, err error) {
			for i := 0; i < 10 && err == nil; i++ {
				time.Sleep(time.Second)
				err = dir.Put(ctx, "key")
			}
			return nil, cmp.Or(err, ctx.Err())
		})
		if err != nil {
			t.Error(err)
		}
	})
}

// fedContext counts how often a watchdog is looked for in it.
type fedContext struct {
	context.Context
	feeds int
}

func (c *fedContext) Value(any) any {
	c.feeds++
	return nil
}

func TestAWatchdogIsFedWhileOneLargeFileIsHashed(t *testing.T) {
	const pieces = 8
	dir, ctx := Directory{request.NewClient(contract.Limits{}), t.TempDir()}, &fedContext{Context: context.Background()}
	err := dir.Put(t.Context(), "key", make([]byte, pieces*request.ChunkSize))
	if err = cmp.Or(err, dir.Publish(ctx, contract.Staged{Key: "key", Handle: "gone"})); err != nil || ctx.feeds < pieces {
		t.Errorf("fed %d times: %v", ctx.feeds, err)
	}
}
