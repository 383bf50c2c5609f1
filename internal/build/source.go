package build

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"debug/buildinfo"
	"debug/elf"
	"debug/gosym"
	"debug/macho"
	"encoding/json"
	"fmt"
	"io/fs"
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

// ways are the ways in which a worker may be built. A Source is of all of them, so it is the same for each.
var ways = []struct{ processor, cgo, race string }{
	{"amd64", "0", "false"}, {"arm64", "0", "false"}, {"amd64", "1", "false"}, {"arm64", "1", "false"}, {"amd64", "1", "true"},
}

// listed is what go list says of a package.
type listed struct {
	ImportPath, Dir, DefaultGODEBUG string
	Standard, DepOnly               bool
	Module                          struct {
		Dir, GoVersion string
		Main           bool
	}

	GoFiles, SFiles, HFiles, EmbedFiles, SysoFiles, CgoFiles, SwigFiles, SwigCXXFiles []string
	CFiles, CXXFiles, CgoCFLAGS, CgoCPPFLAGS, CgoCXXFLAGS, CgoLDFLAGS, CgoPkgConfig   []string
}

const listedFields = "-json=ImportPath,Dir,DefaultGODEBUG,Standard,DepOnly,Module,GoFiles,SFiles,HFiles,EmbedFiles,SysoFiles,CgoFiles,SwigFiles,SwigCXXFiles," +
	"CFiles,CXXFiles,CgoCFLAGS,CgoCPPFLAGS,CgoCXXFLAGS,CgoLDFLAGS,CgoPkgConfig"

// Source returns the Source of a main package as it is now, if it were built with these flags. It is of
// the files that a worker would be built from and the settings that change their meaning, and of no path.
func (g Go) Source(ctx context.Context, main string, flags ...string) (string, error) {
	source, _, err := g.source(ctx, main, flags)
	return source, err
}

func (g Go) source(ctx context.Context, main string, flags []string) (_ string, installed []string, _ error) {
	s, err := g.settings(ctx, flags)
	if err != nil {
		return "", nil, err
	}
	var files bytes.Buffer
	var program listed
	var callsC bool
	for _, way := range ways {
		worker := Go{g.Directory, append(slices.Clip(g.Env), "GOOS=linux", "GOARCH="+way.processor, "CGO_ENABLED="+way.cgo)}
		listing, err := worker.Run(ctx, slices.Concat([]string{"list", "-e", "-deps", listedFields}, flags,
			[]string{"-race=" + way.race, "-msan=false", "-asan=false", "-buildmode=exe", main})...)
		if err != nil {
			return "", nil, err
		}
		for packages := json.NewDecoder(strings.NewReader(listing)); packages.More(); {
			var p listed
			if err := packages.Decode(&p); err != nil {
				return "", nil, err
			}
			if p.Standard || p.Dir == "" {
				continue
			}
			if !p.DepOnly {
				program = p
			}
			fmt.Fprintf(&files, "%q %q\n%s", p.Module.GoVersion, p.DefaultGODEBUG, s.tools.meaningFor(p))
			names := slices.Concat(p.GoFiles, p.SFiles, p.HFiles, p.EmbedFiles, p.SysoFiles)
			if callers := slices.Concat(p.CgoFiles, p.SwigFiles, p.SwigCXXFiles); len(callers) > 0 {
				names, callsC = slices.Concat(names, callers, p.foreignFiles()), true
				fmt.Fprintf(&files, "%q\n", s.macros)
				if s.cTarget == "linux/"+way.processor {
					installed = append(installed, p.installedFiles(ctx, s.forC)...)
				}
			}
			names = append(names, p.includedFiles()...)
			if p.ImportPath == "lockstep" { // It embeds its tests with its source.
				names = slices.DeleteFunc(names, isTest)
			}
			for _, name := range names {
				path := filepath.Join(p.Dir, name)
				content, err := os.ReadFile(cmp.Or(s.overlay[path], path))
				if err != nil {
					return "", nil, err
				}
				addFile(&files, p.ImportPath+"/"+name, content)
			}
		}
	}
	// The command that stamps a program may be of another release than the library in it, so this form must stay.
	sum := sha256.New()
	fmt.Fprintf(sum, "%q %q %q\n%s", valuesOf("-X", s.tools.given("ldflags", program)),
		valuesOf("-D", s.tools.given("asmflags", program)), s.experiments, files.Bytes())
	if callsC {
		return sourceWithC(digits(sum), s.cTarget, installed), installed, nil
	}
	return digits(sum), nil, nil
}

var include = regexp.MustCompile(`#\s*include\s*"([^"]+)"`)

