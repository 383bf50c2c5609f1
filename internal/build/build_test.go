package build_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/zeebo/xxh3"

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

// module returns a program that imports nothing but its own, so that it is built quickly in any way.
func module(t *testing.T) build.Go {
	g := build.Go{Directory: t.TempDir(), Env: []string{"CGO_ENABLED=0"}}
	write(t, g.Directory, map[string]string{
		"go.mod":         "module mine\n\ngo 1.26\n",
		"main.go":        "package main\n\nimport \"mine/limit\"\n\nvar genome string\n\nfunc main() { println(limit.Most, genome) }\n",
		"limit/limit.go": "package limit\n\nconst Most = 100\n",
		"limit/new.go":   "//go:build grch38\n\npackage limit\n",
	})
	return g
}

func TestARunAcceptsOnlyAProcessThatSharesANameWithIt(t *testing.T) {
	process := build.ID{Library: "library", Programs: []string{"join"}, Executable: "executable"}
	for _, c := range []struct {
		run  build.ID
		want bool
	}{
		{build.ID{Library: "library", Programs: []string{"join"}}, true},
		{build.ID{Library: "library", Programs: []string{"verify"}}, false},
		{build.ID{Library: "another", Programs: []string{"join"}}, false},
		{build.ID{Executable: "executable", Source: "source"}, true},
		{build.ID{Executable: "another"}, false},
	} {
		if got := c.run.Accepts(process); got != c.want {
			t.Errorf("%+v accepts it: %v", c.run, got)
		}
	}
}

func TestTheLibraryChangesWithItsCodeAndNotWithItsTests(t *testing.T) {
	of := func(code, test string) string {
		return must(build.OfLibrary(fstest.MapFS{"a/a.go": {Data: []byte(code)}, "a/a_test.go": {Data: []byte(test)}}))
	}
	if of("1", "1") == of("2", "1") || of("1", "1") != of("1", "2") {
		t.Error(of("1", "1"), of("2", "1"), of("1", "2"))
	}
}

func TestSourceChangesWithWhatIsBuiltAndNotWithWhereOrForWhat(t *testing.T) {
	g := module(t)
	source := must(g.Source(t.Context(), "."))
	elsewhere := module(t)
	elsewhere.Env = []string{"GOOS=darwin", "GOARCH=arm64", "GOFLAGS=-trimpath -ldflags=-s -tags=unused"}
	write(t, elsewhere.Directory, map[string]string{"notes.txt": "", "main_test.go": "package main\n"})
	if got := must(elsewhere.Source(t.Context(), ".")); got != source {
		t.Errorf("the same source is %s and %s", source, got)
	}
	for _, flag := range []string{"-tags=grch38", "-ldflags=-X=main.genome=38"} {
		if must(g.Source(t.Context(), ".", flag)) == source {
			t.Errorf("%s changes nothing", flag)
		}
	}
	write(t, g.Directory, map[string]string{"limit/limit.go": "package limit\n\nconst Most = 101\n"})
	if must(g.Source(t.Context(), ".")) == source {
		t.Error("an edit changes nothing")
	}
}

