package coordinator

import (
	"testing"

	"lockstep/internal/limits"
	"lockstep/internal/proto/control"
)

func TestAutoTakesTheGridForManyRanksAndShortcutsOnlyOnDemand(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Config)
		want   control.Topology
	}{
		"Lambda":               {func(*Config) {}, control.Grid},
		"few ranks":            {func(c *Config) { c.Ranks = 300 }, control.FullMesh},
		"too many ranks":       {func(c *Config) { c.Ranks = 4000 }, control.Grid},
		"small functions":      {func(c *Config) { c.Memory = 1 << 30 }, control.Grid},
		"one machine":          {func(c *Config) { c.SharedCores = 32 }, control.Grid},
		"shortcuts on demand":  {func(c *Config) { c.Topology = control.Hybrid }, control.Hybrid},
		"a launcher":           {func(c *Config) { c.Lambda = false }, control.Grid},
		"through the store":    {func(c *Config) { c.Exchange = control.ViaStore }, control.Grid},
		"the grid is demanded": {func(c *Config) { c.Topology = control.Grid }, control.Grid},
	} {
		var config Config
		config.Ranks, config.Limits = 1000, limits.Limits{Lambda: true, LinkRate: limits.LambdaLinkRate}
		if c.change(&config); config.WithDefaults().Topology != c.want {
			t.Errorf("%s: the topology is %s, not %s", name, config.WithDefaults().Topology, c.want)
		}
	}
}
