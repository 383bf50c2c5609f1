package annotation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"lockstep/internal/data/arrow"
	"lockstep/internal/data/columnar"
)

const pandasKey, pandasZoneTopic = "pandas", "the time zone in pandas"

// pandasFrame is what pandas notes in a footer.
type pandasFrame struct {
	Columns []pandasColumn
	Creator struct{ Library string }
	// Each is the name of a column, or describes a range of numbers that is not stored.
	Indexes []any `json:"index_columns"`
}

// checkPandasIndex refuses a file with an index that is not stored but has a name.
// To its owner that is a column, and set_index makes one of any evenly spaced numbers.
func checkPandasIndex(w *parsedFooter) error {
	for _, index := range w.pandas.Indexes {
		described, _ := index.(map[string]any)
		if name, named := described["name"].(string); named && w.Schema.Find(name) < 0 {
			return fmt.Errorf("the pandas index %q of %s is only in its metadata, and would be lost: write the file with index=True, or index=False", name, w.URL())
		}
	}
	return nil
}

// pandasColumn is how pandas notes a column's dtype.
type pandasColumn struct {
	Name       any            `json:"name"`
	FieldName  string         `json:"field_name"`
	PandasType string         `json:"pandas_type"`
	NumpyType  string         `json:"numpy_type"`
	Metadata   map[string]any `json:"metadata"`
}

// isOneOf reports whether the dtype is of one of these families, in any width.
func (p *pandasColumn) isOneOf(families ...string) bool {
	return slices.Contains(families, strings.Join(strings.FieldsFunc(p.NumpyType, unicode.IsDigit), ""))
}

func (p *pandasColumn) isNumPys() bool { return p.isOneOf("object", "bool", "int", "uint", "float") }

func (p *pandasColumn) isNullableInteger() bool {
	return p.isOneOf("Int", "UInt", "int[pyarrow]", "uint[pyarrow]")
}

// nullable returns the dtype that holds NULLs as well. With NumPy's, pandas
// would turn integers into floats, and round the large ones.
func (p *pandasColumn) nullable() *pandasColumn {
	changed := *p
	switch {
	case p.isOneOf("int", "uint"):
		changed.NumpyType = strings.NewReplacer("uint", "UInt", "int", "Int").Replace(p.NumpyType)
	case p.isOneOf("bool"):
		changed.NumpyType = "boolean"
	}
	return &changed
}

// integerIntervals returns the side on which the column's values are closed, if they are pandas' intervals of integers.
func (c *Column) integerIntervals() (closed string, ok bool) {
	hint := c.arrow[""]
	if hint == nil || hint.Metadata["ARROW:extension:name"] != "pandas.interval" {
		return "", false
	}
	var interval struct{ Subtype, Closed string }
	err := json.Unmarshal([]byte(hint.Metadata["ARROW:extension:metadata"]), &interval)
	return interval.Closed, err == nil && strings.HasPrefix(strings.TrimPrefix(interval.Subtype, "u"), "int")
}

// checkIntervals refuses a column for which pandas has no dtype: it invents bounds for a NULL among integers, and rounds floats.
func (c *Column) checkIntervals() error {
	if c.intervals == nil || !c.large {
		return nil
	}
	return fmt.Errorf("column %q has intervals that can be NULL in the output, which pandas reads rightly only if statistics show "+
		"their bounds to be within 2^53: leave it out (--left-columns, --right-columns, or the columns that a program reads), or keep the bounds in two columns", c.name)
}

// How pandas begins the dtype of intervals of floats, and spells the Arrow extension of any intervals.
const floatIntervals, intervalExtension = "interval[float64, ", `{"subtype": %q, "closed": %q}`

