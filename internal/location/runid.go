package location

import (
	"cmp"
	"errors"
	"slices"

	"lockstep/internal/joblog"
	"lockstep/internal/report"
	"lockstep/store"
)

// A RunID names a run of a job. Equal commands on equal inputs can still mean different results, since a program may read
// anything. So the caller says which commands are tries at the same result. The id tells nothing else apart: the workers
// of each command have an id of their own, by which they reject those of any other.
type RunID struct {
	Text string `json:"text"`
	// Random says that the command gave none, and Text was drawn for it.
	Random bool `json:"random,omitempty"`
}

// errNeedsRunID is in a refusal that holds even with Overwrite. Otherwise a plain retry would drop the job's saved rounds.
var errNeedsRunID = errors.New("this command gives no --run-id")

// NeededRunID returns the submission's, or "" if its arguments and inputs say all that its result depends on.
func (sub Submission) NeededRunID() string {
	inputs, _ := sub.Inputs() // Without them, no job is begun or found.
	if sub.Pinned && !slices.ContainsFunc(inputs, func(in joblog.Input) bool { return store.Object{Version: in.Version}.HasWeakVersion() }) {
		return ""
	}
	return sub.RunID.Text
}

// checkSameRun refuses a job that has the submission's command and inputs, if it is another run.
func (sub Submission) checkSameRun(f *Found) error {
	if f.Log.Leader == nil {
		return nil
	}
	ours, theirs := sub.NeededRunID(), cmp.Or(f.Log.RunID(), f.Job.String()) // Logs of 0.1.0 and before have none.
	if ours == "" || ours == theirs {
		return nil
	}
	url, flag, why := f.Store.URL(""), report.RunIDFlag(theirs), "the program may read what Lockstep cannot see"
	if sub.Pinned {
		why = "an input has no ETag"
	}
	switch {
	case f.Published:
		return refusal("%s holds the finished job of another run, whose output may be out of date, since %s: "+
			"give %s to report that job. To run it again, choose another output location, or give --overwrite", url, why, flag)
	case sub.RunID.Random:
		return refusal("%s holds an unfinished job, and %w. Only you can tell whether its saved rounds still hold, since %s: "+
			"give %s to resume it, or a new --run-id and --overwrite to begin again", url, errNeedsRunID, why, flag)
	}
	return refusal("%s holds the unfinished job of another run: give %s to resume it. To begin again, choose another output location, or give --overwrite", url, flag)
}
