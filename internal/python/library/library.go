// Package library tells which versions of its libraries a Python program would import on this machine.
//
// A library is whatever Python would load for a top-level name, however it was installed. Python says where that is.
// Its files' bytes are its version, so installing the same again changes nothing. Its source is searched for further
// names, and never run. journal/what-makes-the-same-job.md has the alternatives.
package library

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"lockstep/store"
)

// readAtOnce is how many files are looked at together.
const readAtOnce = 16

// Program is what is known of the program that imports the libraries.
type Program struct {
	// Imports are the top-level names that it may import.
	Imports []string
	// Home is its directory, if it is on this machine. Own are its files, which are no library's.
	Home string
	Own  []string
}

// Set is a program's libraries.
type Set struct {
	// Python is the interpreter's version, which stands for the standard library.
	Python string
	// Versions has a hash of each library, by its place: a directory or a file.
	Versions map[string]uint64
	// Stamps has what Stamp would have said of each before it was read.
	Stamps map[string]uint64
	// Writes is like the sum of those, but stays the same if a file only gains or loses a further name.
	Writes uint64
}

// Hash is equal for sets with the same libraries in the same places.
func (s Set) Hash() string { return store.Hash(fmt.Append(nil, s.Python, s.Versions)) }

// Find returns what a program may import, and what that may import in turn.
func Find(ctx context.Context, p Program) (Set, error) {
	python, err := startLocator(ctx, p.Home)
	if err != nil {
		return Set{}, err
	}
	defer python.stop()
	s := Set{Python: python.Version, Versions: map[string]uint64{}, Stamps: map[string]uint64{}}
	// Each name comes with whether it may be beside the program. One that only an installed library has does not mean the user's setup.py.
	wanted := map[string]bool{"sitecustomize": false, "usercustomize": false}
	// The package lockstep comes with the worker. Looking for distutils or pip makes setuptools run, and change the path.
	asked := map[string]bool{"lockstep": true, "__main__": true, "distutils": true, "pip": true}
	for _, name := range p.Imports {
		wanted[name] = true
	}
	for {
		maps.DeleteFunc(wanted, func(name string, near bool) bool { was, is := asked[name]; return is && (was || !near) })
		if len(wanted) == 0 {
			return s, nil
		}
		maps.Copy(asked, wanted)
		located, err := python.locate(slices.Sorted(maps.Keys(wanted)))
		if err != nil {
			return Set{}, err
		}
		var places []string
		for name, found := range located {
			places = append(places, slices.DeleteFunc(found, func(place string) bool {
				return filepath.Dir(place) == p.Home && !wanted[name] || s.Versions[place] != 0 ||
					slices.ContainsFunc(p.Own, func(file string) bool { return strings.HasPrefix(file+"/", place+"/") })
			})...)
		}
		slices.Sort(places)
		if wanted, err = s.add(ctx, slices.Compact(places)); err != nil {
			return Set{}, err
		}
	}
}

// IsInstalled reports whether a library's place is one that an installer writes to, and people seldom do.
func IsInstalled(place string) bool {
	return strings.Contains(place, "/site-packages/") || strings.Contains(place, "/dist-packages/")
}

// add takes in the libraries at some places, and returns what they may import. A folder with no code is none.
func (s *Set) add(ctx context.Context, places []string) (map[string]bool, error) {
	read, err := readAll(ctx, places, readAtOnce)
	wanted := map[string]bool{}
	for place, l := range read {
		s.Versions[place], s.Stamps[place] = l.Version, l.Stamp
		s.Writes += l.writes
		for name := range l.Imports {
			wanted[name] = wanted[name] || !IsInstalled(place)
		}
	}
	return wanted, err
}

// Stamp returns the sum of the libraries' stamps, which changes whenever a file of theirs is written, added or removed. It reads none.
func Stamp(ctx context.Context, places []string) (uint64, error) {
	var sum atomic.Uint64
	err := eachFile(ctx, places, readAtOnce, func(_, file string, info fs.FileInfo) error {
		sum.Add(stampOf(file, info))
		return nil
	})
	return sum.Load(), err
}

// LastWritten returns the libraries' file that was changed last.
func LastWritten(ctx context.Context, places []string) (last string) {
	var mu sync.Mutex
	var latest int64
	_ = eachFile(ctx, places, readAtOnce, func(_, file string, info fs.FileInfo) error { // It only helps a message.
		mu.Lock()
		defer mu.Unlock()
		if at := store.ChangeTime(info); at > latest {
			latest, last = at, file
		}
		return nil
	})
	return last
}

// stampOf has the size for a link that is turned to another file of an image, in which all have one time.
func stampOf(file string, info fs.FileInfo) uint64 {
	return xxh3.HashStringSeed(file, uint64(store.ChangeTime(info)+info.Size()))
}

// writesOf is a file's part of Set.Writes. uv and conda share files among environments by hard links, so making or
// removing any of those sets the change times in all. Such a file shows a write by its own time, and a replacement by its directory's.
func writesOf(file string, info fs.FileInfo) uint64 {
	if info.Sys().(*syscall.Stat_t).Nlink > 1 {
		if above, err := os.Stat(filepath.Dir(file)); err == nil {
			return stampOf(file, above) + uint64(info.ModTime().UnixNano())
		}
	}
	return stampOf(file, info)
}

// eachFile visits the libraries' files, several at once.
func eachFile(ctx context.Context, places []string, atOnce int, visit func(place, file string, info fs.FileInfo) error) error {
	var walks sync.WaitGroup
	visits, visiting := errgroup.WithContext(ctx)
	visits.SetLimit(atOnce)
	for _, place := range places {
		walks.Go(func() {
			root, name := filepath.Split(place)
			files := []string{name}
			if info, err := os.Stat(place); err == nil && info.IsDir() {
				if files = Files(Dir(root), name); !IsPackage(Dir(root), name) { // A mere folder may hold anything.
					files = slices.DeleteFunc(files, func(file string) bool { return !IsCode(file) })
				}
			}
			for _, file := range files {
				visits.Go(func() error {
					info, err := os.Stat(root + file)
					if err != nil || visiting.Err() != nil {
						return visiting.Err() // A file that has gone cannot be imported.
					}
					return visit(place, root+file, info)
				})
			}
		})
	}
	walks.Wait()
	return visits.Wait()
}