// restoreIntervals undoes what Padded did to an earlier output's intervals, so that they go with those of other files.
func (w *parsedFooter) restoreIntervals() {
	for i, p := range w.pandas.Columns {
		closed, ok := strings.CutPrefix(strings.TrimSuffix(p.NumpyType, "]"), floatIntervals)
		if !ok {
			continue
		}
		field := slices.IndexFunc(w.types, func(t columnar.Type) bool { return t.Name == p.FieldName })
		if field < 0 || w.arrow == nil || w.arrow[field].Metadata["ARROW:extension:name"] != "" {
			continue
		}
		t := w.types[field]
		if t.Form != columnar.Struct || len(t.Children) != 2 || t.Children[0].Form != columnar.Value {
			continue
		}
		bound := t.Children[0].Leaf
		if family := map[columnar.Kind]string{columnar.Int: "int", columnar.Uint: "uint"}[bound.Kind]; family != "" {
			subtype := fmt.Sprint(family, bound.Bits)
			w.pandas.Columns[i].NumpyType = "interval[" + subtype + ", " + closed + "]"
			w.arrow[field].Metadata = map[string]string{
				"ARROW:extension:name": "pandas.interval", "ARROW:extension:metadata": fmt.Sprintf(intervalExtension, subtype, closed),
			}
		}
	}
}

// hasLargeMembers reports whether a nested field may have an integer that a float64 does not hold.
func (w *parsedFooter) hasLargeMembers(field int) bool {
	f := w.Schema.Fields[field]
	for i := f.First; f.Nested && i < f.End; i++ {
		if w.mayBeLarge(i) {
			return true
		}
	}
	return false
}

func (w *parsedFooter) mayBeLarge(i int) bool {
	const exact = 1 << 53
	leaf := &w.Schema.Leaves[i]
	return leaf.Bits == 64 && (leaf.Kind == columnar.Int && !w.IsWithin(i, -exact, exact) || leaf.Kind == columnar.Uint && !w.IsWithin(i, 0, exact))
}

func (c *Column) readPandas(w *parsedFooter, t columnar.Type) error {
	i := slices.IndexFunc(w.pandas.Columns, func(p pandasColumn) bool { return p.FieldName == t.Name })
	if i < 0 {
		return nil
	}
	stated := w.pandas.Columns[i]
	// A column that was replaced in pyarrow keeps its old dtype. pandas ignores a wrong bool, but raises on the boolean that NULLs make of it.
	if stated.isOneOf("bool") && (t.Form != columnar.Value || t.Leaf.Kind != columnar.Bool && t.Leaf.Kind != columnar.Null) {
		if t.Form != columnar.Value || t.Leaf.Kind != columnar.Int && t.Leaf.Kind != columnar.Uint || c.keyType() != "plain" {
			return nil
		}
		// Integers need a dtype, or pandas would round them where there are NULLs.
		stated.NumpyType = fmt.Sprint(map[columnar.Kind]string{columnar.Int: "int", columnar.Uint: "uint"}[t.Leaf.Kind], t.Leaf.Bits)
		stated.PandasType = stated.NumpyType
	}
	// pandas cannot parse these Arrow dtypes of its own, and would not open the output.
	if strings.HasSuffix(stated.NumpyType, "[pyarrow]") && (strings.Contains(stated.NumpyType, "<") || strings.HasPrefix(stated.NumpyType, "fixed_size")) {
		stated.NumpyType = "object"
	}
	// Python's own integers come back as NumPy's, and are rounded as those are. So do those that replaced floats or times in pyarrow.
	family, _, _ := strings.Cut(stated.NumpyType, "[")
	isIgnored := stated.isOneOf("object") || w.arrow != nil && (stated.isOneOf("float") || family == "datetime64" || family == "timedelta64")
	if isIgnored && t.Form == columnar.Value && t.Leaf.Bits == 64 && c.keyType() == "plain" {
		stated.NumpyType = cmp.Or(map[columnar.Kind]string{columnar.Int: "int64", columnar.Uint: "uint64"}[t.Leaf.Kind], "object")
	}
	// NumPy's dtypes give way to pandas' own, such as Int64, which has NULLs where int64 turns to floats.
	if c.pandas == nil || c.pandas.isNumPys() {
		c.pandas = &stated
	}
	// A column that was cast to text keeps this note, so an Arrow schema has the last word.
	if stated.Metadata["ordered"] == true && w.arrow == nil {
		c.noteOrderedCategories(w, t, "")
	}
	if stated.PandasType == "categorical" {
		return nil // pandas notes no zone for one, whether or not it has any.
	}
	zone, _ := stated.Metadata["timezone"].(string)
	if err := c.assert(w, pandasZoneTopic, zone); err == nil || t.Form != columnar.Value || !t.Leaf.UTC {
		return err
	}
	c.showInUTC(w)
	return nil
}

