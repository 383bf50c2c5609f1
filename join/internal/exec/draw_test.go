package exec

import (
	"testing"

	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/split"
	"lockstep/join/internal/spec"
)

func TestALongSplitIsSampledInWindowsAndASmallSampleInOne(t *testing.T) {
	pieces := []scan.Piece{{Span: split.Span{To: 1e6}}, {Span: split.Span{From: 1e6, To: 2e6}}}
	for small, want := range map[bool]int64{false: spec.SampleWindows * spec.WindowRows, true: spec.WindowRows} {
		if parts, _ := sampledParts(&spec.Task{SmallSample: small}, pieces); scan.Rows(parts) != want {
			t.Errorf("%d rows are read, not %d", scan.Rows(parts), want)
		}
	}
}
