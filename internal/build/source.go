package build

import (
	"bytes"
	"context"
	"crypto/sha256"
	"debug/buildinfo"
	"debug/elf"
	"debug/gosym"
	"debug/macho"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Go is the go command, in a directory and with settings added to its environment.
type Go struct {
	Directory string
	Env       []string
}

// Run returns what the command printed.
func (g Go) Run(ctx context.Context, args ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir, cmd.Stderr, cmd.WaitDelay = g.Directory, &complaints, time.Second
	cmd.Env = append(cmd.Environ(), g.Env...)
	printed, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, bytes.TrimSpace(complaints.Bytes()))
	}
	return strings.TrimSpace(string(printed)), nil
}

// linkedValue is a linker's flag that sets a variable, and so changes a program as an edit does.
var linkedValue = regexp.MustCompile(`-X[= ]['"]?([^\s'"]+)`)

// Source returns the Source of a main package as it is now, if it were built with these flags.
// It is of the files that a worker would be built from, so it is the same on any machine.
func (g Go) Source(ctx context.Context, main string, flags ...string) (string, error) {
	standing, err := g.Run(ctx, "env", "GOFLAGS")
	if err != nil {
		return "", err
	}
	sum := sha256.New()
	for _, value := range linkedValue.FindAllStringSubmatch(standing+" "+strings.Join(flags, " "), -1) {
		fmt.Fprintf(sum, "%q\n", value[1])
	}
	for _, processor := range []string{"amd64", "arm64"} {
		worker := Go{g.Directory, append(slices.Clip(g.Env), "GOOS=linux", "GOARCH="+processor, "CGO_ENABLED=0")}
		listing, err := worker.Run(ctx, slices.Concat(
			[]string{"list", "-e", "-deps", "-json=ImportPath,Dir,Standard,GoFiles,SFiles,HFiles,EmbedFiles"}, flags, []string{main})...)
		if err != nil {
			return "", err
		}
		for packages := json.NewDecoder(strings.NewReader(listing)); packages.More(); {
			var p struct {
				ImportPath, Dir                     string
				Standard                            bool
				GoFiles, SFiles, HFiles, EmbedFiles []string
			}
			if err := packages.Decode(&p); err != nil {
				return "", err
			}
			if p.Standard {
				continue
			}
			for _, name := range slices.DeleteFunc(slices.Concat(p.GoFiles, p.SFiles, p.HFiles, p.EmbedFiles), isTest) {
				content, err := os.ReadFile(filepath.Join(p.Dir, name))
				if err != nil {
					return "", err
				}
				addFile(sum, p.ImportPath+"/"+name, content)
			}
		}
	}
	return digits(sum), nil
}

// findTimeout allows for compiling a program with nothing in Go's cache.
const findTimeout = 5 * time.Minute

// FindSource returns the Source of an executable that has no stamp, or "" if it cannot be known. The
// source must be on this machine, and is believed only if Go builds the very same executable from it again.
func FindSource(ctx context.Context, executable string) string {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	id, err := Of(executable)
	if err != nil || id.Source != "" {
		return id.Source
	}
	info, err := buildinfo.ReadFile(executable)
	if err != nil || info.Path == "lockstep/cmd/lockstep" { // The Library covers all of its programs.
		return ""
	}
	var env, tags []string
	flags, linkings := []string{"-buildvcs=false", "-trimpath=false"}, []string{""}
	for _, s := range info.Settings {
		switch setting := s.Key + "=" + s.Value; {
		case s.Key == "vcs":
			flags = append(flags, "-buildvcs=true")
		case setting == "vcs.modified=false": // Files that have come since, such as the executable itself, would change that.
			env = append(env, "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=status.showUntrackedFiles", "GIT_CONFIG_VALUE_0=no")
		case s.Key == "-tags":
			tags = []string{setting}
		case s.Key == "-ldflags":
			linkings = []string{s.Value}
		case s.Key == "-trimpath": // Go then leaves the linker's flags out, so the usual ones are tried.
			flags, linkings = append(flags, setting), []string{"", "-s", "-s -w", "-w -s", "-w"}
		case s.Key == "-buildmode" && s.Value == "exe":
		case strings.HasPrefix(s.Key, "-"):
			flags = append(flags, setting)
		case s.Key == strings.ToUpper(s.Key):
			env = append(env, setting)
		}
	}
	for _, directory := range placesOf(executable) {
		g := Go{directory, env}
		main, named, err := g.findMain(ctx, info.Path, tags)
		if err != nil {
			continue
		}
		for _, linking := range linkings {
			chosen := append(slices.Clip(tags), "-ldflags="+linking)
			// The hash comes first, so that an edit in between fails the comparison.
			source, err := g.Source(ctx, main, chosen...)
			if err == nil && g.builds(ctx, id, slices.Concat(flags, chosen, named)) {
				return source
			}
		}
	}
	return ""
}

// findMain returns the package of an executable that records this path, and how it was named to Go. One from
// `go run main.go` records none, and is the directory's package if it was built from all of that package's files.
func (g Go) findMain(ctx context.Context, path string, tags []string) (main string, named []string, err error) {
	main, format := path, "{{.ImportPath}}"
	if path == "command-line-arguments" {
		main, format = ".", `{{join .GoFiles "\n"}}`
	}
	listing, err := g.Run(ctx, slices.Concat([]string{"list", "-find", "-f", format}, tags, []string{main})...)
	return main, strings.Split(listing, "\n"), err
}

// builds reports whether go build or go run, whose executables differ, makes the one with this ID.
func (g Go) builds(ctx context.Context, id ID, args []string) bool {
	scratch, err := os.MkdirTemp("", "lockstep-")
	if err != nil {
		return false
	}
	defer os.RemoveAll(scratch)
	executable := filepath.Join(scratch, "program")
	if _, err := g.Run(ctx, append([]string{"build", "-o", executable}, args...)...); err != nil {
		return false
	}
	if built, err := Of(executable); err == nil && built.Executable == id.Executable {
		return true
	}
	printed, err := g.Run(ctx, append([]string{"run", "-exec", "go tool buildid"}, args...)...)
	return err == nil && printed == id.Executable
}

// placesOf returns the directories in whose module an executable's source may be.
func placesOf(executable string) []string {
	var lines []byte
	if f, err := elf.Open(executable); err == nil {
		defer f.Close()
		if s := f.Section(".gopclntab"); s != nil {
			lines, _ = s.Data() // Without them there is only the guess below.
		}
	} else if f, err := macho.Open(executable); err == nil {
		defer f.Close()
		if s := f.Section("__gopclntab"); s != nil {
			lines, _ = s.Data()
		}
	}
	if table, err := gosym.NewTable(nil, gosym.NewLineTable(lines, 0)); err == nil {
		if main := table.LookupFunc("main.main"); main != nil {
			if file, _, _ := table.PCToLine(main.Entry); filepath.IsAbs(file) {
				return []string{filepath.Dir(file)}
			}
		}
	}
	// It was built with -trimpath.
	path, _ := filepath.EvalSymlinks(executable)
	return []string{".", filepath.Dir(path)}
}
