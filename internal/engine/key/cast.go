package key

import (
	"fmt"

	"lockstep/internal/data/columnar"
)

// Cast appends some rows of src to dst, whose type is what columnar.Common gave for src's and another.
func Cast(dst, src *columnar.Column, rows []int32) error {
	if dst.Leaf.StoresLike(src.Leaf) {
		dst.Gather(src, rows)
		return nil
	}
	var chosen columnar.Column
	chosen.Reset(src.Leaf)
	chosen.Gather(src, rows)
	if row, fits := dst.Cast(&chosen); !fits {
		return fmt.Errorf("the key %s does not fit in the type of the other table's column %q: join on LEFT=RIGHT, which keeps both columns",
			Text(src.Leaf, chosen.Bytes(row)), dst.Leaf.Path[0])
	}
	return nil
}
