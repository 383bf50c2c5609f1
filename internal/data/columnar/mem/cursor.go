package mem

import "encoding/binary"

// Cursor takes bytes from untrusted data, and remembers if there were too few.
type Cursor struct {
	Rest   []byte
	Failed bool
}

// Take returns the next n bytes, or nil if there are fewer.
func (c *Cursor) Take(n int) []byte {
	if n < 0 || n > len(c.Rest) {
		c.Failed = true
		return nil
	}
	b := c.Rest[:n]
	c.Rest = c.Rest[n:]
	return b
}

// Count takes the number, not 0, of some things that follow and that each have a byte at least.
func (c *Cursor) Count() int {
	v, n := binary.Uvarint(c.Rest)
	if n <= 0 || v == 0 || v > uint64(len(c.Rest)) {
		c.Failed = true
		return 0
	}
	c.Rest = c.Rest[n:]
	return int(v)
}

// Prefixed takes four bytes of length and then that many.
func (c *Cursor) Prefixed() []byte {
	length := c.Take(4)
	if !c.Failed {
		return c.Take(int(binary.LittleEndian.Uint32(length)))
	}
	return nil
}

// AppendNumbers appends a varint for each. Those that are not negative are short.
func AppendNumbers(dst []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// Number takes one of those.
func (c *Cursor) Number() int64 {
	n, size := binary.Uvarint(c.Rest)
	if size <= 0 {
		c.Failed = true
		return 0
	}
	c.Rest = c.Rest[size:]
	return int64(n)
}
