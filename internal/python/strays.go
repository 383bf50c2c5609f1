package python

import (
	"cmp"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"lockstep"
	"lockstep/internal/data/text"
	"lockstep/store"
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

// declaredFiles are the local files of some declared URLs.
type declaredFiles struct {
	urls  []string
	files []lockstep.Input
}

// sawStray reports whether something like the inputs may have left their directories since the last call.
func sawStray(job string, d declaredFiles) bool {
	found, isWatched := strayWatches.Load(job)
	if !isWatched { // An earlier coordinator did that.
		return true
	}
	w := found.(*strayWatch)
	gone, isComplete := w.take()
	// Many tools' temporary files have no suffix, and so has a README.
	suffixes, hasFolders := map[string]bool{}, map[string]bool{}
	for _, f := range d.files {
		suffixes[path.Ext(f.Name)] = true
	}
	if len(suffixes) > 1 {
		delete(suffixes, "")
	}
	for directory := range d.directories() {
		hasFolders[path.Dir(directory)] = true
	}
	saw := !isComplete
	for name := range gone {
		folder, isFolder := strings.CutSuffix(name, "/")
		switch {
		case w.before[name] || isTemporary(path.Base(name)):
		case isFolder:
			saw = saw || hasFolders[path.Dir(folder)] || strings.Contains(path.Base(folder), "=")
		default:
			saw = saw || suffixes[path.Ext(name)] && slices.ContainsFunc(d.urls, func(url string) bool {
				url, _ = text.CutOptions(url)
				return wouldHave(url, name)
			})
		}
	}
	if len(gone) > 0 {
		w.before = gone
	}
	return saw
}

// isTemporary knows the names that SQLite, mktemp and Python's tempfile give, and hidden ones. TMPRSS2 is a gene.
var isTemporary = regexp.MustCompile(`^\.|^tmp([a-z0-9_]{8}|[0-9]*)([._-]|$)|-(wal|shm|journal)$`).MatchString

// directories returns those of the files, and those above them as far as an input is searched.
func (d declaredFiles) directories() map[string]bool {
	var roots []string
	for _, url := range d.urls {
		url, _ = text.CutOptions(url)
		if root, _, isGlob := store.CutGlob(url); isGlob {
			url = cmp.Or(root, ".")
		}
		if info, err := os.Stat(store.Absolute(url)); err == nil && info.IsDir() {
			roots = append(roots, store.Canonical(url)+"/")
		}
	}
	all := map[string]bool{}
	for _, f := range d.files {
		for directory := path.Dir(f.Name); path.IsAbs(directory) && !all[directory]; directory = path.Dir(directory) {
			resolved := store.Canonical(directory) + "/"
			if directory != path.Dir(f.Name) && !slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(resolved, root) }) {
				break
			}
			all[directory] = true
		}
	}
	return all
}

// watchForStrays begins to watch a job's directories, unless it does already.
func watchForStrays(job string, d declaredFiles) error {
	if _, isWatched := strayWatches.Load(job); isWatched {
		return nil
	}
	watching, err := watchDepartures(d.directories())
	if err == nil {
		strayWatches.Store(job, &strayWatch{departures: watching})
	}
	return err
}

func stopWatchingForStrays(job string) {
	if w, isWatched := strayWatches.LoadAndDelete(job); isWatched {
		w.(*strayWatch).close()
	}
}
