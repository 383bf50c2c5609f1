package workload

import (
	"context"
	"testing"

	"lockstep/store"
)

// occupied refuses to publish, as S3 does when another upload has the name.
type occupied struct{ store.Store }

func (occupied) Publish(context.Context, store.Staged) error { return store.ErrExists }

func TestAReplacementAcceptsTheFilesThatItsPredecessorWrote(t *testing.T) {
	spec := Spec{Out: t.TempDir(), Variants: 10, Samples: 10}
	out, err := store.Open(t.Context(), spec.Out)
	if err == nil {
		err = spec.begin(t.Context(), out)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range []store.Store{out, occupied{out}} {
		if err := spec.write(t.Context(), s, spec.files(), func(int64) {}); err != nil {
			t.Error(err)
		}
	}
}
