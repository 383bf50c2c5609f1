package exec

import (
	"testing"

	"lockstep/join/internal/scan"
	"lockstep/join/internal/spec"
	"lockstep/join/internal/split"
)

func TestALongSplitIsSampledInWindowsAndASmallSampleInOne(t *testing.T) {
	pieces := []scan.Piece{{Span: split.Span{To: 1e6}}, {Span: split.Span{From: 1e6, To: 2e6}}}
	for small, want := range map[bool]int64{false: spec.SampleWindows * spec.WindowRows, true: spec.WindowRows} {
		if parts, _ := sampledParts(&spec.Task{SmallSample: small}, pieces); scan.Rows(parts) != want {
			t.Errorf("%d rows are read, not %d", scan.Rows(parts), want)
		}
	}
}
