package location

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/store"
)

// A job can be refused after it has claimed its location, as one is for want of direct links.
// Its claim stays, since a late removal could take a later job's. Commands pass over it instead,
// and find what was there before. An unfinished job then writes another claim, and goes on.

// inUseKey is written before a job's claim, and removed if the job is refused before it has a log.
// So a claim that has neither stands for nothing. It may also be a copy that arrived after the location was emptied.
func inUseKey(job wire.Job) string { return joblog.WorkPrefix + "in-use-" + job.String() }

// standing returns o, unless its job was refused or has given way. It then returns the job that had the location before, or store.ErrNotFound.
func (o *Owner) standing(ctx context.Context) (*Owner, error) {
	for {
		if refused, err := o.refused(ctx); !refused || err != nil {
			return o, err
		}
		earlier, err := o.displaced(ctx)
		if err != nil {
			return nil, err
		}
		o = earlier
	}
}

// displaced returns the claim that counted before o, or store.ErrNotFound. The one that o follows may be void.
func (o *Owner) displaced(ctx context.Context) (*Owner, error) {
	if o.Follows == 0 {
		return nil, store.ErrNotFound
	}
	claims, err := o.claimsBelow(ctx)
	if err != nil {
		return nil, err
	}
	earlier, err := ownerAbove(ctx, o.Store, claims, 0)
	if err == nil {
		err = o.checkNotVoid(ctx)
	}
	if errors.Is(err, ErrLost) { // The location has been emptied since o was read.
		return nil, store.ErrNotFound
	}
	return earlier, err
}

func (o *Owner) claimsBelow(ctx context.Context) ([]store.Object, error) {
	claims, err := o.Store.List(ctx, claimPrefix)
	return slices.DeleteFunc(claims, func(x store.Object) bool { return claimNumber(x) == 0 || claimNumber(x) >= o.Number }), err
}

func (o *Owner) refused(ctx context.Context) (bool, error) {
	if verdict, err := o.readVerdict(ctx); err != nil {
		return true, err
	} else if verdict == gaveWay {
		// If the store has lost the first verdict, the job may have finished under this claim.
		m, err := readManifest(ctx, o.Store)
		return m.Job != o.Job, unlessNotFound(err)
	}
	if left, err := o.hasLeftAnything(ctx); !left || err != nil {
		return true, err
	}
	r, err := o.ReadReport(ctx)
	if err != nil || r.Status != report.Refused {
		return false, unlessNotFound(err)
	}
	log, err := o.ReadLog(ctx)
	return log.Epoch == r.Epoch && !log.EverSaved(), err
}

// MakeWayForEarlierRelease is for a job whose refusal is stored. A release that cannot read its log could not pass over it,
// and so never finish its own job. Then all but the claim is removed, which every release passes over.
func (o *Owner) MakeWayForEarlierRelease(ctx context.Context, log *joblog.History) error {
	earlier, err := o.standing(ctx)
	if err != nil || earlier == o {
		return unlessUnusable(unlessNotFound(err))
	}
	if its, err := earlier.ReadLog(ctx); !its.PredatesFormat() {
		return unlessUnusable(err)
	}
	own, err := o.Store.List(ctx, joblog.JobPrefix(o.Job))
	if err != nil {
		return err
	}
	return o.Store.WithFence(ctx, func(ctx context.Context) error {
		// Its command may have been run again at the moment of its refusal.
		if err := joblog.Find(ctx, o.Store, o.Job, log.Next()); !errors.Is(err, store.ErrNotFound) {
			return err
		}
		return o.Store.Remove(ctx, append(keysOf(own), inUseKey(o.Job)))
	})
}

func unlessUnusable(err error) error {
	if isUnusable(err) || errors.Is(err, errDamaged) {
		return nil
	}
	return err
}

// hasLeftAnything reports whether the location has more of the job than its claim.
func (o *Owner) hasLeftAnything(ctx context.Context) (bool, error) {
	if _, err := o.Store.Get(ctx, inUseKey(o.Job)); !errors.Is(err, store.ErrNotFound) {
		return true, err
	}
	return o.hasBegun(ctx) // An output of log version 4 has no such mark.
}

// hasBegun reports whether the location has any of the job's log, working files or output.
func (o *Owner) hasBegun(ctx context.Context) (bool, error) {
	objects, err := o.Store.List(ctx, "")
	return slices.ContainsFunc(objects, func(x store.Object) bool { return joblog.JobOf(x.Key) == o.Job }), err
}

func unlessNotFound(err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return err
}

