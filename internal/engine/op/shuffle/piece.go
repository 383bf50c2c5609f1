package shuffle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/skew"
)

// A Set is what all ranks must agree on to fill one.
type Set struct {
	// Schema is that of the morsels' rows, and Format reads their keys.
	Schema     *columnar.Schema
	Format     *key.Format
	Partitions int
	Routes     *skew.Router
	Side       skew.Side
	// KeepsNull says that the set has the rows that can match nothing too.
	KeepsNull bool
	// Combines says that a morsel gives one row for each key. A last column has how many it stands for.
	Combines bool

	// Layout is nil unless Pack has been called.
	Layout *columnar.Layout
	// loose are the key's columns that follow the packed ones in a piece, and keyAt is where a piece has each that keyFormat reads.
	loose, keyAt []int
	keyFormat    *key.Format
}

// Pack has rows packed where they are read, for a set whose buckets are held. A piece then has a
// packed batch, and the key's columns that this lacks. It leaves out the fields that are neither.
func (s *Set) Pack(l *columnar.Layout) {
	s.Layout, s.keyFormat = l, s.Format.KeysOnly()
	for _, field := range s.Format.Fields {
		column := s.Schema.Fields[field].First
		at, ok := l.Apart(column)
		if !ok {
			at, s.loose = l.Columns()+len(s.loose), append(s.loose, column)
		}
		s.keyAt = append(s.keyAt, at)
	}
}

// NewBatch returns one for the rows in pieces.
func (s *Set) NewBatch() *columnar.Batch {
	var b *columnar.Batch
	if s.Layout == nil {
		b = columnar.NewBatch(s.Schema)
	} else {
		b = s.Layout.NewBatch()
	}
	for _, column := range s.loose {
		mem.Extend(&b.Columns, 1)[0].Reset(&s.Schema.Leaves[column])
	}
	if s.Combines {
		b.Columns = append(b.Columns, columnar.NewBatch(countColumn).Columns...)
	}
	return b
}

// ReadKeys replaces keys with those of the rows of a piece.
func (s *Set) ReadKeys(b *columnar.Batch, keys *key.Keys) {
	if s.Layout == nil {
		s.Format.Read(b, keys)
	} else {
		s.keyFormat.Read(op.Choose(new(columnar.Batch), b, s.keyAt), keys)
	}
}

// A Packer turns a set's rows into those of its pieces. The zero value is ready, for one set.
type Packer struct {
	rows columnar.RowPacker
	all  columnar.Batch
}

// Pack returns b's rows as pieces have them, in memory that it shares with b and uses again.
func (p *Packer) Pack(s *Set, b *columnar.Batch) (*columnar.Batch, error) {
	if s.Layout == nil {
		return b, nil
	}
	var err error
	p.all.Columns, err = p.rows.View(s.Layout, p.all.Columns[:0], b)
	for _, column := range s.loose {
		p.all.Columns = append(p.all.Columns, b.Columns[column])
	}
	p.all.Columns = append(p.all.Columns, b.Columns[len(s.Schema.Leaves):]...)
	return &p.all, lockstep.Fatal(err)
}

// BucketOf returns which of its partition's buckets has a key. The first also has the rows without one.
func (s *Set) BucketOf(hash uint64) int {
	return place.BucketOf(hash, s.Partitions*place.Cut) % place.Cut
}

// A piece is a frame of rows, and then the byte 0, or else bare keys, 4 bytes of their length and a 1. A bare key has no
// row, and only tells a partition that the morsel has that key: see skew.Router.Deciders.

var errTrailer = errors.New("a piece's trailer is malformed")

// trailer returns the end of a piece that carries some marshalled bare keys, or none.
func trailer(keys []byte) []byte {
	if len(keys) == 0 {
		return []byte{0}
	}
	return append(binary.LittleEndian.AppendUint32(keys, uint32(len(keys))), 1)
}

// Split returns a piece's frame of rows, and replaces bare with its bare keys.
func (s *Set) Split(piece []byte, bare *key.Keys) (frame []byte, err error) {
	end := len(piece) - 1
	start := end
	if end >= 0 && piece[end] != 0 {
		if end -= 4; end >= 0 {
			start = end - int(binary.LittleEndian.Uint32(piece[end:]))
		}
	}
	if min(start, end) < 0 {
		return nil, errTrailer
	}
	return piece[:start], s.Format.Unmarshal(piece[start:end], bare)
}

