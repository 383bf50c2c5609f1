package worker

import (
	"bytes"
	"slices"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/report/event"
	"lockstep/store"
)

// A Prefix is a file as far as it was cut.
type Prefix struct {
	file *File
	rows int64
	wait func() (store.Staged, error)
	// named, which the round's lock guards, says that a seal has it.
	named bool
}

// ExpectSeals is as an upload's.
func (f *File) ExpectSeals() {
	if f.upload != nil {
		f.upload.ExpectSeals()
	}
}

// CanSeal is as an upload's.
func (f *File) CanSeal(more int) bool {
	return f.ended == nil && (f.round.Replay || f.upload != nil && f.upload.CanSeal(more))
}

// Cut ends a part of the file, or the whole of it.
func (f *File) Cut(rows int64, last bool) *Prefix {
	p := &Prefix{file: f, rows: rows}
	if staged, ended := f.staged, f.ended; staged != nil {
		p.wait = func() (store.Staged, error) { return staged.Staged, nil }
	} else if f.upload == nil {
		p.wait = func() (store.Staged, error) { return store.Staged{}, ended }
	} else {
		p.wait = f.upload.Seal(last)
	}
	if last {
		f.whole = p
	}
	return p
}

// An unsentSeal is one whose files have not become durable.
type unsentSeal struct {
	prefixes []*Prefix
	err      error
}

// Seal sends a note to the coordinator once the files that go with it are durable. The channel has nil once the coordinator has that.
func (r *Round) Seal(note []byte, prefixes []*Prefix) <-chan error {
	result, note := make(chan error, 1), bytes.Clone(note)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.checkRunning("sealed its work"); err != nil || r.Replay {
		result <- err
		return result
	}
	if slices.ContainsFunc(prefixes, func(p *Prefix) bool { return p == nil || p.file.round != r }) {
		err := &control.Failure{Recovery: control.Fail, Reason: "a step seals a Prefix that is of none of its files"}
		r.unsent = append(r.unsent, unsentSeal{err: err})
		result <- err
		return result
	}
	sent := make(chan struct{})
	var earlier []chan struct{}
	follow := func(last *chan struct{}) {
		if *last != nil && *last != sent {
			earlier = append(earlier, *last)
		}
		*last = sent
	}
	if len(prefixes) == 0 {
		follow(&r.noted)
	} else if r.noted != nil {
		earlier = append(earlier, r.noted)
	}
	for _, p := range prefixes {
		follow(&p.file.sealed)
		p.named = true
	}
	r.sealing.Go(func() {
		defer close(sent)
		for _, e := range earlier {
			<-e
		}
		number, err := r.sendSeal(note, prefixes)
		if err == nil {
			r.receipts.expect(number, result)
			return
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.unsent = append(r.unsent, unsentSeal{prefixes, err})
		result <- err
	})
	return result
}

func (r *Round) sendSeal(note []byte, prefixes []*Prefix) (number int, _ error) {
	seal := &control.Seal{Note: note}
	for _, p := range prefixes {
		staged, err := p.wait()
		if err != nil {
			return 0, err
		}
		seal.Files = append(seal.Files, joblog.File{Staged: staged, Rows: p.rows})
	}
	r.mu.Lock()
	seal.NextFile = r.FirstFile + len(r.files)
	r.mu.Unlock()
	if len(prefixes) > 0 {
		defer r.w.announce(r.Attempt, event.Event{Kind: event.Sealed, Checkpoint: (&joblog.Checkpoint{Files: seal.Files}).Objects()})()
	}
	r.w.client.sendSeal(r.Attempt, seal)
	return seal.Number, nil
}

// awaitSeals fails the step if a seal that it has not withdrawn was never sent, since a plan could take the others for all.
func (r *Round) awaitSeals() error {
	r.sealing.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.unsent {
		if !slices.ContainsFunc(s.prefixes, func(p *Prefix) bool { return p.file.withdrawn }) {
			return s.err
		}
	}
	return nil
}

// Orders has the dealer's last order, unless that has been received.
func (r *Round) Orders() <-chan []byte { return r.orders }

// takeOrder is called by one goroutine.
func (r *Round) takeOrder(o *control.Order) {
	if o == nil || o.Attempt != r.Attempt {
		return
	}
	select {
	case <-r.orders:
	default:
	}
	r.orders <- o.Data
}
