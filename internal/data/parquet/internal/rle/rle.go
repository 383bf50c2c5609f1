// Package rle is Parquet's hybrid of run-length coding and bit packing, which
// carries levels, dictionary indexes and some booleans.
//
// The decoder streams. A few bytes can stand for billions of values, so a
// decoder that expands a whole page lets the file choose how much memory it gets.
package rle

import (
	"encoding/binary"
	"errors"

	"github.com/parquet-go/bitpack"
)

var errShort = errors.New("run-length data ends early")

const unpackedAtOnce = 512

// Decoder reads values of one bit width.
type Decoder struct {
	data     []byte
	width    int
	repeats  int // of value, still to come
	value    int32
	packed   int     // values at the front of data, still to be unpacked
	unpacked []int32 // in buffer, still to come
	buffer   []int32 // made when it is first needed: a wide table has thousands of decoders that meet only runs
}

// Reset starts on new data. The width must be 0 to 32.
func (d *Decoder) Reset(data []byte, width int) {
	d.data, d.width, d.repeats, d.packed, d.unpacked = data, width, 0, 0, nil
}

// Follow makes d go on from where other is, independently.
func (d *Decoder) Follow(other *Decoder) {
	own := append(d.buffer[:0], other.unpacked...)
	*d = *other
	d.buffer, d.unpacked = own, own
}

// SkipRun passes over the next n values if it is plain that they all equal value.
func (d *Decoder) SkipRun(value int32, n int) bool {
	if d.repeats == 0 && len(d.unpacked) == 0 && d.refill() != nil {
		return false
	}
	if d.repeats < n || d.value != value {
		return false
	}
	d.repeats -= n
	return true
}

// Skip passes over the next n values.
func (d *Decoder) Skip(n int) error {
	for n > 0 {
		switch groups := min(d.packed, n) / 8; {
		case d.repeats > 0:
			d.repeats, n = max(d.repeats-n, 0), n-d.repeats
		case len(d.unpacked) > 0:
			d.unpacked, n = d.unpacked[min(n, len(d.unpacked)):], n-len(d.unpacked)
		case groups > 0 && groups*d.width <= len(d.data):
			d.data, d.packed, n = d.data[groups*d.width:], d.packed-8*groups, n-8*groups
		default:
			if err := d.refill(); err != nil {
				return err
			}
		}
	}
	return nil
}

// HasMore reports whether values are left, other than those that may pad a packed run. With no width, that is kept as repeats.
func (d *Decoder) HasMore() bool {
	rest := d.data[min((d.packed*d.width+7)/8, len(d.data)):]
	return d.repeats > 0 && d.width > 0 || len(rest) > 0 && rest[0] > 1 // The headers 0 and 1 are of empty runs.
}

// Read fills dst.
func Read[T byte | int32](d *Decoder, dst []T) error {
	for len(dst) > 0 {
		switch {
		case d.repeats > 0:
			run := dst[:min(len(dst), d.repeats)]
			value, n := T(d.value), min(len(run), 16)
			for i := range run[:n] {
				run[i] = value
			}
			for ; n < len(run); n *= 2 {
				copy(run[n:], run[:n])
			}
			d.repeats -= len(run)
			dst = dst[len(run):]
		case len(d.unpacked) > 0:
			n := min(len(dst), len(d.unpacked))
			if same, ok := any(dst).([]int32); ok {
				copy(same, d.unpacked)
			} else {
				for i, v := range d.unpacked[:n] {
					dst[i] = T(v)
				}
			}
			d.unpacked, dst = d.unpacked[n:], dst[n:]
		default:
			if n := unpackInto(d, dst); n > 0 {
				dst = dst[n:]
			} else if err := d.refill(); err != nil {
				return err
			}
		}
	}
	return nil
}

// unpackInto spares whole groups of eight the way through the buffer. It returns how many values they have.
func unpackInto[T byte | int32](d *Decoder, dst []T) int {
	n := min(d.packed, len(dst)) &^ 7
	size := n / 8 * d.width
	if n == 0 || size > len(d.data) {
		return 0
	}
	if wide, ok := any(dst).([]int32); ok && size+bitpack.PaddingInt32 <= len(d.data) {
		bitpack.Unpack(wide[:n], d.data[:size+bitpack.PaddingInt32], uint(d.width))
	} else if narrow, ok := any(dst).([]byte); ok && d.width == 1 {
		UnpackBits(narrow[:n], d.data, 0)
	} else {
		return 0
	}
	d.data, d.packed = d.data[size:], d.packed-n
	return n
}

// UnpackBits gives each byte of dst a bit of src, from bit first on.
func UnpackBits(dst, src []byte, first int) {
	for ; len(dst) > 0 && first%8 > 0; dst, first = dst[1:], first+1 {
		dst[0] = bitsOf[src[first/8]][first%8]
	}
	for src = src[first/8:]; len(dst) >= 8; dst, src = dst[8:], src[1:] {
		*(*[8]byte)(dst) = bitsOf[src[0]]
	}
	if len(dst) > 0 {
		copy(dst, bitsOf[src[0]][:])
	}
}

// bitsOf has those of each byte, the lowest first.
var bitsOf = func() (all [256][8]byte) {
	for b := range all {
		for bit := range all[b] {
			all[b][bit] = byte(b >> bit & 1)
		}
	}
	return all
}()

func (d *Decoder) refill() error {
	if d.packed > 0 {
		return d.unpack()
	}
	header, n := binary.Uvarint(d.data)
	if n <= 0 || header >= 1<<32 {
		return errShort
	}
	count, size := int(header>>1), (d.width+7)/8
	switch {
	case header&1 == 1 && d.width == 0:
		d.data, d.value, d.repeats = d.data[n:], 0, count*8
	case header&1 == 1:
		d.data, d.packed = d.data[n:], count*8
	case n+size > len(d.data):
		return errShort
	default:
		var value [4]byte
		copy(value[:], d.data[n:n+size])
		d.data, d.value, d.repeats = d.data[n+size:], int32(binary.LittleEndian.Uint32(value[:])), count
	}
	return nil
}

func (d *Decoder) unpack() error {
	// Some writers leave out the padding of the last group of eight.
	n := min(d.packed, unpackedAtOnce, len(d.data)*8/d.width)
	if n == 0 {
		return errShort
	}
	size := (n*d.width + 7) / 8
	src := d.data
	if cap(src) < size+bitpack.PaddingInt32 {
		src = append(make([]byte, 0, size+bitpack.PaddingInt32), src[:size]...)
	}
	if cap(d.buffer) < n {
		d.buffer = make([]int32, unpackedAtOnce)
	}
	d.unpacked = d.buffer[:n]
	bitpack.Unpack(d.unpacked, src[:size+bitpack.PaddingInt32], uint(d.width))
	d.data, d.packed = d.data[size:], d.packed-n
	return nil
}
