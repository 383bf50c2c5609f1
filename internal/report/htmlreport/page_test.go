package htmlreport

import (
	"math"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// slowNight has rounds of a second, but for one rank that takes four in round 2.
func slowNight(ranks, rounds int) *report.Report {
	r := &report.Report{Status: report.Succeeded, Workers: ranks, Ranks: make([]report.Rank, ranks)}
	r.Ranks[0].BytesRelayed = 1e6
	for n := 1; n <= rounds; n++ {
		round := report.Round{Round: wire.Round(n), Opened: r.WallSeconds, Finished: slices.Repeat([]float64{r.WallSeconds + 1}, ranks)}
		if n == 2 {
			round.Finished[ranks*3/4] += 3
		}
		round.Saved = slices.Max(round.Finished) + 0.1
		r.Rounds, r.WallSeconds = append(r.Rounds, round), round.Saved
	}
	return r
}

func render(t *testing.T, r *report.Report) string {
	var page strings.Builder
	if err := Write(&page, r); err != nil {
		t.Fatal(err)
	}
	for _, wrong := range []string{"NaN", "Inf", "ZgotmplZ", "<script", "http"} {
		if strings.Contains(page.String(), wrong) {
			t.Errorf("the page has %q in it", wrong)
		}
	}
	return page.String()
}

func TestOneStragglerInThousandsIsNamed(t *testing.T) {
	page := render(t, slowNight(4000, 100))
	if !strings.Contains(page, "rank 3000<td>3.00 s") || !strings.Contains(page, "Waiting for the slowest rank: <b>3.00 s") {
		t.Error("the straggler and its cost are not named")
	}
	if len(page) > 1<<20 {
		t.Errorf("the page has %d bytes", len(page))
	}
}

func TestTheCausesAddUpToTheWallTime(t *testing.T) {
	r := slowNight(8, 3)
	r.WallSeconds += 2
	r.Incidents = []report.Incident{{Kind: report.Death, Round: 2, Rank: 6}}
	var sum float64
	for _, c := range causesOf(r, barriersOf(r)) {
		sum += c.Seconds
	}
	if math.Abs(sum-r.WallSeconds) > 1e-9 {
		t.Errorf("the causes come to %v of %v s", sum, r.WallSeconds)
	}
}

func TestKeysFromTheDataCannotRunAsScript(t *testing.T) {
	r := slowNight(1, 1)
	r.Notes = map[string]any{"heavy_keys": []any{map[string]any{"key": "<script>", "rows": 1200.0}}}
	if page := render(t, r); !strings.Contains(page, "<td>&lt;script&gt;<td>1,200") {
		t.Error("the heavy key is not in a table")
	}
}

func TestARefusalHasAPageToo(t *testing.T) {
	if page := render(t, &report.Report{Status: report.Refused, Reason: "no such column"}); !strings.Contains(page, "no such column") {
		t.Error("the reason is missing")
	}
}

func TestThePageBeginsWithTheInputs(t *testing.T) {
	r := slowNight(1, 1)
	r.Notes = map[string]any{"inputs": []any{map[string]any{"table": "left", "source": "s3://b/variants", "rows": 12.0}}}
	if top, _, _ := strings.Cut(render(t, r), "<h2>"); !strings.Contains(top, "left: <b>s3://b/variants</b> (12 rows)") {
		t.Error("the input is not named")
	}
}

func TestStagesHaveUnitsAndOnlyLongTextMayBreak(t *testing.T) {
	r, source := slowNight(1, 1), "s3://bucket/"+strings.Repeat("long/", 20)
	r.Notes = map[string]any{
		"stages": []any{map[string]any{"stage": "written", "median": 1.5, "last": 2.0}},
		"inputs": []any{map[string]any{"table": "left", "source": source, "rows": 6e9}},
	}
	page := render(t, r)
	for _, want := range []string{"<td>written<td>2.00 s<td>1.50 s", `<td class="long">` + source + "<td>left<td>6,000,000,000"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %s", want)
		}
	}
}

func TestThePageSaysWhatWasDoneTwiceWhyAndWhoWon(t *testing.T) {
	r := slowNight(8, 3)
	r.Rounds[1].Closed = []wire.Rank{6}
	if err := r.Notes.UnmarshalJSON([]byte(`{"second_copies": {"asked": 9, "won": 7, "bytes": 2000, "rows": 1200, "work": [
		{"round": 2, "rank": 6, "what": "answers", "why": "missing", "asked": 7, "won": 7, "winners": [0, 1, 2]},
		{"round": 2, "rank": 6, "what": "share", "why": "closed", "rows": 1200},
		{"round": 3, "rank": 1, "what": "rows", "why": "late", "asked": 2}]}}`)); err != nil {
		t.Fatal(err)
	}
	page := render(t, r)
	for _, want := range []string{
		"7 of 8 workers", "without rank 6<td>", "9 requests also went to a second rank (2.0 kB), which won 7.",
		"<td>2<td>rank 6<td>7 requests to look up keys<td>silent, choked or gone<td>others won 7, among them ranks 0 to 2",
		"<td>2<td>rank 6<td>1,200 rows<td>had no worker<td>given to other ranks",
		"<td>3<td>rank 1<td>2 requests for the rows that it reads<td>later than the others<td>no second rank won",
	} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %s", want)
		}
	}
	if strings.Contains(page, "winners") {
		t.Error("the page has the note as JSON too")
	}
}
