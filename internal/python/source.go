package python

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"lockstep/internal/lazy"
	"lockstep/internal/proto/control"
	"lockstep/internal/python/library"
	"lockstep/python"
	"lockstep/store"
)

// Source is a program's code. It travels with the job, so every worker runs the same,
// wherever it is and whatever is edited meanwhile.
type Source struct {
	// Main is the module that has the step.
	Main    string
	Modules map[string]Module
	// Pinned has the SHA-256, by path, of the files that it may load and that do not travel, being
	// data or only perhaps needed. They are a part of the job too, and a step cannot open one that has changed.
	Pinned map[string]string `json:",omitempty"`
	// Imports are the top-level names that all those may import. The ones that lead elsewhere are its libraries.
	Imports []string `json:",omitempty"`
	// Inputs are the URLs that the program declares.
	Inputs []string
}

// Module is one file of a Source.
type Module struct {
	Path   string
	Source []byte
}

// To find a module too many does little harm, but a string may name any folder of the machine.
var (
	otherPath   = lazy.Compile(`sys\.path\b|addsitedir`)
	packageData = lazy.Compile(`resources|pkgutil|__file__|__path__`)
	quoted      = lazy.Compile(`['"}]([\pL\pN_./-]+)['"]`)
)

// mostPinned bounds the job's arguments. More files are pinned as one, which tells two jobs apart but is not checked in a step.
const mostPinned = 1000

// readSource returns a program, with the modules and packages beside it that it imports, directly or not.
func readSource(file string) (Source, error) {
	file = store.Absolute(file)
	// It is not __main__, so it may submit itself. Under its file's name it could hide a library.
	f := finder{Source: Source{Main: "__program__", Modules: map[string]Module{}, Pinned: map[string]string{}}, home: filepath.Dir(file)}
	f.roots, f.words, f.seen = []string{f.home}, map[string]bool{}, map[string]bool{}
	f.add(file, f.Main)
	// Only now is all that travels known, which must not be pinned instead.
	for done := 0; done != len(f.seen)+len(f.roots); {
		done = len(f.seen) + len(f.roots)
		f.pinOthers()
	}
	if len(f.Pinned) > mostPinned {
		f.Pinned = map[string]string{f.home: store.Hash(fmt.Append(nil, f.Pinned))}
	}
	f.Imports = slices.Compact(slices.Sorted(slices.Values(f.wanted)))
	return f.Source, f.err
}

// finder gathers a Source.
type finder struct {
	Source
	home string
	// roots are the directories in which the program may look for modules, and wanted the names that it may look for.
	// If it computes its imports, it may also look for the words in its strings.
	roots, wanted       []string
	words               map[string]bool
	seen                map[string]bool // by path, and by a root's path and a name
	computes, readsData bool
	err                 error
}

// note keeps an error that may pass, which does not say that a module is absent. It returns err.
func (f *finder) note(err error) error {
	if control.MayPass(err) {
		f.err = cmp.Or(f.err, err)
	}
	return err
}

func (f *finder) dir(root string) fs.FS { return notingDir{library.Dir(root), f} }

// notingDir gives its errors to a finder.
type notingDir struct {
	library.Dir
	finder *finder
}

func (d notingDir) Stat(name string) (fs.FileInfo, error) {
	info, err := d.Dir.Stat(name)
	return info, d.finder.note(err)
}

func (d notingDir) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(d.Dir, name)
	return entries, d.finder.note(err)
}

