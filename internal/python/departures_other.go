//go:build !linux

package python

// departures knows no names here. Workers need Linux, so they have their own copies of this machine's files.
type departures struct{}

func watchDepartures(map[string]bool) (*departures, error) { return &departures{}, nil }

func (*departures) take() (names map[string]bool, isComplete bool) { return nil, true }

func (*departures) close() {}
