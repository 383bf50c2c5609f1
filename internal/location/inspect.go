package location

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/lazy"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Submission is a command that asks for a job to be run in a location.
type Submission struct {
	joblog.Spec
	Spares int
	// Off by default: see lockstep.Job.Overwrite.
	Overwrite bool
	// Given, if it is known, is when the command was given, by this machine's clock. It overwrites nothing later.
	Given time.Time
	// GivenDirectory, if it is known, is the location's store.DirectoryID at that time.
	GivenDirectory string
	// Inputs returns what the job would read if it began now. It is called only
	// if there is a job to compare with, or an output to replace.
	Inputs func() ([]joblog.Input, error)
	RunID  RunID
	// Pinned says that the program depends on nothing but its arguments and its Inputs.
	Pinned bool
	// Spellings is for EarlierClaim. The submitter then takes on the earlier job's spelling, so nothing else needs it.
	Spellings Spellings
}

// Found is a job and how far it has come. One with an empty log must Begin, and any other must Regain.
type Found struct {
	*Owner
	Log *joblog.History
	// Published is set if its _SUCCESS is there.
	Published bool

	unclaimed  bool              // its claim has yet to be written
	passesOver bool              // a job that has a claim and has not begun
	overwrites map[wire.Job]bool // the earlier jobs whose logs are in the location
	swept      []wire.Job        // for Takeover.Replaces
	listed     map[wire.Job]bool // the jobs that were in the location before a new one was planned
	// These are set for a new job that overwrites, if its command's time is known.
	replaces       *contents
	given          time.Time
	givenDirectory string
	moved          moves
}

func refusal(format string, args ...any) error {
	return control.Refusalf(format, args...)
}

func isRefusal(err error) bool {
	return err != nil && control.FailureOf(err, control.Fail).Recovery == control.Refuse
}

// inTable matches the locations whose files the Python package commits to a table. They are then the table's to remove.
var inTable = lazy.Compile(`/lockstep-[0-9a-f]{32}-\d+/*$`)

// Submit returns the job that a submission stands for: the one that is in the
// location, or else a new one. It refuses a location that holds anything else,
// unless that is earlier output which is to be overwritten. It writes nothing.
func Submit(ctx context.Context, s store.Store, sub Submission) (*Found, error) {
	if sub.Overwrite && inTable.MatchString(store.Canonical(s.URL(""))) {
		return nil, refusal("%s is a part of a Delta or Iceberg table, and is never overwritten", s.URL(""))
	}
	// Listing comes first: the log then accounts for every file that is listed.
	c, err := list(ctx, s)
	if err != nil {
		return nil, refusal("cannot use %s for the output: %w", s.URL(""), err)
	}
	owner, err := ownerAbove(ctx, s, c.objects, 0)
	var found *Found
	if err == nil {
		found, err = c.find(ctx, owner, sub)
	}
	if err == nil {
		err = sub.checkSameRun(found)
	}
	switch {
	case errors.Is(err, errNeedsRunID):
		return nil, err
	case errors.Is(err, store.ErrNotFound):
	case sub.Overwrite && (err == nil && found.Published || cannotResume(err)):
	case errors.Is(err, errDamaged) && c.onlyClaims():
	default:
		return found, err
	}
	notResumed := err
	o := &Owner{Store: s, Claim: Claim{Number: lastClaim(c.objects) + 1, Job: newJob(), Command: hashOf(sub.Spec), Ranks: sub.Ranks, Spares: sub.Spares, Overwrite: sub.Overwrite}}
	if !sub.Given.IsZero() {
		o.Given = sub.Given.UnixNano()
	}
	o.Clock, o.Founder = thisClock(), o.Job
	if owner != nil && owner.Number == o.Number-1 {
		o.Founder = cmp.Or(owner.Founder, o.Job)
	}
	o.Follows, err = c.lastClaimant(ctx, owner)
	if err != nil {
		return nil, err
	}
	earlier := c.besides(o.Job, nil)
	if err := c.admit(ctx, o.Claim, earlier); err != nil {
		if isRefusal(err) && isUnusable(notResumed) { // which may be why its files are not known
			return nil, refusal("%v (its job cannot be resumed: %v)", err, notResumed)
		}
		return nil, err
	}
	if err := cmp.Or(sub.checkNotRead(s, earlier), checkNoLinkStays(ctx, s, earlier), c.checkNoOtherRelease(ctx, o.Claim)); err != nil {
		return nil, err
	}
	found = &Found{Owner: o, Log: &joblog.History{Job: o.Job}, unclaimed: true, overwrites: c.overwrittenBy(o), listed: c.jobs()}
	if !sub.Overwrite && owner != nil {
		_, err := owner.standing(ctx)
		found.passesOver = !errors.Is(err, store.ErrNotFound) && !errors.Is(err, errDamaged)
	}
	if sub.Overwrite && len(c.objects) > 0 && !sub.Given.IsZero() {
		found.replaces, found.given, found.givenDirectory, found.moved = c, sub.Given, sub.GivenDirectory, c.moves(sub.GivenDirectory)
	}
	return found, nil
}

