package python

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestAProgramPinsWhatItMayLoadAndNotAllThatItsStringsName(t *testing.T) {
	const movesPath = "import os, sys\nsys.path.append(os.path.dirname(__file__) + '/../lib')\n"
	for _, c := range []struct{ name, program, want string }{
		{"a path to tables", movesPath + "open('../tables/a.parquet'), open('tables')", ""},
		{"a folder with a library's name", "import datasets\nprint(__file__)", ""},
		{"a computed name", movesPath + "__import__(min('bounds', 'tables'))", "lib/bounds.py"},
		{"a computed name in a folder", "__import__('datasets.' + name)", "home/datasets/fetch.py"},
		{"a library that computes a name", movesPath + "import plugins", "lib/bounds.py lib/plugins.py"},
		{"a library that moves the path too", movesPath + "import library", "lib/library.py"},
	} {
		top := t.TempDir()
		for name, text := range map[string]string{
			"home/program.py": c.program, "home/datasets/fetch.py": "", "home/datasets/a.parquet": "",
			"tables/make.py": "", "tables/a.parquet": "", "far/away/tool.py": "",
			"lib/plugins.py": "for name in ['bounds', 'tables']: __import__(name)",
			"lib/bounds.py":  "", "lib/library.py": fmt.Sprintf("sys.path.append(%q)\nimport tool", top+"/far/away"),
		} {
			name = filepath.Join(top, name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o777), os.WriteFile(name, []byte(text), 0o666)); err != nil {
				t.Fatal(err)
			}
		}
		source, err := readSource(top + "/home/program.py")
		pinned := strings.ReplaceAll(strings.Join(slices.Sorted(maps.Keys(source.Pinned)), " "), top+"/", "")
		if err != nil || pinned != c.want {
			t.Errorf("with %s it pins %q, not %q: %v", c.name, pinned, c.want, err)
		}
	}
}

func TestASlashInAProgramIsNoFolderOfModules(t *testing.T) {
	f := finder{words: map[string]bool{}}
	if f.scanStrings("sys.path.append('/'.join(parts))", "/app"); slices.Contains(f.roots, "/") {
		t.Errorf("modules are looked for in %q", f.roots)
	}
}

func TestAPackageThatCannotBeListedForAMomentIsNotTakenForAbsent(t *testing.T) {
	home := t.TempDir()
	var limit syscall.Rlimit
	if err := errors.Join(os.Mkdir(home+"/tools", 0o777), os.WriteFile(home+"/tools/__init__.py", nil, 0o666), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
		t.Fatal(err)
	}
	f := finder{home: home, roots: []string{home}, wanted: []string{"tools"}}
	lowered := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})
	f.pinOthers()
	if err := errors.Join(lowered, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(f.err, syscall.EMFILE) {
		t.Errorf("the search ended with %v", f.err)
	}
}
