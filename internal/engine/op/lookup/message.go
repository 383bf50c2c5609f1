package lookup

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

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
	// The asker's Wave has Total keys for the buckets. The request has those from Offset to End, and perhaps some earlier ones again.
	Wave, Total, Offset, End uint32
	// The first Asked keys want an answer, of about Limit bytes at most. The others only set their match flags.
	Asked, Limit uint32
	// Insists says that no other server has room.
	Insists bool
	Skips   uint32
}

// A skip says that the asker has the first Rows of the key at some Place in the request.
type skip struct{ Place, Rows int32 }

func (h *header) buckets() split.Span { return split.Span{From: int64(h.From), To: int64(h.To)} }

var errMalformed = errors.New("a lookup's message is malformed")

func (q *request) marshal() ([]byte, error) {
	q.Skips = uint32(len(q.skips))
	head, _ := binary.Append([]byte{ask.Lookup}, binary.LittleEndian, q.header) // Both have a fixed size.
	head, _ = binary.Append(head, binary.LittleEndian, q.skips)
	data := slices.Concat(head, q.keys)
	return data, shuffle.CheckSize(data)
}

// unmarshal reads a request without its first byte.
func (q *request) unmarshal(data []byte) error {
	n, err := binary.Decode(data, binary.LittleEndian, &q.header)
	if err != nil || int(q.Skips) > len(data) {
		return errMalformed
	}
	q.skips = make([]skip, q.Skips)
	m, err := binary.Decode(data[n:], binary.LittleEndian, q.skips)
	q.keys = data[n+m:]
	return err
}

// A reply is a frame of rows, and a trailer. Each row has the fields that the set holds, and the place of
// its key in the request. A lookup that gives no pairs needs only the place, and only once for each key.
type reply struct {
	frame []byte
	trailer
}

type trailer struct {
	Status status
	// Checksum is that of the request, whose first Done keys are now answered in full, and so many Rows of the next.
	Checksum   uint32
	Done, Rows int32
	// Sent counts the frame's rows, and Size their bytes as the Limit does.
	Sent, Size uint32
}

type status uint8

const (
	answered   status = iota
	declined          // another server would do better
	overflowed        // the server's own buckets do not fit
	refused           // a key has more rows than any asker has room for
	swamped           // the server has no room for the requests of an all-to-all
)

func (r *reply) marshal() ([]byte, error) {
	data, _ := binary.Append(r.frame, binary.LittleEndian, r.trailer) // It has a fixed size.
	return data, shuffle.CheckSize(data)
}

func (r *reply) unmarshal(data []byte) error {
	end := max(len(data)-binary.Size(r.trailer), 0)
	if _, err := binary.Decode(data[end:], binary.LittleEndian, &r.trailer); err != nil {
		return errMalformed
	}
	r.frame = data[:end]
	return nil
}

// checksum is of a request without its first byte.
func checksum(request []byte) uint32 { return crc32.ChecksumIEEE(request) }
