package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/lazy"
)

// requestsAtOnce is for work that waits on the store and not on a core.
const requestsAtOnce = 32

// A table is what every process of a check must know about an input.
type table struct {
	Name    string `json:"name"`
	Rows    int64  `json:"rows"`
	Columns []node `json:"columns"`
	// Schema is that of the table's list, if it has one. It finds the Columns in each file.
	Schema []ownersField `json:"schema,omitempty"`
	// FromPath are the positions of those whose values are in the files' paths.
	FromPath []int `json:"from_path,omitempty"`
	// Own has, by position, the types that partition columns had before they took those of the other table's keys.
	Own map[int]valueType `json:"own,omitempty"`
	// Remarks name the Parquet files that lie among the table's own and are not counted.
	Remarks []string `json:"remarks,omitempty"`

	files         []inputFile
	largestFooter int64
	guessed       []string // the partition columns that were not given a type
}

// inspectTable finds a table's files. It does not pick them out by name, as a
// reader does. It opens every object that is there, and each must account for
// itself: it is Parquet and counts, it is Parquet and is reported as set aside,
// or neither its name nor its bytes suggest Parquet. Anything else stops the check.
func (s *stores) inspectTable(ctx context.Context, side, url string, list []string) (*table, error) {
	t := &table{Name: "the " + side + " table", Own: map[int]valueType{}}
	var err error
	if t.Schema, list, err = cutSchema(list); err != nil {
		return nil, fmt.Errorf("in the schema of %s, %w", t.Name, err)
	} else if t.Schema != nil && len(list) == 0 {
		return t, t.follow(nil)
	}
	declared, list := cutDeclaration(list)
	if url == "" && len(list) == 0 {
		return nil, fmt.Errorf("%s has no name and no list of files", t.Name)
	}
	locate := func() ([]inputFile, error) { return s.locateTable(ctx, url) }
	if len(list) > 0 {
		locate = func() ([]inputFile, error) { return s.locateList(ctx, list, len(declared) > 0 || t.Schema != nil) }
	}
	sources, err := locate()
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(sources, func(a, b inputFile) int { return strings.Compare(a.url, b.url) })
	found := make([]*description, len(sources))
	err = each(ctx, len(sources), requestsAtOnce, func(ctx context.Context, sc *scanner, i int) (err error) {
		found[i], err = s.describe(ctx, sc, sources[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	var counted []*description
	var aside []string
	for i, f := range sources {
		switch {
		case found[i] == nil:
		case isSetAside(f.below):
			aside = append(aside, f.url)
		default:
			t.files, t.Rows, counted = append(t.files, f), t.Rows+found[i].rows, append(counted, found[i])
		}
	}
	if len(t.files) == 0 {
		return nil, fmt.Errorf("%s holds no Parquet file", t.Name)
	}
	if len(aside) > 0 {
		t.Remarks = []string{fmt.Sprintf("Parquet files that are left out of %s for their hidden names: %d, such as %s.", t.Name, len(aside), aside[0])}
	}
	if err := cmp.Or(t.checkEachOnce(), checkOrigins(t.files, counted)); err != nil {
		return nil, err
	}
	if err := s.checkCopies(ctx, t.files, counted); err != nil {
		return nil, err
	}
	if t.Schema != nil {
		return t, t.follow(counted)
	}
	if err := s.checkCommitted(ctx, t.files, counted); err != nil {
		return nil, err
	}
	for i, f := range t.files {
		if inTable.MatchString(f.url) && counted[i].signs["field ids"] { // The directories of an Iceberg table are no columns.
			t.files[i].Partition = slices.DeleteFunc(f.Partition, func(p partitionValue) bool { return strings.Contains(f.url, "/"+p.Name+"=") })
		}
	}
	t.Columns = uniteFiles(counted)
	t.addPartitionColumns(counted)
	for _, d := range counted {
		t.largestFooter = max(t.largestFooter, d.footerBytes)
		for _, p := range d.contradicted {
			if at := findColumn(t.Columns, p.Name); !slices.Contains(t.FromPath, at) {
				t.Columns[at].Conflict = fmt.Sprintf("the partition value of %s is not what its column %q holds", d.url, p.Name)
			}
		}
	}
	if len(declared) == 0 {
		err = t.checkNullWord()
	} else {
		err = t.declare(declared)
	}
	noteStated(t.Columns, counted)
	return t, err
}

// checkEachOnce refuses a table in which two names lead to one file.
func (t *table) checkEachOnce() error {
	names := map[string]string{}
	for _, f := range t.files {
		target, err := filepath.EvalSymlinks(f.url)
		if err != nil { // it is in a bucket
			target = f.url
		}
		if other, taken := names[target]; taken {
			return fmt.Errorf("%s has one file twice, as %s and as %s", t.Name, other, f.url)
		}
		names[target] = f.url
	}
	return nil
}

// checkNullWord refuses a partition value that could be NULL or a string.
func (t *table) checkNullWord() error {
	for _, f := range t.files {
		for _, p := range f.Partition {
			at := findColumn(t.Columns, p.Name)
			if p.IsBare && slices.Contains(t.FromPath, at) && t.Columns[at].valueType == stringType() {
				return fmt.Errorf("%s=NULL of %s may be NULL or a string: declare the column in an @FILE", p.Name, f.url)
			}
		}
	}
	return nil
}

var (
	// hiddenStep finds a name that begins with a dot, or with an underscore and has no equals sign.
	hiddenStep  = lazy.Compile(`(^|/)(\.|_[^=/]*(/|$))`)
	parquetName = lazy.Compile(`(?i)\.(parquet|parq|pq)$`)
)

// isSetAside reports whether a path below a table's root is, by convention, no part of the table.
func isSetAside(path string) bool { return hiddenStep.MatchString(path) }

// A description is what the footer of a Parquet file says.
type description struct {
	url    string
	fields []node
	rows   int64
	// By field: whether it is said to have only NULLs. That decides its type alone,
	// and it is read all the same.
	isEmpty []bool
	// contradicted are the partition values for which a column of the same name has other values.
	contradicted []partitionValue
	footerBytes  int64
	tailHash     uint64
	signs        map[string]bool
	recorded     []node
}

// describe returns nil for an object that is not Parquet and makes no claim to be.
func (s *stores) describe(ctx context.Context, sc *scanner, f inputFile) (*description, error) {
	opened, err := s.open(ctx, f.Store)
	if err != nil {
		return nil, err
	}
	var d *description
	err = sc.withFile(ctx, opened, f.Object, func() error {
		contradicted, err := sc.contradicted(f.Partition)
		if err != nil {
			return err
		}
		d = &description{f.url, sc.annotatedFields(), sc.Rows, sc.emptyFields(), contradicted, sc.footerBytes, sc.tailHash, sc.signs(), sc.recordedPartitions()}
		first := 0
		for i, field := range d.fields {
			d.fields[i], first = sc.markEmpty(field, first), first+field.leafCount()
		}
		return nil
	})
	switch {
	case err == nil:
		return d, nil
	case isSetAside(f.below):
		return nil, ctx.Err() // a writer's temporary file may be unfinished, or gone by now
	case errors.As(err, new(transientError)) || parquetName.MatchString(f.url) || f.below == "":
		return nil, err
	}
	head, headErr := sc.bytes(0, min(f.Object.Size, int64(len(magic))))
	if string(head) == magic || string(head) == encryptedMagic {
		return nil, err
	}
	return nil, headErr
}

// uniteFiles returns the columns of some files, matched by name. A writer has to
// guess the type of a column with no values, so that counts only where it agrees,
// and not at all for a leaf that has values in another file.
func uniteFiles(files []*description) []node {
	var columns []node
	var origins []string // the file that gave each column its type
	for _, d := range files {
		for i, at := range counterparts(columns, d.fields) {
			f := d.fields[i]
			if d.isEmpty[i] {
				f = node{Name: f.Name, valueType: valueType{Family: familyNull}}
			}
			if at < 0 {
				columns, origins = append(columns, f), append(origins, d.url)
				continue
			}
			if columns[at].Conflict != "" {
				continue
			}
			united, ok := unite(columns[at], f)
			if !ok || !columns[at].meansAs(f) {
				united = node{Name: columns[at].Name, valueType: valueType{Family: familyNull}}
				united.Conflict = fmt.Sprintf("column %q is %s in %s, but %s in %s", f.Name, columns[at].withMeaning(), origins[at], f.withMeaning(), d.url)
			}
			if united.String() != columns[at].String() {
				origins[at] = d.url
			}
			united.IsMasked = united.IsMasked || f.IsMasked
			columns[at] = united
		}
	}
	columns = node{Children: columns}.settled().Children
	valued := slices.Clone(columns)
	for _, d := range files {
		for i, at := range counterparts(columns, d.fields) {
			f := d.fields[i]
			f.IsMasked = false // it counts only in a file with values, and those have been seen
			if united, ok := unite(columns[at], f.settled()); ok && columns[at].Conflict == "" && (valued[at].isNull() || f.isGroup()) {
				columns[at] = withTypesOf(valued[at], united)
			}
		}
	}
	for _, d := range files {
		noteWider(columns, d.fields)
	}
	for i := range columns {
		columns[i].AllNull = valued[i].isNull()
	}
	return columns
}

// withTypesOf gives a union of valued the types that valued has.
func withTypesOf(valued, united node) node {
	if valued.isNull() {
		return united
	}
	united.valueType, united.Children = valued.valueType, slices.Clone(united.Children)
	for i, child := range valued.Children {
		united.Children[i] = withTypesOf(child, united.Children[i])
	}
	return united
}

// addPartitionColumns adds the columns that the files' paths have. One that every
// file stores as well is left to the files, which know its type.
func (t *table) addPartitionColumns(files []*description) {
	for _, c := range partitionColumns(t.files) {
		if !slices.ContainsFunc(files, func(d *description) bool { return findColumn(d.fields, c.Name) < 0 }) {
			continue
		}
		at := findColumn(t.Columns, c.Name)
		if at < 0 {
			at, t.Columns = len(t.Columns), append(t.Columns, c)
		}
		t.Columns[at] = node{Name: t.Columns[at].Name, valueType: c.valueType}
		t.FromPath = append(t.FromPath, at)
		if recorded, found := t.recordedType(c, files); found {
			t.Columns[at].valueType = recorded
		} else {
			t.guessed = append(t.guessed, t.Columns[at].Name)
		}
	}
}

// adoptType gives a partition column the type of the other table's key, if that holds its values.
func (t *table) adoptType(at int, other node) bool {
	c, to := &t.Columns[at], other.valueType
	known := to == stringType() || to == dateType() || to == bareType(format.Boolean, 0) || to.Bits > 0 && !to.Unsigned
	if !slices.Contains(t.guessed, c.Name) || !known || !t.holds(to, *c, true) {
		return false
	}
	for _, f := range t.files {
		for i, p := range f.Partition {
			if sameName(p.Name, c.Name) && p.isNullIn(c.valueType) {
				f.Partition[i].Text = nil
			}
		}
	}
	if _, adopted := t.Own[at]; !adopted {
		t.Own[at] = c.valueType
	}
	c.valueType = to
	return true
}

// asFiltered returns a column as a filter sees it, which is not changed by what the table is joined with.
func (t *table) asFiltered(at int) node {
	c := t.Columns[at]
	if own, adopted := t.Own[at]; adopted {
		c.valueType = own
	}
	return c
}
