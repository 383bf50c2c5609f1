// Package build tells whether two processes run the same code. A run accepts only
// workers and coordinators that have the code that it names, or a function that was not
// deployed again would give the answers of the code before an edit.
//
// A user's program is known by the bytes of its executable and shared libraries, and Lockstep's own programs by Lockstep's source.
// This is apart from a program's declared version, which says what may resume a job.
package build

import (
	"bytes"
	"cmp"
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
	h := sourceHasher{source: source, sum: xxh3.New()}
	err := h.addDirectory("")
	return digits(h.sum), err
}

// Every process hashes a thousand files as it starts. So a sourceHasher has one buffer for
// all, and does without fs.WalkDir and package fmt, which took a third of the time.
type sourceHasher struct {
	source fs.FS
	sum    *xxh3.Hasher
	text   bytes.Buffer
}

// addDirectory adds the files below a prefix, which is empty or ends with a slash.
func (h *sourceHasher) addDirectory(prefix string) error {
	entries, err := fs.ReadDir(h.source, cmp.Or(strings.TrimSuffix(prefix, "/"), "."))
	for i := 0; i < len(entries) && err == nil; i++ {
		if name := entries[i].Name(); entries[i].IsDir() {
			err = h.addDirectory(prefix + name + "/")
		} else if !strings.HasSuffix(name, "_test.go") {
			err = h.addFile(prefix + name)
		}
	}
	return err
}

func (h *sourceHasher) addFile(name string) error {
	f, err := h.source.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	h.text.Reset()
	h.text.WriteString(name)
	h.text.WriteByte(0)
	_, err = h.text.ReadFrom(f)
	hash := xxh3.Hash128(h.text.Bytes()).Bytes()
	_, _ = h.sum.Write(hash[:])
	return err
}

func digits(sum *xxh3.Hasher) string { return fmt.Sprintf("%x", sum.Sum128().Bytes()) }
