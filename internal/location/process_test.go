package location_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/store"
)

// ranks is how many workers a simulated job has. Each writes one file.
const ranks = 2

const mostRollbacks = 3

// process is a store as one simulated process sees it: each request waits until
// the world lets it through, and so can be held up at any step.
type process struct {
	store.Store
	world *world
	name  string
	// steps is how many more requests it makes before it is paused.
	steps int
	// slow, if set, is part of the label of requests that wait until it is woken.
	slow string

	// misses is how many more of the files that it publishes it wrongly finds gone.
	misses int

	// firstFile is the number in the names of its files.
	firstFile int
	// partitions has the folder of each rank's file.
	partitions [ranks]string
	// writesNothing makes it a program without output files.
	writesNothing bool
	// hasNoRounds makes it a program whose first plan commits the job.
	hasNoRounds bool
	// reclaims makes it try to get back a location that it has lost. It may then wait for time to pass.
	reclaims bool

	job  wire.Job
	done bool
	err  error
}

// request is one that waits. Its label is the same in every run of a seed.
type request struct {
	from    *process
	label   string
	granted chan struct{}
}

func (r *request) held() bool {
	return r.from.steps == 0 || r.from.slow != "" && strings.Contains(r.label, r.from.slow)
}

var randomID = regexp.MustCompile(`[0-9a-f]{16}`)

func (p *process) await(op, key string) {
	if p.world == nil {
		return
	}
	r := &request{p, p.name + " " + op + " " + randomID.ReplaceAllString(key, "JOB"), make(chan struct{})}
	p.world.mu.Lock()
	p.world.waiting = append(p.world.waiting, r)
	p.world.mu.Unlock()
	<-r.granted
}

// A request that has been sent is carried out even if its sender gives up.
var sent = context.WithoutCancel

func (p *process) List(ctx context.Context, prefix string) ([]store.Object, error) {
	p.await("list", prefix)
	return p.Store.List(sent(ctx), prefix)
}

func (p *process) Get(ctx context.Context, key string) ([]byte, error) {
	p.await("get", key)
	return p.Store.Get(sent(ctx), key)
}

func (p *process) Put(ctx context.Context, key string, parts ...[]byte) error {
	p.await("put", key)
	return p.Store.Put(sent(ctx), key, parts...)
}

func (p *process) Create(ctx context.Context, key string, data []byte) error {
	p.await("create", key)
	return p.Store.Create(sent(ctx), key, data)
}

func (p *process) Stage(ctx context.Context, key string) (store.Upload, error) {
	p.await("stage", key)
	u, err := p.Store.Stage(sent(ctx), key)
	return heldUpload{u, p, key}, err
}

type heldUpload struct {
	store.Upload
	by  *process
	key string
}

func (u heldUpload) Finish() (store.Staged, error) {
	u.by.await("finish", u.key)
	return u.Upload.Finish()
}

func (p *process) Publish(ctx context.Context, s store.Staged) error {
	p.await("publish", s.Key)
	if p.misses > 0 && joblog.JobOf(s.Key) != 0 {
		p.misses--
		return store.ErrNotFound
	}
	return p.Store.Publish(sent(ctx), s)
}

func (p *process) CheckStaged(ctx context.Context, s store.Staged) error {
	p.await("check-staged", s.Key)
	return p.Store.CheckStaged(sent(ctx), s)
}

func (p *process) ListStaged(ctx context.Context, prefix string) ([]store.Staged, error) {
	p.await("list-staged", prefix)
	return p.Store.ListStaged(sent(ctx), prefix)
}

func (p *process) Discard(ctx context.Context, uploads []store.Staged) (err error) {
	for i, u := range uploads {
		p.await("discard", u.Key)
		err = errors.Join(err, p.Store.Discard(sent(ctx), uploads[i:i+1]))
	}
	return err
}

func (p *process) Remove(ctx context.Context, keys []string) (err error) {
	for i, key := range keys {
		p.await("remove", key)
		err = errors.Join(err, p.Store.Remove(sent(ctx), keys[i:i+1]))
	}
	return err
}

func (p *process) RemoveVersion(ctx context.Context, o store.Object) error {
	p.await("remove-version", o.Key)
	return p.Store.RemoveVersion(sent(ctx), o)
}

func (p *process) TryRemoving(ctx context.Context, spare string, allowed, keys []string) error {
	bucket, canTry := p.Store.(store.Trier)
	if !canTry {
		return nil
	}
	p.await("try-removing", spare)
	return bucket.TryRemoving(sent(ctx), spare, allowed, keys)
}

func (p *process) WithFence(ctx context.Context, lookAndRemove func(context.Context) error) error {
	p.await("open-fence", "")
	return p.Store.WithFence(ctx, lookAndRemove)
}

func (p *process) CloseFences(ctx context.Context) error {
	p.await("close-fences", "")
	return p.Store.CloseFences(sent(ctx))
}

func (p *process) Delete(ctx context.Context, prefix string) error {
	objects, err := p.List(ctx, prefix)
	for _, o := range objects {
		err = errors.Join(err, p.Remove(ctx, []string{o.Key}))
	}
	return err
}

