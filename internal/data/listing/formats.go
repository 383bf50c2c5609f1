package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"sort"
	"strings"
	"sync"

	"lockstep/internal/data/parquet"
	"lockstep/internal/lazy"
	"lockstep/store"
)

// A layout keeps dead or half-written files among a table's own. What is found in one is refused, unless the user has named
// each file. It is known by its log, or by its files, whose log may be elsewhere or out of sight.
type layout struct {
	// what completes "X is", and advice says what to do.
	what, advice string
	// log is the log's directory, entry matches a name in it, and usual are names that it is likely to have.
	log   string
	entry lazy.Regexp
	usual []string
	// beside matches the directories next to the log that can hold data. It is for a log whose name any directory may have.
	beside lazy.Regexp
	// file matches the URL of one of its files. If the name is not proof enough, wrote must agree.
	file  lazy.Regexp
	wrote func(*parquet.File) bool
}

const uuid = `[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}`

const hadoopsWork = "_temporary"

// GensWork is the directory that a table has until `lockstep gen` has written all of it.
const GensWork = "_generating"

var re = lazy.Compile

// inTable matches the URL of a file that a job wrote for the Python package to commit to a Delta or an Iceberg table.
var inTable = re(`/lockstep-[0-9a-f]{32}-\d+/`)

var layouts = []layout{
	{what: "a Delta table", advice: listLive("DeltaTable.file_uris() of the deltalake package") + orFromPython,
		log: "_delta_log", entry: re(``), usual: []string{"00000000000000000000.json", "_last_checkpoint"},
		file: re(``), wrote: func(f *parquet.File) bool { return strings.HasPrefix(f.Writer, "delta-rs") }},
	// Iceberg's field ids and Hudi's columns are carried into copies of their rows, so the name must be theirs too.
	{what: "an Iceberg table", advice: listLive("Table.scan().plan_files() of pyiceberg") + orFromPython,
		log: "metadata", entry: re(`\.metadata\.json`), usual: []string{"version-hint.text"}, beside: re(`^data$|[=*?[{]`),
		file: re(`/(\d{5,}-\d+-` + uuid + `|\d{8}_\d{6}_\d{5}_\w{5}-` + uuid + `|snow_)[^/]*$`), wrote: (*parquet.File).HasFieldIDs},
	{what: "a Delta or an Iceberg table", advice: listLive("its library") + orFromPython, file: inTable},
	{what: "a Hudi table", advice: listLive("DataFrame.inputFiles() in Spark"),
		log: ".hoodie", entry: re(`hoodie\.properties`), usual: []string{"hoodie.properties"},
		file: re(`_\d+-\d+-\d+_\d{14,17}\.parquet$`), wrote: func(f *parquet.File) bool { return f.Schema.Find("_hoodie_commit_time") >= 0 }},
	{what: "the output of a Spark stream", advice: listLive("DataFrame.inputFiles() in Spark"),
		log: "_spark_metadata", entry: re(``), usual: []string{"0"}},
	// A task's files can appear before its job has finished, which then removes this directory. A _SUCCESS beside it may be an earlier job's.
	{what: "the output of a Spark or Hadoop job that has not finished", advice: "by its _temporary/: wait for that job, or undo and repeat it, or remove _temporary/ to read what it has written",
		log: hadoopsWork, entry: re(``), beside: re(`=|^part-`)},
	{what: "a table that lockstep gen has not finished", advice: "so wait for that command, or repeat it", log: GensWork, entry: re(``), beside: re(`^part-`)},
	{what: "a Paimon table", advice: export,
		log: "snapshot", entry: re(`^snapshot-\d+$`), beside: re(`^bucket-`), file: re(`/bucket-\d+/[^/]*` + uuid + `-\d+\.[^/]*$`)},
	{what: "a transactional Hive table", advice: export,
		file: re(`/(base_0\d{6}|base_\d+_v\d{7,}|(delete_)?delta_\d{7}_\d{7}(_\d+)?(_v\d+)?)/(HIVE_UNION_SUBDIR_\d+/)?[^/]*$`)},
	{what: "a transactional Impala table", advice: export, file: re(`/(base|delta_\d{1,7})_\d{1,7}/[^/]*_data\.\d+\.parq$`)},
	{what: "a DuckLake table", advice: listLive("ducklake_list_files() in DuckDB"), file: re(`/ducklake-` + uuid + `[^/]*$`)},
}

