package key

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"lockstep/internal/data/columnar"
)

// textBytes is how much of a string or binary value Text shows.
const textBytes = 48

// Text returns for people the key of a row that is not Null.
func (f *Format) Text(b *columnar.Batch, row int) string {
	values := make([]string, len(f.components))
	for i, p := range f.components {
		values[i] = Text(p.leaf, b.Columns[p.column].Bytes(row))
	}
	return strings.Join(values, ", ")
}

// Text returns for people one value of a key's column.
func Text(l *columnar.Leaf, stored []byte) string {
	family := familyOf(l)
	switch {
	case family == booleans:
		return fmt.Sprint(stored[0] != 0)
	case l.Kind == columnar.String:
		return strings.ToValidUTF8(string(stored[:min(len(stored), textBytes)]), "?")
	case family == texts || family == uuids:
		return fmt.Sprintf("%x", stored[:min(len(stored), textBytes)])
	}
	count := new(wideNumber).set(l, stored)
	if family == dates {
		return time.Unix(0, 0).UTC().AddDate(0, 0, int(count.Int64())).Format(time.DateOnly)
	}
	unit := powerOfTen(l.Decimals())
	if family == numbers {
		return new(big.Rat).SetFrac(count, unit).FloatString(l.Decimals())
	}
	seconds, ticks := new(big.Int).DivMod(count, unit, new(big.Int))
	t := time.Unix(seconds.Int64(), ticks.Int64()*(1e9/unit.Int64())).UTC()
	if family == times {
		return t.Format("15:04:05.999999999")
	}
	return t.Format("2006-01-02 15:04:05.999999999")
}
