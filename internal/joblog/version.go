package joblog

import (
	"encoding/json"
	"fmt"
	"slices"
)

// version is that of the log's format. Raise it with any change that another
// release would misread. Every version must keep an entry's hash and this number
// where they are, so that an entry of another can be told from a damaged one.
const version = 7

// oldestVersion is the first whose entries mean the same in this one.
const oldestVersion = 4

// ChangeTimesSince is the first version in which an input in a directory is also known by its change time.
const ChangeTimesSince = 5

// revision rises with a release that cannot go on with the jobs of the one before, though it reads their logs.
// Until 1, a plan could keep its state in its notes, and any step could abandon its sends. Until 2, a join's plan had no steps.
// Until 3, a saved round could lack the calls that a dead worker had answered.
const revision = 3

// Resumable reports whether this release can go on with the job.
func (h *History) Resumable() bool {
	return !slices.ContainsFunc(h.Entries, func(e Entry) bool { return e.foreign })
}

// PredatesFormat reports whether a release began the job that cannot read this one's logs.
func (h *History) PredatesFormat() bool { return len(h.Entries) > 0 && h.Entries[0].Format < version }

// versionError is a sound entry of another version.
type versionError int

func (v versionError) Error() string {
	return fmt.Sprintf("its format is version %d, and this release of Lockstep reads version %d: "+
		"use the release that began the job, or another output location", int(v), version)
}

// versioned is an entry as it is hashed.
type versioned struct {
	Version  int `json:"version"`
	Revision int `json:"revision"`
	Entry
}

func decode(body []byte) (Entry, error) {
	var v versioned
	err := json.Unmarshal(body, &v) // It fills in what it can, also when it fails.
	if v.Version < oldestVersion || v.Version > version {
		return Entry{}, versionError(v.Version)
	}
	v.Format, v.foreign = v.Version, v.Revision != revision
	return v.Entry, err
}
