package location

import (
	"errors"
	"testing"
	"time"

	"lockstep/store"
)

func TestAnOutputThatIsDatedAfterTheMarkIsReplaced(t *testing.T) {
	ctx := t.Context()
	s, err := store.Open(ctx, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	f := &Found{Owner: &Owner{Store: s}, replaces: &contents{store: s, objects: []store.Object{{Key: SuccessKey}}}}
	err = s.Put(ctx, inUseKey(f.Job))
	time.Sleep(100 * time.Millisecond)
	if err := errors.Join(err, s.Put(ctx, SuccessKey), f.checkReplacesNothingLater(ctx, time.Second)); err != nil {
		t.Error(err)
	}
}
