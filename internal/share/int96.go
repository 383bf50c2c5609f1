package share

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/split"
	"lockstep/internal/proto/control"
	"lockstep/store"
)

// An INT96 timestamp has nanoseconds in any year. Arrow's have 64 bits, which hold either nanoseconds from 1677 to 2262 or
// microseconds in any year. Every rank must use the same unit, and know it before its first row, but INT96 has no statistics.
// So the ranks search their shares as round 1 begins and choose together, and each reader checks every value.
// If a reader in round 1 meets a far date that the search has not reached, the round is done again with that known.

// A unit is one in which timestamps are counted, or a set of them.
type unit = byte

const (
	nanos unit = 1 << iota
	micros
)

// A rank cuts its share into searchedSlices, and searches them in turns of searchedValues, of all columns together. It stops after
// as many values as one full turn for each would have, which is about 100 MB. A program may read only a little of a larger share
// in each round, and must still have the time for that.
const searchedSlices, searchedValues = 8, 1 << 20

// A search is what the ranks found when they chose a table's units.
type search struct {
	// rows identifies this rank's share, down to the versions of its files.
	rows string
	// ruledOut has, by field, the units that would change a value.
	ruledOut []unit
}

// A columnOfRows is a field of a [search]'s rows.
type columnOfRows struct {
	rows  string
	field int
}

// withFarDates has the columnOfRows in which a reader has met a far date that the search had missed. It must outlast
// the attempt, which [lockstep.Cached] does not. A worker that is replaced first meets the date again.
var withFarDates sync.Map

const julianDayOf1970, secondsInDay = 2_440_588, 24 * 60 * 60

// Int96 returns the time that is stored as the nanoseconds of a day, and then its Julian number.
func Int96(stored []byte) time.Time {
	day := int64(int32(binary.LittleEndian.Uint32(stored[8:]))) - julianDayOf1970
	return time.Unix(day*secondsInDay, int64(binary.LittleEndian.Uint64(stored))).UTC()
}

func putInt96(stored []byte, t time.Time) {
	midnight := t.Truncate(secondsInDay * time.Second)
	binary.LittleEndian.PutUint64(stored, uint64(t.Sub(midnight)))
	binary.LittleEndian.PutUint32(stored[8:], uint32(midnight.Unix()/secondsInDay+julianDayOf1970))
}

// unfit returns the units that would change a time.
func unfit(t time.Time) (units unit) {
	if !time.Unix(0, t.UnixNano()).Equal(t) {
		units |= nanos
	}
	if !time.UnixMicro(t.UnixMicro()).Equal(t) {
		units |= micros
	}
	return units
}

// int96Leaves returns those of a field.
func int96Leaves(s *columnar.Schema, field int) []int {
	return slices.DeleteFunc(s.LeavesOf([]int{field}), func(leaf int) bool { return s.Leaves[leaf].Physical != format.Int96 })
}

// int96s yields the INT96 values in one of r's batches, each with the place of its field in r.Schema. They may be changed.
func (r *Reader) int96s(b *columnar.Batch) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i := range r.fields {
			for _, leaf := range int96Leaves(r.Schema, i) {
				c := &b.Columns[leaf]
				c.Flatten()
				for slot := range c.Slots() {
					if !c.Null(slot) && !yield(i, c.Bytes(slot)) {
						return
					}
				}
			}
		}
	}
}

// int96Fields returns those that have such timestamps, and can be read.
func (d *description) int96Fields(s *columnar.Schema) (fields []int) {
	for field := range s.Fields {
		if _, conflicts := d.Conflicts[field]; !conflicts && len(int96Leaves(s, field)) > 0 {
			fields = append(fields, field)
		}
	}
	return fields
}

