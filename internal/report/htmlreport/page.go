// Package htmlreport turns a job's report into one page that answers "why was
// it slow?". The page has no scripts and loads nothing.
package htmlreport

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
)

//go:embed page.html
var source string

func page() *template.Template {
	return template.Must(template.New("page").Funcs(template.FuncMap{
		"bytes":   display.Bytes,
		"routes":  display.Routes,
		"count":   func(n int, noun string) string { return display.Count(int64(n), noun) },
		"count64": display.Count,
		"seconds": seconds,
		"ranks":   func(ranks []wire.Rank) string { return display.Numbered("rank", ranks) },
		"px":      func(x float64) string { return fmt.Sprintf("%.1f", x) },
	}).Parse(source))
}

func seconds(s float64) string { return fmt.Sprintf("%.2f s", s) }

// maxRows bounds every table that the report does not. Each lists what matters most first.
const maxRows = 25

// Write writes the page for r.
func Write(w io.Writer, r *report.Report) error {
	barriers := barriersOf(r)
	cost := r.Cost()
	return page().Execute(w, map[string]any{
		"Report":    r,
		"Cost":      display.Dollars(cost.Dollars()),
		"Inputs":    inputsOf(r),
		"Causes":    causesOf(r, barriers),
		"Timeline":  timelineOf(r),
		"Barriers":  worst(barriers),
		"Missing":   display.Missing(r),
		"Copies":    display.CopiesOf(r),
		"Traffic":   trafficOf(r),
		"Incidents": r.Incidents[:min(len(r.Incidents), maxRows)],
		"Notes":     notesOf(r),
	})
}

// barrier is the end of one round.
type barrier struct {
	report.Round
	Length  float64
	Typical float64 // how long the median rank took
	Last    int     // the rank that finished last
	Delay   float64 // by how much it trailed the median
	Saving  float64 // from then until the round was saved
	Why     string  // what happened to it in this round
}

func barriersOf(r *report.Report) []barrier {
	var barriers []barrier
	for _, round := range r.Rounds {
		if len(round.Finished) == 0 {
			continue
		}
		sorted := slices.Sorted(slices.Values(round.Finished))
		median, latest := sorted[(len(sorted)-1)/2], sorted[len(sorted)-1]
		b := barrier{
			Round: round, Length: round.Saved - round.Opened, Typical: max(median-round.Opened, 0),
			Last: slices.Index(round.Finished, latest), Delay: latest - median, Saving: max(round.Saved-latest, 0),
		}
		b.Why = explain(r, b)
		barriers = append(barriers, b)
	}
	return barriers
}

// explain returns the incident that delayed a barrier: one of its last rank, or else any
// death, since every rank waits for the batches of a replacement.
func explain(r *report.Report, b barrier) string {
	var deaths int64
	for _, i := range r.Incidents {
		if i.Round != b.Round.Round || i.Kind != report.Death {
			continue
		}
		if int(i.Rank) == b.Last {
			return "it lost its worker: " + i.Reason
		}
		deaths++
	}
	if deaths > 0 {
		return display.Count(deaths, "other worker") + " died in this round"
	}
	return ""
}

// worst returns the barriers with the longest delays, in the order of rounds.
func worst(barriers []barrier) []barrier {
	kept := slices.SortedFunc(slices.Values(barriers), func(a, b barrier) int { return cmp.Compare(b.Delay, a.Delay) })
	kept = kept[:min(len(kept), maxRows)]
	slices.SortFunc(kept, func(a, b barrier) int { return cmp.Compare(a.Opened, b.Opened) })
	return kept
}

// timeSpent is one part of the job's time.
type timeSpent struct {
	Name, Class      string
	Seconds, Percent float64
}

// causesOf divides the job's time by what it was spent on. A round in which a
// worker died is listed apart, because the death delays the median rank too.
func causesOf(r *report.Report, barriers []barrier) []timeSpent {
	var work, recovery, waiting, saving float64
	for _, b := range barriers {
		if b.Why != "" {
			recovery += b.Typical + b.Delay
		} else {
			work, waiting = work+b.Typical, waiting+b.Delay
		}
		saving += b.Saving
	}
	var start float64
	if len(barriers) > 0 {
		// The others start, and all link up, while the first are at work.
		start = barriers[0].Opened
	}
	accounted := start + work + recovery + waiting + saving + r.PublishSeconds
	total := max(r.WallSeconds, accounted)
	causes := slices.DeleteFunc([]timeSpent{
		{Name: "Planning, and starting the first worker", Class: "idle", Seconds: start},
		{Name: "The median rank at work", Class: "work", Seconds: work},
		{Name: "Waiting for the slowest rank", Class: "late", Seconds: waiting},
		{Name: "Rounds in which a worker died", Class: "death", Seconds: recovery},
		{Name: "Saving rounds and publishing", Class: "saving", Seconds: saving + r.PublishSeconds},
		{Name: "Outside saved rounds: platform, planning, lost attempts", Class: "other", Seconds: total - accounted},
	}, func(c timeSpent) bool { return c.Seconds <= 0 })
	for i := range causes {
		causes[i].Percent = 100 * causes[i].Seconds / total
	}
	return causes
}
