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

// A table is listed by one relative path and pinned by others, so all must begin at one name.
func TestEveryRelativePathBeginsAtOneName(t *testing.T) {
	project, _ := filepath.EvalSymlinks(t.TempDir())
	link, shared := t.TempDir()+"/link", t.TempDir()
	err := errors.Join(os.Symlink(project, link), os.Mkdir(project+"/own", 0o777),
		os.Symlink(shared, project+"/data"), os.Symlink(shared, project+"/own/data"), os.Symlink("own", project+"/alias"))
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(link)
	for _, pwd := range []string{link, ""} {
		t.Setenv("PWD", pwd)
		for _, given := range []string{".", "own", "alias", "data", "own/data", "./data/new/*.parquet", "{data,own}/*.parquet", "../beside"} {
			if got := store.AbsoluteGlob(given); got != filepath.Join(project, given) {
				t.Errorf("with PWD=%s, %s is called %s", pwd, given, got)
			}
		}
	}
}
