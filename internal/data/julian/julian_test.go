package julian

import (
	"testing"
	"time"
)

func TestAZoneHasItsOwnDaysAndOffsets(t *testing.T) {
	for _, c := range [][3]string{
		{"UTC", "1582-10-14 23:59:59", "1582-10-04 23:59:59"},
		{"Z", "1582-10-15 00:00:00", "1582-10-15 00:00:00"},
		{"+09:00", "1582-10-14 14:59:59", "1582-10-04 14:59:59"},
		{"GMT+09:00", "1582-10-14 15:00:00", "1582-10-14 15:00:00"},
		{"America/Los_Angeles", "0000-12-30 08:00:00", "0001-01-01 07:52:58"},
		{"US/Pacific", "1883-11-18 19:59:59", "1883-11-18 19:52:57"},
		{"US/Pacific", "1883-11-18 20:00:00", "1883-11-18 20:00:00"},
		{"Asia/Manila", "1800-01-01 00:00:00", "1800-01-01 23:56:00"},
	} {
		stored, err := time.Parse(time.DateTime, c[1])
		if got := time.Unix(Named(c[0]).Second(stored.Unix()), 0).UTC().Format(time.DateTime); err != nil || got != c[2] {
			t.Errorf("%q gives %s: %v", c, got, err)
		}
	}
	if Named("") != nil || Named("Asia/Unknown") != nil {
		t.Error("an unknown zone is guessed")
	}
}
