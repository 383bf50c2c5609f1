package coordinator

import (
	"testing"

	"lockstep/internal/limits"
	"lockstep/internal/proto/control"
)

func TestAutoTakesTheFullMeshWhereLinksAreTheLimit(t *testing.T) {
	const function = 625e6 / 8
	for _, test := range []struct {
		ranks, cores int
		rate         int64
		want         control.Topology
	}{
		{32, 32, 0, "full"},
		{1000, 32, 0, "grid"},
		{1000, 32, function, "grid"},
		{200, 32, function / 25, "full"},
		{400, 0, function, "full"},
		{1000, 0, function, "grid"},
		{4000, 0, function, "grid"},
	} {
		c := Config{Settings: control.Settings{Ranks: test.ranks, Limits: limits.Limits{LinkRate: test.rate, SharedCores: test.cores}}}
		if got := c.WithDefaults().Topology; got != test.want {
			t.Errorf("%+v: %s", test, got)
		}
	}
}
