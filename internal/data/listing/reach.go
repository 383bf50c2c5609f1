package listing

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"lockstep/internal/lazy"
)

// Output is what is known beforehand of the names of a job's files.
type Output struct {
	Ranks       int
	PartitionBy []string
}

// A Reach is a way in which a table's search goes through an output's location.
type Reach struct {
	// Input names the table. Dir is the location below its root, and Glob, if any, picks among the names there.
	Input, Dir, Glob string
}

// Finds reports whether a file of the output would be found as a part of the table, or would lie among its files.
func (r Reach) Finds(key string) bool { return searchPath{glob: r.Glob}.matches(path.Join(r.Dir, key)) }

// Reads is Finds, but false for a file that the search would skip as hidden.
func (r Reach) Reads(key string) bool { return hiddenPart(path.Join(r.Dir, key)) == "" && r.Finds(key) }

// Reaches returns every way in which the search for the table's files goes through the location out.
func (s Source) Reaches(out string) (reaches []Reach) {
	if s.Declared() != "" {
		return nil // It names each file, and searches nowhere.
	}
	add := func(at searchPath) {
		if dir, below := keyIn(at.root, out); below {
			reaches = append(reaches, Reach{s.String(), dir, at.glob})
			if at.glob == "" {
				return // It finds everything.
			}
		}
		at.linksBelow("", func(link string) {
			if dir, below := keyIn(at.root+"/"+link, out); below && hiddenPart(dir) == "" {
				reaches = append(reaches, Reach{s.String(), path.Join(link, dir), at.glob})
			}
		})
	}
	s, _ = s.cutOptions()
	_, lines := s.parts()
	if len(lines) == 0 && s.URL != "" { // List refuses a table with no name.
		lines = []string{s.URL}
	}
	for _, line := range lines {
		input, _, _ := strings.Cut(line, "\t")
		add(searchPath{root: normal(input)})
		if glob, ok := asGlob(normal(input)); ok {
			add(glob)
		}
	}
	return reaches
}

// WillFind reports whether it can be foreseen that r finds a file of an output. It spares a job the work, but
// is not the last word: the job's id, its rounds and its partitions are not known yet. So it counts a name only
// if that is found in two jobs that have nothing in common, and takes the partitions that the glob asks for.
func (r Reach) WillFind(out Output) bool {
	number, suffix := "0", ".parquet"
	if depth := len(out.PartitionBy); depth > 0 {
		number, suffix = "000000", fmt.Sprintf("-depth%d.parquet", depth)
	}
	ranks := max(out.Ranks, 1)
	for _, dir := range out.partitionsFor(r.Glob) {
		for _, start := range []string{"part-", fmt.Sprintf("part-at%019d-", 0)} {
			for rank := range ranks {
				finds := func(round int, job string) bool {
					return r.Finds(fmt.Sprintf("%s%s%05d-%04d-%s-%s%s", dir, start, rank, round, number, job, suffix))
				}
				if finds(1, "0123456789abcdef") && finds(2, "fedcba9876543210") {
					return true
				}
			}
		}
		ranks = min(ranks, firstFew)
	}
	return false
}

// firstFew is how many ranks WillFind tries in each directory but the first. There may be thousands of both.
const firstFew = 10

// wildcard matches a wildcard of a glob. Its groups are the first choice that it offers, if any.
var wildcard = lazy.Compile(`\*|\[([^!^\]])[^\]]*\]|\{([^,}]*)[^}]*\}`)

// partitionsFor returns the output's directories that have the values which a glob asks for.
func (out Output) partitionsFor(glob string) []string {
	dirs := []string{""}
	for _, column := range out.PartitionBy {
		names := []string{column + "=0"}
		for name := range strings.SplitSeq(glob, "/") {
			if _, value, ok := strings.Cut(name, "="); ok {
				names = append(names, column+"="+wildcard().ReplaceAllString(value, "$1$2"))
			}
		}
		var deeper []string
		for _, dir := range dirs {
			for _, name := range names {
				deeper = append(deeper, dir+name+"/")
			}
		}
		dirs = deeper
	}
	return dirs
}

// SetOutput says where the job that reads the table writes. That location is unfinished, but no part of the
// table. A file that lies where an output does there is refused, since the job would remove it.
func (l *Listing) SetOutput(out string) error {
	l.marked = slices.DeleteFunc(l.marked, func(dir string) bool { key, below := keyIn(out, dir); return below && key == "" })
	for _, f := range l.Files {
		if key, below := keyIn(out, f.URL); below && len(partitionsOf(key)) == strings.Count(key, "/") {
			return fmt.Errorf("the input %s is in the output location %s, whose files this job would replace: choose another output location", f.URL, out)
		}
	}
	return nil
}
