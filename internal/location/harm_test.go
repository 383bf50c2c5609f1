package location_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/report"
	"lockstep/store"
)

// keys returns the keys that begin with prefix.
func (w *world) keys(prefix string) (keys []string) {
	objects, _ := w.store.List(w.Context(), prefix)
	for _, o := range objects {
		keys = append(keys, o.Key)
	}
	return keys
}

func (w *world) drop(keys ...string) { _ = w.store.Remove(w.Context(), keys) }

// untilCommit starts a job, and pauses it once it has written the entry that commits.
func (w *world) untilCommit(name string, overwrite bool) *process {
	before, p := w.commits, w.submit(name, overwrite, 0)
	for w.run(); w.commits == before; w.run() {
		p.steps = 1
	}
	return p
}

// dropEntries loses some entries of a log, and their copies.
func (w *world) dropEntries(keys ...string) {
	for _, key := range keys {
		w.drop(key, copyOf(key))
	}
}

func copyOf(entry string) string { return strings.Replace(entry, "/log/", "/log-copy/", 1) }

func (w *world) dropLastEntry(p *process) { w.dropEntries(slices.Max(w.keys(joblog.LogPrefix(p.job)))) }

// meddling is a store that fails the requests for which refuse returns an error.
type meddling struct {
	store.Store
	refuse func(op, key string) error
}

func (m meddling) Get(ctx context.Context, key string) ([]byte, error) {
	if err := m.refuse("get", key); err != nil {
		return nil, err
	}
	return m.Store.Get(ctx, key)
}

func (m meddling) Remove(ctx context.Context, keys []string) error {
	for _, key := range keys {
		if err := m.refuse("remove", key); err != nil {
			return err
		}
	}
	return m.Store.Remove(ctx, keys)
}

// trying is a store on a server that takes trials, and refuses them as it does removals.
type trying struct{ meddling }

func (s trying) TryRemoving(_ context.Context, _ string, _, keys []string) (err error) {
	for _, key := range keys {
		err = errors.Join(err, s.refuse("remove", key))
	}
	return err
}

func (m meddling) Sync(_ context.Context, key string) error { return m.refuse("sync", key) }

var errExpired = errors.New("the token has expired")

// refusing returns a store that refuses one kind of request, for the keys that contain part.
func refusing(s store.Store, op, part string) store.Store {
	return meddling{s, func(asked, key string) error {
		if asked == op && strings.Contains(key, part) {
			return errExpired
		}
		return nil
	}}
}

func TestACommandThatItsPlanRefusesChangesNothing(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("earlier", false)
		b := w.store.(*bucket)
		whole := maps.Clone(b.objects)
		defer func() { b.objects = whole }()
		w.drop(append(w.keys(joblog.WorkPrefix), w.keys("part-")[0])...)
		before := w.keys("")
		found, err := location.Submit(w.Context(), b, submission("misspelt", true))
		if err != nil {
			w.Fatal(err)
		}
		err = found.Begin(w.Context(), func(context.Context) error { return os.ErrInvalid })
		if after := w.keys(""); !errors.Is(err, os.ErrInvalid) || !slices.Equal(before, after) {
			w.Errorf("of %q it has left %q, and ended with %v", before, after, err)
		}
	})
}

func TestAPrunedOutputStaysUntilTheCommit(t *testing.T) {
	ctx, b := t.Context(), newBucket()
	kept, pruned := "part-00000-0001-0-0000000000000001.parquet", "part-00001-0001-0-0000000000000001.parquet"
	_ = b.Put(ctx, kept)
	_ = b.Put(ctx, location.SuccessKey, fmt.Appendf(nil, `{"job": "0000000000000001", "files": [{"name": %q}, {"name": %q}]}`, kept, pruned))
	found, err := location.Submit(ctx, b, submission("job", true))
	if err == nil {
		err = found.Begin(ctx, noPlan)
	}
	if err != nil || b.objects[kept] == nil || b.objects[location.SuccessKey] == nil {
		t.Errorf("the location has %q: %v", slices.Collect(maps.Keys(b.objects)), err)
	}
}

