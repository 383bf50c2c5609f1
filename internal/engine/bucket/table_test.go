package bucket

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

func TestRowsThatNearlyFillTheirRoomAreNotMovedWhenMoreComeThanWerePlanned(t *testing.T) {
	const memory, rowBytes = 96 * plan.MiB, 64 * plan.KiB
	most := plan.PartitionRoom(memory) / 2
	schema := columnar.Flat(columnar.Spec{Name: "text", Kind: columnar.String})
	table, row := newTable(&Set{Set: &shuffle.Set{Schema: schema, Layout: columnar.PlainLayout(schema, []int{0})}, Held: []int{0}, RowBytes: rowBytes}, partition, 0.75*most/rowBytes, 2*most), columnar.NewBatch(schema)
	row.Columns[0].AppendBytes(make([]byte, rowBytes))
	ct.Check(t, table.Append(row)) // The first takes the room.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for float64(table.Rows.Size()) < 0.95*most {
		ct.Check(t, table.Append(row))
	}
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; float64(taken) > most/2 {
		t.Errorf("the rows took %d more bytes as they came", taken)
	}
}

var (
	partition = split.BucketSpan{To: place.Cut}
	numbered  = columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "row", Kind: columnar.Int, Width: 8})
	someSet   = &Set{Set: packing(), Held: []int{1}, RowBytes: 16}
)

func packing() *shuffle.Set {
	s := &shuffle.Set{Schema: numbered, Format: key.Of(numbered, []int{0}, numbered, []int{0}, 1), Partitions: 1}
	s.Pack(columnar.PlainLayout(numbered, []int{1}))
	return s
}

// arrived returns a partition whose morsels have come in an order that the seed draws.
func arrived(t *testing.T, seed uint64, morsels int) *Table {
	table := newTable(someSet, partition, 0, plan.GiB)
	table.unsaved = &fetched{}
	for _, morsel := range rand.New(rand.NewPCG(seed, 0)).Perm(morsels) {
		b := columnar.NewBatch(numbered)
		for row := int64(100 * morsel); b.Rows() < 100; row++ {
			columnar.AppendValue(&b.Columns[0], row*row%701)
			columnar.AppendValue(&b.Columns[1], row)
		}
		b, err := new(shuffle.Packer).Pack(someSet.Set, b)
		ct.Check(t, err)
		ct.Check(t, table.receive(int64(morsel), append(b.Frame(nil, 0, b.Rows()), 0), true, &room{limit: plan.GiB}))
	}
	ct.Check(t, table.group())
	return table
}

func (t *Table) values(number int32) []int64 {
	b := columnar.NewBatch(numbered.Select(1))
	t.Rows.Gather(b.Columns, t.Groups.Rows(number))
	return columnar.Values[int64](&b.Columns[0])
}

func TestABucketHasTheSameRowsAndFlagsWhoeverSavedEach(t *testing.T) {
	saver, flagger := arrived(t, 1, 20), arrived(t, 2, 20)
	for number := int32(0); number < flagger.nullKey(); number += 3 {
		flagger.Matched.Set(number)
	}
	sections, err := saver.cut(plan.KiB, 3, true)
	ct.Check(t, err)
	keys := 0
	for bucket, flags := range flagger.flags() {
		heir := newTable(someSet, split.BucketSpan{From: int64(bucket), To: int64(bucket + 1)}, 0, plan.GiB)
		for sized := range slices.Chunk(sections[bucket].parts, 2) {
			ct.Check(t, heir.add(origin{}, sized[1], &room{limit: plan.GiB}))
		}
		ct.Check(t, heir.group())
		ct.Check(t, heir.addFlags(map[int][]byte{bucket: slices.Concat(flags.parts...)}))
		for own, other := range flagger.Keys.Find(nil, &heir.Keys.Keys) {
			keys++
			if own := int32(own); heir.Matched.Has(own) != flagger.Matched.Has(other) || !slices.Equal(heir.values(own), flagger.values(other)) {
				t.Fatalf("a key has the rows %v and the flag %v, for %v and %v", heir.values(own), heir.Matched.Has(own), flagger.values(other), flagger.Matched.Has(other))
			}
		}
	}
	if keys != flagger.Keys.Len() {
		t.Errorf("the buckets have %d keys of %d", keys, flagger.Keys.Len())
	}
}

