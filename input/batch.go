package input

import (
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockstep"
	"lockstep/internal/data/columnar"
)

// A Batch is some rows of a table. It is valid until the next batch, and for one goroutine
// at a time. What [Values], [Nullable] and [Lists] return is the caller's to keep.
//
// They take the name of a column, and then those of members if it has structs. A map is a list
// of structs with the members "key" and "value". Their errors fail the job if the step returns them.
type Batch struct {
	url    string
	schema *columnar.Schema
	types  []columnar.Type
	rows   *columnar.Batch
	count  int
}

// Rows returns the number of rows, which is never zero.
func (b *Batch) Rows() int { return b.count }

// Values returns a value for each row. A NULL is an error.
func Values[T Value](b *Batch, column string, members ...string) ([]T, error) {
	values := make([]T, b.count)
	return values, visit(b, column, members, false, func(c *leaf, convert converter[T]) (err error) {
		for row := 0; row < len(values) && err == nil; row++ {
			if c.Null(row) {
				return errors.New("it has a NULL: filter those out, or read it with input.Nullable")
			}
			values[row], err = convert(c.Bytes(row))
		}
		return err
	})
}

// Nullable returns a value for each row, which is not Valid if it is NULL, or a struct around it is.
func Nullable[T Value](b *Batch, column string, members ...string) ([]sql.Null[T], error) {
	values := make([]sql.Null[T], b.count)
	return values, visit(b, column, members, false, func(c *leaf, convert converter[T]) (err error) {
		for row := 0; row < len(values) && err == nil; row++ {
			values[row], err = convert.slot(c, row)
		}
		return err
	})
}

// Lists returns a list for each row. It is nil if it is NULL, but not if it is empty. Lists of lists cannot be read.
func Lists[T Value](b *Batch, column string, members ...string) ([][]sql.Null[T], error) {
	lists := make([][]sql.Null[T], b.count)
	return lists, visit(b, column, members, true, func(c *leaf, convert converter[T]) (err error) {
		values := make([]sql.Null[T], c.Slots())
		for slot := 0; slot < len(values) && err == nil; slot++ {
			values[slot], err = convert.slot(c, slot)
		}
		for row := range lists {
			switch first, end := c.SlotRange(row, row+1); {
			case len(c.Def) == 0 || c.Def[first] > c.emptyList:
				lists[row] = values[first:end:end]
			case c.Def[first] == c.emptyList:
				lists[row] = values[:0:0]
			}
		}
		return err
	})
}

func (convert converter[T]) slot(c *leaf, slot int) (value sql.Null[T], err error) {
	if value.Valid = !c.Null(slot); value.Valid {
		value.V, err = convert(c.Bytes(slot))
	}
	return value, err
}

// A leaf is a batch's values for one path.
type leaf struct {
	*columnar.Column
	// emptyList is the definition level of a list that has no elements.
	emptyList uint8
}

// visit calls do with the values at a path, and names that in any error.
func visit[T Value](b *Batch, column string, members []string, inList bool, do func(*leaf, converter[T]) error) error {
	c, err := b.find(column, members, inList)
	if err == nil {
		if convert := converterOf[T](c.Leaf); convert != nil {
			err = do(c, convert)
		} else {
			err = fmt.Errorf("the column's type is %s", b.schema.Fields[b.schema.LookUp(column)].Type)
		}
	}
	if err != nil {
		path := strings.Join(append([]string{column}, members...), ".")
		return lockstep.Fatal(fmt.Errorf("column %q of %s cannot be read as %T: %w", path, b.url, *new(T), err))
	}
	return nil
}

func (b *Batch) find(column string, members []string, inList bool) (*leaf, error) {
	field := b.schema.LookUp(column)
	switch {
	case b.rows == nil:
		return nil, errors.New("the batch was kept past its turn")
	case field < 0:
		return nil, errors.New("no such column was read")
	}
	t, found, level := b.types[field], new(leaf), uint8(0)
	for t.Form != columnar.Value {
		if t.Nullable {
			level++
		}
		if t.Form != columnar.Struct {
			found.emptyList, level = level, level+1
		}
		child := 0
		if t.Form != columnar.List {
			if child = member(t, members); child < 0 {
				return nil, fmt.Errorf("name a member of it, which is %s", b.schema.Fields[field].Type)
			}
			members = members[1:]
		}
		t = t.Children[child]
	}
	switch lists := t.Leaf.MaxRep; {
	case len(members) > 0:
		return nil, fmt.Errorf("it has no member %q", members[0])
	case lists > 1:
		return nil, errors.New("it has lists of lists")
	case lists == 1 && !inList:
		return nil, errors.New("it has lists, which input.Lists reads")
	case lists == 0 && inList:
		return nil, errors.New("it has no lists")
	}
	at := b.schema.Fields[field].First
	for &b.schema.Leaves[at] != t.Leaf {
		at++
	}
	found.Column = &b.rows.Columns[at]
	found.Flatten()
	return found, nil
}

// member returns the place among t's children of the one that a path begins with, or -1.
func member(t columnar.Type, path []string) int {
	switch {
	case len(path) == 0:
		return -1
	case t.Form == columnar.Map: // whatever its writer called them
		return slices.Index([]string{"key", "value"}[:min(len(t.Children), 2)], path[0])
	}
	return slices.IndexFunc(t.Children, func(child columnar.Type) bool { return child.Name == path[0] })
}
