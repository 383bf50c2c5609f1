package lockstep

import (
	"context"

	"lockstep/internal/joblog"
	"lockstep/internal/worker"
)

// Scratch is an [Object] that was written as a stream, and of which any range can be read and checked by itself.
// It is plain data, for reports and plans. Its Size counts its checksums too.
//
// Its methods need the context of a step, of Plan or of Replan, or one that is derived from that.
type Scratch Object

// ReadAt fills p from an offset of what was written. If the object is gone or damaged, the step
// or the plan should return the error: the job then goes back to the round that made it.
func (s Scratch) ReadAt(ctx context.Context, p []byte, offset int64) error {
	return worker.ReadScratch(ctx, joblog.Blob(s), p, offset)
}

// URL returns its name for people.
func (s Scratch) URL(ctx context.Context) string { return worker.ScratchURL(ctx, s.Key) }

// Scratch is [Round.Put] for data that need not fit in memory. The writer lasts as long as ctx.
func (r *Round) Scratch(ctx context.Context) *ScratchWriter { return &ScratchWriter{r.r.Scratch(ctx)} }

// A ScratchWriter makes a Scratch. The step must commit or discard it.
type ScratchWriter struct{ w *worker.ScratchWriter }

// Write appends to the object.
func (w *ScratchWriter) Write(p []byte) (int, error) { return w.w.Write(p) }

// Flush is as [File.Flush].
func (w *ScratchWriter) Flush() { w.w.Flush() }

// Commit returns once the object is durable. Any rank can then read it, in this round and
// in later ones, and so can the plans that follow. It is removed when the job has succeeded.
func (w *ScratchWriter) Commit() (Scratch, error) {
	blob, err := w.w.Commit()
	return Scratch(blob), err
}

// Discard gives up an object that is not committed.
func (w *ScratchWriter) Discard() { w.w.Discard() }
