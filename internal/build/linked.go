package build

import (
	"debug/elf"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"lockstep/internal/lazy"
)

// linkedMark comes between the hash of an executable and that of its shared libraries.
const linkedMark = "+"

// systemRuntime matches the libraries that any two machines have in different releases, and whose meaning a standard fixes.
var systemRuntime = lazy.Compile(`^(ld-.*|libc\.musl-.*|lib(c|m|dl|rt|util|pthread|resolv|gcc_s|stdc\+\+))\.so`)

// linksOf returns the name by which an ELF file is linked to, and those that it needs, but for the system's runtime.
func linksOf(file string) (name string, needed []string) {
	f, err := elf.Open(file)
	if err != nil {
		return "", nil
	}
	defer f.Close()
	// A file with no dynamic section has neither.
	names, _ := f.DynString(elf.DT_SONAME)
	needed, _ = f.ImportedLibraries()
	return append(names, path.Base(file))[0], slices.DeleteFunc(needed, systemRuntime.MatchString)
}

// ownLinked returns linkedMark and a hash of the shared libraries that this process was started with, or "" if it needs none.
func ownLinked(executable string) (string, error) {
	_, needed := linksOf(executable)
	if len(needed) == 0 {
		return "", nil
	}
	mapped, err := mappedLibraries()
	if err != nil {
		return "", err
	}
	sum := xxh3.New()
	for i := 0; i < len(needed); i++ {
		if slices.Index(needed, needed[i]) < i {
			continue
		}
		for _, file := range mapped.filesOf(path.Base(needed[i])) {
			hash, err := Of(file)
			if err != nil {
				return "", err
			}
			fmt.Fprintln(sum, hash)
			_, more := linksOf(file)
			needed = append(needed, more...)
		}
	}
	return linkedMark + digits(sum), nil
}

// libraries are files, each with the name that linksOf gives it.
type libraries struct{ files, names []string }

func mappedLibraries() (l libraries, _ error) {
	maps, err := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		if _, file, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "/"); strings.Contains(path.Base(file), ".so") {
			l.files = append(l.files, "/"+file)
		}
	}
	slices.Sort(l.files)
	l.files = slices.Compact(l.files)
	for _, file := range l.files {
		name, _ := linksOf(file)
		l.names = append(l.names, name)
	}
	return l, err
}

// filesOf returns the library with a name. One that has none of its own, and was reached by a link, may be any.
func (l libraries) filesOf(name string) []string {
	if i := slices.Index(l.names, name); i >= 0 {
		return l.files[i : i+1]
	}
	return slices.DeleteFunc(slices.Clone(l.files), func(file string) bool { return systemRuntime.MatchString(path.Base(file)) })
}
