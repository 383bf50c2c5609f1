package location_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/location"
	"lockstep/store"
)

const lifeOfARemoval = 2 * time.Second

// expiringRemovals is MinIO, where a removal that has seen one _SUCCESS takes any other for a while.
type expiringRemovals struct {
	store.Store
	// roundTakes passes when the job stages a file.
	roundTakes time.Duration
	waited     time.Duration
	appeared   time.Time
}

func (s *expiringRemovals) OutlastRemovals(_ context.Context, since time.Time) error {
	left := max(0, lifeOfARemoval-time.Since(since))
	s.waited += left
	time.Sleep(left)
	return nil
}

func (s *expiringRemovals) Stage(ctx context.Context, key string) (store.Upload, error) {
	if strings.HasPrefix(key, "part-") {
		time.Sleep(s.roundTakes)
	}
	return s.Store.Stage(ctx, key)
}

func (s *expiringRemovals) Publish(ctx context.Context, staged store.Staged) error {
	if staged.Key == location.SuccessKey {
		s.appeared = time.Now()
	}
	return s.Store.Publish(ctx, staged)
}

func TestSuccessAppearsOnlyWhenEveryRemovalOfAnEarlierOneHasExpired(t *testing.T) {
	for name, c := range map[string]struct {
		gone, job        string
		overwrite        bool
		roundTakes, wait time.Duration
	}{
		"after an emptying":             {"", "next", false, 0, lifeOfARemoval},
		"after an emptying, a long job": {"", "next", false, lifeOfARemoval, 0},
		"put back":                      {location.SuccessKey, "earlier", false, 0, lifeOfARemoval},
		"after a remover's death":       {location.SuccessKey, "next", true, 0, lifeOfARemoval},
		"overwritten by a long job":     {"nothing", "next", true, lifeOfARemoval, lifeOfARemoval},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, s := t.Context(), &expiringRemovals{Store: newBucket(), roundTakes: c.roundTakes}
				if err := (&process{Store: s.Store}).submit(ctx, submission("earlier", false)); err != nil {
					t.Fatal(err)
				}
				if err := (&process{Store: s.Store}).Delete(ctx, c.gone); err != nil {
					t.Fatal(err)
				}
				gone := time.Now()
				if err := (&process{Store: s}).submit(ctx, submission(c.job, c.overwrite)); err != nil {
					t.Fatal(err)
				}
				if after := s.appeared.Sub(gone); after < lifeOfARemoval || s.waited != c.wait {
					t.Errorf("_SUCCESS appeared after %v, of which the job waited %v and not %v", after, s.waited, c.wait)
				}
			})
		})
	}
}

// losingSuccess loses the first _SUCCESS that is to be published, as when another has come and gone since it was staged.
type losingSuccess struct {
	*expiringRemovals
	lost time.Time
}

func (s *losingSuccess) Publish(ctx context.Context, staged store.Staged) error {
	if staged.Key == location.SuccessKey && s.lost.IsZero() {
		s.lost = time.Now()
		return store.ErrNotFound
	}
	return s.expiringRemovals.Publish(ctx, staged)
}

func TestASuccessThatIsStagedAgainWaitsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &losingSuccess{expiringRemovals: &expiringRemovals{Store: newBucket()}}
		if err := (&process{Store: s}).submit(t.Context(), submission("job", false)); err != nil {
			t.Fatal(err)
		}
		if after := s.appeared.Sub(s.lost); after < lifeOfARemoval {
			t.Errorf("_SUCCESS appeared %v after the first was lost", after)
		}
	})
}
