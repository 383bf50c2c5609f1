// Package build tells whether two processes run the same code. A run accepts only
// workers and coordinators that have its submitter's, or a function that was not
// deployed again would give the answers of the code before an edit.
//
// This is apart from a program's declared version, which says what may resume a job.
package build

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// ID has up to three names for some code. A process shows all that it has, and
// a run keeps those that cover the whole of its program.
type ID struct {
	// Library is a hash of Lockstep's own source. It covers Programs, which are those that come with it.
	Library  string   `json:"library,omitempty"`
	Programs []string `json:"programs,omitempty"`
	// Executable is the same only for copies of one executable.
	Executable string `json:"executable,omitempty"`
	// Source is a hash of all that the executable was built from, and the same for any processor, but see sourceWithC.
	// The Go toolchain records no such thing, so it is known only from Stamp or FindSource.
	Source string `json:"source,omitempty"`
}

// Accepts reports whether a process has the code that id, which is a run's, asks for. The zero ID asks for none.
func (id ID) Accepts(process ID) bool {
	lacks := func(program string) bool { return !slices.Contains(process.Programs, program) }
	return id.IsZero() ||
		id.Library != "" && id.Library == process.Library && !slices.ContainsFunc(id.Programs, lacks) ||
		id.Executable != "" && id.Executable == process.Executable ||
		id.Source != "" && sameSource(id.Source, process.Source)
}

// IsZero reports whether the ID has no name at all.
func (id ID) IsZero() bool { return id.Library == "" && id.Executable == "" && id.Source == "" }

// Self returns a path to this process's executable. On Linux it still leads there once the file has been replaced.
func Self() string {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe"
	}
	path, _ := os.Executable() // Whoever opens it gets an error.
	return path
}

// The linker's build ID is near the start of an executable, and ends in a hash of the
// whole. Reading that saves a worker, which is in a hurry, from reading all the rest.
var linkerID = regexp.MustCompile(`[\w-]{20}(/[\w-]{20}){3}`)

const linkerIDWithin = 32 << 10

// A stamp is these words and a Source, at the end of an executable.
const stampWords, hashDigits = "\nlockstep source ", 32

// Of returns an executable's ID, but for its Library, which only its own process can tell.
func Of(executable string) (ID, error) {
	f, err := os.Open(executable)
	if err != nil {
		return ID{}, err
	}
	defer f.Close()
	head, tail := make([]byte, linkerIDWithin), make([]byte, len(stampWords)+hashDigits)
	if _, err := f.ReadAt(head, 0); err != nil && !errors.Is(err, io.EOF) {
		return ID{}, err
	}
	size, err := f.Seek(0, io.SeekEnd)
	if err == nil && size > int64(len(tail)) {
		_, err = f.ReadAt(tail, size-int64(len(tail)))
	}
	id := ID{Executable: string(linkerID.Find(head))}
	if source, stamped := bytes.CutPrefix(tail, []byte(stampWords)); stamped {
		id.Source, size = string(source), size-int64(len(tail))
	}
	if err == nil && id.Executable == "" {
		sum := sha256.New()
		_, err = io.Copy(sum, io.NewSectionReader(f, 0, size))
		id.Executable = digits(sum)
	}
	return id, err
}

// sourceVariable is how a lab host, which cannot stamp its workers' executable, tells them its Source.
const sourceVariable = "LOCKSTEP_BUILD"

// Setting returns the entry for an environment that gives this ID's Source to its Executable, and to no other.
func (id ID) Setting() string { return sourceVariable + "=" + id.Executable + " " + id.Source }

// Own returns the ID of this process's executable. What it cannot read, it cannot show.
func Own() ID {
	id, _ := Of(Self())
	if source, told := strings.CutPrefix(os.Getenv(sourceVariable), id.Executable+" "); told && id.Source == "" {
		id.Source = source
	}
	return id
}

// Stamp returns what to append to an executable for Linux, so that its ID has a Source.
func Stamp(source string) []byte { return []byte(stampWords + source) }

// OfLibrary returns the Library for Lockstep's source.
func OfLibrary(source fs.FS) (string, error) {
	sum := sha256.New()
	err := fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || isTest(name) {
			return err
		}
		content, err := fs.ReadFile(source, name)
		addFile(sum, name, content)
		return err
	})
	return digits(sum), err
}

func isTest(name string) bool { return strings.HasSuffix(name, "_test.go") }

func addFile(sum io.Writer, name string, content []byte) {
	fmt.Fprintf(sum, "%q %x\n", name, xxh3.Hash128(content).Bytes())
}

func digits(sum hash.Hash) string { return fmt.Sprintf("%x", sum.Sum(nil))[:hashDigits] }
