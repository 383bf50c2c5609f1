package location_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/store"
)

func TestAJobKeepsItsSavedRoundsThroughARefusedOverwrite(t *testing.T) {
	onEachModel(t, func(t *testing.T, b backend) {
		for _, running := range []bool{false, true} {
			simulate(t, b, 0, func(w *world) {
				unfinished := w.untilCommit("job", false)
				w.refuseLate("refused", true)
				w.refuseLate("refused too", true)
				if running {
					unfinished.steps = forever
					w.run()
				}
				if status, err := location.ReadStatus(w.Context(), w.store); err != nil || status.Job != unfinished.job {
					w.violate("status does not find the job: %v", err)
				}
				if _, err := location.Submit(w.Context(), w.store, submission("another", false)); err == nil {
					w.violate("a command without --overwrite would replace the job")
				}
				if w.finish("job", false).job != unfinished.job || w.commits != 1 {
					w.violate("its command has run the round again")
				}
			})
		}
	})
}

// The refused job goes on if its command is run again at the moment of the refusal.
func TestARefusedJobThatGoesOnCannotSpoilTheOneThatItGaveWayTo(t *testing.T) {
	onEachModel(t, func(t *testing.T, b backend) {
		for first := 0; first < mostSteps; first += 3 {
			for second := first % 30; second < mostSteps; second += 30 {
				simulate(t, b, uint64(first+second), func(w *world) {
					w.untilCommit("job", false)
					w.refuseLate("refused", true)
					refused := w.processes[1]
					again := w.submit("job", false, forever)
					again.slow = "create _lockstep/claims"
					w.run()
					refused.steps = first
					w.run()
					again.slow, again.steps = "", second
					w.run()
					refused.steps = forever
					w.run()
					again.steps = forever
					if w.run(); again.err == nil && !w.succeeded(again) {
						w.violate("the job has succeeded without its _SUCCESS")
					}
					w.finish("job", true)
				})
			}
		}
	})
}

func TestOfARefusedJobThatGoesOnAndTheOneBeforeItOneSucceeds(t *testing.T) {
	t.Parallel()
	for _, refusedUntil := range []string{"stage part", "create _lockstep/JOB/log", "remove-version", "remove part", "stage _SUCCESS"} {
		for steps := 0; steps < mostSteps/2; steps += 2 {
			simulate(t, modelOfDirectory, uint64(steps), func(w *world) {
				w.finish("earlier", false)
				w.untilCommit("job", true)
				w.refuseLate("refused", true)
				refused := w.processes[2]
				again := w.submit("job", false, forever)
				again.slow = "create _lockstep/claims"
				w.run()
				refused.steps, refused.slow, refused.reclaims = forever, refusedUntil, true
				w.run()
				again.steps, again.slow = steps, ""
				w.run()
				refused.slow = ""
				w.run()
				w.wakeAll()
				if w.awaitAll(); !w.succeeded(refused) && !w.succeeded(again) {
					w.violate("both have failed, with %v and with %v", refused.err, again.err)
				}
			})
		}
	}
}

func TestAJobThatHasRegainedItsLocationIsResumedThoughTheRefusedOneSavesARoundLater(t *testing.T) {
	simulate(t, modelOfDirectory, 0, func(w *world) {
		job := w.untilCommit("job", true).job
		w.refuseLate("refused", true)
		refused := w.processes[1]
		w.submit("job", false, forever).slow = "stage _SUCCESS"
		w.run()
		refused.steps, refused.slow = forever, ""
		if w.run(); w.commits != 2 || w.finish("job", false).job != job {
			w.violate("its command has begun another job, after %d commits", w.commits)
		}
	})
}

