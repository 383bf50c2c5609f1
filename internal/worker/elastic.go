package worker

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/net/mesh"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

const (
	// askAgain is when a question is repeated, since it may have been lost with a connection.
	askAgain = time.Second
	// mostQuestions at once leave room in the coordinator's queue for this worker.
	mostQuestions = 64
)

// board is what a step tells the other ranks through the coordinator, and what it asks about them.
type board struct {
	rested atomic.Bool
	// mostRows and mostRowsOut are the last Down.MostDone.
	mostRows, mostRowsOut atomic.Int64
	// allRested is closed by noteAllRested.
	allRested     chan struct{}
	noteAllRested func()
	places        chan struct{} // one for each question under way
	// shortHanded ends once a round that may close ranks has lacked a worker.
	shortHanded     context.Context
	noteShortHanded context.CancelFunc

	mu   sync.Mutex
	post *control.Post
	// postedOn is the connection on which post was sent.
	postedOn  *controlConn
	questions map[wire.Rank]*question
}

type question struct {
	answer   control.About
	answered chan struct{}
}

func newBoard() *board {
	b := &board{allRested: make(chan struct{}), places: make(chan struct{}, mostQuestions), questions: map[wire.Rank]*question{}}
	b.noteAllRested = sync.OnceFunc(func() { close(b.allRested) })
	b.shortHanded, b.noteShortHanded = context.WithCancel(context.Background())
	return b
}

// takePost returns the last post, unless it has been sent on conn.
func (b *board) takePost(conn *controlConn) *control.Post {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.postedOn == conn {
		return nil
	}
	b.postedOn = conn
	return b.post
}

func (b *board) ask(r wire.Rank) *question {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.questions[r] == nil {
		b.questions[r] = &question{answered: make(chan struct{})}
	}
	return b.questions[r]
}

func (b *board) answer(about control.About) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if q := b.questions[about.Rank]; q != nil {
		q.answer = about
		close(q.answered)
		delete(b.questions, about.Rank)
	}
}

// MostDone returns the highest counts of Advance and Produce among the ranks that have finished.
func (r *Round) MostDone() (advanced, produced int64) {
	return r.board.mostRows.Load(), r.board.mostRowsOut.Load()
}

// hear takes what a coordinator's message says of the round.
func (r *Round) hear(down control.Down) {
	r.takeOrder(down.Order)
	if down.Receipt.Attempt == r.Attempt {
		r.receipts.confirm(down.Receipt.Seals)
	}
	if down.Unfinished > 0 {
		r.board.mostRows.Store(down.MostDone.Rows)
		r.board.mostRowsOut.Store(down.MostDone.RowsOut)
		r.unfinished.Store(int64(down.Unfinished))
	}
	if down.Missing != nil {
		r.noteMissing()
	}
	if down.AllRested == r.Attempt {
		r.board.noteAllRested()
	}
	if down.About != nil && down.About.Attempt == r.Attempt {
		r.board.answer(*down.About)
	}
}

// noteMissing acts on the ranks that are missing now.
func (r *Round) noteMissing() {
	var missing []wire.Rank
	for rank := range wire.Rank(r.Settings.Ranks) {
		if r.MayClose && r.saidMissing(rank) {
			missing = append(missing, rank)
		}
	}
	r.w.avoid(missing)
	if len(missing) > 0 || r.MayClose && r.Repeats() {
		r.board.noteShortHanded()
	}
}

// detours has the ranks that the mesh is to route around, which may be known before there is one.
type detours struct {
	mu    sync.Mutex
	ranks []wire.Rank
}

func (w *worker) avoid(ranks []wire.Rank) {
	w.detours.mu.Lock()
	defer w.detours.mu.Unlock()
	if m := w.mesh.Load(); m != nil && !slices.Equal(ranks, w.detours.ranks) {
		m.Avoid(ranks)
	}
	w.detours.ranks = ranks
	w.stored.Avoid(ranks)
}

func (w *worker) avoided() []wire.Rank {
	w.detours.mu.Lock()
	defer w.detours.mu.Unlock()
	return w.detours.ranks
}

