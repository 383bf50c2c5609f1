package annotation

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/julian"
)

// Spark 2 counted days in the Julian calendar before October 1582, and had other
// offsets for time zones before 1900. Later versions do the same when told to
// "rebase", and say so in the footer. The values are copied as they are, so the
// output must say the same.
const (
	sparkVersionKey = "org.apache.spark.version"
	legacyDatesKey  = "org.apache.spark.legacyDateTime"
	legacyInt96Key  = "org.apache.spark.legacyINT96"
	legacyZoneKey   = "org.apache.spark.timeZone"

	// Before these versions there was only the legacy calendar. Spark too compares them as text.
	firstProlepticDates, firstProlepticInt96 = "3.0.0", "3.1.0"

	// From here on, the calendars agree.
	firstGregorianDay = julian.FirstAgreedDate
	firstAgreedNanos  = julian.FirstAgreedTimestamp * 86400e9

	datesTopic = "the calendar"
	int96Topic = "the calendar of INT96 timestamps"
	zoneTopic  = "the time zone of Spark's LEGACY calendar"

	legacy, proleptic = "Spark's LEGACY one", "the proleptic Gregorian"
)

// readCalendar notes a field's calendar, unless statistics show that it has no
// value old enough for that to matter. Its type has the table's names.
func (c *Column) readCalendar(w *parsedFooter, field int, t columnar.Type) error {
	own, found := w.Schema.Fields[field], assertions{}
	version, bySpark := w.Metadata[sparkVersionKey]
	paths := sync.OnceValue(func() []string { return leafPaths(t, "") })
	state := func(leaf int, topic, key, firstProleptic string, zoned bool) {
		_, marked := w.Metadata[key]
		calendar := proleptic
		if bySpark && (marked || version < firstProleptic) {
			calendar = legacy
		}
		found[topic] = assertion{calendar, c.name, w.URL()}
		c.noteRebased(paths()[leaf-own.First], calendar == legacy)
		if calendar == legacy && zoned {
			found[zoneTopic] = assertion{w.Metadata[legacyZoneKey], c.name, w.URL()}
		}
		c.sparkVersion = max(c.sparkVersion, version)
	}
	for i := own.First; i < own.End; i++ {
		switch leaf := &w.Schema.Leaves[i]; {
		case leaf.Physical == format.Int96 && !w.AllNull(field):
			state(i, int96Topic, legacyInt96Key, firstProlepticInt96, true)
		case leaf.Kind == columnar.Date && w.MayBeBelow(i, firstGregorianDay):
			state(i, datesTopic, legacyDatesKey, firstProlepticDates, false)
		case leaf.Kind == columnar.Timestamp && leaf.UTC && leaf.Unit > 1 && w.MayBeBelow(i, firstAgreedNanos/leaf.Unit):
			state(i, datesTopic, legacyDatesKey, firstProlepticDates, true)
		case leaf.Kind == columnar.Timestamp && w.MayBeBelow(i, firstAgreedNanos/leaf.Unit): // Spark never rebases these.
			c.noteRebased(paths()[i-own.First], false)
		}
	}
	return c.calendar.addAll(found)
}

func (c *Column) noteRebased(path string, is bool) {
	was, known := c.rebased[path]
	c.rebased[path], c.mixedTimes = was || is, c.mixedTimes || known && was != is
}

// ownCalendar takes from a part the legacy calendar of the whole, if none of its own leaves has that.
func (c *Column) ownCalendar() {
	if len(c.rebased) > 0 && !slices.Contains(slices.Collect(maps.Values(c.rebased)), true) {
		c.calendar = maps.Clone(c.calendar)
		maps.DeleteFunc(c.calendar, func(_ string, a assertion) bool { return a.value != proleptic })
	}
}

// readPartition notes that a date in a path is in the proleptic calendar.
func (c *Column) readPartition(p Constant, leaf *columnar.Leaf, url string) {
	if leaf.Kind != columnar.Date {
		return
	}
	if day := p.Value; day != nil && int32(binary.LittleEndian.Uint32(day)) < firstGregorianDay {
		c.calendar[datesTopic] = assertion{proleptic, c.name, url}
	}
}

