package share

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/julian"
)

// A step knows only the proleptic calendar, and what it computes keeps no footer's mark. So it gets old values as Spark reads them.

// rebase converts the values in one of r's batches that are in Spark's LEGACY calendar.
func (r *Reader) rebase(b *columnar.Batch) error {
	for i, field := range r.fields {
		legacy, found := r.description.Legacy[field]
		if !found {
			continue
		}
		zone := julian.Named(legacy.Zone)
		for _, at := range r.Schema.LeavesOf([]int{i}) {
			var convert func(stored []byte) bool
			switch leaf := &r.Schema.Leaves[at]; {
			case leaf.Physical == format.Int96 && legacy.Int96:
				convert = func(stored []byte) bool { return rebaseInt96(stored, zone) }
			case leaf.Physical == format.Int96 || !legacy.Dates:
				continue
			case leaf.Kind == columnar.Date:
				convert = rebaseDate
			case leaf.Kind == columnar.Timestamp && leaf.UTC && leaf.Unit > 1:
				convert = func(stored []byte) bool { return rebaseTicks(stored, int64(time.Second)/leaf.Unit, zone) }
			default:
				continue
			}
			c := &b.Columns[at]
			c.Flatten()
			for slot := range c.Slots() {
				if !c.Null(slot) && !convert(c.Bytes(slot)) {
					return lockstep.Fatal(fmt.Errorf("column %q of %s has a timestamp before 1900 in Spark's LEGACY calendar, and its zone is not known "+
						"or the column mixes calendars: have Spark write it as CORRECTED", r.Schema.Fields[i].Name, r.description.Name))
				}
			}
		}
	}
	return nil
}

func rebaseDate(stored []byte) bool {
	if day := int64(int32(binary.LittleEndian.Uint32(stored))); day < julian.FirstAgreedDate {
		binary.LittleEndian.PutUint32(stored, uint32(julian.Day(day)))
	}
	return true
}

// shift returns the seconds by which a time moves, if that is known.
func shift(second int64, zone *julian.Zone) (by int64, known bool) {
	if second >= julian.FirstAgreedTimestamp*secondsInDay {
		return 0, true
	} else if zone == nil {
		return 0, false
	}
	return zone.Second(second) - second, true
}

func rebaseTicks(stored []byte, inSecond int64, zone *julian.Zone) bool {
	ticks := int64(binary.LittleEndian.Uint64(stored))
	second := ticks / inSecond
	if ticks%inSecond < 0 {
		second--
	}
	by, known := shift(second, zone)
	binary.LittleEndian.PutUint64(stored, uint64(ticks+by*inSecond))
	return known
}

func rebaseInt96(stored []byte, zone *julian.Zone) bool {
	t := Int96(stored)
	by, known := shift(t.Unix(), zone)
	if by != 0 {
		putInt96(stored, t.Add(time.Duration(by)*time.Second))
	}
	return known
}
