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
//	filter.go   ruling out keys that the set lacks, before they are numbered
//	again.go    those that the morsel before has too
//	stream.go   asking for one range of buckets: its owner, and others if that is late
//	message.go  requests and replies
//	receipt.go  the proof that each key has got its own answer
//	serve.go    answering
//	hearing.go  which morsels have set their match flags
//	weigh.go    which rows of a morsel give most of its pairs
package lookup

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/index"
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
	// Format reads the keys of the rows.
	Format  *key.Format
	Matcher *pair.Matcher
	Buckets *bucket.Server
	Asker   *ask.Asker
	// Answerers is how many goroutines may answer at once.
	Answerers int
	// FilterBlocks is as in plan.Sizes, or zero for another set than the step's own.
	FilterBlocks int
	// Newcomer says that the rank has come late. Others can then get a bucket each sooner than it gets all of its own.
	Newcomer bool
	Mark     func(plan.Mark)
}

// A Wave is what a lookup has found of one morsel.
type Wave struct {
	// Matcher counts its rows, as late as their last reading. Found has the keys that have a partner.
	Matcher *pair.Matcher
	Found   plan.Sketch
	// Keys are its distinct ones, which are not changed afterwards. Asked is as in a plan.Morsel, if match flags are needed.
	// A filter leaves neither, since it may pass other keys at another rank.
	Keys  *key.Keys
	Asked uint64
	// Weights is nil unless it gives many more rows than it has.
	Weights []plan.Weight
}

// needsRows reports whether an answer has a key's partners, and does not just say that there are some.
func (c *Config) needsRows() bool { return c.Plan.Pairs || c.Plan.Condition != nil }

// A Lookup is both sides of one: an op.Operator for the rank's own rows, and a server for everybody's.
type Lookup struct {
	Config
	ctx     context.Context // of the round
	began   time.Time
	rangeOf []int32 // by bucket: an index into the layout's ranges
	link    int
	// flags says that some of the set's buckets are undecided.
	flags bool
	// page is about the most bytes of a reply.
	page    int
	waves   int               // that have been asked for
	last    *wave             // that was answered, until the next has its keys
	batch   *columnar.Batch   // for the answers of the wave that is asking
	scratch op.Spares[[]byte] // for marshalling keys

	// report is what Begin was given.
	report func(split.Span, Wave)

	filter    index.Filter // nil unless there are FilterBlocks, and until the first wave
	parts     ownParts
	answerers chan *answerer
	hearing   *hearing
}

// The errors of Apply that end only the rank's own work, besides memory.ErrTooLarge and bucket.ErrOverflow.
var (
	ErrRefused  = errors.New("a key has more partners than a rank has room for")
	ErrUnserved = errors.New("a rank is missing, and others have no room for its buckets")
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
		Config: c, ctx: ctx, began: time.Now(), answerers: make(chan *answerer, c.Answerers),
		page: min(max(2*c.Sizes.Pending/len(layout.Ranges), smallestPage), mostMessages*c.Sizes.Message),
	}
	l.batch, l.parts.made = c.newAnswers(), map[split.BucketSpan][]byte{}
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
	l.flags, l.hearing = len(undecided) > 0, newHearing(c.Work.Rows, layout.Given(c.Asker.Rank(), undecided))
	return l
}

// Begin comes before some morsels are applied. answered is called for each, before its rows can be read.
func (l *Lookup) Begin(answered func(split.Span, Wave)) { l.report = answered }

// End comes after them, and lets go of the last one's answers.
func (l *Lookup) End() { l.last, l.report = nil, nil }

// Apply reads a morsel's keys, and waits for their partners.
func (l *Lookup) Apply(ctx context.Context, m op.Morsel, in op.Rows) (_ op.Rows, err error) {
	defer func() {
		if err != nil {
			l.last, err = nil, &Error{l.Plan.Set, err}
		}
	}()
	if err := l.fetchFilter(ctx); err != nil {
		return nil, err
	}
	w := &wave{Lookup: l, morsel: m}
	if err := w.readKeys(ctx, in); err != nil {
		return nil, err
	}
	l.Mark(plan.MarkKeysRead)
	w.expectAnswers()
	if err := w.recall(ctx); err != nil {
		return nil, err
	}
	if err := l.ask(ctx, w.route(m.Stay)); err != nil {
		return nil, err
	}
	l.Mark(plan.MarkAnswered)
	if err := w.group(); err != nil {
		return nil, err
	}
	record := w.record()
	l.last = w
	l.report(m.Span, record)
	return record.Matcher.Answered(in, w.keyOf, w.found, w.answers), nil
}

// record has the keys of a wave that is answered, against which the match flags are checked.
func (w *wave) record() Wave {
	r := Wave{Matcher: w.Matcher.Anew(), Weights: w.weigh()}
	for number := range w.found.Each(len(w.keys.Hashes)) {
		r.Found.Add(w.keys.Hashes[number])
	}
	if w.flags && w.filter == nil {
		r.Keys, r.Asked = new(w.keys), w.keys.Sum()
	}
	return r
}

// The first wave comes while the last owners are still filling. Their second servers would each have to ask every
// maker, so the more ranks there are, the longer it pays to wait. And an owner that has been
// filling for seconds is not late for half a second more. See journal/the-tail-of-a-thousand.md.
const gracePerRank = 2 * time.Millisecond

// siblings begins a group of so many requests to the owners.
func (l *Lookup) siblings(work string, requests int) *ask.Group {
	g := l.Asker.Group(work, requests)
	if g.Askers = l.askers(); l.waves == 0 && l.Buckets.Filling != nil {
		g.Grace = max(gracePerRank*time.Duration(l.Asker.Ranks()), time.Since(l.began)/2)
	}
	return g
}

// askers returns how many ranks have rows to look up.
func (l *Lookup) askers() int { return l.Asker.Ranks() - len(l.Buckets.Layout.Away) }

func (l *Lookup) ask(ctx context.Context, streams []*stream) error {
	siblings := l.siblings("answers", len(streams))
	l.waves++
	running, ctx := errgroup.WithContext(ctx)
	for _, s := range streams {
		running.Go(func() error { return s.run(ctx, siblings) })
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
