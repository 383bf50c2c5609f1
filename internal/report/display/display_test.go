package display

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

// watch shows ten seconds of a job that does a million rows a second.
func watch(t *testing.T, width int) string {
	var out strings.Builder
	synctest.Test(t, func(*testing.T) {
		p := &Progress{out: &out, width: func() int { return width }}
		for second := range int64(11) {
			detail, _ := json.Marshal(report.Progress{
				Round: 2, Label: "probe", Workers: 8, Present: 8, Rows: second * 1e6, Total: 40e6, Replacements: 1, SecondsLeft: 44.5,
			})
			p.Show(event.Event{Kind: event.Progress, Detail: detail})
			time.Sleep(time.Second)
		}
		for range 1000 {
			p.Show(event.Event{Kind: event.Evicted, Rank: 3, Reason: "silent"})
		}
	})
	return out.String()
}

const atTen = "round 2 probe, 10M/40M rows, 1M rows/s, about 45s left, 1 replaced"

func TestALogGetsAFewPlainLines(t *testing.T) {
	log := watch(t, 0)
	if strings.ContainsAny(log, "\r\x1b") || strings.Count(log, "\n") != 3+maxIncidents || !strings.Contains(log, atTen) {
		t.Errorf("the log is\n%s", log)
	}
}

func TestTheBarIsDrawnAgainBelowOtherLines(t *testing.T) {
	if screen := watch(t, 200); !strings.HasSuffix(screen, "replacing rank 3: silent\n█████░░░░░░░░░░░░░░░ "+atTen) {
		t.Errorf("the terminal got %q", screen)
	}
}

func TestTheBarNeverWraps(t *testing.T) {
	screen := watch(t, 30)
	if last := screen[strings.LastIndex(screen, "\n")+1:]; len([]rune(last)) >= 30 {
		t.Errorf("the bar is %q", last)
	}
}

func TestTheSummaryGivesRowsTimeRoutesAndCost(t *testing.T) {
	var out strings.Builder
	Summary(&out, &report.Report{
		RowsOut: 5_400_000_000, Files: 1, WallSeconds: 30, Memory: 8 << 30,
		Usage: report.Usage{Invocations: 1000, GBSeconds: 240_000, StoreWrites: 10_000, StoreReads: 50_000, BytesDirect: 990, BytesRelayed: 10},
	}, "joined")
	for _, want := range []string{"5,400,000,000 rows in 1 file ", "30.00 s", "99.0% direct, 1.0% relayed", "$4.00 on Lambda", "$0.070 in S3"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in\n%s", want, out.String())
		}
	}
}

func TestADiagnosisOfLambdaNamesWhatItLacks(t *testing.T) {
	rank := report.Rank{Sandbox: report.Sandbox{NAT: "cone", FunctionMemory: 2 << 30, Kernel: "5.10.1", KernelLacks: []string{"TCP_RTO_MAX_MS"}}}
	var text strings.Builder
	Diagnosis{Report: &report.Report{Workers: 2, Quota: 10, Ranks: []report.Rank{rank, rank}}, Rate: 40e6, PeakRate: 600e6, OnLambda: true}.Write(&text)
	for _, want := range []string{"Linux 5.10.1 lacks TCP_RTO_MAX_MS, so a packet", "burst of up to 4800", "--link-rate 320mbit", "--memory 2048MiB", "more than 10 workers"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &text)
		}
	}
}
