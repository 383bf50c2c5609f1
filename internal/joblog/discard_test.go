package joblog

import (
	"testing"

	"lockstep/internal/proto/wire"
)

func TestNoJobGoesBackToARoundThatReliesOnDiscardedFiles(t *testing.T) {
	var h History
	for i, key := range []string{"a", "b", "c"} {
		var f File
		f.Key = key
		if h.addRound(SavedRound{Save: &Save{Attempt: wire.Attempt{Round: wire.Round(i + 1)}, Checkpoints: []Checkpoint{{Files: []File{f}}}}}); key == "b" {
			h.discardAfter(0)
		}
	}
	if len(h.Files()) != 1 || len(h.Withdrawn) != 2 || h.MadeIn("b") != 1 || h.MadeIn("c") != 3 {
		t.Errorf("it has the files %v, has withdrawn %v, and goes back to the rounds %d and %d", h.Files(), h.Withdrawn, h.MadeIn("b"), h.MadeIn("c"))
	}
}

func TestTheFilesOfSparedRoundsStay(t *testing.T) {
	var h History
	for i, key := range []string{"a", "b", "c", "d"} {
		var f File
		f.Key = key
		if h.addRound(SavedRound{Save: &Save{Attempt: wire.Attempt{Round: wire.Round(i + 1)}, Checkpoints: []Checkpoint{{Files: []File{f}}}}}); key == "c" {
			h.discardAfter(1)
		}
	}
	if len(h.Files()) != 2 || len(h.Withdrawn) != 2 || h.MadeIn("a") != 1 || h.MadeIn("c") != 2 {
		t.Errorf("it has the files %v, has withdrawn %v, and goes back to the rounds %d and %d", h.Files(), h.Withdrawn, h.MadeIn("a"), h.MadeIn("c"))
	}
}