func TestAJobThatHasRegainedItsLocationOutlastsTheNextRefusedOverwriteToo(t *testing.T) {
	for _, running := range []bool{false, true} {
		simulate(t, modelOfDirectory, 0, func(w *world) {
			job := w.untilCommit("job", true).job
			w.refuseLate("refused", true)
			refused := w.processes[1]
			again := w.submit("job", false, forever)
			again.slow, again.reclaims = "stage _SUCCESS", true
			w.run()
			refused.steps, refused.slow = forever, "" // It saves a round, too late.
			w.run()
			w.refuseLate("refused too", true)
			if running {
				again.slow = ""
			} else {
				again = w.submit("job", false, forever)
			}
			if w.run(); !w.succeeded(again) || again.job != job || w.commits != 2 {
				w.violate("the job has ended with %v, after %d commits", again.err, w.commits)
			}
		})
	}
}

func TestAJobThatHasRegainedItsLocationGivesWayToALaterOneThatGoesOn(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.untilCommit("job", true).job
		w.refuseLate("refused", true)
		w.reclaim(job, "stage _SUCCESS")
		w.refuseLate("refused too", true)
		refused := w.processes[len(w.processes)-1]
		standby := w.reclaim(job, "create _lockstep/claims")
		refused.steps, refused.slow = forever, "remove part"
		w.run()
		standby.slow = ""
		if w.run(); !errors.Is(standby.err, location.ErrLost) {
			w.violate("the standby has got the location back, and ended with %v", standby.err)
		}
	})
}

func TestAJobThatCannotRegainItsLocationIsReplacedByItsCommandWithOverwrite(t *testing.T) {
	for name, displace := range map[string]func(*world){
		"its second claim has no verdict": func(w *world) {
			w.untilCommit("job", true)
			w.refuseLate("refused", true)
			refused := w.processes[1]
			w.submit("job", false, forever).slow = "create _lockstep/verdict"
			w.run()
			refused.steps, refused.slow = forever, ""
			w.run()
		},
		// Its own claim stands, and every new one would give way.
		"a void claim is of a job that has saved a round": func(w *world) {
			earlier := w.finish("earlier", false).job
			w.untilCommit("job", true)
			_ = w.store.Create(w.Context(), "_lockstep/claims/00000004.json", fmt.Appendf(nil, `{"number": 4, "job": "%s", "follows": "%016x"}`, earlier, 1))
		},
	} {
		simulate(t, modelOfDirectory, 0, func(w *world) {
			displace(w)
			w.refuseLate("refused too", true)
			again := w.submit("job", false, forever)
			if w.run(); again.err == nil || !strings.Contains(again.err.Error(), "give --overwrite") {
				w.violate("%s: the job's command has ended with %v", name, again.err)
			}
			w.finish("job", true)
		})
	}
}

func TestARefusedJobThatGoesOnTestsADeadJobsClaimBelowAnotherRefusal(t *testing.T) {
	simulate(t, modelOfDirectory, 0, func(w *world) {
		w.untilCommit("job", true)
		w.refuseLate("refused", true)
		refused := w.processes[1]
		w.submit("job", false, forever).slow = "create _lockstep/verdict"
		w.run()
		w.refuseLate("refused too", true)
		refused.steps, refused.slow, refused.reclaims = forever, "", true
		w.run()
		if w.pass(); !w.succeeded(refused) {
			w.violate("the job has ended with %v", refused.err)
		}
	})
}

func TestAClaimWhoseVerdictIsDamagedIsTestedAgain(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		simulate(t, modelOfS3, 0, func(w *world) {
			job := w.untilCommit("job", true).job
			w.refuseLate("refused", true)
			refused := w.processes[1]
			standby := w.reclaim(job, "create _lockstep/claims")
			if goesOn {
				refused.steps, refused.slow = forever, "remove part"
				w.run()
			}
			standby.slow = "stage _SUCCESS"
			w.run()
			_ = w.store.Put(w.Context(), w.keys("_lockstep/verdict-")[0], []byte("regainee\n"))
			again := w.submit("job", false, forever)
			if w.run(); w.succeeded(again) == goesOn || !goesOn && again.job != job {
				w.violate("the job's command has ended with %v, and the refused job has gone on: %t", again.err, goesOn)
			}
		})
	}
}

// withoutVerdicts is a store that loses them.
type withoutVerdicts struct{ store.Store }

