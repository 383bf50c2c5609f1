package main

import (
	"encoding/json"
	"strings"
	"testing"

	"lockstep/internal/report"
)

func TestACountThatWasGivenUpIsNotShownAsZero(t *testing.T) {
	var r report.Report
	notes := `{"notes":{"inputs":[{"table":"left"},{"table":"right"}],"unmatched_rows":{"left":0,"right":null}}}`
	if err := json.Unmarshal([]byte(notes), &r); err != nil {
		t.Fatal(err)
	}
	var summary strings.Builder
	summarizeInputs(&summary, &r)
	if left, right, _ := strings.Cut(summary.String(), "\n"); !strings.HasSuffix(left, "0 rows found no partner") || !strings.Contains(right, "not counted") {
		t.Errorf("the summary is\n%s", &summary)
	}
}

func TestAJoinOfTextShowsTheRowsThatItCountedAndNotItsEstimate(t *testing.T) {
	var r report.Report
	notes := `{"notes":{"inputs":[{"table":"left","rows":4000,"rows_estimated":true,"files_read":1}],"passing_rows":{"left":901},"unmatched_rows":{"left":0}}}`
	if err := json.Unmarshal([]byte(notes), &r); err != nil {
		t.Fatal(err)
	}
	var summary strings.Builder
	if summarizeInputs(&summary, &r); !strings.Contains(summary.String(), "took 901 rows from 1 file;") {
		t.Errorf("the summary is\n%s", &summary)
	}
}
