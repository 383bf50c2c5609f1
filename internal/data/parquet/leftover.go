package parquet

// Most writers give their pages no checksum. Damage to the levels, or to what the schema says of them, nearly always
// shows all the same: the page then has more values than its levels call for.

import (
	"errors"
	"slices"
	"strings"
)

// exactWriters are known to put nothing but zeros after a page's values, and to count no NULL in a required column.
var exactWriters = []string{"lockstep version", "parquet-cpp-arrow version", "parquet-mr version", "DuckDB"}

func isExact(writer string) bool {
	return slices.ContainsFunc(exactWriters, func(name string) bool { return strings.HasPrefix(writer, name) })
}

// repeatsIndexes reports whether a writer, though exact, writes a page's last 256 dictionary indexes twice if they fill a block.
func repeatsIndexes(writer string) bool { return strings.HasPrefix(writer, "DuckDB version v1.3.") }

var errLeftOver = errors.New("a page has more values than its levels and the schema call for")

// hasLeftOver reports whether the decoder of a page that has been read to its end shows more values.
func hasLeftOver(v values) bool {
	var rest []byte
	switch v := v.(type) {
	case *plainFixed:
		rest = v.in.Rest
	case *plainStrings:
		rest = v.data
	case *plainBooleans:
		rest = v.data[(v.next+7)/8:]
	case *dictionaryValues:
		return v.decoder.HasMore()
	}
	return slices.ContainsFunc(rest, func(b byte) bool { return b != 0 })
}