func (s withoutVerdicts) Get(ctx context.Context, key string) ([]byte, error) {
	if strings.HasPrefix(key, "_lockstep/verdict-") {
		return nil, store.ErrNotFound
	}
	return s.Store.Get(ctx, key)
}

func (s withoutVerdicts) Create(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "_lockstep/verdict-") {
		return nil
	}
	return s.Store.Create(ctx, key, data)
}

func TestAJobWhoseVerdictIsLostCannotPublishUnderAClaimThatIsPassedOver(t *testing.T) {
	for _, idFormat := range []string{"", "00000000-0000-0000-0000-%012d"} {
		simulate(t, modelOfS3, 0, func(w *world) {
			w.store.(*bucket).idFormat = idFormat
			w.untilCommit("job", true)
			w.refuseLate("refused", true)
			refused := w.processes[1]
			earlier := w.submit("job", false, 0)
			w.run()
			earlier.Store, earlier.steps, earlier.slow = withoutVerdicts{w.store}, forever, "publish _SUCCESS"
			w.run()
			refused.steps, refused.slow, refused.reclaims = forever, "publish _SUCCESS", true
			w.run()
			earlier.slow = ""
			w.run()
			refused.slow = ""
			if w.run(); !w.succeeded(refused) {
				w.violate("the job has ended with %v", refused.err)
			}
		})
	}
}

func TestWhatHasFinishedUnderASecondClaimStandsThoughItsVerdictIsLost(t *testing.T) {
	for _, reclaims := range []bool{false, true} {
		simulate(t, modelOfS3, 0, func(w *world) {
			w.untilCommit("job", true)
			w.refuseLate("refused", true)
			refused := w.processes[1]
			earlier := w.submit("job", false, 0)
			w.run()
			earlier.Store, earlier.steps, earlier.slow = withoutVerdicts{w.store}, forever, "publish _SUCCESS"
			w.run()
			refused.steps, refused.slow, refused.reclaims = forever, "get _lockstep/claims", reclaims // It saves a round.
			w.run()
			earlier.slow = ""
			w.run()
			refused.slow = ""
			w.run()
			w.submit("job", false, forever) // It finds the job finished, and tests its claim.
			w.run()
			if status, err := location.ReadStatus(w.Context(), w.store); err != nil || status.Job != earlier.job || status.Status != report.Succeeded {
				w.violate("status does not find the finished job: %v", err)
			}
			w.submit("refused", false, forever)
			if w.run(); w.commits != 2 || !w.succeeded(earlier) {
				w.violate("the output has gone, after %d commits", w.commits)
			}
			w.finish("refused", true)
		})
	}
}

func TestAJobThatMayNotAbortUploadsOutlastsARefusedOverwrite(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.store = unaborting{w.store.(*bucket)}
		running := w.untilCommit("job", false)
		w.refuseLate("refused", true)
		running.steps, running.slow, running.reclaims = forever, "get _lockstep/claims", true // It stages _SUCCESS.
		w.run()
		running.slow = ""
		if w.run(); running.err != nil || !w.succeeded(running) {
			w.violate("the job has ended with %v", running.err)
		}
	})
}

func TestLookingAtAClaimGivesItNoVerdict(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.untilCommit("job", false)
		w.refuseLate("refused", true)
		w.submit("job", false, forever).slow = "create _lockstep/verdict"
		w.run()
		if _, err := location.Submit(w.Context(), w.store, submission("job", false)); err != nil || len(w.keys("_lockstep/verdict")) > 0 {
			w.violate("a dry run would write, or fail with %v", err)
		}
	})
}

func TestAJobThatIsRefusedAsItClaimsDoesNotKeepTheLocation(t *testing.T) {
	ctx, out := t.Context(), t.TempDir()
	aFileComes := func() error { return os.WriteFile(out+"/rows", nil, 0o666) }
	if err := beginIn(ctx, out, func(s store.Store) store.Store { return lateClaims{s, aFileComes} }, noPlan); err == nil {
		t.Fatal("the job has begun")
	}
	s, err := store.Open(ctx, out)
	if err := errors.Join(err, os.Remove(out+"/rows")); err != nil {
		t.Fatal(err)
	}
	if _, err := location.Submit(ctx, s, submission("another", false)); err != nil {
		t.Error(err)
	}
}