// Decode replaces rows, which are from NewBatch, and bare with those of a piece.
func (s *Set) Decode(piece []byte, rows *columnar.Batch, bare *key.Keys) error {
	rows.Reset()
	frame, err := s.Split(piece, bare)
	if err != nil {
		return err
	}
	return rows.AppendFrame(frame)
}

// An outbox holds rows and bare keys until they are made into pieces. Its size grows with
// the destinations, and a hot key can fill it for one of them, so that may get many pieces.
type outbox struct {
	rows     *columnar.Scatter
	keys     [][][]byte // by destination and piece
	keyBytes int
}

// newOutbox returns one whose pieces have about so many bytes of rows at most, and as many of keys.
func newOutbox(destinations, pieceBytes int) *outbox {
	o := &outbox{rows: columnar.NewScatter(destinations), keys: make([][][]byte, destinations)}
	o.rows.FrameBytes = pieceBytes
	return o
}

func (o *outbox) size() int { return o.rows.Size() + o.keyBytes }

func (o *outbox) waits(to int) bool { return o.rows.Waits(to) || len(o.keys[to]) > 0 }

func (o *outbox) addKey(to int, bare []byte) {
	keys := o.keys[to]
	if len(keys) == 0 || len(keys[len(keys)-1]) >= o.rows.FrameBytes {
		keys = append(keys, nil)
	}
	keys[len(keys)-1] = append(keys[len(keys)-1], bare...)
	o.keys[to], o.keyBytes = keys, o.keyBytes+len(bare)
}

// take returns the next piece that waits for a destination.
func (o *outbox) take(to int, compress bool) []byte {
	var keys []byte
	if len(o.keys[to]) > 0 {
		keys = o.keys[to][0]
		o.keys[to], o.keyBytes = slices.Delete(o.keys[to], 0, 1), o.keyBytes-len(keys)
	}
	if !o.rows.Waits(to) {
		return trailer(keys)
	}
	return o.rows.Take(to, compress, trailer(keys)...)
}

const (
	mib = 1 << 20
	// largestMessage is the most that a reply or a batch carries, and envelope more than either adds to a piece.
	largestMessage, envelope = 256 * mib, 256
)

// CheckSize fails for a piece, or another message, that cannot travel. Only one row or key makes it so large.
func CheckSize(piece []byte) error {
	if len(piece) <= largestMessage-envelope {
		return nil
	}
	return lockstep.Fatal(fmt.Errorf("a row or key of about %d MiB must go to another worker, and a message carries %d MiB at most, with any amount of memory: "+
		"leave its column out, or use --plan lookup, which sends only the keys of the larger table", len(piece)/mib, largestMessage/mib))
}

// A Cutter turns pieces of one partition into pieces of its buckets. Each bucket's rows stay in order.
type Cutter struct {
	set    *Set
	outbox *outbox

	batch      *columnar.Batch
	keys, bare key.Keys
	to         []int32
	key        []byte
}

// NewCutter returns one whose pieces have about so many bytes at most.
func (s *Set) NewCutter(pieceBytes int) *Cutter {
	return &Cutter{set: s, outbox: newOutbox(place.Cut, pieceBytes), batch: s.NewBatch()}
}

// Add adds a copy of a piece's rows and keys.
func (c *Cutter) Add(piece []byte) error {
	if err := c.set.Decode(piece, c.batch, &c.bare); err != nil {
		return err
	}
	for row, hash := range c.bare.Hashes {
		c.key, _ = c.bare.Marshal(c.key[:0], []int32{int32(row)}, math.MaxInt)
		c.outbox.addKey(c.set.BucketOf(hash), c.key)
	}
	c.AddRows(c.batch)
	return nil
}

// AddRows is Add for the rows of a piece that has been decoded.
func (c *Cutter) AddRows(b *columnar.Batch) {
	if b.Rows() == 0 {
		return
	}
	c.set.ReadKeys(b, &c.keys)
	to := mem.Resize(&c.to, b.Rows())
	for row, hash := range c.keys.Hashes {
		if c.keys.Null[row] {
			hash = 0
		}
		to[row] = int32(c.set.BucketOf(hash))
	}
	c.outbox.rows.Add(b, expr.All(len(to)), to)
}

// Size returns the bytes that it holds.
func (c *Cutter) Size() int { return c.outbox.size() }

// Drain gives all that it holds, as pieces for the caller to keep. Buckets are numbered within the partition.
func (c *Cutter) Drain(compress bool, each func(bucket int, piece []byte)) {
	for bucket := range place.Cut {
		for c.outbox.waits(bucket) {
			each(bucket, c.outbox.take(bucket, compress))
		}
	}
}
