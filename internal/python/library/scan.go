package library

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"unicode"

	"lockstep/internal/lazy"
)

// Python is not parsed. To find a name too many does little harm.
var (
	importStatement = lazy.Compile(`(?m)(?:^|[;:\x{feff}\r])[ \t\f]*(?:from[ \t]+([\pL\pN_]+)|import[ \t]+([\pL\pN_., \t]+))`)
	// The next two are given the text from one byte before one of the loadingWords.
	importCall     = lazy.Compile(`^(?s:.?)(?:import_module|__import__|run_module|resources\.\w+|get_data)\(\s*['"]([\pL\pN_.]+)['"]\s*[,)]`)
	computedImport = lazy.Compile(`^(?s:.?)(?:(?:import_module|__import__|run_module|run_path|spec_from_file_location|SourceFileLoader)(?:\(| +as )|\bexec\()`)
	loadingWords   = []string{"import_module", "__import__", "run_module", "run_path", "resources.", "get_data(", "spec_from_file_location", "SourceFileLoader", "exec("}
)

// longestCall is how far after a function its argument is looked for. Beyond that, it counts as computed.
const longestCall = 300

// Imports returns the top-level names that a module's text imports, and whether it computes others.
func Imports(text string) (imported []string, computes bool) {
	text = strings.ReplaceAll(strings.ReplaceAll(text, "\\\n", " "), "\\\r\n", " ")
	// The patterns are slow, and pandas has 20 MB of source. So they get only the lines that can match.
	for _, line := range linesWith(text, "import") {
		for _, match := range importStatement().FindAllStringSubmatch(line, -1) {
			for name := range strings.FieldsSeq(strings.ReplaceAll(match[1]+match[2], ",", " ")) {
				top, _, _ := strings.Cut(name, ".")
				imported = append(imported, top)
			}
		}
	}
	for _, word := range loadingWords {
		for before, rest, found := strings.Cut(text, word); found; before, rest, found = strings.Cut(rest, word) {
			call := before[max(len(before)-1, 0):] + word + rest[:min(len(rest), longestCall)]
			if match := importCall().FindStringSubmatch(call); match != nil {
				top, _, _ := strings.Cut(match[1], ".")
				imported = append(imported, top)
			} else {
				computes = computes || computedImport.MatchString(call)
			}
		}
	}
	return slices.DeleteFunc(imported, func(name string) bool { return name == "" }), computes
}

// linesWith returns the lines that have a word.
func linesWith(text, word string) (lines []string) {
	for {
		at := strings.Index(text, word)
		if at < 0 {
			return lines
		}
		line, rest, _ := strings.Cut(text[strings.LastIndexByte(text[:at], '\n')+1:], "\n")
		lines, text = append(lines, line), rest
	}
}

// mayImport returns the top-level names that a library's module spells out. Those that it computes are recorded as it runs.
func mayImport(text string) []string {
	names, _ := Imports(text)
	return names
}

// Words returns what may be the names of modules in a text's strings.
func Words(text string) (words []string) {
	for piece := range strings.FieldsFuncSeq(text, func(c rune) bool { return c == '"' || c == '\'' || c == '}' }) {
		piece, _, _ = strings.Cut(piece, ".")
		if !strings.ContainsFunc(piece, func(c rune) bool {
			return !unicode.IsLetter(c) && !unicode.IsNumber(c) && !strings.ContainsRune("_/-", c)
		}) {
			words = append(words, strings.Split(piece, "/")...)
		}
	}
	return words
}

// IsPackage reports whether a directory has a package with an __init__.py.
func IsPackage(directory fs.FS, name string) bool {
	_, err := fs.Stat(directory, name+"/__init__.py")
	return err == nil
}

// IsCode reports whether a file is a module.
func IsCode(file string) bool { return path.Ext(file) == ".py" || path.Ext(file) == ".so" }

// Dir is os.DirFS, but takes names that are not UTF-8 too.
type Dir string

// Open implements fs.FS.
func (d Dir) Open(name string) (fs.File, error) { return os.Open(string(d) + "/" + name) }

// Stat implements fs.StatFS.
func (d Dir) Stat(name string) (fs.FileInfo, error) { return os.Stat(string(d) + "/" + name) }

// Files returns the files of a package, or of a module, if a directory has it. A folder
// with no __init__.py is a package too, unless there is such a module or it holds no code.
func Files(directory fs.FS, name string) (files []string) {
	if name == "" {
		return nil
	}
	if !IsPackage(directory, name) {
		for _, ending := range []string{".py", ".so", ".*.so"} {
			found, _ := fs.Glob(directory, name+ending) // A name that is no pattern is no module.
			files = append(files, found...)
		}
		if info, err := fs.Stat(directory, name); len(files) > 0 || err != nil || !info.IsDir() {
			return files
		}
	}
	files = filesBelow(directory, name, nil)
	if !slices.ContainsFunc(files, IsCode) {
		return nil
	}
	return files
}

// filesBelow leaves out what is hidden or compiled, a job's output and a virtual environment. It follows links, as Python does.
func filesBelow(directory fs.FS, name string, above []fs.FileInfo) (files []string) {
	info, err := fs.Stat(directory, name)
	if err == nil && info.Mode().IsRegular() {
		return []string{name}
	}
	if err != nil || !info.IsDir() || slices.ContainsFunc(above, func(other fs.FileInfo) bool { return os.SameFile(info, other) }) {
		return nil
	}
	entries, _ := fs.ReadDir(directory, name) // What cannot be read, cannot be imported.
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == "_lockstep" || e.Name() == "pyvenv.cfg" }) {
		return nil
	}
	for _, entry := range entries {
		switch file := name + "/" + entry.Name(); {
		case strings.HasPrefix(entry.Name(), ".") || entry.Name() == "__pycache__":
		case entry.Type().IsRegular():
			files = append(files, file)
		default:
			files = append(files, filesBelow(directory, file, append(above, info))...)
		}
	}
	return files
}