func TestSourceChangesWithEverySettingAndFileThatChangesTheProgram(t *testing.T) {
	const callsC = "package main\n\n// #include \"c/w.h\"\nimport \"C\"\n"
	type variant struct {
		files map[string]string
		env   string
	}
	for name, pair := range map[string][2]variant{
		"a value with a space": {{env: `GOFLAGS="-ldflags=-X 'main.genome=q > 30'"`}, {env: `GOFLAGS="-ldflags=-X 'main.genome=q > 50'"`}},
		"an overridden value":  {{env: "GOFLAGS=-ldflags=-X=main.genome=38"}, {env: "GOFLAGS=-ldflags=-X=main.genome=38 -ldflags=-s"}},
		"an experiment":        {{}, {env: "GOEXPERIMENT=jsonv2"}},
		"a godebug line":       {{}, {files: map[string]string{"go.mod": "module mine\n\ngo 1.26\n\ngodebug randseednop=0\n"}}},
		"the language":         {{files: map[string]string{"go.mod": "module mine\n\ngo 1.21\n\ngodebug default=go1.26\n"}}, {}},
		"a caller of C":        {{files: map[string]string{"c.go": callsC}}, {files: map[string]string{"c.go": callsC + "\nfunc init() {}\n"}}},
		"a header elsewhere":   {{files: map[string]string{"c.go": callsC, "c/w.h": "1"}}, {files: map[string]string{"c.go": callsC, "c/w.h": "2"}}},
		"a macro":              {{map[string]string{"c.go": callsC}, "CGO_CFLAGS=-DW=1"}, {map[string]string{"c.go": callsC}, "CGO_CFLAGS=-DW=2"}},
		"what assembly includes": {
			{files: map[string]string{"a.s": `#include "x/a.inc"`, "x/a.inc": `#include "x/b"`, "x/b": "#define W 1"}},
			{files: map[string]string{"a.s": `#include "x/a.inc"`, "x/a.inc": `#include "x/b"`, "x/b": "#define W 2"}},
		},
		"a macro for assembly": {{env: "GOFLAGS=-asmflags=-D=W=1"}, {env: "GOFLAGS=-asmflags=-D=W=2"}},
		"a file for races":     {{}, {files: map[string]string{"race.go": "//go:build race\n\npackage main\n"}}},
		"an overlay": {{}, {map[string]string{
			"overlay.json": `{"Replace": {"limit/limit.go": "other"}}`, "other": "package limit\n\nconst Most = 101\n",
		}, "GOFLAGS=-overlay=overlay.json"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			of := func(v variant) string {
				g := module(t)
				write(t, g.Directory, v.files)
				if v.env != "" {
					g.Env = append(g.Env, v.env)
				}
				return must(g.Source(t.Context(), "."))
			}
			if edited := of(pair[1]); of(pair[0]) == edited || of(pair[1]) != edited {
				t.Error("it changes nothing, or the directory does")
			} else if (module(t).Recipe(t.Context(), edited) != "") != (pair[1].files["c.go"] == "") {
				t.Errorf("%s is wrong about C", edited)
			}
		})
	}
}

func TestFlagsForToolsChangeTheSourceJustIfTheyChangeTheAnswer(t *testing.T) {
	t.Parallel()
	const loop = "package limit\n\nfunc Shared() bool {\n\tvar at []*int\n\tfor i := range []int{0, 1} {\n\t\tat = append(at, &i)\n\t}\n\treturn at[0] == at[1]\n}\n"
	g := module(t)
	write(t, g.Directory, map[string]string{
		"limit/loop.go": loop,
		"print.go":      "package main\n\nimport (\n\t\"mine/limit\"\n\t\"os\"\n)\n\nfunc init() { os.Stdout.WriteString(genome + map[bool]string{true: \" shared\"}[limit.Shared()]) }\n",
	})
	sources, answers := map[string]string{}, map[string]string{}
	const x = "=-X=main.genome=38"
	for _, flags := range []string{
		"", "-ldflags" + x, "-ldflags=all" + x, "-ldflags=work" + x, "-ldflags=mine" + x, "-ldflags=mine/..." + x,
		"-ldflags=min" + x, "-ldflags=mine/limit" + x, "-ldflags=." + x, "-ldflags=./..." + x, "-ldflags=./limit/..." + x,
		"-ldflags=../..." + x, "-ldflags" + x + " -ldflags=all=-s", "-ldflags" + x + " -ldflags=other=-s",
		"'-gcflags=./...=-N -l'", "-gcflags=./limit=-lang=go1.21", "-gcflags=mine/limit=-lang=go1.21", "-gcflags=other=-lang=go1.21", "-gcflags=./...=-lang=go1.22",
		"-gcflags=./...=-d=loopvar=1", "-ldflags" + x + " -ldflags=tool=-s", "-ldflags" + x + " -ldflags=command-line-arguments=-s",
	} {
		with := build.Go{Directory: g.Directory, Env: []string{"CGO_ENABLED=0", "GOFLAGS=" + flags}}
		source, answer := must(with.Source(t.Context(), ".")), must(with.Run(t.Context(), "run", "."))
		if earlier, seen := answers[source]; seen && earlier != answer {
			t.Errorf("with %s it answers %q, and has the source of one that answers %q", flags, answer, earlier)
		}
		if earlier, seen := sources[answer]; seen && earlier != source {
			t.Errorf("with %s it gives the same answer, %q, and has another source", flags, answer)
		}
		sources[answer], answers[source] = source, answer
	}
}

