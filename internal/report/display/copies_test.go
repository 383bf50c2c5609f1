package display

import (
	"encoding/json"
	"strings"
	"testing"

	"lockstep/internal/report"
)

func summaryOf(t *testing.T, text string) string {
	var r report.Report
	if err := json.Unmarshal([]byte(text), &r); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	Summary(&out, &r, "joined")
	return out.String()
}

func TestTheSummarySaysWhatWasDoneTwiceAndWhoWasMissing(t *testing.T) {
	got := summaryOf(t, `{"rounds": [{"round": 1, "finished": [1, 1, 1, 1]}, {"round": 2, "finished": [2, 2, 2, 2], "closed": [3]}],
		"incidents": [{"kind": "death", "round": 1, "rank": 3}],
		"notes": {"second_copies": {"asked": 9, "won": 7, "bytes": 2000000, "rows": 1200, "buckets": 16, "unlisted": 2, "work": [
			{"round": 1, "rank": 2, "what": "answers", "why": "late", "asked": 3},
			{"round": 1, "rank": 3, "what": "answers", "why": "late", "asked": 3},
			{"round": 2, "rank": 0, "what": "share", "why": "late", "rows": 1200},
			{"round": 2, "rank": -1, "what": "rows", "why": "late", "asked": 1},
			{"round": 2, "rank": 3, "what": "share", "why": "closed", "buckets": 16}]}}}`)
	const want = `
  missing   rank 3 had no worker in round 2; at the fewest, 3 of 4 workers finished a round
  twice     9 requests also went to a second rank (2.0 MB), which won 7
            the work of 1,200 rows and 16 buckets was given to other ranks
  why       later than the others: ranks 0 and 2, in rounds 1 and 2
            lost its worker: rank 3, in round 1
            had no worker: rank 3, in round 2
            and 2 more cases
`
	if !strings.Contains(got, want) {
		t.Errorf("the summary is\n%s", got)
	}
}

func TestTheSummaryOfACleanRunOrOfAnotherProgramHasNoSecondCopies(t *testing.T) {
	for _, note := range []string{`null`, `{"asked": 0, "rows": 0}`, `"mine"`, `{"rows": 5, "of": "mine"}`} {
		got := summaryOf(t, `{"notes": {"second_copies": `+note+`}}`)
		if strings.Contains(got, "twice") || strings.Contains(got, "why") || strings.Contains(got, "missing") {
			t.Errorf("with %s the summary is\n%s", note, got)
		}
	}
}

func TestAListOfRanksStaysShort(t *testing.T) {
	for want, ranks := range map[string][]int{
		"rank 3":                             {3, 3},
		"ranks 1, 2, 4 to 6 and 9":           {9, 1, 2, 4, 5, 6},
		"ranks 0, 2, 4, 6, 8, 10 and 3 more": {0, 2, 4, 6, 8, 10, 12, 13, 14},
	} {
		if got := Numbered("rank", ranks); got != want {
			t.Errorf("%v is %q", ranks, got)
		}
	}
}
