// Package columnartest makes random schemas and batches, and compares rows.
package columnartest

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// Check ends the test if there is an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// generators counts those that each test has been given, by its name.
var generators sync.Map

// Seeded returns a generator that depends only on the test's name and on how many it has had.
// So one run always draws the same, and -count draws anew each time.
func Seeded(t testing.TB) *rand.Rand {
	had, _ := generators.LoadOrStore(t.Name(), new(atomic.Uint64))
	name, number := uint64(crc32.ChecksumIEEE([]byte(t.Name()))), had.(*atomic.Uint64).Add(1)
	t.Log("generator", number)
	return rand.New(rand.NewPCG(name, number))
}

// SpellSlot appends one slot to a row, as Spell does.
func SpellSlot(row []byte, column int, rep, def byte, value []byte) []byte {
	return append(append(row, '|', byte(column), rep, def), value...)
}

// Spell returns each row in a form that can be compared.
func Spell(b *columnar.Batch) []string {
	rows := make([]string, b.Rows())
	for row := range rows {
		var text []byte
		for i := range b.Columns {
			c := &b.Columns[i]
			for slot, end := c.SlotRange(row, row+1); slot < end; slot++ {
				rep, def, value := byte(0), c.Leaf.MaxDef, c.Bytes(slot)
				if c.Leaf.MaxRep > 0 {
					rep = c.Rep[slot]
				}
				if c.Null(slot) && mem.Count(value, 0) == len(value) {
					def, value = c.Def[slot], nil
				}
				text = SpellSlot(text, i, rep, def, value)
			}
		}
		rows[row] = string(text)
	}
	return rows
}

// SameRows ends the test at the first row that differs.
func SameRows(t testing.TB, got, want []string) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("row %d is %.300q, not %.300q", i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%d rows, not %d", len(got), len(want))
	}
}

// RandomSchema returns a few columns of any type, some of them nested.
func RandomSchema(t testing.TB, r *rand.Rand) *columnar.Schema {
	fields := 1 + r.IntN(6)
	elements := []format.SchemaElement{{NumChildren: thrift.New(int32(fields))}}
	var add func(depth int)
	add = func(depth int) {
		e := format.SchemaElement{Name: fmt.Sprint("c", len(elements)), RepetitionType: thrift.New(format.FieldRepetitionType(r.IntN(5) % 3))}
		if depth < 3 && r.IntN(4) == 0 {
			e.NumChildren.Set(1 + r.Int32N(2))
		} else {
			e.Type.Set(min(format.Type(r.IntN(10)), format.FixedLenByteArray) - format.Type(r.IntN(2)))
			e.Type.V = max(e.Type.V, format.Boolean)
		}
		if e.Type.V == format.FixedLenByteArray {
			e.TypeLength.Set([]int32{1, 3, 4, 8, 16, 40}[r.IntN(6)])
		}
		if e.Type.V == format.Int64 && r.IntN(2) == 0 {
			e.ConvertedType.Set(deprecated.Uint64)
		}
		if e.Type.V == format.ByteArray && r.IntN(2) == 0 {
			e.ConvertedType.Set(deprecated.UTF8)
		}
		elements = append(elements, e)
		for range e.NumChildren.V {
			add(depth + 1)
		}
	}
	for range fields {
		add(0)
	}
	s, err := columnar.NewSchema(elements)
	Check(t, err)
	return s
}

// RandomBatch returns rows in which the members of a struct agree on its NULLs and lists, as a reader demands.
func RandomBatch(r *rand.Rand, s *columnar.Schema, rows int) *columnar.Batch {
	b := columnar.NewBatch(s)
	maker := nodeMaker{random: r, elements: s.Elements()[1:], columns: b.Columns}
	for range s.Fields {
		field := maker.next()
		for range rows {
			field.add(r, 0, 0, 0)
		}
	}
	return b
}

// A randomNode makes the values of one element of a schema.
type randomNode struct {
	repetition format.FieldRepetitionType
	absent     int // in a hundred
	children   []*randomNode
	column     *columnar.Column // of a leaf
	variety    uint64
	longest    int
}

// A nodeMaker has what remains of a schema and its batch.
type nodeMaker struct {
	random   *rand.Rand
	elements []format.SchemaElement
	columns  []columnar.Column
}

func (m *nodeMaker) next() *randomNode {
	e, r := m.elements[0], m.random
	m.elements = m.elements[1:]
	n := &randomNode{
		repetition: e.RepetitionType.V, absent: []int{0, 0, 1, 30, 100}[r.IntN(5)],
		variety: []uint64{1, 7, 300, 1 << 60}[r.IntN(4)], longest: []int{3, 12, 70, 400}[r.IntN(4)],
	}
	for range e.NumChildren.V {
		n.children = append(n.children, m.next())
	}
	if n.children == nil {
		n.column, m.columns = &m.columns[0], m.columns[1:]
	}
	return n
}