func TestNoProgramReplacesWhatItNamesAsAnInput(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("earlier", false)
		file := w.keys("part-")[0]
		for name, refused := range map[string]bool{w.store.URL(file): true, w.store.URL(""): true, w.store.URL("_table"): false, file: false} {
			sub := submission("job", true)
			sub.Inputs = func() ([]joblog.Input, error) { return []joblog.Input{{Name: name}}, nil }
			if _, err := location.Submit(w.Context(), w.store, sub); (err != nil) != refused {
				w.violate("with the input %s: %v", name, err)
			}
		}
	})
}

// refuseLate has a job refused after it has begun its log.
func (w *world) refuseLate(name string, overwrite bool) { w.untilLog(name, overwrite)() }

// untilLog starts a job, pauses it once it has begun its log, and returns a function that has it refused.
func (w *world) untilLog(name string, overwrite bool) (refuse func()) {
	p := w.submit(name, overwrite, 0)
	for w.run(); p.job == 0; w.run() {
		p.steps = 1
	}
	owner, _ := location.ReadOwner(w.Context(), w.store)
	return func() { _ = owner.WriteReport(w.Context(), &report.Report{Status: report.Refused, Epoch: 1}) }
}

func TestAJobThatIsRefusedForItsLinksDoesNotKeepTheLocation(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.refuseLate("refused", false)
		finished := w.finish("job", false)
		w.refuseLate("job", true)
		w.refuseLate("refused", true)
		if found, err := location.Submit(w.Context(), w.store, submission("job", false)); err != nil || !found.Published || found.Job != finished.job {
			w.violate("the finished job's command does not find it: %v", err)
		}
		if status, err := location.ReadStatus(w.Context(), w.store); err != nil || status.Status != report.Succeeded {
			w.violate("status does not find the finished job: %v", err)
		}
		if _, err := location.Submit(w.Context(), w.store, submission("refused", false)); err == nil {
			w.violate("a command without --overwrite would replace the output")
		}
		w.finish("next", true)
	})
}

func TestAbandoningAnEmptiedLocationStopsASuccessThatIsOnItsWay(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		p := w.submit("job", false, forever)
		p.slow = "publish _SUCCESS"
		w.run()
		w.empty()
		w.start("successor", forever, func(by *process, ctx context.Context) error { return location.Abandon(ctx, by, p.job) })
		w.run()
		w.also = w.checkWhole
	})
}

func TestAManifestCannotNameAUsersFileForDeletion(t *testing.T) {
	b := newBucket()
	_ = b.Put(t.Context(), "thesis.tex", []byte("text"))
	_ = b.Put(t.Context(), location.SuccessKey, []byte(`{"job": "0000000000000001", "files": [{"name": "thesis.tex", "bytes": 4}]}`))
	if _, err := location.Submit(t.Context(), b, submission("job", true)); !strings.Contains(fmt.Sprint(err), "thesis.tex is not known") {
		t.Errorf("got %v", err)
	}
}

func TestAnEarlierOutputStaysIfAStagedFileIsDamaged(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		earlier := w.finish("earlier", false)
		p := w.untilCommit("job", true)
		for _, u := range w.store.(*bucket).uploads {
			u.Truncate(1)
		}
		w.also = func() {
			if w.commits == 2 && !w.succeeded(earlier) {
				w.violate("the earlier output went before another was ready")
			}
		}
		w.wakeAll()
		if w.run(); !w.succeeded(p) {
			w.violate("the job has ended with %v", p.err)
		}
	})
}

// S3 shows damage on its disk only in a file that has been published.
func TestEarlierFilesStayUntilTheNewOnesHaveBeenPublished(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("earlier", false)
		files := w.keys("part-")
		p := w.untilCommit("job", true)
		p.misses = 1
		w.also = func() {
			if w.commits == 2 && len(w.keys(files[0])) == 0 {
				w.violate("%s went before the new files were known to be whole", files[0])
			}
		}
		w.wakeAll()
		if w.run(); !w.succeeded(p) || w.commits != 3 {
			w.violate("the job has ended with %v", p.err)
		}
	})
}

