package python

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lockstep"
	"lockstep/store"
)

// stepsDirectory returns where steps run, or "" for the worker's own directory. If an input is relative, that is the
// directory of the job's command. A node may lack it and still have an input that leads out of it, such as ../tables.
// Its steps then run in a stand-in, from which such a path leads to the same files. remove removes that.
func stepsDirectory(told orders) (directory string, remove func(), err error) {
	if _, err := os.Stat(told.Directory); err == nil || told.Directory == "" {
		return told.Directory, func() {}, nil
	}
	var leading []string
	for _, in := range told.Local {
		for _, url := range in.URLs.unpack() {
			if store.From("/", url) != url && slices.Contains(strings.Split(store.From("/", url), "/"), "..") {
				leading = append(leading, url)
			}
		}
	}
	if len(leading) == 0 { // A step can still read objects, or a list of them, with r.read.
		return "", func() {}, nil
	}
	root, err := os.MkdirTemp("", "lockstep-")
	if err != nil {
		return "", nil, err
	}
	directory, remove = root+told.Directory, func() { _ = os.RemoveAll(root) }
	if err = mirrorAncestors(root, told.Directory); err == nil {
		err = checkReached(directory, told.Directory, leading)
	}
	if err != nil {
		remove()
	}
	return directory, remove, err
}

// mirrorAncestors makes a directory below root, and gives each directory above it links to all else that the real one has.
func mirrorAncestors(root, directory string) error {
	err := errors.Join(os.MkdirAll(root+directory, 0o777), os.Chmod(root+directory, 0o555)) // What a step wrote there would be lost.
	for ; directory != "/"; directory = filepath.Dir(directory) {
		entries, _ := os.ReadDir(filepath.Dir(directory)) // checkReached tells if one that is needed is missing.
		for _, entry := range entries {
			if name := filepath.Join(filepath.Dir(directory), entry.Name()); name != directory {
				err = errors.Join(err, os.Symlink(name, root+name))
			}
		}
	}
	return err
}

// checkReached fails if the worker would count a file as there that a step cannot reach, as with sub/../../tables.
func checkReached(standIn, directory string, urls []string) error {
	for _, url := range urls {
		if above, _, isGlob := store.CutGlob(url); isGlob {
			url = above
		}
		_, unreached := os.Stat(store.From(standIn, url))
		if _, err := os.Stat(store.Absolute(store.From(directory, url))); err == nil && unreached != nil {
			return lockstep.Fatal(fmt.Errorf("a node lacks %s, from which the input %s is reached: give an absolute path", directory, url))
		}
	}
	return nil
}