// A command and the library in a program may be of different releases, and must give that program one name.
func TestAnOrdinaryProgramHasTheSourceThatEarlierReleasesGaveIt(t *testing.T) {
	t.Parallel()
	const text = "package main\n\nvar genome string\n\nfunc main() {}\n"
	for flags, c := range map[string]struct{ language, linked string }{
		"":                           {"1.21", "[]"},
		"-gcflags=all=-N":            {"1.26", "[]"},
		"-ldflags=-X=main.genome=38": {"1.26", `["main.genome=38"]`},
	} {
		g := build.Go{Directory: t.TempDir(), Env: []string{"GOFLAGS=" + flags, "GOEXPERIMENT=none"}}
		write(t, g.Directory, map[string]string{"go.mod": "module mine\n\ngo " + c.language + "\n", "main.go": text})
		defaults := must(g.Run(t.Context(), "list", "-f", "{{.DefaultGODEBUG}}"))
		files := fmt.Sprintf("%q %q\n\"mine/main.go\" %x\n", c.language, defaults, xxh3.HashString128(text).Bytes())
		want := sha256.Sum256([]byte(c.linked + " [] \"none\"\n" + strings.Repeat(files, 5)))
		if got := must(g.Source(t.Context(), ".")); got != fmt.Sprintf("%x", want[:16]) {
			t.Errorf("with %q, its source is %s and was %x", flags, got, want[:16])
		}
	}
}

func TestARecipeChangesWithHowAProgramIsBuiltAndNotWithWhere(t *testing.T) {
	of := func(env ...string) string {
		g := module(t)
		g.Env = append(g.Env, env...)
		return g.Recipe(t.Context(), must(g.Source(t.Context(), ".")))
	}
	seen := map[string]string{"": "an executable that only its bytes can name"}
	for _, env := range []string{
		"GOFLAGS=", "GOAMD64=v3", "GOARCH=arm64", "CGO_ENABLED=1", "GOFLAGS=-cover", "GOFLAGS=-tags=unused",
		"GOFLAGS=-ldflags=all=-X=main.genome=38",
	} {
		recipe := of("GOARCH=amd64", env)
		if other, twice := seen[recipe]; twice || of("GOARCH=amd64", env) != recipe {
			t.Errorf("%s is taken for %q, or the directory counts", env, other)
		}
		seen[recipe] = env
	}
	if got := seen[of("GOARCH=amd64", "GOFLAGS=-ldflags=other=-X=main.genome=38")]; got != "GOFLAGS=" {
		t.Errorf("a value for another package is taken for %q, and not for none", got)
	}
	for _, flag := range []string{"-toolexec=env", "-asmflags=-I=/usr/include", "-gcflags=-B", "-ldflags=-extldflags=-lm"} {
		if of("GOFLAGS="+flag) != "" {
			t.Errorf("with %s it has a recipe", flag)
		}
	}
}

func TestAnInstalledCLibraryIsComparedBetweenBuildsForOneProcessor(t *testing.T) {
	t.Parallel()
	of := func(processor, changed string) build.ID {
		g, installed := module(t), t.TempDir()
		g.Env = []string{"GOOS=linux", "GOARCH=" + processor, "CGO_ENABLED=1", "CGO_CFLAGS=-I " + installed, "CGO_LDFLAGS=-L" + installed}
		write(t, g.Directory, map[string]string{"c.go": "package main\n\n// #cgo LDFLAGS: -lw\n// #include <w/w.h>\nimport \"C\"\n"})
		write(t, installed, map[string]string{"w/w.h": `#include "deep.h"`, "w/deep.h": `#include "../w/w.h"`, "libw.a": ""})
		switch changed {
		case "all":
			must(0, os.RemoveAll(installed))
		case "limit/limit.go":
			write(t, g.Directory, map[string]string{changed: "package limit\n\nconst Most = 101\n"})
		default:
			write(t, installed, map[string]string{changed: "#define W 2"})
		}
		return build.ID{Source: must(g.Source(t.Context(), "."))}
	}
	function := of("amd64", "unused.h")
	for _, c := range []struct {
		processor, changed string
		accepted           bool
	}{
		{"amd64", "w/deep.h", false}, {"amd64", "libw.a", false}, {"arm64", "limit/limit.go", false},
		{"amd64", "other.h", true}, {"amd64", "all", true}, {"arm64", "libw.a", true},
	} {
		if of(c.processor, c.changed).Accepts(function) != c.accepted {
			t.Errorf("it is not so: %+v", c)
		}
	}
}

