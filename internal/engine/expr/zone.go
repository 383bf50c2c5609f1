package expr

import (
	"cmp"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // A function's machine may have no zones.

	"lockstep/internal/lazy"
)

// shortZones are the names that DuckDB takes from ICU, and that the IANA database lacks.
var shortZones = map[string]string{
	"ACT": "Australia/Darwin", "AET": "Australia/Sydney", "AGT": "America/Buenos_Aires", "ART": "Africa/Cairo", "AST": "America/Anchorage",
	"BET": "America/Sao_Paulo", "BST": "Asia/Dhaka", "CAT": "Africa/Maputo", "CNT": "America/St_Johns", "CST": "America/Chicago",
	"CTT": "Asia/Shanghai", "EAT": "Africa/Nairobi", "ECT": "Europe/Paris", "IET": "America/Indianapolis", "IST": "Asia/Kolkata", //nolint:misspell // a zone's name
	"JST": "Asia/Tokyo", "MIT": "Pacific/Apia", "NET": "Asia/Yerevan", "NST": "Pacific/Auckland", "PLT": "Asia/Karachi",
	"PNT": "America/Phoenix", "PRT": "America/Puerto_Rico", "PST": "America/Los_Angeles", "SST": "Pacific/Guadalcanal", "VST": "Asia/Ho_Chi_Minh",
}

var (
	offsetZone = lazy.Compile(`^(?i:UTC|GMT)([-+])(\d\d?)(?::?(\d\d))?$`)
	zoneWord   = lazy.Compile(`[a-z]+`)
	zones      sync.Map // those that have been found, by name
)

// namedZone returns nil if there is none of that name.
func namedZone(name string) *time.Location {
	if zone, ok := zones.Load(name); ok {
		return zone.(*time.Location)
	}
	if parts := offsetZone().FindStringSubmatch(name); parts != nil {
		if strings.EqualFold(name[:3], "UTC") && parts[3] > "00" { // DuckDB drops these minutes. Neither answer would be right.
			return nil
		}
		return time.FixedZone(name, offsetSeconds(parts[1], parts[2], parts[3], ""))
	}
	upper := strings.ToUpper(name)
	titled := zoneWord().ReplaceAllStringFunc(strings.ToLower(name), func(word string) string { return strings.ToUpper(word[:1]) + word[1:] })
	for _, spelled := range []string{cmp.Or(shortZones[upper], upper), name, titled} {
		if zone, err := time.LoadLocation(spelled); err == nil && !strings.HasPrefix(upper, "LOCAL") { // That would be the worker's own.
			zones.Store(strings.Clone(name), zone)
			return zone
		}
	}
	return nil
}

// isAgreed reports whether all databases have the same rules for a zone at some time. Before 1970 they differ
// by design, so a worker's own could give another answer than DuckDB, or than another worker.
func isAgreed(zone *time.Location, t time.Time) bool {
	from, to := t.In(zone).ZoneBounds()
	return t.Year() >= 1970 || from.IsZero() && to.IsZero()
}

// offsetSeconds takes the parts of an offset from UTC, of which any may be empty.
func offsetSeconds(sign, hours, minutes, seconds string) (sum int) {
	for _, digits := range []string{hours, minutes, seconds} {
		n, _ := strconv.Atoi(sign + digits)
		sum = 60*sum + n
	}
	return sum
}

// offsetAt returns a zone's offset when its clocks show what those of UTC do at wall. A time that
// they show twice is the later one, and one that they skip has the offset from before, which time.Date does not promise.
func offsetAt(zone *time.Location, wall time.Time) int {
	at := func(seconds int) int {
		_, offset := wall.Add(time.Duration(seconds) * time.Second).In(zone).Zone()
		return offset
	}
	if after := at(secondsInDay); at(-after) == after {
		return after
	}
	return at(-secondsInDay)
}
