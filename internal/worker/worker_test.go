package worker

import (
	"context"
	"strings"
	"testing"

	"lockstep/internal/proto/control"
)

func TestAWorkerWithAnotherVersionOfTheProgramRefusesTheJob(t *testing.T) {
	deployed := Program{Version: "1", Step: func(context.Context, *Round) error { return nil }}
	w := &worker{Host: Host{Programs: map[string]Program{"count": deployed}}, settings: &control.Settings{Program: "count", Version: "2"}}
	f := control.FailureOf(w.joinMesh(t.Context()), control.Replace)
	if f.Recovery != control.Refuse || !strings.Contains(f.Reason, "deploy the program again") {
		t.Errorf("it ended with %+v", f)
	}
}
