package expr

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/fit"
)

// OpPartition is what Partition makes. Text names the transform, and Index is its number.
const OpPartition Op = "partition"

// Partition returns a value that is equal for the rows of a result that a table puts in one partition.
// It tells all partitions apart, unless the column has no cast to the table's type. Then it is a constant.
func Partition(d fit.Divider, result []Type) *Expr {
	e, stored := Column(d.Field, result[d.Field]), TypesOf(columnar.SchemaOf(d.Stored))[0]
	if d.Transform == "identity" && e.Type.Ordered() {
		return e
	}
	var err error
	if !stored.Kind.isBytes() { // Bytes are written as they are.
		e, err = Cast(e, stored)
	}
	if err != nil || fit.Transform(e.Type.Field(""), d.Transform, d.By) == nil {
		return Bool(true)
	}
	return &Expr{Op: OpPartition, Type: Type{Kind: Blob}, Args: []*Expr{e}, Text: d.Transform, Index: int(d.By)}
}

// partitioner has its values stored first, since a transform is defined on their stored form.
func partitioner(e *Expr) operation {
	field := e.Args[0].Type.Field("")
	w, stored := newWriter(e.Args[0].Type), columnar.NewBatch(columnar.SchemaOf(field))
	transform := fit.Transform(field, e.Text, int64(e.Index))
	build := building(func(dst []byte, _ []*vector, i int) []byte {
		dst, _ = transform(dst, stored.Columns[0].Bytes(i)) // A value with no partition fails when it is written.
		return dst
	})
	return func(out *vector, args []*vector) {
		stored.Reset()
		w.write(stored.Columns, args[0])
		build(out, args)
	}
}
