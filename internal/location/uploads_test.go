package location_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// fragile is a store that does some harm to the first uploads of _SUCCESS.
type fragile struct {
	store.Store
	harm  string
	times int
}

func (f *fragile) harms(key, harm string) bool {
	if key != location.SuccessKey || harm != f.harm || f.times == 0 {
		return false
	}
	f.times--
	return true
}

func (f *fragile) Stage(ctx context.Context, key string) (store.Upload, error) {
	u, err := f.Store.Stage(ctx, key)
	if f.harms(key, "lost while it is written") {
		store.DiscardUnder(ctx, f.Store, key)
	}
	return u, err
}

func (f *fragile) Publish(ctx context.Context, s store.Staged) error {
	switch {
	case f.harms(s.Key, "lost when it is staged"):
		f.Discard(ctx, []store.Staged{s})
	case f.harms(s.Key, "damaged, and refused"):
		return store.ErrDamaged
	case f.harms(s.Key, "damaged, and visible"):
		f.Put(ctx, s.Key, []byte("z"))
		return store.ErrDamaged
	case f.harms(s.Key, "another coordinator's came first, with a damaged total"):
		f.Store.Publish(ctx, s)
		text, _ := f.Get(ctx, s.Key)
		text[bytes.Index(text, []byte(`"rows": `))+len(`"rows": `)] ^= 1
		f.Put(ctx, s.Key, text)
		return store.ErrExists
	}
	return f.Store.Publish(ctx, s)
}

func TestASuccessThatIsLostOrDamagedIsStagedAgain(t *testing.T) {
	for name, b := range map[string]backend{"S3": modelOfS3, "directory": realDirectory} {
		for _, harm := range []string{"lost while it is written", "lost when it is staged", "damaged, and refused", "damaged, and visible"} {
			t.Run(name+"/"+harm, func(t *testing.T) {
				simulate(t, b, 0, func(w *world) {
					w.store = &fragile{w.store, harm, 2}
					w.finish("job", false)
				})
			})
		}
	}
}

// unreadable is MinIO, when the first _SUCCESS has been damaged on its disk.
type unreadable struct {
	*bucket
	damaged string // its version
}

func (s *unreadable) Publish(ctx context.Context, staged store.Staged) error {
	err := s.bucket.Publish(ctx, staged)
	if staged.Key == location.SuccessKey && s.damaged == "" {
		s.damaged, err = staged.Handle, store.ErrUnreadable
	}
	return err
}

func (s *unreadable) Get(ctx context.Context, key string) ([]byte, error) {
	s.mu.Lock()
	v := s.objects[key]
	s.mu.Unlock()
	if v != nil && v.name == s.damaged {
		return nil, store.ErrUnavailable
	}
	return s.bucket.Get(ctx, key)
}

func TestASuccessThatTheStoreCannotReadIsPublishedAgain(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		w.store = &unreadable{bucket: w.store.(*bucket)}
		w.finish("job", false)
	})
}

// holdingBack is MinIO, when it has found a version of an object damaged.
type holdingBack struct{ unreadable }

func (s *holdingBack) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := s.unreadable.Get(ctx, key)
	if errors.Is(err, store.ErrUnavailable) {
		err = errors.Join(err, store.ErrHeldBack)
	}
	return data, err
}

// holdBack returns a process for which an object is damaged.
func (w *world) holdBack(key string) *process {
	b := w.store.(*bucket)
	return &process{Store: &holdingBack{unreadable{b, b.objects[key].name}}, name: "next"}
}