// checkNoOtherRelease refuses a new job that would delete the saved rounds of an earlier release's, unless it may overwrite.
// It goes by the logs: such a job's claim has no hash and no copy, so it may be lost or name another job.
func (c *contents) checkNoOtherRelease(ctx context.Context, claim Claim) error {
	for _, o := range c.objects {
		job := joblog.JobOf(o.Key)
		if claim.Overwrite || o.Key != joblog.Key(job, 1) {
			continue
		}
		log := &joblog.History{Job: job}
		if err := log.CatchUp(ctx, c.store); err != nil && !isUnusable(err) {
			return err
		}
		if !log.Resumable() && log.EverSaved() {
			return refusal("%s holds saved rounds of the job %s of another release of Lockstep, whose claim in %s is lost or damaged: "+
				"restore that and finish the job with that release, choose another output location, or give --overwrite", c.store.URL(""), job, claimPrefix)
		}
	}
	return nil
}

// checkNoLinkStays refuses a location with a partition that is a symbolic link, through
// which no file is published. One that holds earlier files goes with those.
func checkNoLinkStays(ctx context.Context, s store.Store, earlier []store.Object) error {
	links, err := store.LinkedPartitions(ctx, s)
	for _, link := range links {
		if joblog.IsPartition(link) && !slices.ContainsFunc(earlier, func(o store.Object) bool { return strings.HasPrefix(o.Key, link+"/") }) {
			return refusal("the partition %s is a symbolic link, which may lead anywhere: remove the link, or choose another output location", s.URL(link))
		}
	}
	return err
}

// overwrittenBy returns the jobs whose logs are in the location, if o may replace them.
func (c *contents) overwrittenBy(o *Owner) map[wire.Job]bool {
	jobs := map[wire.Job]bool{}
	for _, object := range c.objects {
		if job := joblog.JobOf(object.Key); o.Overwrite && o.Follows != 0 && joblog.BeginsLog(object.Key) {
			jobs[job] = true
		}
	}
	return jobs
}

// find returns the job that a submission would resume or report, or store.ErrNotFound if the location is free for a new one.
func (c *contents) find(ctx context.Context, owner *Owner, sub Submission) (*Found, error) {
	standing, err := sub.standing(ctx, owner)
	if err != nil {
		return nil, err
	}
	found, err := c.resume(ctx, standing, sub)
	if err != nil || standing == owner || found.Published {
		return found, err
	}
	// The later claim has fenced it, so it needs another.
	standing.Number, standing.Again, found.unclaimed = lastClaim(c.objects)+1, true, true
	// One that gave way would be passed over, and the command would write the next, without end.
	if verdict, err := standing.judge(ctx); verdict == gaveWay || err != nil {
		return nil, cmp.Or(err, givenAway(c.store))
	}
	standing.Follows, err = c.lastClaimant(ctx, owner)
	return found, err
}

// spelledAs returns the submission with a claim's ranks, and with its spelling of the arguments.
func (sub Submission) spelledAs(claim Claim) Submission {
	sub.Ranks, sub.Args = claim.Ranks, claim.Spelling(sub.Program, sub.Args, sub.Spellings)
	return sub
}

// cannotResume reports whether err is about what the location holds. Any other
// may come from a store that did not answer, and must not cost a job its saved rounds.
func cannotResume(err error) bool {
	return isRefusal(err) || isUnusable(err) || errors.Is(err, errDamaged)
}

