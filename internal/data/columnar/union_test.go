package columnar_test

import (
	"testing"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func TestMembersThatDifferAreAConflictOfAColumnWithNoNameToo(t *testing.T) {
	var files []columnar.TablePart
	for _, kind := range []format.Type{format.Int32, format.ByteArray} {
		parent := format.SchemaElement{NumChildren: thrift.New[int32](1)}
		s, err := columnar.NewSchema([]format.SchemaElement{parent, parent, {Name: "a", Type: thrift.New(kind)}})
		ct.Check(t, err)
		files = append(files, columnar.TablePart{Schema: s, AllNull: func(int) bool { return false }})
	}
	if _, conflicts, err := columnar.Unite(files); err != nil || conflicts[0] == nil {
		t.Errorf("the conflicts are %v: %v", conflicts, err)
	}
}
