package worker

import (
	"fmt"
	"testing"

	"lockstep/internal/net/mesh"
	"lockstep/internal/proto/control"
	"lockstep/store"
)

func TestAWorkerTellsAnOutageFromAFault(t *testing.T) {
	r := roundOf(t, nil, control.Start{})
	for err, want := range map[error]control.RecoveryAction{
		meshFailure(fmt.Errorf("%w: refused", mesh.ErrUnregistered)):                         control.Outage,
		r.unlessUploadLost("file", fmt.Errorf("%w: %w", store.ErrSilent, store.ErrNotFound)): control.Outage,
		r.unlessUploadLost("file", store.ErrNotFound):                                        control.Replace,
	} {
		if got := control.FailureOf(err, control.Replace).Recovery; got != want {
			t.Errorf("for %q it asks for %q, not %q", err, got, want)
		}
	}
}
