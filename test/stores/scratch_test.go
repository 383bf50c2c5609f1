package stores

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/store"
	"lockstep/test/s3server"
)

func TestAScratchObjectInABucketIsMadeAgainAndLeavesNothing(t *testing.T) {
	s3server.Setenv(t, s3server.ForTest(t).Endpoint)
	const out = "s3://" + s3server.Bucket + "/scratch"
	bucket, err := store.Open(t.Context(), out)
	if err != nil {
		t.Fatal(err)
	}
	data, plans := make([]byte, 20<<20), 0
	_, _ = rand.Read(data)
	step := func(ctx context.Context, r *lockstep.Round) error {
		_, _ = r.Scratch(ctx).Write(data) // as a worker that dies would leave it
		w := r.Scratch(ctx)
		_, _ = w.Write(data)
		s, err := w.Commit()
		report, _ := json.Marshal(s)
		r.Report(report)
		return err
	}
	plan := func(ctx context.Context, saved *lockstep.Saved) (_ *lockstep.Plan, err error) {
		if plans++; saved.Round == 0 {
			return &lockstep.Plan{}, nil
		}
		var s lockstep.Scratch
		if _ = json.Unmarshal(saved.Reports[0], &s); plans == 2 {
			_ = bucket.Remove(ctx, []string{s.Key})
		}
		got := make([]byte, len(data)-5)
		if err = s.ReadAt(ctx, got, 5); err == nil && !bytes.Equal(got, data[5:]) {
			err = errors.New("it has other bytes")
		}
		return &lockstep.Plan{Commit: true}, err
	}
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "scratch", Step: step, Plan: plan}, locksteptest.Options{Ranks: 1, Out: out}).Wait(); err != nil || plans != 3 {
		t.Fatalf("after %d plans, the job ended with %v", plans, err)
	}
	objects, err := bucket.List(t.Context(), "")
	uploads, stagedErr := bucket.ListStaged(t.Context(), "")
	if err != nil || stagedErr != nil || len(uploads) > 0 {
		t.Errorf("the uploads %v are left: %v, %v", uploads, err, stagedErr)
	}
	for _, o := range objects {
		if strings.Contains(o.Key, "/state/") {
			t.Errorf("%s is left", o.Key)
		}
	}
}
