package joblog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// envelope is an entry as it is stored. The hash shows whether it is damaged.
type envelope struct {
	Hash  string          `json:"hash"`
	Entry json.RawMessage `json:"entry"`
}

// UnusableError says that the store has answered, and that the job cannot go on from what it holds.
type UnusableError struct{ Err error }

func (e UnusableError) Error() string { return e.Err.Error() }
func (e UnusableError) Unwrap() error { return e.Err }

// Deaths and handovers can make a log of thousands of entries, which a new coordinator must read
// before its workers give up. So for every readAheadPer entries that CatchUp has found, it asks for one more at once.
const readAheadPer, mostReadsAtOnce = 8, 128

// reply is what the store said of one entry.
type reply struct {
	entry Entry
	data  []byte
	key   string
	err   error
}

func keysOf(job wire.Job, n uint32) Twice { return Twice{Key(job, n), CopyKey(job, n)} }

func read(ctx context.Context, s store.Store, job wire.Job, n uint32) (r reply) {
	open := func(data []byte) (err error) {
		if r.entry, err = openEnvelope(data); err != nil {
			return err
		}
		r.data = data
		return r.entry.checkPlace(job, n)
	}
	r.key, r.err = keysOf(job, n).Read(ctx, s, open)
	if _, damaged := errors.AsType[UnusableError](r.err); damaged {
		switch data, err := s.Get(ctx, spareKey(job, n)); {
		case err == nil && open(data) == nil:
			r.key, r.err = spareKey(job, n), nil
		case err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrHeldBack):
			r.err = err
		}
	}
	return r
}

// checkPlace refuses an entry that belongs under another key, whose hash is sound all the same.
func (e Entry) checkPlace(job wire.Job, n uint32) error {
	if e.Number != n || job != 0 && e.Job != job {
		return fmt.Errorf("it calls itself entry %d of job %s", e.Number, e.Job)
	}
	return nil
}

// readAhead asks for the next n entries together.
func (h *History) readAhead(ctx context.Context, s store.Store, n int) []reply {
	replies := make([]reply, n)
	get := func(i int) { replies[i] = read(ctx, s, h.Job, h.Next()+uint32(i)) }
	var reading sync.WaitGroup
	defer reading.Wait()
	for i := 1; i < n; i++ {
		reading.Go(func() { get(i) })
	}
	get(0)
	return replies
}

// CatchUp applies the entries in s that h does not have yet.
func (h *History) CatchUp(ctx context.Context, s store.Store) error {
	var replies []reply
	for found := 0; ; found, replies = found+1, replies[1:] {
		if len(replies) == 0 {
			replies = h.readAhead(ctx, s, min(max(found/readAheadPer, 1), mostReadsAtOnce))
		}
		e, key, err := replies[0].entry, replies[0].key, replies[0].err
		if errors.Is(err, store.ErrNotFound) {
			return nil
		}
		if _, unusable := errors.AsType[UnusableError](err); err != nil && !unusable {
			return fmt.Errorf("reading the job's log: %w", err)
		}
		if _, other := errors.AsType[versionError](err); other {
			return UnusableError{fmt.Errorf("cannot read the log entry %s: %w", s.URL(key), err)}
		}
		if err == nil {
			err = h.Apply(e)
		}
		if err != nil {
			return UnusableError{fmt.Errorf("the log entry %s is damaged: %w", s.URL(key), err)}
		}
		if key != CopyKey(h.Job, e.Number) {
			h.uncopied = append(h.uncopied, e.Number)
		}
	}
}

// Mend gives two sound objects again to the entries whose copy CatchUp has found missing or damaged, as one is whose
// coordinator died before it. With all, it reads every entry again to find the others, for which a takeover has no time.
func (h *History) Mend(ctx context.Context, s store.Store, all bool) error {
	mending, ctx := errgroup.WithContext(ctx)
	mending.SetLimit(mostReadsAtOnce)
	for _, e := range h.Entries {
		if _, uncopied := slices.BinarySearch(h.uncopied, e.Number); all || uncopied {
			mending.Go(func() error { return mend(ctx, s, h.Job, e.Number) })
		}
	}
	return mending.Wait()
}

// mend never writes over an object, since it may come late. A damaged one gets a spare beside it.
func mend(ctx context.Context, s store.Store, job wire.Job, n uint32) error {
	sound := read(ctx, s, job, n)
	if sound.err != nil {
		return sound.err
	}
	for _, key := range []string{Key(job, n), CopyKey(job, n)} {
		if key == sound.key {
			continue
		}
		data, err := s.Get(ctx, key)
		switch {
		case errors.Is(err, store.ErrNotFound):
			err = s.Create(ctx, key, sound.data)
		case errors.Is(err, store.ErrHeldBack), err == nil && !bytes.Equal(data, sound.data):
			err = s.Create(ctx, spareKey(job, n), sound.data)
		}
		if err != nil && !errors.Is(err, store.ErrExists) {
			return err
		}
	}
	return nil
}

