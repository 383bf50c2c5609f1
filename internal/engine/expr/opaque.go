package expr

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

// An opaque spells the stored bytes of a value whose kind is Other. No function takes such a value, but it can be printed.
type opaque struct {
	// append is nil if the value is just its bytes, as a geometry is.
	append   func(dst, stored []byte) []byte
	isNumber bool
}

func opaqueOf(t Type) opaque {
	stored := must(columnar.ParseSchema(t.Stored)).Types()[0]
	leaf := stored.Leaf
	_, isHalf := stored.Annotation.(*format.Float16Type)
	switch {
	case leaf.Kind == columnar.Time:
		return opaque{append: func(dst, value []byte) []byte {
			return append(appendTime(dst, littleEndian(value)*leaf.Unit, TimeNS), "+00"...)
		}}
	case leaf.Kind == columnar.Decimal && leaf.BigEndian():
		return opaque{func(dst, value []byte) []byte { return appendWideDecimal(dst, value, leaf.Scale) }, true}
	case isHalf && leaf.Width == 2:
		return opaque{appendHalf, true}
	case stored.Annotation != nil && stored.Annotation.String() == "INTERVAL" && leaf.Width == 12:
		return opaque{append: appendStoredInterval}
	}
	return opaque{}
}

func littleEndian(value []byte) int64 {
	if len(value) == 4 {
		return int64(int32(binary.LittleEndian.Uint32(value)))
	}
	return int64(binary.LittleEndian.Uint64(value))
}

func appendWideDecimal(dst, value []byte, scale int) []byte {
	n := new(big.Int).SetBytes(value)
	if len(value) > 0 && value[0] >= 0x80 {
		dst = append(dst, '-')
		n.Sub(new(big.Int).Lsh(big.NewInt(1), uint(8*len(value))), n)
	}
	if dst = fmt.Appendf(dst, "%0*d", scale+1, n); scale == 0 {
		return dst
	}
	return slices.Insert(dst, len(dst)-scale, '.')
}

// appendHalf spells it as the FLOAT that has its value. It has a sign, 5 bits of exponent and 10 of fraction.
func appendHalf(dst, value []byte) []byte {
	half := int(binary.LittleEndian.Uint16(value))
	exponent, fraction := half>>10&31, half&1023
	f := math.Ldexp(float64(fraction+1024*min(exponent, 1)), max(exponent, 1)-25)
	if exponent == 31 {
		f = [...]float64{math.Inf(1), math.NaN()}[min(fraction, 1)]
	}
	return appendFloat(dst, math.Copysign(f, float64(int16(half))), 32)
}

// appendStoredInterval spells Parquet's months, days and milliseconds as DuckDB does.
func appendStoredInterval(dst, value []byte) []byte {
	months, days, millis := littleEndian(value[:4]), littleEndian(value[4:8]), binary.LittleEndian.Uint32(value[8:])
	var parts []string
	for i, n := range []int64{months / 12, months % 12, days} {
		if unit := [...]string{"year", "month", "day"}[i]; n == 1 || n == -1 {
			parts = append(parts, fmt.Sprint(n, " ", unit))
		} else if n != 0 {
			parts = append(parts, fmt.Sprint(n, " ", unit, "s"))
		}
	}
	if seconds := millis / 1000; millis > 0 || parts == nil {
		fraction := strings.TrimRight(fmt.Sprintf(".%03d", millis%1000), ".0")
		parts = append(parts, fmt.Sprintf("%02d:%02d:%02d%s", seconds/3600, seconds/60%60, seconds%60, fraction))
	}
	return append(dst, strings.Join(parts, " ")...)
}