// unlessHeldBack lets an object that the store has found damaged be read as empty, and so as damaged.
func unlessHeldBack(err error) error {
	if errors.Is(err, store.ErrHeldBack) {
		return nil
	}
	return err
}

// Regain takes the location back if a refused job has claimed it since. It then
// returns store.ErrExists, and Submit should be called again.
func (f *Found) Regain(ctx context.Context) error {
	if !f.unclaimed {
		return f.settle(ctx)
	}
	if err := f.writeClaim(ctx); err != nil {
		return err
	}
	_ = f.settle(ctx) // Submit, which writes nothing, comes to the same verdict.
	return store.ErrExists
}

// A job that has lost its location looks for so long, and so often, whether the later job is refused. It cannot
// keep its workers any longer: that job may be frozen, or be waiting for their places in a quota.
const verdictPatience, verdictInterval = 30 * time.Second, time.Second

// Reclaim is for a running job that has met ErrLost. If every later job is refused, it takes the location
// back, and returns the job's new claim. It returns nil as soon as that cannot happen, or the store fails.
func Reclaim(ctx context.Context, s store.Store, job wire.Job) *Owner {
	return ReclaimWithin(ctx, s, job, verdictPatience)
}

// ReclaimWithin is Reclaim for a job that has no workers, and so can wait longer.
func ReclaimWithin(ctx context.Context, s store.Store, job wire.Job, patience time.Duration) *Owner {
	for range max(patience, verdictPatience) / verdictInterval {
		o, err := tryReclaim(ctx, s, job)
		if !errors.Is(err, store.ErrExists) {
			return o
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(verdictInterval):
		}
	}
	return nil
}

// tryReclaim returns store.ErrExists if the location is a job's that may yet be refused.
func tryReclaim(ctx context.Context, s store.Store, job wire.Job) (*Owner, error) {
	if err := joblog.Find(ctx, s, job, 1); err != nil {
		return nil, err // The location was emptied, or a later job has finished.
	}
	claims, err := s.List(ctx, claimPrefix)
	if err != nil {
		return nil, err
	}
	// It may be void. It is read before the job's own, so that a claim which follows it is void after an emptying.
	highest, err := readClaim(ctx, s, lastClaim(claims))
	if err != nil {
		return nil, err
	}
	last, err := ownerAbove(ctx, s, claims, 0)
	if err != nil {
		return nil, err
	}
	if last.Job != job { // That job may have died before it tested its claim.
		if err := last.settle(ctx); err != nil && !isRefusal(err) {
			return nil, err
		}
	}
	o, err := last.standing(ctx)
	if err != nil {
		return nil, err
	}
	if o.Job != job && o != last { // So may one whose claim lies below those of refused jobs.
		if err := o.settle(ctx); err != nil && !isRefusal(err) {
			return nil, err
		}
		if o, err = o.standing(ctx); err != nil {
			return nil, err
		}
	}
	if o.Job != job {
		log, err := o.ReadLog(ctx)
		if err != nil || log.EverSaved() {
			return nil, cmp.Or(err, ErrLost)
		}
		if r, err := o.ReadReport(ctx); err == nil && r.Status == report.Failed && r.Epoch == log.Epoch {
			return nil, ErrLost // It keeps the location, to be resumed.
		}
		return nil, store.ErrExists
	}
	if o != last {
		o.Number, o.Follows, o.Again = highest.Number+1, highest.Job, true
		if err := o.writeClaim(ctx); err != nil {
			return nil, err
		}
	}
	if err := o.settle(ctx); err != nil {
		return nil, err
	}
	return o, nil
}

// checkRegained fails if any job that has claimed the location since o last had it has saved a round, as a refused
// one can if its command was run again at the moment of its refusal. It may then be about to remove o's files. One
// that has saved no round once o's claim is written can never publish or remove, without a later claim of its own.
//
// Void claims count too: the claim that one follows may arrive at any time.
func (o *Owner) checkRegained(ctx context.Context) error {
	if !o.Again {
		return nil
	}
	verdict, err := o.judge(ctx)
	if err == nil && verdict != "" {
		var first string
		first, err = o.readVerdict(ctx)
		verdict = cmp.Or(first, verdict)
	}
	if err != nil || verdict == regained {
		return err
	}
	return cmp.Or(o.checkClaim(ctx, o.Number, o.Job), givenAway(o.Store))
}

func givenAway(s store.Store) error {
	return refusal("%s was given to another job: choose another output location, or give --overwrite", s.URL(""))
}

