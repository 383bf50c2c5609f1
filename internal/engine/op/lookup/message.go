package lookup

import (
	"encoding/binary"
	"errors"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/split"
)

// A request is the byte ask.Lookup, a header, its skips, and marshalled keys.
type request struct {
	header
	skips []skip
	keys  []byte
}

type header struct {
	Link     uint16 // the lookup's place in its Chain
	From, To uint32 // buckets
	// The keys are those of a Morsel, but for any that the one Before has too. Both are empty unless match flags are needed.
	Morsel, Before split.Span
	// Total of them are for the buckets. The request has those from Offset to End, and perhaps some earlier ones again.
	Total, Offset, End uint32
	// Sum is the folded sum of the hashes of all Total.
	Sum uint32
	// The first Asked keys want an answer, of about Limit bytes at most. The others only set their match flags.
	Asked, Limit uint32
	// Insists says that no other server has room. ForFilter asks for the buckets' part of the filter, in place of a frame.
	Insists, ForFilter bool
}

func folded(sum uint64) uint32 { return uint32(sum>>32 ^ sum) }

// A skip says that the asker has the first Rows of the key at some Place in the request.
type skip struct{ Place, Rows int32 }

func (h *header) buckets() split.BucketSpan {
	return split.BucketSpan{From: int64(h.From), To: int64(h.To)}
}

var errMalformed = errors.New("a lookup's message is malformed")

// appendFields appends a varint for each. Among many ranks, fields of a fixed size would be a twentieth of a request.
func appendFields(dst []byte, fields ...uint32) []byte {
	for _, field := range fields {
		dst = binary.AppendUvarint(dst, uint64(field))
	}
	return dst
}

func readFields[T uint16 | int32 | uint32 | status](in *mem.Cursor, fields ...*T) {
	for _, field := range fields {
		*field = T(in.Number())
	}
}

func (q *request) marshal() ([]byte, error) {
	head := append(make([]byte, 0, 64), ask.Lookup)
	head = appendFields(head, uint32(q.Link), q.From, q.To, q.Total, q.Offset, q.End, q.Sum, q.Asked, q.Limit, uint32(mem.Bit(q.Insists)|mem.Bit(q.ForFilter)<<1), uint32(len(q.skips)))
	for _, s := range [...]split.Span{q.Morsel, q.Before} {
		head = binary.AppendUvarint(binary.AppendUvarint(head, uint64(s.From)), uint64(s.Rows()))
	}
	for _, s := range q.skips {
		head = appendFields(head, uint32(s.Place), uint32(s.Rows))
	}
	data := slices.Concat(head, q.keys)
	return data, shuffle.CheckSize(data)
}

// unmarshal reads a request without its first byte.
func (q *request) unmarshal(data []byte) error {
	in := &mem.Cursor{Rest: data}
	var flags, skips uint32
	readFields(in, &q.Link)
	readFields(in, &q.From, &q.To, &q.Total, &q.Offset, &q.End, &q.Sum, &q.Asked, &q.Limit, &flags, &skips)
	for _, s := range [...]*split.Span{&q.Morsel, &q.Before} {
		s.From = in.Number()
		s.To = s.From + in.Number()
	}
	if int(skips) > len(data) {
		return errMalformed
	}
	q.Insists, q.ForFilter, q.skips = flags&1 != 0, flags&2 != 0, make([]skip, skips)
	for i := range q.skips {
		readFields(in, &q.skips[i].Place, &q.skips[i].Rows)
	}
	if q.keys = in.Rest; in.Failed {
		return errMalformed
	}
	return nil
}

// A reply is a frame of rows, a trailer, and a byte of that one's length. Each row is packed as the set holds it, and has a step: how far
// its key is from the last row's in the request. A lookup that gives no pairs needs only the step, and only once for each key.
type reply struct {
	frame []byte
	trailer
}

// stepBytes is the size of a step.
const stepBytes = 4

var steps = columnar.Flat(columnar.Spec{Name: "step", Kind: columnar.Int, Width: stepBytes})

// newAnswers returns a batch for the rows of replies.
func (c *Config) newAnswers() *columnar.Batch {
	if c.needsRows() {
		return c.Buckets.Set.Layout.NewBatch(&steps.Leaves[0])
	}
	return columnar.NewBatch(steps)
}

type trailer struct {
	Status status
	// The request's first Done keys are now answered in full, and so many Rows of the next.
	Done, Rows int32
	// Size is the bytes of the frame's rows, as the Limit counts them.
	Size    uint32
	Receipt receipt
}

type status uint8

const (
	answered   status = iota
	declined          // another server would do better
	overflowed        // the server's own buckets do not fit
	refused           // a key has more rows than any asker has room for
)

func (r *reply) marshal() ([]byte, error) {
	data := appendFields(r.frame, uint32(r.Status), uint32(r.Done), uint32(r.Rows), r.Size, r.Receipt.Keys, r.Receipt.Rows, r.Receipt.Order)
	data = append(data, byte(len(data)-len(r.frame)))
	return data, shuffle.CheckSize(data)
}

func (r *reply) unmarshal(data []byte) error {
	last := len(data) - 1
	if last < 0 || int(data[last]) > last {
		return errMalformed
	}
	r.frame = data[:last-int(data[last])]
	in := &mem.Cursor{Rest: data[len(r.frame):last]}
	readFields(in, &r.Status)
	readFields(in, &r.Done, &r.Rows)
	if readFields(in, &r.Size, &r.Receipt.Keys, &r.Receipt.Rows, &r.Receipt.Order); in.Failed {
		return errMalformed
	}
	return nil
}