func TestARecordThatTheStoreHoldsBackIsDamagedAndNoOutage(t *testing.T) {
	for record, sameCommandSays := range map[string]string{"_SUCCESS": "<nil>", "report": "<nil>", "claims/00000001.json": "is damaged", "log-copy/00000001": "<nil>", "log-copy/00000002": "is damaged"} {
		for _, overwrite := range []bool{false, true} {
			simulate(t, modelOfMinIO, 0, func(w *world) {
				job, keys := w.finish("job", false).job, w.keys("")
				w.drop(w.keys(joblog.LogPrefix(job))[1])  // Entry 2 has only its copy left.
				w.drop("_lockstep/claims/00000001.first") // So has the claim.
				key := keys[slices.IndexFunc(keys, func(key string) bool { return strings.Contains(key, record) })]
				if _, err := location.Submit(w.Context(), &w.holdBack(key).Store.(*holdingBack).unreadable, submission("job", overwrite)); !errors.Is(err, store.ErrUnavailable) {
					w.violate("an outage of %s ends with %v", record, err)
				}
				next := w.holdBack(key)
				err := next.submit(w.Context(), submission("job", overwrite))
				_, unread := next.Get(w.Context(), location.SuccessKey)
				now, _ := w.success()
				if overwrite && (err != nil || !w.succeeded(next)) || !overwrite && (!strings.Contains(fmt.Sprint(err), sameCommandSays) || now != job) || unread != nil {
					w.violate("with %s damaged and --overwrite %v, it ends with %v, and _SUCCESS is of %v (%v)", record, overwrite, err, now, unread)
				}
			})
		}
	}
}

func TestAnotherProgramsSuccessThatTheStoreHoldsBackIsLeftAlone(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		w.finish("job", false)
		w.store.Put(w.Context(), location.SuccessKey, []byte(`{"committer": "magic"}`))
		before := maps.Clone(w.store.(*bucket).objects)
		if err := w.holdBack(location.SuccessKey).submit(w.Context(), submission("job", true)); err == nil || !maps.Equal(before, w.store.(*bucket).objects) {
			w.violate("the command has changed the location, and ends with %v", err)
		}
	})
}

func TestAFasterCoordinatorsDamagedSuccessIsReplaced(t *testing.T) {
	for _, b := range []backend{modelOfS3, realDirectory} {
		simulate(t, b, 0, func(w *world) {
			// The process has the store to itself, since the world would not let the damage pass.
			p := w.finish("job", false)
			right, _ := w.store.Get(w.Context(), location.SuccessKey)
			w.store.Remove(w.Context(), []string{location.SuccessKey})
			next := &process{Store: &fragile{w.store, "another coordinator's came first, with a damaged total", 1}, name: "next"}
			err := next.takeOver(w.Context(), p.job)
			if now, _ := w.store.Get(w.Context(), location.SuccessKey); err != nil || !bytes.Equal(now, right) {
				w.violate("the job ends with %v, and _SUCCESS is %s", err, now)
			}
		})
	}
}

func TestWhoeverResumesAJobReplacesItsDamagedSuccess(t *testing.T) {
	for _, b := range []backend{modelOfS3, realDirectory} {
		for _, after := range []string{"", `"job": "`, `"rows": `, "xxh128:"} {
			for _, isTakeover := range []bool{false, true} {
				simulate(t, b, 0, func(w *world) {
					p := w.finish("job", false)
					right, _ := w.store.Get(w.Context(), location.SuccessKey)
					damaged := bytes.Clone(right)
					damaged[bytes.Index(right, []byte(after))+len(after)] ^= 1
					w.store.Put(w.Context(), location.SuccessKey, damaged)
					// The process has the store to itself, since the world would not let the damage pass.
					next := &process{Store: w.store, name: "next"}
					var err error
					if isTakeover {
						err = next.takeOver(w.Context(), p.job)
					} else {
						err = next.submit(w.Context(), submission("job", false))
					}
					if now, _ := w.store.Get(w.Context(), location.SuccessKey); err != nil || !bytes.Equal(now, right) {
						w.violate("after damage behind %q, the job ends with %v, and _SUCCESS is %s", after, err, now)
					}
				})
			}
		}
	}
}

// cutSuccess finishes a job, and leaves the first bytes of its _SUCCESS. It returns a process that has the store to itself.
func (w *world) cutSuccess(keep func(size int) int) (job wire.Job, right []byte, next *process) {
	job = w.finish("job", false).job
	right, _ = w.store.Get(w.Context(), location.SuccessKey)
	w.store.Put(w.Context(), location.SuccessKey, right[:keep(len(right))])
	return job, right, &process{Store: w.store, name: "next"}
}

