// Package python carries the source of the Python package, so that a worker can run
// a program under a Python that does not have it, and always has the matching version.
package python

import "embed"

// Source has the package in src/lockstep.
//
//go:embed src/lockstep/*.py src/lockstep/*/*.py
var Source embed.FS