// chooseUnits sets InMicros to the fields that fit only that unit. It is a collective if the table has any INT96.
func (d *description) chooseUnits(ctx context.Context, r *lockstep.Round, own run) error {
	schema, err := columnar.ParseSchema(d.Schema)
	if err != nil {
		return lockstep.Fatal(err)
	}
	q := Query{URL: d.Name}
	for _, field := range d.int96Fields(schema) {
		q.Columns = append(q.Columns, schema.Fields[field].Name)
	}
	if q.Columns == nil {
		return nil
	}
	ruledOut, identity := make([]unit, len(schema.Fields)), store.Hash(lockstep.Encode(own))
	for field := range ruledOut {
		if _, met := withFarDates.Load(columnOfRows{identity, field}); met {
			ruledOut[field] = nanos
		}
	}
	for queue, left := own.divide(searchedSlices, false), searchedSlices*searchedValues; len(queue) > 0 && left > 0; queue = queue[1:] {
		var rows, values int
		reader, err := d.open(q, queue[0].Pieces, int(r.Memory()))
		if err == nil {
			rows, values, err = reader.ruleOut(ctx, ruledOut)
		}
		if control.MayPass(err) { // Any other error is for the step that reads those rows, if one does.
			return err
		}
		left -= values
		offsets := split.NewOffsets(queue[0].Groups)
		// Deleted rows are not counted, so the rest may begin with some that were searched.
		if rest := (split.Span{From: int64(rows), To: offsets.All().To}); values == searchedValues && rest.Rows() > 0 {
			queue = append(queue, queue[0].slice(offsets, rest))
		}
	}
	ruledOut, err = r.AllReduce(ctx, ruledOut, func(a, b []unit) []unit {
		either := slices.Clone(a)
		for field := range either {
			either[field] |= b[field]
		}
		return either
	})
	d.search = search{identity, ruledOut}
	for field, units := range ruledOut {
		if units == nanos {
			d.InMicros = append(d.InMicros, field)
		}
	}
	return err
}

// ruleOut adds, for each field of the table, the units that would change a value in r's first searchedValues.
// It returns how many rows and values it has searched.
func (r *Reader) ruleOut(ctx context.Context, units []unit) (rows, searched int, _ error) {
	for batch, err := range r.Batches(ctx) {
		if err != nil {
			return rows, searched, err
		}
		rows += batch.Rows()
		values := 0
		for i, stored := range r.int96s(batch) {
			units[r.fields[i]] |= unfit(Int96(stored))
			values++
		}
		if searched += max(values, batch.Rows()*len(r.fields)); searched >= searchedValues { // NULLs take time too.
			break
		}
	}
	return rows, min(searched, searchedValues), nil
}

// InMicros returns the places in r.Schema of the fields whose INT96 timestamps must be counted in microseconds. The others' are in nanoseconds.
func (r *Reader) InMicros() (places []int) {
	for i, field := range r.fields {
		if slices.Contains(r.description.InMicros, field) {
			places = append(places, i)
		}
	}
	return places
}

// FitInt96 fails unless each INT96 timestamp in one of r's batches can be counted in its unit. It also gives each
// its usual form: some writers count back from the next day, which pyarrow misreads in microseconds.
func (r *Reader) FitInt96(b *columnar.Batch) error {
	units := slices.Repeat([]unit{nanos}, len(r.fields))
	for _, i := range r.InMicros() {
		units[i] = micros
	}
	var again error // The whole batch is looked at, since such a row often has a far date in several columns.
	for i, stored := range r.int96s(b) {
		t := Int96(stored)
		if unfit(t)&units[i] != 0 {
			name, found := r.Schema.Fields[i].Name, r.description.search
			if r.inFirstRound && unfit(t)|found.ruledOut[r.fields[i]] == nanos {
				withFarDates.Store(columnOfRows{found.rows, r.fields[i]}, true)
				reason := fmt.Sprintf("column %q of %s has a far date, and must be read in microseconds", name, r.description.Name)
				again = &control.Failure{Recovery: control.Redo, Reason: reason}
				continue
			}
			chosen := map[unit]string{nanos: "nanoseconds, which reach from 1677 to 2262", micros: "microseconds, for its far dates"}[units[i]]
			return lockstep.Fatal(fmt.Errorf("column %q of %s has the INT96 timestamp %s, but is read in %s: "+
				"filter such rows out with where, or first rewrite the table in microseconds, as DuckDB's COPY does",
				name, r.description.Name, t.Format("2006-01-02 15:04:05.999999999"), chosen))
		}
		putInt96(stored, t)
	}
	return again
}