// includedFiles returns those that a package's assembly includes, by any name and from any directory.
func (p listed) includedFiles() []string {
	names := slices.Clone(p.SFiles)
	for i := 0; i < len(names); i++ {
		text, _ := os.ReadFile(filepath.Join(p.Dir, names[i])) // Source reads it again, and reports a failure.
		for _, line := range include.FindAllSubmatch(text, -1) {
			name := string(line[1])
			if filepath.IsAbs(name) {
				name, _ = filepath.Rel(p.Dir, name) // Both are absolute.
			}
			// One that is not there is Go's own.
			if _, err := os.Stat(filepath.Join(p.Dir, name)); err == nil && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names[len(p.SFiles):]
}

var foreignFile = regexp.MustCompile(`\.([chSsaom]|cc|hh|[ch]pp|[ch]xx|inc|def|[fF]|f90|for)$`)

// foreignFiles returns those of its module that a package may compile, include or link. Go knows only those beside it.
func (p listed) foreignFiles() (names []string) {
	root := cmp.Or(p.Module.Dir, p.Dir)
	_ = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil: // No compiler could read it either.
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case foreignFile.MatchString(name):
			path := filepath.Join(root, name)
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
				name, _ = filepath.Rel(p.Dir, path) // Both are absolute.
				names = append(names, name)
			}
		}
		return nil
	})
	return names
}

// settings are those of a build that change a program as an edit does.
type settings struct {
	tools       toolFlags
	macros      []string // what -D and -U set, for C
	experiments string
	cTarget     string            // the system and processor that C is compiled for, if it is
	forC        []string          // the flags of its compilers and its linker
	overlay     map[string]string // the file that is read in place of another
}

func (g Go) settings(ctx context.Context, flags []string) (s settings, err error) {
	printed, err := g.Run(ctx, "env", "-json", "GOFLAGS", "GOEXPERIMENT", "CGO_CFLAGS", "CGO_CPPFLAGS", "CGO_CXXFLAGS",
		"CGO_LDFLAGS", "CGO_ENABLED", "GOOS", "GOARCH")
	var env map[string]string
	if err = cmp.Or(err, json.Unmarshal([]byte(printed), &env)); err != nil {
		return s, err
	}
	forC := env["CGO_CFLAGS"] + " " + env["CGO_CPPFLAGS"] + " " + env["CGO_CXXFLAGS"]
	s.experiments, s.macros = env["GOEXPERIMENT"], append(valuesOf("-D", forC), valuesOf("-U", forC)...)
	if env["CGO_ENABLED"] == "1" {
		s.cTarget, s.forC = env["GOOS"]+"/"+env["GOARCH"], words(forC+" "+env["CGO_LDFLAGS"])
	}
	for _, flag := range append(words(env["GOFLAGS"]), flags...) {
		switch name, value, _ := strings.Cut(strings.TrimLeft(flag, "-"), "="); name {
		case "ldflags", "asmflags", "gcflags":
			s.tools = append(s.tools, g.parseToolFlag(name, value))
		case "overlay":
			if s.overlay, err = g.readOverlay(value); err != nil {
				return s, err
			}
		}
	}
	return s, nil
}

func (g Go) readOverlay(file string) (map[string]string, error) {
	if file == "" {
		return nil, nil
	}
	absolute := func(path string) string {
		if !filepath.IsAbs(path) {
			path, _ = filepath.Abs(filepath.Join(g.Directory, path)) // Go has just run there.
		}
		return filepath.Clean(path)
	}
	var given struct{ Replace map[string]string }
	text, err := os.ReadFile(absolute(file))
	err = cmp.Or(err, json.Unmarshal(text, &given))
	overlay := map[string]string{}
	for path, other := range given.Replace {
		overlay[absolute(path)] = absolute(other)
	}
	return overlay, err
}

var word = regexp.MustCompile(`'([^']*)'|"([^"]*)"|(\S+)`)

// words splits flags as the go command does: quotes count only around a whole word.
func words(flags string) (all []string) {
	for _, w := range word.FindAllStringSubmatch(flags, -1) {
		all = append(all, w[1]+w[2]+w[3])
	}
	return all
}

// valuesOf returns what a tool's flags give to one of them, in the same word or in the next.
func valuesOf(flag, flags string) (values []string) {
	all := append(words(flags), "")
	for i, w := range all {
		if value, found := strings.CutPrefix(strings.TrimLeft(w, "-"), flag[1:]); found && w[0] == '-' {
			values = append(values, cmp.Or(strings.TrimPrefix(value, "="), all[i+1]))
		}
	}
	return values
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
	var env, tags, compiling []string
	flags, linkings := []string{"-buildvcs=false", "-trimpath=false"}, []string{""}
	for _, s := range info.Settings {
		switch setting := s.Key + "=" + s.Value; {
		case s.Key == "vcs":
			flags = append(flags, "-buildvcs=true")
		case setting == "vcs.modified=false": // Files that have come since, such as the executable itself, would change that.
			env = append(env, "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=status.showUntrackedFiles", "GIT_CONFIG_VALUE_0=no")
		case s.Key == "-tags":
			tags = []string{setting}
		case s.Key == "-asmflags", s.Key == "-gcflags":
			compiling = append(compiling, setting)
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
			chosen := slices.Concat(tags, compiling, []string{"-ldflags=" + linking})
			// The hash comes first, so that an edit in between fails the comparison.
			source, installed, err := g.source(ctx, main, chosen)
			args := slices.Concat(flags, chosen, named)
			// Go's cache misses a change to an installed file, and would give the old executable again.
			if err == nil && g.builds(ctx, id, args) && (!anyIsNewer(installed, executable) || g.builds(ctx, id, slices.Insert(args, 0, "-a"))) {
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
