package coordinator

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// The coordinator published _SUCCESS just after the location was emptied, and died.
func TestWhoeverFollowsACoordinatorTakesBackASuccessThatStandsAlone(t *testing.T) {
	authority, err := identity.NewAuthority(identity.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	for name, follow := range map[string]func(out string){
		"a takeover": func(out string) {
			c := &Coordinator{Config: Config{Settings: control.Settings{Out: out, Ranks: 1}, Takeover: true, Job: 1}}
			_, _ = c.prepare(t.Context(), func(wire.Job) {})
		},
		"a standby": func(out string) { _, _ = Standby(t.Context(), out, 1, authority) },
	} {
		success := filepath.Join(t.TempDir(), "_SUCCESS")
		manifest := `{"job": "0000000000000001", "files": [{"name": "part-00000-0001-0-0000000000000001.parquet"}]}`
		if err := os.WriteFile(success, []byte(manifest), 0o666); err != nil {
			t.Fatal(err)
		}
		follow(filepath.Dir(success))
		if _, err := os.Stat(success); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s has left it", name)
		}
	}
}
