package build

import (
	"fmt"
	"go/version"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// toolFlag is one -ldflags, -asmflags or -gcflags of a build.
type toolFlag struct {
	name, flags string
	// pattern names the packages that it is for, by directory if it is absolute. Without one it is for the main package.
	pattern string
}

func (g Go) parseToolFlag(name, value string) toolFlag {
	if value = strings.TrimSpace(value); value == "" || value[0] == '-' {
		return toolFlag{name: name, flags: value}
	}
	pattern, flags, _ := strings.Cut(value, "=")
	pattern = strings.TrimSpace(pattern)
	if first, _, _ := strings.Cut(pattern, "/"); first == "." || first == ".." {
		pattern, _ = filepath.Abs(filepath.Join(g.Directory, pattern)) // Go has just run there.
	}
	return toolFlag{name, flags, pattern}
}

// isFor follows "go help packages".
func (f toolFlag) isFor(p listed) bool {
	name := p.ImportPath
	switch {
	case f.pattern == "":
		return !p.DepOnly
	case f.pattern == "all", f.pattern == "work" && p.Module.Main:
		return true
	case filepath.IsAbs(f.pattern):
		name = p.Dir
	}
	pattern, below := strings.CutSuffix(f.pattern, "/...")
	expression := strings.ReplaceAll(regexp.QuoteMeta(pattern), `\.\.\.`, ".*")
	if below {
		expression += "(/.*)?"
	}
	matches, _ := regexp.MatchString("^"+expression+"$", name) // All else is quoted.
	return matches
}

type toolFlags []toolFlag

// given returns a tool's flags for a package. The last that is for it counts.
func (all toolFlags) given(name string, p listed) (flags string) {
	for _, f := range all {
		switch {
		case f.name != name:
		case !p.DepOnly && (f.pattern == "tool" || f.pattern == "command-line-arguments"):
			// It may name the main package or not, so the earlier one may count too. FindSource repeats the last.
			flags = strings.TrimSuffix(flags, " "+f.flags) + " " + f.flags
		case f.isFor(p):
			flags = f.flags
		}
	}
	return flags
}

var loopDebugging = regexp.MustCompile(`loopvar\w*=\w+`)

// loops says which of a package's loops share their variables, as all did before Go 1.22. The compiler's other flags,
// such as a debugger's -N -l, leave a program its meaning, and rightly differ between a submitter and its function.
func loops(p listed, flags string) []string {
	languages := append([]string{"go" + p.Module.GoVersion}, valuesOf("-lang", flags)...)
	if version.Compare(languages[len(languages)-1], "go1.22") >= 0 {
		return nil
	}
	return append(loopDebugging.FindAllString(flags, -1), "shared")
}

// meaningFor returns lines for the flags that change how a package is assembled or compiled, as an edit does. Most have none.
func (all toolFlags) meaningFor(p listed) (lines string) {
	if set := valuesOf("-D", all.given("asmflags", p)); p.DepOnly && len(p.SFiles) > 0 && set != nil {
		lines += fmt.Sprintf("assembled %q\n", set)
	}
	if shared := loops(p, all.given("gcflags", p)); !slices.Equal(shared, loops(p, "")) {
		lines += fmt.Sprintf("loops %q\n", shared)
	}
	return lines
}
