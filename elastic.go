package lockstep

import (
	"context"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
)

// Object is data in the store that belongs to no rank. It is plain data, for reports and plans.
type Object struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
	// Hash is store.Hash of all of it.
	Hash string `json:"hash"`
}

// Put writes the concatenation of parts to the store, and returns once it is durable. Any rank
// can read it in this round and in later ones. It is removed when the job has succeeded.
func (r *Round) Put(ctx context.Context, parts ...[]byte) (Object, error) {
	blob, err := r.r.Put(ctx, parts...)
	return Object(blob), err
}

// Get reads a range of an object, whose store.Hash must be hash. If the object is gone or damaged,
// the step should return the error: the job then goes back to the round that made it.
func (r *Round) Get(ctx context.Context, o Object, offset, size int64, hash string) ([]byte, error) {
	return r.r.Get(ctx, joblog.Blob(o), offset, size, hash)
}

// Post leaves a small note with the coordinator, in place of this rank's last, for [Round.About]. It
// does not wait. objects are those that the note names. The note lasts as long as the attempt, even if
// this worker dies. It is lost if the coordinator dies too.
func (r *Round) Post(note []byte, objects ...Object) {
	blobs := make([]joblog.Blob, len(objects))
	for i, o := range objects {
		blobs[i] = joblog.Blob(o)
	}
	r.r.Post(note, blobs)
}

// About asks the coordinator for a rank's Share, and for the last note that it has had from that
// rank in this attempt, or nil. The caller must not change them.
func (r *Round) About(ctx context.Context, rank Rank) (share, note []byte, err error) {
	about, err := r.r.About(ctx, wire.Rank(rank))
	for i := 0; i < len(r.unwrappers) && err == nil; i++ {
		about.Share, err = r.unwrappers[i](about.Share)
	}
	return about.Share, about.Note, err
}

// Missing reports whether a rank has lost its worker, has had none in time, or has been silent for most
// of a second. On the grid, so is one to which such ranks bar every way.
// It is the coordinator's hint, which may be wrong or out of date, and is cheap to poll.
func (r *Round) Missing(rank Rank) bool { return r.r.Missing(wire.Rank(rank)) }

// Elapsed returns how long most ranks have been at work on the attempt. A worker that comes late can tell
// by it that others would do its share sooner.
func (r *Round) Elapsed() time.Duration { return r.r.Elapsed() }

// MostDone returns the most rows that a finished rank has given to [Round.Advance], and to [Round.Produce], or zeros while
// [Round.Unfinished] is zero. They may lag. A step can tell by them whether it is slow, or only has more to do.
func (r *Round) MostDone() (advanced, produced int64) { return r.r.MostDone() }

// Rest says that this rank's own share is done or left, so that it counts as finished in the [Round.Unfinished] of those that still work.
// The channel is closed once every rank has rested or finished, or is one that the round can
// do without (see [Plan.Least]). It is not closed when the step's context ends.
func (r *Round) Rest() <-chan struct{} { return r.r.Rest() }
