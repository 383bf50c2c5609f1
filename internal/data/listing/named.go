package listing

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"lockstep/internal/data/text"
	"lockstep/store"
)

// Named returns the table that a user names by a URL, which may be a glob, or as @FILE. It reads
// that file, and makes all paths absolute, so the result means the same in any process.
func Named(name string) (Source, error) {
	path, isList := strings.CutPrefix(name, "@")
	if !isList {
		return Source{URL: store.AbsoluteGlob(name)}, nil
	}
	path, options := text.CutOptions(path)
	lines, err := readList(path)
	for i, line := range lines {
		if url, _, _ := strings.Cut(line, "\t"); url != ColumnsMark && url != SchemaMark {
			lines[i], options = store.AbsoluteGlob(url)+options+line[len(url):], ""
		}
	}
	return Source{List: lines}, err
}

// ListedIn returns the URLs of a list, as they are spelled there.
func ListedIn(file string) (urls []string, _ error) {
	file, _ = text.CutOptions(file)
	lines, err := readList(file)
	for _, line := range lines {
		if url, _, _ := strings.Cut(line, "\t"); url != ColumnsMark && url != SchemaMark {
			urls = append(urls, url)
		}
	}
	return urls, err
}

func readList(file string) (lines []string, _ error) {
	list, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	if bytes.IndexByte(list, 0) >= 0 {
		return nil, fmt.Errorf("%s is not a list of files in UTF-8: if it is in UTF-16, save it again", file)
	}
	for line := range strings.Lines(strings.TrimPrefix(string(list), "\ufeff")) {
		if strings.TrimSpace(line) != "" {
			lines = append(lines, withoutSpaces(strings.TrimRight(line, "\r\n")))
		}
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s lists no files", file)
	}
	return lines, nil
}

// withoutSpaces drops the spaces around each field of a line, except those that a local file really has in its name.
func withoutSpaces(line string) string {
	fields := strings.Split(line, "\t")
	for i, field := range fields {
		if fields[i] = strings.Trim(field, " "); i == 0 && fields[i] != field {
			if _, err := os.Lstat(normal(field)); err == nil {
				fields[i] = field
			}
		}
	}
	return strings.Join(fields, "\t")
}
