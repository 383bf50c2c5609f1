// Package lookup finds the partners of rows in a set that is spread over the ranks. The rows stay where they are. For each morsel, or wave, a rank
//
//  1. numbers the distinct keys;
//  2. asks the server of each key's bucket for it;
//  3. gets the rows that match, page by page;
//  4. pairs each row by its key's number, as it is read.
//
// While one wave is written the next is fetched and asked for, so the link is busy both ways.
//
//	chain.go    several lookups, through which each morsel goes in turn
//	wave.go     a morsel's keys and their answers
//	again.go    those that the morsel before has too
//	stream.go   asking for one range of buckets: its owner, and others if that is late
//	message.go  requests and replies
//	receipt.go  the proof that each key has got its own answer
//	serve.go    answering, and following whose keys have been heard
//	store.go    the same messages in two all-to-alls, for an exchange through the store
package lookup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Config is what a rank knows of one plan.Lookup in one round.
type Config struct {
	Plan  *plan.Lookup
	Work  *plan.Work
	Sizes *plan.Sizes
	// Morsels are the rank's own, in the order in which they are applied. Format reads their keys.
	Morsels []plan.Morsel
	Format  *key.Format
	Matcher *pair.Matcher
	Buckets *bucket.Server
	Asker   *ask.Asker
	// Answerers is how many goroutines may answer at once.
	Answerers int
	// Newcomer says that the rank has come late. Others can then get a bucket each sooner than it gets all of its own.
	Newcomer bool
	// ThroughStore says that ranks exchange by collectives.
	ThroughStore bool
	// Those come after the fill's, which Filled waits for. Held waits for all of the rank's sets, and may return bucket.ErrOverflow.
	Filled, Held func(context.Context) error
	Mark         func(plan.Mark)
	// Keep, if not nil, is offered each morsel's distinct keys, which are not changed afterwards.
	Keep func(split.Span, *key.Keys)
}

// needsRows reports whether an answer has a key's partners, and does not just say that there are some.
func (c *Config) needsRows() bool { return c.Plan.Pairs || c.Plan.Condition != nil }

// A Lookup is both sides of one: an op.Operator for the rank's own rows, and a server for everybody's.
type Lookup struct {
	Config
	ctx     context.Context // of the round
	rangeOf []int32         // by bucket: an index into the layout's ranges
	link    int
	// flags says that some of the set's buckets are undecided.
	flags bool
	// page is about the most bytes of a reply.
	page    int
	waves   int               // that have been asked for
	last    *wave             // that was answered, until the next has its keys
	batch   *columnar.Batch   // for the answers of the wave that is asking
	scratch op.Spares[[]byte] // for marshalling keys

	// Found has the keys of the waves so far that have a partner. Asked is as in a plan.Done.
	Found plan.Sketch
	Asked []uint64

	answerers chan *answerer
	hearing   *hearing
	swamped   bool
	exchanged atomic.Bool
}

// The errors of Apply that end only the rank's own work, besides memory.ErrTooLarge and bucket.ErrOverflow.
var (
	ErrRefused  = errors.New("a key has more partners than a rank has room for")
	ErrUnserved = errors.New("a rank is missing, and others have no room for its buckets")
	ErrSwamped  = errors.New("a rank has no room for the keys that it is asked for")
)

// An Error of Apply says in which set the rows were being looked up.
type Error struct {
	Set plan.SetID
	error
}

func (e *Error) Unwrap() error { return e.error }

// New returns a Lookup that works until ctx ends.
func New(ctx context.Context, c Config) *Lookup {
	// Each range has one request under way. Smaller pages would cost more than they carry.
	const smallestPage, mostMessages = 4 * plan.KiB, 4
	layout := c.Buckets.Layout
	l := &Lookup{
		Config: c, ctx: ctx, answerers: make(chan *answerer, c.Answerers),
		page: min(max(2*c.Sizes.Pending/len(layout.Ranges), smallestPage), mostMessages*c.Sizes.Message),
	}
	l.batch = c.newAnswers()
	for range c.Answerers {
		l.answerers <- &answerer{batch: c.newAnswers()}
	}
	var undecided plan.Ranges
	for i, r := range layout.Ranges {
		for bucket := r.From; bucket < r.To; bucket++ {
			if l.rangeOf = append(l.rangeOf, int32(i)); r.Undecided {
				undecided.Add(int(bucket))
			}
		}
	}
	l.flags, l.hearing = len(undecided) > 0, newHearing(c.Work, layout.Given(c.Asker.Rank(), undecided))
	return l
}

