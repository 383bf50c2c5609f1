package worker

import (
	"testing"

	"lockstep/internal/proto/control"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/store"
)

func TestAnUploadThatIsGoneAsItIsWrittenIsReportedAsLost(t *testing.T) {
	ctx := t.Context()
	out := it.Must(store.Open(ctx, t.TempDir()))
	file := it.Must(roundOf(t, out, control.Start{}).Output(ctx, "", 0, ".txt"))
	if err := out.Discard(ctx, it.Must(out.ListStaged(ctx, ""))); err != nil {
		t.Fatal(err)
	}
	if err := file.Close(0); err == nil || control.FailureOf(err, control.Fail).Lost == "" {
		t.Errorf("closing it gives %v", err)
	}
}
