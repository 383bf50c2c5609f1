// Package texttest compresses text as gzip and bgzip do.
package texttest

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"slices"
)

// Gzip returns one gzip member for each of some parts. It ends a deflate block after every so many bytes.
func Gzip(block int, parts ...[]byte) []byte {
	var out bytes.Buffer
	for _, part := range parts {
		w, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed) // Nothing fails in memory.
		for piece := range slices.Chunk(part, block) {
			_, _ = w.Write(piece)
			_ = w.Flush()
		}
		_ = w.Close()
	}
	return out.Bytes()
}

// Bgzip returns text in blocks of so many bytes, which must be under 65,000.
func Bgzip(block int, text []byte) []byte {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed)
	for piece := range slices.Chunk(text, block) {
		first := out.Len()
		w.Reset(&out)
		w.Extra = []byte("BC\x02\x00\x00\x00")
		_, _ = w.Write(piece)
		_ = w.Close()
		binary.LittleEndian.PutUint16(out.Bytes()[first+16:], uint16(out.Len()-first-1))
	}
	return append(out.Bytes(), LastBlock...)
}

// LastBlock ends every bgzip file.
const LastBlock = "\x1f\x8b\x08\x04\x00\x00\x00\x00\x00\xff\x06\x00BC\x02\x00\x1b\x00\x03\x00\x00\x00\x00\x00\x00\x00\x00\x00"

// Packings has a function for the suffix of each way to store text.
func Packings(block int) map[string]func([]byte) []byte {
	return map[string]func([]byte) []byte{
		"":     func(text []byte) []byte { return text },
		".gz":  func(text []byte) []byte { return Gzip(block, text[:len(text)/2], text[len(text)/2:]) },
		".bgz": func(text []byte) []byte { return Bgzip(block, text) },
	}
}
