//go:build !linux

package request

import "time"

// limitFlight has nothing to do where no worker runs.
func (*Client) limitFlight(int, time.Duration, bool) int { return 0 }

func widen(int, int) {}
