package columnar_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func named(names ...string) *columnar.Schema {
	var specs []columnar.Spec
	for _, name := range names {
		specs = append(specs, columnar.Spec{Name: name, Kind: columnar.String})
	}
	return columnar.Flat(specs...)
}

func TestConcatRenamesWhatIsTaken(t *testing.T) {
	got := named("a", "b", "a_1").Concat(named("key", "a", "B", "c").Select(1, 2, 3))
	ct.Check(t, got.Differs(named("a", "b", "a_1", "a_2", "B_1", "c")))
	ct.Check(t, named("a").Concat(named("key").Select()).Differs(named("a")))
}

func TestSelectingEveryFieldInOrderMakesNoCopy(t *testing.T) {
	s := named("a", "b")
	if s.Select(0, 1) != s {
		t.Error("the schema was copied")
	}
	ct.Check(t, s.Select(1, 0).Differs(named("b", "a")))
	ct.Check(t, s.Select(0, 0).Differs(named("a", "a")))
	ct.Check(t, s.Select(0).Differs(named("a")))
}

func TestFindPrefersTheExactName(t *testing.T) {
	s := named("Key", "KEY", "other")
	if got := [...]int{s.Find("KEY"), s.Find("key"), s.Find("Other"), s.Find("none")}; got != [...]int{1, -1, 2, -1} {
		t.Error(got)
	}
}

func TestDiffersGoesByMeaning(t *testing.T) {
	column := func(e format.SchemaElement) *columnar.Schema {
		e.Name, e.Type = "n", thrift.New(format.Int64)
		s, err := columnar.NewSchema([]format.SchemaElement{{NumChildren: thrift.New[int32](1)}, e})
		ct.Check(t, err)
		return s
	}
	micros := format.TimeUnit{Value: &format.MicroSeconds{}}
	older := func(c deprecated.ConvertedType) *columnar.Schema {
		return column(format.SchemaElement{ConvertedType: thrift.New(c)})
	}
	newer := func(v format.LogicalTypeValue) *columnar.Schema {
		return column(format.SchemaElement{LogicalType: format.LogicalType{Value: v}})
	}
	ct.Check(t, older(deprecated.Int64).Differs(newer(nil)))
	ct.Check(t, older(deprecated.TimestampMicros).Differs(newer(&format.TimestampType{IsAdjustedToUTC: true, Unit: micros})))
	distinct := []*columnar.Schema{
		newer(nil), older(deprecated.Uint64), older(deprecated.TimestampMicros), older(deprecated.TimestampMillis),
		newer(&format.TimestampType{Unit: micros}), newer(&format.DecimalType{Precision: 18}), newer(&format.DecimalType{Precision: 18, Scale: 2}),
		column(format.SchemaElement{RepetitionType: thrift.New(format.Optional)}),
	}
	for i, a := range distinct {
		for _, b := range distinct[:i] {
			if err := a.Differs(b); err == nil || !strings.Contains(err.Error(), `"n"`) {
				t.Errorf("%s and %s: %v", a.Fields[0].Type, b.Fields[0].Type, err)
			}
		}
	}
}

func FuzzSchema(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(ct.RandomSchema(f, rand.New(rand.NewPCG(seed, 0))).Marshal())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := columnar.ParseSchema(data); err == nil {
			again, err := columnar.ParseSchema(s.Marshal())
			ct.Check(t, err)
			ct.Check(t, s.Differs(again))
		}
	})
}
