package annotation

import (
	"encoding/json"
	"time"

	"lockstep/internal/data/columnar"
)

// unitsKey is where an output has the unit of each column of numbers that a query made of durations, such as their mean.
// No Arrow type can say that of a double. It has nanoseconds by the column's name.
const unitsKey = "lockstep.units"

// Counting returns the meaning of numbers that are plain, but may meet a duration in some unit. With 0 they may meet none.
func (c *Column) Counting(unit time.Duration) *Column {
	if unit == c.counted {
		return c
	}
	counting := *c
	counting.counted = unit
	return &counting
}

// Counted returns the unit that Counting was given.
func (c *Column) Counted() time.Duration { return c.counted }

// readUnit keeps one only if all files note it.
func (c *Column) readUnit(w *parsedFooter, name string) {
	if unit := w.units[name]; c.files == 1 {
		c.counted = unit
	} else if unit != c.counted {
		c.counted = 0
	}
}

func noteUnits(metadata map[string]string, types []columnar.Type, columns []*Column) {
	units := map[string]time.Duration{}
	for i, c := range columns {
		if c.counted != 0 {
			units[types[i].Name] = c.counted
		}
	}
	if len(units) > 0 {
		text, _ := json.Marshal(units) // It has only strings and numbers.
		metadata[unitsKey] = string(text)
	}
}