func TestOfTwoNestedJobsThatRefuseEachOtherEitherCanBeRunAgain(t *testing.T) {
	for _, again := range []string{"", "/a=1"} {
		ctx, out := t.Context(), t.TempDir()
		outerClaims := func() error {
			s, _ := store.Open(ctx, out)
			return errors.Join(s.Put(ctx, "_lockstep/in-use-0000000000000001"),
				s.Put(ctx, "_lockstep/claims/00000001.json", []byte(`{"number": 1, "job": "0000000000000001"}`)))
		}
		if err := beginIn(ctx, out+"/a=1", func(s store.Store) store.Store { return lateClaims{s, outerClaims} }, noPlan); err == nil {
			t.Fatal("the inner job has begun")
		}
		_ = os.Remove(out + "/_lockstep/in-use-0000000000000001") // as the outer job does, having seen the inner one's claim
		if err := beginIn(ctx, out+again, directly, noPlan); err != nil {
			t.Error(err)
		}
	}
}

func TestARefusedJobKeepsNoLocationAboveOrBelowItsOwn(t *testing.T) {
	for _, dirs := range [][2]string{{"", "/a=1"}, {"/a=1", ""}} {
		ctx, out := t.Context(), t.TempDir()
		if err := beginIn(ctx, out+dirs[0], directly, noPlan); err != nil {
			t.Fatal(err)
		}
		if err := beginIn(ctx, out+dirs[1], directly, noPlan); err == nil {
			t.Fatal("both jobs have begun")
		}
		s, _ := store.Open(ctx, out+dirs[0])
		owner, _ := location.ReadOwner(ctx, s)
		if err := errors.Join(owner.WriteReport(ctx, &report.Report{Status: report.Refused}), beginIn(ctx, out+dirs[1], directly, noPlan)); err != nil {
			t.Error(err)
		}
	}
}

func TestAnEarlierOutputStaysIfAStrayFileWillFailTheJob(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		earlier := w.finish("earlier", false)
		p := w.untilCommit("job", true)
		_ = w.store.Put(w.Context(), "logs/run.txt")
		w.wakeAll()
		if w.run(); p.err == nil || !strings.Contains(p.err.Error(), "run.txt") || !w.succeeded(earlier) {
			w.violate("the job has ended with %v, and the earlier output is there: %t", p.err, w.succeeded(earlier))
		}
	})
}

func TestAJobThatIsPublishingUnderAnInventoryKeepsItsFilesThroughARefusedOverwrite(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		publishing := w.submit("job", false, forever)
		publishing.slow = "publish part"
		w.run()
		w.refuseLate("refused", true)
		if w.finish("job", false).job != publishing.job || w.commits != 1 {
			w.violate("its command has run the round again")
		}
	})
}

func TestAnOverwriteThatIsResumedBeforeItsLogStillSparesTheEarlierJob(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		unfinished := w.untilCommit("job", false)
		w.submit("refused", true, forever).slow = "create _lockstep/JOB/log"
		w.run()
		w.refuseLate("refused", true)
		if w.finish("job", false).job != unfinished.job || w.commits != 1 {
			w.violate("its command has run the round again")
		}
	})
}

func TestAJobDoesNotRegainItsLocationFromARefusedOneThatHasSavedARoundSince(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.untilCommit("job", false)
		w.refuseLate("refused", true)
		refused := w.processes[1]
		again := w.submit("job", false, forever)
		again.slow = "create _lockstep/claims"
		w.run()
		refused.steps, refused.slow = forever, "publish part"
		w.run()
		again.slow, again.steps = "", forever
		if w.run(); again.err == nil || !strings.Contains(again.err.Error(), "holds another job") {
			w.violate("the job's command has ended with %v", again.err)
		}
		if w.finish("refused", false).job != refused.job {
			w.violate("the other job cannot be resumed")
		}
	})
}