// Apply reads a morsel's keys, and waits for their partners.
func (l *Lookup) Apply(ctx context.Context, m op.Morsel, in op.Rows) (_ op.Rows, err error) {
	defer func() {
		if err != nil {
			l.last, err = nil, &Error{l.Plan.Set, err}
		}
	}()
	w := &wave{Lookup: l, number: l.waves, morsel: m}
	if err := w.readKeys(ctx, in); err != nil {
		return nil, err
	}
	l.Mark(plan.MarkKeysRead)
	if l.Keep != nil {
		l.Keep(m.Span, new(w.keys))
	}
	w.expectAnswers()
	if err := w.recall(ctx); err != nil {
		return nil, err
	}
	if err := l.ask(ctx, w.route(l.Morsels[w.number].Stay)); err != nil {
		return nil, err
	}
	l.Mark(plan.MarkAnswered)
	if err := w.group(); err != nil {
		return nil, err
	}
	l.record(w)
	if l.waves < len(l.Morsels) {
		l.last = w
	}
	return l.Matcher.Answered(in, w.keyOf, w.found, w.answers), nil
}

// record notes the keys of a wave that is answered, against which the match flags are checked.
func (l *Lookup) record(w *wave) {
	for number, hash := range w.keys.Hashes {
		if w.found.Has(int32(number)) {
			l.Found.Add(hash)
		}
	}
	if l.flags {
		l.Asked = append(l.Asked, w.keys.Sum())
	}
}

// The first wave comes while the last owners are still filling. Their second servers would each have to ask every
// maker, so the more ranks there are, the longer it pays to wait. See journal/the-tail-of-a-thousand.md.
const gracePerRank = 2 * time.Millisecond

func (l *Lookup) ask(ctx context.Context, streams []*stream) error {
	if l.ThroughStore {
		return l.exchange(ctx, streams)
	}
	l.waves++
	siblings := l.Asker.Group("answers", len(streams))
	if l.waves == 1 && l.Buckets.Filling != nil {
		siblings.Grace = gracePerRank * time.Duration(l.Asker.Ranks())
	}
	running, ctx := errgroup.WithContext(ctx)
	if l.merges(streams) {
		running.Go(func() error { return l.askMerged(ctx, running, siblings, streams) })
		return running.Wait()
	}
	for _, s := range streams {
		running.Go(func() error { return s.run(ctx, siblings, siblings.Request()) })
	}
	return running.Wait()
}

// keyAnswerBytes is about the size of one key's answer.
func (l *Lookup) keyAnswerBytes() float64 {
	if l.needsRows() {
		return l.Buckets.Set.RowBytes + stepBytes
	}
	return stepBytes
}

// merges reports whether a wave's answers should be small enough to merge. A corner holds as many as an asker does, so they must leave it room.
func (l *Lookup) merges(streams []*stream) bool {
	keys := 0
	for _, s := range streams {
		keys += len(s.numbers)
	}
	return l.Asker.Merges() && float64(keys)*(l.keyAnswerBytes()+keyBytes) <= float64(len(streams)*min(ask.SmallReply, l.page/2))
}

// askMerged asks for each stream's first page in bundles, and runs those that need more.
func (l *Lookup) askMerged(ctx context.Context, running *errgroup.Group, siblings *ask.Group, streams []*stream) (err error) {
	questions, requests, limit := make([]question, len(streams)), make([]ask.Parcel, len(streams)), min(l.page, ask.LargestMerged)
	for i, s := range streams {
		if questions[i], err = s.next(s.keysFor(limit), limit, false); err != nil {
			return err
		}
		requests[i] = ask.Parcel{Rank: s.Owner, Data: questions[i].data}
	}
	topic := ask.Topic{Kind: ask.Lookup, Number: uint64(l.link)<<32 | uint64(l.waves)}
	return siblings.Merged(ctx, topic, requests, func(i int, asking *ask.Request, data []byte) error {
		s, q := streams[i], questions[i]
		if data != nil {
			r, err := check(data, s.Owner)
			if err == nil {
				err = s.take(ctx, q, []answer{{q.numbers, r}}, true)
			}
			if err == nil && s.isAnswered() {
				siblings.Answered(asking)
				return nil
			} else if err != nil && !errors.Is(err, ask.ErrDeclined) {
				return err
			}
		}
		running.Go(func() error { return s.run(ctx, siblings, asking) })
		return nil
	})
}
