// Package safethrift reads and writes Parquet's Thrift structures.
//
// The library's decoder allocates whatever a list's header asks for and
// recurses as deep as the data nests, so one flipped bit can end the process.
// Decode first walks the data without allocating, to see that it is all there.
package safethrift

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
)

// ErrShort means that the data ends in the middle of the structure.
var ErrShort = errors.New("the metadata ends early")

var errInvalid = errors.New("the metadata is not well formed")

const maxDepth = 16

// Decode reads one structure from the front of data and returns its length.
// Strings in v share data's memory.
func Decode(data []byte, v any) (int, error) {
	w := walker{data: data}
	w.value(thrift.STRUCT, 0)
	if w.err != nil {
		return 0, w.err
	}
	n := len(data) - len(w.data)
	return n, Element(data[:n]).Decode(v)
}

// An Element is a structure that has been walked already.
type Element []byte

// Decode is like the function of that name.
func (e Element) Decode(v any) error {
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReaderFromBytes(e)).Decode(v); err != nil {
		return fmt.Errorf("%w: %w", errInvalid, err)
	}
	return nil
}

// CutList returns a structure in which one field, a list of structures, is left empty, and that list's elements
// as they are encoded. A long list can so be decoded one element at a time.
func CutList(data []byte, field int64) (rest []byte, elements []Element, err error) {
	w, id := walker{data: data}, int64(0)
	passed := func(from []byte) []byte { return from[:len(from)-len(w.data)] }
	for header := w.skip(1); header != 0; header = w.skip(1) {
		id += int64(header >> 4)
		if header>>4 == 0 {
			id = int64(w.varint() >> 1)
		}
		switch t := thrift.Type(header & 15); {
		case id == field && t == thrift.LIST:
			before := passed(data)
			for _, n := w.listHeader(); n > 0 && w.err == nil; n-- {
				from := w.data
				w.value(thrift.STRUCT, 1)
				elements = append(elements, passed(from))
			}
			return slices.Concat(before, []byte{byte(thrift.STRUCT)}, w.data), elements, w.err
		case t != thrift.TRUE && t != thrift.FALSE:
			w.value(t, 1)
		}
	}
	return data, nil, w.err
}

// Append appends v, which must be one of Parquet's structures, to dst.
func Append(dst []byte, v any) []byte {
	buffer := bytes.NewBuffer(dst)
	if err := thrift.NewEncoder(new(thrift.CompactProtocol).NewWriter(buffer)).Encode(v); err != nil {
		panic(err) // memory takes every write, so the type is wrong
	}
	return buffer.Bytes()
}

type walker struct {
	data []byte
	err  error
}

func (w *walker) fail(err error) {
	if w.err == nil {
		w.data, w.err = nil, err
	}
}

// skip passes over n bytes and returns the first, or 0.
func (w *walker) skip(n uint64) (first byte) {
	if n > uint64(len(w.data)) {
		w.fail(ErrShort)
	} else if n > 0 {
		first, w.data = w.data[0], w.data[n:]
	}
	return first
}

func (w *walker) varint() uint64 {
	v, n := binary.Uvarint(w.data)
	switch {
	case n == 0:
		w.fail(ErrShort)
	case n < 0:
		w.fail(errInvalid)
	default:
		w.data = w.data[n:]
	}
	return v
}

func (w *walker) listHeader() (element thrift.Type, n uint64) {
	header := w.skip(1)
	if n = uint64(header >> 4); n == 15 {
		n = w.varint()
	}
	return thrift.Type(header & 15), n
}

func (w *walker) value(t thrift.Type, depth int) {
	switch {
	case t == thrift.I8:
		w.skip(1)
	case t == thrift.I16 || t == thrift.I32 || t == thrift.I64:
		w.varint()
	case t == thrift.DOUBLE:
		w.skip(8)
	case t == thrift.BINARY:
		w.skip(w.varint())
	case t == thrift.LIST && depth < maxDepth:
		for element, n := w.listHeader(); n > 0 && w.err == nil; n-- {
			w.value(element, depth+1)
		}
	case t == thrift.STRUCT && depth < maxDepth:
		for header := w.skip(1); header != 0; header = w.skip(1) {
			if header>>4 == 0 {
				w.varint()
			}
			if t := thrift.Type(header & 15); t != thrift.TRUE && t != thrift.FALSE {
				w.value(t, depth+1)
			}
		}
	default: // nothing that we read has maps, sets or lists of booleans
		w.fail(errInvalid)
	}
}
