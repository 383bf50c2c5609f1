package worker

import (
	"context"
	"io"
	"maps"
	"runtime"
	"strings"
	"testing"
	"weak"

	"lockstep/internal/exchange"
	"lockstep/internal/joblog"
	"lockstep/internal/limits"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
	"lockstep/store"
)

// roundOf returns a round of a new worker of rank 0.
func roundOf(t *testing.T, out store.Store, start control.Start) *Round {
	t.Helper()
	w := &worker{
		dropAhead: func() {},
		Host:      Host{Events: event.NewRecorder(io.Discard, "worker")}, self: wire.Peer{Incarnation: 1}, out: out, cache: newStateCache(),
		settings: &control.Settings{Ranks: 2, Limits: limits.Limits{Memory: 1 << 20}},
	}
	w.exchange = exchange.New(exchange.Config{Self: w.self, Ranks: 2, Window: 1 << 20, ReceiveBuffer: 1 << 20}, func([]wire.Frame) {}, w.Events.Record)
	w.stored = w.newStoreRoute(1 << 20)
	return newRound(t.Context(), w, &start)
}

func tempStore(t *testing.T) store.Store {
	t.Helper()
	out, err := store.Open(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return out
}

// pass returns the milestone that the round's heartbeats name once its state is durable.
func pass(t *testing.T, r *Round) *control.Milestone {
	t.Helper()
	r.Milestone("half", []byte("state"))
	if err := r.uploads.Wait(); err != nil || r.checkpoint.State["half"].Size == 0 {
		t.Fatalf("the state was not saved: %v", err)
	}
	return r.passed.Load()
}

func TestNoReplacementBeginsAtAMilestoneThatFollowsAFileOrAReport(t *testing.T) {
	for before, do := range map[string]func(*Round){
		"nothing":  func(*Round) {},
		"a report": func(r *Round) { r.Report([]byte("report")) },
		"a file": func(r *Round) {
			if f, err := r.Output(t.Context(), "", joblog.NoPosition, ".txt"); err != nil || f.Close(0) != nil {
				t.Fatal("the file was not written")
			}
		},
	} {
		r := roundOf(t, tempStore(t), control.Start{})
		do(r)
		if m := pass(t, r); (m != nil) != (before == "nothing") {
			t.Errorf("after %s, a replacement may begin at %+v", before, m)
		}
	}
}

// heldStore lets a write of the state "held" end only once it is released.
type heldStore struct {
	store.Store
	release chan struct{}
}

func (s heldStore) Put(ctx context.Context, key string, parts ...[]byte) error {
	if string(parts[0]) == "held" {
		<-s.release
	}
	return s.Store.Put(ctx, key, parts...)
}

func TestAReplacementAtAMilestoneHasWhatWasSavedBeforeIt(t *testing.T) {
	out := heldStore{tempStore(t), make(chan struct{})}
	first := roundOf(t, out, control.Start{})
	first.Save("before", true, []byte("held"))
	first.Milestone("half", []byte("state"))
	first.Save("after", true, []byte("later"))
	for waiting := 3; waiting > 1; runtime.Gosched() {
		first.mu.Lock()
		waiting = len(first.uploading)
		first.mu.Unlock()
	}
	if first.passed.Load() != nil {
		t.Error("it has passed the milestone while earlier state is not durable")
	}
	close(out.release)
	if err := first.uploads.Wait(); err != nil {
		t.Fatal(err)
	}
	second := roundOf(t, out, control.Start{Milestone: first.passed.Load()})
	_, _, err := second.Resume(t.Context(), "half")
	if delete(first.checkpoint.State, "after"); err != nil || !maps.Equal(second.checkpoint.State, first.checkpoint.State) {
		t.Errorf("it has the state %v, not %v (%v)", second.checkpoint.State, first.checkpoint.State, err)
	}
}

// meddlingStore changes what it is about to write, as a step would that used its buffer again.
type meddlingStore struct {
	store.Store
	buffer []byte
}

func (s meddlingStore) Put(ctx context.Context, key string, parts ...[]byte) error {
	s.buffer[0]++
	return s.Store.Put(ctx, key, parts...)
}

func TestStateThatChangesDuringItsUploadFailsTheStepUnlessItWasCopied(t *testing.T) {
	for size, copied := range map[int]bool{1 << 10: true, 1 << 19: false} {
		state := make([]byte, size)
		r := roundOf(t, meddlingStore{tempStore(t), state}, control.Start{})
		r.Save("state", true, state)
		if err := r.uploads.Wait(); (err == nil) != copied || !copied && !strings.Contains(err.Error(), "changed its state") {
			t.Errorf("saving %d bytes gave %v", size, err)
		}
	}
}

// unreadableStore has found all that it holds damaged. Like MinIO, it says so only if it is asked.
type unreadableStore struct{ store.Store }

func (unreadableStore) ReadAt(context.Context, store.Object, []byte, int64) error {
	return store.ErrSilent
}

func (unreadableStore) ReadOwn(context.Context, string, []byte, int64) error {
	return store.ErrUnreadable
}

func TestACheckpointThatTheStoreCannotReadIsLost(t *testing.T) {
	r := roundOf(t, unreadableStore{tempStore(t)}, control.Start{})
	_, err := r.fetchIntact(t.Context(), joblog.Blob{Key: "state", Size: 1}, 0, control.RollBack)
	if f := control.FailureOf(err, control.Fail); f.Recovery != control.RollBack || f.Lost != "state" {
		t.Errorf("reading it ends with %v", err)
	}
}

// watchedStore notes its last upload, without keeping it alive.
type watchedStore struct {
	store.Store
	last weak.Pointer[watchedUpload]
}

type watchedUpload struct{ store.Upload }

func (s *watchedStore) Stage(ctx context.Context, key string) (store.Upload, error) {
	inner, err := s.Store.Stage(ctx, key)
	u := &watchedUpload{inner}
	s.last = weak.Make(u)
	return u, err
}

func TestAFinishedFileKeepsNoUploadAndCountsOnlyIfItIsCommitted(t *testing.T) {
	for then, do := range map[string]func(*File){"committed": func(f *File) { _ = f.Close(7) }, "discarded": (*File).Discard, "left open": func(*File) {}} {
		out := &watchedStore{Store: tempStore(t)}
		r := roundOf(t, out, control.Start{})
		f, err := r.Output(t.Context(), "", joblog.NoPosition, ".txt")
		if err != nil || f.Finish() != nil {
			t.Fatal("the file was not written")
		}
		if runtime.GC(); out.last.Value() != nil {
			t.Error("the upload is still in memory")
		}
		do(f)
		err = r.collectFiles()
		if files := r.checkpoint.Files; (err != nil) != (then == "left open") || (len(files) == 1 && files[0].Rows == 7) != (then == "committed") {
			t.Errorf("a file that was %s gives %v and %v", then, files, err)
		}
	}
}

// The coordinator cannot take it for that of a replayed call, which costs at most the round and may be ignored.
func TestALateResultIsAGoroutinesIfNoHandlerHasRunSinceTheStep(t *testing.T) {
	r := roundOf(t, tempStore(t), control.Start{})
	r.ServeConfined(func(context.Context, wire.Rank, []byte) ([]byte, error) { return nil, nil })
	r.returned, r.succeeded = true, true
	if _, err := r.Output(t.Context(), "", 0, ".txt"); err == nil || control.FailureOf(err, control.Fail).Recovery != control.Dropped {
		t.Errorf("it is reported as %+v", err)
	}
}
