package columnar

import "encoding/binary"

// Waiting returns the rows that wait for a destination.
func (s *Scatter) Waiting(to int) (rows int) {
	for _, block := range s.waiting[to] {
		n, _ := binary.Uvarint(block)
		rows += int(n)
	}
	return rows
}

// Pack is pack.
func (p *Packer) Pack(b *Batch, plainSize int) []byte { return p.pack(b, plainSize) }
