// Dilate writes the overlay with which `go build -overlay` turns any version of lockstep into the model of the main job.
//
//	dilate [-shrink N] [-workers N] SOURCE OUT
//
// It reads the tree SOURCE, and writes OUT/overlay.json with the changed files beside it. A program that is built
// with it has sizes and rates that are so many times smaller (sizes.go). With DILATE=FACTOR,UNIX-SECOND in its environment,
// its clocks have also been slower by the factor since that second (clock.go). journal/the-model.md says why.
//
// Code is found by its names and not by its files, which may therefore move. A rule that finds nothing is an error.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"go/build"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

func main() {
	shrink := flag.Int("shrink", 16, "how many times fewer rows a worker has than in the main job")
	workers := flag.Int("workers", 64, "how many workers stand for the main job's 1,000")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() != 2 || *shrink < 1 || *shrink&(*shrink-1) != 0 {
		log.Fatal("usage: dilate [-shrink POWER-OF-TWO] [-workers N] SOURCE OUT")
	}
	if err := run(flag.Arg(0), flag.Arg(1), *shrink, *workers); err != nil {
		log.Fatalf("The model of the main job does not apply to %s. Change these rules of bench/dilate to follow the code:\n%v", flag.Arg(0), err)
	}
}

func run(source, out string, shrink, workers int) error {
	product, err := readProduct(source)
	if err != nil {
		return err
	}
	library, err := readFiles(filepath.Join(build.Default.GOROOT, "src"), libraryFiles)
	if err != nil {
		return err
	}
	if err := errors.Join(library.apply(libraryEdits), product.apply(labEdits), product.apply(platformEdits(shrink)), product.scale(shrink, workers)); err != nil {
		return err
	}
	return writeOverlay(out, slices.Concat(product, library))
}

type file struct {
	path, text string
	changed    bool
}

type tree []*file

// readProduct reads the files of a checkout that can be part of the command.
func readProduct(root string) (tree, error) {
	var names []string
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (slices.Contains([]string{".git", "bench", "build", "examples", "test"}, name) || entry.Name() == "testdata"):
			return fs.SkipDir
		case strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go"):
			names = append(names, name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return readFiles(root, names)
}

func readFiles(root string, names []string) (t tree, err error) {
	if root, err = filepath.Abs(root); err != nil {
		return nil, err
	}
	for _, name := range names {
		path := filepath.Join(root, name)
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		t = append(t, &file{path: path, text: string(text)})
	}
	return t, nil
}

// An edit replaces the one match that a regular expression has in a tree. ${0} stands for that match.
type edit struct{ find, put string }

// begin makes the function with some heading begin with a statement.
func begin(heading, statement string) edit {
	return edit{heading + `.* \{\n`, "${0}" + statement + "\n"}
}

func (t tree) apply(edits []edit) (err error) {
	for _, e := range edits {
		pattern, matches := regexp.MustCompile(e.find), 0
		for _, f := range t {
			if n := len(pattern.FindAllStringIndex(f.text, -1)); n > 0 {
				f.text, f.changed, matches = pattern.ReplaceAllString(f.text, e.put), true, matches+n
			}
		}
		if matches != 1 {
			err = errors.Join(err, fmt.Errorf("`%s` should match once, and matches %d times", e.find, matches))
		}
	}
	return err
}

func writeOverlay(out string, t tree) error {
	out, err := filepath.Abs(out)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(out, 0o777); err != nil {
		return err
	}
	replace := map[string]string{}
	for _, f := range t {
		if f.changed {
			replace[f.path] = filepath.Join(out, fmt.Sprintf("%d-%s.txt", len(replace), filepath.Base(f.path)))
			if err := os.WriteFile(replace[f.path], []byte(f.text), 0o666); err != nil {
				return err
			}
		}
	}
	text, err := json.MarshalIndent(map[string]any{"Replace": replace}, "", "\t")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(out, "overlay.json"), text, 0o666)
}
