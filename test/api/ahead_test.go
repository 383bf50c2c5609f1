package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/engine/op/scan/scantest"
	"lockstep/locksteptest"
	"lockstep/store"
)

// serveFiles is scantest.Serve, and gives each request's path once its client has taken the answer and hung up.
// A plan that ended sooner would have a worker give up a download that is overdue.
func serveFiles(t *testing.T) <-chan string {
	scantest.Serve(t, func(string, *http.Request) {})
	files, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	if err != nil {
		t.Fatal(err)
	}
	answered := make(chan string, 100)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		recorder := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(files).ServeHTTP(recorder, r)
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		answer := recorder.Result()
		answer.Close = true
		if answer.Write(conn) == nil && r.Context().Err() == nil {
			io.Copy(io.Discard, conn)
			answered <- r.URL.Path
		}
	}))
	t.Cleanup(front.Close)
	t.Setenv("AWS_ENDPOINT_URL", front.URL)
	return answered
}

func TestWorkersDownloadWhileTheJobIsPlannedAndKeepTheirTickets(t *testing.T) {
	const ranks = 4
	path, content := filepath.Join(t.TempDir(), "input"), []byte("some rows")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	answered := serveFiles(t)
	input := store.Object{Key: scantest.Bucket + path, Size: int64(len(content)), Version: "1"}
	gone := store.Object{Key: input.Key + "-gone", Size: 1, Version: "1"}
	program := lockstep.Program{Name: "ahead", Inputs: lockstep.NoInputs}
	program.Ahead = func(*lockstep.Saved) []store.Object { return []store.Object{input, gone, {}} }
	program.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		for seen := map[string]bool{}; saved.Round == 0 && len(seen) < 2; {
			select {
			case path := <-answered:
				seen[path] = true
			case <-time.After(20 * time.Second):
				return nil, errors.New("nothing is downloaded before the plan")
			}
		}
		return &lockstep.Plan{Commit: saved.Round > 0}, nil
	}
	program.Step = func(ctx context.Context, r *lockstep.Round) error {
		got := make([]byte, input.Size)
		s, err := store.Open(ctx, input.Key)
		if err == nil {
			err = s.ReadAt(ctx, store.Object{Size: input.Size, Version: input.Version}, got, 0)
		}
		counts := store.ClientOf(ctx).Requests()
		if err != nil || !bytes.Equal(got, content) || counts.Reads-counts.Retries != [ranks]int64{1, 2, 1, 1}[r.Rank()] {
			t.Errorf("rank %d has read %q with %+v: %v", r.Rank(), got, counts, err)
		}
		return nil
	}
	if result, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: ranks}).Wait(); err != nil || result.Replacements != 0 {
		t.Errorf("%d workers were replaced: %v", result.Replacements, err)
	}
}

func TestADownloadBeforeThePlanServesNoRoundButTheFirst(t *testing.T) {
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte("x"), 0o600); err != nil {
		t.Fatal(err)
	}
	asked := make(chan struct{}, 100)
	scantest.Serve(t, func(string, *http.Request) { asked <- struct{}{} })
	input := store.Object{Key: scantest.Bucket + path, Size: 1, Version: "1"}
	program := lockstep.Program{Name: "ahead", Inputs: lockstep.NoInputs}
	program.Ahead = func(*lockstep.Saved) []store.Object { return []store.Object{input} }
	program.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		if saved.Round == 0 {
			select {
			case <-asked:
				time.Sleep(200 * time.Millisecond) // for the answer
			case <-time.After(20 * time.Second):
				return nil, errors.New("nothing is downloaded before the plan")
			}
		}
		return &lockstep.Plan{Commit: saved.Round == 2}, nil
	}
	program.Step = func(ctx context.Context, r *lockstep.Round) error {
		s, err := store.Open(ctx, input.Key)
		if err != nil || r.Number() == 1 {
			return err
		}
		before := len(asked)
		if err = s.ReadAt(ctx, store.Object{Size: 1, Version: input.Version}, make([]byte, 1), 0); len(asked) == before {
			t.Error("round 2 has used what was read before round 1")
		}
		return err
	}
	if _, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}).Wait(); err != nil {
		t.Error(err)
	}
}

func TestWorkersWaitForAPlanThatTakesLongerThanTheyWouldLookForACoordinator(t *testing.T) {
	t.Parallel()
	program := once(returnEarly)
	program.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		if saved.Round == 0 {
			time.Sleep(37 * time.Second)
		}
		return &lockstep.Plan{Commit: saved.Round > 0}, nil
	}
	result, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 2}).Wait()
	var r struct{ Invocations int }
	if err := errors.Join(err, json.Unmarshal(result.Report, &r)); err != nil || r.Invocations != 2 {
		t.Errorf("%d workers were launched: %v", r.Invocations, err)
	}
}
