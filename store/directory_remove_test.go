package store

import (
	"errors"
	"os"
	"testing"
)

func TestARemoverThatWakesLateLeavesWhatWasPublishedSince(t *testing.T) {
	ctx := t.Context()
	s, err := Open(ctx, t.TempDir())
	if err := errors.Join(err, s.Put(ctx, "key", []byte("old"))); err != nil {
		t.Fatal(err)
	}
	old, _ := s.List(ctx, "key")
	late, err := makeBin(s.URL("key")) // It has looked at the file, and is paused.
	upload, stageErr := s.Stage(ctx, "key")
	if err := errors.Join(err, stageErr); err != nil {
		t.Fatal(err)
	}
	staged, err := upload.Finish()
	if err := errors.Join(err, s.RemoveVersion(ctx, old[0]), s.Publish(ctx, staged)); err != nil {
		t.Fatal(err)
	}
	_ = late.take(s.URL("key"))
	if _, err := s.Get(ctx, "key"); err != nil {
		t.Error(err)
	}
	if _, err := os.Lstat(binsOf(s.URL("key"))); err == nil {
		t.Error("the bins are still there")
	}
}
