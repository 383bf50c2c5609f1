package location

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/store"
)

// ReadStatus works out where the job in s stands. It writes nothing. Its error
// is store.ErrNotFound if there is no job.
func ReadStatus(ctx context.Context, s store.Store) (*report.Snapshot, error) {
	claimant, err := ReadOwner(ctx, s)
	if err != nil {
		return nil, err
	}
	o, err := claimant.standing(ctx)
	if errors.Is(err, store.ErrNotFound) {
		o = claimant
	} else if err != nil {
		return nil, err
	}
	snapshot, err := o.status(ctx)
	if errors.Is(err, store.ErrNotFound) { // It has a claim, but has not begun.
		if o, err = o.publishedBefore(ctx); err == nil {
			snapshot, err = o.status(ctx)
		}
	}
	if control.MayPass(err) || err == nil && snapshot.Status == report.Succeeded {
		return snapshot, err
	}
	if errors.Is(claimant.Check(ctx), ErrLost) {
		return ReadStatus(ctx, s) // A later job may have removed what this one had.
	}
	return snapshot, err
}

// publishedBefore returns the earlier job whose _SUCCESS is there, or store.ErrNotFound.
func (o *Owner) publishedBefore(ctx context.Context) (*Owner, error) {
	m, err := readManifest(ctx, o.Store)
	for n := o.Number - 1; n > 0 && err == nil; n-- {
		var earlier *Owner
		if earlier, err = readClaim(ctx, o.Store, n); err == nil && earlier.Job == m.Job {
			return earlier, nil
		}
	}
	return nil, cmp.Or(err, store.ErrNotFound)
}

// status is ReadStatus for one job. Its error is store.ErrNotFound if that has no log.
func (o *Owner) status(ctx context.Context) (*report.Snapshot, error) {
	s := o.Store
	// The log is read last, so that it is at least as new as the other three.
	entries, err := s.List(ctx, joblog.EntriesPrefix(o.Job))
	if err != nil {
		return nil, err
	}
	success, err := readManifest(ctx, s)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return nil, err
	}
	last, err := o.ReadReport(ctx)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return nil, err
	}
	h, err := o.ReadLog(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(o.checkNoGap(entries, h), checkLogEnd(ctx, s, success, h)); err != nil {
		return nil, err
	}
	if h.Leader == nil {
		return nil, store.ErrNotFound
	}

	published := success.describes(h)
	snapshot := &report.Snapshot{Report: h.Report(), Coordinator: h.Leader.Address}
	if !h.Committed() {
		snapshot.Progress = &report.Progress{
			Round: h.Attempt.Round, Label: h.Plan.Label, Workers: h.Leader.Ranks, Rows: h.Plan.Done, Total: h.Plan.Total,
		}
	}
	switch isLatest := last != nil && last.Epoch == h.Epoch && published == (last.Status == report.Succeeded); {
	case isLatest && !published && last.RoundsSaved != snapshot.RoundsSaved: // Its coordinator ended while an entry was on its way.
		snapshot.Status, snapshot.Reason, snapshot.Usage = last.Status, last.Reason, last.Usage
	case isLatest:
		snapshot.Report = last
	case published:
		snapshot.Status = report.Succeeded
	default:
		snapshot.Status = report.Unfinished
	}
	if !published {
		if !h.Resumable() {
			snapshot.Reason = strings.TrimPrefix(snapshot.Reason+"; "+errOtherRelease(s).Error(), "; ")
		}
		if success.Job == 0 || success.Job == o.Job {
			return snapshot, nil
		}
		return snapshot, o.noteRestored(ctx, snapshot, h)
	}
	c, err := list(ctx, s)
	if err != nil {
		return nil, err
	}
	// If _SUCCESS has gone or changed since it was read, the files were there at that time.
	if !c.success.describes(h) {
		return snapshot, nil
	}
	err = cmp.Or(c.checkFinished(ctx), c.checkSizes(), c.checkAlone())
	if isUnusable(err) {
		snapshot.Status, snapshot.Reason, err = report.Failed, err.Error(), nil
	}
	return snapshot, err
}

// noteRestored marks a job as failed if another's _SUCCESS keeps its command from resuming it.
func (o *Owner) noteRestored(ctx context.Context, snapshot *report.Snapshot, log *joblog.History) error {
	if may, err := o.mayOverwrite(ctx); may || err != nil {
		return err
	}
	c, err := list(ctx, o.Store)
	if err == nil && !c.spoilt(log) {
		err = o.checkNotRestored(ctx, log, slices.DeleteFunc(c.objects, func(x store.Object) bool { return !isSuccess(x) }))
	}
	if isRefusal(err) {
		snapshot.Status, snapshot.Reason, err = report.Failed, err.Error(), nil
	}
	return err
}

// checkSizes fails if a file that _SUCCESS lists is there with another size.
func (c *contents) checkSizes() error {
	if keys := c.resized(); len(keys) > 0 {
		return unusable("the job had finished, but its file %s has changed: remove it, and give --overwrite to run the job again", c.store.URL(keys[0]))
	}
	return nil
}

// checkAlone fails if readers would find a job's file that _SUCCESS does not list, as in a backup from which nothing is deleted.
func (c *contents) checkAlone() error {
	published := fileSet{}
	published.add(c.success)
	for _, o := range c.objects {
		job := joblog.JobOf(o.Key)
		if job == 0 || !couldBeData(o) || published.names(o.Key) {
			continue
		}
		// A checksum or an index may be named after one of the output's own files.
		if job != c.success.Job || strings.HasSuffix(o.Key, ".parquet") {
			return unusable("the job had finished, but %s is not of its output, and adds rows to it: remove the files that _SUCCESS does not list", c.store.URL(o.Key))
		}
	}
	return nil
}

// checkLogEnd is checkLogAgrees for a _SUCCESS that was read before the log.
func checkLogEnd(ctx context.Context, s store.Store, success manifest, log *joblog.History) error {
	if success.Job != log.Job || success.describes(log) {
		return nil
	}
	c, err := list(ctx, s)
	if err != nil {
		return err
	}
	if err := log.CatchUp(ctx, s); err != nil { // The job may have been rolled back, and published since.
		return err
	}
	return c.checkLogAgrees(log)
}

// ReadReport returns the report that one of the job's coordinators left when it ended.
// A report is optional, so for one that is damaged the error is store.ErrNotFound too.
func (o *Owner) ReadReport(ctx context.Context) (*report.Report, error) {
	data, err := o.Store.Get(ctx, joblog.ReportKey(o.Job))
	if unlessHeldBack(err) != nil {
		return nil, err
	}
	r := &report.Report{}
	if reportSeal.unmarshal(data, r) != nil {
		return nil, store.ErrNotFound
	}
	return r, nil
}

// WriteReport keeps the job's report beside its log.
func (o *Owner) WriteReport(ctx context.Context, r *report.Report) error {
	data, err := reportSeal.marshal(r)
	if err != nil {
		return err
	}
	return o.Store.Put(ctx, joblog.ReportKey(o.Job), data)
}
