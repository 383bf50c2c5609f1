package location_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/store"
)

// deaf says of so many removals of _SUCCESS that they are done, and does nothing.
type deaf struct {
	store.Store
	times int
}

func (s *deaf) RemoveVersion(ctx context.Context, o store.Object) error {
	if s.times--; s.times >= 0 {
		return nil
	}
	return s.Store.RemoveVersion(ctx, o)
}

func TestNoFileIsSwappedUnderASuccessThatWasOnlySaidToBeRemoved(t *testing.T) {
	for _, times := range []int{1, 3, forever} {
		simulate(t, modelOfS3, 0, func(w *world) {
			earlier, next := w.finish("earlier", false), w.untilCommit("next", true)
			next.Store = &deaf{w.store, times}
			w.wakeAll()
			w.awaitAll()
			if times != forever && !w.succeeded(next) || times == forever && (next.err == nil || !w.succeeded(earlier)) {
				w.violate("after %d false replies it ends with %v", times, next.err)
			}
		})
	}
}

// cutting empties a file as the first _SUCCESS appears.
type cutting struct {
	store.Store
	world *world
}

func (s cutting) Publish(ctx context.Context, staged store.Staged) error {
	if staged.Key == location.SuccessKey {
		_ = s.Put(ctx, s.world.keys("part-")[0])
	}
	return s.Store.Publish(ctx, staged)
}

func TestSuccessIsTakenBackFromAFileThatWasCutShortJustBefore(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		p := &process{Store: cutting{w.store, w}, name: "job"}
		if err := p.submit(w.Context(), submission("job", false)); err == nil || w.succeeded(p) {
			w.violate("it ends with %v, and leaves %v", err, w.keys(""))
		}
		w.finish("job", false)
	})
}

func TestATakeoverFindsNoSuccessOverAFileThatWasCutShort(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		defer w.empty()
		job := w.finish("job", false).job
		_ = w.store.Put(w.Context(), w.keys("part-")[0])
		if _, err := location.Continue(w.Context(), w.store, job); err == nil {
			w.violate("it has succeeded")
		}
	})
}

func TestAStagedFileThatIsASymbolicLinkIsMadeAgain(t *testing.T) {
	original := t.TempDir()
	simulate(t, realDirectory, 0, func(w *world) {
		p := w.untilCommit("job", false)
		staged, _ := filepath.Glob(w.store.URL("_lockstep/staged/part-*"))
		for _, name := range staged {
			target := filepath.Join(original, filepath.Base(name))
			if err := errors.Join(os.Rename(name, target), os.Symlink(target, name)); err != nil {
				w.Error(err)
			}
		}
		w.wakeAll()
		if w.run(); len(staged) != ranks || !w.succeeded(p) {
			w.violate("with %d links it ends with %v", len(staged), p.err)
		}
		_ = os.RemoveAll(original)
	})
}

func TestHarmToOneObjectOfAClaimCostsNothing(t *testing.T) {
	for _, finished := range []bool{false, true} {
		simulate(t, modelOfS3, 0, func(w *world) {
			ctx := w.Context()
			w.finish("earlier", false)
			p := w.untilCommit("job", true)
			if finished {
				w.wakeAll()
				w.run()
			}
			owner, _ := location.ReadOwner(ctx, w.store)
			for _, key := range w.keys("_lockstep/claims/") {
				expectTheJob := func(harm string) {
					found, err := location.Submit(ctx, w.store, submission("job", false))
					_, statusErr := location.ReadStatus(ctx, w.store)
					if err := errors.Join(err, statusErr); err != nil || found.Job != p.job || found.Ranks != ranks || !found.Overwrite {
						w.violate("with %s as %s, the job is not found as it was: %v", key, harm, err)
					}
				}
				sound, _ := w.store.Get(ctx, key)
				w.drop(key)
				expectTheJob("nothing")
				_ = w.store.Put(ctx, key)
				expectTheJob("an empty file")
				for i := range sound {
					flipped := slices.Concat(sound[:i], []byte{sound[i] ^ 1}, sound[i+1:])
					_ = w.store.Put(ctx, key, flipped)
					if found, err := location.ReadOwner(ctx, w.store); err != nil || found.Claim != owner.Claim {
						w.violate("with %s as %s, the claim has changed: %v", key, flipped, err)
					}
				}
				expectTheJob("a flipped file")
				_ = w.store.Put(ctx, key, sound)
			}
		})
	}
}