func TestARunningJobOutlastsARefusedOverwriteAtAnyStep(t *testing.T) {
	onEachModel(t, func(t *testing.T, b backend) {
		for steps := range mostSteps / 2 {
			simulate(t, b, uint64(steps), func(w *world) {
				running := w.untilCommit("job", false)
				running.steps, running.reclaims = steps, true
				w.run()
				refuse := w.untilLog("refused", true)
				if steps%2 == 0 {
					w.refuseLate("refused too", true)
				}
				running.steps = forever
				w.pass()
				refuse()
				if w.pass(); !running.done || running.err != nil || !w.succeeded(running) || w.commits != 1 {
					w.violate("the job has ended with %v, after %d commits", running.err, w.commits)
				}
				w.finish("next", true)
			})
		}
	})
}

func TestAJobWaitsOnlyForOneThatMayYetBeRefused(t *testing.T) {
	for name, displace := range map[string]func(*world){
		"has saved a round":       func(w *world) { w.untilCommit("next", true) },
		"has found nothing there": func(w *world) { w.empty(); w.untilLog("next", false) },
	} {
		simulate(t, modelOfS3, 0, func(w *world) {
			running := w.untilCommit("job", false)
			displace(w)
			running.steps, running.reclaims = forever, true
			if w.run(); !errors.Is(running.err, location.ErrLost) {
				w.violate("after a job that %s, it has ended with %v", name, running.err)
			}
		})
	}
}

// reclaim starts what a standby does when it sees a later claim.
func (w *world) reclaim(job wire.Job, slow string) *process {
	p := w.start(fmt.Sprint("process ", len(w.processes)), forever, func(p *process, ctx context.Context) error {
		p.await("start", "")
		if location.Reclaim(ctx, p, job) == nil {
			return location.ErrLost
		}
		return p.takeOver(ctx, job)
	})
	p.slow = slow
	w.run()
	return p
}

func TestAnotherRefusalDoesNotHideThatARefusedJobHasGoneOn(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.submit("job", true, forever)
		job.slow = "stage _SUCCESS"
		w.run()
		w.refuseLate("refused", true)
		refused := w.processes[1]
		standby := w.reclaim(job.job, "create _lockstep/claims")
		refused.steps, refused.slow = forever, "remove part" // It has listed the job's files, and read its claim.
		w.run()
		standby.slow = ""
		if w.run(); !errors.Is(standby.err, location.ErrLost) {
			w.violate("the standby has got the location back, and ended with %v", standby.err)
		}
		w.refuseLate("refused too", true)
		w.reclaim(job.job, "")
		refused.slow = ""
		w.run()
	})
}

// claimLate has a job write its claim, the nth, only when the returned function is called: after an emptying, which makes it void.
func (w *world) claimLate(n int) (arrive func()) {
	for i := 1; i < n; i++ {
		w.finish("earlier", true)
	}
	late := w.submit("late", true, forever)
	late.slow = "put _lockstep/in-use"
	w.run()
	w.empty()
	return func() {
		late.slow = ""
		if w.run(); !errors.Is(late.err, location.ErrLost) {
			w.violate("the late job has ended with %v", late.err)
		}
	}
}

func TestAVoidClaimDoesNotCountOnceTheNextIsRefused(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.claimLate(2)()
		w.refuseLate("refused", false)
		w.finish("job", false)
	})
	simulate(t, modelOfS3, 0, func(w *world) {
		arrive := w.claimLate(3)
		unfinished := w.untilCommit("job", false)
		arrive()
		w.refuseLate("refused", true)
		if status, err := location.ReadStatus(w.Context(), w.store); err != nil || status.Job != unfinished.job {
			w.violate("status does not find the job: %v", err)
		}
		if w.finish("job", false).job != unfinished.job {
			w.violate("its command has begun another job")
		}
	})
}

func TestAVoidClaimDoesNotKeepARunningJobFromRegainingItsLocation(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		arrive := w.claimLate(3)
		running := w.untilCommit("job", false)
		w.refuseLate("refused", true)
		arrive()
		running.steps, running.reclaims = forever, true
		if w.run(); !w.succeeded(running) {
			w.violate("the job has not succeeded: %v", running.err)
		}
	})
}

