package table

import (
	"fmt"
	"os"
	"strings"

	"lockstep/store"
)

// Named returns the table that a user names by a URL, which may be a glob, or as @FILE. It reads
// that file, and makes all paths absolute, so the result means the same in any process.
func Named(text string) (Source, error) {
	path, isList := strings.CutPrefix(text, "@")
	if !isList {
		return Source{URL: store.AbsoluteGlob(text)}, nil
	}
	list, err := os.ReadFile(path)
	if err != nil {
		return Source{}, err
	}
	var lines []string
	for line := range strings.Lines(string(list)) {
		if strings.TrimSpace(line) == "" {
			continue
		}
		fields := strings.Split(strings.TrimRight(line, "\r\n"), "\t")
		if fields[0] != columnsMark {
			fields[0] = store.AbsoluteGlob(fields[0])
		}
		lines = append(lines, strings.Join(fields, "\t"))
	}
	if len(lines) == 0 {
		return Source{}, fmt.Errorf("%s lists no files", path)
	}
	return Source{List: lines}, nil
}
