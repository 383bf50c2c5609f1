package sample

import (
	"testing"

	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/split"
)

func TestALongSplitIsSampledInWindowsAndASmallSampleInOne(t *testing.T) {
	pieces := []scan.Piece{{Span: split.Span{To: 1e6}}, {Span: split.Span{From: 1e6, To: 2e6}}}
	for small, want := range map[bool]int64{false: Windows * WindowRows, true: WindowRows} {
		if parts, _ := sampledParts(pieces, small, 0); scan.Rows(parts) != want {
			t.Errorf("%d rows are read, not %d", scan.Rows(parts), want)
		}
	}
}