func TestAHeaderThatPkgConfigLeadsToIsPartOfTheSource(t *testing.T) {
	g, installed := module(t), t.TempDir()
	g.Env = []string{"GOOS=linux", "CGO_ENABLED=1"}
	write(t, g.Directory, map[string]string{"c.go": "package main\n\n// #cgo pkg-config: w\n// #include <w.h>\nimport \"C\"\n"})
	must(0, os.WriteFile(filepath.Join(installed, "pkg-config"), []byte("#!/bin/sh\necho -I"+installed+"\n"), 0o777))
	t.Setenv("PATH", installed+":"+os.Getenv("PATH"))
	of := func(header string) build.ID {
		write(t, installed, map[string]string{"w.h": header})
		return build.ID{Source: must(g.Source(t.Context(), "."))}
	}
	if function := of("#define W 1"); !of("#define W 1").Accepts(function) || of("#define W 2").Accepts(function) {
		t.Error("a function is not accepted just as long as the header stays the same")
	}
}

func TestAnExecutableIsNotTakenForABuildWithAHeaderThatHasChangedSince(t *testing.T) {
	t.Parallel()
	g, installed, executable := module(t), t.TempDir(), filepath.Join(t.TempDir(), "program")
	g.Env = []string{"CGO_ENABLED=1"}
	write(t, g.Directory, map[string]string{"c.go": "package main\n\n// #cgo CFLAGS: -I" + installed + "\n// #include <w.h>\nimport \"C\"\n\nfunc init() { println(C.W) }\n"})
	write(t, installed, map[string]string{"w.h": "#define W 1"})
	must(g.Run(t.Context(), "build", "-o", executable))
	if got, want := build.FindSource(t.Context(), executable), must(g.Source(t.Context(), ".")); got != want {
		t.Errorf("found %q, not %q", got, want)
	}
	must(0, os.Chtimes(executable, time.Time{}, time.Unix(1, 0)))
	write(t, installed, map[string]string{"w.h": "#define W 2"})
	if got := build.FindSource(t.Context(), executable); got != "" {
		t.Errorf("it is taken for the new source, %s", got)
	}
}

// This known issue is expected to fail. What the C compiler finds by itself is the system's, and rightly differs between machines.
func TestGapAHeaderOfTheSystemIsNoPartOfTheSource(t *testing.T) {
	g, installed := module(t), t.TempDir()
	g.Env = []string{"CGO_ENABLED=1", "CGO_CFLAGS=--sysroot=" + installed}
	write(t, g.Directory, map[string]string{"c.go": "package main\n\n// #include <w.h>\nimport \"C\"\n"})
	of := func(header string) string {
		write(t, installed, map[string]string{"usr/include/w.h": header})
		return must(g.Source(t.Context(), "."))
	}
	if of("#define W 1") != of("#define W 2") {
		t.Error("this gap has closed, so take it off the known issues")
	}
}

// This known issue is expected to fail. To Go, a package that is named by its files has no import path.
func TestGapAFlagForAnImportPathCountsForAProgramBuiltFromFiles(t *testing.T) {
	const flag = "-ldflags=mine/...=-X=main.genome=38"
	g := module(t)
	must(g.Run(t.Context(), "build", flag, "-o", "program", "main.go"))
	executable := filepath.Join(g.Directory, "program")
	if answer := must(exec.CommandContext(t.Context(), executable).CombinedOutput()); strings.Contains(string(answer), "38") ||
		build.FindSource(t.Context(), executable) != must(g.Source(t.Context(), ".", flag)) {
		t.Error("this gap has closed, so take it off the known issues")
	}
}

func TestTheRaceDetectorIsNoEdit(t *testing.T) {
	g := module(t)
	source := must(g.Source(t.Context(), "."))
	g.Env = []string{"GOFLAGS=-race"}
	if got, err := g.Source(t.Context(), "."); got != source {
		t.Errorf("the same source is %s and %s: %v", source, got, err)
	}
}

