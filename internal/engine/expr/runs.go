package expr

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// runs finds neighbours that are stored alike, as in a sorted table or after a join. Only the first of them need be computed and hashed.
type runs struct {
	of     []int32 // the run of each row
	firsts []int32
	// pause is for how many more rows it does not look, since there were too many runs.
	pause int
}

// heads returns the first row of each run in some columns, or nil if that would not pay.
func (r *runs) heads(b *columnar.Batch, columns []int, rows []int32) []int32 {
	const pause = 16 // A search that does not pay then costs a sixteenth.
	if r.pause -= len(rows); r.pause > 0 || len(columns) == 0 || len(rows) == 0 {
		return nil
	}
	r.pause = pause * len(rows)
	begins := mem.Resize(&r.of, len(rows))
	clear(begins)
	for _, column := range columns {
		c := &b.Columns[column]
		switch {
		case c.Dictionary != nil:
			markChanges(begins, c.Indexes, rows)
		case c.Leaf.Width == 4:
			markChanges(begins, columnar.Values[int32](c), rows)
		case c.Leaf.Width == 8:
			markChanges(begins, columnar.Values[int64](c), rows)
		default:
			return nil
		}
		if len(c.Def) > 0 {
			markChanges(begins, c.Def, rows)
		}
	}
	begins[0] = 1
	firsts, n := mem.Resize(&r.firsts, len(rows)+1), int32(0)
	for i, begin := range begins {
		firsts[n] = rows[i]
		n += begin
		begins[i] = n - 1
	}
	if 2*int(n) > len(rows) {
		return nil
	}
	r.pause = 0
	return firsts[:n]
}

// markChanges sets a 1 for each row whose value is not that of the one before it.
func markChanges[T byte | int32 | int64](marks []int32, values []T, rows []int32) {
	last := values[rows[0]]
	for i, row := range rows[:len(marks)] {
		value := values[row]
		marks[i], last = marks[i]|int32(mem.Bit(value != last)), value
	}
}
