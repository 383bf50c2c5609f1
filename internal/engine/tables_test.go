package engine_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/plan"
	"lockstep/join"
	"lockstep/store"
)

const kib, mib, gib = plan.KiB, plan.MiB, plan.GiB

// null stands for a NULL key.
const null = -1

// A testTable has the columns key, id (the row's number) and pad (a function
// of id), so a pair of ids tells all that an output row must hold.
type testTable struct {
	keys     []int64
	kind     columnar.Kind // of the key; Int if not set
	width    int           // of an Int key; 8 if not set
	keyBytes int           // of a String key, which begins with zeros to reach them
	padBytes func(id int) int
	fileRows int // all in one file if not set
	// groupBytes is the size of a row group; 64 KiB if not set.
	groupBytes int
	// shuffled writes a file's rows in a random order, and not by id.
	shuffled bool
}

func rowsOf(n int, key func(row int) int) testTable {
	t := testTable{keys: make([]int64, n)}
	for row := range t.keys {
		t.keys[row] = int64(key(row))
	}
	return t
}

func (table testTable) pad(id int) []byte {
	n := id % 20
	if table.padBytes != nil {
		n = table.padBytes(id)
	}
	return bytes.Repeat([]byte{byte('a' + id%7)}, n)
}

func (table testTable) keyKind() columnar.Kind { return cmp.Or(table.kind, columnar.Int) }

func (table testTable) appendKey(c *columnar.Column, key int64) {
	switch {
	case key == null:
		c.AppendNull()
	case table.kind == columnar.String:
		c.AppendBytes(fmt.Appendf(nil, "%0*d", table.keyBytes, key))
	case table.width == 4:
		columnar.AppendValue(c, int32(key))
	default:
		columnar.AppendValue(c, key)
	}
}

// write puts the table in a new directory.
func (table testTable) write(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	schema := columnar.Flat(
		columnar.Spec{Name: "id", Kind: columnar.Int, Width: 8},
		columnar.Spec{Name: "key", Kind: table.keyKind(), Width: cmp.Or(table.width, 8), Nullable: true},
		columnar.Spec{Name: "pad", Kind: columnar.String},
	)
	fileRows := cmp.Or(table.fileRows, len(table.keys)+1)
	for first := 0; first <= len(table.keys); first += fileRows {
		b := columnar.NewBatch(schema)
		for id := first; id < min(first+fileRows, len(table.keys)); id++ {
			columnar.AppendValue(&b.Columns[0], int64(id))
			table.appendKey(&b.Columns[1], table.keys[id])
			b.Columns[2].AppendBytes(table.pad(id))
		}
		if table.shuffled {
			b = shuffleRows(schema, b)
		}
		var file bytes.Buffer
		w, err := parquet.NewWriter(&file, schema, parquet.WriteOptions{GroupBytes: cmp.Or(table.groupBytes, 64*kib)})
		must(t, err)
		must(t, errors.Join(w.Write(b), w.Close()))
		must(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf("%09d.parquet", first)), file.Bytes(), 0o600))
	}
	return dir
}

func shuffleRows(schema *columnar.Schema, b *columnar.Batch) *columnar.Batch {
	shuffled := columnar.NewBatch(schema)
	for _, row := range rand.New(rand.NewPCG(1, 2)).Perm(b.Rows()) {
		shuffled.Append(b, row, row+1)
	}
	return shuffled
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// absent stands for the id of the table that an output row has nothing of.
const absent = 1<<31 - 1

// expected returns the rows of a join by a map, each as two ids, in order. It also
// counts the rows of the left and the right table that have no partner.
func expected(how join.Kind, left, right testTable) (rows []int64, unmatched [2]int64) {
	byKey := map[int64][]int64{}
	for id, key := range right.keys {
		byKey[key] = append(byKey[key], int64(id))
	}
	delete(byKey, null)
	inLeft := map[int64]bool{}
	for id, key := range left.keys {
		partners := byKey[key]
		inLeft[key] = key != null
		if len(partners) == 0 {
			unmatched[0]++
		}
		switch {
		case len(partners) == 0 && (how == join.Left || how == join.Full || how == join.Anti), len(partners) > 0 && how == join.Semi:
			partners = []int64{absent}
		case how == join.Anti:
			partners = nil
		}
		for _, partner := range partners {
			rows = append(rows, int64(id)<<32|partner)
		}
	}
	for id, key := range right.keys {
		if inLeft[key] {
			continue
		}
		unmatched[1]++
		if how == join.Right || how == join.Full {
			rows = append(rows, absent<<32|int64(id))
		}
	}
	return rows, unmatched
}

// outputRows returns what is in out, in the order of its files.
func outputRows(t *testing.T, out string, how join.Kind, left, right testTable) (rows []int64) {
	t.Helper()
	s, err := store.Open(t.Context(), out)
	must(t, err)
	objects, err := s.List(t.Context(), "part-")
	must(t, err)
	if len(objects) == 0 {
		t.Fatal("there is no file")
	}
	for _, o := range objects {
		f, err := parquet.Open(t.Context(), s, o)
		must(t, err)
		rows = append(rows, rowsIn(t, f, how, left, right)...)
		if f.Rows == 0 && len(objects) > 1 {
			t.Errorf("%s has no rows", o.Key)
		}
	}
	return rows
}

func rowsIn(t *testing.T, f *parquet.File, how join.Kind, left, right testTable) (rows []int64) {
	t.Helper()
	var names []string
	for _, field := range f.Schema.Fields {
		names = append(names, field.Name)
	}
	want := []string{"id", "key", "pad", "id_1", "pad_1"}
	if how == join.Semi || how == join.Anti {
		want = want[:3]
	}
	if !slices.Equal(names, want) {
		t.Fatalf("the columns are %v", names)
	}
	if width := f.Schema.Leaves[1].Width; width != 0 && width != cmp.Or(left.width, 8) && how != join.Right && how != join.Full {
		t.Fatalf("the key is %d bytes wide, unlike the left table's", width)
	}
	reader := f.Read(t.Context(), 0, f.Rows, parquet.ReadOptions{})
	defer reader.Close()
	for b := columnar.NewBatch(f.Schema); ; {
		err := reader.Next(b)
		if errors.Is(err, io.EOF) {
			return rows
		}
		must(t, err)
		for row := range b.Rows() {
			id, partner := left.idAt(t, &b.Columns[0], &b.Columns[2], row), int64(absent)
			if len(b.Columns) > 3 {
				partner = right.idAt(t, &b.Columns[3], &b.Columns[4], row)
			}
			rows = append(rows, id<<32|partner)
		}
	}
}

// idAt returns the id in a row of the output, having checked the pad beside it.
func (table testTable) idAt(t *testing.T, ids, pads *columnar.Column, row int) int64 {
	if ids.Null(row) && pads.Null(row) {
		return absent
	}
	id := columnar.Values[int64](ids)[row]
	if ids.Null(row) || pads.Null(row) || !bytes.Equal(pads.Bytes(row), table.pad(int(id))) {
		t.Fatalf("row %d has the wrong values", id)
	}
	return id
}
