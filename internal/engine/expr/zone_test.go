package expr

import "testing"

func TestATimeOnWhichDuckDBAndTheZonesMayDisagreeIsABadCast(t *testing.T) {
	for _, text := range []string{"2021-07-01 12:00:00 UTC+05:30", "1960-07-01 12:00:00 Europe/Oslo"} {
		if x, ok := parseTime(text, TimestampTZ); ok {
			t.Errorf("%s is cast to %d", text, x)
		}
	}
}
