package location

import (
	"context"
	"errors"
	"maps"
	"slices"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/store"
)

// A claim lasts, but its Overwrite is good for one replacement, of the jobs that were there when it began. Any
// other output that is in the location was put there by someone who wants it.

// spendOverwrite is for a job that has found nothing in view but its own files. It precedes
// _SUCCESS, so that no job has finished without it, whatever becomes of its coordinator.
func (o *Owner) spendOverwrite(ctx context.Context) error {
	if !o.Overwrite {
		return nil
	}
	return o.Store.Put(ctx, joblog.OverwrittenKey(o.Job))
}

// mayOverwrite reports whether the job may still replace another's output.
func (o *Owner) mayOverwrite(ctx context.Context) (bool, error) {
	if !o.Overwrite {
		return false, nil
	}
	if _, err := o.Store.Get(ctx, joblog.OverwrittenKey(o.Job)); !errors.Is(err, store.ErrNotFound) {
		return false, unlessHeldBack(err)
	}
	r, err := o.ReadReport(ctx) // An output of log version 4 has only this.
	return err != nil || r.Status != report.Succeeded, unlessNotFound(err)
}

// checkNotRestored refuses the job if it may not overwrite others, and any of them is still there.
func (o *Owner) checkNotRestored(ctx context.Context, log *joblog.History, others []store.Object) error {
	if len(others) == 0 {
		return nil
	}
	if may, err := o.mayOverwrite(ctx); may && !cameLater(log, others) || err != nil {
		return err
	}
	// Another of the job's coordinators may have replaced them since they were listed.
	c, err := list(ctx, o.Store)
	if err != nil {
		return err
	}
	listed := map[store.Object]bool{}
	for _, x := range others {
		listed[x] = true
	}
	spent := o.Claim
	spent.Overwrite = false
	return c.admit(ctx, spent, slices.DeleteFunc(c.besides(o.Job, nil), func(x store.Object) bool { return !listed[x] || joblog.JobOf(x.Key) == o.Job }))
}

// jobs returns those that anything in the location is named for.
func (c *contents) jobs() map[wire.Job]bool {
	jobs := map[wire.Job]bool{c.success.Job: true}
	for _, o := range c.objects {
		jobs[joblog.JobOf(o.Key)] = true
	}
	delete(jobs, 0)
	return jobs
}

// noteReplaced fixes the jobs that an overwrite may replace, by what its sweep has found. Until then a job whose
// location was emptied can still add some files or its _SUCCESS, but a whole output that has come was restored.
func (f *Found) noteReplaced(c *contents) error {
	if !f.Overwrite {
		return nil
	}
	if f.listed != nil && !f.listed[c.success.Job] && len(c.success.Files) > 0 && c.whole() {
		return refusal("an output was restored in %s after this command began: to replace that too, run the command again", f.Store.URL(""))
	}
	jobs := c.jobs()
	jobs[f.Job] = true
	maps.Copy(jobs, f.overwrites) // Their files were spared, and may yet appear.
	f.swept = slices.Sorted(maps.Keys(jobs))
	return nil
}

// cameLater reports whether any of objects is of a job that was not in the location when log began. An earlier release's does not say.
func cameLater(log *joblog.History, objects []store.Object) bool {
	if log.Leader == nil || log.Entries[0].Takeover.Replaces == nil {
		return false
	}
	return slices.ContainsFunc(objects, func(o store.Object) bool {
		job := joblog.JobOf(o.Key)
		return job != 0 && !slices.Contains(log.Entries[0].Takeover.Replaces, job)
	})
}

// asFailure is for a job that has run, which fails where a command would be refused.
func asFailure(err error) error {
	if isRefusal(err) {
		return errors.New(err.Error())
	}
	return err
}
