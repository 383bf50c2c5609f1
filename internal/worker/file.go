package worker

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// File is one file of the output, being staged.
type File struct {
	round  *Round
	upload store.Upload // nil in a replay, and once the file is durable: a round may have many files, and an upload is large
	staged *joblog.File // once it is durable
	// ended, once set, is why the file takes nothing more.
	ended error
	// whole is its last Prefix, once it has one.
	whole *Prefix
	// These two need the round's lock. sealed is closed once its seals so far have been sent, or have failed.
	sealed    chan struct{}
	withdrawn bool
}

var (
	errCommitted = errors.New("the output file is committed already")
	errDiscarded = errors.New("the output file was discarded")
)

// Output begins a file. Its name has no incarnation in it, because only what
// the log names is ever published.
func (r *Round) Output(ctx context.Context, partition string, position int64, suffix string) (*File, error) {
	if partition != "" && !joblog.IsPartition(partition) {
		return nil, fmt.Errorf("the partition %q of an output file is not name=value, or several of those with slashes between them", partition)
	}
	if strings.Contains(suffix, "/") {
		return nil, fmt.Errorf("the suffix %q of an output file has a slash in it", suffix)
	}
	if err := errors.Join(wire.CheckText("the partition", partition), wire.CheckText("the suffix", suffix)); err != nil {
		return nil, control.FailureOf(err, control.Fail)
	}
	if r.Replay {
		return &File{round: r}, nil
	}
	f := &File{round: r}
	n, err := r.addFile(f)
	if err != nil {
		return nil, err
	}
	f.upload, err = r.stage(ctx, joblog.FileKey(r.w.job, partition, position, r.Self.Rank, r.Attempt, n, suffix))
	return f, err
}

// addFile returns the file's number.
func (r *Round) addFile(f *File) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.checkRunning("wrote a file"); err != nil {
		return 0, err
	}
	r.files = append(r.files, f)
	return r.FirstFile + len(r.files) - 1, nil
}

func (f *File) Write(p []byte) (int, error) {
	switch {
	case f.ended != nil:
		return 0, f.ended
	case f.staged != nil:
		return 0, errors.New("the output file is finished already")
	case f.upload == nil:
		return len(p), nil
	}
	return f.upload.Write(p)
}

// Flush starts to send what has been written, if that is worth a request.
func (f *File) Flush() {
	if f.ended == nil && f.upload != nil {
		f.upload.Flush()
	}
}

// Finish returns once the file is durable.
func (f *File) Finish() error {
	if f.ended != nil || f.upload == nil {
		return f.ended
	}
	staged, err := f.upload.Finish()
	if err == nil {
		f.upload, f.staged = nil, &joblog.File{Staged: staged}
	}
	return err
}

// Close finishes the file, and makes it a part of the checkpoint.
func (f *File) Close(rows int64) error {
	if err := f.Finish(); err != nil {
		return err
	}
	f.round.mu.Lock()
	defer f.round.mu.Unlock()
	if err := f.round.checkRunning("wrote a file"); err != nil {
		return err
	}
	if f.staged != nil {
		f.staged.Rows = rows
	}
	f.ended = errCommitted
	return nil
}

// Discard gives up a file that is not closed, once its seals have been sent.
func (f *File) Discard() {
	f.round.mu.Lock()
	sealed := f.sealed
	f.round.mu.Unlock()
	if f.ended == nil && sealed != nil {
		select {
		case <-sealed:
		case <-f.round.ctx.Done():
		}
	}
	f.abort()
}

// Withdraw gives up a file that is not closed, and those of its seals that have not been sent.
func (f *File) Withdraw() {
	f.round.mu.Lock()
	f.withdrawn = true
	f.round.mu.Unlock()
	f.abort()
}

func (f *File) abort() {
	if f.ended != nil {
		return
	}
	f.ended = errDiscarded
	if f.upload != nil {
		f.upload.Abort()
	}
	f.upload, f.staged = nil, nil
}

// collectFiles puts the step's files in its checkpoint. One that is not closed
// fails the step, since leaving it out would silently lose its rows.
func (r *Round) collectFiles() (err error) {
	for _, f := range r.files {
		switch {
		case f.staged != nil && f.ended != nil:
			r.checkpoint.Files = append(r.checkpoint.Files, *f.staged)
		case f.whole != nil && f.whole.named:
		case f.staged != nil || f.upload != nil:
			f.abort()
			err = errors.New("the step left an output file open")
		}
	}
	return err
}
