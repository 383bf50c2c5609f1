// Package early turns on package collector's rule as the process starts. Go initialises packages in the order of their
// names, so this comes before most of ours, which would otherwise cause a collection. Only a command may import it.
package early

import "lockstep/internal/collector"

func init() { collector.Pace(true) }
