package verify

// An input is its committed files, or it cannot be checked. locate.go refuses a directory that has a log.
// This file refuses the rest: by what a file shows of its origin, and by the records of Lockstep and Databricks.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/lazy"
	"lockstep/store"
)

const anyUUID = `[[:xdigit:]]{8}-([[:xdigit:]]{4}-){3}[[:xdigit:]]{12}`

// inTable matches a file that Lockstep wrote for a Delta or an Iceberg table, whose log counts in place of the job's _SUCCESS.
var inTable = lazy.Compile(`/lockstep-[0-9a-f]{32}-\d+/`)

// origins are the paths that give away a file which may be dead. Some count only with a sign in the footer: see scanner.signs.
var origins = []struct {
	what, sign string
	path       lazy.Regexp
}{
	{"a file of a Delta table", "delta-rs", lazy.Compile(`$`)},
	{"a file of an Iceberg table", "field ids", lazy.Compile(`/((\d{5,}-\d+|\d{8}_\d{6}_\d{5}_\w{5})-` + anyUUID + `|snow_)[^/]*$`)},
	{"a file of a Delta or an Iceberg table", "", inTable},
	{"a file of a Hudi table", "commit time", lazy.Compile(`_(\d+-){2}\d+_\d{14,17}\.parquet$`)},
	{"a file of a Paimon table", "", lazy.Compile(`/bucket-\d+/[^/]*` + anyUUID + `-\d+\.[^/]*$`)},
	{"a file of a DuckLake table", "", lazy.Compile(`/ducklake-` + anyUUID + `[^/]*$`)},
	{"a file of a transactional Hive table", "", lazy.Compile(
		`/(base_(0\d{6}|\d+_v\d{7,})|(delete_)?delta(_\d{7}){2}(_\d+)?(_v\d+)?)(/HIVE_UNION_SUBDIR_\d+)?/[^/]*$`)},
	{"a file of a transactional Impala table", "", lazy.Compile(`/(base|delta_\d{1,7})_\d{1,7}/[^/]*_data\.\d+\.parq$`)},
	{"a copy that is unfinished or left over", "", lazy.Compile(
		`(?i)(~|\.(_copying_|tmp|temp|gstmp|(file)?part|partial|part\.minio|(cr|op)?download|inprogress|bak|backup|orig|old)|` +
			`\.parquet\.(` + anyUUID + `|[a-f][[:xdigit:]]{7}|\d+[a-f][[:xdigit:]]*|download/[^/]*))$`)},
}

// signs returns what the footer shows of the file's writer.
func (s *scanner) signs() map[string]bool {
	return map[string]bool{
		"":            true,
		"delta-rs":    strings.HasPrefix(s.Writer, "delta-rs"),
		"field ids":   slices.ContainsFunc(s.Schema, func(e format.SchemaElement) bool { return e.FieldID > 0 }),
		"commit time": findColumn(s.fields, "_hoodie_commit_time") >= 0,
	}
}

var extendedName = lazy.Compile(`^(.*\.parquet)[^/]+$`)

// checkOrigins refuses a file that may be dead, unless the user has named it.
func checkOrigins(files []inputFile, found []*description) error {
	isFile := map[string]bool{}
	for i, f := range files {
		isFile[f.url] = true
		if f.below == "" {
			continue
		}
		for _, origin := range origins {
			if found[i].signs[origin.sign] && origin.path.MatchString(f.url) {
				return fmt.Errorf("%s seems to be %s: list the table's live files in a file, and pass @FILE", f.url, origin.what)
			}
		}
		if m := extendedName().FindStringSubmatch(f.url); m != nil && isFile[m[1]] && !strings.HasSuffix(f.url, ".parquet") {
			return fmt.Errorf("%s seems to be a copy that is unfinished or left over, of %s", f.url, m[1])
		}
	}
	return nil
}

var (
	outputName = lazy.Compile(`^part-(at\d+-)?(\d+-){3,4}[0-9a-f]{16}(-depth(?P<depth>\d+)\.)?`)
	jobsRecord = lazy.Compile(`(^|/)(_SUCCESS|_lockstep/[0-9a-f]{16}/log/.*)$`)
	jobsID     = lazy.Compile(`^\{\s*"job":\s*"[0-9a-f]{16}"`)
	writeID    = lazy.Compile(`-tid-(\d+)-`)

	errUnfinished = errors.New("the output of a job that has not finished, or whose _SUCCESS is lost or cannot be read")
)