func TestAnOverwriteThatStoppedAmongTheDeletionsNeedsNoEarlierLog(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("earlier", false)
		w.drop(w.keys(joblog.WorkPrefix)...)
		p := w.submit("job", true, 0)
		w.run()
		p.Store = refusing(w.store, "remove", w.keys("part-")[0])
		w.wakeAll()
		if w.run(); !errors.Is(p.err, errExpired) {
			w.Fatalf("the job has ended with %v", p.err)
		}
		if again := w.finish("job", true); again.job != p.job {
			w.violate("the job was not resumed")
		}
	})
}

func TestOverwriteDoesNotReplaceAJobThatItCouldNotRead(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.untilCommit("job", true)
		if _, err := location.Submit(w.Context(), refusing(w.store, "get", "log-copy/00000002"), submission("job", true)); !errors.Is(err, errExpired) {
			w.violate("got %v", err)
		}
		// Without the claim, a command that chooses its number of workers would become another job.
		if _, err := location.EarlierClaim(w.Context(), refusing(w.store, "get", "claims"), submission("job", true)); !errors.Is(err, errExpired) {
			w.violate("got %v for the claim", err)
		}
	})
}

func TestAFinishedOutputOutlivesItsLog(t *testing.T) {
	for name, lose := range map[string]func(*world, *process){
		"the last entry": (*world).dropLastEntry,
		"every entry":    func(w *world, p *process) { w.dropEntries(w.keys(joblog.LogPrefix(p.job))...) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, modelOfS3, 0, func(w *world) {
				first := w.finish("job", true)
				lose(w, first)
				files := w.keys("part-")
				same := w.submit("job", false, forever)
				successor := w.start("successor", forever, func(p *process, ctx context.Context) error { return p.takeOver(ctx, first.job) })
				if w.run(); same.err == nil || successor.err == nil || !w.succeeded(first) || !slices.Equal(files, w.keys("part-")) {
					w.violate("the same command has ended with %v, and a takeover with %v", same.err, successor.err)
				}
				if again := w.finish("job", true); again.job == first.job {
					w.violate("--overwrite has run under the id of the job that it replaces")
				}
			})
		})
	}
}

// The round that is run again puts its rows in files of other names.
func TestALostCommitEntryDoublesNoRows(t *testing.T) { onEachModel(t, loseTheCommit) }

func loseTheCommit(t *testing.T, b backend) {
	for first := range mostSteps / 3 {
		for second := 0; second < mostSteps/2; second += 3 {
			simulate(t, b, uint64(first+second), func(w *world) {
				old := w.untilCommit("job", false)
				old.steps = first
				w.run()
				w.dropLastEntry(old)
				next := w.start("successor", second, func(p *process, ctx context.Context) error {
					p.firstFile = 1
					return p.takeOver(ctx, old.job)
				})
				w.run()
				w.wakeAll()
				if w.run(); !w.succeeded(old) {
					w.violate("the coordinators have ended with %v and %v", old.err, next.err)
				}
			})
		}
	}
}

