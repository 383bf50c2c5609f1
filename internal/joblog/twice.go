package joblog

import (
	"context"
	"errors"

	"lockstep/store"
)

// Twice is a create-once record that outlasts the loss of either of its two objects, or damage to it.
//
// A writer has won only once it has created both. If the store loses the first, a late writer can take its
// place, and then fails at the copy. So where the two differ, the copy is right.
type Twice struct{ First, Copy string }

// Create is as a store's.
func (t Twice) Create(ctx context.Context, s store.Store, data []byte) error {
	if err := s.Create(ctx, t.First, data); err != nil {
		return err
	}
	return s.Create(ctx, t.Copy, data)
}

// Read gives open the copy, and then the first object if the copy is gone or open rejects it.
// Its error is store.ErrNotFound if both are gone, and an UnusableError if neither is sound.
// A store that does not answer for the copy has not lost it, so that error is returned as it is.
func (t Twice) Read(ctx context.Context, s store.Store, open func([]byte) error) (from string, err error) {
	err = store.ErrNotFound
	for _, key := range []string{t.Copy, t.First} {
		switch data, getErr := s.Get(ctx, key); {
		case errors.Is(getErr, store.ErrNotFound):
		case errors.Is(getErr, store.ErrHeldBack):
			from, err = key, UnusableError{errors.New("the store cannot read it")}
		case getErr != nil:
			return key, getErr
		default:
			damage := open(data)
			if damage == nil {
				return key, nil
			}
			from, err = key, UnusableError{damage}
		}
	}
	return from, err
}
