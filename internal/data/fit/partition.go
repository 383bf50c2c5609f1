package fit

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"time"
	"unicode/utf8"

	"github.com/twmb/murmur3"

	"lockstep/internal/data/columnar"
	"lockstep/internal/lazy"
)

// A partition is a column and one of Iceberg's transforms: identity, year, month, day, hour, bucket or truncate.
//
// A table has its partitions' values in its own metadata, so a directory's name only carries the value to whoever
// commits the file. It is the number that Parquet would store, or a mark and a string, which may then be empty.
type partition struct {
	Column, Transform string
	// By is the number of buckets, or the width to truncate to.
	By int64
}

// A string follows textMark as it is, and codedMark in base64 for URLs. Readers disagree on how to escape a path,
// so only plainText stays as it is, and what would be too long for a directory's name if it were coded.
const (
	textMark, codedMark = '_', 'b'
	longestCoded        = 186 // bytes
)

var plainText = lazy.Compile(`^[\w.-]*$`)

// A Divider is one of a table's partitions, for the Field of a result that becomes the table's column Stored.
type Divider struct {
	Field     int
	Stored    columnar.Field
	Transform string
	By        int64
}

// Transform returns what appends the partition of a field's value, and reports whether it has one. It is nil if the type has none.
func Transform(field columnar.Field, name string, by int64) func(dst, value []byte) ([]byte, bool) {
	bound, _ := partition{Transform: name, By: by}.bind(columnar.SchemaOf(field), 0)
	return bound.apply
}

type partitioner struct {
	leaf  int    // of the table
	gives string // long or string
	// apply appends a value's partition, and reports whether the table can have it.
	apply func(dst, value []byte) ([]byte, bool)
}

func (p partition) bind(table *columnar.Schema, field int) (partitioner, error) {
	at := table.Fields[field].First
	leaf := &table.Leaves[at]
	if leaf.Kind == columnar.String && (p.Transform == "identity" || p.Transform == "truncate") {
		return partitioner{at, "string", p.appendText}, nil
	}
	if compute := p.numbering(leaf); compute != nil {
		least := int64(math.MinInt64)
		if p.Transform == "truncate" && isExact(leaf) { // It rounds down, and keeps the column's type.
			ofType, _ := extremes(leaf)
			least = ofType.Int64() / p.By * p.By
		}
		return partitioner{at, "long", func(dst, value []byte) ([]byte, bool) {
			return binary.LittleEndian.AppendUint64(dst, uint64(compute(value))), p.Transform != "truncate" || integer(leaf, value) >= least
		}}, nil
	}
	return partitioner{}, fmt.Errorf("the table is partitioned by %s(%s), which cannot be written for a column of the type %s", p.Transform, p.Column, table.Fields[field].Type)
}

func (p partition) appendText(dst, value []byte) ([]byte, bool) {
	end := len(value)
	if p.Transform == "truncate" {
		end = 0
		for range min(p.By, int64(len(value))) {
			_, size := utf8.DecodeRune(value[end:])
			end += size
		}
	}
	if end > longestCoded || plainText().Match(value[:end]) {
		return append(append(dst, textMark), value[:end]...), true
	}
	return base64.RawURLEncoding.AppendEncode(append(dst, codedMark), value[:end]), true
}

// numbering returns a transform that gives a number, or nil if there is none for the leaf.
func (p partition) numbering(l *columnar.Leaf) func(value []byte) int64 {
	day := func(value []byte) int64 {
		if l.Kind == columnar.Date {
			return integer(l, value)
		}
		return floorDivide(integer(l, value), microsInDay)
	}
	month := func(value []byte) int64 {
		year, month, _ := time.Unix(day(value)*24*60*60, 0).UTC().Date()
		return int64(year-1970)*12 + int64(month-1)
	}
	switch {
	case p.Transform == "bucket" && p.By > 0:
		return func(value []byte) int64 { return int64(hash(l, value)&math.MaxInt32) % p.By }
	case l.BigEndian() || l.Kind == columnar.Float:
		return nil
	case p.Transform == "truncate" && p.By > 0:
		return func(value []byte) int64 { return floorDivide(integer(l, value), p.By) * p.By }
	}
	return map[string]func([]byte) int64{
		"identity": func(value []byte) int64 { return integer(l, value) },
		"hour":     func(value []byte) int64 { return floorDivide(integer(l, value), microsInHour) },
		"day":      day,
		"month":    month,
		"year":     func(value []byte) int64 { return floorDivide(month(value), 12) },
	}[p.Transform]
}

func floorDivide(n, by int64) int64 {
	if n%by < 0 {
		return n/by - 1
	}
	return n / by
}

// hash is Iceberg's: of an integer in 8 bytes, of a decimal in as few as hold it, and of other values as they are.
func hash(l *columnar.Leaf, value []byte) uint32 {
	var word [8]byte
	switch {
	case l.Kind == columnar.Decimal:
		n := number(l, value)
		bits := n.BitLen()
		if n.Sign() < 0 {
			bits = new(big.Int).Not(n).BitLen()
		}
		value = make([]byte, bits/8+1)
		putBigEndian(value, n)
	case !l.BigEndian():
		putInteger(word[:], integer(l, value))
		value = word[:]
	}
	return murmur3.Sum32(value)
}

// fill appends the partition of each of src's rows to dst, and reports whether each has one.
func (p partitioner) fill(dst, src *columnar.Column) (ok bool) {
	var last, result []byte
	for row := range src.Rows() {
		if src.Null(row) {
			dst.AppendNull()
			continue
		}
		if value := src.Bytes(row); result == nil || !bytes.Equal(value, last) {
			if result, ok = p.apply(result[:0], value); !ok {
				return false
			}
			last = value
		}
		dst.AppendBytes(result)
	}
	return true
}
