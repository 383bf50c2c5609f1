// Package memory counts a worker's large buffers. Memory is reserved before it is
// used, and a denial is an ordinary answer: the caller spills, or waits.
package memory

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
)

// ErrTooLarge says that a reservation would not fit even in an empty pool.
var ErrTooLarge = errors.New("more memory is needed at once than the worker has for it")

// A Pool is the bytes that its reservations share. It is goroutine-safe.
type Pool struct {
	size int64
	free *semaphore.Weighted
}

// NewPool returns a pool of so many bytes.
func NewPool(size int64) *Pool { return &Pool{size, semaphore.NewWeighted(size)} }

// Size returns the pool's bytes, reserved or not.
func (p *Pool) Size() int64 { return p.size }

// Reserve returns an empty reservation.
func (p *Pool) Reserve() *Reservation { return &Reservation{pool: p} }

// A Reservation is one user's part of a pool. It is for one goroutine at a time.
type Reservation struct {
	pool *Pool
	held int64
}

// TryHold raises the reservation to so many bytes in all, or reports that they are not
// free and changes nothing. It takes nothing that another reservation is waiting for.
func (r *Reservation) TryHold(bytes int64) bool {
	if bytes > r.held && !r.pool.free.TryAcquire(bytes-r.held) {
		return false
	}
	r.held = max(r.held, bytes)
	return true
}

// Hold is TryHold that waits its turn. To avoid deadlock, wait only if the pool's other
// users will release theirs without waiting for you, as earlier morsels do.
func (r *Reservation) Hold(ctx context.Context, bytes int64) error {
	if bytes > r.pool.size {
		return ErrTooLarge
	}
	if err := ctx.Err(); err != nil || bytes <= r.held {
		return err
	}
	if err := r.pool.free.Acquire(ctx, bytes-r.held); err != nil {
		return err
	}
	r.held = bytes
	return nil
}

// Grow is Hold for so many bytes more.
func (r *Reservation) Grow(ctx context.Context, more int64) error { return r.Hold(ctx, r.held+more) }

// TryGrow is TryHold for so many bytes more.
func (r *Reservation) TryGrow(more int64) bool { return r.TryHold(r.held + more) }

// Release gives all of the reservation back. It may then be used again.
func (r *Reservation) Release() {
	r.pool.free.Release(r.held)
	r.held = 0
}
