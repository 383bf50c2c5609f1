package parquet

// Parquet has checksums for pages, but none for a footer, whose statistics decide which rows are read at all. So a
// job's files have one just before it, where no other reader looks: the footer's hash, its length, and checksumMark.
// The length tells damage from a tool that has rewritten the footer in place.

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

const (
	checksumMark = "LSF1"
	hashSize     = 8
	checksumSize = int64(hashSize + 4 + len(checksumMark))
)

func checksumOf(footer []byte) []byte {
	checksum := binary.LittleEndian.AppendUint64(nil, xxh3.Hash(footer))
	return append(binary.LittleEndian.AppendUint32(checksum, uint32(len(footer))), checksumMark...)
}

// WithFooterChecksum returns a Parquet file, or its end, in parts of which one is its footer's checksum. It leaves anything else as it is.
func WithFooterChecksum(file []byte) [][]byte {
	end := len(file) - trailerSize
	if end < 0 || !bytes.HasSuffix(file, []byte(magic)) {
		return [][]byte{file}
	}
	start := max(end-int(binary.LittleEndian.Uint32(file[end:])), 0)
	return [][]byte{file[:start], checksumOf(file[start:end]), file[start:]}
}

// failsChecksum reports whether the bytes before a footer end in the checksum of another.
func failsChecksum(before, footer []byte) bool {
	checksum := checksumOf(footer)
	return bytes.HasSuffix(before, checksum[hashSize:]) && !bytes.HasSuffix(before, checksum)
}
