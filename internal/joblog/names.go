package joblog

import (
	"fmt"
	"regexp"

	"lockstep/internal/proto/wire"
)

// WorkPrefix begins the keys in an output location that are not output.
const WorkPrefix = "_lockstep/"

// Every key below has the job's id in it. So a process that outlives its job
// cannot write over, or add to, what another job keeps in the same location.

// JobPrefix begins the keys of a job's log, checkpoints and report.
func JobPrefix(job wire.Job) string { return WorkPrefix + job.String() + "/" }

// LogPrefix begins the keys of a job's log.
func LogPrefix(job wire.Job) string { return JobPrefix(job) + "log/" }

// Key returns where a job's entry number n is kept.
func Key(job wire.Job, n uint32) string { return fmt.Sprintf("%s%08d.json", LogPrefix(job), n) }

// StatePrefix begins the keys of a job's checkpoints.
func StatePrefix(job wire.Job) string { return JobPrefix(job) + "state/" }

// ReportKey returns where a job that has ended keeps its report.
func ReportKey(job wire.Job) string { return JobPrefix(job) + "report.json" }

// NoPosition is the position of a file that is in no order.
const NoPosition = -1

// FileKey returns the name of the nth file that a rank writes in an attempt. A
// later attempt has other names, so a withdrawn file can be removed at any time.
// Files that have positions sort by those.
func FileKey(job wire.Job, position int64, rank wire.Rank, attempt wire.Attempt, n int, suffix string) string {
	name := "part-"
	if position >= 0 {
		name += fmt.Sprintf("at%019d-", position)
	}
	name += fmt.Sprintf("%05d-%04d-%d-", rank, attempt.Round, n)
	if attempt.Number > 0 {
		name += fmt.Sprintf("%d-", attempt.Number)
	}
	return name + job.String() + suffix
}

var jobInKey = regexp.MustCompile(`^(?:` + WorkPrefix + `([0-9a-f]{16})/|part-(?:at\d+-)?(?:\d+-){3,4}([0-9a-f]{16})[^/]*$)`)

// JobOf returns the job that a key is named for, or zero if it is none of the above.
func JobOf(key string) (job wire.Job) {
	if m := jobInKey.FindStringSubmatch(key); m != nil {
		_ = job.UnmarshalText([]byte(m[1] + m[2])) // one is empty, and the other 16 digits
	}
	return job
}
