package python

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"lockstep/python"

	"lockstep/store"
)

// Source is a program's code. It travels with the job, so every worker runs the same,
// wherever it is and whatever is edited meanwhile.
type Source struct {
	// Main is the module that has the step.
	Main    string
	Modules map[string]Module
}

// Module is one file of a Source.
type Module struct {
	Path   string
	Source []byte
}

// Only what an import statement may name is looked for. To find too much does no harm.
var importStatement = regexp.MustCompile(`(?m)(?:^|[;:])[ \t]*(?:from[ \t]+(\w+)|import[ \t]+([\w., \t]+))`)

// readSource returns a program, with the modules and packages beside it that it imports, directly or not.
func readSource(file string) (Source, error) {
	file = store.Absolute(file)
	// It is not __main__, so it may submit itself. Under its file's name it could hide a library.
	s := Source{Main: "__program__", Modules: map[string]Module{}}
	return s, s.add(filepath.Dir(file), s.Main, file)
}

func (s Source) add(directory, name, file string) error {
	if _, known := s.Modules[name]; known {
		return nil
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	s.Modules[name] = Module{file, text}
	for _, statement := range importStatement.FindAllStringSubmatch(string(text), -1) {
		for imported := range strings.FieldsSeq(strings.ReplaceAll(statement[1]+statement[2], ",", " ")) {
			top, _, _ := strings.Cut(imported, ".")
			for _, found := range filesOf(os.DirFS(directory), top) {
				if err := s.add(directory, moduleName(found), filepath.Join(directory, found)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// filesOf returns the files of a package, or of a module, if a directory has it.
func filesOf(directory fs.FS, name string) (files []string) {
	if _, err := fs.Stat(directory, name+"/__init__.py"); err != nil {
		files, _ = fs.Glob(directory, name+".py") // The name has only letters and digits.
		return files
	}
	_ = fs.WalkDir(directory, name, func(file string, _ fs.DirEntry, _ error) error { // What cannot be read, cannot be imported.
		if path.Ext(file) == ".py" {
			files = append(files, file)
		}
		return nil
	})
	return files
}

func moduleName(file string) string {
	return strings.ReplaceAll(strings.TrimSuffix(strings.TrimSuffix(file, ".py"), "/__init__"), "/", ".")
}

// addOurs adds the package lockstep.
func (s Source) addOurs() {
	src, _ := fs.Sub(python.Source, "src") // It is embedded, so nothing here fails.
	for _, file := range filesOf(src, "lockstep") {
		text, _ := fs.ReadFile(src, file)
		s.Modules[moduleName(file)] = Module{"/carried/" + file, text}
	}
}
