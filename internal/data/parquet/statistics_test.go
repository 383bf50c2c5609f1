package parquet

import (
	"testing"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/meta"
)

func TestTheBoundsOfFastparquetsCategoricalsAreNotTrusted(t *testing.T) {
	const fastparquet = "fastparquet-python version 2026.11.0 (build 0)"
	leaf := &columnar.Flat(columnar.Spec{Kind: columnar.Int, Width: 4}).Leaves[0]
	for _, test := range []struct {
		writer       string
		dictionaryAt int64
		trusted      bool
	}{{fastparquet, 4, false}, {fastparquet, 0, true}, {"parquet-mr", 4, true}} {
		m := meta.ColumnMetaData{Type: format.Int32, NumValues: 3, DictionaryPageOffset: test.dictionaryAt}
		m.Statistics.Min, m.Statistics.Max = []byte{1, 0, 0, 0}, []byte{2, 0, 0, 0}
		if s := newStatistics(&m, leaf, test.writer); (s.greatest != nil) != test.trusted {
			t.Errorf("%+v has the bounds %q", test, s.greatest)
		}
	}
}

func TestTheBoundsOfFastparquetsRequiredTimesAreNotTrusted(t *testing.T) {
	for _, test := range []struct {
		writer            string
		kind              columnar.Kind
		nullable, trusted bool
	}{
		{"fastparquet-python", columnar.Timestamp, false, false},
		{"fastparquet-python", columnar.Timestamp, true, true},
		{"fastparquet-python", columnar.Int, false, true},
		{"parquet-mr", columnar.Timestamp, false, true},
	} {
		leaf := &columnar.Flat(columnar.Spec{Kind: test.kind, Width: 8, Nullable: test.nullable}).Leaves[0]
		m := meta.ColumnMetaData{Type: format.Int64, NumValues: 3}
		m.Statistics.Min, m.Statistics.Max = make([]byte, 8), make([]byte, 8)
		if s := newStatistics(&m, leaf, test.writer); (s.greatest != nil) != test.trusted {
			t.Errorf("%+v has the bounds %q", test, s.greatest)
		}
	}
}
