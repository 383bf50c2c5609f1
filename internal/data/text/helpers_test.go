package text

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/data/columnar"
	"lockstep/store"
)

// inMemory is a store with one object.
type inMemory struct {
	store.Store
	data []byte
	read atomic.Int64
}

func (m *inMemory) ReadAt(_ context.Context, _ store.Object, p []byte, offset int64) error {
	if m.read.Add(int64(len(p))); copy(p, m.data[offset:]) < len(p) {
		return store.ErrShort
	}
	return nil
}

type testTable struct {
	*Table
	stored []Stored
}

// inspect makes a table of some files. They all have one name, which may have options.
func inspect(name string, files ...[]byte) (testTable, error) {
	name, given := CutOptions(name)
	options, err := ParseOptions(given)
	if err != nil {
		return testTable{}, err
	}
	var t testTable
	for _, data := range files {
		t.stored = append(t.stored, Stored{URL: name, Store: &inMemory{data: data}, Object: store.Object{Size: int64(len(data))}, IsFinished: func() bool { return strings.HasPrefix(name, "finished/") }})
	}
	t.Table, err = Inspect(context.Background(), t.stored, slices.Repeat([]Format{FormatOf(name)}, len(files)), options)
	return t, err
}

func (t testTable) open(file int) (*File, error) {
	return Open(context.Background(), t.stored[file], t.Files[file].Layout, nil)
}

// scan spells the rows of some positions, with all leaves unless some are given.
func (t testTable) scan(f *File, from, to int64, leaves ...int) (rows []string, _ error) {
	if leaves == nil {
		leaves = t.Schema.LeavesOf(nil)
	}
	scan := f.Scan(context.Background(), from, to, ScanOptions{Schema: t.Schema, Leaves: leaves, ChunkBytes: 50_000})
	defer scan.Close()
	b := &columnar.Batch{Columns: make([]columnar.Column, len(leaves))}
	for {
		chunk, err := scan.Next()
		if errors.Is(err, ErrEnd) {
			return rows, nil
		}
		for err == nil {
			if _, err = chunk.Read(context.Background(), b, 1000, 1<<20); err == nil {
				err = columnar.CheckNesting(b, func(i int) *columnar.Leaf { return b.Columns[i].Leaf })
				rows = append(rows, spell(b)...)
			}
		}
		if !errors.Is(err, ErrEnd) {
			return nil, err
		}
		chunk.Close()
	}
}

// rows reads each file in so many ranges.
func (t testTable) rows(ranges int64) (rows []string, _ error) {
	for _, why := range t.Unreadable {
		return nil, why
	}
	for i, summary := range t.Files {
		f, err := t.open(i)
		for n := int64(0); n < ranges && err == nil; n++ {
			if from, to := n*summary.Positions/ranges, (n+1)*summary.Positions/ranges; from < to {
				var more []string
				more, err = t.scan(f, from, to)
				rows = append(rows, more...)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// describe returns a table's leaves and its rows on one line, or why it cannot be read.
func describe(name string, files ...string) string {
	var data [][]byte
	for _, f := range files {
		data = append(data, []byte(f))
	}
	t, err := inspect(name, data...)
	var rows, leaves []string
	if err == nil {
		rows, err = t.rows(1)
	}
	if err != nil {
		return "error: " + err.Error()
	}
	for i, leaf := range t.Schema.Leaves {
		leaves = append(leaves, strings.NewReplacer(".list.element", "[]", ".key_value", "[]").Replace(leaf.Name())+":"+typeOf(&t.Schema.Leaves[i]))
	}
	return strings.Join(append([]string{strings.Join(leaves, " ")}, rows...), " / ")
}

// spell divides cells by |, slots of the outermost list by ; and those of inner ones by a comma. A slot with no value is ~, once for each level that it lacks.
func spell(b *columnar.Batch) []string {
	rows := make([]string, b.Rows())
	for row := range rows {
		var text strings.Builder
		for i := range b.Columns {
			c := &b.Columns[i]
			for slot, end := c.SlotRange(row, row+1); slot < end; slot++ {
				if c.Leaf.MaxRep > 0 && c.Rep[slot] > 0 {
					text.WriteByte(";,"[min(c.Rep[slot]-1, 1)])
				}
				text.WriteString(spellSlot(c, slot))
			}
			text.WriteByte('|')
		}
		rows[row] = strings.TrimSuffix(text.String(), "|")
	}
	return rows
}

func spellSlot(c *columnar.Column, slot int) string {
	if c.Null(slot) {
		return strings.Repeat("~", int(c.Leaf.MaxDef-c.Def[slot]))
	}
	var n int64
	value := c.Bytes(slot)
	switch c.Leaf.Width {
	case 0:
		return string(value)
	case 1:
		return fmt.Sprint(value[0] == 1)
	case 4:
		n = int64(int32(little.Uint32(value)))
	case 8:
		n = int64(little.Uint64(value))
	default:
		return fmt.Sprintf("%x", value)
	}
	switch c.Leaf.Kind {
	case columnar.Float:
		return fmt.Sprint(math.Float64frombits(uint64(n)))
	case columnar.Date:
		return time.Unix(n*secondsInDay, 0).UTC().Format(time.DateOnly)
	case columnar.Timestamp, columnar.Time:
		return time.UnixMicro(n).UTC().Format("2006-01-02T15:04:05.999999")
	}
	return fmt.Sprint(n)
}

type example struct{ name, text, want string }

// check wants all that describe says, or if that begins with "error: ", the rest somewhere in the error.
func check(t *testing.T, examples []example) {
	t.Helper()
	for _, e := range examples {
		got := describe(e.name, strings.Split(e.text, "\f")...)
		if cause, fails := strings.CutPrefix(e.want, "error: "); got != e.want && !(fails && strings.HasPrefix(got, "error: ") && strings.Contains(got, cause)) {
			t.Errorf("%s with %.200q\n gives %.400s\n   not %s", e.name, e.text, got, e.want)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
