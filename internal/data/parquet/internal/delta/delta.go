// Package delta writes Parquet's DELTA_BINARY_PACKED integers, and reads them as a
// stream, so that memory does not depend on the counts that the data claims.
package delta

import (
	"encoding/binary"
	"errors"

	"github.com/parquet-go/bitpack"
)

var errInvalid = errors.New("delta-coded data is invalid or ends early")

// Miniblocks hold a multiple of this many values.
const groupSize = 32

// Decoder reads one sequence. A copy of a Decoder goes on independently.
type Decoder struct {
	data       []byte
	miniblocks int // in a block
	groups     int // in a miniblock
	left       int // values not yet in buffer

	minDelta   int64
	widths     []byte // of the block's miniblocks that are still to come
	width      int
	groupsLeft int // in the miniblock

	last     int64
	buffer   [groupSize]int64
	from, to int // of buffer, still to come
}

// New reads a sequence's header.
func New(data []byte) (Decoder, error) {
	var header [3]int
	for i := range header {
		v, n := binary.Uvarint(data)
		if n <= 0 || v >= 1<<31 {
			return Decoder{}, errInvalid
		}
		header[i], data = int(v), data[n:]
	}
	block, miniblocks, count := header[0], header[1], header[2]
	first, n := binary.Varint(data)
	if n <= 0 || block == 0 || miniblocks == 0 || block%(miniblocks*groupSize) != 0 {
		return Decoder{}, errInvalid
	}
	d := Decoder{data: data[n:], miniblocks: miniblocks, groups: block / miniblocks / groupSize, last: first}
	if count > 0 {
		d.buffer[0], d.to, d.left = first, 1, count-1
	}
	return d, nil
}

// Len returns the number of values still to come.
func (d *Decoder) Len() int { return d.left + d.to - d.from }

// Read fills dst.
func Read[T int32 | int64](d *Decoder, dst []T) error {
	for len(dst) > 0 {
		if d.from == d.to {
			if err := d.refill(); err != nil {
				return err
			}
		}
		n := min(len(dst), d.to-d.from)
		for i, v := range d.buffer[d.from : d.from+n] {
			dst[i] = T(v)
		}
		d.from, dst = d.from+n, dst[n:]
	}
	return nil
}

// LookAhead returns the largest 32-bit value still to come, and the data after the sequence.
func (d Decoder) LookAhead() (largest int, rest []byte, err error) {
	for {
		for _, v := range d.buffer[d.from:d.to] {
			largest = max(largest, int(int32(v)))
		}
		if d.left == 0 {
			padding := d.groupsLeft * groupSize / 8 * d.width
			return largest, d.data[min(padding, len(d.data)):], nil
		}
		if err := d.refill(); err != nil {
			return 0, nil, err
		}
	}
}

func (d *Decoder) refill() error {
	if d.left == 0 {
		return errInvalid
	}
	if d.groupsLeft == 0 {
		if len(d.widths) == 0 {
			minDelta, n := binary.Varint(d.data)
			if n <= 0 || n+d.miniblocks > len(d.data) {
				return errInvalid
			}
			d.minDelta, d.widths, d.data = minDelta, d.data[n:n+d.miniblocks], d.data[n+d.miniblocks:]
		}
		d.width, d.widths, d.groupsLeft = int(d.widths[0]), d.widths[1:], d.groups
	}
	n := min(groupSize, d.left)
	if d.width > 64 || n*d.width > len(d.data)*8 {
		return errInvalid
	}
	packed, size := d.data, groupSize/8*d.width
	if d.data = d.data[min(size, len(packed)):]; d.width == 0 {
		clear(d.buffer[:])
	} else if len(packed) >= size+bitpack.PaddingInt64 {
		bitpack.Unpack(d.buffer[:], packed, uint(d.width))
	} else {
		var padded [groupSize*8 + bitpack.PaddingInt64]byte
		copy(padded[:size], packed)
		bitpack.Unpack(d.buffer[:], padded[:], uint(d.width))
	}
	last, least := d.last, d.minDelta
	for i, v := range d.buffer[:n] {
		last += least + v
		d.buffer[i] = last
	}
	d.last = last
	d.from, d.to, d.left, d.groupsLeft = 0, n, d.left-n, d.groupsLeft-1
	return nil
}
