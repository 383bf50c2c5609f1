package location_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"lockstep/internal/location"
	"lockstep/store"
)

// beginIn begins a job in a directory.
func beginIn(ctx context.Context, dir string, through func(store.Store) store.Store, plan func(context.Context) error) error {
	s, err := store.Open(ctx, dir)
	if err != nil {
		return err
	}
	found, err := location.Submit(ctx, through(s), submission(dir, false))
	if err != nil {
		return err
	}
	return found.Begin(ctx, plan)
}

func directly(s store.Store) store.Store { return s }

func noPlan(context.Context) error { return nil }

func TestNoLocationLiesInAnotherOutputsPartition(t *testing.T) {
	claimed, bare, theirs, links := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	if err := errors.Join(
		beginIn(t.Context(), claimed, directly, noPlan),
		os.WriteFile(bare+"/_SUCCESS", []byte(`{"job": "0000000000000001"}`), 0o666), os.WriteFile(theirs+"/_SUCCESS", nil, 0o666),
		os.Mkdir(claimed+"/a=1", 0o777), os.Symlink(claimed+"/a=1", links+"/link"),
	); err != nil {
		t.Fatal(err)
	}
	for dir, nested := range map[string]bool{
		claimed + "/a=1/extra": true, bare + "/a=1": true, links + "/link": true,
		claimed + "/a=1/_hidden": false, claimed + "/extra/a=1": false, theirs + "/a=1": false,
	} {
		if err := location.CheckNotNested(t.Context(), dir); (err != nil) != nested {
			t.Errorf("%s: %v", dir, err)
		}
	}
}

// lateClaims calls first before it writes a claim.
type lateClaims struct {
	store.Store
	first func() error
}

func (s lateClaims) Create(ctx context.Context, key string, data []byte) error {
	if strings.Contains(key, "claims") {
		return errors.Join(s.first(), s.Store.Create(ctx, key, data))
	}
	return s.Store.Create(ctx, key, data)
}

func TestOfTwoNestedJobsThatBeginAtOnceTheInnerIsRefused(t *testing.T) {
	ctx, out := t.Context(), t.TempDir()
	err := beginIn(ctx, out+"/a=1", directly, func(context.Context) error { return beginIn(ctx, out, directly, noPlan) })
	if _, statErr := os.Stat(out + "/a=1"); !strings.Contains(fmt.Sprint(err), "would be a partition") || statErr == nil {
		t.Errorf("a job that was planning has ended with %v, and its directory with %v", err, statErr)
	}

	out = t.TempDir()
	outerEnds := func() error { return os.WriteFile(out+"/_SUCCESS", []byte(`{"job": "0000000000000001"}`), 0o666) }
	err = beginIn(ctx, out+"/a=1", func(s store.Store) store.Store { return lateClaims{s, outerEnds} }, noPlan)
	if !strings.Contains(fmt.Sprint(err), "would be a partition") {
		t.Errorf("a job that was writing its claim has ended with %v", err)
	}
}

// doubledSlash is a store whose URL has one. If it is blind, it lists nothing, as versitygw does for such a prefix.
type doubledSlash struct {
	store.Store
	blind bool
}

func (doubledSlash) URL(key string) string { return "s3://bucket/a//b/" + key }

func (s doubledSlash) List(ctx context.Context, prefix string) ([]store.Object, error) {
	if s.blind {
		return nil, nil
	}
	return s.Store.List(ctx, prefix)
}

func TestALocationThatTheStoreDoesNotListIsRefused(t *testing.T) {
	for _, blind := range []bool{false, true} {
		out := t.TempDir()
		err := beginIn(t.Context(), out, func(s store.Store) store.Store { return doubledSlash{s, blind} }, noPlan)
		_, unclaimed := os.Stat(out + "/_lockstep/claims")
		if (err != nil) != blind || (unclaimed != nil) != blind || blind && !strings.Contains(err.Error(), "give s3://bucket/a/b") {
			t.Errorf("blind is %v: the job has ended with %v, and its claim with %v", blind, err, unclaimed)
		}
	}
}

func TestNoJobBeginsInAFolderOfAFinishedOutput(t *testing.T) {
	ours, theirs, links := t.TempDir(), t.TempDir(), t.TempDir()
	if err := errors.Join(
		beginIn(t.Context(), ours+"/begun", directly, noPlan),
		os.WriteFile(ours+"/_SUCCESS", []byte(`{"job": "0000000000000001"}`), 0o666), os.WriteFile(theirs+"/_SUCCESS", nil, 0o666),
		os.Mkdir(ours+"/a", 0o777), os.Symlink(ours+"/a", links+"/link"),
	); err != nil {
		t.Fatal(err)
	}
	for dir, refused := range map[string]bool{
		ours + "/sample": true, ours + "/a/b/c": true, links + "/link/b": true,
		ours: false, ours + "/_hidden/a": false, ours + "/begun": false, theirs + "/a": false, ours + "/lockstep-" + strings.Repeat("0", 32) + "-1": false,
	} {
		s, _ := store.Open(t.Context(), dir)
		if err := location.CheckNotInOutput(t.Context(), s); (err != nil) != refused {
			t.Errorf("%s: %v", dir, err)
		}
	}
}

func TestNoJobBeginsInAFolderOfAnUnfinishedJob(t *testing.T) {
	ctx, outer := t.Context(), t.TempDir()
	inner := openDirectory(t, outer+"/sample")
	found, err := location.Submit(ctx, inner, submission("inner", false))
	noError(t, err, location.CheckNotInOutput(ctx, inner))
	noError(t, found.Begin(ctx, func(context.Context) error { return beginIn(ctx, outer, directly, noPlan) }))
	for _, err := range []error{found.CheckStillNotInOutput(ctx), location.CheckNotInOutput(ctx, inner)} {
		if !strings.Contains(fmt.Sprint(err), "would be a folder") {
			t.Errorf("the inner job gets %v", err)
		}
	}
	noError(t, beginIn(ctx, outer, directly, noPlan), location.CheckNotInOutput(ctx, openDirectory(t, outer+"/_sample")))
}
