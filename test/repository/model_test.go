package repository_test

import (
	"os/exec"
	"testing"
)

func TestTheOverlayOfTheModelApplies(t *testing.T) {
	if printed, err := exec.Command("go", "run", "./bench/dilate", ".", t.TempDir()).CombinedOutput(); err != nil {
		t.Errorf("%s", printed)
	}
}