func TestASuccessThatIsEmptyOrCutIsStillItsJobs(t *testing.T) {
	for _, b := range []backend{modelOfS3, realDirectory} {
		for _, keep := range []func(int) int{func(int) int { return 0 }, func(n int) int { return n / 2 }, func(n int) int { return n - 1 }} {
			for _, by := range []string{"the same command", "a successor", "another job"} {
				simulate(t, b, 0, func(w *world) {
					job, right, next := w.cutSuccess(keep)
					var err error
					switch by {
					case "the same command":
						err = next.submit(w.Context(), submission("job", false))
					case "a successor":
						err = next.takeOver(w.Context(), job)
					default:
						if next.submit(w.Context(), submission("other", false)) == nil {
							w.violate("a job without --overwrite has replaced the output")
						}
						err = next.submit(w.Context(), submission("other", true))
					}
					now, _ := w.store.Get(w.Context(), location.SuccessKey)
					if err != nil || !w.succeeded(next) || bytes.Equal(now, right) == (by == "another job") {
						w.violate("with %d bytes left, %s ends with %v, and _SUCCESS is %s", keep(len(right)), by, err, now)
					}
				})
			}
		}
	}
}

func TestAnEmptySuccessIsStillItsJobsIfAFileIsLostToo(t *testing.T) {
	for _, b := range []backend{modelOfS3, modelOfMinIO, realDirectory} {
		for _, firstOverwrites := range []bool{false, true} {
			for _, sub := range []location.Submission{submission("job", false), submission("job", true), submission("other", true)} {
				simulate(t, b, 0, func(w *world) {
					w.finish("job", firstOverwrites)
					w.store.Put(w.Context(), location.SuccessKey)
					w.drop(w.keys("part-")[0])
					next := &process{Store: w.store, name: "next"}
					if err := next.submit(w.Context(), sub); err != nil || !w.succeeded(next) {
						w.violate("%q, with --overwrite %v, ends with %v", sub.Program, sub.Overwrite, err)
					}
				})
			}
		}
	}
}

func TestAnEmptySuccessOfAJobWithoutFilesIsOverwrittenUnlessItStandsOverAStrangers(t *testing.T) {
	for _, b := range []backend{modelOfS3, realDirectory} {
		simulate(t, b, 0, func(w *world) {
			// The processes have the store to themselves, since the world expects files.
			first, next := &process{Store: w.store, name: "first", writesNothing: true}, &process{Store: w.store, name: "next"}
			if err := first.submit(w.Context(), submission("job", false)); err != nil {
				w.Fatal(err)
			}
			const sparks = "part-00000-c000.snappy.parquet"
			w.store.Put(w.Context(), location.SuccessKey)
			w.store.Put(w.Context(), sparks)
			before := w.keys("")
			if err := next.submit(w.Context(), submission("other", true)); err == nil || !slices.Equal(before, w.keys("")) {
				w.violate("over Spark's output it ends with %v, and leaves %v", err, w.keys(""))
			}
			w.drop(sparks)
			if err := next.submit(w.Context(), submission("other", true)); err != nil || !w.succeeded(next) {
				w.violate("it ends with %v", err)
			}
		})
	}
}

func TestAnotherProgramsSuccessIsLeftAlone(t *testing.T) {
	for name, meddle := range map[string]func(*world){
		"Spark has replaced one file":  func(w *world) { w.drop(w.keys("part-")[0]); w.store.Put(w.Context(), "part-00000-c000.snappy.parquet") },
		"Spark has appended":           func(w *world) { w.store.Put(w.Context(), "part-00000-c000.snappy.parquet") },
		"Spark has replaced the files": func(w *world) { w.drop(w.keys("part-")...); w.store.Put(w.Context(), "part-00000-c000.snappy.parquet") },
		"Spark has written no rows":    func(w *world) { w.drop(w.keys("part-")...) },
		"it has a text of its own":     func(w *world) { w.store.Put(w.Context(), location.SuccessKey, []byte(`{"committer": "magic"}`)) },
	} {
		simulate(t, modelOfS3, 0, func(w *world) {
			_, _, next := w.cutSuccess(func(int) int { return 0 })
			meddle(w)
			before := maps.Clone(w.store.(*bucket).objects)
			for _, sub := range []location.Submission{submission("job", false), submission("job", true), submission("other", true)} {
				if err := next.submit(w.Context(), sub); err == nil || !maps.Equal(before, w.store.(*bucket).objects) {
					w.violate("when %s, a command has changed the location, and ends with %v", name, err)
				}
			}
		})
	}
}

