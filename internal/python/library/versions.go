package library

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"
)

// LookAtInstalled keeps a look at installed libraries, of about 20 ms, from doubling the time of short rounds.
const LookAtInstalled = time.Second

// Versions has a hash of what steps have loaded, or zero for what is not there. A key is a top-level name, the path
// of a file that was loaded otherwise as wire.Escape gives it, or Python.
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
