package joblog

import (
	"cmp"
	"fmt"
	"path"
	"strconv"
	"strings"

	"lockstep/internal/lazy"
	"lockstep/internal/proto/wire"
)

// WorkPrefix begins the keys in an output location that are not output.
const WorkPrefix = "_lockstep/"

// StagedTables begins the keys of tables that were in the submitter's memory.
const StagedTables = WorkPrefix + "tables/"

// Every key below has the job's id in it. So a process that outlives its job
// cannot write over, or add to, what another job keeps in the same location.

// JobPrefix begins the keys of a job's log, checkpoints and report.
func JobPrefix(job wire.Job) string { return WorkPrefix + job.String() + "/" }

// LogPrefix begins the keys of a job's log.
func LogPrefix(job wire.Job) string { return JobPrefix(job) + "log/" }

// Key returns where a job's entry number n is kept.
func Key(job wire.Job, n uint32) string { return fmt.Sprintf("%s%08d.json", LogPrefix(job), n) }

// CopyKey returns where that entry's copy is kept.
func CopyKey(job wire.Job, n uint32) string {
	return fmt.Sprintf("%slog-copy/%08d.json", JobPrefix(job), n)
}

// spareKey returns where a third copy is kept, if one of the two is damaged.
func spareKey(job wire.Job, n uint32) string {
	return strings.TrimSuffix(CopyKey(job, n), "json") + "spare.json"
}

// EntriesPrefix begins the keys of a job's log and of its copy.
func EntriesPrefix(job wire.Job) string { return JobPrefix(job) + "log" }

// BeginsLog reports whether a key is that of a job's first entry, or of its copy.
func BeginsLog(key string) bool { return EntryNumber(JobOf(key), key) == 1 }

// EntryNumber returns the number of a job's entry, or of its copy, and zero for any other key.
func EntryNumber(job wire.Job, key string) (n uint32) {
	if !strings.HasPrefix(key, EntriesPrefix(job)) {
		return 0
	}
	if _, err := fmt.Sscanf(path.Base(key), "%d.json", &n); err != nil || key != Key(job, n) && key != CopyKey(job, n) {
		return 0
	}
	return n
}

// StatePrefix begins the keys of a job's checkpoints.
func StatePrefix(job wire.Job) string { return JobPrefix(job) + "state/" }

// StateKey returns the key of the nth object that a worker saves or puts in an attempt. No other writer can have it,
// not even in a copy of the location. The rank comes first, so that a thousand uploads do not share one prefix's request rate.
func StateKey(job wire.Job, run wire.Run, writer wire.Peer, attempt wire.Attempt, n int64) string {
	return fmt.Sprintf("%s%d/%d.%d-%x-%x-%d", StatePrefix(job), writer.Rank, attempt.Round, attempt.Number, uint64(writer.Incarnation), uint64(run), n)
}

// ExchangeKey returns the key of the nth object in which a worker leaves frames for others.
func ExchangeKey(job wire.Job, run wire.Run, writer wire.Peer, n int64) string {
	return fmt.Sprintf("%s%d/exchange-%x-%x-%d", StatePrefix(job), writer.Rank, uint64(writer.Incarnation), uint64(run), n)
}

// IsExchangeKey reports whether a key below StatePrefix is an ExchangeKey.
func IsExchangeKey(key string) bool { return strings.HasPrefix(path.Base(key), "exchange-") }

// PutSuffix follows the StateKey of an object that belongs to no rank.
const PutSuffix = "-put"

// PutIn returns the attempt in which a job has put such an object. For any other key it is zero.
func PutIn(job wire.Job, key string) wire.Attempt {
	if !strings.HasSuffix(key, PutSuffix) {
		return wire.Attempt{}
	}
	return WrittenIn(job, key)
}

// WrittenIn returns the attempt in one of a job's StateKeys. For any other key it is zero.
func WrittenIn(job wire.Job, key string) (a wire.Attempt) {
	var rank wire.Rank
	if _, err := fmt.Sscanf(key, StatePrefix(job)+"%d/%d.%d-", &rank, &a.Round, &a.Number); err != nil {
		return wire.Attempt{}
	}
	return a
}

// ReportKey returns where a job that has ended keeps its report.
func ReportKey(job wire.Job) string { return JobPrefix(job) + "report.json" }

// ManifestKey returns where a job's _SUCCESS is kept while another job removes its files.
func ManifestKey(job wire.Job) string { return JobPrefix(job) + "manifest.json" }

// OverwrittenKey returns where a job notes that it has no earlier output left to replace.
func OverwrittenKey(job wire.Job) string { return JobPrefix(job) + "overwritten" }

// ReserveKey returns where a job in a directory keeps room for the entry that resumes it.
func ReserveKey(job wire.Job) string { return JobPrefix(job) + "reserve" }

// NoPosition is the position of a file that is in no order.
const NoPosition = -1

// FileKey returns the name of the nth file that a rank writes in an attempt. A
// later attempt has other names, so a withdrawn file can be removed at any time.
// Files that have positions sort by those.
//
// A file in a partition says how deep that lies. Otherwise it could be taken for a file of a
// job whose location is that directory, and the other way round.
func FileKey(job wire.Job, partition string, position int64, rank wire.Rank, attempt wire.Attempt, n int, suffix string) string {
	name, digits := "part-", 1
	if partition != "" {
		name, digits, suffix = partition+"/"+name, 6, fmt.Sprintf("-depth%d.%s", 1+strings.Count(partition, "/"), strings.TrimPrefix(suffix, "."))
	}
	if position >= 0 {
		name += fmt.Sprintf("at%019d-", position)
	}
	if digits == 1 && n > 9 {
		n += 9_000_000 // or the tenth would sort before the second
	}
	name += fmt.Sprintf("%05d-%04d-%0*d-", rank, attempt.Round, digits, n)
	if attempt.Number > 0 {
		name += fmt.Sprintf("%d-", attempt.Number)
	}
	return name + job.String() + suffix
}

const partitionName = `[^/=_.][^/=]*=[^/]*`

// IsPartition reports whether a path is of directories called name=value, none of which is hidden.
var IsPartition = lazy.Compile(`^` + partitionName + `(?:/` + partitionName + `)*$`).MatchString

var jobInKey = lazy.Compile(`^(?:` + WorkPrefix + `([0-9a-f]{16})/|((?:` + partitionName + `/)*)part-(?:at\d+-)?(?:\d+-){3,4}([0-9a-f]{16})(?:-depth(\d+)\.)?([^/]*)$)`)

// JobOf returns the job that a key is named for, or zero if it is none of the above.
func JobOf(key string) (job wire.Job) {
	if m := jobInKey().FindStringSubmatch(key); m != nil && strconv.Itoa(strings.Count(m[2], "/")) == cmp.Or(m[4], "0") {
		_ = job.UnmarshalText([]byte(m[1] + m[3])) // one is empty, and the other 16 digits
	}
	return job
}

// SuffixOf returns the suffix of a FileKey, with one dot before it. For any other key it is "".
func SuffixOf(key string) string {
	if m := jobInKey().FindStringSubmatch(key); m != nil && m[3] != "" {
		return "." + strings.TrimPrefix(m[5], ".")
	}
	return ""
}
