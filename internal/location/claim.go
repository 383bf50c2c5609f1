// Package location decides whose an output location is, and makes a job's
// output appear in it.
//
// People empty locations and use them again, while processes of the old job
// may be paused at any step, and unfinished uploads to S3 outlive the objects.
// A job's log cannot fence those processes, since it is deleted with the rest.
// Three rules do:
//
//   - A new job writes its claim, destroys what earlier jobs have staged, and
//     only then looks at what the location holds. The files of a job that it
//     overwrites wait until it is committed, since it may yet be refused.
//   - A job stages whatever is to become visible, _SUCCESS too, then checks its
//     claim, and only then publishes. So one that wakes late has either lost
//     what it staged, or sees that the location is no longer its own.
//   - To destroy anything that is not named for it, a job lists first, then
//     checks its claim, and destroys only what it had listed. Nothing of a
//     later job can be on that list. A visible file is removed behind a fence
//     that is set up before that check: see remove.
//
// docs/location.md says what is left open.
package location

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// ErrLost says that a job's claim is gone, or that a later one has been made.
var ErrLost = errors.New("the output location was emptied, moved or given to another job")

var errDamaged = errors.New("is damaged: empty the location, or choose another")

const claimPrefix = joblog.WorkPrefix + "claims/"

func claimKey(n uint32) string { return fmt.Sprintf("%s%08d.json", claimPrefix, n) }

// claimKeys returns a claim's two objects. The one that decides is the only one that earlier releases know.
func claimKeys(n uint32) joblog.Twice {
	return joblog.Twice{First: fmt.Sprintf("%s%08d.first", claimPrefix, n), Copy: claimKey(n)}
}

// Claim gives a location to a job. Claims are numbered and written with
// create-once, and the highest counts unless it is void. Numbers begin again in a location that
// has been emptied, so it is the job's random id that tells claims apart.
type Claim struct {
	Number uint32   `json:"number"`
	Job    wire.Job `json:"job"`
	// Follows is the job of the claim before this one. Without that claim this one
	// is void: it is a request that arrived after the location was emptied. But see checkNotVoid.
	Follows wire.Job `json:"follows,omitempty"`
	// Command is the hash of the job's Spec, which may be too long to read often.
	Command string `json:"command"`
	// Ranks and Spares let a command find its job without naming both.
	Ranks  int `json:"ranks"`
	Spares int `json:"spares,omitempty"`
	// Overwrite lets the job replace the output of earlier jobs, once.
	// Off by default: see lockstep.Job.Overwrite.
	Overwrite bool `json:"overwrite,omitempty"`
	// Given is when its command was given, in nanoseconds since 1970 by that machine's clock, or 0.
	Given int64 `json:"given,omitempty"`
	// Clock names that machine's clock, or is empty.
	Clock string `json:"clock,omitempty"`
	// Founder is the job that found the location empty, if each claim since has known the one before. Otherwise it is the first that did not.
	Founder wire.Job `json:"founder,omitempty"`
	// Again says that the job had an earlier claim, and that all jobs since were refused.
	Again bool `json:"again,omitempty"`
}

func hashOf(spec joblog.Spec) string {
	return store.Hash(fmt.Appendf(nil, "%q %d ", spec.Program, spec.Ranks), spec.Args)
}

// Owner is a location in the hands of the job that has claimed it.
type Owner struct {
	Store store.Store
	Claim
}

// ReadOwner returns the job that s belongs to, or store.ErrNotFound.
func ReadOwner(ctx context.Context, s store.Store) (*Owner, error) {
	objects, err := s.List(ctx, claimPrefix)
	if err != nil {
		return nil, err
	}
	return ownerAbove(ctx, s, objects, 0)
}

// ownerAbove returns the highest claim of a listing that is not void, or
// store.ErrNotFound if there is none with a number above floor.
func ownerAbove(ctx context.Context, s store.Store, objects []store.Object, floor uint32) (*Owner, error) {
	for _, n := range slices.Backward(claimNumbers(objects)) {
		if n <= floor {
			break
		}
		o, err := readClaim(ctx, s, n)
		if err != nil {
			return nil, err
		}
		if err := o.checkNotVoid(ctx); !errors.Is(err, ErrLost) {
			return o, err
		}
	}
	return nil, store.ErrNotFound
}

// claimNumber returns zero for an object that is no claim.
func claimNumber(o store.Object) (n uint32) {
	if strings.HasPrefix(o.Key, claimPrefix) {
		if _, err := fmt.Sscanf(o.Key, claimPrefix+"%d", &n); err == nil && (o.Key == claimKey(n) || o.Key == claimKeys(n).First) {
			return n
		}
	}
	return 0
}