type successEntry struct {
	Name        string
	Rows, Bytes int64
}

// get returns the object name of a directory.
func (s *stores) get(ctx context.Context, directory, name string) ([]byte, error) {
	opened, err := s.open(ctx, directory)
	if err != nil {
		return nil, err
	}
	return opened.Get(ctx, name)
}

// listedIn returns the files that a job committed in a directory, and nil if that is no job's location.
func (s *stores) listedIn(ctx context.Context, directory string) ([]successEntry, error) {
	text, err := s.get(ctx, directory, "_SUCCESS")
	if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	var success struct{ Files []successEntry }
	if jobsID().Match(text) && json.Unmarshal(text, &success) == nil {
		return success.Files, nil
	}
	work, err := s.list(ctx, directory+"/_lockstep")
	if len(work) > 0 || jobsID().Match(text) {
		err = fmt.Errorf("%s is %w", directory, errUnfinished)
	}
	return nil, err
}

// checkWhole refuses a location that lacks a file that its job committed, unless it has become a Delta table since.
func (s *stores) checkWhole(ctx context.Context, directory string, listed []successEntry) (isDelta bool, err error) {
	there, err := s.list(ctx, directory)
	if errors.Is(err, fs.ErrPermission) {
		return false, nil // Its files were named one by one, and have been found so.
	}
	sizes := map[string]int64{}
	for _, f := range there {
		sizes[f.below], isDelta = f.Object.Size, isDelta || strings.HasPrefix(f.below, "_delta_log/")
	}
	for _, f := range listed {
		if err == nil && !isDelta && sizes[f.Name] != f.Bytes {
			err = fmt.Errorf("%s/%s is gone, or is not the file that %[1]s/_SUCCESS lists", directory, f.Name)
		}
	}
	return isDelta, err
}

