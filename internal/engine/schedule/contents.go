package schedule

import (
	"errors"
	"fmt"
	"slices"
)

// Counts can add up although the rows are wrong: one that is lost hides behind one that is doubled, and matched and unmatched
// rows are all rows whatever the flags say. So contents are compared too. See journal/checks-of-contents.md.

// ErrContents is in an error of Take if the counts add up but the contents do not.
var ErrContents = errors.New("the ranks disagree on the contents of rows")

// checkContents is for a pass that all buckets have taken.
func (p *Pass) checkContents() error {
	switch {
	case p.Count.KeyBalance != 0:
		return fmt.Errorf("%w: those that were received have other keys than those that were sent", ErrContents)
	case p.Count.PieceBalance != 0 && !p.Recut:
		return fmt.Errorf("%w: a morsel has given some buckets other pieces than were counted", ErrContents)
	}
	return nil
}

// checkFlags waits for the end of the step, since a bucket may be decided by keys whose rows were left, and count only later.
func (p *Progress) checkFlags() error {
	if p.Finished() && !p.Shape.NoDeciding && !slices.Equal(p.Found, p.Flagged) {
		return fmt.Errorf("%w: the keys that have match flags are not those that have found a partner", ErrContents)
	}
	return nil
}