func TestAVoidClaimDoesNotHideThatARefusedJobHasGoneOn(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		arrive := w.claimLate(3)
		w.submit("job", true, forever).slow = "stage _SUCCESS"
		w.run()
		w.refuseLate("refused", true)
		refused := w.processes[len(w.processes)-1]
		arrive()
		again := w.submit("job", true, forever)
		again.slow = "create _lockstep/claims"
		w.run()
		refused.steps, refused.slow = forever, "remove part" // It has listed the job's files, and read its claim.
		w.run()
		again.slow = ""
		w.run()
		refused.slow = ""
		w.run()
	})
}

func TestAVoidClaimThatComesToCountDoesNotHideThatARefusedJobHasGoneOn(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.submit("job", true, forever)
		job.slow = "stage _SUCCESS"
		w.run()
		w.refuseLate("refused", true)
		refused := w.processes[1]
		w.copyArrives(4)
		standby := w.reclaim(job.job, "create _lockstep/claims")
		refused.steps, refused.slow = forever, "remove part"
		w.run()
		w.copyArrives(3)
		standby.slow = ""
		w.run()
	})
}

func TestAFinishedJobDoesNotTidyAwayThatARefusedJobHasGoneOn(t *testing.T) {
	simulate(t, modelOfDirectory, 0, func(w *world) {
		job := w.finish("job", false).job
		w.refuseLate("refused", true)
		refused := w.processes[1]
		standby := w.reclaim(job, "create _lockstep/claims")
		refused.steps, refused.slow = forever, "remove-version"
		w.run()
		standby.slow = ""
		w.run()
		w.submit("job", false, forever) // It finds the job finished, and tidies.
		w.run()
		refused.slow = "remove part"
		w.run()
		w.submit("job", false, forever)
		w.run()
	})
}

func TestAJobWithoutALogDoesNotRegainItsLocationFromOneThatHasSavedARoundSince(t *testing.T) {
	for _, overwrite := range []bool{false, true} {
		simulate(t, modelOfS3, 0, func(w *world) {
			w.submit("job", false, forever).slow = "create _lockstep/JOB/log"
			w.run()
			job := w.claimant()
			w.refuseLate("refused", true)
			refused := w.processes[1]
			again := w.submit("job", overwrite, forever)
			again.slow = "create _lockstep/claims"
			w.run()
			refused.steps, refused.slow = forever, "publish part"
			w.run()
			again.slow = ""
			if w.run(); again.job == job || w.succeeded(again) != overwrite {
				w.violate("the job's command has ended with %v, and has kept its id: %t", again.err, again.job == job)
			}
		})
	}
}

func TestAJobDoesNotRegainItsLocationFromOneThatIsCommittedWithoutARound(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.submit("job", true, forever)
		job.slow = "stage _SUCCESS"
		w.run()
		refused := w.submit("refused", true, 0)
		w.run()
		refused.steps, refused.slow, refused.hasNoRounds = forever, "create _lockstep/JOB/log", true
		w.run()
		// Another of its commands is refused as it begins.
		_ = w.store.Remove(w.Context(), []string{"_lockstep/in-use-" + w.claimant().String()})
		standby := w.reclaim(job.job, "create _lockstep/claims")
		refused.slow = "remove part"
		w.run()
		standby.slow = ""
		w.run()
	})
}

func TestADamagedVerdictBesideALateSaveCostsNoRound(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.untilCommit("job", true).job
		w.refuseLate("refused", true)
		refused := w.processes[1]
		w.reclaim(job, "stage _SUCCESS")
		refused.steps, refused.slow = forever, "" // It saves a round, too late.
		w.run()
		_ = w.store.Put(w.Context(), w.keys("_lockstep/verdict-")[0], []byte("regainee\n"))
		again := w.submit("job", false, forever)
		if w.run(); again.err != nil || again.job != job {
			w.Errorf("the job's command has ended with %v", again.err)
		}
		w.finish("job", true)
	})
}
