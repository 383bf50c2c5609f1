package exchange

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"lockstep/internal/proto/wire"
)

// Gathers and scatters pass lists of values along the tree, each value with its length in front. A list
// travels in batches and is never joined in one buffer, so a rank holds each of its values once.

// pieces are bytes that count as one string.
type pieces [][]byte

// packList copies no value.
func packList(values [][]byte) (p pieces) {
	for _, value := range values {
		p = append(p, binary.AppendUvarint(nil, uint64(len(value))), value)
	}
	return p
}

func (p pieces) size() (size int) {
	for _, piece := range p {
		size += len(piece)
	}
	return size
}

// putPieces sends a rank copies of p in batches of some size, and ends the stream. p must not be empty.
func (x *Exchange) putPieces(ctx context.Context, to wire.Rank, p pieces, batchSize int) error {
	var piece []byte
	for left := p.size(); left > 0; {
		batch := make([]byte, min(left, batchSize))
		for filled := 0; filled < len(batch); {
			if len(piece) == 0 {
				piece, p = p[0], p[1:]
			}
			n := copy(batch[filled:], piece)
			filled, piece = filled+n, piece[n:]
		}
		left -= len(batch)
		if err := x.put(ctx, to, batch, left == 0); err != nil {
			return err
		}
	}
	return nil
}

func (x *Exchange) putList(ctx context.Context, to wire.Rank, values [][]byte) error {
	p := packList(values)
	if size := p.size(); size > wire.MaxPayload {
		return fmt.Errorf("a gather or a scatter of %d bytes is over the limit of %d: split it", size, wire.MaxPayload)
	}
	return x.putPieces(ctx, to, p, greatestBatch)
}

// takeLists opens an operation, and returns the lists of some ranks as one.
func (x *Exchange) takeLists(ctx context.Context, from []wire.Rank) (values [][]byte, err error) {
	x.open(from)
	lists := map[wire.Rank]*listReader{}
	for _, r := range from {
		lists[r] = new(listReader)
	}
	for {
		b, release, err := x.nextWithRelease(ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		err = lists[b.From].add(b.Data)
		if release(); err != nil {
			return nil, err
		}
	}
	for _, r := range from {
		if !lists[r].isWhole() {
			return nil, errMixedCollectives
		}
		values = append(values, lists[r].values...)
	}
	return values, nil
}

// listReader copies the values of one list out of its batches.
type listReader struct {
	values  [][]byte
	length  []byte // as much of the next value's as has come
	missing int    // bytes of the last value
}

func (l *listReader) add(batch []byte) error {
	for len(batch) > 0 {
		if n := min(l.missing, len(batch)); n > 0 {
			last := &l.values[len(l.values)-1]
			*last, batch, l.missing = append(*last, batch[:n]...), batch[n:], l.missing-n
			continue
		}
		l.length, batch = append(l.length, batch[0]), batch[1:]
		if size, n := binary.Uvarint(l.length); n < 0 || size > wire.MaxPayload {
			return errMixedCollectives
		} else if n > 0 {
			l.values, l.length, l.missing = append(l.values, make([]byte, 0, size)), l.length[:0], int(size)
		}
	}
	return nil
}

func (l *listReader) isWhole() bool { return len(l.values) > 0 && len(l.length) == 0 && l.missing == 0 }