// claimNumbers returns the numbers of the claims in a listing, in rising order.
func claimNumbers(objects []store.Object) (numbers []uint32) {
	for _, o := range objects {
		if n := claimNumber(o); n > 0 {
			numbers = append(numbers, n)
		}
	}
	return slices.Compact(numbers)
}

// lastClaim returns the number of the highest claim in a listing, void or not, or zero.
func lastClaim(objects []store.Object) (n uint32) {
	for _, o := range objects {
		n = max(n, claimNumber(o))
	}
	return n
}

func readClaim(ctx context.Context, s store.Store, n uint32) (*Owner, error) {
	var o *Owner
	key, err := claimKeys(n).Read(ctx, s, func(data []byte) error {
		if o = (&Owner{Store: s}); claimSeal.unmarshal(data, &o.Claim) != nil || o.Number != n || o.Job == 0 {
			return errDamaged
		}
		return nil
	})
	if isUnusable(err) {
		return nil, fmt.Errorf("the claim %s %w", s.URL(key), errDamaged)
	} else if err != nil {
		return nil, err
	}
	return o, nil
}

func (o *Owner) writeClaim(ctx context.Context) error {
	data, err := claimSeal.marshal(o.Claim)
	if err != nil {
		return err
	}
	return claimKeys(o.Number).Create(ctx, o.Store, data)
}

// completeClaim writes the second object of a claim whose writer may have died before that.
// If that is another's, the next Check fails.
func (o *Owner) completeClaim(ctx context.Context) error {
	if _, err := o.Store.Get(ctx, claimKey(o.Number)); !errors.Is(err, store.ErrNotFound) {
		return unlessHeldBack(err)
	}
	data, err := o.Store.Get(ctx, claimKeys(o.Number).First)
	if err != nil {
		return unlessNotFound(err)
	}
	if err := o.Store.Create(ctx, claimKey(o.Number), data); !errors.Is(err, store.ErrExists) {
		return err
	}
	return nil
}

// Check returns ErrLost unless the location is still the job's. Its requests go out together.
func (o *Owner) Check(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return o.checkClaim(ctx, o.Number, o.Job) })
	g.Go(func() error { return o.checkNotVoid(ctx) })
	g.Go(func() error {
		claims, err := o.Store.List(ctx, claimPrefix)
		if err != nil {
			return err
		}
		switch _, err := ownerAbove(ctx, o.Store, claims, o.Number); {
		case err == nil:
			return lost(o.Store)
		case errors.Is(err, store.ErrNotFound):
			return nil
		default:
			return err
		}
	})
	return g.Wait()
}

func (o *Owner) checkNotVoid(ctx context.Context) error {
	if o.Follows == 0 {
		return nil
	}
	void := o.checkClaim(ctx, o.Number-1, o.Follows)
	if !errors.Is(void, ErrLost) {
		return void
	}
	// A rule that expires old files takes the earlier claims, in any order, and leaves the job's log. An emptying takes
	// the log too, and whoever then finds the location empty writes a lower claim with another Founder, which voids this one.
	if only, err := o.hasOnlyForebears(ctx); !only || err != nil {
		return cmp.Or(err, void)
	}
	if err := joblog.Find(ctx, o.Store, o.Job, 1); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return void
}

// hasOnlyForebears reports whether o descends from all of the lower claims that are left, and so whether the one that it follows is merely gone.
func (o *Owner) hasOnlyForebears(ctx context.Context) (bool, error) {
	claims, err := o.claimsBelow(ctx)
	if err != nil {
		return false, err
	}
	for _, n := range claimNumbers(claims) {
		switch lower, err := readClaim(ctx, o.Store, n); {
		case errors.Is(err, store.ErrNotFound):
		case errors.Is(err, errDamaged):
			return false, nil
		case err != nil || o.Founder == 0 || lower.Founder != o.Founder || n == o.Number-1:
			return false, err
		}
	}
	return true, nil
}

// checkClaim returns ErrLost unless claim n is there, and is job's.
func (o *Owner) checkClaim(ctx context.Context, n uint32, job wire.Job) error {
	found, err := readClaim(ctx, o.Store, n)
	if errors.Is(err, store.ErrNotFound) || err == nil && found.Job != job {
		return lost(o.Store)
	}
	return err
}

func lost(s store.Store) error { return fmt.Errorf("%s: %w", s.URL(""), ErrLost) }

// ReadLog returns the job's log.
func (o *Owner) ReadLog(ctx context.Context) (*joblog.History, error) {
	log := &joblog.History{Job: o.Job}
	return log, log.CatchUp(ctx, o.Store)
}
