package location

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Claims order jobs only from the moment that they are written, and a command can be paused for any time
// before that. So --overwrite goes by the time at which it was given: it does not replace the work of a
// later command, or an output that was restored since. The store dates the job's in-use mark, and the command's
// own clock says how long before that it began. Where the store's clock is too coarse, the claims' own times decide, if they are of one clock.

type givenKey struct{}

type given struct {
	at        time.Time
	directory string
}

// WithGiven says that a command was given before its job began, as when its caller had to prepare the inputs.
// Directory is the location's [store.DirectoryID] at that time, if that is known.
func WithGiven(ctx context.Context, at time.Time, directory string) context.Context {
	return context.WithValue(ctx, givenKey{}, given{at, directory})
}

// Given returns the time of [WithGiven], or else began.
func Given(ctx context.Context, began time.Time) time.Time {
	if g, ok := ctx.Value(givenKey{}).(given); ok && g.at.Before(began) {
		return began.Add(g.at.Sub(began)) // This keeps the monotonic clock.
	}
	return began
}

// GivenDirectory returns the directory of [WithGiven], or else the one that is at out now.
func GivenDirectory(ctx context.Context, out string) string {
	g, _ := ctx.Value(givenKey{}).(given)
	return cmp.Or(g.directory, store.DirectoryID(out))
}

// thisClock is equal for processes that read the same clock. A system without that file has no containers either.
func thisClock() string {
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return store.Hash([]byte(host), boot)
}

// A period runs from a command's start to its mark. What it listed before the mark, and is dated after that, was dated by another clock.
type period struct{ since, until time.Time }

func (p period) has(t time.Time) bool { return t.After(p.since) && !t.After(p.until) }

// moves has the times at which a job's files may have come by a rename or a link, which leaves their births alone.
type moves struct {
	location, work time.Time // as store.MovedAt returns them
	entries        time.Time // when the location last gained or lost one
	none           bool      // it and its working folder have the entries that they had when the command was given
}

// moves must be asked before the command writes to the location.
func (c *contents) moves(givenDirectory string) moves {
	if !slices.ContainsFunc(c.objects, func(o store.Object) bool { return isSuccess(o) || joblog.JobOf(o.Key) != 0 }) {
		return moves{}
	}
	return moves{store.MovedAt(c.store, ""), store.MovedAt(c.store, joblog.WorkPrefix), store.EntriesChangedAt(c.store), store.HasSameEntries(givenDirectory, c.store.URL(""))}
}

// wasMovedIn tells a move in p from a chmod, which leaves the same directory in place with the same entries.
func (f *Found) wasMovedIn(p period, sameDirectory bool) bool {
	return !sameDirectory && p.has(f.moved.location) || p.has(f.moved.work) && p.has(f.moved.entries)
}

// checkReplacesNothingLater is for a job whose mark was written when its command was at least so old.
func (f *Found) checkReplacesNothingLater(ctx context.Context, age time.Duration) error {
	earliest, marked, err := store.WrittenBetween(ctx, f.Store, inUseKey(f.Job))
	if err != nil {
		return unlessNotFound(err) // The location has been emptied.
	}
	heldUp := period{marked.Add(-age), marked}
	same, err := store.IsSameDirectory(f.givenDirectory, f.Store.URL(""))
	if err != nil {
		return err
	}
	if f.givenDirectory != "" && !same {
		heldUp.since = time.Time{} // All that is in another directory has come since, whatever its times.
	}
	later, err := f.replaces.hasWorkOf(ctx, heldUp, f.moved)
	var rival *Owner
	if !later && err == nil {
		rival, err = f.laterCommand(ctx, period{earliest.Add(-time.Since(f.given)), marked})
	}
	switch {
	case later, f.wasMovedIn(period{marked.Add(-age), marked}, same), rival != nil && f.sharesClock(rival):
		return refusal("another job was run or restored in %s after this command began, %s ago: to replace that too, run the command again",
			f.Store.URL(""), age.Round(time.Second))
	case rival != nil:
		return refusal("another machine began a job in %s within a moment of this command's start, and the store's clock cannot tell which was later: "+
			"to replace that job's output, run the command again", f.Store.URL(""))
	}
	return err
}

// laterCommand returns the claim of a job that has saved a round, and whose command may have been given after this one.
// That is among those that the store has dated from the earliest time at which this command may have been given to its mark.
// Only one of the same clock can show otherwise.
func (f *Found) laterCommand(ctx context.Context, p period) (*Owner, error) {
	for n := lastClaim(f.replaces.objects); n > 0; n-- {
		if from, to, err := store.WrittenBetween(ctx, f.Store, claimKey(n)); err != nil || to.Before(p.since) {
			return nil, unlessNotFound(err)
		} else if from.After(p.until) {
			continue
		}
		other, err := readClaim(ctx, f.Store, n)
		if errors.Is(err, errDamaged) || err == nil && f.sharesClock(other) && !(period{f.given, time.Now()}).has(time.Unix(0, other.Given)) {
			continue
		}
		if err != nil {
			return nil, unlessNotFound(err)
		}
		if saved, err := hasSaved(ctx, f.Store, other.Job); err != nil {
			return nil, err
		} else if saved {
			return other, nil
		}
	}
	return nil, nil
}

// sharesClock takes a claim that names no clock, as those before 0.3.0 do, for this machine's if it is in a directory.
func (f *Found) sharesClock(claim *Owner) bool {
	return claim.Clock == f.Clock || claim.Clock == "" && path.IsAbs(f.Store.URL(""))
}

func hasSaved(ctx context.Context, s store.Store, job wire.Job) (bool, error) {
	log := &joblog.History{Job: job}
	if err := log.CatchUp(ctx, s); err != nil && !isUnusable(err) {
		return false, err
	}
	return log.EverSaved(), nil
}

// hasWorkOf reports whether a job that began in p has saved a round, or
// whether _SUCCESS appeared in p and its job is not known to have begun before.
//
// A file's time also moves with a chmod, or a backup by hard links. But then nothing is born, and the location has no new entries.
func (c *contents) hasWorkOf(ctx context.Context, p period, moved moves) (bool, error) {
	wasThere := func(key string) bool {
		if keepsBirths := store.BornBefore(c.store, key, p.until); !keepsBirths {
			return moved.none && !p.has(moved.entries)
		}
		return !p.has(moved.entries) && store.BornBefore(c.store, key, p.since)
	}
	mayBeLater := slices.ContainsFunc(c.objects, isSuccess) && !wasThere(SuccessKey)
	for _, o := range c.objects {
		job := joblog.JobOf(o.Key)
		if o.Key != joblog.Key(job, 1) {
			continue
		}
		switch from, to, err := store.WrittenBetween(ctx, c.store, o.Key); {
		case unlessNotFound(err) != nil:
			return false, err
		case p.has(from) && !wasThere(joblog.JobPrefix(job)):
			if saved, err := hasSaved(ctx, c.store, job); saved || err != nil {
				return saved, err
			}
		case c.succeeded(job) && to.Before(p.since):
			mayBeLater = false
		}
	}
	if !mayBeLater {
		return false, nil
	}
	from, _, err := store.WrittenBetween(ctx, c.store, SuccessKey)
	return p.has(from), unlessNotFound(err)
}
