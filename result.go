package lockstep

import (
	"encoding/json"
	"errors"
	"reflect"
	"regexp"
	"strings"

	"lockstep/internal/report"
)

// Status is how a job ended.
type Status string

// The ways that a job ends.
const (
	Succeeded Status = "succeeded"
	Failed    Status = "failed"
	Refused   Status = "refused"
)

// Result describes a job that has ended. Its figures cover the whole job, also
// if that was interrupted and resumed.
type Result struct {
	Status Status `json:"status"`
	// Reason says why the job failed or was refused. It names settings as Go does.
	Reason string `json:"reason"`
	// RunID is the [Job.RunID] that resumes or reports the job. It is empty if the job has not begun, or ignores it.
	RunID string `json:"run_id"`
	// AlreadyFinished is set if the output was committed before this run.
	AlreadyFinished bool `json:"already_finished"`

	// RowsOut, BytesOut and Files count the output.
	RowsOut  int64 `json:"rows_out"`
	BytesOut int64 `json:"bytes_out"`
	Files    int   `json:"files"`

	// Workers is the number of ranks. Spares come on top.
	Workers      int     `json:"workers"`
	Spares       int     `json:"spares"`
	WallSeconds  float64 `json:"wall_seconds"`
	RoundsSaved  int     `json:"rounds_saved"`
	RoundsRedone int     `json:"rounds_redone"`
	// Replacements counts the workers that were replaced. Handovers are those of
	// them that were replaced between rounds, before their lifetime ran out.
	Replacements int `json:"replacements"`
	Handovers    int `json:"handovers"`

	Ranks  []RankResult  `json:"ranks"`
	Rounds []RoundResult `json:"rounds"`
	// Estimate is set by a dry run.
	Estimate *Estimate `json:"estimate"`
	// Notes are those of the program's plans, as encoding/json decodes them. An integer
	// that a float64 would round is a json.Number.
	Notes map[string]any `json:"notes"`

	// Report is the full report, as `--report` writes it and `lockstep report` reads it.
	Report json.RawMessage `json:"-"`
}

// Estimate is what a model expects of a job in which no worker dies.
type Estimate struct {
	Seconds float64 `json:"seconds"`
	Rounds  int     `json:"rounds"`
	// MemoryNeeded is what a worker should have, in bytes.
	MemoryNeeded int64 `json:"memory_needed_bytes"`
	// These are at AWS's list prices. TransferDollars is what data transfer between
	// workers adds, if AWS charges for it, or at the job's TransferPrice if that is set.
	LambdaDollars   float64 `json:"lambda_dollars"`
	S3Dollars       float64 `json:"s3_dollars"`
	TransferDollars float64 `json:"transfer_dollars"`
}

// RankResult is one rank's part in a job.
type RankResult struct {
	ReceivedBytes int64 `json:"received_bytes"`
	RowsOut       int64 `json:"rows_out"`
	PeakRSS       int64 `json:"peak_rss_bytes"`
}

// RoundResult is one saved round.
type RoundResult struct {
	Label    string `json:"label"`
	Attempts int    `json:"attempts"`
}

func newResult(r *report.Report) (result Result, err error) {
	result.Report, err = json.Marshal(r)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(result.Report, &result); err != nil {
		return result, err
	}
	result.Reason, result.Notes = inTermsOfGo(result.Reason), r.Notes // Decoded as they are above, large integers would be rounded.
	switch result.Status {
	case Succeeded:
		return result, nil
	case Refused:
		return result, refusal(result.Reason)
	}
	return result, errors.New(result.Reason)
}

var (
	flagInReason = regexp.MustCompile(`(^|[ (])--([a-z]+(?:-[a-z]+)*)`)
	// fieldsOfFlags has the fields whose names do not follow from their flags'.
	fieldsOfFlags = map[string]string{"relay-count": "Relays", "rounds": "MinRounds", "cloud": "ModelAWS", "nat": "NAT", "run-id": "RunID"}
)

// inTermsOfGo gives the field for each flag that a reason names. A report names flags, since
// it is kept in the store and read by the command, whoever submitted the job.
func inTermsOfGo(reason string) string {
	return flagInReason.ReplaceAllStringFunc(reason, func(match string) string {
		before, flag, _ := strings.Cut(match, "--")
		field, irregular := fieldsOfFlags[flag]
		if !irregular {
			for word := range strings.SplitSeq(flag, "-") {
				field += strings.ToUpper(word[:1]) + word[1:]
			}
		}
		if _, ofJob := reflect.TypeFor[Job]().FieldByName(field); ofJob {
			field = "Job." + field
		}
		return before + field
	})
}

// refusal is an error that matches ErrRefused, and says only its reason.
type refusal string

func (r refusal) Error() string        { return string(r) }
func (r refusal) Is(target error) bool { return target == ErrRefused }