// stalling is versitygw when it is slow to complete the first upload whose key has a prefix. It does
// not list that meanwhile, and Discard sees it to its end only if it is given as Finish returned it.
type stalling struct {
	*bucket
	prefix string
	busy   store.Staged
}

func stallOn(w *world, prefix string) *stalling {
	s := &stalling{bucket: w.store.(*bucket), prefix: prefix}
	s.idFormat, w.store = "00000000-0000-0000-0000-%012d", s
	return s
}

func (s *stalling) Publish(ctx context.Context, staged store.Staged) error {
	if s.busy.Key == "" && strings.HasPrefix(staged.Key, s.prefix) {
		s.busy = staged
		return store.ErrSilent
	}
	return s.bucket.Publish(ctx, staged)
}

func (s *stalling) ListStaged(ctx context.Context, prefix string) ([]store.Staged, error) {
	uploads, err := s.bucket.ListStaged(ctx, prefix)
	return slices.DeleteFunc(uploads, func(u store.Staged) bool { return u.Handle == s.busy.Handle }), err
}

func (s *stalling) Discard(ctx context.Context, uploads []store.Staged) error {
	if slices.Contains(uploads, s.busy) {
		s.bucket.Publish(ctx, s.busy)
	} else {
		uploads = slices.DeleteFunc(slices.Clone(uploads), func(u store.Staged) bool { return u.Handle == s.busy.Handle })
	}
	return s.bucket.Discard(ctx, uploads)
}

func (s *stalling) checkEnded(w *world) {
	if s.uploads[s.busy.Handle] != nil {
		w.violate("%s can still land", s.busy.Key)
	}
}

func TestAnEarlierJobsSlowCompletionDoesNotLandUnderTheNextSuccess(t *testing.T) {
	for _, prefix := range []string{"part-", location.SuccessKey} {
		for _, isEmptied := range []bool{false, true} {
			t.Run(fmt.Sprint(prefix, " emptied ", isEmptied), func(t *testing.T) {
				simulate(t, modelOfS3, 0, func(w *world) {
					s := stallOn(w, prefix)
					w.submit("earlier", false, forever)
					w.run()
					if isEmptied {
						w.empty()
					}
					next := w.submit("next", !isEmptied, forever)
					w.run()
					// A file that has got into an emptied location is a stranger's.
					isRefused := isEmptied && prefix == "part-"
					if w.succeeded(next) == isRefused || isRefused && !strings.Contains(fmt.Sprint(next.err), s.busy.Key) {
						w.violate("the next job ends with %v", next.err)
					}
					s.checkEnded(w)
					if isRefused {
						w.empty()
						w.finish("next", false)
					}
					s.bucket.Publish(w.Context(), s.busy)
				})
			})
		}
	}
}

func TestAJobDoesNotEndWhileAnEarlierCoordinatorsSuccessCanStillLand(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		s := stallOn(w, location.SuccessKey)
		w.submit("job", false, forever)
		w.run()
		w.finish("job", false)
		s.checkEnded(w)
	})
}

func TestASuccessThatIsStillBeingCompletedDoesNotOutliveARollback(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		s := stallOn(w, location.SuccessKey)
		first := w.submit("job", false, forever)
		w.run()
		next := w.start("next", forever, func(p *process, ctx context.Context) error {
			p.misses = 1
			return p.takeOver(ctx, first.job)
		})
		if w.run(); next.err != nil || w.commits != 2 {
			w.violate("the job ends with %v after %d commits", next.err, w.commits)
		}
		s.checkEnded(w)
	})
}

func TestOneEmptyingDoesNotLoseAnInventoryThatASuccessorWasReading(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		s := stallOn(w, location.SuccessKey)
		first := w.submit("job", false, forever)
		w.run()
		w.start("successor", forever, func(p *process, ctx context.Context) error { return p.takeOver(ctx, first.job) }).slow = "get _lockstep/publishing"
		w.run()
		w.empty()
		w.finish("next", false)
		s.checkEnded(w)
	})
}