// checkLocationsAmong checks the locations in a listing that a glob, if any, reaches into. They may have no file left, or none yet.
func (s *stores) checkLocationsAmong(ctx context.Context, listing []inputFile, glob string) error {
	seen := map[string]bool{}
	for _, f := range listing {
		record := jobsRecord().FindString(f.below)
		below, directory := strings.TrimSuffix(f.below, record), strings.TrimSuffix(f.url, "/"+strings.TrimPrefix(record, "/"))
		if record == "" || f.Object.Size == 0 || isSetAside(below) || seen[directory] {
			continue
		}
		seen[directory] = true
		isReached := func(e successEntry) bool { return glob == "" || matches(glob, path.Join(below, e.Name)) }
		listed, err := s.listedIn(ctx, directory)
		if errors.Is(err, errUnfinished) && (glob != "" && !mayReach(glob, below) || s.onlyRefusedIn(ctx, directory)) {
			continue
		}
		if slices.ContainsFunc(listed, isReached) {
			_, err = s.checkWhole(ctx, directory, listed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// onlyRefusedIn reports whether a location has no _SUCCESS, and each job with a log there has a report which says that its first coordinator refused it.
func (s *stores) onlyRefusedIn(ctx context.Context, directory string) bool {
	there, err := s.list(ctx, directory)
	for _, f := range there {
		if jobsRecord().FindString(f.below) != f.below {
			continue
		}
		job, _, isLog := strings.Cut(f.below, "/log/")
		if !isLog {
			return false
		}
		var report struct {
			Status string
			Epoch  int
		}
		if text, err := s.get(ctx, directory, job+"/report.json"); err != nil || json.Unmarshal(text, &report) != nil || report.Status != "refused" || report.Epoch > 1 {
			return false
		}
	}
	return err == nil
}

// mayReach reports whether a glob could match a file that a job has yet to publish in a location, in partitions or not.
func mayReach(glob, location string) bool {
	const anyName = "part-00000-0001-0-0123456789abcdef.parquet"
	steps, depth := strings.Split(glob, "/"), strings.Count(location, "/")+1
	for n := len(steps) - 1; n > 0 && (strings.Contains(steps[n], "=") || matches(steps[n], anyName)); n-- {
		if (n == depth || slices.Contains(steps[:n], "**")) && matches(path.Join(steps[:n]...), location) {
			return true
		}
	}
	return matches(glob, path.Join(location, anyName))
}

// locationFor returns the location for which a file is named, or nothing.
func locationFor(url string) string {
	steps := strings.Split(url, "/")
	m := outputName().FindStringSubmatch(steps[len(steps)-1])
	if m == nil {
		return ""
	}
	var depth int
	_, _ = fmt.Sscan(m[outputName().SubexpIndex("depth")], &depth) // none is 0
	root := len(steps) - 1 - depth
	if root < 1 || len(parsePartition(steps[root:len(steps)-1])) != depth {
		return ""
	}
	return strings.Join(steps[:root], "/")
}

// checkCommitted holds the files against the records that their names lead to.
func (s *stores) checkCommitted(ctx context.Context, files []inputFile, found []*description) error {
	isFinished, rows := map[string]bool{"": false}, map[string]int64{}
	isLive := map[string]func(name string) bool{}
	for _, f := range files {
		for _, location := range []string{locationFor(f.url), locationFor(store.Canonical(f.url))} {
			if _, seen := isFinished[location]; seen || inTable.MatchString(location+"/") {
				continue
			}
			listed, err := s.listedIn(ctx, location)
			var isDelta bool
			if listed != nil {
				isDelta, err = s.checkWhole(ctx, location, listed)
			}
			if err != nil {
				return err
			}
			isFinished[location] = listed != nil && !isDelta
			for _, e := range listed {
				rows[location+"/"+e.Name] = e.Rows
			}
		}
		if directory, name := path.Split(f.url); f.below != "" && writeID.MatchString(name) && isLive[directory] == nil {
			var err error
			if isLive[directory], err = s.liveOnDatabricks(ctx, strings.TrimSuffix(directory, "/")); err != nil {
				return err
			}
		}
	}
	for i, f := range files {
		if directory, name := path.Split(f.url); f.below != "" && isLive[directory] != nil && !isLive[directory](name) {
			return fmt.Errorf("%s is of a write that Databricks has not committed, or has replaced: list the live files in a file, and pass @FILE", f.url)
		}
		from, to := 0, len(f.url)
		if want, listed := rows[f.url]; listed && want == found[i].rows {
			// Its own location may lie in another, through which the search has come.
			from, to = max(len(f.url)-len(f.below)-1, 0), len(locationFor(f.url))
		} else if f.below == "" && locationFor(f.url) == "" {
			continue
		}
		for at := from; at < to; at++ {
			if f.url[at] == '/' && isFinished[f.url[:at]] {
				return fmt.Errorf("%s is not a file that %s/_SUCCESS lists", f.url, f.url[:at])
			}
		}
	}
	return nil
}

// liveOnDatabricks reads a directory's markers. A write that has any counts for the files that it added, until they are removed.
func (s *stores) liveOnDatabricks(ctx context.Context, directory string) (func(name string) bool, error) {
	there, err := s.list(ctx, directory)
	if err != nil {
		return nil, err
	}
	hasMarker, added, removed := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, f := range there {
		id, isCommit := strings.CutPrefix(f.below, "_committed_")
		hasMarker[strings.TrimPrefix(id, "_started_")] = true
		if !isCommit || f.Object.Size == 0 {
			continue
		}
		var commit struct{ Added, Removed []string }
		text, err := s.get(ctx, directory, f.below)
		if err == nil {
			err = json.Unmarshal(text, &commit)
		}
		if err != nil {
			return nil, fmt.Errorf("reading what Databricks has committed in %s: %w", f.url, err)
		}
		for i, name := range slices.Concat(commit.Added, commit.Removed) {
			added[path.Base(name)], removed[path.Base(name)] = true, removed[path.Base(name)] || i >= len(commit.Added)
		}
	}
	return func(name string) bool {
		id := writeID().FindStringSubmatch(name)
		return !removed[name] && (added[name] || id == nil || !hasMarker[id[1]])
	}, nil
}