const (
	holdsDead = "whose directory also holds files that are no longer a part of it: "
	export    = holdsDead + "have its own engine write it out as plain Parquet files"
)

func listLive(source string) string {
	return holdsDead + "write its live files, as " + source + " gives them, into a file, one a line with any partition values as tab-separated name=value, " +
		"after a line of " + ColumnsMark + " and the columns' names, also tab-separated, and pass @FILE (if rows were deleted without rewriting their files, compact the table first)"
}

const orFromPython = "; or, more simply, give the table to Lockstep's Python package, which applies its schema and deletions"

func (l layout) refuse(dir string) error { return fmt.Errorf("%s is %s, %s", dir, l.what, l.advice) }

// temporaryName matches how Hadoop, rclone, gsutil, the AWS CLI, mc, WinSCP, browsers and editors end
// a name. Those of rsync, s3fs and azcopy are hidden. Eight digits alone are more likely a date.
var temporaryName = re(`(?i)(~|\.(_COPYING_|te?mp|gstmp|part|partial|part\.minio|filepart|(cr|op)?download|inprogress|bak|backup|orig|old)|` +
	`\.parquet\.(` + uuid + `|([a-f][0-9a-f]{7}|\d+[a-f][0-9a-f]*)))$`)

// checkFiles refuses a file that was found, and that shows itself to be a layout's, or a copy that is unfinished or left over.
// Without footers it goes by the names that need none, so that a half-written file is not reported as damaged.
func checkFiles(files []File, footers []*parquet.File) error {
	for i, f := range files {
		if f.named {
			continue
		}
		for _, l := range layouts {
			if l.file != nil && (footers == nil) == (l.wrote == nil) && (l.wrote == nil || l.wrote(footers[i])) && l.file.MatchString(f.URL) {
				return l.refuse("by the file's name or writer, the table that holds " + f.URL)
			}
		}
		dir, name := path.Split(f.URL)
		stem, tail, claims := cutLast(name, ".parquet")
		isCopy := claims && tail == "" && strings.HasSuffix(dir, "/"+name+".download/") // Safari's
		if tail != "" && (claims || footers != nil) {
			// Whatever the tool, a Parquet file that is named after another is a copy of it.
			_, extends := slices.BinarySearchFunc(files, dir+stem+".parquet", func(f File, url string) int { return cmp.Compare(f.URL, url) })
			isCopy = temporaryName.MatchString(name) || claims && extends && footers != nil
		}
		if isCopy {
			return leftOver(f)
		}
	}
	return nil
}

func leftOver(f File) error {
	return fmt.Errorf("%s is named like a copy that is unfinished or left over: finish the copy, remove it, or name the table's files by a glob or in an @FILE", f.URL)
}

func cutLast(s, separator string) (before, after string, found bool) {
	i := strings.LastIndex(s, separator)
	if i < 0 {
		return "", s, false
	}
	return s[:i], s[i+len(separator):], true
}

// checkBelow refuses files that lie in a layout's table whose log is among objects.
func checkBelow(at searchPath, objects []store.Object, files []File) error {
	for _, f := range layouts {
		checked := map[string]bool{}
		for _, o := range objects {
			dir, name, inLog := cutLast(at.root+"/"+o.Key, "/"+f.log+"/")
			if inLog && f.log == hadoopsWork { // It holds another, and a root may lie in one.
				dir, name, inLog = strings.Cut("/"+o.Key, "/"+f.log+"/")
				dir = at.root + dir
			}
			if f.log == "" || !inLog || !f.entry.MatchString(name) || checked[dir] {
				continue
			}
			checked[dir] = true
			if slices.ContainsFunc(files, func(file File) bool { return strings.HasPrefix(file.URL, dir+"/") }) {
				return f.refuse(dir)
			}
		}
	}
	return nil
}

