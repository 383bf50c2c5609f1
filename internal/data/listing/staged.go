package listing

import (
	"lockstep/internal/joblog"
	"lockstep/internal/lazy"
)

// StagedPrefix is where an output location has the files of tables that were in the submitter's memory.
const StagedPrefix = joblog.StagedTables

// IsStaged reports whether a URL is that of such a file. Its name is a number and the SHA-256 of its bytes.
// So it needs no Version, and is the same input however often it is removed and written again.
var IsStaged = lazy.Compile(`/` + StagedPrefix + `\d{8}-[0-9a-f]{64}$`).MatchString
