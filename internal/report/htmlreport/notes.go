package htmlreport

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"lockstep/internal/report"
	"lockstep/internal/report/display"
)

// programNote is something that the program put in the report, such as the join's
// heavy keys. A list of objects becomes a table, and anything else a line.
type programNote struct {
	Title   string
	Text    string
	Columns []string
	Rows    [][]string
	More    int // rows left out
}

func notesOf(r *report.Report) []programNote {
	var notes []programNote
	for _, name := range slices.Sorted(maps.Keys(r.Notes)) {
		if name == display.CopiesNote && display.CopiesOf(r) != nil {
			continue // It has its own section.
		}
		n := programNote{Title: words(name)}
		format := cell
		if name == "stages" {
			n.Text, format = "How long into the last round half of the ranks, nine in ten and all had ended each stage.", secondsCell
		}
		if list, ok := r.Notes[name].([]any); !ok || !n.tabulate(list, format) {
			n.Text = cell(r.Notes[name])
		}
		notes = append(notes, n)
	}
	return notes
}

// input is a table that the job read.
type input struct {
	Table, Source string
	Rows          int64
}

// inputsOf returns what the note "inputs" names, if the program wrote one as the join does.
func inputsOf(r *report.Report) (inputs []input) {
	note, _ := json.Marshal(r.Notes["inputs"]) // it was read from JSON
	if json.Unmarshal(note, &inputs) != nil {
		return nil
	}
	return slices.DeleteFunc(inputs, func(in input) bool { return in.Source == "" })
}

func (n *programNote) tabulate(list []any, format func(any) string) bool {
	var objects []map[string]any
	fields := map[string]any{}
	for _, item := range list {
		object, ok := item.(map[string]any)
		if !ok {
			return false
		}
		objects = append(objects, object)
		maps.Copy(fields, object)
	}
	shown := min(len(objects), maxRows)
	n.Rows, n.More = make([][]string, shown), len(objects)-shown
	// What a row is about comes before its figures.
	var names, figures []string
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		if _, isNumber := fields[field].(float64); isNumber {
			figures = append(figures, field)
		} else {
			names = append(names, field)
		}
	}
	for _, field := range append(names, figures...) {
		n.Columns = append(n.Columns, words(field))
		for i := range n.Rows {
			n.Rows[i] = append(n.Rows[i], format(objects[i][field]))
		}
	}
	return shown > 0
}

func words(name string) string { return strings.ReplaceAll(name, "_", " ") }

func secondsCell(value any) string {
	if s, ok := value.(float64); ok {
		return seconds(s)
	}
	return cell(value)
}

func cell(value any) string {
	switch value := value.(type) {
	case nil:
		return "none"
	case string:
		return value
	case float64:
		if value == math.Trunc(value) {
			return humanize.Commaf(value)
		}
		return humanize.FtoaWithDigits(value, 4)
	default:
		text, _ := json.Marshal(value) // it was read from JSON
		return string(text)
	}
}
