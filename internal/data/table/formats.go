package table

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/parquet"
	"lockstep/store"
)

// A tableFormat keeps a log that says which of a directory's files are live. The
// others hold rows that were deleted, replaced or never committed.
type tableFormat struct {
	name string
	// log is the directory of the log, and marker a part of a name in it.
	log, marker string
	// usual are names that such a log is likely to have.
	usual []string
	// live says how to learn the live files.
	live string
	// wrote reports whether a file, known by its name below the log's table, has a mark that no writer of plain tables leaves.
	wrote func(key string, footer *parquet.File) bool
}

var formats = []tableFormat{
	{"a Delta table", "_delta_log", "", []string{"00000000000000000000.json", "_last_checkpoint"}, "DeltaTable.file_uris() of the deltalake package", deltaWrote},
	{"an Iceberg table", "metadata", ".metadata.json", []string{"version-hint.text"}, "Table.scan().plan_files() of pyiceberg", icebergWrote},
	{"a Hudi table", ".hoodie", "hoodie.properties", []string{"hoodie.properties"}, "DataFrame.inputFiles() in Spark", hudiWrote},
	{"the output of a Spark stream", "_spark_metadata", "", []string{"0"}, "DataFrame.inputFiles() in Spark", nil},
}

const partitionStep, uuid = `(?:[^/=]+=[^/]*/)`, `[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}`

var (
	// Spark puts a dot before c000 only if it has made the file's directory itself, for a partition.
	sparkPartitionName = regexp.MustCompile(`^` + partitionStep + `+part-\d+-` + uuid + `\.c\d+\.[^/]*$`)
	icebergName        = regexp.MustCompile(`^(?:data/|` + partitionStep + `)(?:.*/)?\d{5,}-\d+-` + uuid + `[^/]*$`)
	hudiName           = regexp.MustCompile(`_\d+-\d+-\d+_\d{14,17}\.parquet$`)
)

// deltaWrote knows delta-rs by its name. Spark alone leaves a partition's column out of its files, and with Delta it need not.
func deltaWrote(key string, footer *parquet.File) bool {
	if footer.Metadata[sparkVersionKey] != "" && sparkPartitionName.MatchString(key) {
		values := partitionsOf(key)
		return footer.Schema.Find(values[len(values)-1].Name) >= 0
	}
	return strings.HasPrefix(footer.Writer, "delta-rs")
}

// Iceberg's field ids and Hudi's columns are carried into copies of their rows, so the name must be theirs too.
func icebergWrote(key string, footer *parquet.File) bool {
	return icebergName.MatchString(key) && slices.ContainsFunc(footer.Schema.Elements(), func(e format.SchemaElement) bool { return e.FieldID > 0 })
}

func hudiWrote(key string, footer *parquet.File) bool {
	return hudiName.MatchString(key) && footer.Schema.Find("_hoodie_commit_time") >= 0
}

func (f tableFormat) refuse(dir string) error {
	return fmt.Errorf("%s is %s, whose directory also holds files that are no longer a part of it: "+
		"write its live files, as %s gives them, into a file, one a line with any partition values as tab-separated name=value, "+
		"after a line of %s and the columns' names, also tab-separated, and pass @FILE (if rows were deleted without rewriting their files, compact the table first)", dir, f.name, f.live, columnsMark)
}

func cutLast(s, separator string) (before, after string, found bool) {
	i := strings.LastIndex(s, separator)
	if i < 0 {
		return "", s, false
	}
	return s[:i], s[i+len(separator):], true
}

// checkBelow refuses files that lie in a format's table whose log is among objects.
func checkBelow(at searchPath, objects []store.Object, files []File) error {
	for _, f := range formats {
		checked := map[string]bool{}
		for _, o := range objects {
			dir, name, inLog := cutLast(at.root+"/"+o.Key, "/"+f.log+"/")
			if !inLog || !strings.Contains(name, f.marker) || checked[dir] {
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

// checkAbove refuses a location that lies in a format's table, whose log a
// listing of the location would not show.
func (f *fileFinder) checkAbove(ctx context.Context, at searchPath) error {
	var probes errgroup.Group
	probe := func(dir, child string) {
		for _, format := range formats {
			if format.log == "metadata" && child != "data" && !strings.ContainsAny(child, "="+store.Wildcards) {
				// Any directory may be called metadata, and be large. Iceberg keeps
				// its files under data, or where a partitioned table had them.
				continue
			}
			probes.Go(func() error { return f.checkLogOnce(ctx, dir, format) })
		}
	}
	if at.prefix() != "" {
		probe(at.root, at.glob)
	}
	for _, url := range slices.Compact([]string{at.root, canonical(at.root)}) {
		for dir, child, ok := cutLast(url, "/"); ok && dir != "s3:/"; dir, child, ok = cutLast(dir, "/") {
			probe(dir, child)
		}
	}
	return probes.Wait()
}

// checkLinks is checkAbove for each directory that a symbolic link leads to, if some of files, which are sorted, lie there.
func (f *fileFinder) checkLinks(ctx context.Context, at searchPath, files []File) (err error) {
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
func (f *fileFinder) checkLogOnce(ctx context.Context, dir string, of tableFormat) error {
	check, _ := f.logs.LoadOrStore(dir+"/"+of.log, sync.OnceValue(func() error { return f.checkLog(ctx, dir, of) }))
	return check.(func() error)()
}

func (f *fileFinder) checkLog(ctx context.Context, dir string, of tableFormat) error {
	objects, err := f.stores.list(ctx, dir+"/"+of.log, "")
	if errors.Is(err, fs.ErrPermission) {
		return f.checkUnlistedLog(ctx, dir, of)
	}
	if slices.ContainsFunc(objects, func(o store.Object) bool { return strings.Contains(o.Key, of.marker) }) {
		return of.refuse(dir)
	}
	return err
}

// checkUnlistedLog refuses a log that may not be listed, but is seen to exist. The refusal itself shows
// nothing: access is often limited to the table, and S3 then refuses to list what does not exist too.
func (f *fileFinder) checkUnlistedLog(ctx context.Context, dir string, of tableFormat) error {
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
	f.barred.Store(log, true)
	return nil
}

// checkWriters refuses a file that a format wrote, if it was found below a directory in which the job may not look for that format's log.
func (l *Listing) checkWriters(files []File, footers []*parquet.File) error {
	for i, f := range files {
		for dir, _, ok := cutLast(f.URL, "/"); ok && !f.named; dir, _, ok = cutLast(dir, "/") {
			for _, of := range formats {
				if _, barred := l.barred.Load(dir + "/" + of.log); barred && of.wrote != nil && of.wrote(f.URL[len(dir)+1:], footers[i]) {
					return fmt.Errorf("the job may not look for a log above %s, and by that file's name and writer it must be assumed that %w", f.URL, of.refuse("its table"))
				}
			}
		}
	}
	return nil
}