// showInUTC is for instants that files show in different zones. No file's dtype then holds for the table.
func (c *Column) showInUTC(w *parsedFooter) {
	c.assertions[pandasZoneTopic], c.widened = assertion{"UTC", c.name, w.URL()}, true
}

// pandasMetadata returns nil unless a column comes from pandas or has a time zone. The result of a
// join has no index: a column that was one is an ordinary column.
func pandasMetadata(types []columnar.Type, columns []*Column) map[string]any {
	var entries []pandasColumn
	listed := map[string]bool{}
	for i, t := range types {
		// Told that a column is a categorical, fastparquet reads every row group by the last
		// one's dictionary. pyarrow learns it from the Arrow schema.
		// A categorical of integers that may be NULL is listed as those integers, or pandas would round them.
		if p := columns[i].pandas; p == nil || p.PandasType == "categorical" && !p.isNullableInteger() {
			continue
		}
		entry := *columns[i].pandas
		entry.Name, entry.FieldName = t.Name, t.Name
		if entry.isNullableInteger() {
			if t.Form != columnar.Value || t.Leaf.Bits == 0 {
				continue // a full join's key may have become a decimal, which pandas reads exactly
			}
			// pyarrow reads durations as integers only from a dictionary. Otherwise pandas would fail on this dtype.
			if f := columns[i].arrowField(t, ""); f.Type.ID == arrow.Duration && f.Index.ID != arrow.Int {
				continue
			}
			// The table's integers may be wider than this file's.
			dtype := fmt.Sprint(map[columnar.Kind]string{columnar.Int: "Int", columnar.Uint: "UInt"}[t.Leaf.Kind], t.Leaf.Bits)
			entry.PandasType, entry.Metadata = strings.ToLower(dtype), nil
			if strings.HasSuffix(entry.NumpyType, "[pyarrow]") {
				dtype = entry.PandasType + "[pyarrow]"
			}
			entry.NumpyType = dtype
		} else if columns[i].widened || columns[i].unitsDiffer(t) {
			continue // or pandas would narrow it again
		}
		entries, listed[t.Name] = append(entries, entry), t.Form == columnar.Value
	}
	// fastparquet learns time zones from here alone, and cannot open a file whose list lacks a date or a timestamp.
	isNeeded := entries != nil
	for i, t := range types {
		if !listed[t.Name] {
			times := columns[i].pandasTimes(t, t.Name, "")
			isNeeded = isNeeded || slices.ContainsFunc(times, func(p pandasColumn) bool { return p.Metadata != nil })
			entries = append(entries, times...)
		}
	}
	if !isNeeded {
		return nil
	}
	return map[string]any{"columns": entries, "index_columns": []string{}, "column_indexes": []string{}}
}

// unitsDiffer reports whether one file's dtype may be coarser than another's times. Parquet's type
// does not show that, since it has seconds as milliseconds.
func (c *Column) unitsDiffer(t columnar.Type) bool {
	hint := c.arrow[""]
	return t.Form == columnar.Value && t.Leaf.Unit > 0 && hint != nil && hint.disputed
}

// pandasTimes returns entries for the dates and timestamps in a part of the column. To fastparquet,
// each member of a struct is a column with a dotted name.
func (c *Column) pandasTimes(t columnar.Type, name, path string) (entries []pandasColumn) {
	for i := 0; t.Form == columnar.Struct && i < len(t.Children); i++ {
		entries = append(entries, c.pandasTimes(t.Children[i], name+"."+t.Children[i].Name, childPath(path, t, i))...)
	}
	if t.Form != columnar.Value || t.Leaf.Kind != columnar.Date && t.Leaf.Kind != columnar.Timestamp {
		return entries
	}
	unit := cmp.Or(map[int64]string{1e6: "ms", 1e3: "us"}[t.Leaf.Unit], "ns")
	entry := pandasColumn{Name: name, FieldName: name, PandasType: "datetime", NumpyType: "datetime64[" + unit + "]"}
	if t.Leaf.Zoned {
		zone := cmp.Or(c.assertions[pandasZoneTopic].value, c.arrowField(t, path).Type.Zone)
		entry.PandasType, entry.Metadata = "datetimetz", map[string]any{"timezone": zone}
	}
	return []pandasColumn{entry}
}
