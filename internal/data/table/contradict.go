package table

import (
	"context"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
)

// firstContradicted returns the first file whose path contradicts what it stores in a partition column, or -1.
func firstContradicted(ctx context.Context, column listing.PartitionValue, files []listing.File, footers []*parquet.File) (int, error) {
	const readsAtOnce = 32
	var found atomic.Bool
	contradicted := make([]bool, len(files))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i := 0; i < len(files) && !found.Load(); i++ {
		if at := slices.IndexFunc(files[i].Partition, column.SameColumn); at >= 0 {
			reads.Go(func() (err error) {
				contradicted[i], err = contradicts(ctx, files[i].Partition[at], footers[i])
				found.CompareAndSwap(false, contradicted[i] || err != nil)
				return err
			})
		}
	}
	err := reads.Wait()
	return slices.Index(contradicted, true), err
}

// contradicts reports whether a file has another value in the column. Its statistics only raise the suspicion,
// since they may be false, or wider than the values, as some writers' are for an enum. The column is then read.
func contradicts(ctx context.Context, p listing.PartitionValue, footer *parquet.File) (bool, error) {
	field := footer.Schema.Find(p.Name)
	if footer.Schema.Fields[field].Nested || !differsFrom(p, footer, field, footer.Claims(field)) {
		return false, nil
	}
	measured, err := footer.Measure(ctx, field)
	return differsFrom(p, footer, field, measured), err
}

// differsFrom reports whether some claims show another value in a field.
// If the file may be Iceberg's, so may its path be, with + for a space and null for NULL.
func differsFrom(p listing.PartitionValue, footer *parquet.File, field int, claims parquet.Claims) bool {
	icebergs, leaf := p, &footer.Schema.Leaves[footer.Schema.Fields[field].First]
	if icebergs.Value = strings.ReplaceAll(p.Value, "+", " "); p.Value == "null" {
		icebergs.Value = hive.Null
	}
	return differsAsSpelled(p, leaf, claims) && (!footer.HasFieldIDs() || differsAsSpelled(icebergs, leaf, claims))
}

// differsAsSpelled is differsFrom for Hive's spelling. If that is not understood, the claims must show two values.
func differsAsSpelled(p listing.PartitionValue, leaf *columnar.Leaf, claims parquet.Claims) bool {
	if !p.IsKnown() && claims.AllNull() {
		return false
	}
	values := readings(p, leaf)
	if len(values) == 0 {
		return claims.Varies()
	}
	return !slices.ContainsFunc(values, claims.MayBeConstant)
}

// readings returns the values of a leaf that p may stand for, as parquet.Claims.MayBeConstant takes them.
func readings(p listing.PartitionValue, leaf *columnar.Leaf) [][]byte {
	text := p.Text()
	value, ok := encode(p, leaf.Kind)
	switch kind := leaf.Kind; {
	case !p.IsKnown():
	case kind == columnar.Timestamp, kind == columnar.Time:
		return timeReadings(text, leaf)
	case kind == columnar.Bool: // Python spells it True.
		value, ok = encode(listing.PartitionValue{Value: strings.ToLower(text)}, kind)
	case kind == columnar.Int: // It need not have its usual spelling, as in month=01.
		n, err := strconv.ParseInt(text, 10, 64)
		value, ok = binary.LittleEndian.AppendUint64(nil, uint64(n)), err == nil
	case kind == columnar.Uint:
		n, err := strconv.ParseUint(text, 10, 8*leaf.Width)
		value, ok = binary.LittleEndian.AppendUint64(nil, n)[:leaf.Width], err == nil
	case kind == columnar.Float:
		x, err := strconv.ParseFloat(text, 8*leaf.Width)
		value, ok = binary.LittleEndian.AppendUint64(nil, math.Float64bits(x)), err == nil
	case kind == columnar.Decimal:
		if x, isNumber := new(big.Rat).SetString(text + "e" + strconv.Itoa(leaf.Scale)); isNumber {
			value, ok = encodeStored(x.RatString(), leaf)
		}
	}
	if !ok {
		return nil
	}
	return [][]byte{value}
}

// timeReadings returns the values that a path's time can mean. One that has no zone is in UTC. There is one value,
// unless the zone's offset had seconds then, which a path leaves out. Such a time has a value for each second that was possible.
func timeReadings(text string, leaf *columnar.Leaf) (values [][]byte) {
	if leaf.Kind == columnar.Time {
		text = "1970-01-01 " + text
	}
	at, hasZone, ok := parseTime(text)
	if hasZone && leaf.Kind == columnar.Time {
		return nil // Writers differ on what they store for it.
	}
	_, offset := at.Zone()
	hadSeconds := at.Year() < 1970 || at.Year() <= 1972 && offset%3600 != 0 // Liberia's was the last.
	var leeway time.Duration
	if hasZone && hadSeconds {
		leeway = 59 * time.Second
	}
	for off := -leeway; ok && off <= leeway; off += time.Second {
		ticks := at.Add(off).Unix()*(int64(time.Second)/leaf.Unit) + int64(at.Nanosecond())/leaf.Unit
		values = append(values, binary.LittleEndian.AppendUint64(nil, uint64(ticks)))
	}
	return values
}

func parseTime(text string) (at time.Time, hasZone, ok bool) {
	text = strings.NewReplacer(" UTC", "Z", "T", " ").Replace(text)
	for _, clock := range []string{" 15:04:05", " 15:04", " 15", ""} {
		for _, zone := range []string{"", "Z07:00", "Z0700", "Z07"} {
			if at, err := time.Parse(time.DateOnly+clock+zone, text); err == nil {
				return at, zone != "", true
			}
		}
	}
	return at, false, false
}