// The logs do not show whether a round was saved before a claim was tested, or after. So the first
// verdict on a claim is kept, with create-once. Otherwise two jobs could each give way to the other.
const regained, gaveWay = "regained\n", "gave way\n"

const verdictPrefix = joblog.WorkPrefix + "verdict-"

func (o *Owner) verdictKeys() joblog.Twice {
	key := fmt.Sprintf("%s%s-%d", verdictPrefix, o.Job, o.Number)
	return joblog.Twice{First: key, Copy: key + "-copy"}
}

// wasGivenWay reports whether the job has claimed again, in a location where some claim has given way.
func (o *Owner) wasGivenWay(ctx context.Context) (bool, error) {
	if !o.Again {
		return false, nil
	}
	verdicts, err := o.Store.List(ctx, verdictPrefix)
	for _, object := range verdicts {
		if verdict, err := o.Store.Get(ctx, object.Key); string(verdict) == gaveWay || unlessNotFound(unlessHeldBack(err)) != nil {
			return true, err
		}
	}
	return false, err
}

// readVerdict returns "" if there is none, or it is damaged.
func (o *Owner) readVerdict(ctx context.Context) (string, error) {
	if !o.Again {
		return "", nil
	}
	var verdict string
	_, err := o.verdictKeys().Read(ctx, o.Store, func(data []byte) error {
		if string(data) != regained && string(data) != gaveWay {
			return errDamaged
		}
		verdict = string(data)
		return nil
	})
	if isUnusable(err) {
		return "", nil
	}
	return verdict, unlessNotFound(err)
}

// settle is checkRegained with a verdict that lasts. It comes before anything is done under the claim.
func (o *Owner) settle(ctx context.Context) error {
	if !o.Again {
		return nil
	}
	verdict, err := o.judge(ctx)
	if err == nil && verdict != "" {
		err = o.verdictKeys().Create(ctx, o.Store, []byte(verdict))
	}
	if err != nil && !errors.Is(err, store.ErrExists) {
		return err
	}
	return o.checkRegained(ctx)
}

// judge returns the verdict that the logs call for now, or "" if the job's first claim is gone, as after an emptying.
func (o *Owner) judge(ctx context.Context) (string, error) {
	claims, err := o.claimsBelow(ctx)
	if err != nil {
		return "", err
	}
	verdict, fenced := regained, false
	for _, n := range slices.Backward(claimNumbers(claims)) {
		passed, err := readClaim(ctx, o.Store, n)
		if errors.Is(err, store.ErrNotFound) {
			return "", lost(o.Store)
		} else if err != nil {
			return "", err
		}
		if passed.Job == o.Job && !passed.Again {
			return verdict, nil
		}
		its, err := passed.readVerdict(ctx)
		if err != nil {
			return "", err
		}
		// The claims below one with which the job has regained the location have been tested, and stay fenced.
		fenced = fenced || passed.Job == o.Job && its == regained
		if fenced || passed.Job == o.Job || its == gaveWay { // Nothing is ever done under a claim that gave way.
			continue
		}
		if log, err := passed.ReadLog(ctx); err != nil {
			return "", err
		} else if log.EverSaved() {
			verdict = gaveWay
		}
	}
	return "", nil
}

// isHeld reports whether a job has claimed s, and is not known to have been refused.
func isHeld(ctx context.Context, s store.Store) (bool, error) {
	o, err := ReadOwner(ctx, s)
	if err == nil {
		if _, err = o.standing(ctx); err == nil || errors.Is(err, fs.ErrPermission) || isUnusable(err) {
			return true, nil
		}
	}
	if errors.Is(err, errDamaged) {
		return true, nil
	}
	return false, unlessNotFound(err)
}

// WasRefused reports whether jobs have claimed s, and every one is known to have been refused from the first.
func WasRefused(ctx context.Context, s store.Store) (bool, error) {
	o, err := ReadOwner(ctx, s)
	for err == nil {
		var refused bool
		if refused, err = o.refusedFromTheFirst(ctx); !refused || err != nil {
			break
		}
		if o, err = o.displaced(ctx); errors.Is(err, store.ErrNotFound) {
			return true, nil
		}
	}
	if control.MayPass(err) {
		return false, err
	}
	return false, nil
}

// refusedFromTheFirst leaves out a job that only a later coordinator has refused. It may have failed before that, and its rows are then still owed.
func (o *Owner) refusedFromTheFirst(ctx context.Context) (bool, error) {
	if refused, err := o.refused(ctx); !refused || err != nil {
		return false, err
	}
	log, err := o.ReadLog(ctx)
	return log.Epoch <= 1, err
}
