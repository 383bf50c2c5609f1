package listing

// Lockstep and Databricks leave a record of the files that they commit, and their tables are plain ones as long as the two agree.
// Both show in a file's name that there may be a record, and where. So no other table costs a request here.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/parquet"
	"lockstep/internal/location"
	"lockstep/store"
)

var (
	// jobsFile matches a file of a job's output, as journal/details-location.md has it. The group is how many partitions down it lies.
	jobsFile = re(`/part-(?:at\d+-)?(?:\d+-){3,4}[0-9a-f]{16}(?:-depth(\d+)\.)?[^/]*$`)
	// jobsMark matches what a job keeps in its location, which is the group.
	jobsMark    = re(`^(.*?)/(?:_lockstep/[0-9a-f]{16}/log/.*|_SUCCESS)$`)
	jobsSuccess = re(`^\{\s*"job":\s*"[0-9a-f]{16}"`)
	// databricksFile has the id of the write.
	databricksFile = re(`-tid-(\d+)-[^/]*$`)
)

// anyJobsFile stands for the files that an unfinished job has yet to publish.
const anyJobsFile = "/part-00000-0001-0-0123456789abcdef.parquet"

// markedByJobs returns the directories that may be output locations, even if no file of the output is there.
func markedByJobs(root string, objects []store.Object) (dirs []string) {
	for _, o := range objects {
		if !strings.Contains("/"+o.Key, "/_") || o.Size == 0 { // Spark's _SUCCESS is empty.
			continue
		}
		if m := jobsMark().FindStringSubmatch("/" + o.Key); m != nil && hiddenPart(m[1]) == "" {
			dirs = append(dirs, root+m[1])
		}
	}
	return slices.Compact(dirs)
}

// locationOf returns where the job that a file is named for would have put its _SUCCESS.
func locationOf(url string) (dir string, ok bool) {
	m := jobsFile().FindStringSubmatch(url)
	if m == nil {
		return "", false
	}
	dir = strings.TrimSuffix(url, m[0])
	depth, _ := strconv.Atoi(m[1])
	if depth > len(partitionsAtEnd(dir)) {
		return "", false // It has been copied out of its partition.
	}
	for range depth {
		dir, _, _ = cutLast(dir, "/")
	}
	return dir, true
}

// mayFindOutputIn reports whether the search could find a file that a job has yet to publish in dir.
// The names of its partitions and files are not known, so any that the glob allows counts.
func (at searchPath) mayFindOutputIn(dir string) bool {
	key, isBelow := strings.CutPrefix(dir+"/", at.root+"/")
	if !isBelow || hiddenPart(key) != "" {
		return false
	}
	if at.matches(key + anyJobsFile[1:]) {
		return true
	}
	steps := strings.Split(at.glob, "/")
	if m := innerChoice().FindStringSubmatch(at.glob); m != nil && slices.ContainsFunc(steps, func(step string) bool { return !doublestar.ValidatePattern(step) }) {
		// A choice has a slash.
		return slices.ContainsFunc(strings.Split(m[2], ","), func(one string) bool { return searchPath{at.root, m[1] + one + m[3]}.mayFindOutputIn(dir) })
	}
	// The steps before n name dir, and the rest name what lies in it.
	for n := len(steps) - 1; n >= 0 && mayNameOutput(steps[n], n == len(steps)-1); n-- {
		if doublestar.MatchUnvalidated(path.Join(steps[:n]...), strings.TrimSuffix(key, "/")) {
			return true
		}
	}
	return false
}

var (
	// innerChoice matches a glob with {a,b}. Its groups are what comes before, the choices, and the rest.
	innerChoice = re(`^(.*)\{([^{}]*)\}(.*)$`)
	// aroundWildcards matches a step of a glob that has some. Its groups are how all its matches begin and end.
	aroundWildcards = re(`^([^*?[{]*)(?:[*?]|[*?[{].*[]*?}])([^]*?}]*)$`)
	// jobsEnding matches the ends of the names of a job's Parquet files.
	jobsEnding = re(`^[-0-9a-fpth]*\.parquet$`)
)

// mayNameOutput reports whether a step of a glob could match a partition of an output, or if it is the last, a file.
func mayNameOutput(step string, isLast bool) bool {
	m := aroundWildcards().FindStringSubmatch(step)
	if m == nil || !isLast || !strings.Contains(step, ".") || strings.Contains(step, "=") {
		return m != nil || strings.Contains(step, "=")
	}
	const start = "part-"
	begins, ends := m[1], m[2]
	return (strings.HasPrefix(start, begins) || strings.HasPrefix(begins, start)) && (strings.HasSuffix(".parquet", ends) || jobsEnding.MatchString(ends))
}

