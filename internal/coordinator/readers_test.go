package coordinator

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// actAsReader takes a minute for each file, unless it fails at its first.
func actAsReader(conn net.Conn, fate string) {
	defer conn.Close()
	var began time.Time
	for {
		var down control.Down
		if wire.ReadMessage(conn, control.MaxMessage, &down) != nil || down.ReadBack != nil && fate == "dies" {
			return
		}
		switch {
		case down.Welcome != nil:
			continue
		case fate == "freezes":
			_, _ = io.Copy(io.Discard, conn)
		case down.ReadBack != nil:
			began = time.Now()
		}
		time.Sleep(control.HeartbeatInterval)
		up := control.Up{Heartbeat: &control.Heartbeat{}}
		if fate == "cannot read" {
			up.Found = new(store.Finding(""))
		} else if time.Since(began) > time.Minute {
			up.Found = new(store.Damaged)
		}
		_ = control.Write(conn, up)
	}
}

func TestAFileOutlastsItsReaders(t *testing.T) {
	for name, test := range map[string]struct {
		fates []string // of the launches in turn; any more are over the quota
		files int
		want  store.Finding
	}{
		"one dies, and one freezes":  {[]string{"dies", "freezes", "reads"}, 1, store.Damaged},
		"one is lost, and one fails": {[]string{"never comes", "cannot read", "reads"}, 1, store.Damaged},
		"only one has a place":       {[]string{"reads"}, 5, store.Damaged},
		"none has a place":           {nil, 1000, ""},
		"none can read":              {slices.Repeat([]string{"cannot read"}, 3000), 1000, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			authority, err := identity.NewAuthority(identity.NewSecret())
			if err != nil {
				t.Fatal(err)
			}
			fates := make(chan string, len(test.fates))
			for _, fate := range test.fates {
				fates <- fate
			}
			close(fates)
			var running sync.WaitGroup
			defer running.Wait()
			r := newReaders(&Coordinator{Authority: authority, Config: Config{Settings: control.Settings{Ranks: 3}}}, 1)
			r.Launch = func(context.Context, wire.Rank, []byte) error {
				fate, hasPlace := <-fates
				if !hasPlace {
					return errors.New("throttled")
				}
				if ours, theirs := net.Pipe(); fate != "never comes" {
					running.Go(func() { actAsReader(theirs, fate) })
					running.Go(func() {
						defer ours.Close()
						r.serve(t.Context(), ours, 1)
					})
				}
				return nil
			}
			began := time.Now()
			for range test.files {
				running.Go(func() {
					if got := r.read(t.Context(), store.Staged{}); got != test.want {
						t.Errorf("when %s, the finding is %q", name, got)
					} else if got == "" && time.Since(began) > 2*readerTries*machine.ReplacementGrace {
						t.Errorf("when %s, a file waits for %s", name, time.Since(began))
					}
				})
			}
		})
	}
}
