package store

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"lockstep/internal/lazy"
)

// Wildcards make a table's URL a glob, unless something has that very name.
const Wildcards = "*?[{"

var (
	needsEscape = lazy.Compile(`[*?[{\\]`)
	escaped     = lazy.Compile(`\\([^/])`)
)

// AbsoluteGlob is Absolute for a URL that may be a glob. It escapes the wildcards in the name of the working directory.
func AbsoluteGlob(url string) string {
	absolute, given := Absolute(url), filepath.Clean(strings.TrimPrefix(url, "file://"))
	if filepath.IsAbs(given) || !filepath.IsAbs(absolute) {
		return absolute
	}
	if _, err := os.Lstat(absolute); err == nil {
		return absolute
	}
	for strings.HasPrefix(given, "../") {
		given = given[len("../"):]
	}
	if directory, found := strings.CutSuffix(absolute, "/"+given); found && strings.ContainsAny(directory, Wildcards) {
		plain := plainDirectories(directory)
		return directory[:plain] + needsEscape().ReplaceAllString(directory[plain:], `\$0`) + "/" + given
	}
	return absolute
}

// CutGlob divides a URL after the last directory that is spelled out, which keeps its slash.
func CutGlob(url string) (root, glob string, found bool) {
	plain := plainDirectories(url)
	masked := escaped().ReplaceAllStringFunc(url[plain:], func(pair string) string { return strings.Repeat("_", len(pair)) })
	cut := plain + plainDirectories(masked)
	return url[:plain] + escaped().ReplaceAllString(url[plain:cut], "$1"), url[cut:], strings.ContainsAny(url, Wildcards)
}

// plainDirectories returns the length of the directories before the first wildcard, if there is one. In them, a backslash is itself.
func plainDirectories(url string) int {
	return strings.LastIndex(url[:max(strings.IndexAny(url, Wildcards), 0)], "/") + 1
}

// GlobMayEnter reports whether a glob may match something in a directory. The empty glob matches all.
func GlobMayEnter(glob, dir string) bool {
	names := strings.Split(dir, "/")
	for i, step := range strings.Split(glob, "/") {
		// A step that is no pattern by itself is a part of a choice that has a slash.
		if glob == "" || i == len(names) || strings.Contains(step, "**") || !doublestar.ValidatePattern(step) {
			break
		}
		if !doublestar.MatchUnvalidated(step, names[i]) {
			return false
		}
	}
	return true
}