func TestAClaimWhoseWriterDiedHalfWayIsCompleted(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.submit("job", false, forever).slow = "create _lockstep/claims/00000001.json"
		w.run()
		job := w.finish("job", false).job
		if w.drop(w.keys("_lockstep/claims/")[0]); w.claimant() != job {
			w.violate("one object was all that the claim had")
		}
	})
}

// runInPartitions runs a job with --overwrite, each of whose ranks writes to one partition.
func runInPartitions(t *testing.T, s store.Store, name, first, second string) (wire.Job, error) {
	p := &process{Store: s, name: name, partitions: [ranks]string{first, second}}
	found, err := location.Submit(t.Context(), s, submission(name, true))
	if err == nil && found.Log.Leader == nil {
		err = found.Begin(t.Context(), noPlan)
	}
	if err != nil {
		return 0, err
	}
	return found.Job, p.lead(t.Context(), found)
}

func requireWholeOutputOf(t *testing.T, s store.Store, job wire.Job) {
	t.Helper()
	found, files := (&world{T: t, store: s}).success()
	if found != job {
		t.Fatalf("_SUCCESS is of job %v, not %v", found, job)
	}
	for key := range files {
		_, err := s.Get(t.Context(), key)
		noError(t, err)
	}
}

func TestAnEarlierReleasesRoundsOutlastHarmToItsClaim(t *testing.T) {
	for name, claim := range map[string]string{"lost": "", "cut short": "{", "flipped": `{"number":1,"job":"0000000000000003"}`} {
		ctx, s := t.Context(), newBucket()
		body := []byte(`{"version":6,"revision":2,"number":1,"job":"1","takeover":{"ranks":1},"next":{"commit":true}}`)
		noError(t, s.Put(ctx, joblog.Key(1, 1), fmt.Appendf(nil, `{"hash":%q,"entry":%s}`, store.Hash(body), body)))
		if claim != "" {
			noError(t, s.Put(ctx, "_lockstep/claims/00000001.json", []byte(claim)))
		}
		for _, overwrite := range []bool{false, true} {
			if _, err := location.Submit(ctx, s, submission("job", overwrite)); (err == nil) != overwrite {
				t.Errorf("%s: with overwrite %v, the command gets %v", name, overwrite, err)
			}
		}
	}
}

func TestARefusedJobLeavesNoLogThatTheReleaseBeforeItCannotRead(t *testing.T) {
	for format, leavesLog := range map[int]bool{6: false, 7: true} {
		ctx, s := t.Context(), openDirectory(t, t.TempDir())
		body := fmt.Appendf(nil, `{"version":%d,"revision":2,"number":1,"job":"1","takeover":{"ranks":1},"next":{}}`, format)
		noError(t, s.Put(ctx, joblog.Key(1, 1), fmt.Appendf(nil, `{"hash":%q,"entry":%s}`, store.Hash(body), body)),
			s.Put(ctx, "_lockstep/claims/00000001.json", []byte(`{"number":1,"job":"0000000000000001"}`)))
		found, err := location.Submit(ctx, s, submission("refused", true))
		noError(t, err)
		e := found.Log.AsNext(joblog.Entry{Takeover: &joblog.Takeover{}, Next: &joblog.Plan{}})
		noError(t, found.Begin(ctx, noPlan), found.Append(ctx, e), found.Log.Apply(e),
			found.WriteReport(ctx, &report.Report{Status: report.Refused, Epoch: 1}), found.MakeWayForEarlierRelease(ctx, found.Log))
		left, _ := s.List(ctx, "")
		isLeft := slices.ContainsFunc(left, func(o store.Object) bool { return strings.Contains(o.Key, found.Job.String()) })
		if isLeft != leavesLog || joblog.Find(ctx, s, 1, 1) != nil {
			t.Errorf("over a job of format %d, the location has %v", format, left)
		}
	}
}

func TestAJobResumesOverFilesThatWerePublishedAfterARestore(t *testing.T) {
	simulate(t, realDirectory, 0, func(w *world) {
		p := w.submit("job", false, forever)
		p.slow = "publish part"
		w.run()
		w.dropLastEntry(p) // The backup was made when the files had been staged.
		p.slow = "publish _SUCCESS"
		w.run()
		copied := w.keys("part-")[0] + ".bak"
		_ = w.store.Put(w.Context(), copied)
		if _, err := location.Submit(w.Context(), w.store, submission("job", false)); !strings.Contains(fmt.Sprint(err), copied) {
			w.violate("beside a user's copy of a file, the command gets %v", err)
		}
		if w.drop(copied); w.finish("job", false).job != p.job {
			w.violate("it was not resumed")
		}
	})
}
