package verify

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
)

// deletedField comes before the deleted rows of a file, at the end of its line in a list.
const deletedField = "\t#deleted="

// deletedRows says which rows of a file are no part of its table. They are counted from first.
type deletedRows struct {
	bitmap []byte
	first  int64
}

func (d deletedRows) has(row int) bool {
	at := d.first + int64(row)
	return at>>3 < int64(len(d.bitmap)) && d.bitmap[at>>3]&(1<<(at&7)) != 0
}

// deletedBitmap unpacks what a list says of the scanner's file.
func (s *scanner) deletedBitmap(text string) (bitmap []byte, err error) {
	if text == "" {
		return nil, nil
	}
	var rows int64
	for _, g := range s.Groups {
		rows += g.Rows
	}
	var in io.Reader
	packed, err := base64.StdEncoding.DecodeString(text)
	if err == nil {
		in, err = zlib.NewReader(bytes.NewReader(packed))
	}
	if err == nil {
		bitmap, err = io.ReadAll(io.LimitReader(in, rows/8+2))
	}
	if spare := 8*int64(len(bitmap)) - rows; spare >= 8 || spare > 0 && bitmap[len(bitmap)-1]>>(8-spare) != 0 {
		err = errors.New("it has fewer rows")
	}
	if err != nil {
		return nil, fmt.Errorf("its deleted rows cannot be read from the list: %w", err)
	}
	return bitmap, nil
}
