package library

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/proto/wire"
)

// LookAtInstalled keeps a look at installed libraries, of about 20 ms, from doubling the time of short rounds.
const LookAtInstalled = time.Second

// Versions has a hash of what steps have loaded, or zero for what is not there. A key is a top-level name, the path
// of a file that was loaded otherwise as wire.Escape gives it, Python, or a VariableKey.
// The hash does not depend on where a name leads.
type Versions map[string]uint64

// Python is the key of the interpreter, which stands for the standard library.
const Python = "Python itself"

// PythonVersion is given sys.version.
func PythonVersion(text string) uint64 { return xxh3.HashString(text) }

// A Reader gives a worker the Versions after each of its steps. The zero value is ready.
type Reader struct {
	read   map[string]*reading
	looked time.Time
}

// Versions is given the places of each key. It opens one file at a time, since a full mesh leaves few descriptors.
func (r *Reader) Versions(ctx context.Context, located map[string][]string) (Versions, error) {
	thorough := time.Since(r.looked) > LookAtInstalled
	versions, read := Versions{}, map[string]*reading{}
	for key, places := range located {
		versions[key] = 0
		for _, place := range places {
			now, err := r.reading(ctx, place, thorough)
			if err != nil {
				return nil, err
			}
			if read[place] = now; now != nil {
				versions[key] += now.Version
			}
		}
	}
	if r.read = read; thorough {
		r.looked = time.Now()
	}
	return versions, nil
}

func (r *Reader) reading(ctx context.Context, place string, thorough bool) (*reading, error) {
	if last := r.read[place]; last != nil {
		if !thorough && IsInstalled(place) {
			return last, nil
		}
		if stamp, err := Stamp(ctx, []string{place}); err != nil || stamp == last.Stamp {
			return last, err
		}
	}
	read, err := readAll(ctx, []string{place}, 1)
	return read[place], err
}

// A Question asks a machine for its Versions of some keys.
type Question struct {
	// Home is the program's directory, as wire.Escape gives it.
	Home string
	Keys []string
	// Salt is for the versions of variables.
	Salt string
	// Directory, escaped like Home, and Threads are those that a step's Python is started with. Its script may make variables of them.
	Directory string
	Threads   int
}

// Answer returns this machine's.
func (q Question) Answer(ctx context.Context) (Versions, error) {
	python, err := startLocator(ctx, wire.Unescape(q.Home), wire.Unescape(q.Directory), q.Threads)
	if err != nil {
		return nil, err
	}
	defer python.stop()
	answer, located := Versions{}, map[string][]string{}
	var names, variables []string
	for _, key := range q.Keys {
		switch variable, isVariable := strings.CutPrefix(key, VariableKey("")); {
		case key == Python:
			answer[key] = PythonVersion(python.Version)
		case isVariable:
			variables = append(variables, variable)
		case filepath.IsAbs(wire.Unescape(key)):
			located[key] = []string{wire.Unescape(key)}
		default:
			names = append(names, key)
		}
	}
	named, err := python.locate(names)
	if err != nil {
		return nil, err
	}
	maps.Copy(located, named)
	libraries, err := new(Reader).Versions(ctx, located)
	if err != nil {
		return nil, err
	}
	steady, err := q.steadyVariables(ctx, python.Environ, variables)
	maps.Copy(answer, libraries)
	maps.Copy(answer, steady)
	return answer, err
}

// steadyVariables returns the versions of some variables of a Python, but for those that its script sets anew at each start.
func (q Question) steadyVariables(ctx context.Context, first Environ, names []string) (Versions, error) {
	second, versions := first, Versions{}
	if slices.ContainsFunc(names, func(name string) bool { return first[name] != os.Getenv(name) }) {
		python, err := startLocator(ctx, "", wire.Unescape(q.Directory), q.Threads)
		if err != nil {
			return nil, err
		}
		python.stop()
		second = python.Environ
	}
	for _, name := range names {
		if first[name] == second[name] {
			versions[VariableKey(name)] = first.Version(q.Salt, name)
		}
	}
	return versions, nil
}

// Workers returns the answers of the machines that run a job's workers. There may be none, and one may lack keys that it cannot tell.
type Workers func(context.Context, Question) []Versions

type workersKey struct{}

// WithWorkers gives a coordinator's program the way to its Workers.
func WithWorkers(ctx context.Context, w Workers) context.Context {
	return context.WithValue(ctx, workersKey{}, w)
}

// AskWorkers asks the context's Workers. A submitter has none, and answers itself if they are near.
func (q Question) AskWorkers(ctx context.Context, near bool) []Versions {
	if ask, has := ctx.Value(workersKey{}).(Workers); has {
		return ask(ctx, q)
	}
	if near {
		if answer, err := q.Answer(ctx); err == nil {
			return []Versions{answer}
		}
	}
	return nil
}