// Read returns a job's entry number n, whatever comes before it.
func Read(ctx context.Context, s store.Store, job wire.Job, n uint32) (Entry, error) {
	r := read(ctx, s, job, n)
	return r.entry, r.err
}

// Find returns store.ErrNotFound unless a job has an entry number n, sound or not.
func Find(ctx context.Context, s store.Store, job wire.Job, n uint32) error {
	_, err := keysOf(job, n).Read(ctx, s, func([]byte) error { return nil })
	return err
}

func openEnvelope(data []byte) (e Entry, err error) {
	var s envelope
	if err := json.Unmarshal(data, &s); err != nil {
		return e, err
	}
	if store.Hash(s.Entry) != s.Hash {
		return e, errors.New("its hash does not match")
	}
	return decode(s.Entry)
}

// Write stores e. It returns store.ErrExists if another coordinator has taken
// e's number, or the one before.
func Write(ctx context.Context, s store.Store, e Entry) error {
	body, err := json.Marshal(versioned{version, revision, e})
	if err != nil {
		return err
	}
	// This is an envelope. Package json would check the body again and copy it twice, and it may have 50 MB.
	data := slices.Concat(fmt.Appendf(nil, `{"hash":%q,"entry":`, store.Hash(body)), body, []byte("}\n"))
	// The first check keeps e out of a log that has changed under its writer. The second keeps e from counting if that happened meanwhile.
	if err := e.checkStoredBefore(ctx, s); err != nil {
		return err
	}
	if err := keysOf(e.Job, e.Number).Create(ctx, s, data); err != nil {
		return err
	}
	if err = e.checkStoredBefore(ctx, s); errors.Is(err, ErrGone) {
		_ = e.removeBeyondGap(ctx, s) // If it stays, the next command says what to remove.
	}
	if err != nil || e.Number == 1 || !store.IsDirectory(s) {
		return err
	}
	// While a file system is unmounted, its path leads to the directory below it, which takes writes too.
	if err = Find(ctx, s, e.Job, e.Number); errors.Is(err, store.ErrNotFound) {
		return errGone(s, e.Job, e.Number)
	}
	return err
}

// checkStoredBefore fails if the store lacks the entry that e follows.
func (e *Entry) checkStoredBefore(ctx context.Context, s store.Store) error {
	if e.Number == 1 {
		return nil
	}
	before, err := Read(ctx, s, e.Job, e.Number-1)
	switch _, damaged := errors.AsType[UnusableError](err); {
	case damaged: // Nobody can read past it, but this coordinator can still finish the job.
		return nil
	case errors.Is(err, store.ErrNotFound):
		return errGone(s, e.Job, e.Number-1)
	case err == nil && !e.follows(before):
		return fmt.Errorf("another coordinator has written %s: %w", s.URL(Key(e.Job, before.Number)), store.ErrExists)
	}
	return err
}

// removeBeyondGap takes back an entry that has just been written to a store which had gone back. It
// was never confirmed, and would make the log look as if it had lost the entries before it.
//
// One listing must show it with no entry on either side: nobody has then gone on from it, or can have written another with its number.
func (e *Entry) removeBeyondGap(ctx context.Context, s store.Store) error {
	return s.WithFence(ctx, func(ctx context.Context) error {
		objects, err := s.List(ctx, EntriesPrefix(e.Job))
		objects = slices.DeleteFunc(objects, func(o store.Object) bool { return EntryNumber(e.Job, o.Key) < e.Number-1 })
		if err != nil || slices.ContainsFunc(objects, func(o store.Object) bool { return EntryNumber(e.Job, o.Key) != e.Number }) {
			return err
		}
		for _, o := range objects {
			err = errors.Join(err, s.RemoveVersion(ctx, o))
		}
		return err
	})
}

// ErrGone says that a writer misses an entry that it had read or written.
var ErrGone = errors.New("the store has gone back to an earlier state or is unmounted: once it is in order, run the same command again")

func errGone(s store.Store, job wire.Job, n uint32) error {
	return fmt.Errorf("%s is not there, so %w", s.URL(Key(job, n)), ErrGone)
}

// CutShort says how to go on from a log that is sound only before some entry.
const CutShort = "to resume from the rounds before it, remove the entries from that number on in log/ and log-copy/"