// onlyClaims reports whether the location is empty but for claims that arrived late. See inUseKey.
func (c *contents) onlyClaims() bool {
	return !slices.ContainsFunc(c.objects, func(o store.Object) bool { return claimNumber(o) == 0 })
}

// lastClaimant returns the job of the highest claim, or zero if that is gone or
// damaged. It is usually the owner, who is nil if there is none.
func (c *contents) lastClaimant(ctx context.Context, owner *Owner) (wire.Job, error) {
	last := lastClaim(c.objects)
	if last == 0 {
		return 0, nil
	}
	if owner != nil && owner.Number == last {
		return owner.Job, nil
	}
	switch o, err := readClaim(ctx, c.store, last); {
	case err == nil:
		return o.Job, nil
	case errors.Is(err, store.ErrNotFound), errors.Is(err, errDamaged):
		return 0, nil
	default:
		return 0, err
	}
}

// EarlierClaim returns the claim of the job in s, if the submission with that job's ranks is the
// same command. Otherwise it returns the zero Claim. It writes nothing.
//
// It fails only if s cannot be read: with other ranks, the submission would be refused by its own job, or replace it.
func EarlierClaim(ctx context.Context, s store.Store, sub Submission) (Claim, error) {
	o, err := ReadOwner(ctx, s)
	if err == nil {
		o, err = sub.standing(ctx, o)
	}
	if err != nil {
		if !errors.Is(err, store.ErrNotFound) && !cannotResume(err) {
			return Claim{}, fmt.Errorf("cannot use %s for the output: %w", s.URL(""), err)
		}
		return Claim{}, nil
	}
	if !sub.spelledAs(o.Claim).isCommandOf(o.Claim) {
		return Claim{}, nil
	}
	return o.Claim, nil
}

func newJob() wire.Job {
	var random [8]byte
	_, _ = rand.Read(random[:])
	return wire.Job(max(binary.LittleEndian.Uint64(random[:]), 1))
}

// Continue returns a job that has begun, for a takeover, or else ErrLost.
func Continue(ctx context.Context, s store.Store, job wire.Job) (*Found, error) {
	c, err := listRecords(ctx, s, job)
	if err != nil {
		return nil, err
	}
	o, err := ownerAbove(ctx, s, c.objects, 0)
	if errors.Is(err, store.ErrNotFound) || err == nil && o.Job != job {
		return nil, lost(s)
	}
	if err != nil {
		return nil, err
	}
	log, err := o.ReadLog(ctx)
	if err != nil {
		return nil, err
	}
	if log.Leader == nil {
		if gap := o.checkNoGap(c.objects, log); gap != nil {
			return nil, cmp.Or(o.Check(ctx), gap) // The location may have been emptied since it was listed.
		}
		return nil, lost(s)
	}
	if c.published(log) && c.lacksFilesOf(job) {
		if err := o.confirmForPredecessor(ctx); err != nil {
			return nil, err
		}
	}
	found, err := c.progress(ctx, o, log)
	if err != nil {
		return found, err
	}
	if found.Published {
		return found, c.checkSizes()
	}
	return found, o.settle(ctx)
}

// resume returns the location's job, if that is the one submitted.
func (c *contents) resume(ctx context.Context, o *Owner, sub Submission) (*Found, error) {
	log, err := o.ReadLog(ctx)
	if err != nil {
		return nil, err
	}
	if !log.Resumable() && !c.published(log) {
		return nil, errOtherRelease(c.store)
	}
	if log.Leader != nil && sub.isCommandOf(o.Claim) {
		if sub.Elastic && !log.Leader.Elastic && !c.published(log) { // Its ranks have state that no step would load.
			return nil, errOtherRelease(c.store)
		}
		if _, err := sub.Inputs(); control.MayPass(err) {
			return nil, fmt.Errorf("listing the job's inputs: %w", err)
		}
	}
	if other := sub.differsFrom(o.Claim, log); other != "" {
		return nil, refusal("%s holds %s: choose another output location, or give --overwrite", c.store.URL(""), other)
	}
	if log.Leader == nil && c.succeeded(o.Job) {
		return nil, refusal("%s holds a job's output without its log: choose another output location, or give --overwrite", c.store.URL(""))
	}
	found, err := c.progress(ctx, o, log)
	if err != nil {
		return nil, err
	}
	others := c.besides(o.Job, log)
	if c.spoilt(log) {
		others = slices.DeleteFunc(others, isSuccess)
	}
	if err := c.admit(ctx, o.Claim, others); err != nil || !o.Overwrite {
		return found, err
	}
	return found, o.checkNotRestored(ctx, log, others)
}

