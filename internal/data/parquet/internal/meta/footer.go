// Package meta has the parts of a footer that a reader needs.
package meta

import (
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// Footer is the part of format.FileMetaData that a reader needs. The library's
// own structures refuse valid files: they require every key to have a value.
type Footer struct {
	Schema    thrift.Slice[format.SchemaElement] `thrift:"2,required"`
	NumRows   int64                              `thrift:"3,required"`
	RowGroups thrift.Slice[RowGroup]             `thrift:"4,required"`
	Metadata  thrift.Slice[KeyValue]             `thrift:"5,optional"`
	CreatedBy string                             `thrift:"6,optional"`
	// ColumnOrders has an entry for each leaf, or none.
	ColumnOrders thrift.Slice[struct{}] `thrift:"7,optional"`
}

// BooleanRepetitions is a footer as fastparquet writes it with has_nulls="infer": a column's
// repetition is then a boolean, which decoders pass over, and true means optional.
type BooleanRepetitions struct {
	Schema []struct {
		Optional bool `thrift:"3,optional"`
	} `thrift:"2,required"`
}

// RowGroupsField is the number of Footer.RowGroups.
const RowGroupsField = 4

// KeyValue is an entry of a file's metadata.
type KeyValue struct {
	Key   string `thrift:"1,required"`
	Value string `thrift:"2,optional"`
}

// RowGroup is a part of format.RowGroup.
type RowGroup struct {
	Columns thrift.Slice[ColumnChunk] `thrift:"1,required"`
	NumRows int64                     `thrift:"3,required"`
}

// ColumnChunk is a part of format.ColumnChunk.
type ColumnChunk struct {
	FilePath          string                      `thrift:"1,optional"`
	MetaData          ColumnMetaData              `thrift:"3,optional"`
	OffsetIndexOffset int64                       `thrift:"4,optional"`
	OffsetIndexLength int32                       `thrift:"5,optional"`
	CryptoMetadata    format.ColumnCryptoMetaData `thrift:"8,optional"`
}

// ColumnMetaData is a part of format.ColumnMetaData.
type ColumnMetaData struct {
	Type                  format.Type                   `thrift:"1,required"`
	Encodings             thrift.Slice[format.Encoding] `thrift:"2,optional"`
	Codec                 format.CompressionCodec       `thrift:"4,required"`
	NumValues             int64                         `thrift:"5,required"`
	TotalUncompressedSize int64                         `thrift:"6,required"`
	TotalCompressedSize   int64                         `thrift:"7,required"`
	DataPageOffset        int64                         `thrift:"9,required"`
	DictionaryPageOffset  int64                         `thrift:"11,optional"`
	Statistics            Statistics                    `thrift:"12,optional"`
	SizeStatistics        format.SizeStatistics         `thrift:"16,optional"`
}

// Statistics is a part of format.Statistics, in which a count that is absent is not zero.
type Statistics struct {
	Max       []byte             `thrift:"1,optional"`
	Min       []byte             `thrift:"2,optional"`
	NullCount thrift.Null[int64] `thrift:"3,optional"`
	MaxValue  []byte             `thrift:"5,optional"`
	MinValue  []byte             `thrift:"6,optional"`
	// MaxIsExact and MinIsExact are false for a bound that may have been cut short.
	MaxIsExact bool `thrift:"7,optional"`
	MinIsExact bool `thrift:"8,optional"`
}