func submission(name string, overwrite bool) location.Submission {
	return location.Submission{
		Spec: joblog.Spec{Program: name, Ranks: ranks}, Overwrite: overwrite,
		Inputs: func() ([]joblog.Input, error) { return nil, nil },
	}
}

// submit is the life of a submitter's first coordinator.
func (p *process) submit(ctx context.Context, sub location.Submission) error {
	const tries = 5
	for range tries {
		found, err := location.Submit(ctx, p, sub)
		if err == nil && found.Log.Leader == nil {
			err = found.Begin(ctx, func(context.Context) error { return nil })
		} else if err == nil {
			err = found.Regain(ctx)
		}
		if err == nil {
			return p.lead(ctx, found)
		}
		if !errors.Is(err, store.ErrExists) {
			return err
		}
	}
	return store.ErrExists
}

// takeOver is the life of a later coordinator, or of a standby.
func (p *process) takeOver(ctx context.Context, job wire.Job) error {
	found, err := location.Continue(ctx, p, job)
	if err != nil {
		return err
	}
	return p.lead(ctx, found)
}

// lead runs a job of one round. Unlike a real coordinator it never looks at the
// claim of its own accord, so safety is shown not to depend on that.
func (p *process) lead(ctx context.Context, found *location.Found) error {
	if found.Published {
		return found.Tidy(ctx)
	}
	log := found.Log
	write := func(e joblog.Entry) error {
		e.Number, e.Job = log.Next(), log.Job
		if err := found.Append(ctx, e); err != nil {
			return err
		}
		return log.Apply(e)
	}
	takeover := joblog.Entry{Takeover: &joblog.Takeover{Spec: joblog.Spec{Ranks: ranks}, Nonce: p.name}}
	if log.Leader == nil {
		takeover.Next = &joblog.Plan{Commit: p.hasNoRounds}
	}
	if err := write(takeover); err != nil {
		return err
	}
	p.job = log.Job
	err := p.finish(ctx, found, write)
	if errors.Is(err, location.ErrLost) {
		_ = location.Abandon(ctx, p, log.Job)
	} else if err == nil {
		_, _ = found.WriteReport(ctx, &report.Report{}), found.Tidy(ctx)
	}
	return err
}

// finish runs the round and publishes it, and does both again if a file is lost.
func (p *process) finish(ctx context.Context, found *location.Found, write func(joblog.Entry) error) error {
	log := found.Log
	if !log.Committed() {
		checkpoints, err := p.runRound(ctx, log.Attempt)
		if err != nil {
			return err
		}
		save := &joblog.Save{Attempt: log.Attempt, Checkpoints: checkpoints}
		if err := write(joblog.Entry{Save: save, Next: &joblog.Plan{Commit: true}}); err != nil {
			return err
		}
	}
	if p.world != nil && log.Saved != nil {
		p.world.countCommit(log)
	}
	err := found.Publish(ctx, log)
	if p.reclaims && errors.Is(err, location.ErrLost) {
		if again := location.Reclaim(ctx, p, log.Job); again != nil {
			found.Owner = again
			return p.finish(ctx, found, write)
		}
	}
	loss, lost := errors.AsType[*control.Failure](err)
	if !lost || log.Rollbacks(1) == mostRollbacks {
		return err
	}
	if err := write(joblog.Entry{Redo: &joblog.Redo{Attempt: log.Attempt, From: 1, Lost: loss.Lost}}); err != nil {
		return err
	}
	return p.finish(ctx, found, write)
}

func (p *process) runRound(ctx context.Context, attempt wire.Attempt) ([]joblog.Checkpoint, error) {
	checkpoints, errs := make([]joblog.Checkpoint, ranks), make([]error, ranks)
	var workers sync.WaitGroup
	for rank := range wire.Rank(ranks) {
		workers.Go(func() { checkpoints[rank], errs[rank] = p.work(ctx, p.job, rank, attempt) })
	}
	workers.Wait()
	return checkpoints, errors.Join(errs...)
}

// work is one worker's round. No two processes write the same rows.
func (p *process) work(ctx context.Context, job wire.Job, rank wire.Rank, attempt wire.Attempt) (c joblog.Checkpoint, err error) {
	if p.writesNothing {
		return c, nil
	}
	upload, err := p.Stage(ctx, joblog.FileKey(job, p.partitions[rank], joblog.NoPosition, rank, attempt, p.firstFile, ".parquet"))
	if err != nil {
		return c, err
	}
	fmt.Fprint(upload, "rows of ", p.name)
	staged, err := upload.Finish()
	c.Files = []joblog.File{{Staged: staged}}
	return c, errors.Join(err, p.Put(ctx, fmt.Sprint(joblog.StatePrefix(job), rank, p.name)))
}

// countCommit counts a log's commit once. A successor may read it before its writer has the store's answer.
func (w *world) countCommit(log *joblog.History) {
	if _, again := w.counted.LoadOrStore([2]any{log.Job, log.Saved.Attempt}, true); !again {
		w.commits++
	}
}
