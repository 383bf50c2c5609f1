package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockstep/store"
)

// A scanner reads one Parquet file at a time, and keeps its buffers for the next.
type scanner struct {
	memory int64 // of the worker that it is in, if any
	readBuffer
	footer
	footerBytes int64
	tailHash    uint64 // of the file's last bytes
	fields      []node
	leaves      []leaf

	page     page
	pageRoom int64 // of the largest that room was made for
	shape    shape // of the last leaf that was read
	hashes   []uint64
	sums     []uint64 // see zeroed
	entries  []entry
	byShard  shardLists
}

// withFile opens an object for use, and names it in any error.
func (s *scanner) withFile(ctx context.Context, from store.Store, o store.Object, use func() error) (err error) {
	defer func() {
		// Damage can make an index go out of range, here or in the library's decoders.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it is damaged: %v", cause)
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", from.URL(o.Key), err)
		}
	}()
	s.readBuffer = readBuffer{store: from, object: o, ctx: ctx, ahead: readAheadIn(s.memory), data: s.data[:0]}
	s.footer = footer{} // or it is held beside the next
	s.footer, err = s.readFooter()
	if err != nil {
		return err
	}
	s.fields, err = parseSchema(s.Schema)
	if err != nil {
		return err
	}
	s.leaves, s.shape = leavesOf(s.fields), shape{}
	return use()
}

// rowGroups visits the row groups that begin between two offsets.
func (s *scanner) rowGroups(from, to int64, visit func(rowGroup) error) error {
	var chosen []rowGroup
	var rows int64
	for i, g := range s.Groups {
		g.first, rows = rows, rows+g.Rows
		start, end := g.extent()
		switch {
		case g.Rows == 0:
		case g.Rows < 0 || len(g.Columns) != len(s.leaves):
			return fmt.Errorf("row group %d does not fit the schema", i)
		case start < 0 || start >= s.object.Size:
			return fmt.Errorf("row group %d lies outside the file", i)
		case g.Columns[0].OtherFile != "":
			return errors.New("it only describes other files")
		case start >= from && start < to:
			chosen, s.until = append(chosen, g), min(max(s.until, end), s.object.Size)
		}
	}
	for _, g := range chosen {
		if err := s.ctx.Err(); err != nil {
			return transientError{err}
		}
		if err := visit(g); err != nil {
			return err
		}
	}
	return nil
}

// emptyFields reports, for each field, whether the footer says that it is NULL in every row.
func (s *scanner) emptyFields() []bool {
	isEmpty := slices.Repeat([]bool{true}, len(s.fields))
	for _, g := range s.Groups {
		for i := 0; i < min(len(g.Columns), len(s.leaves)) && g.Rows > 0; i++ {
			if c, l := g.Columns[i].Chunk, s.leaves[i]; l.isNested || len(l.nullDepths) == 0 || !c.claimsOnlyNulls() {
				isEmpty[l.field] = false
			}
		}
	}
	return isEmpty
}

// markEmpty returns n, whose leaves begin at first, with those marked for which the footer counts only NULLs and has no bounds.
func (s *scanner) markEmpty(n node, first int) node {
	n.Children = slices.Clone(n.Children)
	for i, child := range n.Children {
		n.Children[i] = s.markEmpty(child, first)
		n.Children[i].isEmpty = s.Rows > 0 && !child.isGroup() && !child.Repeated && !slices.ContainsFunc(s.Groups, func(g rowGroup) bool {
			if g.Rows == 0 || first >= len(g.Columns) {
				return false
			}
			return !g.Columns[first].Chunk.claimsOnlyNulls()
		})
		first += child.leafCount()
	}
	return n
}

// zeroed returns n of the scanner's arrays, each with a zero for each row of g.
func (s *scanner) zeroed(n int, g rowGroup) ([][]uint64, error) {
	if size := int64(n) * g.Rows; size > int64(cap(s.sums)) {
		s.sums = nil
		err := withRoom(s.memory, "a row group", 8*size, func() error {
			resize(&s.sums, int(size))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	clear(resize(&s.sums, n*int(g.Rows)))
	return slices.Collect(slices.Chunk(s.sums, int(g.Rows))), nil
}

// resize gives a buffer n elements, whose values are undefined.
func resize[T any](buffer *[]T, n int) []T {
	*buffer = slices.Grow((*buffer)[:0], n)[:n]
	return *buffer
}
