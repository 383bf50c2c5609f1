package location_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/report"
	"lockstep/store"
)

// backUp returns a function that puts the present output in the place of whatever output there is then. It must stay from then on.
func (w *world) backUp() (restore func()) {
	keys, backup := append(w.keys("part-"), location.SuccessKey), map[string][]byte{}
	for _, key := range keys {
		backup[key], _ = w.store.Get(w.Context(), key)
	}
	var versions []*version
	b, isModel := w.store.(*bucket)
	if isModel {
		for _, key := range keys {
			versions = append(versions, b.objects[key])
		}
	}
	return func() {
		_ = w.store.Remove(w.Context(), append(w.keys("part-"), location.SuccessKey))
		for i, key := range keys {
			if _ = w.store.Put(w.Context(), key, backup[key]); isModel {
				b.objects[key] = versions[i] // A copy has the same ETag.
			}
		}
		w.also = func() {
			if there := w.keys(""); slices.ContainsFunc(keys, func(key string) bool { return !slices.Contains(there, key) }) {
				w.violate("of the restored output, %v is left", there)
			}
		}
	}
}

func TestAnOverwriteThatIsPausedAtAnyStepRemovesNothingOfARestoredOutput(t *testing.T) {
	for name, b := range map[string]backend{"S3": modelOfS3, "MinIO": modelOfMinIO, "directory": realDirectory} {
		for _, next := range []string{"mistake", "another"} {
			t.Run(name+"/"+next, func(t *testing.T) {
				t.Parallel()
				for steps, isPaused := 0, true; isPaused; steps++ {
					simulate(t, b, uint64(steps), func(w *world) {
						w.finish("earlier", false)
						restore := w.backUp()
						first := w.untilCommit("mistake", true)
						first.steps, first.slow = steps, ""
						w.run()
						isPaused = !first.done
						again := w.submit(next, next == "another", forever)
						if w.run(); !again.done || again.err != nil {
							w.violate("the next command has not succeeded: %v", again.err)
						}
						restore()
					})
				}
			})
		}
	}
}

// blind ignores the condition of a removal, as MinIO does.
type blind struct{ store.Store }

func (s blind) RemoveVersion(ctx context.Context, o store.Object) error {
	return s.Remove(ctx, []string{o.Key})
}

func TestALateRemovalSparesTheNextSuccessHoweverTheEarlierOneWent(t *testing.T) {
	for name, then := range map[string]func(*world) *process{
		"overwritten": func(w *world) *process { return w.finish("next", true) },
		"emptied":     func(w *world) *process { w.empty(); return w.finish("next", false) },
		"resumed":     func(w *world) *process { w.drop(location.SuccessKey); return w.finish("old", false) },
		"dropped":     func(w *world) *process { w.drop(location.SuccessKey); return w.finish("next", true) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, modelOfMinIO, 0, func(w *world) {
				w.finish("earlier", false)
				old := w.submit("old", true, forever)
				old.slow = "remove-version"
				w.run()
				old.Store = blind{w.store}
				last := then(w)
				w.wakeAll()
				if w.run(); !w.succeeded(last) {
					w.violate("a job that has finished has lost its _SUCCESS")
				}
			})
		})
	}
}

func TestAJobThatIsRunAgainClosesTheFencesBeforeItPutsSuccessBack(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		w.finish("job", false)
		err := w.store.WithFence(w.Context(), func(ctx context.Context) error {
			w.drop(location.SuccessKey)
			again := w.finish("job", false)
			if _ = w.store.Remove(ctx, []string{location.SuccessKey}); !w.succeeded(again) {
				w.violate("a late removal has taken it")
			}
			return nil
		})
		if err != nil {
			w.Error(err)
		}
	})
}

func TestASuccessThatIsStagedAgainIsFencedAgain(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		p := w.submit("job", false, forever)
		p.slow = "publish _SUCCESS"
		w.run()
		_ = w.store.WithFence(w.Context(), func(ctx context.Context) error {
			_ = store.DiscardUnder(w.Context(), w.store, location.SuccessKey) // as when another has come and gone
			w.wakeAll()
			w.run()
			if _ = w.store.Remove(ctx, []string{location.SuccessKey}); !w.succeeded(p) {
				w.violate("a late removal has taken it, or the job has failed: %v", p.err)
			}
			return nil
		})
	})
}

func TestASuccessorTakesBackASuccessOverALostFileUnlessTheJobHasReported(t *testing.T) {
	for _, hasReported := range []bool{false, true} {
		simulate(t, modelOfS3, 0, func(w *world) {
			first := w.finish("job", false)
			if w.drop(joblog.ReportKey(first.job)); hasReported {
				owner, _ := location.ReadOwner(w.Context(), w.store)
				_ = owner.WriteReport(w.Context(), &report.Report{Status: report.Succeeded})
			}
			lost := w.keys("part-")[0]
			w.drop(lost)
			_, err := location.Continue(w.Context(), w.store, first.job)
			if !strings.Contains(fmt.Sprint(err), lost) || w.succeeded(first) != hasReported {
				w.violate("the successor has found %v, and left %q", err, w.keys(""))
			}
			w.drop(location.SuccessKey)
			if again := w.finish("job", false); again.job != first.job {
				w.violate("its command has not made the file again")
			}
		})
	}
}

func TestABucketThatProtectsAFolderOrAKindOfFileKeepsTheEarlierOutput(t *testing.T) {
	for _, protected := range []string{".parquet", "/part-", "day=1/", "day=2/"} {
		t.Run(protected, func(t *testing.T) {
			simulate(t, modelOfS3, 0, func(w *world) {
				earlier := w.submit("earlier", false, 0)
				w.run()
				earlier.partitions, earlier.steps = [ranks]string{"day=1", "day=2"}, forever
				w.run()
				p := w.untilCommit("job", true)
				p.Store = refusing(w.store, "remove", protected)
				w.wakeAll()
				if w.run(); p.err == nil || !w.succeeded(earlier) {
					w.violate("it ends with %v, and leaves %q", p.err, w.keys(""))
				}
				if again := w.finish("job", true); again.job != p.job || w.commits != 2 {
					w.violate("its command has not finished it")
				}
			})
		})
	}
}

func TestABucketThatProtectsASingleFileKeepsTheEarlierOutput(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		earlier := w.finish("earlier", false)
		p := w.untilCommit("job", true)
		p.Store = trying{refusing(w.store, "remove", w.keys("part-")[1]).(meddling)}
		w.wakeAll()
		if w.run(); !errors.Is(p.err, errExpired) || !w.succeeded(earlier) {
			w.violate("it ends with %v, and leaves %q", p.err, w.keys(""))
		}
		if again := w.finish("job", true); again.job != p.job || w.commits != 2 {
			w.violate("its command has not finished it")
		}
	})
}

func TestABucketThatLetsOnlyAJobsOwnKeysBeDeletedAllowsAnOverwrite(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("earlier", false)
		p := w.untilCommit("job", true)
		p.Store = refusing(w.store, "remove", "_part-")
		w.wakeAll()
		if w.run(); !w.succeeded(p) {
			w.violate("it ends with %v", p.err)
		}
	})
}