// add carries a file as a module, and what it imports. With no name for it, it only pins it.
func (f *finder) add(file, name string) {
	_, carried := f.Modules[name]
	if carried || name == "" && f.seen[file] {
		return
	}
	f.seen[file] = true
	if name == "" {
		f.pin(file)
	}
	if name != f.Main && path.Ext(file) != ".py" {
		return
	}
	content, err := os.ReadFile(file)
	if err = f.note(err); name != "" {
		f.Modules[name], f.err = Module{file, content}, cmp.Or(f.err, err)
	}
	text := string(content)
	imported := f.scan(text)
	if name != "" {
		f.scanStrings(text, filepath.Dir(file))
	} else if _, computes := library.Imports(text); computes { // What is only pinned may be a whole library, whose folders would lead ever further.
		f.scanWords(text)
	}
	f.wanted = append(f.wanted, imported...)
	for _, top := range imported {
		if name == "" || f.seen[f.home+" "+top] {
			continue
		}
		f.seen[f.home+" "+top] = true
		for _, found := range library.Files(f.dir(f.home), top) {
			if path.Ext(found) == ".py" {
				f.add(filepath.Join(f.home, found), moduleName(found))
			}
		}
	}
}

// scan returns the top-level names that a module imports, and notes its other ways to load files.
func (f *finder) scan(text string) []string {
	imported, computes := library.Imports(text)
	f.readsData, f.computes = f.readsData || packageData.MatchString(text), f.computes || computes
	return imported
}

func (f *finder) scanWords(text string) {
	for _, word := range library.Words(text) {
		f.words[word] = true
	}
}

// scanStrings notes the words in the strings of a module in a directory, and the folders that it may add to sys.path.
func (f *finder) scanStrings(text, directory string) {
	if f.scanWords(text); !otherPath.MatchString(text) {
		return
	}
	f.addRoot(filepath.Dir(directory))
	for _, match := range quoted().FindAllStringSubmatch(text, -1) {
		f.addRoot(match[1])
		f.addRoot(filepath.Join(directory, match[1]))
		f.addRoot(filepath.Join(directory, "..", match[1]))
	}
}

// addRoot leaves out the top of the file system, where sys and lib are no modules.
func (f *finder) addRoot(directory string) {
	directory = store.Absolute(directory)
	if info, err := os.Stat(directory); err == nil && info.IsDir() && directory != "/" && !slices.Contains(f.roots, directory) {
		f.roots = append(f.roots, directory)
	}
}

// pinOthers pins what the program may load in ways that do not say for certain what they load.
func (f *finder) pinOthers() {
	slices.Sort(f.wanted)
	f.wanted = slices.Compact(f.wanted)
	for _, root := range f.roots {
		for _, top := range slices.Concat(f.wanted, f.computedIn(root)) {
			// A mere folder with a script in it may hold anything, such as the tables.
			withData := f.readsData && library.IsPackage(f.dir(root), top)
			for _, found := range library.Files(f.dir(root), top) {
				if withData || library.IsCode(found) {
					f.add(filepath.Join(root, found), "")
				}
			}
		}
	}
}

// computedIn returns what a program that computes its imports may import from a root. Beside the program, that
// is every module and package, and the folders that it names. Elsewhere it is the modules and packages that it names.
func (f *finder) computedIn(root string) (names []string) {
	if !f.computes {
		return nil
	}
	entries, _ := fs.ReadDir(f.dir(root), ".") // What cannot be read, cannot be imported.
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry.Name(), ".")
		importable, named := library.IsCode(entry.Name()) || library.IsPackage(f.dir(root), entry.Name()), f.words[name]
		if importable && named || root == f.home && (importable || named) {
			names = append(names, name)
		}
	}
	return names
}

func (f *finder) pin(name string) {
	file, err := os.Open(name)
	if f.note(err) != nil {
		return // The step cannot read it either.
	}
	defer file.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	f.Pinned[name], f.err = fmt.Sprintf("%x", sum.Sum(nil)), cmp.Or(f.err, err)
}

func moduleName(file string) string {
	return strings.ReplaceAll(strings.TrimSuffix(strings.TrimSuffix(file, ".py"), "/__init__"), "/", ".")
}

// addOurs adds the package lockstep.
func (s Source) addOurs() {
	src, _ := fs.Sub(python.Source, "src") // It is embedded, so nothing here fails.
	for _, file := range library.Files(src, "lockstep") {
		text, _ := fs.ReadFile(src, file)
		s.Modules[moduleName(file)] = Module{"/carried/" + file, text}
	}
}
