package python

import (
	"path"
	"strings"
	"sync"

	"lockstep"
)

// A directory's times say that a file has come and gone, but not which. Where temporary files do so in every attempt,
// the coordinator asks its kernel for the names, so that they hide no stray file that a step would take for an input.

// strayWatches has a *strayWatch for each job that has such a directory, by its location.
var strayWatches sync.Map

type strayWatch struct {
	*departures
	// before has the files that came and went in the last attempt that had any. One that does so again is temporary.
	before map[string]bool
}

// sawStray reports whether a file like the inputs beside it may have left their directory since the last call.
func sawStray(job string, files []lockstep.Input) bool {
	found, isWatched := strayWatches.Load(job)
	if !isWatched { // An earlier coordinator did that.
		return true
	}
	w := found.(*strayWatch)
	gone, isComplete := w.take()
	kindOf := func(file string) [2]string { return [2]string{path.Dir(file), path.Ext(file)} }
	kinds := map[[2]string]bool{}
	for _, f := range files {
		kinds[kindOf(f.Name)] = true
	}
	saw := !isComplete
	for file := range gone {
		saw = saw || kinds[kindOf(file)] && !w.before[file] && !isTemporary(path.Base(file))
	}
	if len(gone) > 0 {
		w.before = gone
	}
	return saw
}

// isTemporary knows the names that SQLite and Python's tempfile give, and hidden ones.
func isTemporary(name string) bool {
	return strings.HasPrefix(name, ".") || strings.HasPrefix(name, "tmp") && path.Ext(name) == "" ||
		strings.HasSuffix(name, "-wal") || strings.HasSuffix(name, "-shm") || strings.HasSuffix(name, "-journal")
}

// watchForStrays begins to watch the directories of a job's local files, unless it does already.
func watchForStrays(job string, files []lockstep.Input) error {
	if _, isWatched := strayWatches.Load(job); isWatched {
		return nil
	}
	directories := map[string]bool{}
	for _, f := range files {
		if path.IsAbs(f.Name) {
			directories[path.Dir(f.Name)] = true
		}
	}
	d, err := watchDepartures(directories)
	if err == nil {
		strayWatches.Store(job, &strayWatch{departures: d})
	}
	return err
}

func stopWatchingForStrays(job string) {
	if w, isWatched := strayWatches.LoadAndDelete(job); isWatched {
		w.(*strayWatch).close()
	}
}
