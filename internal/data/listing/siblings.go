package listing

import (
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lockstep/store"
)

// FromSiblings yields some tables as they are, and then as a command would name the same files from a directory beside this process's.
// A deployment gives each release such a directory, with links to the data that they share. A relative path then has
// another absolute name after each deployment, and its job should stay the same.
func FromSiblings(tables []Source) iter.Seq[[]Source] {
	return func(yield func([]Source) bool) {
		here, err := syscall.Getwd()
		if !yield(tables) || err != nil {
			return
		}
		links := linksUsed(here, tables)
		if len(links) == 0 || !isPlain(here) {
			return
		}
		siblings, _ := os.ReadDir(filepath.Dir(here)) // Without them, an earlier job counts as another.
		for _, sibling := range siblings {
			there := filepath.Join(filepath.Dir(here), sibling.Name())
			differs := func(link string) bool { return store.Canonical(here+"/"+link) != store.Canonical(there+"/"+link) }
			if there != here && isPlain(there) && !slices.ContainsFunc(links, differs) && !yield(moved(tables, here, there)) {
				return
			}
		}
	}
}

// isPlain reports whether a directory's name is neither a partition's nor a glob.
func isPlain(directory string) bool {
	return !strings.ContainsAny(filepath.Base(directory), "="+store.Wildcards)
}

// linksUsed returns the entries of a directory through which some tables are reached, or none unless all of those are symbolic links.
func linksUsed(directory string, tables []Source) (links []string) {
	for _, t := range tables {
		for _, line := range slices.Concat([]string{t.URL}, t.List) {
			url, _, _ := strings.Cut(line, "\t")
			below, inside := strings.CutPrefix(url, directory+"/")
			if first, _, _ := strings.Cut(below, "/"); inside && !slices.Contains(links, first) {
				if _, err := os.Readlink(directory + "/" + first); err != nil {
					return nil
				}
				links = append(links, first)
			}
		}
	}
	return links
}

func moved(tables []Source, from, to string) (all []Source) {
	move := func(url string) string {
		if below, inside := strings.CutPrefix(url, from+"/"); inside {
			return to + "/" + below
		}
		return url
	}
	for _, t := range tables {
		t.URL, t.List = move(t.URL), slices.Clone(t.List)
		for i, line := range t.List {
			t.List[i] = move(line)
		}
		all = append(all, t)
	}
	return all
}