func (w *worker) setMesh(m *mesh.Mesh) {
	w.detours.mu.Lock()
	defer w.detours.mu.Unlock()
	m.Avoid(w.detours.ranks)
	w.mesh.Store(m)
	w.meter.stores.ShareLink(m.Carried)
}

// Post leaves a note with the coordinator.
func (r *Round) Post(note []byte, objects []joblog.Blob) {
	r.board.mu.Lock()
	r.board.post, r.board.postedOn = &control.Post{Note: bytes.Clone(note), Objects: objects}, nil
	r.board.mu.Unlock()
	r.w.heartbeat()
}

// About asks the coordinator for a rank's share and note.
func (r *Round) About(ctx context.Context, rank wire.Rank) (control.About, error) {
	if rank < 0 || int(rank) >= r.Settings.Ranks {
		return control.About{}, &control.Failure{Recovery: control.Fail, Reason: fmt.Sprintf("a step asks about rank %d of %d", rank, r.Settings.Ranks)}
	}
	select {
	case r.board.places <- struct{}{}:
		defer func() { <-r.board.places }()
	case <-ctx.Done():
		return control.About{}, ctx.Err()
	}
	for q := r.board.ask(rank); ; {
		r.w.client.send(control.Up{Attempt: r.Attempt, Ask: &rank})
		select {
		case <-q.answered:
			return q.answer, nil
		case <-ctx.Done():
			return control.About{}, ctx.Err()
		case <-time.After(askAgain):
		}
	}
}

// Rest says that the rank's own share is done. The channel is closed once all ranks' are.
func (r *Round) Rest() <-chan struct{} {
	if !r.board.rested.Swap(true) {
		r.w.heartbeat()
	}
	return r.board.allRested
}

// Missing reports whether the coordinator has last said so of a rank, or of those that the ways to it lead through.
func (r *Round) Missing(rank wire.Rank) bool {
	topology := route.NewTopology(r.Settings.Ranks, r.Settings.Topology.HasGrid() && !r.Settings.RequireDirect)
	return r.saidMissing(rank) || r.MayClose && !topology.Reaches(r.Self.Rank, rank, r.saidMissing)
}

func (r *Round) saidMissing(rank wire.Rank) bool {
	missing := r.w.missing.Load()
	return missing != nil && missing.Has(rank) && rank != r.Self.Rank
}

// Elapsed returns how long most ranks have been at work on the attempt.
func (r *Round) Elapsed() time.Duration { return time.Since(r.opened) }

// Put writes an object that any rank may read. In a replay too, since others may be told of it.
func (r *Round) Put(ctx context.Context, parts ...[]byte) (joblog.Blob, error) {
	blob := r.newBlob(parts)
	blob.Key += joblog.PutSuffix
	if err := r.w.out.Put(ctx, blob.Key, parts...); err != nil {
		return joblog.Blob{}, fmt.Errorf("writing a checkpoint: %w", err)
	}
	r.addPut(blob)
	return blob, nil
}

func (r *Round) addPut(blob joblog.Blob) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.puts = append(r.puts, blob)
}

// Get reads a range of an object, which has its own hash.
func (r *Round) Get(ctx context.Context, whole joblog.Blob, offset, size int64, hash string) ([]byte, error) {
	made := joblog.PutIn(r.w.job, whole.Key)
	if made.Round == 0 || offset < 0 || size < 0 || size > whole.Size-offset {
		return nil, &control.Failure{Recovery: control.Fail, Reason: fmt.Sprintf(
			"a step reads %d bytes at %d of %q, which is not within an object that this job has put", size, offset, whole.Key)}
	}
	part := joblog.Blob{Key: whole.Key, Size: size, Hash: hash}
	if made.Round == r.Attempt.Round {
		return r.fetchIntact(ctx, part, offset, control.Redo)
	}
	data, err := r.fetchIntact(ctx, part, offset, control.RollBack)
	if err == nil {
		r.record(event.Event{Kind: event.Restored, Checkpoint: []event.Object{event.Object(whole)}})
	}
	return data, err
}
