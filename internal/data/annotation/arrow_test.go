package annotation

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/data/arrow"
	"lockstep/internal/data/columnar"
)

func TestTimesAreNoDictionaryIfOnlyTheFirstFileSaysSo(t *testing.T) {
	for kind, times := range map[columnar.Kind]arrow.Type{columnar.Int: {ID: arrow.Duration}, columnar.Timestamp: {ID: arrow.Timestamp, Zone: "Asia/Tokyo"}} {
		stored := columnar.Flat(columnar.Spec{Name: "x", Kind: kind, Width: 8}).Types()[0]
		c := &Column{assertions: assertions{}, arrow: map[string]*arrowHint{"": {
			Field: arrow.Field{Type: times, Index: arrow.Type{ID: arrow.Int}}, plain: plainArrowType(stored), disputed: true,
		}}}
		if f := c.arrowField(stored, ""); f.Type != times || f.Index != (arrow.Type{}) {
			t.Errorf("%+v has become %+v", times, f)
		}
	}
}

// A categorical's dtype is that of its codes, and pandas raises if it is told that durations are Int64.
func TestDurationsAreIntegersToPandasOnlyIfTheyStayADictionary(t *testing.T) {
	types := columnar.Flat(columnar.Spec{Name: "k", Kind: columnar.Int, Width: 8, Nullable: true}).Types()
	durations := func(index arrow.ID, dtype pandasColumn) *Column {
		field := arrow.Field{Type: arrow.Type{ID: arrow.Duration}, Index: arrow.Type{ID: index}}
		return &Column{files: 1, pandas: &dtype, arrow: map[string]*arrowHint{"": {Field: field, plain: plainArrowType(types[0])}}}
	}
	plain := durations(0, pandasColumn{PandasType: "object", NumpyType: "timedelta64[s]"})
	categorical := durations(arrow.Int, pandasColumn{PandasType: "categorical", NumpyType: "int8"})
	for name, keys := range map[string][2]*Column{"left": {categorical, plain}, "right": {plain, categorical}, "both": {categorical, categorical}} {
		listed := fmt.Sprint(pandasMetadata(types, []*Column{Coalesced(keys[0], keys[1], true)}))
		if strings.Contains(listed, "Int64") != (name == "both") {
			t.Errorf("with a categorical key in %s, pandas is told %s", name, listed)
		}
	}
}

func TestIntervalsOfIntegersAreFloatsToPandasWhereTheyMayBeNull(t *testing.T) {
	types := []columnar.Type{{Name: "band", Form: columnar.Struct, Nullable: true}}
	for subtype, changes := range map[string]bool{"int64": true, "uint8": true, "double": false, "timestamp[us]": false} {
		c := &Column{arrow: map[string]*arrowHint{"": {Field: arrow.Field{Metadata: map[string]string{
			"ARROW:extension:name": "pandas.interval", "ARROW:extension:metadata": `{"subtype": "` + subtype + `", "closed": "left"}`,
		}}}}}
		padded := c.Padded()
		listed, extension := fmt.Sprint(pandasMetadata(types, []*Column{padded})), padded.arrowField(types[0], "").Metadata
		if strings.Contains(listed, "interval[float64, left]") != changes || (extension == nil) != changes {
			t.Errorf("for intervals of %s, pandas is told %s and pyarrow %v", subtype, listed, extension)
		}
		if c.arrowField(types[0], "").Metadata == nil {
			t.Errorf("intervals of %s have lost their extension where there are no NULLs", subtype)
		}
	}
}

func TestPaddedIntervalsAreReadAsIntervalsOfIntegersAgain(t *testing.T) {
	bounds := columnar.Flat(columnar.Spec{Name: "left", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "right", Kind: columnar.Int, Width: 8}).Types()
	w := &parsedFooter{statements: &statements{types: []columnar.Type{{Name: "band", Form: columnar.Struct, Children: bounds}}, arrow: make([]arrow.Field, 1)}}
	w.pandas.Columns = []pandasColumn{{FieldName: "band", NumpyType: "interval[float64, left]"}}
	w.restoreIntervals()
	const want = `the extension pandas.interval{"subtype": "int64", "closed": "left"}`
	if meaning, dtype := arrowMeaning(w.arrow[0]), w.pandas.Columns[0].NumpyType; meaning != want || dtype != "interval[int64, left]" {
		t.Errorf("they are %q, and %s to pandas", meaning, dtype)
	}
}

// pandas would invent bounds for a NULL, or round them as floats.
func TestLargeIntervalsAreRefusedWhereTheyMayBeNull(t *testing.T) {
	c := &Column{name: "band", large: true, arrow: map[string]*arrowHint{"": {Field: arrow.Field{Metadata: map[string]string{
		"ARROW:extension:name": "pandas.interval", "ARROW:extension:metadata": `{"subtype": "int64", "closed": "left"}`,
	}}}}}
	schema := columnar.Flat(columnar.Spec{Name: "band", Kind: columnar.Int, Width: 8})
	if _, err := Metadata(schema, []*Column{c}); err != nil {
		t.Errorf("without NULLs: %v", err)
	}
	for _, padded := range []*Column{c.Padded(), c.Padded().Padded()} {
		if _, err := Metadata(schema, []*Column{padded}); err == nil || !strings.Contains(err.Error(), `"band"`) {
			t.Errorf("with NULLs, got %v", err)
		}
	}
}