// isCommandOf reports whether a claim is for this command, whatever its inputs were.
func (sub Submission) isCommandOf(claim Claim) bool {
	if sub.Elastic {
		sub.Ranks = claim.Ranks
	}
	return claim.Command == hashOf(sub.Spec)
}

// differsFrom describes a job, or returns "" if it is the one submitted.
func (sub Submission) differsFrom(claim Claim, log *joblog.History) string {
	sameCommand, changes := sub.isCommandOf(claim), sub.changesSince(log)
	switch l := log.Leader; {
	case sameCommand && changes == "":
		return ""
	case sameCommand:
		return "this command's job" + changes
	case l == nil:
		return "another job"
	default:
		return fmt.Sprintf("another job (%s on %d workers%s)%s", l.Program, l.Ranks, describeArgs(l.Args, sub.Args), changes)
	}
}

// changesSince returns a clause on what has become of a job's inputs, or "".
func (sub Submission) changesSince(log *joblog.History) string {
	if log.Leader == nil {
		return ""
	}
	inputs, err := sub.Inputs()
	if err != nil {
		return fmt.Sprintf(", and the inputs cannot be compared with its own (%v)", err)
	}
	first := log.Entries[0]
	inDirectory := func(in joblog.Input) bool { return path.IsAbs(in.Name) }
	switch changes := describeChanges(first.Inputs, inputs); {
	case changes == "":
		return ""
	case !slices.Equal(versions(first.Inputs)[joblog.ProgramInput], versions(inputs)[joblog.ProgramInput]):
		// Another version may name the same files otherwise.
		return ", which another version of Lockstep began, or another version of the program (the program was changed), and only that version resumes"
	case first.Format < joblog.ChangeTimesSince && slices.ContainsFunc(first.Inputs, inDirectory):
		return ", which an earlier release of Lockstep began, whose record of files in a directory cannot be compared with this one's"
	default:
		return ", and the inputs have changed since it began (" + changes + ")"
	}
}

// progress returns how far a job has come, and fails if something of it has gone.
func (c *contents) progress(ctx context.Context, o *Owner, log *joblog.History) (*Found, error) {
	if err := cmp.Or(o.checkNoGap(c.objects, log), c.checkLogAgrees(log)); err != nil {
		return nil, err
	}
	found := &Found{Owner: o, Log: log, Published: c.published(log), overwrites: c.overwrittenBy(o)}
	if !found.Published {
		return found, o.checkRegained(ctx)
	}
	if err := c.checkFinished(ctx); err != nil {
		return nil, err
	}
	return found, nil
}

func errOtherRelease(s store.Store) error {
	return refusal("%s holds an unfinished job of another release of Lockstep: finish it with that release, choose another output location, or give --overwrite", s.URL(""))
}

func (c *contents) published(log *joblog.History) bool {
	return c.success.describes(log) && !c.spoilt(log)
}

// checkNoGap fails if objects that were listed before the log was read include an entry beyond its end.
func (o *Owner) checkNoGap(objects []store.Object, log *joblog.History) error {
	next := joblog.Key(o.Job, log.Next())
	for _, object := range objects {
		if joblog.EntryNumber(o.Job, object.Key) > log.Next() {
			return unusable("the log entry %s is gone: %s", o.Store.URL(next), joblog.CutShort)
		}
	}
	return nil
}

// checkFinished fails unless the files of _SUCCESS are there, and it is durable.
func (c *contents) checkFinished(ctx context.Context) error {
	for _, key := range c.missing() {
		// The listing may have run while the files were being published.
		again, err := c.store.List(ctx, key)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(again, func(o store.Object) bool { return o.Key == key }) {
			return unusable("the job had finished, but its file %s is gone: give --overwrite to run it again", c.store.URL(key))
		}
	}
	return c.store.Sync(ctx, SuccessKey)
}
