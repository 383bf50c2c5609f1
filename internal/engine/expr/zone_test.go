package expr

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestAnOffsetWhoseMinutesDuckDBDropsIsABadCast(t *testing.T) {
	if x, ok := parseTime("2021-07-01 12:00:00 UTC+05:30", TimestampTZ); ok {
		t.Errorf("it is cast to %d", x)
	}
}

// Go reads ZONEINFO once, so the cast is made in another process.
func TestAMachinesOwnZonesAreNotRead(t *testing.T) {
	const marker = "LOCKSTEP_TEST_HAS_OLD_ZONES"
	if os.Getenv(marker) != "" {
		if x, _ := parseTime("2024-06-15 12:00:00 Iceland", TimestampTZ); x != time.Date(2024, 6, 15, 12, 0, 0, 0, time.UTC).UnixMicro() {
			t.Errorf("noon in Iceland is %v", time.UnixMicro(x).UTC())
		}
		return
	}
	// It has one rule, of six hours.
	zone := "TZif" + string(make([]byte, 35)) + "\x01\x00\x00\x00\x04" + "\x00\x00\x54\x60\x00\x00" + "+06\x00"
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "Iceland"), []byte(zone), 0o600); err != nil {
		t.Fatal(err)
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), marker+"=1", "ZONEINFO="+dir)
	if said, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, said)
	}
}