// A successor reads the inventories of earlier coordinators once a round has been run again.
func TestSuccessorsLeaveTheNextJobACopyOfAnInventory(t *testing.T) {
	for steps := range mostSteps / 2 {
		simulate(t, modelOfMinIO, uint64(steps), func(w *world) {
			old := w.submit("job", false, forever)
			old.slow = "publish part"
			w.run()
			w.dropLastEntry(old)
			successor := w.start("successor", forever, func(p *process, ctx context.Context) error {
				p.firstFile = 1
				return p.takeOver(ctx, old.job)
			})
			successor.slow = "get _lockstep/publishing"
			w.run()
			w.empty()
			successor.slow, successor.steps = "", steps
			w.run()
			w.empty()
			w.finish("next", false)
		})
	}
}

// forgetful loses the first marker of an inventory once it has been staged.
type forgetful struct {
	store.Store
	hasLost bool
}

func (f *forgetful) Stage(ctx context.Context, key string) (store.Upload, error) {
	if strings.HasSuffix(key, "-sealed") && !f.hasLost {
		f.hasLost = true
		store.DiscardUnder(ctx, f.Store, "_lockstep/publishing")
	}
	return f.Store.Stage(ctx, key)
}

func TestAnInventoryThatIsLostIsStagedAgain(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		w.store = &forgetful{Store: w.store}
		w.finish("job", false)
	})
}

// spoiling does some harm to the first copy of every inventory's list.
type spoiling struct {
	store.Store
	harm string
}

func (s spoiling) harms(key, harm string) bool {
	return harm == s.harm && strings.HasPrefix(key, "_lockstep/publishing-") && !strings.HasSuffix(key, "-copy")
}

func (s spoiling) Publish(ctx context.Context, staged store.Staged) error {
	if s.harms(staged.Key, "refused") {
		return store.ErrDamaged
	}
	return s.Store.Publish(ctx, staged)
}

func (s spoiling) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := s.Store.Get(ctx, key)
	switch {
	case err == nil && s.harms(key, "cut short"):
		return data[:len(data)/2], nil
	case err == nil && s.harms(key, "another key"):
		return bytes.ReplaceAll(data, []byte("_SUCCESS"), []byte("_SUCCESR")), nil
	case err == nil && s.harms(key, "another id"):
		return bytes.ReplaceAll(data, []byte(`"handle": "0`), []byte(`"handle": "1`)), nil
	case err == nil && s.harms(key, "held back"):
		return nil, errors.Join(store.ErrUnavailable, store.ErrHeldBack)
	}
	return data, err
}

func TestTheSecondCopyOfAnInventoryIsReadIfTheFirstIsDamaged(t *testing.T) {
	for _, harm := range []string{"refused", "cut short", "held back", "another key", "another id"} {
		for _, next := range []string{"job", "another"} {
			t.Run(harm+", "+next, func(t *testing.T) {
				simulate(t, modelOfS3, 0, func(w *world) {
					s := stallOn(w, location.SuccessKey)
					w.submit("job", false, forever)
					w.run()
					w.store = spoiling{s, harm}
					w.finish(next, next != "job")
					s.checkEnded(w)
				})
			})
		}
	}
}

// unaborting is a store to credentials that lack s3:AbortMultipartUpload.
type unaborting struct{ *bucket }

func (unaborting) Discard(_ context.Context, uploads []store.Staged) error {
	if len(uploads) > 0 {
		return fs.ErrPermission
	}
	return nil
}

func TestJobsThatMayNotAbortUploadsCanFollowOneThatHasFinished(t *testing.T) {
	for _, b := range []backend{modelOfS3, modelOfMinIO} {
		simulate(t, b, 0, func(w *world) {
			s := unaborting{w.store.(*bucket)}
			s.idFormat, w.store = "00000000-0000-0000-0000-%012d", s // as on versitygw
			for i := range 6 {
				isEmptied := i > 2
				if isEmptied {
					w.empty()
				}
				next := w.submit(fmt.Sprint("job", i), !isEmptied, forever)
				if w.run(); !w.succeeded(next) {
					w.violate("job %d ends with %v", i, next.err)
				}
			}
		})
	}
}
