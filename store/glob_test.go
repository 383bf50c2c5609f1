package store

import (
	"os"
	"testing"
)

func TestAGlobsRootIsItsDirectoriesThatAreSpelledOut(t *testing.T) {
	for url, want := range map[string][2]string{
		`/a/b*/c`:            {`/a/`, `b*/c`},
		`/a\b/*`:             {`/a\b/`, `*`},
		`/a\b/run\[1\]/in/*`: {`/a\b/run[1]/in/`, `*`},
		`/d\\\[e]/f\ g/*`:    {`/d\[e]/f g/`, `*`},
		`/d\\[ef]/*`:         {`/`, `d\\[ef]/*`},
		`/a/run\[1\]/in`:     {`/a/`, `run\[1\]/in`},
	} {
		if root, glob, found := CutGlob(url); !found || [2]string{root, glob} != want {
			t.Errorf("%s is cut into %s and %s", url, root, glob)
		}
	}
}

func TestTheWorkingDirectoryIsTheRootOfARelativeGlob(t *testing.T) {
	for _, name := range []string{`/plain`, `/a\b/run[1]/c\d`, `/d\[e]\/{*?}`} {
		dir := t.TempDir() + name
		if err := os.MkdirAll(dir, 0o777); err != nil {
			t.Fatal(err)
		}
		t.Chdir(dir)
		if root, glob, _ := CutGlob(AbsoluteGlob("*.parquet")); root != dir+"/" || glob != "*.parquet" {
			t.Errorf("in %s, it is %s below %s", dir, glob, root)
		}
	}
}
