package repository_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestRelativeLinksLeadSomewhere(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]*))?\)`)
	top, _ := filepath.Glob("*.md")
	below, _ := filepath.Glob("*/*.md")
	bugs, _ := filepath.Glob("journal/bugs/*.md")
	for _, document := range slices.Concat(top, below, bugs, []string{"test/promises/README.md"}) {
		for _, match := range link.FindAllSubmatch(read(t, document), -1) {
			target, anchor := document, string(match[2])
			if len(match[1]) > 0 {
				target = filepath.Join(filepath.Dir(document), string(match[1]))
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s has a dead link: %v", document, err)
			} else if anchor != "" && !anchors(read(t, target))[anchor] {
				t.Errorf("%s links to #%s, and %s has no such heading", document, anchor, target)
			}
		}
	}
}

// anchors returns the names that GitHub gives a document's headings.
func anchors(document []byte) map[string]bool {
	names, punctuation := map[string]bool{}, regexp.MustCompile(`[^\pL\pN _-]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllSubmatch(document, -1) {
		names[strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(string(heading[1])), ""), " ", "-")] = true
	}
	return names
}

func TestThePromisesAreAllThereAndNameTestsThatExist(t *testing.T) {
	const promised, name = 148, `(?:Test|Fuzz|test_)\w+`
	tests, declaration := map[string]bool{}, regexp.MustCompile(`(?m)^(?:func|def) (`+name+`)\(`)
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (path == "build" || path == ".git"): // These change while the tests run.
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go") || strings.HasPrefix(entry.Name(), "test_") && strings.HasSuffix(path, ".py"):
			for _, match := range declaration.FindAllSubmatch(read(t, path), -1) {
				tests[string(match[1])] = true
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	document := read(t, "test/PROMISES.md")
	for _, match := range regexp.MustCompile("`("+name+")`").FindAllSubmatch(document, -1) {
		if !tests[string(match[1])] {
			t.Errorf("test/PROMISES.md names %s, and there is no such test", match[1])
		}
	}
	for n := 1; n <= promised; n++ {
		if !bytes.Contains(document, fmt.Appendf(nil, "\n| P%d | ", n)) {
			t.Errorf("test/PROMISES.md has lost P%d", n)
		}
	}
	if bytes.Contains(document, fmt.Appendf(nil, "\n| P%d | ", promised+1)) {
		t.Errorf("test/PROMISES.md has gained P%d: raise promised in this test", promised+1)
	}
}

func TestTheWalkthroughNamesWhatItsLinksDeclare(t *testing.T) {
	link := regexp.MustCompile("\\[`(?:(\\w+)\\.)?(\\w+)`\\]\\(\\.\\./([^)]+\\.go)\\)")
	for _, match := range link.FindAllStringSubmatch(string(read(t, "docs/walkthrough.md")), -1) {
		receiver, name, file := match[1], match[2], match[3]
		declaration := `(?m)^(func|type) ` + name + `\b`
		if receiver != "" {
			declaration = `(?m)^func \(\w+ \*?` + receiver + `\) ` + name + `\(`
		}
		if !regexp.MustCompile(declaration).Match(read(t, file)) {
			t.Errorf("docs/walkthrough.md has %s, but that file declares no such thing", match[0])
		}
	}
}

func TestTheReadmeIsShortAndCountsTheOpenBugs(t *testing.T) {
	readme, issues, _ := bytes.Cut(read(t, "README.md"), []byte("\n## Known issues\n"))
	if words := len(bytes.Fields(readme)); words > 700 {
		t.Errorf("README.md has %d words before its known issues, and should have at most 700", words)
	}
	if bytes.Contains(issues, []byte("\n## ")) {
		t.Error("the known issues should be the last section of README.md")
	}
	open, grave := 0, 0
	for i, table := range bytes.Split(issues, []byte("\n### "))[1:] {
		bugs := bytes.Count(table, []byte("\n| ")) - 1 // Its header is none.
		open += bugs
		if bytes.HasPrefix(table, []byte("Wrong answers")) || bytes.HasPrefix(table, []byte("Lost data")) {
			if grave += bugs; grave != open {
				t.Errorf("table %d of the known issues has wrong answers or losses, which should stand first", i+1)
			}
		}
	}
	if count := fmt.Appendf(nil, "[%d bugs are open](#known-issues). **%d of them ", open, grave); !bytes.Contains(readme, count) {
		t.Errorf("README.md should say %q", count)
	}
}

func TestEveryJournalEntryIsInTheIndex(t *testing.T) {
	for _, folder := range []string{"journal", "journal/bugs"} {
		index := filepath.Join(folder, "README.md")
		listed := read(t, index)
		entries, _ := filepath.Glob(filepath.Join(folder, "*.md"))
		for _, entry := range entries {
			if entry != index && !bytes.Contains(listed, []byte("("+filepath.Base(entry)+")")) {
				t.Errorf("%s needs a line in %s", entry, index)
			}
		}
	}
}

func read(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}
