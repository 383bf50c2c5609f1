package location

import (
	"context"
	"time"

	"lockstep/store"
)

// staleClaim is far longer than a job takes from its claim to its log. Since the job has nothing
// to lose until then, it does no harm that our clock is compared with the store's.
const staleClaim = time.Minute

// standing is Owner.standing, but a command without Overwrite also passes over some claims that have no log.
func (sub Submission) standing(ctx context.Context, o *Owner) (_ *Owner, err error) {
	for {
		if o, err = o.standing(ctx); err != nil || sub.Overwrite || !sub.mayPassOver(ctx, o) {
			return o, err
		}
		if begun, err := o.hasBegun(ctx); begun || err != nil {
			return o, err
		}
		if o, err = o.displaced(ctx); err != nil {
			return nil, err
		}
	}
}

// mayPassOver holds for the command's own claim with Overwrite. That names no inputs, so it would let the command replace an output
// whatever has become of those. It also holds for another's that is stale: its writer has died, or it arrived after an emptying.
func (sub Submission) mayPassOver(ctx context.Context, o *Owner) bool {
	if sub.spelledAs(o.Claim).isCommandOf(o.Claim) {
		return o.Overwrite
	}
	_, written, err := store.WrittenBetween(ctx, o.Store, inUseKey(o.Job))
	return err == nil && time.Since(written) > staleClaim
}

// checkPassedOver refuses a job that has written its claim, if one that it has passed over has begun meanwhile.
func (f *Found) checkPassedOver(ctx context.Context) (err error) {
	for o := f.Owner; f.passesOver; {
		if o, err = o.displaced(ctx); err == nil {
			o, err = o.standing(ctx)
		}
		if err != nil {
			return unlessNotFound(err)
		}
		if begun, err := o.hasBegun(ctx); err != nil {
			return err
		} else if begun {
			return givenAway(f.Store)
		}
	}
	return nil
}
