package parquet

// Parquet has checksums for pages, but none for a footer, whose statistics decide which rows are read at all. So a
// job's files have a seal just before it, where no other reader looks: the footer's hash, its length, and sealMark.
// The length tells damage from a tool that has rewritten the footer in place.

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

const (
	sealMark = "LSF1"
	hashSize = 8
	sealSize = int64(hashSize + 4 + len(sealMark))
)

func sealOf(footer []byte) []byte {
	seal := binary.LittleEndian.AppendUint64(nil, xxh3.Hash(footer))
	return append(binary.LittleEndian.AppendUint32(seal, uint32(len(footer))), sealMark...)
}

// Seal returns a Parquet file, or its end, in parts of which one is a seal. It leaves anything else as it is.
func Seal(file []byte) [][]byte {
	end := len(file) - trailerSize
	if end < 0 || !bytes.HasSuffix(file, []byte(magic)) {
		return [][]byte{file}
	}
	start := max(end-int(binary.LittleEndian.Uint32(file[end:])), 0)
	return [][]byte{file[:start], sealOf(file[start:end]), file[start:]}
}

// breaksSeal reports whether the bytes before a footer end in the seal of another.
func breaksSeal(before, footer []byte) bool {
	seal := sealOf(footer)
	return bytes.HasSuffix(before, seal[hashSize:]) && !bytes.HasSuffix(before, seal)
}
