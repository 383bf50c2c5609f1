package store

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// Wildcards make a table's URL a glob, unless something has that very name.
const Wildcards = "*?[{"

var (
	wildcard        = regexp.MustCompile(`[*?[{]`)
	escapedWildcard = regexp.MustCompile(`\\([*?[{])`)
)

// AbsoluteGlob is Absolute for a URL that may be a glob. It escapes the wildcards in the name of the working directory.
func AbsoluteGlob(url string) string {
	absolute, given := Absolute(url), filepath.Clean(strings.TrimPrefix(url, "file://"))
	if _, err := os.Lstat(absolute); err == nil || filepath.IsAbs(given) || !filepath.IsAbs(absolute) {
		return absolute
	}
	for strings.HasPrefix(given, "../") {
		given = given[len("../"):]
	}
	if directory, found := strings.CutSuffix(absolute, "/"+given); found {
		return wildcard.ReplaceAllString(directory, `\$0`) + "/" + given
	}
	return absolute
}

// CutGlob divides a URL after the last directory that is spelled out, which keeps its slash.
func CutGlob(url string) (root, glob string, found bool) {
	first := strings.IndexAny(escapedWildcard.ReplaceAllString(url, "__"), Wildcards)
	if first < 0 {
		first = strings.IndexAny(url, Wildcards)
	}
	cut := strings.LastIndex(url[:max(first, 0)], "/") + 1
	return escapedWildcard.ReplaceAllString(url[:cut], "$1"), url[cut:], first >= 0
}
