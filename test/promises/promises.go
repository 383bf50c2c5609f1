// Package promises judges a job by what was recorded of it: its events, the
// requests that reached its store, and what is in its output location.
// test/PROMISES.md lists the promises, and README.md here the rules.
//
// It shares no code with the system, and has its own types for all that it
// reads. It relies on three orders and no other: that of one process's events,
// that of the log's entries, and that of times within one file, which are
// taken to come from one clock.
package promises

import (
	"fmt"
	"strings"
)

// Rule names one thing that is checked. Its number is the promise's.
type Rule string

// The rules.
const (
	Manifest      Rule = "1 manifest"
	Conservation  Rule = "1 conservation"
	Coverage      Rule = "1 coverage"
	Outcome       Rule = "1 outcome"
	Publication   Rule = "1 publication"
	LogOrder      Rule = "2 log"
	Fence         Rule = "2 fence"
	Durability    Rule = "2 durability"
	Resumption    Rule = "2 resumption"
	Milestone     Rule = "2 milestone"
	Barrier       Rule = "3 barrier"
	ReadAhead     Rule = "3 read-ahead"
	Staleness     Rule = "4 staleness"
	SingleHolder  Rule = "4 holder"
	EveryRankHere Rule = "5 every rank"
)

// Rules lists every rule.
var Rules = []Rule{
	Manifest, Conservation, Coverage, Outcome, Publication, LogOrder, Fence, Durability,
	Resumption, Milestone, Barrier, ReadAhead, Staleness, SingleHolder, EveryRankHere,
}

// Record is all that is known of one job, over all the commands that ran it.
type Record struct {
	// Events and Requests hold one slice for each file, in the file's order.
	Events   [][]Event
	Requests [][]Request
	// Output is the job's output location, and Prefix the same as the start of
	// a request's key, ending in a slash.
	Output Location
	Prefix string
	// InputRows, if not nil, has the length of each input file, by its URL.
	InputRows map[string]int64
	// Lossy says that events may be missing, as when their collector was killed.
	// What is there must still agree.
	// Off, since it checks less. Turn it on only for such a run.
	Lossy bool
	// Damaged has the keys of the checkpoints and files that the store is known to
	// have lost or damaged. Nothing else excuses going back on a saved round.
	Damaged map[string]bool
	// Replaced has the files of an earlier job's output, which this one overwrites.
	Replaced []string
	// SkipHashes spares reading the output's files.
	// Off, since it checks less. Turn it on if the output is too large to read.
	SkipHashes bool
}

// Violation is a broken promise.
type Violation struct {
	Rule Rule
	What string
}

// Verdict is what Judge found.
type Verdict struct {
	Violations []Violation
	// Checked counts the facts that each rule looked at, which tells a promise
	// that was kept from one of which nothing was recorded.
	Checked map[Rule]int
	// Unwitnessed counts the facts for which a lossy record had no event.
	Unwitnessed int
	// Published is set if there is a _SUCCESS, and Rows is its count.
	Published bool
	Rows      int64
	// Labels has the label of each round in the log, from round 1, and Saved
	// says how many of them are saved.
	Labels []string
	Saved  int
	// Left has the ranks that left their rows in those.
	Left []Leaving
	// Away has the ranks that were given no work in one of those.
	Away []int
	// Outlived has a line for each seal with files that counts although its worker was gone when the round was saved.
	Outlived []Leaving
	// Prefixes counts the output's files that are only the beginning of what their worker may have written.
	Prefixes int
	// Told has those in which keys were sent again, for match flags that were lost.
	Told []int
	// Unread counts the rows that a committed job spooled, and gave to no later step. That is right
	// past a limit, or if the other side of a join has no rows in their part. The record does not show either.
	Unread int64
}

// Err returns the first few violations as an error, or nil.
func (v *Verdict) Err() error {
	const shown = 20
	if len(v.Violations) == 0 {
		return nil
	}
	var text strings.Builder
	for _, broken := range v.Violations[:min(shown, len(v.Violations))] {
		fmt.Fprintf(&text, "\n  promise %s: %s", broken.Rule, broken.What)
	}
	return fmt.Errorf("%d violations:%s", len(v.Violations), &text)
}

func (v *Verdict) String() string {
	var text strings.Builder
	for _, rule := range Rules {
		fmt.Fprintf(&text, "promise %-16s %8d checked\n", rule, v.Checked[rule])
	}
	fmt.Fprintf(&text, "%d rounds saved, published: %t, %d rows, %d facts unwitnessed, %d violations",
		v.Saved, v.Published, v.Rows, v.Unwitnessed, len(v.Violations))
	return text.String()
}

type judge struct {
	Record
	Verdict
	jobKeys
	objects map[string]int64
	log     history
	seen    eventIndex
	shares  map[int][]share // by round, if the job is a join
}

// Judge checks a record. An error means that it could not be read.
func Judge(r Record) (*Verdict, error) {
	j := &judge{Record: r, Verdict: Verdict{Checked: map[Rule]int{}}}
	var err error
	j.objects, err = r.Output.List()
	if err != nil {
		return nil, err
	}
	if err := j.readClaim(); err != nil {
		return nil, err
	}
	if err := j.readLog(); err != nil {
		return nil, err
	}
	if err := j.checkOutput(); err != nil {
		return nil, err
	}
	j.checkCoverage()
	j.checkEvents()
	j.checkRequests()
	return &j.Verdict, nil
}

// require notes a violation unless ok, and returns ok.
func (j *judge) require(rule Rule, ok bool, format string, args ...any) bool {
	j.Checked[rule]++
	if !ok {
		j.Violations = append(j.Violations, Violation{rule, fmt.Sprintf(format, args...)})
	}
	return ok
}

// witness is require for the presence of another process's event.
func (j *judge) witness(rule Rule, found bool, format string, args ...any) bool {
	switch {
	case len(j.Events) == 0:
	case !found && j.Lossy:
		j.Unwitnessed++
	default:
		j.require(rule, found, format, args...)
	}
	return found
}
