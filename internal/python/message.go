package python

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"runtime/debug"
)

// A message is a call of the child's, or the worker's answer. They take turns, so neither
// needs a queue. It is a header, the size of each part as an int64, and the parts, all little-endian.
type message struct {
	name   string
	number int64
	parts  [][]byte
	// handedOver says that nothing else has the parts. They may fill the step's memory, so each is freed once the child has it.
	handedOver bool
}

// freeEvery is how many bytes of such parts are worth a collection.
const freeEvery = 16 << 20

type header struct {
	Name          [16]byte // padded with zeros
	Number, Parts int64
}

func answer(parts ...[]byte) message { return message{parts: parts} }

// first returns the first part, or nil.
func (m message) first() []byte {
	if len(m.parts) == 0 {
		return nil
	}
	return m.parts[0]
}

func (m message) write(w *bufio.Writer) error {
	h, sizes := header{Number: m.number, Parts: int64(len(m.parts))}, make([]int64, len(m.parts))
	copy(h.Name[:], m.name)
	for i, part := range m.parts {
		sizes[i] = int64(len(part))
	}
	// Flush returns the first error.
	_ = binary.Write(w, binary.LittleEndian, h)
	_ = binary.Write(w, binary.LittleEndian, sizes)
	unfreed := 0
	for i := range m.parts {
		n, _ := w.Write(m.parts[i])
		if !m.handedOver {
			continue
		}
		if m.parts[i], unfreed = nil, unfreed+n; unfreed >= freeEvery {
			debug.FreeOSMemory()
			unfreed = 0
		}
	}
	return w.Flush()
}

func readMessage(r io.Reader) (message, error) {
	var h header
	if err := binary.Read(r, binary.LittleEndian, &h); err != nil {
		return message{}, err
	}
	sizes := make([]int64, h.Parts)
	if err := binary.Read(r, binary.LittleEndian, sizes); err != nil {
		return message{}, err
	}
	m := message{name: string(bytes.TrimRight(h.Name[:], "\x00")), number: h.Number, parts: make([][]byte, h.Parts)}
	for i, size := range sizes {
		m.parts[i] = make([]byte, size)
		if _, err := io.ReadFull(r, m.parts[i]); err != nil {
			return message{}, err
		}
	}
	return m, nil
}