func TestAStampNamesTheSourceAndLeavesTheExecutableItsName(t *testing.T) {
	g := module(t)
	source, executable := must(g.Source(t.Context(), ".")), filepath.Join(t.TempDir(), "program")
	for _, flag := range []string{"-ldflags=", "-ldflags=-buildid="} {
		must(g.Run(t.Context(), "build", flag, "-o", executable))
		plain := must(build.Of(executable))
		write(t, filepath.Dir(executable), map[string]string{"stamped": string(append(must(os.ReadFile(executable)), build.Stamp(source)...))})
		stamped := must(build.Of(filepath.Join(filepath.Dir(executable), "stamped")))
		if plain.Executable == "" || plain.Source != "" || stamped.Executable != plain.Executable || stamped.Source != source {
			t.Errorf("with %s it is %+v, and then %+v", flag, plain, stamped)
		}
	}
}

func TestAnExecutablesSourceIsFoundUntilThatIsEdited(t *testing.T) {
	for name, flags := range map[string][]string{
		"go build": {"build"}, "go run": {"run"}, "with a tag": {"build", "-tags=grch38"},
		"with a value": {"build", "-ldflags=-X main.genome=38"}, "as a release": {"build", "-trimpath", "-ldflags=-s"},
		"in an older language": {"build", "-gcflags=./...=-lang=go1.21"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, executable := module(t), filepath.Join(t.TempDir(), "program")
			if name == "as a release" { // It names no directory.
				executable = filepath.Join(g.Directory, "program")
			}
			if flags[0] == "run" {
				must(g.Run(t.Context(), "run", "-exec", `sh -c 'cp "$0" `+executable+`'`, "."))
			} else {
				must(g.Run(t.Context(), append(flags, "-o", executable)...))
			}
			if got, want := build.FindSource(t.Context(), executable), must(g.Source(t.Context(), ".", flags[1:]...)); got != want {
				t.Errorf("found %q, not %q", got, want)
			}
			write(t, g.Directory, map[string]string{"limit/limit.go": "package limit\n\nconst Most = 101\n"})
			if got := build.FindSource(t.Context(), executable); got != "" {
				t.Errorf("it is taken for the edited source, %s", got)
			}
		})
	}
}

func TestTheSourceIsFoundOfAProgramThatWasNamedByItsFile(t *testing.T) {
	t.Parallel()
	g, executable := module(t), filepath.Join(t.TempDir(), "program")
	must(g.Run(t.Context(), "run", "-exec", `sh -c 'cp "$0" `+executable+`'`, "main.go"))
	if got, want := build.FindSource(t.Context(), executable), must(g.Source(t.Context(), ".")); got != want {
		t.Errorf("found %q, not %q", got, want)
	}
	write(t, g.Directory, map[string]string{"more.go": "package main\n\nfunc init() { genome = \"38\" }\n"})
	if got := build.FindSource(t.Context(), executable); got != "" {
		t.Errorf("it is taken for the whole directory, %s", got)
	}
}

func TestTheSourceIsFoundThoughTheExecutableLiesInItsRepository(t *testing.T) {
	t.Parallel()
	g := module(t)
	commit := exec.Command("sh", "-c", "git init -q && git add . && git -c user.name=a -c user.email=a@example.com commit -qm first")
	commit.Dir = g.Directory
	must(commit.Output())
	must(g.Run(t.Context(), "build", "-buildvcs=true", "-o", "program"))
	if got, want := build.FindSource(t.Context(), g.Directory+"/program"), must(g.Source(t.Context(), ".")); got != want {
		t.Errorf("found %q, not %q", got, want)
	}
}

func TestASourceFromTheEnvironmentIsForOneExecutableOnly(t *testing.T) {
	for executable, want := range map[string]string{build.Own().Executable: "source", "another": ""} {
		name, value, _ := strings.Cut(build.ID{Executable: executable, Source: "source"}.Setting(), "=")
		t.Setenv(name, value)
		if got := build.Own().Source; got != want {
			t.Errorf("told of %s, it has the source %q", executable, got)
		}
	}
}
