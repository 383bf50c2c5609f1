package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// decode returns a file's pairs. It reads them column by column, because the library's own reader
// of structs converts without a word: a NULL or a missing column to 0, and the DECIMAL 0.01 to 1.
func decode(data []byte) ([]pair, error) {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	id := func(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) }
	a, errA := column(file, "sample_a", id)
	b, errB := column(file, "sample_b", id)
	kinship, errKinship := column(file, "kinship", func(text string) (float64, error) { return strconv.ParseFloat(text, 64) })
	if err := errors.Join(errA, errB, errKinship); err != nil {
		return nil, err
	}
	pairs := make([]pair, len(a))
	for i := range pairs {
		pairs[i] = pair{a[i], b[i], kinship[i]}
	}
	return pairs, nil
}

// column returns a value for each row, parsed from its digits.
func column[T any](file *parquet.File, name string, parse func(string) (T, error)) (values []T, _ error) {
	leaf, found := file.Schema().Lookup(name)
	if !found || leaf.MaxRepetitionLevel > 0 {
		return nil, fmt.Errorf("there is no column %s with one value a row", name)
	}
	for _, group := range file.RowGroups() {
		reader := parquet.NewColumnChunkValueReader(group.ColumnChunks()[leaf.ColumnIndex])
		defer reader.Close()
		for batch, ended := make([]parquet.Value, 1024), false; !ended; {
			n, err := reader.ReadValues(batch)
			if ended = errors.Is(err, io.EOF); err != nil && !ended {
				return nil, err
			}
			for _, v := range batch[:n] {
				value, err := parse(digits(v, leaf.Node.Type()))
				if err != nil {
					return nil, fmt.Errorf("the column %s: %w", name, err)
				}
				values = append(values, value)
			}
		}
	}
	if int64(len(values)) != file.NumRows() {
		return nil, fmt.Errorf("the column %s has %d values for %d rows", name, len(values), file.NumRows())
	}
	return values, nil
}

// digits spells a number out. Of anything else it says what it is, which no parser takes.
func digits(v parquet.Value, t parquet.Type) string {
	logical := cmp.Or(t.LogicalType(), new(format.LogicalType)).Value
	integer, _ := logical.(*format.IntType)
	decimal, _ := logical.(*format.DecimalType)
	unsigned := integer != nil && !integer.IsSigned
	switch kind := v.Kind(); {
	case v.IsNull():
		return "NULL"
	case decimal != nil && (decimal.Scale != 0 || kind == parquet.ByteArray):
	case kind == parquet.Int32 && unsigned:
		return fmt.Sprint(v.Uint32())
	case kind == parquet.Int64 && unsigned:
		return fmt.Sprint(v.Uint64())
	case kind == parquet.Int32, kind == parquet.Int64, kind == parquet.ByteArray:
		return v.String()
	case kind == parquet.Float:
		return strconv.FormatFloat(float64(v.Float()), 'f', -1, 64)
	case kind == parquet.Double:
		return strconv.FormatFloat(v.Double(), 'f', -1, 64)
	}
	return "a value of type " + t.String()
}
