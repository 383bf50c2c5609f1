// Package build tells whether two processes run the same code. A run accepts only
// workers and coordinators that have the code that it names, or a function that was not
// deployed again would give the answers of the code before an edit.
//
// A user's program is known by the bytes of its executable and shared libraries, and Lockstep's own programs by Lockstep's source.
// This is apart from a program's declared version, which says what may resume a job.
package build

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// ID names some code. A run has either a Library or an Executable, and a process may show both.
type ID struct {
	// Library is a hash of Lockstep's own source. It covers Programs, which are those that come with it.
	Library  string   `json:"library,omitempty"`
	Programs []string `json:"programs,omitempty"`
	// Executable is a hash of an executable. A run's is that of its workers.
	Executable string `json:"executable,omitempty"`
	// Coordinator is a hash of the submitter's executable, if that is for another system or processor than the workers'.
	Coordinator string `json:"coordinator,omitempty"`
}

// Accepts reports whether a worker has the code that id, which is a run's, asks for. The zero ID asks for none.
func (id ID) Accepts(process ID) bool {
	if id.Library != "" {
		lacks := func(program string) bool { return !slices.Contains(process.Programs, program) }
		return id.Library == process.Library && !slices.ContainsFunc(id.Programs, lacks)
	}
	// A submitter cannot know the shared libraries of an executable for another kind of machine.
	alone, _, _ := strings.Cut(process.Executable, linkedMark)
	return id.Executable == "" || id.Executable == process.Executable || id.Executable == alone
}

// AcceptsCoordinator is Accepts for a coordinator or a standby, which may have either executable.
func (id ID) AcceptsCoordinator(process ID) bool {
	return id.Accepts(process) || id.Coordinator != "" && id.Coordinator == process.Executable
}

// Version is the version of a program that declares none.
func (id ID) Version() string { return id.Library + id.Executable + id.Coordinator }

// Showing returns what this process, whose ID this is, shows to a run. Only if the run asks
// for an executable does it read its own, since that delays a worker's start.
func (id ID) Showing(executable bool) ID {
	if executable {
		id.Executable, _ = Own() // What it cannot read, it cannot show.
	}
	return id
}

// Own returns the hash of this process's executable and, on Linux, of its shared libraries.
var Own = sync.OnceValues(func() (string, error) {
	if runtime.GOOS == "linux" {
		const executable = "/proc/self/exe" // It still leads there once the file has been replaced.
		hash, err := Of(executable)
		linked, linkedErr := ownLinked(executable)
		return hash + linked, errors.Join(err, linkedErr)
	}
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	return Of(path)
})

// Of returns the hash of an executable.
func Of(executable string) (string, error) {
	f, err := os.Open(executable)
	if err != nil {
		return "", err
	}
	defer f.Close()
	sum := xxh3.New()
	_, err = io.Copy(sum, f)
	return digits(sum), err
}

// OfLibrary returns the Library for Lockstep's source, whose tests do not count.
func OfLibrary(source fs.FS) (string, error) {
	sum, file, buffer := xxh3.New(), xxh3.New(), make([]byte, 32<<10)
	err := fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasSuffix(name, "_test.go") {
			return err
		}
		f, err := source.Open(name) // Every process does this, and copies of all files would be megabytes of garbage.
		if err != nil {
			return err
		}
		defer f.Close()
		file.Reset()
		_, err = io.CopyBuffer(file, f, buffer)
		fmt.Fprintf(sum, "%q %x\n", name, file.Sum128().Bytes())
		return err
	})
	return digits(sum), err
}

func digits(sum *xxh3.Hasher) string { return fmt.Sprintf("%x", sum.Sum128().Bytes()) }
