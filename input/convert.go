package input

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/share"
)

// Value is what a column can be read as. No value is changed on the way: where that would be needed, it is an error.
//
//	int64, uint64   any number that is whole and in range, whatever its type
//	float64         floats, integers that it holds exactly, and decimals, which get the nearest float
//	*big.Rat        any finite number
//	bool, string    those
//	[]byte          strings, binary values and UUIDs
//	time.Time       dates and timestamps, in UTC
//	time.Duration   times of day
type Value interface {
	int64 | uint64 | float64 | *big.Rat | bool | string | []byte | time.Time | time.Duration
}

// A converter makes a Value of the bytes that are stored for one.
type converter[T Value] func(stored []byte) (T, error)

// converterOf returns nil if a leaf's values are of another sort than T.
func converterOf[T Value](l *columnar.Leaf) converter[T] {
	if l.Kind == columnar.Null { // It has no values, and so fits any type.
		return func([]byte) (none T, _ error) { return none, nil }
	}
	for _, candidate := range convertersOf(l) {
		if convert, fits := candidate.(func([]byte) (T, error)); fits {
			return convert
		}
	}
	return nil
}

// convertersOf returns a function for each type that a leaf can be read as. The first for a type counts.
func convertersOf(l *columnar.Leaf) []any {
	asBytes := func(v []byte) ([]byte, error) { return bytes.Clone(v), nil }
	switch l.Kind {
	case columnar.Int:
		return append([]any{func(v []byte) (int64, error) { return signed(v), nil }}, numberConverters(l)...)
	case columnar.Float:
		return append([]any{func(v []byte) (float64, error) { return float(v), nil }}, numberConverters(l)...)
	case columnar.Uint, columnar.Decimal:
		return numberConverters(l)
	case columnar.Bool:
		return []any{func(v []byte) (bool, error) { return v[0] != 0, nil }}
	case columnar.String:
		return []any{func(v []byte) (string, error) { return string(v), nil }, asBytes}
	case columnar.Binary, columnar.UUID:
		return []any{asBytes}
	case columnar.Date:
		return []any{func(v []byte) (time.Time, error) {
			day := signed(v)
			if day == math.MaxInt32 || day == -math.MaxInt32 { // as DuckDB writes them
				return time.Time{}, errInfinite
			}
			return time.Unix(day*24*60*60, 0).UTC(), nil
		}}
	case columnar.Time:
		return []any{func(v []byte) (time.Duration, error) { return time.Duration(signed(v) * l.Unit), nil }}
	case columnar.Timestamp:
		return []any{func(v []byte) (time.Time, error) {
			ticks, inSecond := signed(v), int64(time.Second)/l.Unit
			if l.IsInfinite(ticks) {
				return time.Time{}, errInfinite
			}
			return time.Unix(ticks/inSecond, ticks%inSecond*l.Unit).UTC(), nil
		}}
	}
	if l.Physical == format.Int96 {
		return []any{func(v []byte) (time.Time, error) { return share.Int96(v), nil }}
	}
	return nil
}

var errInfinite = errors.New("it has an infinite time")

func signed(v []byte) int64 {
	if len(v) == 4 {
		return int64(int32(binary.LittleEndian.Uint32(v)))
	}
	return int64(binary.LittleEndian.Uint64(v))
}

func float(v []byte) float64 {
	if len(v) == 4 {
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(v)))
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(v))
}

// numberConverters go by way of a number's exact value.
func numberConverters(l *columnar.Leaf) []any {
	scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(l.Scale)), nil)
	exact := func(v []byte) *big.Rat {
		switch {
		case l.Kind == columnar.Float:
			return new(big.Rat).SetFloat64(float(v)) // nil unless it is finite
		case l.Kind == columnar.Uint:
			return new(big.Rat).SetUint64(uint64(signed(v)) & (math.MaxUint64 >> (64 - 8*len(v))))
		case l.Kind == columnar.Int:
			return new(big.Rat).SetInt64(signed(v))
		case !l.BigEndian():
			return new(big.Rat).SetFrac(big.NewInt(signed(v)), scale)
		}
		n := new(big.Int).SetBytes(v)
		if len(v) > 0 && int8(v[0]) < 0 {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(v))))
		}
		return new(big.Rat).SetFrac(n, scale)
	}
	return []any{
		ifItFits(exact, func(n *big.Rat) (*big.Rat, bool) { return n, true }),
		ifItFits(exact, func(n *big.Rat) (int64, bool) { return n.Num().Int64(), n.IsInt() && n.Num().IsInt64() }),
		ifItFits(exact, func(n *big.Rat) (uint64, bool) { return n.Num().Uint64(), n.IsInt() && n.Num().IsUint64() }),
		ifItFits(exact, func(n *big.Rat) (float64, bool) {
			nearest, isExact := n.Float64()
			return nearest, isExact || l.Kind == columnar.Decimal
		}),
	}
}

func ifItFits[T Value](exact func([]byte) *big.Rat, narrow func(*big.Rat) (T, bool)) func([]byte) (T, error) {
	return func(v []byte) (value T, _ error) {
		n := exact(v)
		if n == nil {
			return value, fmt.Errorf("it has the value %v", float(v))
		}
		value, fits := narrow(n)
		if !fits {
			digits, _ := n.FloatPrec()
			return value, fmt.Errorf("it has the value %.40s", n.FloatString(digits))
		}
		return value, nil
	}
}
