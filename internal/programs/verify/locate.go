package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"lockstep/internal/lazy"
	"lockstep/store"
)

// locate returns every object that a URL or glob reaches, whatever its name,
// with the partition values of its path below the root.
func (s *stores) locate(ctx context.Context, url string) ([]inputFile, error) {
	var glob string
	searching := store.WithUnneeded(ctx, func(directory string) bool {
		isLog := func(f logFormat) bool { return slices.Contains(strings.Split(directory, "/"), f.directory) }
		return !slices.ContainsFunc(logFormats, isLog) && (isSetAside(directory) || !store.GlobMayEnter(glob, directory))
	})
	sources, err := s.list(searching, url)
	// A name with a glob's characters is a glob only if nothing has that very name.
	if root, rest, found := store.CutGlob(url); err == nil && len(sources) == 0 && found {
		glob = strings.TrimRight(rest, "/")
		sources, err = s.list(searching, cmp.Or(root, "."))
	}
	if err != nil {
		return nil, err
	}
	logs := tablesWithLogs(sources)
	if err := s.checkLocationsAmong(ctx, sources, glob); err != nil {
		return nil, err
	}
	sources = slices.DeleteFunc(sources, func(f inputFile) bool { return glob != "" && !matches(glob, f.below) })
	if len(sources) == 0 {
		return nil, fmt.Errorf("there is nothing at %s", url)
	}
	if sources[0].below == "" {
		return sources, nil // one file, which its name vouches for
	}
	for i, f := range sources {
		sources[i].Partition, sources[i].isMatch = parsePartition(strings.Split(path.Dir(f.below), "/")), glob != ""
		for _, log := range logs {
			if below, ok := strings.CutPrefix(f.url, log.root); ok && !isSetAside(f.below) && !strings.HasPrefix(below, "_temporary/") {
				return nil, log
			}
		}
	}
	if err := s.checkAncestors(ctx, strings.TrimSuffix(sources[0].url, "/"+sources[0].below)); err != nil {
		return nil, err
	}
	return sources, s.checkLinks(ctx, sources)
}

