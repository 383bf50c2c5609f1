package build_test

import (
	"bytes"
	"debug/elf"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/fstest"

	"lockstep/internal/build"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func write(t *testing.T, directory string, files map[string]string) {
	t.Helper()
	for name, text := range files {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, []byte(text), 0o666)); err != nil {
			t.Fatal(err)
		}
	}
}

// module returns the directory of a program that imports nothing but its own, so that it is built quickly in any way.
func module(t *testing.T) string {
	directory := t.TempDir()
	write(t, directory, map[string]string{
		"go.mod":         "module mine\n\ngo 1.26\n",
		"main.go":        "package main\n\nimport \"mine/limit\"\n\nvar genome = \"none\"\n\nfunc main() { println(limit.Most, genome) }\n",
		"limit/limit.go": "package limit\n\nconst Most = 100\n",
	})
	return directory
}

func compile(t *testing.T, directory, system, processor string) (executable string) {
	t.Helper()
	executable = filepath.Join(t.TempDir(), "program")
	if err := build.Compile(t.Context(), directory, system, processor, executable); err != nil {
		t.Fatal(err)
	}
	return executable
}

// built returns the hash of a directory's program, and what that prints.
func built(t *testing.T, directory string) (hash, printed string) {
	t.Helper()
	executable := compile(t, directory, runtime.GOOS, runtime.GOARCH)
	return must(build.Of(executable)), strings.TrimSpace(string(must(exec.Command(executable).CombinedOutput())))
}

func TestARunAcceptsOnlyTheCodeThatItNames(t *testing.T) {
	process := build.ID{Library: "library", Programs: []string{"join"}, Executable: "executable"}
	for _, c := range []struct {
		run                 build.ID
		worker, coordinator bool
	}{
		{build.ID{Library: "library", Programs: []string{"join"}}, true, true},
		{build.ID{Library: "library", Programs: []string{"verify"}}, false, false},
		{build.ID{Library: "another", Programs: []string{"join"}}, false, false},
		{build.ID{Executable: "executable"}, true, true},
		{build.ID{Executable: "another"}, false, false},
		{build.ID{Executable: "executable", Coordinator: "another"}, true, true},
		{build.ID{Executable: "another", Coordinator: "executable"}, false, true},
	} {
		if worker, coordinator := c.run.Accepts(process), c.run.AcceptsCoordinator(process); worker != c.worker || coordinator != c.coordinator {
			t.Errorf("%+v accepts it as a worker: %v, and as a coordinator: %v", c.run, worker, coordinator)
		}
	}
	if (build.ID{Executable: "executable"}).AcceptsCoordinator(build.ID{}) {
		t.Error("a process that shows nothing is accepted")
	}
}

func TestTheLibraryChangesWithItsCode(t *testing.T) {
	of := func(code string) string { return must(build.OfLibrary(fstest.MapFS{"a/a.go": {Data: []byte(code)}})) }
	if of("1") == of("2") {
		t.Error(of("1"))
	}
}

func TestTheBytesAreTheSameFromAnotherDirectoryAndAfterACommit(t *testing.T) {
	first, _ := built(t, module(t))
	other := module(t)
	write(t, other, map[string]string{"main_test.go": "package main\n", "NOTES": "no source"})
	commit := exec.Command("sh", "-ec", "git init -q; git add .; git -c user.name=a -c user.email=a@example.com commit -qm first")
	commit.Dir = other
	must(commit.Output())
	t.Setenv("GOCACHE", t.TempDir()) // as on another machine
	t.Setenv("CC", "there-is-none")
	if second, _ := built(t, other); first != second {
		t.Errorf("%s became %s", first, second)
	}
}

func TestEveryChangeOfTheProgramChangesItsHash(t *testing.T) {
	plain, _ := built(t, module(t))
	tool := filepath.Join(t.TempDir(), "tool")
	for name, c := range map[string]struct {
		files        map[string]string
		flags, wants string
	}{
		"an edit":                   {files: map[string]string{"limit/limit.go": "package limit\n\nconst Most = 7\n"}, wants: "7 none"},
		"a tag":                     {files: map[string]string{"new.go": "//go:build new\n\npackage main\n\nfunc init() { genome = \"new\" }\n"}, flags: "-tags=new", wants: "100 new"},
		"a flag for an import path": {flags: "-ldflags=mine/...=-X=main.genome=new", wants: "100 new"},
		"how code is made":          {flags: "-gcflags=-N", wants: "100 none"},
		"a tool":                    {flags: "-toolexec=" + tool, wants: "100 new"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := module(t)
			write(t, directory, c.files)
			script := "#!/bin/sh\ncase $1$2 in *-V=full) ;; */link*) link=$1; shift; exec $link -X main.genome=new \"$@\";; esac\nexec \"$@\"\n"
			if err := os.WriteFile(tool, []byte(script), 0o777); err != nil {
				t.Fatal(err)
			}
			t.Setenv("GOFLAGS", c.flags)
			if hash, printed := built(t, directory); hash == plain || printed != c.wants {
				t.Errorf("it prints %q, and its hash went from %s to %s", printed, plain, hash)
			}
		})
	}
}

func TestAPatchedExecutableIsAnother(t *testing.T) {
	executable := compile(t, module(t), "linux", "amd64")
	before := must(build.Of(executable))
	write(t, filepath.Dir(executable), map[string]string{"program": string(bytes.ReplaceAll(must(os.ReadFile(executable)), []byte("none"), []byte("some")))})
	if must(build.Of(executable)) == before {
		t.Error("it kept its hash")
	}
}

func TestAProgramIsBuiltForAnyProcessorAndNeedsNoLibrary(t *testing.T) {
	directory := module(t)
	write(t, directory, map[string]string{"user.go": "package main\n\nimport _ \"os/user\"\n"}) // It calls C if it may.
	t.Setenv("CGO_ENABLED", "")
	for processor, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		f := must(elf.Open(compile(t, directory, "linux", processor)))
		if libraries := must(f.ImportedLibraries()); f.Machine != machine || len(libraries) > 0 {
			t.Errorf("that for %s is for %v, and needs %v", processor, f.Machine, libraries)
		}
		f.Close()
	}
}

func TestAChangedHeaderOfTheSystemIsBuiltInDespiteGosCache(t *testing.T) {
	system := t.TempDir()
	t.Setenv("C_INCLUDE_PATH", system) // Neither Go nor any flag knows of it.
	t.Setenv("CGO_ENABLED", "")
	with := func(most string) (hash string) {
		directory := module(t)
		write(t, directory, map[string]string{"limit/limit.go": "package limit\n\n// #include <most.h>\nimport \"C\"\n\nconst Most = C.MOST\n"})
		write(t, system, map[string]string{"most.h": "#define MOST " + most + "\n"})
		hash, printed := built(t, directory)
		if printed != most+" none" {
			t.Errorf("with %s in the header it prints %q", most, printed)
		}
		return hash
	}
	if first, changed, restored := with("1"), with("2"), with("1"); first == changed || first != restored {
		t.Errorf("the hashes are %s, %s and %s", first, changed, restored)
	}
}
