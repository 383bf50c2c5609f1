package worker

import (
	"context"
	"fmt"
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

func TestAStepCannotHideThatItsUploadWasLost(t *testing.T) {
	out := it.Must(store.Open(t.Context(), t.TempDir()))
	r := roundOf(t, out, control.Start{})
	r.w.Programs = map[string]Program{"": {Step: func(ctx context.Context, r *Round) error {
		file := it.Must(r.Output(ctx, "", 0, ".txt"))
		if err := out.Discard(ctx, it.Must(out.ListStaged(ctx, ""))); err != nil {
			return err
		}
		return &control.Failure{Recovery: control.Fail, Reason: fmt.Sprint("committing: ", file.Close(0))}
	}}}
	if f := control.FailureOf(r.runProgram(), control.Fail); f.Lost == "" || f.Recovery != control.Replace {
		t.Errorf("it is reported as %+v", *f)
	}
}