// checkLinks is checkAncestors for each directory that a symbolic link below the root leads to, on the way to a file.
func (s *stores) checkLinks(ctx context.Context, sources []inputFile) error {
	seen := map[string]bool{strings.TrimSuffix(sources[0].url, "/"+sources[0].below): true, "/": true}
	for _, f := range sources {
		for directory := path.Dir(f.url); path.IsAbs(directory) && !seen[directory] && !isSetAside(f.below); directory = path.Dir(directory) {
			seen[directory] = true
			if _, err := os.Readlink(directory); err != nil {
				continue
			}
			target, err := filepath.EvalSymlinks(directory)
			if err == nil {
				err = s.checkAncestors(ctx, target)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// logsAt is asked for one URL by each of the thousands of links that may lead below a directory.
func (s *stores) logsAt(ctx context.Context, url string) ([]loggedTable, error) {
	if known, ok := s.logs.Load(url); ok {
		return known.([]loggedTable), nil
	}
	found, err := s.list(ctx, url)
	logs := tablesWithLogs(found)
	if err == nil {
		s.logs.Store(url, logs)
	}
	return logs, err
}

// locateTable is locate for a URL that names a whole table. A glob, unlike a plain
// directory or file, picks files out of a table that may begin above its root.
func (s *stores) locateTable(ctx context.Context, url string) ([]inputFile, error) {
	sources, err := s.locate(ctx, url)
	for i, f := range sources {
		if f.isMatch {
			sources[i].Partition = slices.Concat(f.partitionAbove(), f.Partition)
		}
	}
	return sources, err
}

// partitionAbove returns the values of the name=value directories in which the
// file's root ends. The root of a file that was named itself is its directory.
func (f inputFile) partitionAbove() []partitionValue {
	steps := strings.Split(f.url, "/")
	steps = steps[:len(steps)-1-strings.Count(f.below, "/")]
	first := len(steps)
	for first > 0 && strings.Index(steps[first-1], "=") > 0 {
		first--
	}
	return parsePartition(steps[first:])
}

var innermostBraces = lazy.Compile(`\{[^{}]*\}`)

// matches reports whether a glob matches a path, or a directory that it is in.
// {a,b} stands for either, and the step ** for any number of directories.
func matches(glob, path string) bool {
	at := innermostBraces().FindStringIndex(glob)
	if at == nil {
		return matchesSteps(strings.Split(glob, "/"), strings.Split(path, "/"))
	}
	return slices.ContainsFunc(strings.Split(glob[at[0]+1:at[1]-1], ","), func(choice string) bool {
		return matches(glob[:at[0]]+choice+glob[at[1]:], path)
	})
}

func matchesSteps(pattern, steps []string) bool {
	switch {
	case len(pattern) == 0:
		return true
	case len(steps) == 0:
		return false
	case pattern[0] == "**":
		return matchesSteps(pattern[1:], steps) || matchesSteps(pattern, steps[1:])
	}
	matched, _ := path.Match(strings.ReplaceAll(pattern[0], "[!", "[^"), steps[0]) // a bad pattern matches nothing
	return matched && matchesSteps(pattern[1:], steps[1:])
}

// A loggedTable is a directory whose log, and not its listing, says which files are live.
type loggedTable struct{ root, format string }

func (t loggedTable) Error() string {
	if t.format == unfinishedGen {
		return fmt.Sprintf("%s is a table of %s: wait for that command, or repeat it", t.root, t.format)
	}
	return fmt.Sprintf("%s is a table of %s, so its directory may hold dead files: list the live ones in a file, and pass @FILE", t.root, t.format)
}

// A logFormat is known by a directory at the table's root, and a file in that.
type logFormat struct {
	name, directory string
	file            lazy.Regexp
}

var logFormats = []logFormat{
	{"Delta Lake", "_delta_log", lazy.Compile(`.`)},
	{"Apache Iceberg", "metadata", lazy.Compile(`^[^/]*\.metadata\.json(\.gz)?$`)},
	{"Apache Hudi", ".hoodie", lazy.Compile(`^hoodie\.properties$`)},
	{"Apache Paimon", "snapshot", lazy.Compile(`^snapshot-\d+$`)},
	{"Spark's streaming sink", "_spark_metadata", lazy.Compile(`.`)},
	{unfinished, "_temporary", lazy.Compile(`.`)},
	{unfinishedGen, "_generating", lazy.Compile(`.`)},
}

// unfinished counts even beside a _SUCCESS, which an append leaves in place.
const unfinished = "a Spark or Hadoop job that has not finished"

const unfinishedGen = "a gen that has not finished"

func tablesWithLogs(sources []inputFile) []loggedTable {
	var tables []loggedTable
	for _, f := range sources {
		for _, format := range logFormats {
			step := "/" + format.directory + "/"
			at := strings.LastIndex(f.url, step)
			if within := strings.LastIndex(f.url[:max(at, 0)], step); format.name == unfinished && within >= 0 {
				at = within // A task's lies in its job's.
			}
			if at >= 0 && format.file.MatchString(f.url[at+len(step):]) {
				tables = append(tables, loggedTable{f.url[:at+1], format.name})
			}
		}
	}
	return slices.Compact(tables)
}

// checkAncestors refuses a directory that is inside a table with a log, and a partition whose table's log may not be looked for.
func (s *stores) checkAncestors(ctx context.Context, directory string) error {
	for isPartition := true; ; {
		cut := strings.LastIndex(directory, "/")
		if cut < 0 || directory[:cut] == "s3:/" {
			return ctx.Err()
		}
		step := directory[cut+1:]
		directory, isPartition = directory[:cut], isPartition && strings.Index(step, "=") > 0
		for _, format := range logFormats {
			// Any directory may be called metadata or snapshot, but a log lies beside its table's data.
			if format.directory == "metadata" && step != "data" && !strings.Contains(step, "=") ||
				format.directory == "snapshot" && !strings.HasPrefix(step, "bucket-") || format.name == unfinished && !strings.Contains(step, "=") {
				continue
			}
			log, url := loggedTable{directory + "/", format.name}, directory+"/"+format.directory
			found, err := s.logsAt(ctx, url)
			switch {
			case slices.Contains(found, log):
				return log
			case err == nil:
			case !errors.Is(err, fs.ErrPermission):
				return err
			case isPartition:
				return fmt.Errorf("%s/%s is a partition, and its table's log may not be looked for: list the live files in a file, and pass @FILE", directory, step)
			default:
				// Someone who may read a table need not be allowed to list what is above it, so only a log that is seen counts.
				if info, err := os.Stat(url); err == nil && info.IsDir() {
					return log
				}
			}
		}
	}
}

// locateList is locate for the lines of an @FILE.
func (s *stores) locateList(ctx context.Context, lines []string, isDeclared bool) ([]inputFile, error) {
	found := make([][]inputFile, len(lines))
	err := each(ctx, len(lines), requestsAtOnce, func(ctx context.Context, _ *scanner, i int) (err error) {
		line, deleted, hasDeleted := strings.Cut(lines[i], deletedField)
		fields := strings.Split(line, "\t")
		partition := parsePartition(fields[1:])
		if len(partition) != len(fields)-1 {
			return fmt.Errorf("the line %q has something other than name=value after a tab", line)
		}
		found[i], err = s.locate(ctx, fields[0])
		for j, f := range found[i] {
			if found[i][j].Deleted = deleted; hasDeleted && (deleted == "" || f.below != "") {
				return fmt.Errorf("the line of %s must name one file, and have a bitmap of its deleted rows", fields[0])
			}
			if !isDeclared {
				f.Partition = slices.Concat(f.partitionAbove(), f.Partition)
			}
			found[i][j].Partition = overrule(f.Partition, partition)
		}
		return err
	})
	return slices.Concat(found...), err
}
