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
	lines, err := readList(path)
	for i, line := range lines {
		if url, _, _ := strings.Cut(line, "\t"); url != columnsMark {
			lines[i] = store.AbsoluteGlob(url) + line[len(url):]
		}
	}
	return Source{List: lines}, err
}

// ListedIn returns the URLs of a list, as they are spelled there.
func ListedIn(file string) (urls []string, _ error) {
	lines, err := readList(file)
	for _, line := range lines {
		if url, _, _ := strings.Cut(line, "\t"); url != columnsMark {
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
	for line := range strings.Lines(string(list)) {
		if strings.TrimSpace(line) != "" {
			lines = append(lines, strings.TrimRight(line, "\r\n"))
		}
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s lists no files", file)
	}
	return lines, nil
}