// A committedFile is an entry of a _SUCCESS.
type committedFile struct {
	Name        string
	Rows, Bytes int64
}

// commits is what the records say of a listing's files.
type commits struct {
	stores *Stores
	// found has the files by their URLs, and by those that links lead to.
	found    map[string]File
	skipped  map[string]bool
	searches map[string][]searchPath // by root

	locations sync.Map // has the URL of each finished location that the table has files of
	files     sync.Map // of committedFile, by the URL under which it was found
}

func (l *Listing) readCommits(ctx context.Context, s *Stores) (*commits, error) {
	c := &commits{stores: s, found: map[string]File{}, skipped: map[string]bool{}, searches: map[string][]searchPath{}}
	if l.Source.Declared() != "" {
		return c, nil // A table's log has named the files, and its vacuum may have removed the job's others.
	}
	for _, other := range l.Skipped {
		c.skipped[other.URL] = true
	}
	for _, at := range l.searches {
		c.searches[at.root] = append(c.searches[at.root], at)
	}
	isRead, found := map[string]bool{}, map[string][]string{} // by directory
	for _, dir := range l.marked {
		isRead[dir] = c.wouldFind(dir+anyJobsFile) || slices.ContainsFunc(l.searches, func(at searchPath) bool { return at.mayFindOutputIn(dir) })
	}
	for _, f := range l.Files {
		for _, url := range slices.Compact([]string{f.URL, canonical(f.URL)}) {
			c.found[url] = f
			if dir, ok := locationOf(url); ok && (!f.named || !inTable.MatchString(url)) {
				isRead[dir] = true
			}
		}
		if dir, name, _ := cutLast(f.URL, "/"); !f.named {
			found[dir] = append(found[dir], name)
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(RequestsAtOnce)
	for dir, isRead := range isRead {
		reads.Go(func() error { return c.readSuccess(ctx, dir, isRead) })
	}
	for dir, names := range found {
		if slices.ContainsFunc(names, databricksFile.MatchString) {
			reads.Go(func() error { return c.checkDatabricks(ctx, dir, names) })
		}
	}
	return c, reads.Wait()
}

// wouldFind reports whether a file at url would be a part of the table.
func (c *commits) wouldFind(url string) bool {
	for root, _, ok := cutLast(url, "/"); ok; root, _, ok = cutLast(root, "/") {
		if slices.ContainsFunc(c.searches[root], func(at searchPath) bool { return at.matches(url[len(root)+1:]) }) {
			return hiddenPart(url[len(root)+1:]) == "" && !c.skipped[url]
		}
	}
	return false
}

func (c *commits) get(ctx context.Context, url string) ([]byte, error) {
	holder, key, err := c.stores.locate(ctx, url)
	if err != nil {
		return nil, err
	}
	return holder.Get(ctx, key)
}

// ErrBrokenOutput ends each refusal of readSuccess.
var ErrBrokenOutput = errors.New("(to read its files as they are, remove _SUCCESS and _lockstep/)")

// readSuccess refuses a location that is unfinished or has lost a file. isRead says that the table is known to reach into it.
func (c *commits) readSuccess(ctx context.Context, dir string, isRead bool) error {
	text, err := c.get(ctx, dir+"/_SUCCESS")
	// S3 says that a missing object is forbidden, to a user who may list only a prefix.
	if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	var success struct{ Files []committedFile }
	if isJobs := jobsSuccess().Match(text); !isJobs || json.Unmarshal(text, &success) != nil {
		if !isRead {
			return nil
		}
		begun, err := c.hasJob(ctx, dir)
		if err != nil {
			return fmt.Errorf("looking whether the job that wrote %s has finished: %w", dir, err)
		}
		if isJobs || begun {
			return fmt.Errorf("%s is the output of a job that has not finished, or whose _SUCCESS is lost or cannot be read: run that job's command again %w", dir, ErrBrokenOutput)
		}
		return nil // Its files are copies.
	}

	var absent []committedFile
	for _, listed := range success.Files {
		f, found := c.found[dir+"/"+listed.Name]
		if isRead = isRead || found || c.wouldFind(dir+"/"+listed.Name); found {
			c.files.Store(f.URL, listed)
		}
		if !found || f.Size != listed.Bytes {
			absent = append(absent, listed)
		}
	}
	if !isRead {
		return nil
	}
	// The rest must be there too, since a list of files may have been made after one was lost.
	var objects []store.Object
	if len(absent) > 0 {
		if objects, err = c.stores.list(ctx, dir, ""); err != nil {
			return err
		}
	}
	sizes := map[string]int64{}
	for _, o := range objects {
		if strings.HasPrefix(o.Key, "_delta_log/") {
			return nil // It has been converted, and the files were named by that log.
		}
		sizes[o.Key] = o.Size
	}
	for _, listed := range absent {
		// One that the search did not find has come since, so the table lacks it all the same.
		if url := dir + "/" + listed.Name; sizes[listed.Name] != listed.Bytes || c.wouldFind(url) {
			return fmt.Errorf("%s is gone, or is not the file that %s/_SUCCESS lists: restore it, or make that output again %w", url, dir, ErrBrokenOutput)
		}
	}
	c.locations.Store(dir, true)
	return nil
}

// hasJob reports whether a job has begun in dir. One that was refused has not, though it may leave a claim and a log.
func (c *commits) hasJob(ctx context.Context, dir string) (bool, error) {
	if work, err := c.stores.list(ctx, dir+"/_lockstep", ""); len(work) == 0 || err != nil {
		return false, err
	}
	for url := range c.found {
		if its, _ := locationOf(url); its == dir {
			return true, nil
		}
	}
	s, err := store.Open(ctx, dir)
	if err != nil {
		return false, err
	}
	refused, err := location.WasRefused(ctx, s)
	return !refused, err
}

// check refuses a Parquet file in a finished location that the job there did not commit. Nobody can say whether it is meant to count.
func (c *commits) check(files []File, footers []*parquet.File) error {
	for i, f := range files {
		listed, isListed := c.files.Load(f.URL)
		isCommitted := isListed && listed.(committedFile).Rows == footers[i].Rows
		if f.named && (isCommitted || !jobsFile.MatchString(f.URL)) {
			continue
		}
		added := f.URL
		if isCommitted { // Its whole output may have been put in another.
			added = strings.TrimSuffix(f.URL, "/"+listed.(committedFile).Name)
		}
		for dir, _, ok := cutLast(added, "/"); ok; dir, _, ok = cutLast(dir, "/") {
			if _, finished := c.locations.Load(dir); finished && (!isCommitted || !c.isSoughtBelow(dir, f.URL)) {
				return fmt.Errorf("%s is not a file that %s/_SUCCESS lists: move it out of that output", f.URL, dir)
			}
		}
	}
	return nil
}

// isSoughtBelow reports whether the table names a folder below dir that has the file at url.
func (c *commits) isSoughtBelow(dir, url string) bool {
	for root, _, _ := cutLast(url, "/"); len(root) > len(dir); root, _, _ = cutLast(root, "/") {
		if len(c.searches[root]) > 0 {
			return true
		}
	}
	return false
}

// checkDatabricks refuses the files of a write that began and did not commit them, and those that a later one removed. A write
// leaves _started_ID in each directory, and then _committed_ID. Old markers are cleared away, so a file that has neither is live.
func (c *commits) checkDatabricks(ctx context.Context, dir string, names []string) error {
	markers, err := c.stores.list(ctx, dir, "_")
	if err != nil {
		return err
	}
	records := make([]struct{ Added, Removed []string }, len(markers))
	marked := map[string]bool{}
	var reads errgroup.Group
	reads.SetLimit(markersAtOnce)
	for i, o := range markers {
		if id, ok := strings.CutPrefix(o.Key, "_started_"); ok {
			marked[id] = true
		} else if id, ok := strings.CutPrefix(o.Key, "_committed_"); ok {
			marked[id] = true
			reads.Go(func() error {
				text, err := c.get(ctx, dir+"/"+o.Key)
				if err == nil && len(text) > 0 {
					err = json.Unmarshal(text, &records[i])
				}
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("reading what Databricks has committed in %s: %w", dir, err)
	}
	added, removed := map[string]bool{}, map[string]bool{}
	for _, r := range records {
		for _, name := range r.Added {
			added[path.Base(name)] = true
		}
		for _, name := range r.Removed {
			removed[path.Base(name)] = true
		}
	}
	for _, name := range names {
		if id := databricksFile().FindStringSubmatch(name); removed[name] || id != nil && marked[id[1]] && !added[name] {
			return fmt.Errorf("%s/%s is of a write that Databricks has not committed, or has replaced: VACUUM the table, or name its live files in an @FILE", dir, name)
		}
	}
	return nil
}

// markersAtOnce is for each directory, of which many are read at once.
const markersAtOnce = 16
