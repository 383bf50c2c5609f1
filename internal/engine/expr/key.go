package expr

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A value's key is bytes that compare as compareValues does. No key begins with another of the same type,
// so keys can be put end to end, and inverting all bits reverses their order.
//
//	NULL              keyNull
//	an exact number   keyValue plus its length, then its bytes without leading zeros. A negative x is ^x, inverted
//	a float           keyValue, then the 8 bytes of its comparisonKey
//	a string          keyValue, its bytes with 0 and 1 written as 1 1 and 1 2, then keyEnd
//	a struct          keyValue, then its members
//	a list            keyValue, its elements, then keyEnd
const (
	keyEnd   = 0x00
	keyValue = 0x80
	keyNull  = 0xff
)

func appendKey(dst []byte, v *vector, i int) []byte {
	switch {
	case v.isNull(i):
		return append(dst, keyNull)
	case v.kind.isFloat():
		return binary.BigEndian.AppendUint64(append(dst, keyValue), uint64(comparisonKey(v.floats()[i]))^1<<63)
	case v.kind.isBytes():
		return append(appendEscaped(append(dst, keyValue), v.text(i)), keyEnd)
	case v.kind.isNested():
		return appendParts(dst, v, i, appendKey)
	}
	x := v.exact(i)
	sign := uint64(x.high >> 63)
	if uint64(x.high) == sign {
		return appendWord(dst, x.low, sign, 0)
	}
	return binary.BigEndian.AppendUint64(appendWord(dst, uint64(x.high), sign, 8), x.low)
}

// appendParts appends the key of a struct, a list or a map that is not NULL.
func appendParts(dst []byte, v *vector, i int, appendPart func([]byte, *vector, int) []byte) []byte {
	if dst = append(dst, keyValue); v.kind == Struct {
		for _, member := range v.children {
			dst = appendPart(dst, member, i)
		}
		return dst
	}
	for element := v.starts[i]; element < v.ends[i]; element++ {
		dst = appendPart(dst, v.children[0], element)
	}
	return append(dst, keyEnd)
}

// appendWord appends the start of a number's key: all but so many more bytes. Sign is all ones if it is negative.
func appendWord(dst []byte, x, sign uint64, more int) []byte {
	n := (bits.Len64(x^sign) + 7) / 8
	dst = binary.BigEndian.AppendUint64(append(dst, byte(keyValue+n+more)^byte(sign)), x<<((64-8*n)&63))
	return dst[:len(dst)-8+n]
}

func appendEscaped(dst []byte, s string) []byte {
	const short = 8 // Three calls cost more than a loop over so many bytes.
	if len(s) > short && strings.IndexByte(s, 0) < 0 && strings.IndexByte(s, 1) < 0 {
		return append(dst, s...)
	}
	for _, b := range []byte(s) {
		if b <= 1 {
			dst, b = append(dst, 1), b+1
		}
		dst = append(dst, b)
	}
	return dst
}

// KeyOf returns a Blob that compares as e does, and is NULL if e is. A NULL within a struct or a list equals another.
func KeyOf(e *Expr) (*Expr, error) {
	if err := checkOrdered(e); err != nil {
		return nil, err
	}
	return &Expr{Op: OpKey, Type: Type{Kind: Blob}, Args: []*Expr{e}}, nil
}

func checkOrdered(e *Expr) error {
	if !e.Type.Ordered() {
		return fmt.Errorf("values of the type %v cannot be compared", e.Type)
	}
	return nil
}

func keyOperation(out *vector, args []*vector) {
	out.data = out.data[:0]
	for i := range out.n {
		out.starts[i], out.data = len(out.data), appendKey(out.data, args[0], i)
		out.ends[i] = len(out.data)
	}
}

// compileKeys returns the kernels of some values that are to be compared.
func compileKeys(values []*Expr, input *columnar.Schema) (kernels []kernel, _ *chunker, err error) {
	c, err := newCompiler(input, values...)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range values {
		if err := checkOrdered(e); err != nil {
			return nil, nil, err
		}
		kernels = append(kernels, c.compile(e))
	}
	return kernels, c.chunks, nil
}

// A SortKey is one expression of an ORDER BY.
type SortKey struct {
	Value                  *Expr
	Descending, NullsFirst bool `json:",omitempty"`
}

// append is appendKey in the key's direction.
func (k *SortKey) append(dst []byte, v *vector, i int) []byte {
	at := len(dst)
	dst = appendKey(dst, v, i)
	if null := dst[at] == keyNull; null && k.NullsFirst || !null && k.Descending {
		for ; at < len(dst); at++ {
			dst[at] ^= 0xff
		}
	}
	return dst
}

// Keys has bytes for each of some rows, which compare as an ORDER BY does. None begins with another, unless the two are equal.
type Keys struct {
	data []byte
	ends []int // It begins with 0, unless it is empty.
}

// Len returns the number of rows.
func (k *Keys) Len() int { return max(len(k.ends)-1, 0) }

// At returns a row's key, without a copy.
func (k *Keys) At(row int) []byte { return k.data[k.ends[row]:k.ends[row+1]] }

// Size returns the bytes that the keys take.
func (k *Keys) Size() int { return len(k.data) + columnar.OffsetSize*len(k.ends) }

// Reset removes all keys, and keeps their memory.
func (k *Keys) Reset() { k.data, k.ends = k.data[:0], k.ends[:0] }

// Append adds a copy of a key.
func (k *Keys) Append(key []byte) {
	k.data = append(k.data, key...)
	k.extend(1)[0] = len(k.data)
}

func (k *Keys) extend(n int) (ends []int) {
	if len(k.ends) == 0 {
		k.ends = append(k.ends, 0)
	}
	return mem.Extend(&k.ends, n)
}

// An Order computes Keys. One goroutine owns it.
type Order struct {
	by      []SortKey
	kernels []kernel
	values  []*vector
	chunks  *chunker
}

// NewOrder prepares an ORDER BY for batches of a schema.
func NewOrder(by []SortKey, input *columnar.Schema) (*Order, error) {
	values := make([]*Expr, len(by))
	for i, key := range by {
		values[i] = key.Value
	}
	kernels, chunks, err := compileKeys(values, input)
	return &Order{by, kernels, make([]*vector, len(by)), chunks}, err
}

// Append adds to dst the keys of some rows of b. An error is the data's.
func (o *Order) Append(dst *Keys, b *columnar.Batch, rows []int32) error {
	const usualBytes = 16
	return o.chunks.each(len(rows), func(from, to int) {
		for j, k := range o.kernels {
			o.values[j] = k(b.Columns, rows[from:to])
		}
		data, ends := mem.Grow(dst.data, (to-from)*len(o.by)*usualBytes), dst.extend(to-from)
		for i := range ends {
			for j, v := range o.values {
				data = o.by[j].append(data, v, i)
			}
			ends[i] = len(data)
		}
		dst.data = data
	})
}
