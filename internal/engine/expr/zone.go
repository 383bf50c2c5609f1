package expr

import (
	"archive/zip"
	"cmp"
	_ "embed"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"lockstep/internal/lazy"
)

// zoneFiles is IANA's database of zones 2026f, which is in the public domain: the files under tzdata/zoneinfo in version 2026.6 of
// Python's package tzdata. A machine's own is never read, since the workers of one job could then disagree. Go's copy is older,
// and differs from DuckDB's before 1970. TestEveryZoneHasDuckDBsOffsets tells when a newer DuckDB needs newer files.
//
//go:embed zones.zip
var zoneFiles string

// zoneLoaders has one for each zone, by its name in upper case.
var zoneLoaders = sync.OnceValue(func() map[string]func() *time.Location {
	loaders := map[string]func() *time.Location{}
	for _, file := range must(zip.NewReader(strings.NewReader(zoneFiles), int64(len(zoneFiles)))).File {
		loaders[strings.ToUpper(file.Name)] = sync.OnceValue(func() *time.Location {
			return must(time.LoadLocationFromTZData(file.Name, must(io.ReadAll(must(file.Open())))))
		})
	}
	return loaders
})

// shortZones are the names that DuckDB takes from ICU, and that the IANA database lacks.
var shortZones = map[string]string{
	"ACT": "Australia/Darwin", "AET": "Australia/Sydney", "AGT": "America/Buenos_Aires", "ART": "Africa/Cairo", "AST": "America/Anchorage",
	"BET": "America/Sao_Paulo", "BST": "Asia/Dhaka", "CAT": "Africa/Maputo", "CNT": "America/St_Johns", "CST": "America/Chicago",
	"CTT": "Asia/Shanghai", "EAT": "Africa/Nairobi", "ECT": "Europe/Paris", "IET": "America/Indianapolis", "IST": "Asia/Kolkata", //nolint:misspell // a zone's name
	"JST": "Asia/Tokyo", "MIT": "Pacific/Apia", "NET": "Asia/Yerevan", "NST": "Pacific/Auckland", "PLT": "Asia/Karachi",
	"PNT": "America/Phoenix", "PRT": "America/Puerto_Rico", "PST": "America/Los_Angeles", "SST": "Pacific/Guadalcanal", "VST": "Asia/Ho_Chi_Minh",
	"CANADA/EAST-SASKATCHEWAN": "America/Regina", "US/PACIFIC-NEW": "America/Los_Angeles",
}

var offsetZone = lazy.Compile(`^(?i:UTC|GMT)([-+])(\d\d?)(?::?(\d\d))?$`)

// namedZone returns nil if there is none of that name, in any case of its letters.
func namedZone(name string) *time.Location {
	if parts := offsetZone().FindStringSubmatch(name); parts != nil {
		if strings.EqualFold(name[:3], "UTC") && parts[3] > "00" { // DuckDB drops these minutes. Neither answer would be right.
			return nil
		}
		return time.FixedZone(name, offsetSeconds(parts[1], parts[2], parts[3], ""))
	}
	name = strings.ToUpper(name)
	if load := zoneLoaders()[strings.ToUpper(cmp.Or(shortZones[name], name))]; load != nil {
		return load()
	}
	return nil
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
