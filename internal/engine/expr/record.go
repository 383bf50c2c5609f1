package expr

import (
	"encoding/binary"
	"math"
	"slices"
)

// A record is a row as an aggregate with an ORDER BY keeps it: the keys, the value, and the length of the keys in 4 bytes.
// Records compare as their keys do and then as their values, and equal ones cannot be told apart. So no order of arrival shows.

// A recorder makes the records of an aggregate's tuples, which have its argument and then its keys.
type recorder struct {
	order     []SortKey
	t         Type // of the value
	skipsNull bool
}

// parts returns those of a tuple.
func (r *recorder) parts(tuple *vector) (values *vector, keys []*vector) {
	if len(r.order) == 0 {
		return tuple, nil
	}
	return tuple.children[0], tuple.children[1:]
}

func (r *recorder) append(dst []byte, values *vector, keys []*vector, i int) []byte {
	start := len(dst)
	for j, key := range keys {
		dst = r.order[j].append(dst, key, i)
	}
	length := len(dst) - start
	return binary.LittleEndian.AppendUint32(appendWhole(dst, values, i), uint32(length))
}

// valueOf returns what appendWhole made of a record's value.
func valueOf(record []byte) []byte {
	end := len(record) - 4
	return record[binary.LittleEndian.Uint32(record[end:]):end]
}

// appendWhole is appendKey, but keeps the sign of a zero and of a NaN.
func appendWhole(dst []byte, v *vector, i int) []byte {
	switch {
	case v.isNull(i):
	case v.kind.isFloat():
		return append(appendKey(dst, v, i), byte(^uint64(v.ints[i])>>63))
	case v.kind.isNested():
		return appendParts(dst, v, i, appendWhole)
	}
	return appendKey(dst, v, i)
}

// appendFrom adds the value with which some bytes of appendWhole begin, and returns the rest.
func (v *vector) appendFrom(b []byte) (rest []byte) {
	head, rest := b[0], b[1:]
	if head == keyNull {
		v.appendNull()
		return rest
	}
	x := int128{}
	switch {
	case v.kind == Struct:
		for _, member := range v.children {
			rest = member.appendFrom(rest)
		}
	case v.kind.isNested():
		v.starts = append(v.starts, v.children[0].n)
		for rest[0] != keyEnd {
			rest = v.children[0].appendFrom(rest)
		}
		v.ends, rest = append(v.ends, v.children[0].n), rest[1:]
	case v.kind.isBytes():
		v.starts = append(v.starts, len(v.data))
		v.data, rest = appendUnescaped(v.data, rest)
		v.ends = append(v.ends, len(v.data))
	case v.kind.isFloat():
		key := int64(binary.BigEndian.Uint64(rest) ^ 1<<63)
		f := math.Float64frombits(uint64(max(key, -key))) // A comparisonKey is the magnitude's bits, with a sign.
		x, rest = wide(int64(math.Float64bits(math.Copysign(f, float64(rest[8])-0.5)))), rest[9:]
	default:
		if head < keyValue {
			x, head = wide(-1), ^head
		}
		x, rest = x.shiftIn(rest[:head-keyValue]), rest[head-keyValue:]
	}
	v.extend(x, 0)
	return rest
}

// appendUnescaped undoes appendEscaped, up to a keyEnd.
func appendUnescaped(dst, b []byte) (_, rest []byte) {
	end := slices.Index(b, keyEnd)
	for at := 0; at < end; at++ {
		if b[at] == 1 {
			dst, at = append(dst, b[at+1]-1), at+1
		} else {
			dst = append(dst, b[at])
		}
	}
	return dst, b[end+1:]
}

func (v *vector) appendNull() {
	if v.hasRanges() {
		v.starts, v.ends = append(v.starts, 0), append(v.ends, 0)
	}
	for i := 0; v.kind == Struct && i < len(v.children); i++ {
		v.children[i].appendNull()
	}
	v.extend(int128{}, 1)
}

// extend adds a value whose range or members have been added. X counts only if it has neither.
func (v *vector) extend(x int128, null byte) {
	if null != 0 || len(v.null) > 0 {
		v.null = append(v.nulls(), null)
	}
	if !v.hasRanges() && v.kind != Struct {
		if v.isWide() || !x.isNarrow() {
			v.high = append(v.highs(), x.high)
		}
		v.ints = append(v.ints, int64(x.low))
	}
	v.n, v.bound = v.n+1, 0
}