func TestSuccessIsPublishedOnlyOverItsOwnList(t *testing.T) {
	for name, c := range map[string]struct {
		meddle func(w *world, file string)
		reason string // if the job cannot mend it
	}{
		"a file goes":               {func(w *world, file string) { w.drop(file) }, ""},
		"a file is cut":             {func(w *world, file string) { _ = w.store.Put(w.Context(), file) }, ""},
		"a copy comes":              {func(w *world, file string) { _ = w.store.Put(w.Context(), file+".bak") }, ".bak is not of this job"},
		"a file comes further down": {func(w *world, _ string) { _ = w.store.Put(w.Context(), "a=b/more/rows") }, "rows is not of this job"},
		"a directory comes":         {func(w *world, _ string) { _ = w.store.Put(w.Context(), "more/rows") }, "rows is not of this job"},
		"a job begins below": {func(w *world, _ string) {
			_, _ = w.store.Put(w.Context(), "sub/rows"), w.store.Put(w.Context(), "sub/_lockstep/claims/00000001.json")
		}, ""},
		"a name changes its case": {func(w *world, file string) {
			w.drop(file)
			_ = w.store.Put(w.Context(), strings.ToUpper(file))
		}, "tells upper case from lower"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, modelOfS3, 0, func(w *world) {
				p := w.submit("job", false, forever)
				p.slow = "publish part-00001"
				w.run()
				c.meddle(w, w.keys("part-")[0])
				w.wakeAll()
				if w.run(); w.succeeded(p) != (c.reason == "") || !strings.Contains(fmt.Sprint(p.err), c.reason) {
					w.violate("the job has ended with %v", p.err)
				}
			})
		})
	}
}

// Its files are still exactly its own, so only the claim or the log can tell it to stop.
func TestSuccessThatIsStagedLateDoesNotAppearOverFilesThatAreAboutToGo(t *testing.T) {
	for name, next := range map[string]func(*process, context.Context, *process) error{
		"a later job": func(p *process, ctx context.Context, _ *process) error {
			return p.submit(ctx, submission("next", true))
		},
		"a rollback": func(p *process, ctx context.Context, old *process) error {
			p.misses = 1
			return p.takeOver(ctx, old.job)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, modelOfS3, 0, func(w *world) {
				old := w.submit("old", false, forever)
				old.slow = "stage _SUCCESS"
				w.run()
				later := w.start("next", forever, func(p *process, ctx context.Context) error { return next(p, ctx, old) })
				later.slow = map[string]string{"a later job": "publish part", "a rollback": "remove part"}[name]
				w.run()
				old.slow = ""
				if w.run(); w.succeeded(old) {
					w.violate("its _SUCCESS has appeared")
				}
			})
		})
	}
}

func TestSuccessIsReportedOnlyOnceItIsDurable(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job, s := w.finish("job", false).job, refusing(w.store, "sync", location.SuccessKey)
		_, continued := location.Continue(w.Context(), s, job)
		_, submitted := location.Submit(w.Context(), s, submission("job", false))
		_, status := location.ReadStatus(w.Context(), s)
		if !errors.Is(continued, errExpired) || !errors.Is(submitted, errExpired) || !errors.Is(status, errExpired) {
			w.violate("without a sync, a takeover gets %v, the same command %v, and status %v", continued, submitted, status)
		}
	})
}

func TestStatusNamesAFileThatIsGone(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("job", false)
		file := w.keys("part-")[0]
		w.drop(file)
		defer w.empty()
		if status, err := location.ReadStatus(w.Context(), w.store); err != nil || status.Status != report.Failed || !strings.Contains(status.Reason, file) {
			w.Errorf("got %+v, %v", status.Report, err)
		}
	})
}

func TestStatusNamesAFileThatIsCutShort(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("job", false)
		file := w.keys("part-")[0]
		_ = w.store.Put(w.Context(), file)
		defer w.empty()
		if status, err := location.ReadStatus(w.Context(), w.store); err != nil || status.Status != report.Failed || !strings.Contains(status.Reason, file) {
			w.Errorf("got %+v, %v", status.Report, err)
		}
	})
}

func TestWhatAKilledCheckLeavesDoesNotBlockTheLocation(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("job", false)
		_ = w.store.Put(w.Context(), "_verify-0123abcd/_lockstep/in-use")
		_ = w.store.Put(w.Context(), "_bench-collectives-0123abcd/_lockstep/in-use")
		_ = w.store.Put(w.Context(), "_parts-ABCDEFGHIJKLMNOPQRSTUVW234", []byte("parts"))
		if found, err := location.Submit(w.Context(), w.store, submission("job", false)); err != nil || !found.Published {
			w.violate("the same command does not find it finished: %v", err)
		}
		w.finish("next", true)
	})
}