// add appends one occurrence of n, which begins at a repetition level, to a parent that has the levels def and depth.
func (n *randomNode) add(r *rand.Rand, rep, def, depth byte) {
	if n.repetition != format.Required && r.IntN(100) < n.absent {
		n.addSlots(nil, rep, def)
		return
	}
	def, depth = def+byte(mem.Bit(n.repetition != format.Required)), depth+byte(mem.Bit(n.repetition == format.Repeated))
	for more := true; more; more, rep = n.repetition == format.Repeated && r.IntN(2) == 0, depth {
		for _, child := range n.children {
			child.add(r, rep, def, depth)
		}
		if n.column != nil {
			n.addSlots(randomValue(n.column.Leaf, r.Uint64N(n.variety), n.longest), rep, def)
		}
	}
}

// addSlots appends a slot to each leaf at or below n.
func (n *randomNode) addSlots(value []byte, rep, def byte) {
	for _, child := range n.children {
		child.addSlots(nil, rep, def)
	}
	c := n.column
	if c == nil {
		return
	}
	if def == c.Leaf.MaxDef {
		c.AppendBytes(value)
	} else {
		c.AppendDef([]byte{def}, 1)
		levels := c.Def[:len(c.Def)-1]
		c.Def = levels
		c.AppendBytes(make([]byte, c.Leaf.Width))
		c.Def = append(levels, def)
	}
	if c.Leaf.MaxRep > 0 {
		c.AppendRep([]byte{rep})
	}
}

func randomValue(leaf *columnar.Leaf, id uint64, longest int) []byte {
	r := rand.NewPCG(id, 1)
	value := make([]byte, leaf.Width)
	if leaf.Width == 0 {
		value = make([]byte, r.Uint64()%uint64(longest))
	}
	for i := range value {
		value[i] = byte(r.Uint64())
	}
	if leaf.Kind == columnar.Bool {
		value[0] &= 1
	}
	return value
}

// Pick returns the rows at the given indexes.
func Pick(rows []string, indexes []int32) []string {
	picked := slices.Grow([]string(nil), len(indexes))
	for _, i := range indexes {
		picked = append(picked, rows[i])
	}
	return picked
}

// Refer makes c a dictionary vector of the given rows of a flat column, unless it is repeated.
func Refer(c, entries *columnar.Column, rows []int32) {
	c.Reset(c.Leaf)
	if c.Leaf.MaxRep > 0 {
		c.Gather(entries, rows)
		return
	}
	d := &columnar.Dictionary{Entries: *entries}
	for _, row := range rows {
		d.Longest = max(d.Longest, len(entries.Bytes(int(row))))
		if len(entries.Def) > 0 {
			c.Def = append(c.Def, entries.Def[row])
		}
	}
	c.Dictionary, c.Indexes = d, append(c.Indexes, rows...)
}

// RandomRows returns n row numbers below limit.
func RandomRows(n, limit int, next func(int32) int32) []int32 {
	rows := make([]int32, n)
	for i := range rows {
		rows[i] = next(int32(limit))
	}
	return rows
}

// BenchRows is how many Variants there are.
const BenchRows = 1 << 19

// Variant is a row of the usual mix: numbers, few and many distinct strings, some nulls.
type Variant struct {
	ID, Key  int64
	Region   string `parquet:",dict"`
	Position int32
	Change   string  `parquet:",dict"`
	Quality  float32 `parquet:",optional"`
	Depth    int32   `parquet:",optional,dict"`
	Note     string  `parquet:",optional,plain"`
}

// Variants returns the same rows every time.
func Variants() []Variant {
	r, rows := rand.New(rand.NewPCG(1, 2)), make([]Variant, BenchRows)
	for i := range rows {
		v := Variant{ID: r.Int64(), Key: r.Int64(), Region: fmt.Sprint("chr", r.IntN(24)), Position: r.Int32N(1 << 28), Change: fmt.Sprint("c", r.IntN(16))}
		if r.IntN(10) > 0 {
			v.Quality, v.Depth = r.Float32(), 1+r.Int32N(200)
			v.Note = fmt.Sprintf("%s|%x%x", []string{"missense_variant", "intron", "upstream_gene_variant"}[r.IntN(3)], r.Uint32(), r.Uint64()>>r.IntN(64))
		}
		rows[i] = v
	}
	return rows
}

// PerRow times work that handles BenchRows rows, and which returns a size to report, or 0.
func PerRow(b *testing.B, name string, work func() int) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		size := 0
		for b.Loop() {
			size = work()
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/BenchRows, "ns/row")
		b.ReportMetric(float64(size)/BenchRows, "B/row")
	})
}
