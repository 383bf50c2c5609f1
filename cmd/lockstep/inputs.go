package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"lockstep/internal/engine/cardinality"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
	"lockstep/join"
)

// shownSkips is how many skipped files of a table the summary names.
const shownSkips = 5

// summarizeInputs adds to a join's summary its plan, which files are read and which
// are not, and how many rows found no partner. After a dry run it adds the output's
// columns in place of the last.
func summarizeInputs(w io.Writer, r *report.Report) {
	w = display.Visible(w)
	var notes struct {
		Inputs []struct {
			Table      string
			Rows       int64
			Estimated  bool     `json:"rows_estimated"`
			Pruned     int64    `json:"rows_pruned"`
			Read       int      `json:"files_read"`
			Skipped    int      `json:"files_skipped"`
			NotColumns []string `json:"not_columns"`
		}
		Skipped []struct {
			Table, URL, Reason string
			Files              int
		}
		Schema      []struct{ Name, Type string }
		InPath      []struct{ Name string } `json:"partition_columns"`
		Expected    float64                 `json:"expected_rows"`
		Plan        join.PlanKind
		Reason      string `json:"plan_reason"`
		Codec       string
		CodecReason string            `json:"codec_reason"`
		Unmatched   map[string]*int64 `json:"unmatched_rows"`
		Passing     map[string]int64  `json:"passing_rows"`
		stepNotes
	}
	data, _ := json.Marshal(r.Notes) // they were read from JSON
	if json.Unmarshal(data, &notes) != nil {
		return
	}
	likely, about := "", ""
	if r.DryRun {
		likely, about = "probably ", "about "
	}
	if notes.Plan != "" {
		fmt.Fprintf(w, "  %-8s  %s%s: %s\n", "plan", likely, notes.Plan, notes.Reason)
	}
	if notes.Codec != "" { // An earlier release's report has none.
		fmt.Fprintf(w, "  %-8s  %s%s: %s\n", "codec", likely, notes.Codec, notes.CodecReason)
	}
	if r.DryRun {
		fmt.Fprintf(w, "  %-8s  about %s, by a sample of the keys\n", "rows", cardinality.Spell(notes.Expected))
	}
	notes.print(w, about)
	for _, in := range notes.Inputs {
		files := display.Count(int64(in.Read), "file")
		size := display.Count(in.Rows, "row") + " in " + files
		if in.Estimated {
			size = "about " + cardinality.Spell(float64(in.Rows)) + " rows in " + files
		}
		read := "read " + size
		passing, counted := notes.Passing[in.Table]
		if in.Estimated && counted {
			read = "took " + display.Count(passing, "row") + " from " + files
		}
		if r.DryRun {
			fmt.Fprintf(w, "  %-8s  %s\n", in.Table, size)
		} else if notes.Unmatched == nil {
			fmt.Fprintf(w, "  %-8s  %s\n", in.Table, read)
		} else if unmatched := notes.Unmatched[in.Table]; unmatched == nil {
			fmt.Fprintf(w, "  %-8s  %s; rows without a partner were not counted, since match flags were lost\n", in.Table, read)
		} else {
			fmt.Fprintf(w, "  %-8s  %s; %s found no partner\n", in.Table, read, display.Count(*unmatched, "row"))
		}
		if counted && passing < in.Rows && !in.Estimated {
			fmt.Fprintf(w, "            the filter keeps %s%s, and rules out %s unread\n", about, display.Count(passing, "row"), display.Count(in.Pruned, "row"))
		}
		for _, directory := range in.NotColumns {
			fmt.Fprintf(w, "            %s in its path is not a column: to make it one, give the table as a glob, such as DIRECTORY/*, or in an @FILE\n", directory)
		}
		lines, unnamed := 0, in.Skipped
		for _, s := range notes.Skipped {
			if s.Table == in.Table && lines < shownSkips {
				fmt.Fprintf(w, "            skipped %s: %s\n", s.URL, s.Reason)
				lines, unnamed = lines+1, unnamed-s.Files
			}
		}
		if unnamed > 0 {
			fmt.Fprintf(w, "            skipped %s more: see --report\n", display.Count(int64(unnamed), "file"))
		}
	}
	table, heading := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), "output"
	for _, column := range notes.Schema {
		if slices.ContainsFunc(notes.InPath, func(c struct{ Name string }) bool { return c.Name == column.Name }) {
			column.Type += ", in the path"
		}
		fmt.Fprintf(table, "  %-8s  %s\t%s\n", heading, column.Name, column.Type)
		heading = ""
	}
	table.Flush()
}

// stepNotes are what a job spills, and a dry run's steps.
type stepNotes struct {
	Spilled struct{ Rows, Bytes int64 }
	Ordered bool `json:"order_kept"`
	Steps   []struct {
		Label       string
		Times       int
		Read        int64 `json:"rows_read"`
		Rows, Bytes int64
		Seconds     float64
	}
}

func (n *stepNotes) print(w io.Writer, about string) {
	if n.Spilled.Rows > 0 {
		order := "the output does not keep the order of an input"
		if n.Ordered {
			order = "the output keeps its order"
		}
		fmt.Fprintf(w, "  %-8s  %s%s in %s, for want of memory or of a longer lifetime; %s\n", "spilled", about, display.Count(n.Spilled.Rows, "row"), display.Bytes(n.Spilled.Bytes), order)
	}
	table, heading := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), "steps"
	for _, s := range n.Steps {
		if s.Times > 1 {
			s.Label += fmt.Sprintf(", %d times", s.Times)
		}
		fmt.Fprintf(table, "  %-8s  %s\treads %s\tgives about %s\t%s\t%.1f s\n", heading, s.Label, display.Count(s.Read, "row"), cardinality.Spell(float64(s.Rows)), display.Bytes(s.Bytes), s.Seconds)
		heading = ""
	}
	table.Flush()
}