// checkAbove refuses a location that lies in a layout's table, whose log a listing of the location would not show. It also
// refuses a partition whose table's log may not be looked for. Further up that shows nothing: access is often limited to a table.
func (f *Finder) checkAbove(ctx context.Context, at searchPath) error {
	var probes []func() error
	probe := func(dir, child string, isPartition bool) {
		for _, l := range layouts {
			if l.log == "" || l.beside != nil && !l.beside.MatchString(child) {
				continue
			}
			probes = append(probes, func() error {
				err := f.checkLogOnce(ctx, dir, l)
				switch {
				case !errors.Is(err, errBarred):
					return err
				case isPartition:
					return fmt.Errorf("%s/%s is a partition, and the job may not look for a log that says which of its files are live: "+
						"let it list %[1]s, or name each file in an @FILE", dir, child)
				}
				return nil
			})
		}
	}
	if first, _, _ := strings.Cut(at.glob, "/"); at.prefix() != "" {
		probe(at.root, at.glob, strings.Contains(first, "="))
	}
	for _, url := range slices.Compact([]string{at.root, canonical(at.root)}) {
		partitions := len(partitionsAtEnd(url))
		for dir, child, ok := cutLast(url, "/"); ok && dir != "s3:/"; dir, child, ok = cutLast(dir, "/") {
			probe(dir, child, partitions > 0)
			partitions--
		}
	}
	errs := make([]error, len(probes))
	var all sync.WaitGroup
	for i, probe := range probes {
		all.Go(func() { errs[i] = probe() })
	}
	all.Wait()
	return cmp.Or(errs...)
}

// checkBeside looks for the logs that a glob's prefix kept out of its listing, and that the names which it found may belong to.
func (f *Finder) checkBeside(ctx context.Context, at searchPath, files []File) error {
	for _, l := range layouts {
		isBeside := func(file File) bool {
			child, _, _ := strings.Cut(file.URL[len(at.root)+1:], "/")
			return l.beside.MatchString(child)
		}
		if at.prefix() == "" || l.beside == nil || !slices.ContainsFunc(files, isBeside) {
			continue
		}
		if err := f.checkLogOnce(ctx, at.root, l); err != nil && !errors.Is(err, errBarred) {
			return err
		}
	}
	return nil
}

// checkLinks is checkAbove for each directory that a symbolic link leads to, if some of files, which are sorted, lie there.
func (f *Finder) checkLinks(ctx context.Context, at searchPath, files []File) (err error) {
	at.linksBelow("", func(link string) {
		dir := at.root + "/" + link + "/"
		first := sort.Search(len(files), func(i int) bool { return files[i].URL >= dir })
		if err == nil && first < len(files) && strings.HasPrefix(files[first].URL, dir) {
			err = f.checkAbove(ctx, searchPath{root: canonical(dir)})
		}
	})
	return err
}

// checkLogOnce shares the answer among the thousands of links, or lines of a list, that may lead below one directory.
func (f *Finder) checkLogOnce(ctx context.Context, dir string, of layout) error {
	check, _ := f.logs.LoadOrStore(dir+"/"+of.log, sync.OnceValue(func() error { return f.checkLog(ctx, dir, of) }))
	return check.(func() error)()
}

func (f *Finder) checkLog(ctx context.Context, dir string, of layout) error {
	objects, err := f.stores.list(ctx, dir+"/"+of.log, "")
	if errors.Is(err, fs.ErrPermission) {
		return f.checkUnlistedLog(ctx, dir, of)
	}
	if !slices.ContainsFunc(objects, func(o store.Object) bool { return of.entry.MatchString(o.Key) }) {
		return err
	}
	return of.refuse(dir)
}

var errBarred = errors.New("the log may not be looked for")

// checkUnlistedLog refuses a log that may not be listed, but is seen to exist. Otherwise it
// returns errBarred, since S3 refuses in the same words to list what does not exist.
func (f *Finder) checkUnlistedLog(ctx context.Context, dir string, of layout) error {
	log := dir + "/" + of.log
	if info, err := os.Stat(log); err == nil && info.IsDir() {
		return fmt.Errorf("%s may not be listed, so it must be assumed that %w", log, of.refuse(dir))
	}
	for _, name := range of.usual {
		holder, key, err := f.stores.locate(ctx, log+"/"+name)
		if err == nil {
			err = holder.ReadAt(ctx, store.Object{Key: key}, make([]byte, 1), 0)
		}
		switch {
		case err == nil, errors.Is(err, store.ErrShort):
			return of.refuse(dir)
		case !errors.Is(err, fs.ErrPermission) && !errors.Is(err, store.ErrNotFound):
			return err
		}
	}
	return errBarred
}
