package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockstep/store"
)

func TestALocationHasOneName(t *testing.T) {
	top, _ := filepath.EvalSymlinks(t.TempDir())
	if err := errors.Join(os.MkdirAll(top+"/project/run", 0o777), os.Symlink("project/run", top+"/link")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(top + "/link")
	for given, want := range map[string]string{
		"../out":                   top + "/project/out",
		top + "/link/../out/":      top + "/project/out",
		"file://../out":            top + "/project/out",
		"out":                      top + "/project/run/out", // whatever PWD says
		top + "/link/out":          top + "/link/out",
		top + "/project/run/../x/": top + "/project/x",
		"s3://bucket//out/":        "s3://bucket/out",
	} {
		s, err := store.Open(t.Context(), given)
		if err != nil {
			t.Fatal(err)
		}
		if store.Absolute(given) != want || s.URL("") != want {
			t.Errorf("%s is called %s and opens %s, not %s", given, store.Absolute(given), s.URL(""), want)
		}
	}
}

func TestNothingIsChangedThroughALinkOutOfADirectory(t *testing.T) {
	ctx, out, home := t.Context(), t.TempDir(), t.TempDir()
	s, err := store.Open(ctx, out)
	if err := errors.Join(err, os.WriteFile(home+"/only-copy", nil, 0o666), os.Symlink(home, out+"/a=b"), os.Symlink(home, out+"/plain")); err != nil {
		t.Fatal(err)
	}
	upload, err := s.Stage(ctx, "a=b/new")
	if err != nil {
		t.Fatal(err)
	}
	staged, _ := upload.Finish()
	listed, _ := s.List(ctx, "a=b/")
	for name, err := range map[string]error{
		"Publish": s.Publish(ctx, staged), "RemoveVersion": s.RemoveVersion(ctx, listed[0]), "Remove": s.Remove(ctx, []string{"plain/only-copy"}),
	} {
		if err == nil {
			t.Errorf("%s has succeeded", name)
		}
	}
	err = errors.Join(s.Remove(ctx, []string{"a=b/only-copy"}), s.Delete(ctx, "plain/"))
	listed, _ = s.List(ctx, "a=b/")
	if left, _ := os.ReadDir(home); err != nil || len(listed) != 0 || len(left) != 1 || left[0].Name() != "only-copy" {
		t.Errorf("the partition has %v, and the directory outside %v: %v", listed, left, err)
	}
}

func TestASharedFolderKeepsItsNameInANewRelease(t *testing.T) {
	top, _ := filepath.EvalSymlinks(t.TempDir())
	for _, release := range []string{top + "/1", top + "/2"} {
		err := errors.Join(os.MkdirAll(top+"/shared", 0o777), os.MkdirAll(release+"/own", 0o777), os.RemoveAll(top+"/current"),
			os.Symlink("../shared", release+"/data"), os.Symlink("own", release+"/alias"), os.Symlink(release, top+"/current"))
		if err != nil {
			t.Fatal(err)
		}
		t.Chdir(top + "/current")
		for given, from := range map[string]string{"data": top + "/current", "./data/new/*.parquet": top + "/current", "alias": release, "../shared": release} {
			if got := store.AbsoluteGlob(given); got != filepath.Join(from, given) {
				t.Errorf("%s is called %s", given, got)
			}
		}
	}
}

// This shows a known issue, and is expected to fail.
func TestGapARelativePathBehindLinksCanHaveTwoNames(t *testing.T) {
	project, link := t.TempDir(), t.TempDir()+"/link"
	if err := errors.Join(os.Symlink(project, link), os.Symlink(t.TempDir(), project+"/data")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(link)
	inAShell := store.Absolute("data")
	if t.Setenv("PWD", ""); store.Absolute("data") == inAShell {
		t.Error("this gap has closed, so take it off the known issues")
	}
}