func TestTheFlagsOfOtherRowsAreRefused(t *testing.T) {
	if arrived(t, 1, 20).addFlags(map[int][]byte{0: slices.Concat(arrived(t, 1, 15).flags()[0].parts...)}) == nil {
		t.Error("they were taken")
	}
}

func TestARangeHasOneOwnerAndTheSameWorkAndItsHeirsOwnItsPartsNext(t *testing.T) {
	task := &plan.Task{Query: plan.Query{Sets: []plan.Set{{Buckets: 5 * place.Cut}}}}
	before := NewLayout(task, 0, 5)
	task.Away, task.Undecided, task.Work = plan.Below(1), []plan.Ranges{{{From: 20, To: 32}}}, []plan.Work{{Buckets: plan.Ranges{{From: 30, To: 48}}}}
	want := append(before.Heirs(before.Ranges[0]),
		Range{split.BucketSpan{From: 16, To: 20}, 1, false}, Range{split.BucketSpan{From: 20, To: 30}, 1, true}, Range{split.BucketSpan{From: 30, To: 32}, 1, true})
	if got := NewLayout(task, 0, 5).Ranges; len(want) != 7 || !slices.Equal(got, append(want, before.Ranges[2:]...)) {
		t.Errorf("the ranges are %v", got)
	}
}

func TestATableThatHasOverflowedStaysSoWhenOthersLeaveItsRoom(t *testing.T) {
	table, shared, empty := newTable(someSet, partition, 0, plan.GiB), &room{limit: 1}, []byte{0}
	for _, others := range []int64{2, 0} {
		shared.used.Store(others)
		if ct.Check(t, table.add(origin{}, empty, shared)); !table.overflowed() {
			t.Errorf("it takes rows while others have %d bytes", others)
		}
	}
}

func TestASecondServerDeclinesUnlessTheBuffersForTheRowsFitToo(t *testing.T) {
	s := &Server{Config: Config{Pool: new(Pool),
		Set: someSet, Layout: &Layout{Servers: place.Servers{Buckets: place.Cut, Ranks: 1}},
		Sizes: &plan.Sizes{Pending: plan.MiB}, Filling: &plan.Work{Buckets: plan.Below(place.Cut)},
	}}
	s.Pool.spare.limit = plan.MiB
	if _, err := s.Hold(t.Context(), partition); !errors.Is(err, ask.ErrDeclined) {
		t.Errorf("got %v", err)
	}
}

// Pieces from a maker, from the store and for a second copy all come in by Table.add, and are cut for saving only after that.
func FuzzSavedSection(f *testing.F) {
	schema := columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "text", Kind: columnar.String})
	set := &Set{Set: &shuffle.Set{Schema: schema, Format: key.Of(schema, []int{0}, schema, []int{0}, 1), Partitions: 1}, Held: []int{1, 2}, RowBytes: 32}
	layout, err := columnar.NewLayout(schema, set.Held, []columnar.Code{{Bits: 3}, {List: [][]byte{[]byte("id-")}, Alphabet: []byte("0123456"), Most: 4}})
	ct.Check(f, err)
	set.Pack(layout)
	b := columnar.NewBatch(schema)
	for n := range int64(12) {
		columnar.AppendValue(&b.Columns[0], n/2)
		columnar.AppendValue(&b.Columns[1], n)
		b.Columns[2].AppendBytes(fmt.Append(nil, "id-", n*n))
	}
	b, err = new(shuffle.Packer).Pack(set.Set, b)
	ct.Check(f, err)
	for _, compress := range []bool{false, true} {
		piece := append(new(columnar.Packer).Frame(b, compress), 0)
		section := append(binary.LittleEndian.AppendUint32(nil, uint32(len(piece))), piece...)
		f.Add(section)
		f.Add(section[:len(section)-1])
	}
	f.Fuzz(func(t *testing.T, section []byte) {
		table, got := newTable(set, partition, 0, plan.GiB), columnar.NewBatch(schema.Select(set.Held...))
		if table.addSection(0, section, &room{limit: plan.GiB}) != nil {
			return
		}
		ct.Check(t, table.group())
		for number := range table.nullKey() {
			table.Rows.Gather(got.Columns, table.Groups.Rows(number))
		}
		if got.Rows() != table.Rows.Rows() {
			t.Errorf("the keys have %d rows of %d", got.Rows(), table.Rows.Rows())
		}
	})
}
