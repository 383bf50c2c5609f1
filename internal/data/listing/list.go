// Package listing says which files belong to an input table. A file is never left out silently: it is read, or reported
// as skipped, or the table is refused. A table is its committed files, or it is refused: see formats.go and commits.go.
//
//	List    the files, without opening any
//	Settle  what it takes for equal listings to mean equal rows
//	Check   their footers, and all that only those can show
package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"lockstep"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/parquet"
	"lockstep/internal/data/text"
	"lockstep/store"
)

// RequestsAtOnce is how many requests a table may have waiting. The store
// limits the connections of the whole process.
const RequestsAtOnce = 256

// Source names a table.
type Source struct {
	// URL is a directory, one file, an s3:// prefix or a glob. Options for text may follow it, or a URL of the List.
	URL string
	// List takes the place of URL. Each line is a URL, and then a tab and
	// name=value for each partition column, and perhaps deletedMark. The first may be that of ColumnsMark or SchemaMark.
	List []string
}

func (s Source) String() string {
	_, lines := s.parts()
	if len(lines) == 0 && s.Declared() != "" {
		return "the list with no files"
	} else if len(lines) == 0 {
		return s.URL
	}
	first, _, _ := strings.Cut(lines[0], "\t")
	return "the list that begins with " + first
}

// File is one version of a file of a table.
type File struct {
	URL       string           `json:"url"`
	Size      int64            `json:"size"`
	Version   string           `json:"version"`
	Partition []PartitionValue `json:"partition,omitempty"`
	// Pin is nil unless other bytes could have its Version.
	Pin *Pin `json:"pin,omitempty"`
	// Section, if not nil, is where the file is. Its URL is then only its name.
	Section *Section `json:"section,omitempty"`
	// Deleted are the rows that its line in a list takes away. Check sets it.
	Deleted *parquet.Deletions `json:"deleted,omitempty"`
	// Recuts are read in place of some of its chunks. The planner sets them.
	Recuts []Recut `json:"recuts,omitempty"`
	// Text is nil unless it is text. Package table sets it.
	Text *text.Layout `json:"text,omitempty"`
	// LargeFooter says that a worker has no room for many such footers, so none is read ahead or kept for long.
	LargeFooter bool `json:"large_footer,omitempty"`

	named bool // by the user, and not merely found in a directory
}

// A Section is a bare Parquet file that shares a job's scratch object with others. Its row groups may lie anywhere
// between theirs, and readers see them side by side. table.SectionIndex makes its index.
type Section struct {
	Object lockstep.Scratch
	// The index is Index, or if that is nil, so many Bytes of the object At some offset.
	Index     []byte `json:",omitempty"`
	At, Bytes int64  `json:",omitempty"`
}

// A Recut is one that has a job's scratch object to itself.
type Recut struct {
	parquet.Recut
	Object lockstep.Scratch
}

// SmallFile is twice what is fetched in the hope that it holds a footer.
const SmallFile = 128 << 10

// IsTiny reports whether a file is too small to be worth a segment of a scan, or a row group of the output.
func (f File) IsTiny() bool { return f.Size <= SmallFile && f.Section == nil && !f.LargeFooter }

// IsSmall reports whether a file is best fetched whole, in one request, whatever is wanted of it.
func (f File) IsSmall() bool { return f.IsTiny() && strings.HasPrefix(f.URL, "s3://") }

// Skipped is a file that is no part of a table, or a directory of such files. With no Files, it is the first lines of a file of text.
type Skipped struct {
	URL    string `json:"url"`
	Files  int    `json:"files"`
	Reason string `json:"reason"`
}

// The reasons for skipping.
const (
	NotParquet = "not Parquet"
	Hidden     = "the name begins with _ or a dot"
)

// Listing is what the names of files tell about a table.
type Listing struct {
	Source Source
	// Files are sorted by URL. Check may yet find that some are not Parquet.
	Files   []File
	Skipped []Skipped
	// Text is nil unless the table is text, and then has what its name says of that.
	Text *text.Options
	// Declaration is what the list's line of ColumnsMark says, if it has one.
	Declaration Declaration
	// Above are the name=value directories that the root ends in. They are not in Files.
	Above []PartitionValue

	deleted map[string]string // by URL: see deletedMark
	isGlob  bool
	// searches found the files that were not named. marked are the directories in which they saw what a job leaves.
	searches []searchPath
	marked   []string
	// committed and footers, by URL, are what Settle has read.
	committed *commits
	footers   map[string]*parquet.File
}

// List finds a table's files. It refuses those of a layout that keeps dead files
// among the live ones, as far as names show that. Check refuses the rest.
func List(ctx context.Context, source Source) (*Listing, error) { return new(Finder).List(ctx, source) }

