package verify

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/zeebo/xxh3"
)

// A Parquet file begins and ends with one of these.
const magic, encryptedMagic = "PAR1", "PARE"

// A footer is the part of Parquet's FileMetaData that a check needs. The rest
// is skipped, so a writer's quirks there cannot make a file unreadable.
type footer struct {
	Schema   []format.SchemaElement `thrift:"2,required"`
	Rows     int64                  `thrift:"3,required"`
	Groups   []rowGroup             `thrift:"4,required"`
	Metadata []struct {
		Key   string `thrift:"1,optional"`
		Value string `thrift:"2,optional"`
	} `thrift:"5,optional"`
	Writer string `thrift:"6,optional"`
}

type rowGroup struct {
	Columns []struct {
		OtherFile string `thrift:"1,optional"`
		Chunk     chunk  `thrift:"3,required"`
		// These place the two parts of its page index.
		OffsetsAt   int64 `thrift:"4,optional"`
		OffsetsSize int32 `thrift:"5,optional"`
		BoundsAt    int64 `thrift:"6,optional"`
		BoundsSize  int32 `thrift:"7,optional"`
	} `thrift:"1,required"`
	Rows int64 `thrift:"3,required"`

	first int64 // its first row in the file, as rowGroups counts it
}

// A chunk is one leaf's pages in one row group.
type chunk struct {
	Physical     format.Type             `thrift:"1,required"`
	Codec        format.CompressionCodec `thrift:"4,required"`
	Slots        int64                   `thrift:"5,required"` // values and NULLs
	Size         int64                   `thrift:"7,required"`
	DataAt       int64                   `thrift:"9,required"`
	DictionaryAt int64                   `thrift:"11,optional"`
	Statistics   statistics              `thrift:"12,optional"`
}

func (c chunk) start() int64 {
	if c.DictionaryAt >= int64(len(magic)) && (c.DictionaryAt < c.DataAt || c.DataAt == 0) {
		return c.DictionaryAt
	}
	return c.DataAt
}

func (g rowGroup) extent() (start, end int64) {
	start = math.MaxInt64
	for _, c := range g.Columns {
		start, end = min(start, c.Chunk.start()), max(end, c.Chunk.start()+c.Chunk.Size)
	}
	return start, end
}

// Most footers are within this much of the end, and then one request is enough.
const footerGuess = 64 << 10

func (s *scanner) readFooter() (footer, error) {
	const trailer = 8
	var f footer
	size := s.object.Size
	tail, err := s.bytes(max(0, size-footerGuess), min(size, footerGuess))
	if err != nil {
		return f, err
	}
	if len(tail) < len(magic)+trailer || string(tail[len(tail)-len(magic):]) != magic {
		return f, errors.New("it does not end in a Parquet footer, so it is cut short, encrypted or not Parquet")
	}
	length := int64(binary.LittleEndian.Uint32(tail[len(tail)-trailer:]))
	s.footerBytes, s.tailHash = length, xxh3.Hash(tail)
	read := func() error { return s.decodeFooter(&f, size-trailer-length, length) }
	if length <= s.ahead || length > size {
		err = read()
	} else {
		const usualCopies = 3 // as it is read, and decoded
		err = withRoom(s.memory, "its footer", usualCopies*length, read)
	}
	return f, err
}

func (s *scanner) decodeFooter(f *footer, offset, length int64) error {
	data, err := s.bytes(offset, length)
	if err != nil {
		return err
	}
	// The decoder's strings share data's memory. A large footer takes the read buffer with it, in place of a copy.
	if length > footerGuess {
		s.data = nil
	} else {
		data = append([]byte(nil), data...)
	}
	if _, err := decodeThrift(data, f); err != nil {
		return fmt.Errorf("its footer is damaged: %w", err)
	}
	if slices.ContainsFunc(f.Schema, func(e format.SchemaElement) bool { return e.Type.Valid && !e.RepetitionType.Valid }) {
		return f.readBooleanRepetitions(data)
	}
	return nil
}

// readBooleanRepetitions is for fastparquet, which may write true for an optional column in place of the number.
func (f *footer) readBooleanRepetitions(data []byte) error {
	var again struct {
		Schema []struct {
			IsOptional bool `thrift:"3,optional"`
		} `thrift:"2,required"`
	}
	_, err := decodeThrift(data, &again)
	for i, e := range again.Schema {
		if e.IsOptional {
			f.Schema[i].RepetitionType.Set(format.Optional)
		}
	}
	return err
}

// decodeThrift reads one structure from the front of data, and returns its length.
func decodeThrift(data []byte, v any) (int, error) {
	reader := new(thrift.CompactProtocol).NewReaderFromBytes(data)
	err := thrift.NewDecoder(reader).Decode(v)
	return reader.BytesRead(), err
}