// calendarMetadata returns the entries that tell Spark the columns' calendar.
func calendarMetadata(columns []*Column) (map[string]string, error) {
	all, version := assertions{}, ""
	for _, c := range columns {
		if err := all.addAll(c.calendar); err != nil {
			return nil, err
		}
		version = max(version, c.sparkVersion)
	}
	metadata := map[string]string{}
	if version == "" {
		return metadata, nil
	}
	// Without a version Spark ignores the rest, and with an old one it assumes the legacy calendar.
	metadata[sparkVersionKey] = max(version, firstProlepticInt96)
	for topic, key := range map[string]string{datesTopic: legacyDatesKey, int96Topic: legacyInt96Key} {
		if all[topic].value == legacy {
			metadata[key] = ""
		}
	}
	if zone := all[zoneTopic].value; zone != "" {
		metadata[legacyZoneKey] = zone
	}
	return metadata, nil
}

// HaveOneCalendar reports whether one footer can state that of all the columns.
func HaveOneCalendar(columns []*Column) bool {
	_, err := calendarMetadata(columns)
	return err == nil
}

// HasLegacyCalendar reports whether some of the column's values are right only for a reader that rebases them.
func (c *Column) HasLegacyCalendar() bool {
	return c.hasCalendar(legacy)
}

// HasProlepticCalendar reports whether some of them are right only for one that does not.
func (c *Column) HasProlepticCalendar() bool { return c.hasCalendar(proleptic) }

func (c *Column) hasCalendar(name string) bool {
	return c.calendar[datesTopic].value == name || c.calendar[int96Topic].value == name
}

// Undated returns the meaning of values like the column's, of which none is so old that the calendar matters.
func (c *Column) Undated() *Column {
	undated := *c
	undated.calendar, undated.anyAge = nil, false
	return &undated
}

// Proleptic returns the meaning of values like the column's that may be old, and are in the calendar of SQL.
func (c *Column) Proleptic() *Column {
	dated := *c
	dated.calendar = assertions{datesTopic: {proleptic, c.name, "the query"}}
	return &dated
}

// OfAnyAge returns the meaning of such values once a query has computed them. They are in the calendar of SQL, and seldom old.
func (c *Column) OfAnyAge() *Column {
	computed := *c
	computed.anyAge = true
	return &computed
}

// IsOfAnyAge reports whether some of the values' meaning came from OfAnyAge.
func (c *Column) IsOfAnyAge() bool { return c.anyAge }

// IsConvertible reports whether even the oldest values can be brought into the calendar of SQL.
func (c *Column) IsConvertible() bool {
	_, zoned := c.calendar[zoneTopic]
	return !zoned || c.LegacyZone() != ""
}

// LegacyZone returns the name of the julian.Zone of the column's legacy timestamps, or "" if they cannot be converted.
func (c *Column) LegacyZone() string {
	noted, zoned := c.calendar[zoneTopic]
	name := cmp.Or(noted.value, "UTC") // Spark 2 noted no zone, and a reader then takes its own.
	if !zoned || c.mixedTimes || julian.Named(name) == nil {
		return ""
	}
	return name
}

// HasLegacyDates reports whether it has the legacy calendar in a part that is no INT96.
func (c *Column) HasLegacyDates() bool { return c.calendar[datesTopic].value == legacy }

// HasLegacyInt96 reports whether it has the legacy calendar only for as long as it is stored as INT96.
func (c *Column) HasLegacyInt96() bool { return c.calendar[int96Topic].value == legacy }

// A Rebasing says which of a column's values are in the legacy calendar. The zero value is for none.
type Rebasing struct {
	// Dates also covers timestamps with a zone, unless they are INT96.
	Dates, Int96 bool
	// Zone is LegacyZone.
	Zone string
}

// Rebasing returns what a reader must do that does not know the legacy calendar.
func (c *Column) Rebasing() Rebasing {
	if !c.HasLegacyCalendar() {
		return Rebasing{}
	}
	return Rebasing{c.HasLegacyDates(), c.HasLegacyInt96(), c.LegacyZone()}
}