// List is the function of that name.
func (f *Finder) List(ctx context.Context, source Source) (*Listing, error) {
	plain, options := source.cutOptions()
	l, err := f.list(ctx, plain)
	if err != nil {
		return nil, err
	}
	l.Source = source
	return l, l.chooseText(ctx, options)
}

func (f *Finder) list(ctx context.Context, source Source) (*Listing, error) {
	if source.String() == "" {
		return nil, errors.New("a table has no name and no list of files: give its URL, or at least one file")
	}
	if len(source.List) == 0 {
		l, err := f.find(ctx, source.URL)
		if err != nil {
			return nil, err
		}
		if l.isGlob {
			l.addPartitions(nil)
		}
		return l, nil
	}
	columns, lines := source.parts()
	declared, err := parseDeclaration(columns)
	if err != nil {
		return nil, err
	}
	lines, deleted := cutDeleted(lines)
	if err := f.listSharedDirectories(ctx, lines); err != nil {
		return nil, err
	}
	parts := make([]*Listing, len(lines))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(RequestsAtOnce)
	for i, line := range lines {
		lookups.Go(func() (err error) {
			parts[i], err = f.findLine(ctx, line, len(columns) > 0, source.Declared() != "")
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	l := &Listing{Declaration: declared, deleted: deleted}
	for _, part := range parts {
		l.Files, l.Skipped = append(l.Files, part.Files...), append(l.Skipped, part.Skipped...)
		l.searches, l.marked = append(l.searches, part.searches...), append(l.marked, part.marked...)
	}
	slices.SortFunc(l.Files, func(a, b File) int { return cmp.Compare(a.URL, b.URL) })
	return l, l.checkDeleted()
}

// addPartitions is for files that were picked out of a table, whose partitions
// begin above the root. A line's own values replace those of the path.
func (l *Listing) addPartitions(own []PartitionValue) {
	for i, f := range l.Files {
		values, rest := slices.Concat(l.Above, f.Partition), slices.Clone(own)
		for j, p := range values {
			if at := slices.IndexFunc(rest, p.SameColumn); at >= 0 {
				values[j] = rest[at]
				rest = slices.Delete(rest, at, at+1)
			}
		}
		l.Files[i].Partition = append(values, rest...)
	}
	l.Above = nil
}

// A searchPath is a directory, and perhaps a glob for the names below it.
type searchPath struct{ root, glob string }

// asGlob divides a URL after the last directory that is spelled out.
func asGlob(url string) (at searchPath, ok bool) {
	root, glob, _ := store.CutGlob(url)
	if root == "" || root == "s3://" {
		return searchPath{}, false
	}
	return searchPath{strings.TrimSuffix(root, "/"), glob}, true
}

// prefix is how all names that match begin.
func (at searchPath) prefix() string {
	return at.glob[:max(strings.IndexAny(at.glob, store.Wildcards+`\`), 0)]
}

// matches reports whether the glob names key, or a directory that holds it.
func (at searchPath) matches(key string) bool { return store.MatchesGlob(at.glob, key) }

// passesOver reports whether a directory can hold neither a file of the table nor a layout's log.
func (at searchPath) passesOver(dir string) bool {
	inLog := func(l layout) bool { return l.log != "" && strings.Contains("/"+dir+"/", "/"+l.log+"/") }
	return (hiddenPart(dir) != "" || !store.GlobMayEnter(at.glob, dir)) && !slices.ContainsFunc(layouts, inLog)
}

// A Finder lists files. Tables that share one look only once at the directories that are above both. The zero value is ready.
type Finder struct {
	stores Stores
	known  sync.Map // of *store.Object by URL: what listSharedDirectories found
	logs   sync.Map // of func() error by a log's URL: see checkLogOnce
}

// manyLines is how many lines of a list make it worth listing their directory in a
// bucket. That takes a request for each 1,000 objects, but one after another,
// and the directory may hold far more than the list.
const manyLines = 256

// listSharedDirectories saves a request for each line that names a file in such a directory.
func (f *Finder) listSharedDirectories(ctx context.Context, lines []string) error {
	counts := map[string]int{}
	listings, ctx := errgroup.WithContext(ctx)
	for _, line := range lines {
		url, _, _ := strings.Cut(line, "\t")
		dir, _, _ := cutLast(url, "/")
		counts[dir]++
		if counts[dir] != manyLines || !strings.HasPrefix(dir, "s3://") {
			continue
		}
		listings.Go(func() error {
			objects, err := f.stores.list(ctx, dir, "")
			for _, o := range objects {
				f.known.Store(dir+"/"+o.Key, &o)
			}
			if errors.Is(err, fs.ErrPermission) {
				return nil // Each file is then asked for by its name.
			}
			return err
		})
	}
	return listings.Wait()
}

// findLine finds the files that a line of a list names. In a list with a schema, that must be one file.
func (f *Finder) findLine(ctx context.Context, line string, hasColumns, hasSchema bool) (*Listing, error) {
	fields := strings.Split(line, "\t")
	var values []PartitionValue
	for _, field := range fields[1:] {
		value, ok := parsePartition(field)
		if !ok && field != "" {
			return nil, fmt.Errorf("the list has %q after %s, where it needs name=value", field, fields[0])
		} else if ok {
			values = append(values, value)
		}
	}
	// Most lines name a file, and it takes fewer requests to try that first.
	l, err := f.findFile(ctx, normal(fields[0]))
	if l == nil && err == nil && hasSchema {
		err = fmt.Errorf("%s does not exist or is no file, though its table lists it", fields[0])
	} else if l == nil && err == nil {
		l, err = f.find(ctx, fields[0])
	}
	if err != nil {
		return nil, err
	}
	if hasColumns || hasSchema {
		l.Above = nil
	}
	l.addPartitions(values)
	return l, nil
}

// find finds the files that a URL of any kind names. There is at least one.
func (f *Finder) find(ctx context.Context, url string) (*Listing, error) {
	url = normal(url)
	l, err := f.search(ctx, searchPath{root: url})
	if l == nil && (err == nil || errors.Is(err, fs.ErrPermission)) { // One file needs no right to list.
		if file, fileErr := f.findFile(ctx, url); file != nil || fileErr != nil && (err == nil || !errors.Is(fileErr, fs.ErrPermission)) {
			l, err = file, fileErr
		}
	}
	if glob, ok := asGlob(url); ok && l == nil && err == nil {
		if !doublestar.ValidatePattern(glob.glob) {
			return nil, fmt.Errorf("%s does not exist, and is not a valid glob", url)
		}
		l, err = f.search(ctx, glob)
	}
	if err == nil && (l == nil || len(l.Files) == 0) {
		return nil, noFiles(url)
	}
	return l, err
}

func noFiles(table string) error {
	return fmt.Errorf("%s does not exist or holds no Parquet files, and none that is named like a table of text. If its files are text, add #format=csv, #format=jsonl or the like to its name", table)
}

// findFile returns nil unless url names one file.
func (f *Finder) findFile(ctx context.Context, url string) (_ *Listing, err error) {
	known, _ := f.known.Load(url)
	o, ok := known.(*store.Object)
	if !ok {
		o, err = f.stores.stat(ctx, url)
	}
	if o == nil {
		return nil, err
	}
	if IsStaged(url) {
		o = &store.Object{Size: o.Size}
	}
	return &Listing{Files: []File{{URL: url, Size: o.Size, Version: o.Version, named: true}}, Above: partitionsAtEnd(path.Dir(url))}, nil
}

// search returns nil unless there are files at a location.
func (f *Finder) search(ctx context.Context, at searchPath) (*Listing, error) {
	// The directories above are searched meanwhile, so that they cost no time.
	above := make(chan error, 1)
	go func() { above <- f.checkAbove(ctx, at) }()
	objects, err := f.stores.list(store.WithUnneeded(ctx, at.passesOver), at.root, at.prefix())
	managed := <-above
	if err != nil || len(objects) == 0 {
		return nil, err
	}

	l := &Listing{Above: partitionsAtEnd(at.root), isGlob: at.glob != "", searches: []searchPath{at}, marked: markedByJobs(at.root, objects)}
	for _, o := range objects {
		switch hidden := hiddenPart(o.Key); {
		case !at.matches(o.Key):
		case hidden != "":
			l.skipHidden(at.root + "/" + hidden)
		default:
			url := at.root + "/" + o.Key // Partitions are parts of this, or they would keep the key in memory too.
			l.Files = append(l.Files, File{URL: url, Size: o.Size, Version: o.Version, Partition: partitionsOf(url[len(at.root)+1:])})
		}
	}
	return l, cmp.Or(managed, checkBelow(at, objects, l.Files), f.checkBeside(ctx, at, l.Files), f.checkLinks(ctx, at, l.Files), checkFiles(l.Files, nil))
}

// hiddenPart returns key up to its first name that marks it as no part of the
// table, or nothing. A name with = in it is a partition, whatever it begins with.
func hiddenPart(key string) string {
	end := 0
	for name := range strings.SplitAfterSeq(key, "/") {
		end += len(name)
		if strings.HasPrefix(name, ".") || strings.HasPrefix(name, "_") && !strings.Contains(name, "=") {
			return key[:end]
		}
	}
	return ""
}

// skipHidden counts a file. Those of one hidden directory come one after another.
func (l *Listing) skipHidden(url string) {
	if n := len(l.Skipped); n == 0 || l.Skipped[n-1].URL != url {
		l.Skipped = append(l.Skipped, Skipped{URL: url, Reason: Hidden})
	}
	l.Skipped[len(l.Skipped)-1].Files++
}
