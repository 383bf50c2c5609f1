package columnar

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lockstep/internal/data/columnar/mem"
)

// Scatter sorts rows into one frame for each destination. A frame is a
// function of the calls made and nothing else. Memory is freed when every
// destination's frame has been taken.
type Scatter struct {
	// FrameBytes, unless it is zero, ends a frame with the first Add that brings it to so many
	// bytes. The destination's other rows wait for the next Take.
	FrameBytes int

	waiting [][][]byte // by destination: blocks of rows, in arenas
	size    int
	// Blocks are written one after another, whoever they are for. A growing
	// buffer for each destination took twice as long with a thousand of them.
	arenas [][]byte

	ends   []int32 // of each destination's rows in order
	order  []int32
	sorted Batch
	packer Packer
}

// NewScatter returns a Scatter to destinations 0 to n-1.
func NewScatter(n int) *Scatter {
	return &Scatter{waiting: make([][][]byte, n), ends: make([]int32, n)}
}

// Add appends row rows[i] of b to the frame of to[i], for each i, in order.
// Rows may repeat. It is fastest with 16 or more rows for each destination.
func (s *Scatter) Add(b *Batch, rows, to []int32) {
	s.sort(rows, to)
	mem.Resize(&s.sorted.Columns, len(b.Columns))
	for i := range b.Columns {
		s.sorted.Columns[i].Reset(b.Columns[i].Leaf)
	}
	s.sorted.Gather(b, s.order)
	s.sorted.Flatten()
	// A block is no larger than its rows in a batch, but for its counts and flags.
	arena := s.arena(s.sorted.Size() + min(len(rows), len(s.ends))*(len(b.Columns)+1)*(binary.MaxVarintLen32+1))
	from := 0
	for i, end := range s.ends {
		if end := int(end); end > from {
			at := len(*arena)
			*arena = s.sorted.Frame(*arena, from, end)
			block := (*arena)[at:]
			s.waiting[i] = append(s.waiting[i], block)
			s.size, from = s.size+len(block), end
		}
	}
}

// arena returns one that has so many bytes free.
func (s *Scatter) arena(room int) *[]byte {
	if n := len(s.arenas); n == 0 || cap(s.arenas[n-1])-len(s.arenas[n-1]) < room {
		s.arenas = append(s.arenas, mem.Get(room)[:0])
	}
	return &s.arenas[len(s.arenas)-1]
}

// sort is a counting sort, which keeps each destination's rows in order.
func (s *Scatter) sort(rows, to []int32) {
	next, order := s.ends, mem.Resize(&s.order, len(rows))
	clear(next)
	for _, d := range to {
		next[d]++
	}
	at := int32(0)
	for d, n := range next {
		next[d], at = at, at+n
	}
	for i, d := range to {
		order[next[d]] = rows[i]
		next[d]++
	}
}

// Size returns the bytes waiting for all destinations.
func (s *Scatter) Size() int { return s.size }

// Waits reports whether any rows wait for a destination.
func (s *Scatter) Waits(to int) bool { return len(s.waiting[to]) > 0 }

// Take returns the next frame for a destination, or nil. It is the
// caller's to keep. Compressing pays where the link is slower than the cores.
// A trailer is put after the frame, which spares copying it to add one.
func (s *Scatter) Take(to int, compress bool, trailer ...byte) (frame []byte) {
	blocks, n, size := s.waiting[to], 0, 0
	for ; n < len(blocks) && (s.FrameBytes == 0 || size < s.FrameBytes); n++ {
		size += len(blocks[n])
	}
	if n == 0 {
		return nil
	}
	if compress {
		frame = s.pack(blocks[:n], size)
	}
	if frame == nil {
		blocks, n = slices.Insert(blocks, n, trailer), n+1
		frame = bytes.Join(blocks[:n], nil)
	} else {
		frame = append(frame, trailer...)
	}
	s.size, s.waiting[to] = s.size-size, slices.Delete(blocks, 0, n)
	if s.size == 0 {
		for _, arena := range s.arenas {
			mem.Put(arena)
		}
		clear(s.arenas)
		s.arenas = s.arenas[:0]
	}
	return frame
}

// pack makes one block of many, which would each compress badly.
func (s *Scatter) pack(blocks [][]byte, size int) []byte {
	s.sorted.Reset()
	for _, block := range blocks {
		if s.sorted.AppendFrame(block) != nil {
			return nil // the receiver will say so
		}
	}
	return s.packer.pack(&s.sorted, size)
}
