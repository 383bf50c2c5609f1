package parquet

import (
	"encoding/binary"
	"math"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/meta"
)

// ChunkSummary is what a footer says of one leaf in one row group. It is for
// estimates only.
type ChunkSummary struct {
	Bytes int64 // in the file
	Size  int64 // in batches, as in Group
	// Encoded is the bytes in its pages before they were compressed, or 0 if the writer did not count them.
	Encoded int64

	// least and greatest are signed integers, or the first bytes of strings.
	least, greatest int64
}

// Summary returns the summary of a leaf.
func (g Group) Summary(leaf int) ChunkSummary {
	s := g.chunk(leaf).summary
	s.Size, s.Encoded = g.ofLeft(s.Size), g.ofLeft(s.Encoded)
	return s
}

// Apart reports whether the statistics show all values of one chunk to be below those of the other.
func (c ChunkSummary) Apart(other ChunkSummary) bool {
	return c.greatest < other.least || other.greatest < c.least
}

func summarize(m *meta.ColumnMetaData, leaf *columnar.Leaf, rows int64) ChunkSummary {
	return ChunkSummary{
		Bytes: m.TotalCompressedSize, Size: estimateSize(m, leaf, rows), Encoded: m.TotalUncompressedSize,
		least: orderOf(m.Statistics.MinValue, m.Type, math.MinInt64), greatest: orderOf(m.Statistics.MaxValue, m.Type, math.MaxInt64),
	}
}

// rangedByBounds returns c's summary with the range of its statistics, which is the one that it usually has.
func (c *chunk) rangedByBounds() ChunkSummary {
	s := c.summary
	s.least, s.greatest = orderOf(c.statistics.least, c.physical, math.MinInt64), orderOf(c.statistics.greatest, c.physical, math.MaxInt64)
	return s
}

// orderOf returns a number that sorts as a bound in the statistics does.
func orderOf(bound []byte, physical format.Type, unknown int64) int64 {
	if physical != format.ByteArray || len(bound) == 0 {
		return integerBound(bound, physical, unknown)
	}
	var first [8]byte
	copy(first[:], bound)
	return int64(binary.BigEndian.Uint64(first[:]) >> 1)
}

// integerBound returns a bound in the statistics, if it is a signed integer.
func integerBound(bound []byte, physical format.Type, otherwise int64) int64 {
	switch {
	case physical == format.Int32 && len(bound) == 4:
		return int64(int32(binary.LittleEndian.Uint32(bound)))
	case physical == format.Int64 && len(bound) == 8:
		return int64(binary.LittleEndian.Uint64(bound))
	}
	return otherwise
}
