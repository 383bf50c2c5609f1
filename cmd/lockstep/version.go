package main

import (
	"fmt"
	"runtime/debug"
)

// release is the version of the command and of the Python package, whose build reads it here.
const release = "0.3.0"

// version adds to the release the commit that the Go toolchain stamped the executable with, if it did.
func version() string {
	stamps := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			stamps[setting.Key] = setting.Value
		}
	}
	commit := stamps["vcs.revision"]
	switch {
	case commit == "":
		return release
	case stamps["vcs.modified"] == "true":
		return fmt.Sprintf("%s (commit %.12s, modified)", release, commit)
	default:
		return fmt.Sprintf("%s (commit %.12s)", release, commit)
	}
}
