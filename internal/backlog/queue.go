package backlog

import (
	"bytes"
	"encoding/binary"
	"os"
)

const (
	mostInMemory = 1 << 20
	// mostInFile keeps a program that prints without end from filling the disk. It is several million events.
	mostInFile = 1 << 30
	lengthSize = 4
)

// A queue holds writes. The first are in memory, and the rest in a file with no name, each after its length.
type queue struct {
	first    [][]byte
	inMemory int // their bytes

	file          *os.File
	read, written int64
}

// add returns false if there is no room. An empty queue has room for anything, even without a disk.
func (b *queue) add(data []byte) bool {
	if b.written == 0 && b.inMemory < mostInMemory {
		b.first, b.inMemory = append(b.first, bytes.Clone(data)), b.inMemory+len(data)
		return true
	}
	if b.file == nil {
		file, err := os.CreateTemp("", "lockstep-backlog-")
		if err != nil {
			return false
		}
		_ = os.Remove(file.Name()) // Otherwise it only takes room.
		b.file = file
	}
	if b.written >= mostInFile {
		return false
	}
	n, err := b.file.WriteAt(append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...), b.written)
	if err == nil {
		b.written += int64(n)
	}
	return err == nil
}

// take removes the oldest, which must exist.
func (b *queue) take() ([]byte, error) {
	if len(b.first) > 0 {
		data := b.first[0]
		b.first[0], b.first, b.inMemory = nil, b.first[1:], b.inMemory-len(data)
		return data, nil
	}
	var length [lengthSize]byte
	if _, err := b.file.ReadAt(length[:], b.read); err != nil {
		return nil, err
	}
	data := make([]byte, binary.LittleEndian.Uint32(length[:]))
	n, err := b.file.ReadAt(data, b.read+lengthSize)
	if b.read += int64(lengthSize + n); b.read == b.written {
		b.close()
	}
	return data, err
}

func (b *queue) close() {
	_ = b.file.Close() // It may be nil.
	b.file, b.read, b.written = nil, 0, 0
}
